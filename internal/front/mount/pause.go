package mount

import (
	"errors"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

// This file is about saving and closing a new file in one write. The save belongs to
// the kernel's flush, which does not say whether it is for the last descriptor. It nearly
// always is, so the cell's handle is closed early, and opened again if no release follows.

const (
	// pauseTime is how long a file that is open may be without its handle in the cell.
	pauseTime = 100 * time.Millisecond
	// releaseTime is how long a call waits for the release that usually ends a pause.
	releaseTime = 2 * time.Millisecond
)

// pause is the time from an early close until the file is released or opened again.
type pause struct {
	handle *handle
	// number is its entry in the file system's pauses.
	number uint64
	timer  *time.Timer
	ended  chan struct{}
}

// mayCloseEarly reports whether the file could be opened again with the same rights.
// A close would also release the lease that fences a save, let a streamed file's only copy be collected, and let extended attributes be destroyed.
func (fs *filesystem) mayCloseEarly(h *handle) bool {
	n := h.node
	mayReopen := fs.shared || n.stored().UID == h.owner && !n.denied.Load()
	needsFence := len(n.locks) > 0 || len(fs.cell.leases.binding(n.authors())) > 0 // a Close would release the lock that it names
	return h.closesEarly && mayReopen && n.stored().Nlink > 0 && n.stored().Xattrs == 0 && !needsFence && n.scratch.IsLocal()
}

// saveAndClose sends a SetAttr as part of the handle's Close. It needs the work lock.
func (fs *filesystem) saveAndClose(h *handle, request meta.Request) (*meta.Reply, error) {
	request.Op = meta.OpClose
	request.Flags |= meta.AndSet
	reply, err := fs.through(h, request)
	if errors.Is(err, meta.OutcomeUnknown) {
		go closeHandle(h.session, h.node.inode, h.id)
	} else if err != nil {
		return nil, err // the handle is still open
	}
	h.closesEarly = false
	h.setID(h.session, 0)
	h.pause = &pause{handle: h, ended: make(chan struct{})}
	h.pause.timer = time.AfterFunc(pauseTime, func() { fs.lockAndResume(h) })
	h.pause.number = fs.pauses.add(h.pause)
	return reply, err
}

// resumeBefore ends some pauses, so that no change in a directory can destroy or shut away a file that is open on this mount.
// It passes over the other cells, which may be down, but for the files that are named in the root.
func (fs *filesystem) resumeBefore(directory uint64) {
	fs.resumeIf(func(h *handle) bool {
		return meta.CellOf(h.node.inode) == meta.CellOf(directory) || h.place.directory == directory
	})
}

// resumeBeforeSetAttr is for a directory whose new mode may shut the way to a file. A shared mount needs no way.
func (fs *filesystem) resumeBeforeSetAttr(directory uint64) {
	if directory == meta.Root && !fs.shared {
		fs.resumeIf(anyHandle)
	} else {
		fs.resumeBefore(directory)
	}
}

func (fs *filesystem) resumeIf(isAtRisk func(*handle) bool) {
	deadline := time.Now().Add(releaseTime)
	for _, p := range fs.pauses.all() {
		if !isAtRisk(p.handle) {
			continue
		}
		select {
		case <-p.ended:
		case <-time.After(time.Until(deadline)):
			fs.lockAndResume(p.handle)
		}
	}
}

func (fs *filesystem) lockAndResume(h *handle) {
	h.node.work.Lock()
	defer h.node.work.Unlock()
	fs.resume(h)
}

// resume opens a file again if it is in a pause. It needs the work lock. If
// that fails, the next request through the handle tries again, and reports why.
func (fs *filesystem) resume(h *handle) {
	if h.pause == nil {
		return
	}
	defer fs.endPause(h)
	_, err := fs.cell.inSession(func(session *client.Session) (*meta.Reply, error) {
		return nil, fs.ensureOpen(h, session)
	})
	if errors.Is(err, meta.NotFound) {
		// Another client removed it. Nobody can open it again, and the scratch copy has all of it.
		h.node.observeGone()
		h.setID(nil, 0)
	}
}

// endPause needs the work lock.
func (fs *filesystem) endPause(h *handle) {
	if h.pause == nil {
		return
	}
	h.pause.timer.Stop()
	fs.pauses.take(h.pause.number)
	close(h.pause.ended)
	h.pause = nil
}
