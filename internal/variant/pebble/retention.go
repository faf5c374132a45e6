package pebble

import (
	"slices"
	"time"

	"ledgerline/meta"
)

// locked reports whether a hold or a retention protects an inode from a call.
func (m *machine) locked(c *meta.Call, in *inode) bool {
	return len(in.holds) > 0 || in.retention.binds(c, m.round.WallTime)
}

func (r retention) binds(c *meta.Call, now int64) bool {
	overrides := isOfficer(&c.Caller) && c.Flags&meta.Override != 0
	return r.mode != 0 && r.until > now && !(r.mode == meta.Governance && overrides)
}

// isOfficer reports whether a caller may place holds and override governance.
func isOfficer(c *meta.Caller) bool { return c.Admin && isSuperuser(c) }

func (in *inode) retain(c *meta.Call, now int64) meta.Code {
	r := &in.retention
	switch isDefault := c.Flags&meta.Default != 0; {
	case !in.ownedBy(&c.Caller):
		return meta.NotPermitted
	case isDefault && !in.isDirectory():
		return meta.NotDirectory
	case isDefault:
		r.defaultMode, r.periodSeconds = c.RetainMode, c.Period
	case (c.RetainMode < r.mode || c.Until < r.until) && r.binds(c, now):
		return meta.Retained
	default:
		r.mode, r.until = c.RetainMode, c.Until
	}
	return meta.OK
}

// seal starts a file's inherited retention, if the file has contents.
func (in *inode) seal(now int64) {
	old := in.retention
	if old.defaultMode == 0 || in.digest == (meta.Digest{}) {
		return
	}
	until := now + int64(old.periodSeconds)*int64(time.Second)
	in.retention = retention{mode: old.defaultMode, until: max(old.until, until)}
	if old.until > now {
		in.retention.mode = max(old.mode, old.defaultMode)
	}
}

// changeHolds is Hold and Unhold, short of the stamp.
func (in *inode) changeHolds(c *meta.Call) meta.Code {
	switch i, held := slices.BinarySearch(in.holds, c.Name); {
	case !isOfficer(&c.Caller):
		return meta.NotPermitted
	case c.Op == meta.OpUnhold && !held:
		return meta.NotFound
	case c.Op == meta.OpUnhold:
		in.holds = slices.Delete(in.holds, i, i+1)
	case held:
		return meta.Exists
	case len(in.holds) >= meta.MaxHolds:
		return meta.NoSpace
	default:
		in.holds = slices.Insert(in.holds, i, c.Name)
	}
	return meta.OK
}
