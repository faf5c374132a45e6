package sqlite

import (
	"slices"
	"time"

	"ledgerline/meta"
)

// isOfficer reports whether the caller may place holds and override governance.
func isOfficer(c *meta.Caller) bool { return c.Admin && isSuperuser(c) }

// retained reports whether an inode's retention binds this call.
func (w *writer) retained(in *inode) bool {
	overrides := isOfficer(w.caller) && w.call.Flags&meta.Override != 0
	r := &in.retention
	return r.mode != 0 && r.until > w.round.WallTime && !(r.mode == meta.Governance && overrides)
}

func (w *writer) locked(in *inode) bool { return len(in.holds) > 0 || w.retained(in) }

func (w *writer) retain(in *inode, _ meta.Access) meta.Code {
	c, r := w.call, &in.retention
	isDefault := c.Flags&meta.Default != 0
	switch {
	case !in.ownedBy(w.caller):
		return meta.NotPermitted
	case isDefault && !in.isDirectory():
		return meta.NotDirectory
	case isDefault:
		r.defaultMode, r.periodSeconds = c.RetainMode, c.Period
	case (c.RetainMode < r.mode || c.Until < r.until) && w.retained(in):
		return meta.Retained
	default:
		r.mode, r.until = c.RetainMode, c.Until
	}
	return meta.OK
}

// seal starts the retention that a file inherited, once it has contents.
func (w *writer) seal(in *inode) {
	old, now := in.retention, w.round.WallTime
	if old.defaultMode == 0 || in.digest == (meta.Digest{}) {
		return
	}
	mode := old.defaultMode
	if old.until > now {
		mode = max(mode, old.mode)
	}
	in.retention = retention{mode: mode, until: max(old.until, now+int64(old.periodSeconds)*int64(time.Second))}
}

// changeHold serves Hold and Unhold.
func (w *writer) changeHold(in *inode, _ meta.Access) meta.Code {
	i, held := slices.BinarySearch(in.holds, w.call.Name)
	switch {
	case !isOfficer(w.caller):
		return meta.NotPermitted
	case w.call.Op == meta.OpUnhold && !held:
		return meta.NotFound
	case w.call.Op == meta.OpUnhold:
		in.holds = slices.Delete(in.holds, i, i+1)
	case held:
		return meta.Exists
	case len(in.holds) >= meta.MaxHolds:
		return meta.NoSpace
	default:
		in.holds = slices.Insert(in.holds, i, w.call.Name)
	}
	return meta.OK
}
