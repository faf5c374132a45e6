package mount

import (
	"math"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/internal/tools/mount/contents"
)

// This file is about the pages and the size that the kernel keeps of a view. It goes
// by that size, without asking, for appends, sendfile and what it writes back from mappings.
// While it is told of a change it may read or write, so the work lock must be free.

// pageTime is how long a change waits for the kernel to drop pages, one of which a change may hold.
const pageTime = 20 * time.Millisecond

var everything = contents.Extent{Start: 0, End: math.MaxInt64}

// show returns the attributes for a reply. The kernel ignores a reply that
// something has overtaken, so one can lower kernelSize, but never raise it.
func (v *view) show() fuse.Attr {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	attr := v.attr()
	v.showSize(attr.Size)
	return kernelAttr(attr)
}

// showSize needs mu.
func (v *view) showSize(size uint64) {
	if size != v.shownSize {
		v.noteFormerEnd(v.shownSize)
	}
	v.shownSize = size
	v.kernelSize = min(v.kernelSize, size)
	v.kernelLimit = max(v.kernelLimit, size)
	for _, h := range v.node.handles {
		if h.view == v {
			h.leastEnd = min(h.leastEnd, size)
		}
	}
}

// outdate takes note that some bytes have changed behind the kernel's back. It needs mu.
func (v *view) outdate(changed contents.Extent) {
	if v.pagesDroppedAt < v.outdatings {
		changed = contents.Extent{Start: min(changed.Start, v.outdated.Start), End: max(changed.End, v.outdated.End)}
	}
	v.outdated = changed
	v.outdatings++
}

// outdate takes note that the scratch copy has been replaced behind the kernel's back.
func (n *node) outdate() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, v := range n.views {
		v.outdate(everything)
	}
}

// isOutdated reports whether the kernel may have pages with older contents in an extent.
func (v *view) isOutdated(pages contents.Extent) bool {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	return v.pagesDroppedAt < v.outdatings && pages.Overlaps(v.outdated)
}

// outgrewKernel reports whether the kernel may take the file for shorter than it is.
func (v *view) outgrewKernel() bool {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	return v.attr().Size > v.kernelSize
}

func (v *view) needsUpdate() bool { return v.isOutdated(everything) || v.outgrewKernel() }

// expireAttributes keeps a cached size from cutting new contents short. It never blocks.
func (fs *filesystem) expireAttributes(v *view) {
	if fs.Cache > 0 && !v.mayShowZeros() {
		fs.server.InodeNotify(v.id, -1, 0)
	}
}

// collectMappedWrites has the kernel hand over what was written through mappings.
func (fs *filesystem) collectMappedWrites(n *node) {
	for _, v := range n.viewsWith(func(h *handle) bool { return h.mayMap }) {
		fs.dropPages(v)
	}
}

// collectBeside is collectMappedWrites for the views but own, which may be nil. It is
// called often, and so spares those that have no pages: the kernel ignores the replies that a notification overtakes.
func (fs *filesystem) collectBeside(n *node, own *view) {
	for _, v := range n.viewsWith(func(h *handle) bool { return h.mayMap && h.view != own }) {
		v.await(own, func() {
			v.telling.Lock()
			defer v.telling.Unlock()
			if v.hasPages.Load() {
				fs.invalidate(v)
			}
		})
	}
}

// dropPages has the kernel write back a view's pages, and forget them.
func (fs *filesystem) dropPages(v *view) {
	v.telling.Lock()
	defer v.telling.Unlock()
	fs.invalidate(v)
}

// idleBytes is how much of a file the kernel may keep for nobody. The next open waits while it drops that, about 0.25 s for each GiB.
const idleBytes = 32 << 20

// dropIdlePages spares the next open that wait, unless somebody is reading the view.
func (fs *filesystem) dropIdlePages(v *view) {
	v.node.mu.Lock()
	isIdle := v.kernelLimit >= idleBytes && !v.has((*handle).reads)
	v.node.mu.Unlock()
	if isIdle {
		fs.dropPages(v)
	}
}

// invalidate is dropPages for one who holds telling.
func (fs *filesystem) invalidate(v *view) fuse.Status {
	v.hasPages.Store(false)
	return fs.server.InodeNotify(v.id, 0, 0)
}

// await runs something that needs a view's pages, for a call on the view own, and reports whether it has ended.
// The kernel may keep a page locked until a change is answered, so one change waits for another, or for itself, only for
// pageTime. The kernel does not read from such a page, and the ones before it go first. Own is nil if the call is no change.
func (v *view) await(own *view, tell func()) bool {
	if own == nil {
		tell()
		return true
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		tell()
	}()
	for {
		select {
		case <-done:
			return true
		case <-time.After(pageTime):
		}
		if v.changing.Load() > 0 && own.changing.Load() > 0 {
			return false
		}
	}
}

// updateKernel follows whatever may have changed the contents behind the kernel's back.
func (fs *filesystem) updateKernel(n *node) {
	for _, v := range n.viewsWith(anyHandle) {
		fs.updateView(v)
	}
}

// updateKernelFor is updateKernel in a call after which a handle's writes go by the present size.
// None of them may be under way, as in an open, or an fsync, for which the kernel locks the inode.
func (fs *filesystem) updateKernelFor(h *handle) {
	fs.updateKernel(h.node)
	h.setLeastEnd(fs.updateView(h.view))
}

// updateKernelForLock is updateKernelFor in a call beside which another thread may have begun to append at a former end.
func (fs *filesystem) updateKernelForLock(h *handle, process uint32) {
	fs.updateKernel(h.node)
	size := fs.updateView(h.view)
	if !h.mayAppendBelow(size) || fs.awaitWrites(h.view, process) {
		h.setLeastEnd(size)
	}
}

// updateKernelInChange is updateKernel in a call that has changed the file through a view, or was refused.
// Other views that are only written through can wait for their own next write.
func (fs *filesystem) updateKernelInChange(own *view) {
	for _, v := range own.node.viewsWith((*handle).reads) {
		if v != own && v.needsUpdate() {
			v.await(own, func() { fs.updateView(v) })
		}
	}
	if !own.needsUpdate() && !own.hasPassedEnds() {
		return
	}
	var size uint64
	told := own.await(own, func() { size = fs.updateView(own) })
	if told {
		own.forgetEndsBelow(size)
	}
}

// updateView returns a size that the kernel's has reached.
func (fs *filesystem) updateView(v *view) uint64 {
	n := v.node
	v.telling.Lock()
	defer v.telling.Unlock()
	if v.outgrewKernel() {
		fs.growKernel(v)
	}
	fs.dropOutdatedPages(v)
	n.mu.Lock()
	defer n.mu.Unlock()
	return v.kernelSize
}

// dropOutdatedPages needs telling.
func (fs *filesystem) dropOutdatedPages(v *view) {
	n := v.node
	n.mu.Lock()
	outdatings, needed := v.outdatings, v.pagesDroppedAt < v.outdatings
	n.mu.Unlock()
	if !needed || fs.invalidate(v) != fuse.OK {
		return
	}
	n.work.Lock()
	defer n.work.Unlock()
	n.mu.Lock()
	defer n.mu.Unlock()
	v.pagesDroppedAt = max(v.pagesDroppedAt, outdatings)
	if v.pagesDroppedAt == v.outdatings {
		v.left.close()
		v.left = nil
	}
}

// growKernel puts the file's last byte in the kernel's cache, which is the only way to give it a size unasked.
func (fs *filesystem) growKernel(v *view) {
	fs.invalidate(v) // a mapping may have changed that byte
	offset, last := fs.lastByte(v)
	if last == nil {
		return
	}
	fs.server.InodeNotifyStoreCache(v.id, offset, last)
	fs.invalidate(v) // a write may have changed it meanwhile
}

// lastByte counts the byte as given to the kernel, so that a later truncation can lower
// that count. It returns nil if there is none, or if reads and writes would fail too.
func (fs *filesystem) lastByte(v *view) (offset int64, last []byte) {
	n := v.node
	n.work.Lock()
	defer n.work.Unlock()
	if len(n.handles) == 0 {
		return 0, nil
	}
	source, err := fs.source(v)
	if err != nil {
		return 0, nil
	}
	last, err = source.LastByte()
	if err != nil {
		return 0, nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	v.showSize(max(v.shownSize, uint64(source.Size())))
	v.kernelSize = max(v.kernelSize, uint64(source.Size()))
	return source.Size() - 1, last
}

// effect is what a change did to a draft.
type effect struct {
	// changed covers the bytes that it changed, added or cut off.
	changed contents.Extent
	// end is a size that the kernel takes the file to have now: exactly if resized is set, and otherwise at least.
	end     uint64
	resized bool
	// displaced says that the kernel has the new bytes at another offset.
	displaced bool
}

// publish makes every view show a draft that was just changed through this one. It needs the work lock.
func (v *view) publish(d *draft, e effect) {
	n := v.node
	n.mu.Lock()
	defer n.mu.Unlock()
	n.date(d)
	n.draft = d
	for _, other := range n.views {
		other.followLocked()
		if other != v {
			other.outdate(e.changed)
		}
	}
	if e.displaced {
		v.outdate(everything)
	}
	if e.resized {
		v.showSize(e.end)
		v.formerEnds = nil
		v.kernelLimit = e.end
	} else if v.kernelSize < e.end && e.end < v.shownSize {
		v.noteFormerEnd(e.end)
	}
	if e.resized && e.end == 0 {
		v.pagesDroppedAt = v.outdatings // the kernel truncates its own
	}
	v.shownSize = max(v.shownSize, e.end)
	v.kernelLimit = max(v.kernelLimit, e.end)
	if !e.resized { // a truncation by name may yet fail
		v.kernelSize = max(v.kernelSize, e.end)
	}
}

// showResized is show for the reply to a truncation, which the kernel never ignores.
func (v *view) showResized() fuse.Attr {
	attr := v.show()
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	v.kernelSize = attr.Size
	return attr
}
