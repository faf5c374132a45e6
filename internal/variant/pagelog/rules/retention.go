package rules

import (
	"time"

	"ledgerline/meta"
)

// What §11 says of an inode that has been found.

const millisecond = int64(time.Millisecond)

func (r retention) lastsAt(now int64) bool { return r.mode != 0 && r.until > now }

func later(t int64, seconds uint64) int64 { return t + int64(seconds)*int64(time.Second) }

func (r *reader) isOld(f *found) bool {
	_, v := f.way.vault()
	return f.since+v.settleMillis <= r.leaseTime
}

// isSettled is for a file in a vault.
func (r *reader) isSettled(f *found) bool {
	return f.membership == fixed || (f.membership == plain || f.membership == closed) && r.isOld(f) && !r.hasWriter(f.inode)
}

func (r *reader) isSealed(f *found) bool {
	switch {
	case f.isDirectory() || !r.isVersion9():
		return false
	case f.membership == outside:
		return f.holds != "" || f.retention.mode != 0
	}
	return r.isSettled(f)
}

// exemptsOwner reports whether a user owns an inode whose mode does not bind its owner. It is best asked last, since it may search for writers.
func (r *reader) exemptsOwner(u *meta.User, f *found) bool { return f.ownedBy(u) && !r.isSealed(f) }

// isUnfixed reports whether an inode is a file whose retention still comes from its vault.
func (n *node) isUnfixed() bool {
	return n.membership != outside && n.membership != fixed && !n.isDirectory()
}

func (r *reader) effectiveRetention(f *found) retention {
	if f.due != 0 && !f.retention.lastsAt(r.now) {
		return r.prolonged(f, f.retention, f.due)
	}
	if !f.isUnfixed() || !r.isSettled(f) {
		return f.retention
	}
	first, last := r.ends(f)
	if first.until > r.now {
		return first
	}
	return last
}

// ends returns the retention of a settled file that is not fixed, until its first end and until its last.
func (m *moment) ends(f *found) (first, last retention) {
	first, due := m.period(f)
	return first, m.prolonged(f, first, due)
}

// period returns where the period of a settled file that is not fixed ends in wall time, and in lease time. The latter is 0 if it does not count.
func (m *moment) period(f *found) (first retention, due uint64) {
	_, v := f.way.vault()
	first = v.from(f.ctime + int64(v.settleMillis)*millisecond)
	settledAt := f.since + v.settleMillis
	if wasFreeAtSwitch := first.until <= m.switched && settledAt <= m.switchedAt; wasFreeAtSwitch {
		return first, 0
	}
	return first, v.dueFrom(settledAt)
}

// prolonged returns the vault's mode until a lease time, if that has yet to come and is well past the end of a retention. Otherwise it returns that retention.
func (m *moment) prolonged(f *found, kept retention, due uint64) retention {
	end := m.now + int64(due-m.leaseTime)*millisecond
	if due <= m.leaseTime || end-kept.until < meta.EndSlackMillis*millisecond {
		return kept
	}
	_, v := f.way.vault()
	return retention{v.mode, end}
}

// from returns the retention that a vault gives from a time on.
func (v vault) from(t int64) retention {
	if v.mode == 0 {
		return retention{}
	}
	return retention{v.mode, later(t, v.periodSeconds)}
}

// dueFrom returns the lease time at which a vault's period ends if it begins at another, or 0 if the vault retains nothing.
func (v vault) dueFrom(leaseTime uint64) uint64 {
	return bit(leaseTime+v.periodSeconds*1000, v.mode != 0)
}

// dueOnceFixed returns the part due of a file that is not fixed yet.
func (r *reader) dueOnceFixed(f *found) uint64 {
	if r.isSettled(f) {
		_, due := r.period(f)
		return due
	}
	_, v := f.way.vault()
	return v.dueFrom(r.leaseTime)
}

// dueRetention returns what a node's retention is once the inode has been fixed, or if it need not be.
func (r *reader) dueRetention(f *found) retention {
	if !f.isUnfixed() {
		return f.retention
	}
	if r.isSettled(f) {
		_, last := r.ends(f)
		return last
	}
	_, v := f.way.vault()
	return v.from(r.now)
}

// oldRetention is what a Retain must not weaken.
func (r *reader) oldRetention(f *found) retention {
	if f.isUnfixed() && !r.isSettled(f) {
		return r.dueRetention(f)
	}
	return r.effectiveRetention(f)
}

// fix changes a copy of a member's node, and leaves its way to fixWay.
func (r *reader) fix(f *found, n *node) {
	if f.membership != outside {
		n.retention = r.dueRetention(f)
		n.membership = fixed
	}
	if f.isUnfixed() && r.isVersion9() {
		n.due = r.dueOnceFixed(f)
	}
}

// weakens reports whether a request asks for a lower mode or an earlier end than a retention has.
func weakens(c *meta.Call, old retention) bool { return c.RetainMode < old.mode || c.Until < old.until }

// retain gives a copy of an inode's node the effects of a Retain without Default.
func (r *reader) retain(c *meta.Call, f *found, n *node) {
	r.fix(f, n)
	old, until := r.oldRetention(f), c.Until
	if !old.lastsAt(r.now) || weakens(c, old) {
		n.due = 0
	}
	if r.isInForce(c, old) {
		until = max(until, n.retention.until)
	}
	n.retention = retention{c.RetainMode, until}
	n.endDraft()
}

// hold is like retain, for a Hold that has a number.
func (r *reader) hold(c *meta.Call, f *found, n *node, number uint64) {
	if n.membership != fixed {
		r.fix(f, n)
	}
	n.holds = r.edited(n.holds, holdWidth, c.Name, c.Name)
	n.holdNumber = number
}

// mayReclassify reports whether a SetAttr has the caller, flag and fields that a locked file lets pass (§8).
func mayReclassify(c *meta.Call) bool {
	return overridesGovernance(c) && c.Set != 0 && c.Set&^(meta.SetMode|meta.SetGID) == 0
}

func (r *reader) reclassifies(c *meta.Call, f *found) bool {
	return mayReclassify(c) && !f.isDirectory() && f.membership != abandoned && r.refuseChange(c, f) != meta.OK
}

func overridesGovernance(c *meta.Call) bool {
	return isOperator(&c.Caller) && c.Flags&meta.Override != 0
}

func (r *reader) isInForce(c *meta.Call, kept retention) bool {
	overridden := kept.mode == meta.Governance && overridesGovernance(c)
	return kept.lastsAt(r.now) && !overridden
}

func (r *reader) isLocked(c *meta.Call, f *found) bool {
	return f.holds != "" || r.isInForce(c, r.effectiveRetention(f))
}

func (r *reader) isFrozen(f *found) bool {
	_, holdNumber := f.way.holds()
	isEmpty := f.kind == meta.TypeFile && f.size == 0
	return holdNumber > max(f.inode, f.filled) && !isEmpty || r.isSettled(f)
}

// fillsUnderHold reports whether a write gives contents to a member that was empty when a hold came, so that the hold must not freeze it yet.
func fillsUnderHold(f *found, changed *node) bool {
	if f.membership == outside || f.size != 0 || changed.size == 0 {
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
		return refuse(f.pins != 0 || r.isLocked(c, f) || f.anchor.holdsAt(r.now, c), meta.Retained)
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
		return refuse(r.isLocked(c, f), meta.Retained)
	}
	underHold, _ := f.way.holds()
	if f.isDirectory() {
		return refuse(f.holds != "" || underHold, meta.Retained)
	}
	return refuse(r.isLocked(c, f) || underHold && r.isFrozen(f), meta.Retained)
}

// unappliedDefault returns an inode's default. That of a draft has been applied.
func (n *node) unappliedDefault() term {
	if n.anchor.draft {
		return term{}
	}
	return n.inherited
}

// refuseDefault is for a write whose result a default was meant to lock, which no round does any more.
func refuseDefault(left term) meta.Code { return refuse(left.mode != 0, meta.Retained) }

// entersDefault reports whether an inode that comes by one place would enter a default at another (§8).
func entersDefault(from, to *found) bool {
	return from.place.directory != to.place.directory && to.way.last().inherited().mode != 0
}

func (n *node) endDraft() {
	if n.anchor.draft {
		n.anchor.draft = false
		n.inherited = term{}
	}
}
