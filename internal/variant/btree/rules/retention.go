package rules

import (
	"slices"
	"time"

	"ledgerline/meta"
)

// This file has retention, holds and vaults (§11).

func seconds(count uint64) int64 { return int64(count) * int64(time.Second) }

func millis(count int64) int64 { return count * int64(time.Millisecond) }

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

// dueFrom returns the lease time at which a period ends, given that at which it begins.
func (v vaultTerms) dueFrom(start uint64) uint64 { return start + 1000*v.periodSeconds }

// isLooseFile says that an inode is a file in a vault, and is not fixed.
func (n *node) isLooseFile() bool { return n.isMember && !n.isDirectory() && n.state != fixed }

func (t *task) isOld(member *inode) bool {
	return member.since+member.terms().settleMillis <= t.leaseTime
}

func (t *task) isSettled(file *inode) bool {
	return file.state == fixed || file.state != abandoned && t.isOld(file) && !t.hasWriter(file)
}

func (t *task) hasWriter(i *inode) bool { return t.opened(i.number).writers > 0 }

// isSealed says that a file's mode binds its owner like anyone else.
func (t *task) isSealed(i *inode) bool {
	switch {
	case !t.isSince9() || i.isDirectory():
		return false
	case i.isMember:
		return t.isSettled(i)
	}
	return i.holds.count > 0 || i.retention.mode != 0
}

func (t *task) effectiveRetention(i *inode) retention {
	if i.due != 0 && !t.lasts(i.retention) {
		return t.prolonged(i.retention, i.terms().mode, i.due)
	}
	if !i.isLooseFile() || !t.isSettled(i) {
		return i.retention
	}
	first := i.firstEnd()
	if first.until > t.now {
		return first
	}
	return t.lastEnd(i)
}

// firstEnd returns the retention of a settled file that is not fixed, by wall time alone.
func (i *inode) firstEnd() retention {
	terms := i.terms()
	return terms.from(i.ctime + millis(int64(terms.settleMillis)))
}

// lastEnd is firstEnd, prolonged by as much as an outage may have used up before the file settled.
func (t *task) lastEnd(file *inode) retention {
	first := file.firstEnd()
	last := t.prolonged(first, first.mode, file.settledDue())
	if last != first && !t.wasFreeAtSwitch(file) {
		return last
	}
	return first
}

// settledDue returns the lease time at which the period of a settled file that is not fixed ends.
func (i *inode) settledDue() uint64 {
	terms := i.terms()
	return terms.dueFrom(i.since + terms.settleMillis)
}

// prolonged returns a vault's mode until a lease time, if that is yet to come and well past the end of a retention.
// Otherwise it returns the retention.
func (t *task) prolonged(r retention, mode meta.RetainMode, due uint64) retention {
	remainder := int64(due - t.leaseTime)
	end := t.now + millis(remainder)
	if mode != 0 && remainder > 0 && end-r.until >= millis(meta.EndSlackMillis) {
		return retention{mode, end}
	}
	return r
}

// wasFreeAtSwitch says that a file's period had both begun and ended by the first round of rules 8.
// The first end alone cannot tell, since an outage may carry wall time past it before the file has settled.
func (t *task) wasFreeAtSwitch(file *inode) bool {
	hadBegun := file.since+file.terms().settleMillis <= uint64(t.gauge(meta.GaugeSwitchedAt, 0))
	hadEnded := file.firstEnd().until <= t.gauge(meta.GaugeSwitched, 0)
	return hadBegun && hadEnded
}

// dueRetention returns the retention that an inode has in its node once it is fixed, or now if it cannot be.
func (t *task) dueRetention(i *inode) retention {
	switch {
	case !i.isLooseFile():
		return i.retention
	case !t.isSettled(i):
		return i.terms().from(t.now)
	}
	return t.lastEnd(i)
}

// dueOnceFixed returns the part due that a member has once it is fixed.
func (t *task) dueOnceFixed(i *inode) uint64 {
	switch {
	case !t.isSince9() || !i.isLooseFile() || i.terms().mode == 0:
		return i.due
	case !t.isSettled(i):
		return i.terms().dueFrom(t.leaseTime)
	case t.wasFreeAtSwitch(i):
		return 0
	}
	return i.settledDue()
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
	return t.isLocked(i) || i.pins > 0 || t.isAnchored(i)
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
	return t.isLocked(i)
}

// fix fixes an inode if it is a member. The caller saves it.
func (t *task) fix(i *inode) {
	if !i.isMember {
		return
	}
	i.retention = t.dueRetention(i)
	i.due = t.dueOnceFixed(i)
	i.state = fixed
	t.alterWay(i.way, i.way.vaultDepth()+1, func(directory *inode) { directory.state = fixed })
}

// abandon keeps a file in a vault from settling, if it never got its contents. The caller saves it.
func (n *node) abandon() {
	if n.isRegular() && n.state != closed && !n.hasContents() {
		n.state = abandoned
		n.isStandIn = false
	}
}

// finish keeps a file in a vault from being abandoned, once its last writer has closed it.
func (t *task) finish(file *inode) {
	if file.state == plain && !t.hasWriter(file) {
		file.state = closed
		t.save(file)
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
	if f.Op != meta.OpRetain || f.RetainMode != 0 {
		f.onReach(i)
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
	case t.has(meta.Default):
		return op.clearDefault(t, i)
	case i.isVault || i.isMember && i.isDirectory():
		return meta.Invalid
	}
	var r reach
	code = t.mayRetain(i)
	if code == meta.OK && t.RetainMode != 0 {
		r, code = t.reachToLock(i)
	}
	if code != meta.OK {
		return code
	}
	t.billAnchors(i, t.wantedRetention(), i.way)
	t.billAnchors(i, t.wantedRetention(), r.ways...)
	code = t.protect(i, func() { t.applyRetention(i) })
	if code == meta.OK && r.isTooWide {
		t.replyPinFrom(1)
	}
	return code
}

func (t *task) wantedRetention() retention { return retention{t.RetainMode, t.Until} }

func (r retention) weakens(old retention) bool { return r.mode < old.mode || r.until < old.until }

// oldRetention is the one that a Retain may not weaken.
func (t *task) oldRetention(i *inode) retention {
	if i.isLooseFile() && !t.isSettled(i) {
		return t.dueRetention(i)
	}
	return t.effectiveRetention(i)
}

// mayRetain returns why an inode cannot have the request's mode and term.
func (t *task) mayRetain(i *inode) meta.Code {
	old := t.oldRetention(i)
	latest := t.now + seconds(t.ledger.globals.longestTermSeconds)
	if i.isMember {
		latest += seconds(i.terms().periodSeconds)
	}
	switch {
	case t.isInForce(old) && t.wantedRetention().weakens(old):
		return meta.Retained
	case t.RetainMode != 0 && t.Until <= t.now:
		return meta.Invalid
	case !t.isOperator() && t.Until > latest:
		return meta.NotPermitted
	}
	return meta.OK
}

// applyRetention gives an inode the request's retention. The caller anchors its ways, and saves it.
func (t *task) applyRetention(i *inode) {
	old := t.oldRetention(i)
	t.fix(i)
	wanted := t.wantedRetention()
	if !t.lasts(old) || wanted.weakens(old) {
		i.due = 0
	}
	if t.isInForce(old) {
		// The caller may have seen only the first end.
		wanted.until = max(wanted.until, i.retention.until)
	}
	i.retention = wanted
	if i.isDraft {
		i.dropDefault()
	}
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
	r, code := t.reachToLock(i)
	if code != meta.OK {
		return code
	}
	code = t.protect(i, func() {
		t.addHold(i)
		t.completePins(i, r)
	})
	if code == meta.OK && r.isTooWide {
		t.replyPinFrom(1)
	}
	return code
}

// addHold gives an inode the request's hold, and protects the path by which it came. The caller saves it.
func (t *task) addHold(i *inode) {
	t.fix(i)
	i.holds = i.holds.with(t.Name, encoder(nil).string(t.Name), 1)
	i.holdNumber = t.number
	t.beginPins(i)
}

type unhold struct{ ofProtection }

func (op unhold) run(t *task) meta.Code {
	i, isHeld, code := t.holdSubject()
	switch {
	case code != meta.OK:
		return code
	case !isHeld && t.Cursor != 0:
		t.replyAttr(i)
		return meta.OK
	case !isHeld:
		return meta.NotFound
	case t.Cursor != 0 && t.Cursor != i.holdNumber+1:
		return meta.VersionMismatch
	}
	r, code := t.reachOf(i)
	switch {
	case code != meta.OK:
		return code
	case r.isTooWide && i.holds.count == 1 && i.firstPinned != i.lastPinned:
		return op.takeStep(t, i)
	}
	return t.protect(i, func() {
		i.holds = i.holds.with(t.Name, nil, 1)
		if i.holds.count == 0 {
			t.unpinRest(i, r)
		}
	})
}

// takeStep unpins one parent. The last hold outlasts its pins, so that the parents cannot change meanwhile.
func (unhold) takeStep(t *task, i *inode) meta.Code {
	t.bill.disturbed.addCovering(i)
	code := t.awaitCaches()
	if code != meta.OK {
		return code
	}
	t.unpinFirst(i)
	t.save(i)
	t.replyAttr(i)
	t.reply = t.reply.byte(moreSection).byte(cursorSection).uint(i.holdNumber + 1)
	return meta.OK
}
