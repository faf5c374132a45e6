package mount

import (
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// This file is about the pages and the size that the kernel keeps of an open file. It goes
// by that size, without asking, for appends, sendfile and what it writes back from mappings.
// While it is told of a change it may read or write, so the work lock must be free.

// pageTime is how long a write waits for the kernel to drop pages, one of which that write may hold.
const pageTime = 20 * time.Millisecond

// maxFormerEnds bounds the sizes that a handle remembers.
const maxFormerEnds = 64

// show returns the attributes for a reply. The kernel ignores a reply that
// something has overtaken, so one can lower kernelSize, but never raise it.
func (n *node) show() fuse.Attr {
	n.mu.Lock()
	defer n.mu.Unlock()
	attr := n.withDraft()
	n.kernelSize = min(n.kernelSize, attr.Size)
	n.shownSize = attr.Size
	return kernelAttr(attr)
}

func (n *node) kernelGrows(size uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.kernelSize = max(n.kernelSize, size)
	n.shownSize = max(n.shownSize, size)
}

func (n *node) kernelShrinks(size uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.kernelSize = min(n.kernelSize, size)
	n.shownSize = min(n.shownSize, size)
}

// mayBeAppend reports whether the kernel may have taken an offset for the end of the file when a write began.
func (h *handle) mayBeAppend(offset uint64) bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.node.shownSize == offset || slices.Contains(h.formerEnds, offset)
}

// noteFormerEnd is called when another client proves to have made the file longer. Somebody's
// stat or open may tell the kernel so while an append to the former end is on its way. It needs mu.
func (n *node) noteFormerEnd() {
	for _, h := range n.handles {
		if !slices.Contains(h.formerEnds, n.shownSize) {
			h.formerEnds = append(h.formerEnds[max(len(h.formerEnds)+1-maxFormerEnds, 0):], n.shownSize)
		}
	}
}

// forgetFormerEnds is for handles whose next write will begin after updateKernel.
func (n *node) forgetFormerEnds(handles ...*handle) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, h := range handles {
		h.formerEnds = nil
	}
}

func (n *node) hasFormerEnds() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.ContainsFunc(n.handles, func(h *handle) bool { return len(h.formerEnds) > 0 })
}

// settleEnds is for a write that has seen the kernel told the size. The kernel makes one write
// at a time, so the next goes by that size. If it is told only later, the next may not.
func (n *node) settleEnds() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.withDraft().Size > n.kernelSize {
		return
	}
	for _, h := range n.handles {
		h.formerEnds = nil
	}
}

// outgrewKernel reports whether the kernel may take the file for shorter than it is.
func (n *node) outgrewKernel() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.withDraft().Size > n.kernelSize
}

func (n *node) hasOutdatedPages() bool { return n.pagesDroppedAt < n.outdatings }

// collectMappedWrites has the kernel hand over what was written through mappings.
func (fs *filesystem) collectMappedWrites(n *node) {
	n.telling.Lock()
	defer n.telling.Unlock()
	fs.server.InodeNotify(n.inode, 0, 0)
}

// updateKernel follows whatever may have changed the contents behind the kernel's back.
func (fs *filesystem) updateKernel(n *node) {
	n.telling.Lock()
	defer n.telling.Unlock()
	if n.outgrewKernel() {
		fs.growKernel(n)
	}
	n.work.Lock()
	outdatings, needed := n.outdatings, n.hasOutdatedPages()
	n.work.Unlock()
	if !needed || fs.server.InodeNotify(n.inode, 0, 0) != fuse.OK {
		return
	}
	n.work.Lock()
	defer n.work.Unlock()
	n.pagesDroppedAt = max(n.pagesDroppedAt, outdatings)
}

// updateKernelInWrite cannot wait for the end, since the kernel may keep a page locked until
// the write is answered. It does not read from such a page, and the ones before it go first.
func (fs *filesystem) updateKernelInWrite(n *node) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		fs.updateKernel(n)
	}()
	select {
	case <-done:
		n.settleEnds()
	case <-time.After(pageTime):
	}
}

// growKernel puts the file's last byte in the kernel's cache, which is the only way to give it a size unasked.
func (fs *filesystem) growKernel(n *node) {
	fs.server.InodeNotify(n.inode, 0, 0) // a mapping may have changed that byte
	offset, last := fs.lastByte(n)
	if last == nil {
		return
	}
	fs.server.InodeNotifyStoreCache(n.inode, offset, last)
	fs.server.InodeNotify(n.inode, offset, 1) // a write may have changed it meanwhile
}

// lastByte counts the byte as given to the kernel, so that a later truncation can lower
// that count. It returns nil if there is none, or if reads and writes would fail too.
func (fs *filesystem) lastByte(n *node) (offset int64, last []byte) {
	n.work.Lock()
	defer n.work.Unlock()
	if len(n.handles) == 0 || fs.load(n) != nil {
		return 0, nil
	}
	size := int64(n.fetched.Size)
	if n.draft != nil {
		size = n.draft.size
	}
	last = make([]byte, 1)
	_, err := n.scratch.ReadAt(last, size-1)
	if err != nil {
		return 0, nil
	}
	n.kernelGrows(uint64(size))
	return size - 1, last
}
