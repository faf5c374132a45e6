package rules

import (
	"slices"
	"time"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

// plusSeconds wraps, as wall time does.
func plusSeconds(wallTime int64, seconds uint64) int64 {
	return wallTime + int64(seconds)*int64(time.Second)
}

// isInVault reports whether the places in the way's last directory are in a vault.
func (w way) isInVault() bool {
	return len(w) > 0 && w.last().Parts&(layout.HasVault|layout.HasMember) != 0
}

// vault returns the number and terms of the vault on a way, or zeros.
func (w way) vault() (uint64, layout.Vault) {
	for i := range w {
		if w[i].Parts&layout.HasVault != 0 {
			return w[i].Inode, layout.ParseNode(w[i].Node).Vault
		}
	}
	return 0, layout.Vault{}
}

func (w way) hasHold() bool {
	return slices.ContainsFunc(w, func(a ancestor) bool { return a.Parts&layout.HasHolds != 0 })
}

func (w way) hasHoldAfter(number uint64) bool {
	return slices.ContainsFunc(w, func(a ancestor) bool {
		return a.Parts&layout.HasHolds != 0 && layout.ParseNode(a.Node).HoldNumber > number
	})
}

// isUnfixedDeposit reports whether an inode is a file in a vault whose retention is not in its node.
func (i *inode) isUnfixedDeposit() bool {
	return i.IsMember && !i.IsDirectory() && i.State != layout.Fixed
}

func (r *request) isOld(member *inode) bool {
	r.timed = true
	_, terms := member.way.vault()
	return member.Since+terms.SettleMillis <= r.LeaseTime
}

func (r *request) isSettled(file *inode) bool {
	return file.State == layout.Fixed || file.State != layout.Abandoned && r.isOld(file) && !r.hasWriter(file)
}

// hasWriter counts a handle that the request makes, and also one that it closes.
func (r *request) hasWriter(file *inode) bool {
	return file.gainsWriter || r.Get(layout.Writers.Of(file.Inode)) != nil
}

func (r *request) isFrozen(file *inode) bool {
	isEmpty := file.Type == meta.TypeFile && file.Size == 0
	return r.isSettled(file) || !isEmpty && file.way.hasHoldAfter(max(file.Inode, file.Filled))
}

// isSealed reports whether an inode's mode binds its owner (§11).
func (r *request) isSealed(i *inode) bool {
	if i.IsDirectory() || !i.IsMember && i.Holds.Count == 0 && i.Retention.Mode == 0 {
		return false
	}
	r.timed = true
	return r.hasRules9() && (!i.IsMember || r.isSettled(i))
}

// retentionFrom returns the retention that a vault gives from a wall time on.
func retentionFrom(start int64, terms layout.Vault) layout.Retention {
	if terms.Mode == 0 {
		return layout.Retention{}
	}
	return layout.Retention{Mode: terms.Mode, Until: plusSeconds(start, terms.PeriodSeconds)}
}

const millisecond = int64(time.Millisecond)

// periodMillis returns a vault's period in the unit of lease time.
func periodMillis(terms layout.Vault) uint64 { return 1000 * terms.PeriodSeconds }

// prolonged returns the wall time at which a lease time will come, and whether an outage has put that far enough beyond an end to replace it.
func (c Clock) prolonged(end int64, due uint64) (until int64, wasShortened bool) {
	remainderMillis := int64(due - c.LeaseTime)
	until = c.Now + remainderMillis*millisecond
	return until, remainderMillis > 0 && until-end >= meta.EndSlackMillis*millisecond
}

// firstEnd returns the retention of a settled file that is not fixed, by wall time alone.
func firstEnd(file *inode, terms layout.Vault) layout.Retention {
	return retentionFrom(file.Ctime+int64(terms.SettleMillis)*millisecond, terms)
}

// ends returns the retention of a settled file that is not fixed, until its first end and until its last (§11).
func (r *request) ends(file *inode) (first, last layout.Retention) {
	_, terms := file.way.vault()
	first = firstEnd(file, terms)
	settlesAt := file.Since + terms.SettleMillis
	until, wasShortened := r.prolonged(first.Until, settlesAt+periodMillis(terms))
	if terms.Mode != 0 && wasShortened && !r.wasFreeAtSwitch(first.Until, settlesAt) {
		return first, layout.Retention{Mode: terms.Mode, Until: until}
	}
	return first, first
}

// wasFreeAtSwitch reports whether a period had both begun, in lease time, and ended, in wall time, by the first round of rules 8 (§11).
func (r *request) wasFreeAtSwitch(firstEnd int64, settlesAt uint64) bool {
	settings := r.Settings()
	return firstEnd <= settings.Switched && settlesAt <= settings.SwitchedAt
}

func (r *request) effectiveRetention(i *inode) layout.Retention {
	if i.Due != 0 {
		return r.fixedRetention(i)
	}
	if !i.isUnfixedDeposit() || !r.isSettled(i) {
		return i.Retention
	}
	first, last := r.ends(i)
	if first.Until > r.Now {
		return first
	}
	return last
}

// fixedRetention returns the effective retention of a file that has the part due.
func (r *request) fixedRetention(file *inode) layout.Retention {
	r.timed = true
	until, wasShortened := r.prolonged(file.Retention.Until, file.Due)
	if r.lasts(file.Retention) || !wasShortened {
		return file.Retention
	}
	_, terms := file.way.vault()
	return layout.Retention{Mode: terms.Mode, Until: until}
}

// dueOf returns the part due that a deposit gets when it is fixed.
func (r *request) dueOf(file *inode) uint64 {
	_, terms := file.way.vault()
	settlesAt := file.Since + terms.SettleMillis
	switch {
	case terms.Mode == 0:
		return 0
	case !r.isSettled(file):
		return r.LeaseTime + periodMillis(terms)
	case r.wasFreeAtSwitch(firstEnd(file, terms).Until, settlesAt):
		return 0
	}
	return settlesAt + periodMillis(terms)
}

// dueRetention returns the retention that an inode would have in its node once it was fixed.
func (r *request) dueRetention(i *inode) layout.Retention {
	if !i.isUnfixedDeposit() {
		return i.Retention
	}
	if r.isSettled(i) {
		_, last := r.ends(i)
		return last
	}
	_, terms := i.way.vault()
	return retentionFrom(r.Now, terms)
}

// oldRetention returns the retention that Retain may not weaken.
func (r *request) oldRetention(i *inode) layout.Retention {
	if i.isUnfixedDeposit() && !r.isSettled(i) {
		return r.dueRetention(i)
	}
	return r.effectiveRetention(i)
}

func (r *request) lasts(retention layout.Retention) bool {
	return retention.Mode != 0 && retention.Until > r.Now
}

func (r *request) isInForce(retention layout.Retention) bool {
	overridden := retention.Mode == meta.Governance && r.overrides()
	return r.lasts(retention) && !overridden
}

func (r *request) overrides() bool { return r.isOperator() && r.has(meta.Override) }

func (r *request) isLocked(i *inode) bool {
	return i.Holds.Count > 0 || r.isInForce(r.effectiveRetention(i))
}

func (r *request) isProtectedFromChange(i *inode) bool {
	if i.IsVault || i.IsMember {
		return !i.IsDirectory() && r.isFrozen(i)
	}
	return r.isLocked(i)
}

func (r *request) isProtectedFromMoving(i *inode) bool {
	switch {
	case i.IsVault:
		return true
	case i.IsMember && i.IsDirectory():
		return i.State == layout.Fixed || r.isOld(i) || i.way.hasHold()
	case i.IsMember:
		return r.isFrozen(i)
	}
	return r.isLocked(i) || i.Pins > 0 || r.isAnchored(&i.Node)
}

func (r *request) isProtectedFromRemoval(i *inode) bool {
	switch {
	case i.IsVault:
		return i.Holds.Count > 0 || !r.isOperator() || r.Op == meta.OpRename
	case i.IsMember && i.IsDirectory():
		return i.Holds.Count > 0 || i.way.hasHold()
	case i.IsMember:
		return r.isLocked(i) || r.isFrozen(i) && i.way.hasHold()
	}
	return r.isLocked(i)
}

// fix fixes an inode if it is a member.
func (r *request) fix(i *inode) {
	if !i.IsMember {
		return
	}
	if r.hasRules9() && i.isUnfixedDeposit() {
		i.Due = r.dueOf(i)
	}
	i.Retention = r.dueRetention(i)
	i.State = layout.Fixed
	// Above a fixed member all are fixed.
	for w := i.way; w.last().Parts&layout.HasMember != 0 && layout.ParseNode(w.last().Node).State != layout.Fixed; w = w[:len(w)-1] {
		r.amend(w, func(directory *layout.Node) { directory.State = layout.Fixed })
	}
}

func (r *request) retain() {
	subject := r.guardedSubject()
	if subject == nil {
		return
	}
	r.refuse(meta.NotPermitted, !r.owns(subject.Access))
	r.refuse(meta.Invalid, subject.IsVault || subject.IsMember && subject.IsDirectory())
	if r.has(meta.Default) {
		r.clearDefault(subject)
	} else {
		r.setRetention(subject)
	}
}

func (r *request) setRetention(subject *inode) {
	r.refuseRetention(subject)
	var reach reach
	if r.RetainMode != 0 {
		reach = r.weighReach(subject)
	}
	r.refuseStepwise(reach)
	if r.refused() {
		return
	}
	r.giveRetention(subject)
	for _, w := range reach.ways {
		r.anchor(subject, w)
	}
	r.saveAndReply(subject)
	if reach.isTooWide {
		r.replyOtherPaths(subject)
	}
}

// refuseRetention has the rows of Retain that are about the retention which it asks for.
func (r *request) refuseRetention(i *inode) {
	old := r.oldRetention(i)
	_, terms := i.way.vault()
	r.refuse(meta.Retained, r.isInForce(old) && r.weakens(old))
	r.refuse(meta.Invalid, r.RetainMode != 0 && r.Until <= r.Now)
	r.refuse(meta.NotPermitted, !r.isOperator() && r.Until > plusSeconds(r.Now, r.Settings().LongestTerm+terms.PeriodSeconds))
}

// weakens reports whether the request asks for a lower mode or an earlier end than a retention has.
func (r *request) weakens(old layout.Retention) bool {
	return r.RetainMode < old.Mode || r.Until < old.Until
}

// giveRetention gives an inode the request's retention, and anchors its own way. The caller puts the node.
func (r *request) giveRetention(i *inode) {
	old := r.oldRetention(i)
	r.fix(i)
	until := r.Until
	if r.isInForce(old) {
		// A deposit's last end may be later than the one that its attributes showed.
		until = max(until, i.Retention.Until)
	}
	i.Retention = layout.Retention{Mode: r.RetainMode, Until: until}
	if !r.lasts(old) || r.weakens(old) {
		i.Due = 0
	}
	if i.IsDraft {
		endDefault(&i.Node)
	}
	r.anchor(i, i.way)
}

func (r *request) hold() {
	subject := r.guardedSubject()
	if subject == nil {
		return
	}
	r.refuse(meta.NotPermitted, !r.isOperator())
	r.refuse(meta.Exists, slices.Contains(subject.Holds.Names(), r.Name))
	r.refuse(meta.NoSpace, subject.Holds.Count >= meta.MaxHolds)
	reach := r.weighReach(subject)
	r.refuseStepwise(reach)
	if r.refused() {
		return
	}
	r.addHold(subject)
	for range len(reach.ways) - 1 {
		r.pinNext(subject)
	}
	r.saveAndReply(subject)
	if reach.isTooWide {
		r.replyOtherPaths(subject)
	}
}

// addHold gives an inode the request's hold, and begins its pins. The caller puts the node.
func (r *request) addHold(i *inode) {
	names := append(i.Holds.Names(), r.Name)
	slices.Sort(names)
	r.fix(i)
	i.HoldNumber = r.number()
	i.Holds = layout.ListOfNames(names)
	r.beginPins(i)
}

func (r *request) unhold() {
	subject := r.guardedSubject()
	if subject == nil {
		return
	}
	names := subject.Holds.Names()
	at, held := slices.BinarySearch(names, r.Name)
	r.refuse(meta.NotPermitted, !r.isOperator())
	if !held && r.Cursor != 0 && !r.refused() {
		// Another has taken the last step.
		r.replyAttr(subject)
		return
	}
	r.refuse(meta.NotFound, !held)
	r.refuse(meta.VersionMismatch, r.Cursor != 0 && r.Cursor != subject.HoldNumber+1)
	reach := r.weighReach(subject)
	if r.refused() {
		return
	}
	isLast := len(names) == 1
	if isLast {
		// A reach that is too wide has no ways, and so takes one step.
		for range max(len(reach.ways), 1) {
			r.unpinFirst(subject)
		}
	}
	if isLast && subject.FirstPinned != 0 {
		// The last hold goes only after its pins.
		r.disturbCovering(subject)
		r.putNode(subject)
		r.replyAttr(subject)
		r.replyMore()
		r.replyNumber(cursorTag, subject.HoldNumber+1)
		return
	}
	subject.Holds = layout.ListOfNames(slices.Delete(names, at, at+1))
	r.saveAndReply(subject)
}

func (r *request) makeVault() {
	r.refuse(meta.NotPermitted, !r.isOperator())
	if r.refused() {
		return
	}
	subject := r.guardedSubject()
	if subject == nil {
		return
	}
	r.refuse(meta.NotDirectory, !subject.IsDirectory())
	r.refuse(meta.NotFound, subject.IsOrphan())
	r.refuse(meta.Exists, subject.IsVault || subject.IsMember)
	r.refuse(meta.Invalid, subject.Inode == meta.Root)
	r.refuse(meta.NotEmpty, subject.Size > 0)
	r.refuse(meta.Retained, r.isLocked(subject))
	if r.refused() {
		return
	}
	subject.IsVault = true
	subject.Vault = layout.Vault{Mode: r.RetainMode, PeriodSeconds: r.Period, SettleMillis: uint64(r.TTL)}
	subject.Retention = layout.Retention{}
	subject.DefaultMode = 0
	subject.DefaultPeriod = 0
	r.pin(subject.way, +1)
	r.saveAndReply(subject)
}
