package rules

import (
	"slices"
	"time"

	"ledgerline/meta"
)

// This file has retention, holds and vaults (§11).

func seconds(count uint64) int64 { return int64(count) * int64(time.Second) }

// vaultDepth returns the position of the vault on a way, or -1.
func (w way) vaultDepth() int {
	return slices.IndexFunc(w, func(s stop) bool { return s.ward != nil && s.ward.isVault })
}

// vaultNumber returns the inode of the vault on a way, or 0.
func (w way) vaultNumber() uint64 {
	depth := w.vaultDepth()
	if depth < 0 {
		return 0
	}
	return w[depth].number
}

// terms returns those of a member's vault.
func (i *inode) terms() vaultTerms {
	depth := i.way.vaultDepth()
	if depth < 0 {
		panic(inconsistent("member %d is in no vault", i.number))
	}
	return i.way[depth].ward.vault
}

// from returns the retention that a vault gives from some time on.
func (v vaultTerms) from(start int64) retention {
	if v.mode == 0 {
		return retention{}
	}
	return retention{v.mode, start + seconds(v.periodSeconds)}
}

// isLooseFile says that an inode is a file in a vault, and is not fixed.
func (n *node) isLooseFile() bool { return n.isMember && !n.isDirectory() && n.state != fixed }

func (t *task) isOld(member *inode) bool {
	return member.since+member.terms().settleMillis <= t.leaseTime
}

func (t *task) isSettled(file *inode) bool {
	return file.state == fixed || file.state != abandoned && t.isOld(file) && !t.hasWriter(file)
}

func (t *task) hasWriter(i *inode) bool { return t.opened(i.number).writers > 0 }

func (t *task) effectiveRetention(i *inode) retention {
	if i.isDraft && !t.isSince6() && t.hasWriter(i) {
		return retention{}
	}
	if !i.isLooseFile() || !t.isSettled(i) {
		return i.retention
	}
	terms := i.terms()
	return terms.from(i.ctime + int64(terms.settleMillis)*int64(time.Millisecond))
}

// dueRetention returns the retention that an inode has in its node once it is fixed, or now if it cannot be.
func (t *task) dueRetention(i *inode) retention {
	switch {
	case !i.isLooseFile():
		return i.retention
	case !t.isSettled(i):
		return i.terms().from(t.now)
	}
	return t.effectiveRetention(i)
}

func (t *task) overridesGovernance() bool { return t.isOperator() && t.has(meta.Override) }

func (t *task) lasts(r retention) bool { return r.mode != 0 && r.until > t.now }

func (t *task) isInForce(r retention) bool {
	isOverridden := r.mode == meta.Governance && t.overridesGovernance()
	return t.lasts(r) && !isOverridden
}

func (t *task) isLocked(i *inode) bool {
	return i.holds.count > 0 || t.isInForce(t.effectiveRetention(i))
}

// isLockedInPlace is isLocked outside vaults, except that an open draft is no freer than any other file.
func (t *task) isLockedInPlace(i *inode) bool { return i.holds.count > 0 || t.isInForce(i.retention) }

func (i *inode) isUnderHold() bool {
	return slices.ContainsFunc(i.way, func(s stop) bool { return s.ward != nil && s.ward.isHeld })
}

func (t *task) isFrozen(file *inode) bool {
	if t.isSettled(file) {
		return true
	}
	deposited := max(file.number, file.filled)
	predatesHold := slices.ContainsFunc(file.way, func(s stop) bool { return s.ward != nil && s.ward.holdNumber > deposited })
	return predatesHold && !(file.isRegular() && file.size == 0)
}

func (t *task) isProtectedFromChange(i *inode) bool {
	switch {
	case i.isVault:
		return false
	case i.isMember:
		return !i.isDirectory() && t.isFrozen(i)
	}
	return t.isLocked(i)
}

func (t *task) isProtectedFromMoving(i *inode) bool {
	switch {
	case i.isVault:
		return true
	case i.isMember && i.isDirectory():
		return i.state == fixed || t.isOld(i) || i.isUnderHold()
	case i.isMember:
		return t.isFrozen(i)
	}
	return t.isLockedInPlace(i) || i.pins > 0 || t.isAnchored(i)
}

func (t *task) isProtectedFromRemoval(i *inode) bool {
	switch {
	case i.isVault:
		return i.holds.count > 0 || !t.isOperator() || t.Op == meta.OpRename
	case i.isMember && i.isDirectory():
		return i.holds.count > 0 || i.isUnderHold()
	case i.isMember:
		return t.isLocked(i) || t.isFrozen(i) && i.isUnderHold()
	}
	return t.isLockedInPlace(i)
}

// fix fixes an inode if it is a member. The caller saves it.
func (t *task) fix(i *inode) {
	if !i.isMember {
		return
	}
	i.retention = t.dueRetention(i)
	i.state = fixed
	t.alterWay(i.way, i.way.vaultDepth()+1, func(directory *inode) { directory.state = fixed })
}

// abandon keeps a file in a vault from settling, if it never got its contents. The caller saves it.
func (t *task) abandon(file *inode) {
	isEmpty := file.size == 0
	if t.isSince6() {
		isEmpty = !file.hasContents()
	}
	if file.isRegular() && file.state != closed && isEmpty {
		file.state = abandoned
	}
}

// finish keeps a file in a vault from being abandoned, once its last writer has closed it.
func (t *task) finish(file *inode) {
	if file.state == plain && !t.hasWriter(file) {
		file.state = closed
		t.save(file)
	}
}

// seal applies a default, as only rules 5 do (§19). It is given the file's way, which a new one does not have yet.
func (t *task) seal(file *inode, w way, asDraft bool) {
	if file.defaultMode != 0 && !t.isSince6() && (file.digest != nil || file.size != 0) {
		t.startDefault(file, asDraft)
		t.billAnchors(file, file.retention, w)
	}
}

func (t *task) startDefault(file *inode, asDraft bool) {
	if file.retention.until > t.now {
		file.retention.mode = max(file.retention.mode, file.defaultMode)
	} else {
		file.retention.mode = file.defaultMode
	}
	file.retention.until = max(file.retention.until, t.now+seconds(file.defaultPeriod))
	file.isDraft = asDraft
	if !asDraft {
		file.dropDefault()
	}
}

func (n *node) dropDefault() {
	n.defaultMode = 0
	n.defaultPeriod = 0
	n.isDraft = false
}

func (i *inode) entersDefault(to place) bool {
	return to.directory().hasDefaultMode && to.directory().number != i.directory
}

func isWeakerDefault(mode meta.RetainMode, periodSeconds uint64, than *node) bool {
	return mode < than.defaultMode || periodSeconds < than.defaultPeriod
}

// ofProtection is the declaration of the writes here, which may change the directories above their subject.
type ofProtection struct{}

func (ofProtection) declare(f footprint) {
	f.slowTo(byItself)
	i := f.onChange()
	if i == nil {
		return
	}
	f.onWay(i.way)
	if f.stage == preparing && f.Op == meta.OpUnhold && i.firstPinned != 0 {
		f.onWay(f.nearWayInto(i.firstPinned))
		if i.lastPinned != i.firstPinned {
			f.parentAfter(i, i.firstPinned)
		}
	}
}

// protect ends each of them: unless the bill is refused, it has an effect and stamps the subject.
func (t *task) protect(i *inode, effect func()) meta.Code {
	code := t.approveChange(i)
	if code != meta.OK {
		return code
	}
	effect()
	t.reshape(i)
	t.restamp(i)
	t.replyAttr(i)
	return meta.OK
}

type makeVault struct{ ofProtection }

func (makeVault) run(t *task) meta.Code {
	if !t.isOperator() {
		return meta.NotPermitted
	}
	i, code := t.guardedSubject()
	switch {
	case code != meta.OK:
		return code
	case !i.isDirectory():
		return meta.NotDirectory
	case i.isOrphan():
		return meta.NotFound
	case i.isVault || i.isMember:
		return meta.Exists
	case i.number == meta.Root:
		return meta.Invalid
	case i.size > 0:
		return meta.NotEmpty
	case t.isLocked(i):
		return meta.Retained
	}
	return t.protect(i, func() {
		i.isVault = true
		i.vault = vaultTerms{mode: t.RetainMode, periodSeconds: t.Period, settleMillis: uint64(t.TTL)}
		i.retention = retention{}
		i.dropDefault()
		t.alterWay(i.way, 0, func(directory *inode) { directory.pins++ })
	})
}

type retain struct{ ofProtection }

func (op retain) run(t *task) meta.Code {
	i, code := t.guardedSubject()
	switch {
	case code != meta.OK:
		return code
	case !t.owns(&i.ownership):
		return meta.NotPermitted
	case t.has(meta.Default) && t.isSince6():
		return op.clearDefault(t, i)
	case t.has(meta.Default) && !i.isDirectory():
		return meta.NotDirectory
	case i.isVault || i.isMember && i.isDirectory():
		return meta.Invalid
	case t.has(meta.Default):
		return op.setDefault(t, i)
	}
	old := t.dueRetention(i)
	latest := t.now + seconds(t.ledger.globals.longestTermSeconds)
	if i.isMember {
		latest += seconds(i.terms().periodSeconds)
	}
	switch {
	case t.isInForce(old) && (t.RetainMode < old.mode || t.Until < old.until):
		return meta.Retained
	case t.isSince6() && t.RetainMode != 0 && t.Until <= t.now:
		return meta.Invalid
	case !t.isOperator() && t.Until > latest:
		return meta.NotPermitted
	}
	wanted := retention{t.RetainMode, t.Until}
	t.billAnchors(i, wanted, i.way)
	code = t.protect(i, func() {
		t.fix(i)
		i.retention = wanted
		if i.isDraft {
			i.dropDefault()
		}
	})
	if code == meta.OK && wanted.mode != 0 {
		t.askForPins(i)
	}
	return code
}

func (retain) clearDefault(t *task, i *inode) meta.Code {
	switch {
	case t.RetainMode != 0 || i.isMember || i.isVault:
		return meta.Invalid
	case i.defaultMode != 0 && !t.isOperator():
		return meta.NotPermitted
	}
	return t.protect(i, i.dropDefault)
}

// setDefault is for rules 5 (§19).
func (retain) setDefault(t *task, directory *inode) meta.Code {
	weakens := isWeakerDefault(t.RetainMode, t.Period, &directory.node)
	if !t.isOperator() && (weakens || t.Period > t.ledger.globals.longestTermSeconds) {
		return meta.NotPermitted
	}
	return t.protect(directory, func() {
		directory.defaultMode = t.RetainMode
		directory.defaultPeriod = t.Period
	})
}

// holdSubject meets the refusals that Hold and Unhold share, and says whether the subject has the hold.
func (t *task) holdSubject() (i *inode, isHeld bool, code meta.Code) {
	i, code = t.guardedSubject()
	if code != meta.OK {
		return nil, false, code
	}
	if !t.isOperator() {
		return nil, false, meta.NotPermitted
	}
	for name := range i.holds.names() {
		isHeld = isHeld || string(name) == t.Name
	}
	return i, isHeld, meta.OK
}

type hold struct{ ofProtection }

func (hold) run(t *task) meta.Code {
	i, isHeld, code := t.holdSubject()
	switch {
	case code != meta.OK:
		return code
	case isHeld:
		return meta.Exists
	case i.holds.count >= meta.MaxHolds:
		return meta.NoSpace
	}
	code = t.protect(i, func() {
		t.fix(i)
		i.holds = i.holds.with(t.Name, encoder(nil).string(t.Name), 1)
		i.holdNumber = t.number
		t.beginPins(i)
	})
	if code == meta.OK {
		t.askForPins(i)
	}
	return code
}

type unhold struct{ ofProtection }

func (unhold) run(t *task) meta.Code {
	i, isHeld, code := t.holdSubject()
	switch {
	case code != meta.OK:
		return code
	case !isHeld && t.Cursor != 0 && t.isSince7():
		t.replyAttr(i)
		return meta.OK
	case !isHeld:
		return meta.NotFound
	case t.isSince6() && t.Cursor != 0 && t.Cursor != i.holdNumber+1:
		return meta.VersionMismatch
	case i.holds.count == 1 && i.firstPinned != i.lastPinned:
		t.bill.disturbed.addCovering(i)
		code = t.awaitCaches()
		if code != meta.OK {
			return code
		}
		// The last hold outlasts its pins, so that the parents cannot change meanwhile.
		t.unpinFirst(i)
		t.save(i)
		t.replyAttr(i)
		t.reply = t.reply.byte(moreSection)
		if t.isSince6() {
			t.reply = t.reply.byte(cursorSection).uint(i.holdNumber + 1)
		}
		return meta.OK
	}
	return t.protect(i, func() {
		i.holds = i.holds.with(t.Name, nil, 1)
		if i.holds.count == 0 {
			t.unpinFirst(i)
		}
	})
}
