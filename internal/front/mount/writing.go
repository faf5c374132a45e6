package mount

import (
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/internal/front/mount/contents"
)

// This file keeps a write whole. The kernel may send one call as several requests, and does not say which is the last. Its lock
// on the inode keeps out only the changes and syncs of the same view. So every write counts as under way until it is
// known to have ended, and until then the file is neither saved, nor changed through another view.

// part is one request of a write.
type part struct {
	handle *handle
	thread uint32
	// next is the kernel's offset of a further part, and end is where the draft has the end of this one.
	next uint64
	end  int64
	// unseen is the handle's as of when the call began, and what merges have added.
	unseen contents.Extents
	// inPlace says that it was no append.
	inPlace bool
	// cut says that the mount found no way to wait for the rest, and went on.
	cut bool
}

// mayContinue reports whether a request may belong to the same call as a part.
func (p part) mayContinue(h *handle, in *fuse.WriteIn) bool {
	return p.handle == h && p.thread == in.Pid && p.next == in.Offset && p.next > 0
}

// whenCut marks a part only if it ends with a page, which is where the kernel parts a call.
func (p part) whenCut() part {
	p.cut = p.next > 0 && p.next%uint64(contents.PageBytes) == 0
	return p
}

// turn lasts from a write through a view until that view is known to have none under way.
type turn struct {
	view  *view
	ended chan struct{}
}

func (n *node) currentWriting() *turn {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.writing
}

// lockBetweenWrites takes the work lock at a time when the draft has only whole writes.
// A call that has locked a view's inode must have called endWriting for that first.
func (fs *filesystem) lockBetweenWrites(n *node) {
	n.queue.Lock()
	defer n.queue.Unlock()
	fs.awaitWriting(n)
	n.work.Lock()
}

// lockUnlessStuck is lockBetweenWrites for a call that may have locked a view's inode, and cannot tell which.
// It fails with EBUSY if a turn does not end. That then ends once the call has returned, so a repeated call succeeds.
func (fs *filesystem) lockUnlessStuck(n *node) error {
	locked, left := make(chan struct{}), make(chan struct{})
	defer close(left)
	go func() {
		fs.lockBetweenWrites(n)
		select {
		case locked <- struct{}{}:
		case <-left:
			n.work.Unlock()
		}
	}()
	for {
		awaited := n.currentWriting()
		select {
		case <-locked:
			return nil
		case <-time.After(2 * findTime):
		}
		if awaited != nil && awaited == n.currentWriting() {
			fs.Log.Error("a file got no new name, since what was written through its mappings could not be saved first", "inode", n.inode)
			return syscall.EBUSY
		}
	}
}

// lockToSaveIf takes the work lock, and waits for writes only if a save may follow.
func (fs *filesystem) lockToSaveIf(n *node, maySave bool) {
	if maySave {
		fs.lockBetweenWrites(n)
	} else {
		n.work.Lock()
	}
}

// lockToWrite takes the work lock for a part of a write through a view.
func (fs *filesystem) lockToWrite(v *view) {
	n := v.node
	defer v.lockAfterWrittenPages()
	if w := n.currentWriting(); w != nil && w.view == v {
		return
	}
	n.queue.Lock()
	defer n.queue.Unlock()
	fs.awaitWriting(n)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.writing = &turn{view: v, ended: make(chan struct{})}
}

// awaitWriting needs the queue's lock, without which no other writing begins.
func (fs *filesystem) awaitWriting(n *node) {
	w := n.currentWriting()
	if w == nil {
		return
	}
	// Whoever has the inode's lock now may end the writing, and then wait for the caller.
	go func() {
		locked := fs.withInodeLocked(w.view, w.view.latestPart().thread, w.view.endWriting)
		if !locked {
			w.cut()
		}
	}()
	<-w.ended
}

// cut ends a turn whose inode is out of reach. Write then keeps any rest from being parted from its beginning.
func (w *turn) cut() {
	v := w.view
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	if v.node.writing != w {
		return
	}
	latest := v.latest
	v.endWritingLocked()
	v.latest = latest.whenCut()
}

// endWriting is for a call during which the view can have no write under way.
func (v *view) endWriting() { v.endWritingIf(func(part) bool { return true }) }

// endWritingBy is for a thread that is making another call than a write. It only spares others the wait.
func (v *view) endWritingBy(thread uint32) {
	v.endWritingIf(func(latest part) bool { return thread != 0 && latest.thread == thread })
}

func (v *view) endWritingIf(wasLast func(latest part) bool) {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	if wasLast(v.latest) {
		v.endWritingLocked()
	}
}

func (v *view) endWritingLocked() {
	v.latest = part{}
	if w := v.node.writing; w != nil && w.view == v {
		close(w.ended)
		v.node.writing = nil
	}
}

func (v *view) latestPart() part {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	return v.latest
}

// beginPart comes before lockToWrite. It reports whether the view's latest part may be of the same call, and else forgets that.
func (h *handle) beginPart(in *fuse.WriteIn) (continues bool) {
	h.thread.Store(in.Pid)
	v := h.view
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	continues = v.latest.mayContinue(h, in)
	if !continues {
		v.latest = part{handle: h, thread: in.Pid}
	}
	return continues
}

// endPart takes note of where a part has gone. It needs the work lock.
func (v *view) endPart(done part) {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	if w := v.node.writing; w == nil || w.view != v {
		done = done.whenCut()
	}
	v.latest = done
}
