package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// This file is about the pages and the size that the kernel keeps of a view. It goes
// by that size, without asking, for appends, sendfile and what it writes back from mappings.
// While it is told of a change it may read or write, so the work lock must be free.

// pageTime is how long a change waits for the kernel to drop pages, one of which a change may hold.
const pageTime = 20 * time.Millisecond

// show returns the attributes for a reply. The kernel ignores a reply that
// something has overtaken, so one can lower kernelSize, but never raise it.
func (v *view) show() fuse.Attr {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	attr := v.attr()
	v.showSize(attr.Size)
	return kernelAttr(v.node.alias.shown(attr))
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

// outdate takes note that the contents have changed behind the kernel's back. It needs mu.
func (v *view) outdate() { v.outdatings++ }

// outdate takes note that the scratch copy has been replaced behind the kernel's back.
func (n *node) outdate() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, v := range n.views {
		v.outdate()
	}
}

// isOutdated reports whether the kernel may have pages with older contents.
func (v *view) isOutdated() bool {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	return v.pagesDroppedAt < v.outdatings
}

func (v *view) needsUpdate() bool { return v.isOutdated() || v.outgrewKernel() }

// expireAttributes keeps a cached size from cutting new contents short. It never blocks.
func (fs *filesystem) expireAttributes(v *view) {
	if fs.Cache > 0 && !v.mayShowZeros() {
		fs.notify(v, -1, 0)
	}
}

// notify has the kernel write back and forget some of a view's pages: none if the offset is negative, and all
// from there on if the length is 0. In any case it then ignores the attributes in the replies that are on their way.
func (fs *filesystem) notify(v *view, offset, length int64) fuse.Status {
	v.notices.Add(1)
	return fs.server.InodeNotify(v.id, offset, length)
}

// collectMappedWrites has the kernel hand over what was written through mappings. The call may not have locked the inode.
func (fs *filesystem) collectMappedWrites(n *node) {
	for _, v := range n.viewsWith(mayMap) {
		fs.dropPages(v)
	}
	if awaitsWrittenPages(kernelRelease) {
		return
	}
	for _, v := range n.viewsWith(func(h *handle) bool { return h.mayMap && !h.released.Load() }) {
		fs.awaitWrittenPages(v)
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
	return fs.notify(v, 0, 0)
}

// await runs something that needs a view's pages, for a call on the view own. The kernel may keep a page locked until a change
// is answered, so one change waits for another, or for itself, only for pageTime. The kernel does not read from such a page, and the
// ones before it go first. Own is nil for a call about attributes or names, which may hold the lock that awaitWriting needs.
func (v *view) await(own *view, tell func()) {
	awaitUnless(tell, func() bool {
		if v.changing.Load() == 0 {
			return false
		}
		if own != nil {
			return own.changing.Load() > 0
		}
		w := v.node.currentWriting()
		return w != nil && w.view != v
	})
}

// awaitUnless runs something, and leaves it running once it may be waiting for the caller. It looks after each pageTime.
func awaitUnless(tell func(), mayBeStuck func() bool) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		tell()
	}()
	for {
		select {
		case <-done:
			return
		case <-time.After(pageTime):
		}
		if mayBeStuck() {
			return
		}
	}
}

// updateKernel follows whatever may have changed the contents behind the kernel's back.
func (fs *filesystem) updateKernel(n *node) {
	for _, v := range n.viewsWith(anyHandle) {
		fs.updateView(v)
	}
}

// updateKernelForOpen is updateKernel for a new handle, none of whose writes can be under way.
func (fs *filesystem) updateKernelForOpen(h *handle, in *fuse.OpenIn) (err error) {
	if in.Opcode == opCreate {
		// Its reply has the size, and it has locked a directory that may lie on the way to the view.
		fs.dropOutdatedPages(h.view)
		go fs.updateKernel(h.node)
	} else {
		fs.updateKernel(h.node)
		if h.view.outgrewKernel() {
			err = fs.insistOnSize(h.view, in.Pid)
		}
	}
	h.setLeastEnd(h.view.leastKernelSize())
	return err
}

// updateKernelForLock is updateKernel for a process that has taken a lock, for which any writer on this machine may be
// working. Another thread may have begun to append at a former end.
func (fs *filesystem) updateKernelForLock(h *handle, process uint32) error {
	fs.updateKernel(h.node)
	for _, v := range h.node.viewsWith(func(other *handle) bool { return other == h || other.writes() && !other.released.Load() }) {
		err := fs.insistOnSize(v, process)
		if err != nil && v.outgrewKernel() { // reads, seeks and appends each guard against a size that is too large
			return err
		}
	}
	size := h.view.leastKernelSize()
	if !h.mayAppendBelow(size) || fs.withInodeLocked(h.view, process, func() {}) {
		h.setLeastEnd(size)
	}
	return nil
}

// updateKernelInChange is updateKernel in a call that has changed the file through a view, or was refused.
// Other views that are only written through can wait for their own next write.
func (fs *filesystem) updateKernelInChange(own *view) {
	fs.updateBeside(own, own)
	own.forgetPassedEnds()
	if own.outgrewKernel() && !own.truncating.Load() { // the reply to a truncation has the size
		fs.giveSizeAfterChange(own)
	}
	if own.isOutdated() {
		own.await(own, func() { fs.dropOutdatedPages(own) })
	}
}

// updateBeside is updateKernel for the views that are read, but for one. Own is as for await.
func (fs *filesystem) updateBeside(spared, own *view) {
	for _, v := range spared.node.viewsWith((*handle).reads) {
		if v != spared && v.needsUpdate() {
			v.await(own, func() { fs.updateView(v) })
		}
	}
}

// updateView leaves a size that cannot be given to the next call that needs it.
func (fs *filesystem) updateView(v *view) {
	fs.dropOutdatedPages(v) // first, since the page of the former end has zeros after that
	if !v.outgrewKernel() {
		return
	}
	err := fs.giveSize(v, 0)
	if err != nil && err != errOutOfReach {
		fs.giveSizeAfterChange(v)
	}
}

func (fs *filesystem) dropOutdatedPages(v *view) {
	if !v.isOutdated() {
		return
	}
	v.telling.Lock()
	defer v.telling.Unlock()
	n := v.node
	n.mu.Lock()
	outdatings, needed := v.outdatings, v.pagesDroppedAt < v.outdatings
	n.mu.Unlock()
	if !needed || fs.invalidate(v) != fuse.OK {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	v.pagesDroppedAt = max(v.pagesDroppedAt, outdatings)
}

// effect is what a change did to a draft.
type effect struct {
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
			other.outdate()
		}
	}
	if e.displaced {
		v.outdate()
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
