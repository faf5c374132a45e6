package rules

import (
	"slices"

	"ledgerline/meta"
)

// This file has the writes that take an entry from its place (§8).

func (t *task) isVolume(i *inode) bool { return len(i.way) == 1 && t.account(i.number).exists }

func (t *task) isForward(i *inode) bool {
	return i.kind == meta.TypeSymlink && i.directory == meta.Root && meta.IsForwardTarget(string(i.target))
}

// mayTake returns why the caller may not take the entry by which an inode came.
func (t *task) mayTake(i *inode) meta.Code {
	directory := &i.way.last().ownership
	switch {
	case !t.may(directory, mayWrite):
		return meta.AccessDenied
	case directory.mode&sticky != 0 && !t.owns(directory) && !t.owns(&i.ownership):
		return meta.NotPermitted
	case (t.isVolume(i) || t.isForward(i)) && !t.isOperator():
		return meta.NotPermitted
	case t.Cursor != 0 && t.isForward(i) && i.version >= t.Cursor:
		return meta.VersionMismatch
	}
	return meta.OK
}

// mayReplace returns why an entry cannot be removed as, or in favour of, a directory or a file.
func mayReplace(i *inode, asDirectory bool) meta.Code {
	switch {
	case i.isDirectory() && !asDirectory:
		return meta.IsDirectory
	case !i.isDirectory() && asDirectory:
		return meta.NotDirectory
	case i.isDirectory() && i.size > 0:
		return meta.NotEmpty
	}
	return meta.OK
}

// failsIfClosed is given the inode that would lose its name or be written, or nil.
func (t *task) failsIfClosed(i *inode) bool {
	return t.has(meta.IfClosed) && i != nil && t.hasWriter(i)
}

// failsTargetGuard is given the inode at a rename's target, or nil.
func (t *task) failsTargetGuard(i *inode) bool {
	if i == nil {
		return t.IfTarget != 0 || t.IfTargetVersion != 0
	}
	return i.differsFrom(t.IfTarget, t.IfTargetVersion)
}

func (t *task) removeEntry(asDirectory bool) meta.Code {
	p, code := t.locate(t.At, t.Path)
	i := p.entry
	switch {
	case code != meta.OK:
		return code
	case i == nil:
		return meta.NotFound
	case t.failsGuard(&i.node):
		return meta.VersionMismatch
	}
	code = t.mayTake(i)
	if code != meta.OK {
		return code
	}
	if t.isProtectedFromRemoval(i) {
		return meta.Retained
	}
	code = mayReplace(i, asDirectory)
	if code != meta.OK {
		return code
	}
	if t.failsIfClosed(i) {
		return meta.Conflict
	}
	t.billRemoval(i)
	t.bill.disturbed.add(i.directory)
	t.bill.disturbed.addCovering(i)
	code = t.approve(t.accountOf(p.way))
	if code != meta.OK {
		return code
	}
	t.remove(i)
	t.recount(t.directoryAt(p.way), tallyOf(i).negated())
	return meta.OK
}

type unlink struct{}

func (unlink) declare(f footprint) { f.onLargeXattrs(f.onPlace(f.At, f.Path).entry) }

func (unlink) run(t *task) meta.Code { return t.removeEntry(false) }

type rmdir struct{}

func (rmdir) declare(f footprint) {
	f.slowTo(byItself)
	i := f.onPlace(f.At, f.Path).entry
	f.onLargeXattrs(i)
	if i != nil && i.isVault {
		f.onWay(i.way)
	}
}

func (rmdir) run(t *task) meta.Code { return t.removeEntry(true) }

type rename struct{}

func (rename) declare(f footprint) {
	source := f.onPlace(f.At, f.Path)
	target := f.onPlace(f.ToAt, f.ToPath)
	f.expect(source.entry, target)
	f.onLargeXattrs(target.entry)
	// Only Override moves a lock, and only these flags make one. Either changes the directories above.
	if f.overridesGovernance() {
		f.onWay(source.way)
	}
	if f.overridesGovernance() || f.has(meta.AndRetain|meta.AndHold) {
		f.slowTo(byItself)
		f.onWay(target.way)
	}
}

func (op rename) run(t *task) meta.Code {
	source, code := t.locate(t.At, t.Path)
	if code != meta.OK {
		return code
	}
	target, code := t.locate(t.ToAt, t.ToPath)
	switch {
	case code != meta.OK:
		return code
	case source.entry == nil:
		return meta.NotFound
	case t.failsGuard(&source.entry.node) || t.failsTargetGuard(target.entry):
		return meta.VersionMismatch
	case target.entry != nil && t.has(meta.NoReplace):
		return meta.Exists
	case target.entry == nil && t.has(meta.Exchange):
		return meta.NotFound
	}
	isSame := target.entry != nil && target.entry.number == source.entry.number
	code = op.checkFinishing(t, source.entry, isSame)
	if code != meta.OK || isSame {
		return code
	}
	m := move{task: t, source: source, target: target}
	if t.has(meta.Exchange) {
		m.swapped = target.entry
	} else {
		m.replaced = target.entry
	}
	for _, stage := range [...]func(move) meta.Code{move.checkWays, move.checkEntries, move.checkCrossing, move.checkWriters, move.checkRetaining, move.approveBill} {
		code = stage(m)
		if code != meta.OK {
			return code
		}
	}
	m.carryOut()
	return meta.OK
}

// checkFinishing meets the first refusals of a rename that also calls its file whole, or locks it.
func (rename) checkFinishing(t *task, i *inode, isOwnTarget bool) meta.Code {
	switch {
	case !t.has(meta.Whole | meta.AndRetain | meta.AndHold):
		return meta.OK
	case isOwnTarget || i.isDirectory() || i.nlink() > 1:
		return meta.Invalid
	case t.has(meta.Whole|meta.AndRetain) && !t.owns(&i.ownership) || t.has(meta.AndHold) && !t.isOperator():
		return meta.NotPermitted
	case t.has(meta.Whole) && i.isRegular() && (t.Size != i.size || t.Digest != i.fullDigest()):
		return meta.VersionMismatch
	}
	return meta.OK
}

// A move is a rename between two different inodes' places. The target's inode, if any, is swapped or replaced.
type move struct {
	*task
	source, target    place
	swapped, replaced *inode
}

func (m move) crosses() bool { return m.source.directory().number != m.target.directory().number }

// isOfHiddenEntry says that an operator gives a path to an entry of the root that has none, which no lock stops.
func (m move) isOfHiddenEntry() bool {
	return m.has(meta.Hidden) && m.isOperator() && !m.crosses() && m.source.directory().number == meta.Root
}

// anyMover reports whether a condition holds for an inode that moves.
func (m move) anyMover(condition func(*inode) bool) bool {
	return condition(m.source.entry) || m.swapped != nil && condition(m.swapped)
}

func (w way) passes(i *inode) bool {
	return i != nil && i.isDirectory() && slices.ContainsFunc(w, func(s stop) bool { return s.number == i.number })
}

func (m move) checkWays() meta.Code {
	from := m.source.way
	to := m.target.way
	switch {
	case to.passes(m.source.entry) || from.passes(m.swapped):
		return meta.Invalid
	case from.passes(m.replaced):
		return meta.NotEmpty
	case !m.crosses():
		return meta.OK
	case m.accountOf(from) != m.accountOf(to) || from.vaultNumber() != to.vaultNumber() || m.anyMover(m.isVolume):
		return meta.CrossVolume
	}
	return meta.OK
}

func (m move) checkEntries() meta.Code {
	code := m.mayTake(m.source.entry)
	switch {
	case code != meta.OK:
		return code
	case m.isProtectedFromMoving(m.source.entry) && !m.isOfHiddenEntry():
		return meta.Retained
	case m.target.entry == nil && !m.may(&m.target.directory().ownership, mayWrite):
		return meta.AccessDenied
	case m.target.entry == nil:
		return meta.OK
	}
	code = m.mayTake(m.target.entry)
	switch {
	case code != meta.OK:
		return code
	case m.swapped != nil && m.isProtectedFromMoving(m.swapped):
		return meta.Retained
	case m.swapped != nil:
		return meta.OK
	case m.isProtectedFromRemoval(m.replaced):
		return meta.Retained
	}
	return mayReplace(m.replaced, m.source.entry.isDirectory())
}

func (m move) checkCrossing() meta.Code {
	switch {
	case !m.crosses():
		return meta.OK
	case m.anyMover(func(i *inode) bool { return i.isDirectory() && !m.may(&i.ownership, mayWrite) }):
		return meta.AccessDenied
	case m.anyMover(func(i *inode) bool { return i.isDirectory() && i.isMember }):
		return meta.CrossVolume
	case (m.source.entry.entersDefault(m.target) || m.swapped != nil && m.swapped.entersDefault(m.source)):
		return meta.CrossVolume
	}
	return meta.OK
}

func (m move) checkWriters() meta.Code {
	if m.failsIfClosed(m.target.entry) {
		return meta.Conflict
	}
	return meta.OK
}

func (m move) checkRetaining() meta.Code {
	if m.has(meta.AndRetain) {
		return m.mayRetain(m.source.entry)
	}
	return meta.OK
}

func (m move) approveBill() meta.Code {
	announce := func(i *inode, to place) {
		m.bill.announce(meta.EventMovedFrom, i)
		m.bill.announceAt(meta.EventMovedTo, i, to)
		carried := i.retention
		if m.has(meta.AndRetain) {
			carried = m.wantedRetention()
		}
		m.billCarried(i, carried, to.way)
	}
	if m.replaced != nil {
		m.billRemoval(m.replaced)
	}
	announce(m.source.entry, m.target)
	if m.swapped != nil {
		announce(m.swapped, m.source)
	}
	for _, p := range [...]*place{&m.source, &m.target} {
		m.bill.disturbed.add(p.directory().number)
		m.bill.disturbed.addCovering(p.entry)
	}
	return m.approve(m.accountOf(m.source.way))
}

func (m move) carryOut() {
	moved := m.source.entry
	atSource := tallyOf(moved).negated()
	atTarget := tallyOf(moved)
	m.detach(moved)
	if m.target.entry != nil {
		atTarget = atTarget.plus(tallyOf(m.target.entry).negated())
	}
	if m.replaced != nil {
		m.remove(m.replaced)
	}
	if m.swapped != nil {
		m.detach(m.swapped)
	}
	m.land(moved, m.target)
	if m.swapped != nil {
		m.land(m.swapped, m.source)
		atSource = atSource.plus(tallyOf(m.swapped))
	}
	if m.has(meta.Whole | meta.AndRetain | meta.AndHold) {
		m.finishAndLock(moved)
	}
	if m.crosses() {
		m.recount(m.directoryAt(m.source.way), atSource)
		m.recordMove(moved)
		m.recordMove(m.swapped)
	} else {
		atTarget = atTarget.plus(atSource)
	}
	m.recount(m.directoryAt(m.target.way), atTarget)
}

// land gives an inode that has been detached its new place.
func (m move) land(i *inode, at place) {
	if i.isDirectory() && m.crosses() {
		i.opened = m.now
	}
	m.stamp(i)
	m.attach(i, at.way, at.name)
	m.arrive(i)
}

// finishAndLock is given the file at its new place.
func (m move) finishAndLock(file *inode) {
	if m.has(meta.Whole) && file.isMember {
		file.state = closed
	}
	if m.has(meta.AndRetain) {
		m.applyRetention(file)
	}
	if m.has(meta.AndHold) {
		m.addHold(file)
	}
	m.save(file)
}
