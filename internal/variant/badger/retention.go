package badger

import (
	"slices"
	"strings"
	"time"

	"ledgerline/meta"
)

func isCustodian(c *meta.Caller) bool { return c.Admin && isSuperuser(c) }

// binds reports whether the retention is in force against a call.
func (r retention) binds(c *meta.Call, now int64) bool {
	overridden := r.mode == meta.Governance && isCustodian(&c.Caller) && c.Flags&meta.Override != 0
	return r.mode != 0 && r.until > now && !overridden
}

func (m *machine) isLocked(c *meta.Call, n *inode) bool {
	return len(n.holds) > 0 || n.retention.binds(c, m.round.WallTime)
}

func (m *machine) retain(c *meta.Call, n *inode) meta.Code {
	switch r := &n.retention; {
	case !n.ownedBy(&c.Caller):
		return meta.NotPermitted
	case c.Flags&meta.Default != 0:
		if !n.isDirectory() {
			return meta.NotDirectory
		}
		r.defaultMode, r.defaultPeriodSeconds = c.RetainMode, c.Period
	case (c.RetainMode < r.mode || c.Until < r.until) && r.binds(c, m.round.WallTime):
		return meta.Retained
	default:
		r.mode, r.until = c.RetainMode, c.Until
	}
	return meta.OK
}

// seal starts an inherited retention once the file has contents.
func (n *inode) seal(now int64) {
	old := n.retention
	if old.defaultMode == 0 || n.digest == (meta.Digest{}) {
		return
	}
	n.retention = retention{mode: old.defaultMode, until: max(old.until, now+int64(old.defaultPeriodSeconds)*int64(time.Second))}
	if old.until > now {
		n.retention.mode = max(old.mode, old.defaultMode)
	}
}

func (n *inode) changeHolds(c *meta.Call) meta.Code {
	switch i, held := slices.BinarySearch(n.holds, c.Name); {
	case !isCustodian(&c.Caller):
		return meta.NotPermitted
	case c.Op == meta.OpUnhold && !held:
		return meta.NotFound
	case c.Op == meta.OpUnhold:
		n.holds = slices.Delete(n.holds, i, i+1)
	case held:
		return meta.Exists
	case len(n.holds) >= meta.MaxHolds:
		return meta.NoSpace
	default:
		n.holds = slices.Insert(n.holds, i, strings.Clone(c.Name))
	}
	return meta.OK
}
