package mount

import (
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// This file is about RWF_APPEND. The kernel passes that on as a plain write at the size that it had when the call
// began, which another client or another view may have changed. So a write at such an offset has its caller looked at.

// maxFormerEnds bounds the sizes that a view remembers.
const maxFormerEnds = 64

// isAppend reports whether a write was meant for the end of the draft, wherever that is.
// It fails with ESTALE if that would make a difference, and it cannot tell. It needs the work lock.
func (h *handle) isAppend(in *fuse.WriteIn, d *draft, continues bool) (bool, error) {
	if in.Flags&syscall.O_APPEND != 0 {
		return h.staysAppend(in, d, continues)
	}
	e := h.node.edits
	offset := int64(in.Offset)
	forView, forHandle := h.mayBeEnd(in.Offset)
	atOthersEnd := offset == d.size && e.EndsWithBase(d.size)
	if offset < d.size && !forView || offset == d.size && !atOthersEnd {
		return false, nil
	}
	call := callOf(in.Pid)
	switch {
	case call.known:
		return call.appends(), nil
	case atOthersEnd:
		e.MayAppend()
	case forHandle:
		return false, syscall.ESTALE
	}
	return false, nil
}

// staysAppend is isAppend for a descriptor with O_APPEND, which RWF_NOAPPEND overrides. The kernel does not pass that on either.
// A hidden caller that has used it is answered as by a kernel without that flag.
func (h *handle) staysAppend(in *fuse.WriteIn, d *draft, continues bool) (bool, error) {
	if int64(in.Offset) == d.size && (!continues || !h.view.latestPart().inPlace) {
		return true, nil
	}
	call := callOf(in.Pid)
	if !call.known && !continues && h.view.isBeforeEveryEnd(in.Offset) {
		return false, syscall.EOPNOTSUPP
	}
	return !call.refusesToAppend(), nil
}

// isBeforeEveryEnd reports whether an offset is less than any size that the kernel may have gone by.
func (v *view) isBeforeEveryEnd(offset uint64) bool {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	return offset < v.kernelSize && !slices.ContainsFunc(v.formerEnds, func(end uint64) bool { return end <= offset })
}

// mayBeEnd reports whether the kernel may have taken an offset for the end of the file: in any
// write through the handle's view, and in one that began after the handle's last open, lock or fsync.
func (h *handle) mayBeEnd(offset uint64) (forView, forHandle bool) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	forView = h.view.shownSize == offset || slices.Contains(h.view.formerEnds, offset)
	return forView, forView && offset >= h.leastEnd
}

// mayAppendBelow reports whether a write through the handle may be going by a former end that is less than a size.
func (h *handle) mayAppendBelow(size uint64) bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.writes() && slices.ContainsFunc(h.view.formerEnds, func(end uint64) bool { return h.leastEnd <= end && end < size })
}

// setLeastEnd takes note that the kernel's size had reached some size before any of the handle's coming writes began.
func (h *handle) setLeastEnd(size uint64) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	h.leastEnd = min(size, h.view.kernelSize)
}

// noteFormerEnd never drops the oldest, by which a write that is still on its way may have gone. It needs mu.
func (v *view) noteFormerEnd(end uint64) {
	if !v.has((*handle).writes) || slices.Contains(v.formerEnds, end) {
		return
	}
	if len(v.formerEnds) == maxFormerEnds {
		v.formerEnds = slices.Delete(v.formerEnds, maxFormerEnds/2, maxFormerEnds/2+1)
	}
	v.formerEnds = append(v.formerEnds, end)
}

// expectRest is for an append that went elsewhere than the kernel thought. If it was a long one, its next part comes at end.
func (v *view) expectRest(end uint64) {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	v.noteFormerEnd(end)
}

// forgetPassedEnds is for a change. The kernel makes one at a time, so the next goes by the size that it is known to have reached.
func (v *view) forgetPassedEnds() {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	v.formerEnds = slices.DeleteFunc(v.formerEnds, func(end uint64) bool { return end < v.kernelSize })
}
