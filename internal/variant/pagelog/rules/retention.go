package rules

import (
	"time"

	"ledgerline/meta"
)

// What §11 says of an inode that has been found.

func later(t int64, seconds uint64) int64 { return t + int64(seconds)*int64(time.Second) }

func (r *reader) isOld(f *found) bool {
	_, v := f.way.vault()
	return f.since+v.settleMillis <= r.leaseTime
}

// isSettled is for a file in a vault.
func (r *reader) isSettled(f *found) bool {
	return f.membership == fixed || (f.membership == plain || f.membership == closed) && r.isOld(f) && !r.hasWriter(f.inode)
}

// isUnfixed reports whether an inode is a file whose retention still comes from its vault.
func (n *node) isUnfixed() bool {
	return n.membership != outside && n.membership != fixed && !n.isDirectory()
}

func (r *reader) effectiveRetention(f *found) retention {
	if f.anchor.draft && r.isVersion5() && r.hasWriter(f.inode) {
		return retention{}
	}
	if !f.isUnfixed() || !r.isSettled(f) {
		return f.retention
	}
	_, v := f.way.vault()
	return v.from(f.ctime + int64(v.settleMillis)*int64(time.Millisecond))
}

// from returns the retention that a vault gives from a time on.
func (v vault) from(t int64) retention {
	if v.mode == 0 {
		return retention{}
	}
	return retention{v.mode, later(t, v.periodSeconds)}
}

// dueRetention returns what a node's retention is once the inode has been fixed, or if it need not be.
func (r *reader) dueRetention(f *found) retention {
	if !f.isUnfixed() {
		return f.retention
	}
	if r.isSettled(f) {
		return r.effectiveRetention(f)
	}
	_, v := f.way.vault()
	return v.from(r.now)
}

func overridesGovernance(c *meta.Call) bool {
	return isOperator(&c.Caller) && c.Flags&meta.Override != 0
}

func (r *reader) isInForce(c *meta.Call, kept retention) bool {
	overridden := kept.mode == meta.Governance && overridesGovernance(c)
	return kept.mode != 0 && kept.until > r.now && !overridden
}

func (r *reader) isLocked(c *meta.Call, f *found) bool {
	return f.holds != "" || r.isInForce(c, r.effectiveRetention(f))
}

// staysPut is isLocked for an inode outside vaults, but holds of an open draft too.
func (r *reader) staysPut(c *meta.Call, f *found) bool {
	return f.holds != "" || r.isInForce(c, f.retention)
}

func (r *reader) isFrozen(f *found) bool {
	_, holdNumber := f.way.holds()
	isEmpty := f.kind == meta.TypeFile && f.size == 0
	return holdNumber > max(f.inode, f.filled) && !isEmpty || r.isSettled(f)
}

// fillsUnderHold reports whether a write gives contents to a member that was empty when a hold came, so that the hold must not freeze it yet.
func (m *moment) fillsUnderHold(f *found, changed *node) bool {
	if !m.isVersion7() || f.membership == outside || f.size != 0 || changed.size == 0 {
		return false
	}
	underHold, _ := f.way.holds()
	return underHold
}

func (r *reader) refuseChange(c *meta.Call, f *found) meta.Code {
	switch {
	case f.isVault():
		return meta.OK
	case f.membership == outside:
		return refuse(r.isLocked(c, f), meta.Retained)
	}
	return refuse(!f.isDirectory() && r.isFrozen(f), meta.Retained)
}

func (r *reader) refuseMove(c *meta.Call, f *found) meta.Code {
	switch {
	case f.isVault():
		return meta.Retained
	case f.membership == outside:
		return refuse(f.pins != 0 || r.staysPut(c, f) || f.anchor.holdsAt(r.now, c), meta.Retained)
	case f.isDirectory():
		underHold, _ := f.way.holds()
		return refuse(f.membership == fixed || r.isOld(f) || underHold, meta.Retained)
	}
	return refuse(r.isFrozen(f), meta.Retained)
}

func (r *reader) refuseRemoval(c *meta.Call, f *found) meta.Code {
	switch {
	case f.isVault():
		return refuse(f.holds != "" || !isOperator(&c.Caller) || c.Op == meta.OpRename, meta.Retained)
	case f.membership == outside:
		return refuse(r.staysPut(c, f), meta.Retained)
	}
	underHold, _ := f.way.holds()
	if f.isDirectory() {
		return refuse(f.holds != "" || underHold, meta.Retained)
	}
	return refuse(r.isLocked(c, f) || underHold && r.isFrozen(f), meta.Retained)
}

// seal starts a file's inherited retention once it has contents, under version 5. It is given the node as a Create or a SetAttr leaves it,
// and the access of the handle through which that writes. A Close leaves no draft, or another writer could replace what it stored.
func (w *writer) seal(c *meta.Call, n *node, way way, access meta.Access) {
	given := func(set meta.Set) bool { return c.Op == meta.OpCreate || c.Set&set != 0 }
	if w.isVersion5() && n.inherited.mode != 0 && given(meta.SetContent|meta.SetSize) && (n.digest != "" || n.size != 0) {
		n.startDefault(w.now, access&meta.Write != 0 && c.Op != meta.OpClose)
		w.anchorWay(n, way)
	}
}

// defaultOf returns an inode's default. That of a draft has been applied, and only version 5 still heeds it.
func (m *moment) defaultOf(n *node) term {
	if n.anchor.draft && !m.isVersion5() {
		return term{}
	}
	return n.inherited
}

// refuseDefault is for a write whose result a default was meant to lock, which only version 5 does.
func (m *moment) refuseDefault(left term) meta.Code {
	return refuse(left.mode != 0 && !m.isVersion5(), meta.Retained)
}

// entersDefault reports whether an inode that comes by one place would enter a default at another (§8).
func entersDefault(from, to *found) bool {
	return from.place.directory != to.place.directory && to.way.last().inherited().mode != 0
}

func (n *node) startDefault(now int64, asDraft bool) {
	if n.retention.until <= now {
		n.retention.mode = 0
	}
	n.retention.mode = max(n.retention.mode, n.inherited.mode)
	n.retention.until = max(n.retention.until, later(now, n.inherited.periodSeconds))
	n.anchor.draft = asDraft
	if !asDraft {
		n.inherited = term{}
	}
}

func (n *node) endDraft() {
	if n.anchor.draft {
		n.anchor.draft = false
		n.inherited = term{}
	}
}
