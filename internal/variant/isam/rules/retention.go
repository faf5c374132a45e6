package rules

import (
	"time"

	"ledgerline/meta"
)

// Retention, holds and vaults (§11). Times wrap, as Go's do.

func seconds(count uint64) int64 { return int64(count) * int64(time.Second) }

func millis(count int64) int64 { return count * int64(time.Millisecond) }

// vault returns the one that the place is in, or nil.
func (f *found) vault() *vault {
	if f.way == nil {
		return nil
	}
	return f.way.vault
}

func (t *vaultTerms) retentionFrom(start int64) retention {
	if t.mode == 0 {
		return retention{}
	}
	return retention{t.mode, start + seconds(t.periodSeconds)}
}

func (t *vaultTerms) dueFrom(leaseTime uint64) uint64 { return leaseTime + 1000*t.periodSeconds }

func (t retention) lasts(now int64) bool { return t.mode != 0 && t.until > now }

func retentionLasts(r *request, f *found) bool  { return f.retention.lasts(r.now) }
func givesRetainMode(r *request, _ *found) bool { return r.call.RetainMode != 0 }
func untilHasPassed(r *request, _ *found) bool  { return r.call.Until <= r.now }

func (r *request) inForce(term retention) bool {
	overridden := term.mode == meta.Governance && overrides(r, nil)
	return term.lasts(r.now) && !overridden
}

func overrides(r *request, f *found) bool { return r.has(meta.Override) && byOperator(r, f) }

func isVault(_ *request, f *found) bool  { return f.isVault }
func isMember(_ *request, f *found) bool { return f.isMember }

func isOld(r *request, f *found) bool { return f.since+f.vault().settleMillis <= r.leaseTime }

func isSettled(r *request, f *found) bool {
	return f.state == fixed || f.state != abandoned && isOld(r, f) && !hasWriter(r, f)
}

// isSealed says that a file's mode binds its owner, who may be unable to change it.
func isSealed(r *request, f *found) bool {
	switch {
	case f.isDirectory() || !underRules9(r, f):
		return false
	case f.isMember:
		return isSettled(r, f)
	}
	return isHeld(r, f) || f.retention.mode != 0
}

func isFrozen(r *request, f *found) bool {
	isEmpty := f.kind == meta.TypeFile && f.size == 0
	return f.way.holdNumber > max(f.inode, f.filled) && !isEmpty || isSettled(r, f)
}

// isLoose says that a file's retention comes from its vault, and is not in its node.
func (f *found) isLoose() bool { return f.isMember && !f.isDirectory() && f.state != fixed }

// untilFirstEnd is the retention of a loose file that has settled, by wall time alone.
func (f *found) untilFirstEnd() retention {
	v := f.vault()
	return v.retentionFrom(f.ctime + millis(int64(v.settleMillis)))
}

// dueOnceSettled is the lease time at which the period of a loose file ends.
func (f *found) dueOnceSettled() uint64 {
	v := f.vault()
	return v.dueFrom(f.since + v.settleMillis)
}

// untilLastEnd also makes up for what an outage has taken of the period, since lease time stood still meanwhile.
func (r *request) untilLastEnd(f *found) retention {
	term := f.untilFirstEnd()
	remainderMillis := int64(f.dueOnceSettled() - r.leaseTime)
	last := r.now + millis(remainderMillis)
	isShort := term.mode != 0 && remainderMillis > 0 && last-term.until >= millis(meta.EndSlackMillis)
	if isShort && !wasFreeAtSwitch(r, f) {
		term.until = last
	}
	return term
}

// wasFreeAtSwitch says that a loose file's period had both begun and ended when rules 8 came, so that they must not lock it again.
func wasFreeAtSwitch(r *request, f *found) bool {
	hadBegun := f.since+f.vault().settleMillis <= uint64(r.gauge(meta.GaugeSwitchedAt, 0))
	hadEnded := f.untilFirstEnd().until <= r.gauge(meta.GaugeSwitched, 0)
	return hadBegun && hadEnded
}

// untilDueEnd is the retention of a fixed file that has a due. It too makes up for an outage, once the node's has ended.
func (r *request) untilDueEnd(f *found) retention {
	end := r.now + millis(int64(f.due-r.leaseTime))
	if f.retention.lasts(r.now) || f.due <= r.leaseTime || end-f.retention.until < millis(meta.EndSlackMillis) {
		return f.retention
	}
	return retention{f.vault().mode, end}
}

func (r *request) effectiveRetention(f *found) retention {
	if f.due != 0 {
		return r.untilDueEnd(f)
	}
	if !f.isLoose() || !isSettled(r, f) {
		return f.retention
	}
	first := f.untilFirstEnd()
	if first.until > r.now {
		return first
	}
	return r.untilLastEnd(f)
}

// dueRetention is what an inode has in its node once it is fixed.
func (r *request) dueRetention(f *found) retention {
	if !f.isLoose() {
		return f.retention
	}
	if !isSettled(r, f) {
		return f.vault().retentionFrom(r.now)
	}
	return r.untilLastEnd(f)
}

// dueOnceFixed is what a member has as its due once it is fixed.
func (r *request) dueOnceFixed(f *found) uint64 {
	switch {
	case !f.isLoose():
		return f.due
	case f.vault().mode == 0 || !underRules9(r, f):
		return 0
	case !isSettled(r, f):
		return f.vault().dueFrom(r.leaseTime)
	case wasFreeAtSwitch(r, f):
		return 0
	}
	return f.dueOnceSettled()
}

// oldRetention is the one that a Retain must not weaken.
func (r *request) oldRetention(f *found) retention {
	if f.isLoose() && !isSettled(r, f) {
		return r.dueRetention(f)
	}
	return r.effectiveRetention(f)
}

func isLocked(r *request, f *found) bool { return isHeld(r, f) || r.inForce(r.effectiveRetention(f)) }

func isHeld(_ *request, f *found) bool      { return f.holds.count > 0 }
func isUnderHold(_ *request, f *found) bool { return f.way.held }
func isFixed(_ *request, f *found) bool     { return f.state == fixed }
func isPlain(_ *request, f *found) bool     { return f.state == plain }
func isAbandoned(_ *request, f *found) bool { return f.isMember && f.state == abandoned }
func isClosed(_ *request, f *found) bool    { return f.state == closed }
func isStandIn(_ *request, f *found) bool   { return f.isStandIn }
func isPinned(_ *request, f *found) bool    { return f.pins > 0 }
func inRename(r *request, _ *found) bool    { return r.call.Op == meta.OpRename }
func always(*request, *found) bool          { return true }
func never(*request, *found) bool           { return false }

// protection is a row of the table in "Protection".
type protection struct{ fromChange, fromMoving, fromRemoval condition }

var (
	ofVault            = protection{never, always, either(isHeld, either(not(byOperator), inRename))}
	ofDirectoryInVault = protection{never, either(either(isFixed, isOld), isUnderHold), either(isHeld, isUnderHold)}
	ofFileInVault      = protection{isFrozen, isFrozen, either(isLocked, all(isFrozen, isUnderHold))}
	ofAnythingElse     = protection{isLocked, either(isLocked, either(isPinned, isAnchored)), isLocked}
)

func protectionOf(f *found) *protection {
	switch {
	case f.isVault:
		return &ofVault
	case !f.isMember:
		return &ofAnythingElse
	case f.isDirectory():
		return &ofDirectoryInVault
	}
	return &ofFileInVault
}

func protectedFromChange(r *request, f *found) bool  { return protectionOf(f).fromChange(r, f) }
func protectedFromMoving(r *request, f *found) bool  { return protectionOf(f).fromMoving(r, f) }
func protectedFromRemoval(r *request, f *found) bool { return protectionOf(f).fromRemoval(r, f) }

func weakensRetention(r *request, f *found) bool {
	old := r.oldRetention(f)
	return r.inForce(old) && r.asksLessThan(old)
}

func (r *request) asksLessThan(old retention) bool {
	return r.call.RetainMode < old.mode || r.call.Until < old.until
}

func exceedsLongestTerm(r *request, f *found) bool {
	longest := r.globals.LongestTermSeconds
	if f.isMember {
		longest += f.vault().periodSeconds
	}
	return r.call.Until > r.now+seconds(longest)
}

func hasHold(r *request, f *found) bool {
	_, has := f.holds.find(namesOnly, r.call.Name)
	return has
}

func cursorNamesOtherHold(r *request, f *found) bool {
	return r.call.Cursor != 0 && r.call.Cursor != f.holdNumber+1
}

func hasOneHold(_ *request, f *found) bool   { return f.holds.count == 1 }
func hasMostHolds(_ *request, f *found) bool { return f.holds.count >= meta.MaxHolds }

func draftVault(r *request) {
	f := &r.subject
	f.isVault = true
	f.terms = vaultTerms{r.call.RetainMode, r.call.Period, uint64(r.call.TTL)}
	f.retention = retention{}
	f.defaults = defaults{}
}

// draftRetention keeps a last end that is later than Until, since the caller was shown only the first.
func draftRetention(r *request) {
	f := &r.subject
	old := r.oldRetention(f)
	fixSubject(r)
	until := r.call.Until
	if r.inForce(old) {
		until = max(until, f.retention.until)
	}
	f.retention = retention{r.call.RetainMode, until}
	if !old.lasts(r.now) || r.asksLessThan(old) {
		f.due = 0
	}
}

func addHold(r *request) {
	fixSubject(r)
	r.subject.holds = r.subject.holds.with(&r.arena, namesOnly, r.call.Name, "")
	r.subject.holdNumber = r.number
}

func dropHold(r *request) {
	r.subject.holds = r.subject.holds.without(&r.arena, namesOnly, r.call.Name)
}

// fixSubject does nothing unless the subject is a member.
func fixSubject(r *request) {
	f := &r.subject
	if f.isMember {
		f.retention = r.dueRetention(f)
		f.due = r.dueOnceFixed(f)
		f.state = fixed
		r.draft.fixes = true
	}
}

func fixWay(r *request)        { r.fixDirectories(r.subject.way) }
func fixTargetsWay(r *request) { r.fixDirectories(r.target.way) }

// fixDirectories does nothing unless the write fixes its subject. It stops at a directory that is fixed, since those above it are too.
func (r *request) fixDirectories(way *directory) {
	if !r.draft.fixes {
		return
	}
	above := &r.spare
	for d := way; d.inode != d.vault.inode; d = d.up {
		r.readDirectory(above, d)
		if above.state == fixed {
			return
		}
		above.state = fixed
		r.save(above)
	}
}

func pinWay(r *request) { r.pin(r.subject.way, +1) }

func (r *request) pin(way *directory, change int64) {
	for d := way; d != nil; d = d.up {
		r.readDirectory(&r.spare, d)
		r.spare.pins += uint64(change)
		r.save(&r.spare)
	}
}
