package mount

import (
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/meta"
)

// This file is about a program that keeps a file open, and reads all of it again and again. Each pass may have
// a newer version, if no other descriptor reads the same view. The mount hears of no read that the kernel's pages can answer.
// But the kernel asks for the size before a read that passes the end, and has to ask for pages that were dropped.

// isOnlyReader reports whether the handle only reads, and no other reads its view.
func (h *handle) isOnlyReader() bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.access == meta.Read && !h.view.has(func(other *handle) bool { return other != h && other.reads() })
}

// hasFinished is false during a first read of the whole file, whose request for the size comes before that for the pages.
func (h *handle) hasFinished() bool { return h.finished.Load() && h.answered.Load() }

// noteSizeRequest is called when a thread needs the size of an open file, once the cell has been asked.
func (fs *filesystem) noteSizeRequest(h *handle, thread uint32) {
	n, v := h.node, h.view
	if !h.isOnlyReader() {
		v.sizeAsked.Store(true) // it may be a seek
		return
	}
	offset := callOf(thread).readOffset()
	if offset < 0 {
		v.sizeAsked.Store(true)
	}
	if offset == 0 && h.hasFinished() && v.keptVersion() != nil {
		n.work.Lock()
		n.retireIfReplaced()
		v.follow()
		n.work.Unlock()
	}
	n.mu.Lock()
	atEnd := offset >= int64(v.attr().Size)
	n.mu.Unlock()
	h.finished.Store(atEnd || offset == 0)
	if atEnd {
		h.answered.Store(true) // it needs no page
	}
	if atEnd && v.keptVersion() != nil {
		fs.dropPages(v)
	}
}

// notePageRequest is called before a view's pages are read for a thread. It needs the work lock.
func (fs *filesystem) notePageRequest(h *handle, thread uint32) {
	v := h.view
	for _, reader := range v.readers() {
		reader.polls = 0
	}
	if kept := v.keptVersion(); kept != nil {
		kept.unnamed.polls = 0
	}
	if v.hasPages.Swap(true) || v.keptVersion() == nil || !h.hasFinished() || !h.isOnlyReader() {
		return
	}
	if callOf(thread).readOffset() != 0 {
		h.finished.Store(false)
		return
	}
	v.follow()
	fs.expireAttributes(v)
}

// pollsOfAWaiter is how often a reader must call fstat at the end, with no read between, to count as waiting
// there. A copier may call it once, to see whether the file has changed, and glibc does so to seek from the end.
const pollsOfAWaiter = 2

// waiterTime leaves other readers time to finish, or to prove waiters too.
const waiterTime = 5 * time.Second

// polling counts calls of fstat at the end of a replaced version, since that was last read. The work lock guards it.
type polling struct {
	polls int
	// waitingSince is when those made their caller a waiter.
	waitingSince time.Time
}

// noteStat moves a view on once all its readers are waiting at its end, as "tail -f" does. Its version will never grow.
// The kernel can show no other to just one of them, so one that idle readers have held back for waiterTime gets ESTALE.
func (fs *filesystem) noteStat(v *view, caller fuse.Caller) error {
	if len(v.readers()) > 0 {
		v.sizeAsked.Store(true)
		v.noteWait(caller)
	}
	kept := v.keptVersion()
	if kept == nil {
		return nil
	}
	call, h := callOf(caller.Pid), v.readerOf(caller)
	if !call.isStat() || call.position() < int64(kept.attr.Size) || !call.isOnReadOnly() {
		return nil
	}
	if v.hasPages.Load() {
		fs.dropPages(v) // so that the mount hears of the next read
	}
	n := v.node
	n.work.Lock()
	defer n.work.Unlock()
	p := &kept.unnamed
	if h != nil && h.access == meta.Read {
		p = &h.polling
	}
	p.polls++
	if p.polls == pollsOfAWaiter {
		p.waitingSince = time.Now()
	}
	if p.polls >= pollsOfAWaiter && !slices.ContainsFunc(v.readers(), func(h *handle) bool { return !fs.waitsAtEnd(h, kept) }) {
		n.retireIfReplaced()
		v.follow()
	} else if p.polls > 2*pollsOfAWaiter && time.Since(p.waitingSince) > waiterTime {
		return syscall.ESTALE
	}
	return nil
}

// waitsAtEnd also counts the polls from before the version was replaced, since the next may be far off.
// The kernel's pages may have answered a read since those, so the reader must still be at the end. It needs the work lock.
func (fs *filesystem) waitsAtEnd(h *handle, kept *version) bool {
	if h.polls >= pollsOfAWaiter {
		return true
	}
	h.node.mu.Lock()
	waits := h.waits
	h.node.mu.Unlock()
	if waits < pollsOfAWaiter {
		return false
	}
	positions := fs.positionsIn(h.process, h.node)
	return len(positions) > 0 && slices.Min(positions) >= int64(kept.attr.Size) && len(fs.mappingsIn(h.process, h.node)) == 0
}

func (v *view) readers() []*handle {
	return slices.DeleteFunc(v.node.openHandles(), func(h *handle) bool { return h.view != v || !h.reads() })
}

// readerOf returns the handle of a caller's fstat, which the kernel does not name, or nil if that is in doubt.
func (v *view) readerOf(caller fuse.Caller) *handle {
	readers := v.readers()
	if len(readers) > 1 {
		process := processOf(caller)
		readers = slices.DeleteFunc(readers, func(h *handle) bool { return h.process != process })
	}
	if len(readers) != 1 {
		return nil
	}
	return readers[0]
}
