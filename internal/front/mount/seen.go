package mount

import (
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/internal/front/mount/contents"
	"ledgerline/meta"
)

// This file is about what a descriptor knows of its file. A write, or a merge with another client's save, moves a view on
// to newer contents, but its programs still go by what they read before. So each handle has a record of that, which outlasts the move.
// The mount hears of no read that the kernel's pages can answer. So any handle may have read what another has, but only its own read
// proves that it has. A refused change has the pages dropped, so that the next read is heard of.

// sight is what a handle has been shown. The node's mu guards it.
type sight struct {
	// read covers what it may have read since it was opened.
	read contents.Extents
	// readByProcess is the same for the process of one that only writes. Anybody's read counts, since it leaves pages.
	readByProcess contents.Extents
	// unseen covers what other clients have written up to the contents named by basis, and it has not been shown. It may not change those bytes.
	unseen contents.Extents
	basis  meta.Attr
	// unfetched covers those of the unseen bytes that its view has not got through any other handle either. No mapping has been shown them.
	unfetched contents.Extents
	// cutOff covers the unseen bytes that the draft has cut off. They are back if that is dropped.
	cutOff contents.Extents
	// misled says that a merge has moved appended bytes, from movedFrom on, which it may have read.
	misled    bool
	movedFrom int64
}

func beyond(size int64) contents.Extent { return contents.Extent{Start: size, End: math.MaxInt64} }

// miss needs mu.
func (h *handle) miss(changes contents.Extents) {
	if !h.writes() {
		return
	}
	for _, changed := range changes {
		h.unseen.Cover(changed)
		h.unfetched.Cover(changed)
		if h.view.latest.handle == h {
			h.view.latest.unseen.Cover(changed)
		}
	}
}

// noteMerge is called before a draft that was laid over newer contents, which have some attributes and changes, takes the
// place of the scratch copy. Moved is where that has the bytes which now lie elsewhere. It needs the work lock.
func (n *node) noteMerge(newer *meta.Attr, changes contents.Extents, size int64, moved contents.Extent) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, h := range n.handles {
		h.advance(newer, changes, size)
		if !h.misled && h.read.Overlaps(moved) {
			h.misled = true
			h.movedFrom = moved.Start
			h.keepFormer(n.scratch)
		}
	}
	if moved.Start < moved.End {
		n.movedAt = time.Now()
	}
}

// noteCut is for a draft that has been given some size.
func (n *node) noteCut(size int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, h := range n.handles {
		for _, cut := range h.unseen.Within(contents.Extents{beyond(size)}) {
			h.cutOff.Cover(cut)
		}
		h.unseen.Remove(beyond(size))
	}
}

// noteRead takes note that a thread's read through a handle has shown its view some bytes.
func (fs *filesystem) noteRead(h *handle, shown contents.Extent, thread uint32) {
	n, v := h.node, h.view
	n.mu.Lock()
	defer n.mu.Unlock()
	h.reader.Store(thread)
	h.fetched.Cover(shown)
	for _, other := range n.handles {
		if other.view == v && other.reads() {
			other.read.Cover(shown)
			other.answered.Store(true)
		}
		if !other.reads() {
			other.readByProcess.Cover(shown)
		}
		if v.kept == nil && other.view == v {
			other.unfetched.Remove(shown)
		}
		if v.kept == nil && other.unseen.Overlaps(shown) && fs.readsFor(h, other) {
			other.unseen.Remove(shown)
		}
	}
	if v.kept == nil && (v.latest.handle == h || thread != 0 && v.latest.thread == thread) {
		v.latest.unseen.Remove(shown)
	}
}

// readsFor reports whether a handle's reads count as a writer's. One that cannot read goes by those of its process, or by all if that is hidden.
// If its latest user has ended, it goes by those of any process that has it.
func (fs *filesystem) readsFor(h, writer *handle) bool {
	if writer.reads() {
		return writer == h
	}
	if process := writer.usingProcess(); process != 0 {
		return process == h.process
	}
	return !isSeen(writer.thread.Load()) || h.process == 0 || fs.holdsWriter(h, writer)
}

// usingProcess returns the latest to have opened, written or synced it, or 0.
func (h *handle) usingProcess() uint32 { return processOf(fuse.Caller{Pid: h.thread.Load()}) }

// noteAppend takes note that those who had read up to some appended bytes can read on from the kernel's pages.
func (v *view) noteAppend(appended contents.Extent) {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	for _, h := range v.node.handles {
		if h.view == v && !h.writes() && (appended.Start == 0 || h.read.Overlaps(lastByteOf(appended.Start))) {
			h.read.Cover(appended)
		}
	}
}

func lastByteOf(size int64) contents.Extent { return contents.Extent{Start: max(size-1, 0), End: size} }

// noteEndReached is for a handle whose read or seek has come to the end of the file.
func (h *handle) noteEndReached() {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if h.reads() {
		h.read.Cover(lastByteOf(int64(h.view.attr().Size)))
	}
}

// noteOpen is for a handle that starts from the newest contents, whatever was merged during its open.
func (h *handle) noteOpen() {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	h.sight = sight{basis: h.view.saved()}
	h.broken = nil
	h.forgetDescriptors()
}

// acceptSynced lets a handle write to the version that it has synced, except where it has read an older one, or still can.
func (fs *filesystem) acceptSynced(h *handle) {
	n := h.node
	n.work.Lock()
	defer n.work.Unlock()
	if newest := n.stored(); h.access == meta.Read|meta.Write && n.draft == nil && h.view.keptVersion() == nil {
		_ = fs.reckon(n, newest) // at worst the sync does not count for a later write
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if h.view.kept == nil {
		read := h.read
		if !h.reads() {
			read = h.readByProcess
		}
		h.unseen = h.unseen.Within(read)
	}
}

// noteLock is for a lock, whose holder knows that the file may have changed. An fcntl lock is a whole process's. It needs the work lock.
func (n *node) noteLock(taken lock) {
	isOfProcess := taken.owner.space == meta.Fcntl && !taken.ofDescription
	for _, h := range n.handles {
		h.takesLocks = h.takesLocks || h == taken.handle || isOfProcess && h.isOfProcess(taken.pid)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, h := range n.handles {
		h.sight = sight{read: h.read, readByProcess: h.readByProcess, basis: n.attr}
		h.view.latest.unseen = nil
		if h.takesLocks {
			h.broken = nil
		}
	}
}

// hasNotSeen reports whether a change of some bytes would undo a write that the handle has not been shown.
func (h *handle) hasNotSeen(changed contents.Extent) bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.unseen.Overlaps(changed)
}

// hasNotFetched is hasNotSeen for a mapping's changes, which the kernel may send through another handle than fetched their page.
func (h *handle) hasNotFetched(changes contents.Extents) bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return slices.ContainsFunc(changes.Within(h.unfetched), h.unseen.Overlaps)
}

// refuseUnseen returns the error for such a change. updateKernelInChange must come after it.
func (v *view) refuseUnseen() error {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	if v.kept == nil {
		v.outdate()
	}
	return syscall.ESTALE
}

// mayCutUnseen is hasNotSeen for a truncation that shortens the file. Any change that it has not seen counts, until the view has moved on.
func (h *handle) mayCutUnseen(size int64) bool {
	return h.view.behindDraft() != nil || h.hasNotSeen(beyond(size))
}

// unseenByCall returns what a write has not seen. Its further parts are judged by that, whatever others read meanwhile.
func (h *handle) unseenByCall(continues bool) contents.Extents {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if continues {
		return h.view.latest.unseen
	}
	return slices.Clone(h.unseen)
}

// readsOnFromAppends reports whether a thread is in a read that a merge could only make fail, by moving what the handle may have read.
func (h *handle) readsOnFromAppends(thread uint32) bool {
	n := h.node
	n.work.Lock()
	n.mu.Lock()
	hasRead := n.draft != nil && h.read.Overlaps(n.edits.Appended(n.draft.size))
	n.mu.Unlock()
	n.work.Unlock()
	return hasRead && callOf(thread).isPlainRead()
}

// checkNotMisled fails with ESTALE if a thread would read on from behind bytes that a merge has moved, and so would
// get those twice, and miss others. The handle recovers by going back before them, or by seeking from the end.
// StartOf gives an offset that the thread's call does not begin beyond, or -1.
func (h *handle) checkNotMisled(thread uint32, startOf func(systemCall) int64) error {
	n := h.node
	n.mu.Lock()
	misled, movedFrom := h.misled, h.movedFrom
	n.mu.Unlock()
	if !misled {
		return nil
	}
	call := callOf(thread)
	if call.isFault() {
		return nil // a mapping has no position
	}
	if call.isSeek() && !call.seeksFromEnd() {
		return nil // it looks for a hole, and will read on from where it was
	}
	if offset := startOf(call); !call.isSeek() && (offset < 0 || offset > movedFrom) {
		return syscall.ESTALE
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	h.misled = false
	h.read.Remove(beyond(movedFrom))
	return nil
}
