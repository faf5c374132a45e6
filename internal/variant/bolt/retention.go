package bolt

import (
	"slices"
	"time"

	"ledgerline/meta"
)

// isRetained reports whether a retention is in force that the caller does not override.
func (m *machine) isRetained(r retention) bool {
	overridden := r.mode == meta.Governance && m.isPrivileged() && m.hasFlag(meta.Override)
	return r.mode != 0 && r.until > m.round.WallTime && !overridden
}

func (m *machine) isLocked(in *inode) bool { return len(in.holds) > 0 || m.isRetained(in.retention) }

// seal starts a file's inherited retention, once it has contents.
func (in *inode) seal(now int64) {
	old := in.retention
	if old.defaultMode == 0 || in.digest == (meta.Digest{}) {
		return
	}
	in.retention = retention{
		mode:  old.defaultMode,
		until: max(old.until, now+int64(old.defaultPeriodSeconds)*int64(time.Second)),
	}
	if old.until > now {
		in.retention.mode = max(old.mode, old.defaultMode)
	}
}

func (m *machine) retain() meta.Code {
	e, code := m.beginEdit()
	c, r := m.call, &e.retention
	switch {
	case code != meta.OK:
		return code
	case !m.owns(&e.node):
		return meta.NotPermitted
	case m.hasFlag(meta.Default) && !e.isDirectory():
		return meta.NotDirectory
	case m.hasFlag(meta.Default):
		r.defaultMode, r.defaultPeriodSeconds = c.RetainMode, c.Period
	case (c.RetainMode < r.mode || c.Until < r.until) && m.isRetained(*r):
		return meta.Retained
	default:
		r.mode, r.until = c.RetainMode, c.Until
	}
	return m.finishEdit(&e)
}

// changeHold runs Hold and Unhold.
func (m *machine) changeHold() meta.Code {
	e, code := m.beginEdit()
	at, held := slices.BinarySearch(e.holds, m.call.Name)
	switch {
	case code != meta.OK:
		return code
	case !m.isPrivileged():
		return meta.NotPermitted
	case m.call.Op == meta.OpUnhold && !held:
		return meta.NotFound
	case m.call.Op == meta.OpUnhold:
		e.holds = slices.Delete(e.holds, at, at+1)
	case held:
		return meta.Exists
	case len(e.holds) >= meta.MaxHolds:
		return meta.NoSpace
	default:
		e.holds = slices.Insert(e.holds, at, m.call.Name)
	}
	return m.finishEdit(&e)
}
