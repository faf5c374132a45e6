package mount

import "ledgerline/meta"

// This file is about a program that keeps a file open, and reads all of it again and again. Each pass may have
// a newer version, if no other descriptor reads the same view. The mount hears of no read that the kernel's pages can answer.
// But the kernel asks for the size before a read that passes the end, and has to ask for pages that were dropped.

// isOnlyReader reports whether the handle only reads, and no other reads its view.
func (h *handle) isOnlyReader() bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.access == meta.Read && !h.view.has(func(other *handle) bool { return other != h && other.reads() })
}

// noteSizeRequest is called when a thread needs the size of an open file, once the cell has been asked.
func (fs *filesystem) noteSizeRequest(h *handle, thread uint32) {
	if !h.isOnlyReader() {
		return
	}
	n, v := h.node, h.view
	offset := callOf(thread).readOffset()
	if offset == 0 && h.finished.Load() && v.keptVersion() != nil {
		n.work.Lock()
		n.retireIfReplaced()
		v.follow()
		n.work.Unlock()
	}
	n.mu.Lock()
	atEnd := offset >= int64(v.attr().Size)
	n.mu.Unlock()
	h.finished.Store(atEnd || offset == 0)
	if atEnd && v.keptVersion() != nil {
		fs.dropPages(v)
	}
}

// notePageRequest is called before a view's pages are read for a thread. It needs the work lock.
func (fs *filesystem) notePageRequest(h *handle, thread uint32) {
	v := h.view
	if v.hasPages.Swap(true) || v.keptVersion() == nil || !h.finished.Load() || !h.isOnlyReader() {
		return
	}
	if callOf(thread).readOffset() != 0 {
		h.finished.Store(false)
		return
	}
	v.follow()
	fs.expireAttributes(v)
}
