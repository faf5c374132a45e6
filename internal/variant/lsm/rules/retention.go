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

// retentionFrom returns the retention that a vault gives from a wall time on.
func retentionFrom(start int64, terms layout.Vault) layout.Retention {
	if terms.Mode == 0 {
		return layout.Retention{}
	}
	return layout.Retention{Mode: terms.Mode, Until: plusSeconds(start, terms.PeriodSeconds)}
}

func (r *request) effectiveRetention(i *inode) layout.Retention {
	if i.IsDraft && !r.hasRules6() && r.hasWriter(i) {
		return layout.Retention{}
	}
	if !i.isUnfixedDeposit() || !r.isSettled(i) {
		return i.Retention
	}
	_, terms := i.way.vault()
	return retentionFrom(i.Ctime+int64(terms.SettleMillis)*int64(time.Millisecond), terms)
}

// dueRetention returns the retention that an inode would have in its node once it was fixed.
func (r *request) dueRetention(i *inode) layout.Retention {
	if !i.isUnfixedDeposit() {
		return i.Retention
	}
	if r.isSettled(i) {
		return r.effectiveRetention(i)
	}
	_, terms := i.way.vault()
	return retentionFrom(r.Now, terms)
}

func (r *request) lasts(retention layout.Retention) bool {
	return retention.Mode != 0 && retention.Until > r.Now
}

func (r *request) isInForce(retention layout.Retention) bool {
	overridden := retention.Mode == meta.Governance && r.overrides()
	return r.lasts(retention) && !overridden
}

func (r *request) overrides() bool { return r.isOperator() && r.has(meta.Override) }

// isLockedInNode is isLocked for an inode outside vaults, but also true of an open draft (§19) that will be locked once it is closed.
func (r *request) isLockedInNode(i *inode) bool { return i.Holds.Count > 0 || r.isInForce(i.Retention) }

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
	return r.isLockedInNode(i) || i.Pins > 0 || r.isAnchored(&i.Node)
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
	return r.isLockedInNode(i)
}

// fix fixes an inode if it is a member.
func (r *request) fix(i *inode) {
	if !i.IsMember {
		return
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
	switch {
	case !r.has(meta.Default):
		r.setRetention(subject)
	case r.hasRules6():
		r.clearDefault(subject)
	default:
		r.setDefault(subject)
	}
}

func (r *request) setRetention(subject *inode) {
	old := r.dueRetention(subject)
	_, terms := subject.way.vault()
	r.refuse(meta.Retained, r.isInForce(old) && (r.RetainMode < old.Mode || r.Until < old.Until))
	r.refuse(meta.Invalid, r.hasRules6() && r.RetainMode != 0 && r.Until <= r.Now)
	r.refuse(meta.NotPermitted, !r.isOperator() && r.Until > plusSeconds(r.Now, r.Settings().LongestTerm+terms.PeriodSeconds))
	if r.refused() {
		return
	}
	r.fix(subject)
	subject.Retention = layout.Retention{Mode: r.RetainMode, Until: r.Until}
	if subject.IsDraft {
		endDefault(&subject.Node)
	}
	r.anchor(subject, subject.way)
	r.saveAndReply(subject)
	if r.RetainMode != 0 {
		r.replyOtherPaths(subject)
	}
}

// changeHolds is Hold and Unhold.
func (r *request) changeHolds() {
	subject := r.guardedSubject()
	if subject == nil {
		return
	}
	adds := r.Op == meta.OpHold
	names := subject.Holds.Names()
	at, held := slices.BinarySearch(names, r.Name)
	r.refuse(meta.NotPermitted, !r.isOperator())
	r.refuse(meta.Exists, adds && held)
	r.refuse(meta.NoSpace, adds && len(names) >= meta.MaxHolds)
	if !adds && !held && r.hasRules7() && r.Cursor != 0 && !r.refused() {
		// Another has taken the last step.
		r.replyAttr(subject)
		return
	}
	r.refuse(meta.NotFound, !adds && !held)
	r.refuse(meta.VersionMismatch, !adds && r.hasRules6() && r.Cursor != 0 && r.Cursor != subject.HoldNumber+1)
	if r.refused() {
		return
	}
	if adds {
		r.fix(subject)
		subject.HoldNumber = r.number()
		subject.Holds = layout.ListOfNames(slices.Insert(names, at, r.Name))
		r.beginPins(subject)
		r.saveAndReply(subject)
		r.replyOtherPaths(subject)
		return
	}
	isLast := len(names) == 1
	if isLast {
		r.unpinFirst(subject)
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
