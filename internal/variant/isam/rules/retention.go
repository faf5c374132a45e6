package rules

import (
	"time"

	"ledgerline/meta"
)

// Retention, holds and vaults (§11). Times wrap, as Go's do.

func seconds(count uint64) int64 { return int64(count) * int64(time.Second) }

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

func isFrozen(r *request, f *found) bool {
	isEmpty := f.kind == meta.TypeFile && f.size == 0
	return f.way.holdNumber > max(f.inode, f.filled) && !isEmpty || isSettled(r, f)
}

// isLoose says that a file's retention comes from its vault, and is not in its node.
func (f *found) isLoose() bool { return f.isMember && !f.isDirectory() && f.state != fixed }

func (r *request) effectiveRetention(f *found) retention {
	if isOpenDraft(r, f) {
		return retention{}
	}
	if !f.isLoose() || !isSettled(r, f) {
		return f.retention
	}
	v := f.vault()
	return v.retentionFrom(f.ctime + int64(v.settleMillis)*int64(time.Millisecond))
}

// dueRetention is what an inode has in its node once it is fixed.
func (r *request) dueRetention(f *found) retention {
	if !f.isLoose() {
		return f.retention
	}
	if !isSettled(r, f) {
		return f.vault().retentionFrom(r.now)
	}
	return r.effectiveRetention(f)
}

func isLocked(r *request, f *found) bool { return isHeld(r, f) || r.inForce(r.effectiveRetention(f)) }

// isKept differs from isLocked, outside vaults, only for an open draft.
func isKept(r *request, f *found) bool { return isHeld(r, f) || r.inForce(f.retention) }

func isHeld(_ *request, f *found) bool      { return f.holds.count > 0 }
func isUnderHold(_ *request, f *found) bool { return f.way.held }
func isFixed(_ *request, f *found) bool     { return f.state == fixed }
func isPlain(_ *request, f *found) bool     { return f.state == plain }
func isAbandoned(_ *request, f *found) bool { return f.isMember && f.state == abandoned }
func isClosed(_ *request, f *found) bool    { return f.state == closed }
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
	ofAnythingElse     = protection{isLocked, either(isKept, either(isPinned, isAnchored)), isKept}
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
	old := r.dueRetention(f)
	return r.inForce(old) && (r.call.RetainMode < old.mode || r.call.Until < old.until)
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

func draftRetention(r *request) {
	f := &r.subject
	if f.anchor.isDraft {
		f.endDraft()
	}
	switch {
	case !r.has(meta.Default):
		f.retention = retention{r.call.RetainMode, r.call.Until}
		anchorWay(r)
	case underRules5(r, f):
		f.defaults = defaults{r.call.RetainMode, r.call.Period}
	default:
		f.defaults = defaults{}
	}
}

func addHold(r *request) {
	r.subject.holds = r.subject.holds.with(&r.arena, namesOnly, r.call.Name, "")
	r.subject.holdNumber = r.number
}

func dropHold(r *request) {
	r.subject.holds = r.subject.holds.without(&r.arena, namesOnly, r.call.Name)
}

func fixSubject(r *request) {
	r.subject.retention = r.dueRetention(&r.subject)
	r.subject.state = fixed
}

// fixWay stops at a directory that is fixed, since those above it are too.
func fixWay(r *request) {
	above := &r.spare
	for d := r.subject.way; d.inode != d.vault.inode; d = d.up {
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
