package mount

import (
	"cmp"
	"slices"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/internal/front/mount/contents"
	"ledgerline/meta"
)

// This file is about a descriptor that is partway through a version when a lock, a write, an open, a merge or the loss of a draft moves its view on.
// It may be working for that other, so a read from a place that it chooses gets the newer version. But if it just reads
// on, its program would take parts of two versions for one. Unless the part that it has read is the same in both, it gets ESTALE.
// A file that several machines, this one among them, are changing in place has no versions to speak of, and reads as on a local disk.

// leastPassBytes is how much a handle must have fetched in order, for any of its reads to count as reading on.
const leastPassBytes = 256 << 10

// brokenPass is what a handle had done when its view was moved on.
type brokenPass struct {
	// differsFrom is the first byte that it may have read, and that has changed. Size is that of its version.
	differsFrom, size int64
	// positions are those of the descriptors that may be its own. If /proc has shown none, its next read gives one.
	positions []int64
	// fetched is how far it had fetched the file in order, if that was far, and short of the end. Otherwise it is 0.
	// For a bystander, any of whose reads may be going on, it is the size.
	fetched int64
}

// motive is why a call moves views on.
type motive int

const (
	toRead motive = iota
	// toExclude is that of an exclusive lock, whose holder may or may not write.
	toExclude
	toWrite
)

func (l lock) motive() motive {
	if l.mode == meta.Exclusive {
		return toExclude
	}
	return toRead
}

// isChangedInPlace reports whether the newest contents are known to have been made so from an older version.
func (fs *filesystem) isChangedInPlace(n *node, old *version) bool {
	history, _ := contents.HistoryOf(fs.store, new(n.stored())) // it then reaches back to nothing
	return history.ReachesBackTo(&old.attr)
}

// isReplaced reports whether they keep nothing of it, or may not.
func (fs *filesystem) isReplaced(n *node, old *meta.Attr) bool {
	newest := n.stored()
	history, _ := contents.HistoryOf(fs.store, &newest)
	return contentOf(old) != contentOf(&newest) && history.Replaces(old, &newest)
}

// passes has those that a move would break.
type passes map[*handle]*brokenPass

// breakOff comes before the move.
func (p passes) breakOff() {
	for h, pass := range p {
		h.node.mu.Lock()
		h.broken = pass
		h.node.mu.Unlock()
	}
}

// sides gives the copies from which and to which a view moves. It is called only if they must be compared.
type sides func() (from, to *contents.Copy, err error)

// passesOfKept is for a handle's call that is to move on some views. It needs the work lock.
func (fs *filesystem) passesOfKept(by *handle, why motive, views ...*view) passes {
	n, all := by.node, passes{}
	for _, v := range views {
		kept := v.keptVersion()
		if kept == nil {
			continue
		}
		mover := cmp.Or(by.process, by.usingProcess())
		isBystander := func(h *handle) bool { return !h.writes() && h.process != 0 && mover != 0 && h.process != mover }
		found := fs.passesOf(v.readers(), int64(kept.attr.Size), isBystander, func() (from, to *contents.Copy, err error) {
			from, err = fs.source(v)
			if err == nil {
				err = fs.load(n)
			}
			return from, n.scratch, err
		})
		readsAsOnADisk := len(found) > 0 && why != toRead && fs.isChangedInPlace(n, kept)
		for h, pass := range found {
			if readsAsOnADisk && (why == toWrite || !isBystander(h)) {
				continue
			}
			if h.isOfProcess(mover) {
				pass.fetched = 0 // a program that reads at offsets has chosen this order itself
			}
			all[h] = pass
		}
	}
	return all
}

// passesOfMerged is for a copy that is to take the draft's place, after another client has replaced or shortened the file. It needs the work lock.
func (fs *filesystem) passesOfMerged(n *node, merged *contents.Copy, isReplaced bool) passes {
	return fs.passesOf(n.handles, n.scratch.Size(), func(*handle) bool { return isReplaced }, func() (from, to *contents.Copy, err error) { return n.scratch, merged, nil })
}

// passesOfLost is for the copy of a draft that has just been dropped. It needs the work lock.
func (fs *filesystem) passesOfLost(n *node, lost *contents.Copy, base meta.Attr) passes {
	isReplaced := sync.OnceValue(func() bool { return fs.isReplaced(n, &base) })
	load := sync.OnceValue(func() error { return fs.load(n) })
	return fs.passesOf(n.handles, lost.Size(), func(*handle) bool { return isReplaced() }, func() (from, to *contents.Copy, err error) {
		err = load()
		return lost, n.scratch, err
	})
}

// passesOf is for a move of some handles from contents of some size. One that takes locks itself knows when the file may change.
// A bystander is one whose process has no part in the move.
func (fs *filesystem) passesOf(handles []*handle, size int64, isBystander func(*handle) bool, move sides) passes {
	found := passes{}
	for _, h := range handles {
		if !h.view.begun || h.takesLocks || h.released.Load() || h.currentBrokenPass() != nil {
			continue
		}
		if pass := fs.passOf(h, size, isBystander, move); pass != nil {
			found[h] = pass
		}
	}
	return found
}

func (h *handle) isOfProcess(process uint32) bool {
	return process != 0 && h.process == process
}

// passOf returns nil if a move changes nothing that a handle may have read.
func (fs *filesystem) passOf(h *handle, size int64, isBystander func(*handle) bool, move sides) *brokenPass {
	n := h.node
	n.mu.Lock()
	read := slices.Clone(h.read)
	pass := &brokenPass{size: size}
	if f := h.fetched; len(f) == 1 && f[0].Start == 0 && leastPassBytes <= f[0].End && f[0].End < pass.size {
		pass.fetched = f[0].End
	}
	n.mu.Unlock()
	if len(read) == 0 {
		return nil
	}
	if !h.writes() && isBystander(h) {
		pass.fetched = size
	}
	pass.positions = slices.Concat(fs.positionsIn(h.process, n), fs.positionsIn(h.reader.Load(), n))
	if pass.fetched == 0 && len(pass.positions) > 0 && slices.Max(pass.positions) == 0 {
		return nil
	}
	from, to, err := move()
	if err != nil {
		return pass
	}
	var differs bool
	pass.differsFrom, differs = contents.FirstDifference(from, to, read)
	if !differs {
		return nil
	}
	return pass
}

func (h *handle) currentBrokenPass() *brokenPass {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.broken
}

// noteWait counts a caller's fstat, if that is at the end of the version which its descriptor has read.
func (v *view) noteWait(caller fuse.Caller) {
	h := v.readerOf(caller)
	if h == nil || h.access != meta.Read || !h.answered.Load() {
		return
	}
	call := callOf(caller.Pid)
	if !call.isStat() || !h.isOfProcess(processOf(caller)) {
		return
	}
	position := call.position()
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	if position >= int64(v.attr().Size) || h.broken != nil && position >= h.broken.size {
		h.waits++
	}
}

// checkPass fails with ESTALE if a thread's call goes on with a broken pass. Pages is the offset that it has asked for, or -1.
// The handle recovers by reading from another position, or by taking a lock.
func (h *handle) checkPass(thread uint32, pages int64) error {
	h.node.mu.Lock()
	pass, waits := h.broken, h.waits
	h.waits = 0
	h.node.mu.Unlock()
	if pass == nil {
		return nil
	}
	call := callOf(thread)
	offset, byPosition := call.start(pages)
	if call.isFault() || offset < 0 {
		return nil
	}
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if byPosition && len(pass.positions) == 0 {
		pass.positions = []int64{offset}
	}
	goesOn := offset <= pass.fetched
	if byPosition {
		goesOn = slices.Contains(pass.positions, offset)
	}
	switch {
	case offset >= pass.size && waits >= pollsOfAWaiter: // its pass was over, and it wants whatever comes next
		h.broken = nil
	case offset >= max(pass.size, int64(h.view.attr().Size)): // both versions have ended
	case goesOn && offset > pass.differsFrom:
		return syscall.ESTALE
	case byPosition, pass.fetched > 0 && offset <= pass.differsFrom:
		h.broken = nil
	}
	return nil
}

// next covers the bytes with which the pass would go on.
func (p *brokenPass) next() (next contents.Extents) {
	next.Add(contents.Extent{Start: p.differsFrom, End: p.fetched})
	for _, position := range p.positions {
		if position > p.differsFrom {
			next.Add(contents.Extent{Start: position, End: position + 1})
		}
	}
	return next
}
