package mount

import (
	"errors"
	"slices"
	"time"

	"ledgerline/meta"
)

// This file is about the files that are still open, as far as the mount has heard, when it ends. Any unmount drops the releases
// that have not been sent. A forced one also cuts off those who are still writing, and nothing tells them from those who had finished.

// leavingTime is how long an unmount may take to leave the directory, once it has ended the connection.
const leavingTime = time.Second / 2

// unmounting is what the mount knows of how the connection ended.
type unmounting int

const (
	orderly unmounting = iota
	forced
	// unannounced may be either. Linux announces an orderly unmount only to a mount on a disk.
	unannounced
)

func (fs *filesystem) judgeUnmount() unmounting {
	switch {
	case fs.server.heardDestroy.Load():
		return orderly
	case fs.server.awaitsDestroy.Load(), fs.staysOnItsDirectory():
		return forced
	}
	return unannounced
}

// staysOnItsDirectory shows that a forced unmount has found the mount busy, with any file or directory.
func (fs *filesystem) staysOnItsDirectory() bool {
	for began := time.Now(); fs.isOnItsDirectory(); time.Sleep(releaseTime) {
		if time.Since(began) > leavingTime {
			return true
		}
	}
	return false
}

// releaseClosedFiles makes up for the dropped releases, once the kernel has ended the connection.
func (m *Mount) releaseClosedFiles() (err error) {
	open := m.fs.handles.drain()
	if len(open) == 0 {
		return nil
	}
	how := m.fs.judgeUnmount()
	var cutOff []*handle
	inUse := map[*node]bool{}
	for _, h := range open {
		h.released.Store(true)
		h.view.endWriting()
		if h.writes() && !m.fs.hadFinished(h, how) {
			cutOff = append(cutOff, h)
			inUse[h.node] = true
		}
	}
	if len(cutOff) > 0 {
		err = m.leaveUnfinished(cutOff)
	}
	for _, h := range open {
		if !inUse[h.node] {
			err = errors.Join(err, m.fs.release(h))
		}
	}
	return err
}

// hadFinished reports whether a writer whose release has not come may be released all the same. In doubt that must spoil nothing.
func (fs *filesystem) hadFinished(h *handle, how unmounting) bool {
	n := h.node
	switch {
	case how == forced, !h.mayBeClosed.Load():
		return false
	case how == orderly:
		return true
	case fs.isHeldByAnybody(n):
		return false
	}
	n.work.Lock()
	defer n.work.Unlock()
	if fs.isDeposit(n) {
		return !h.unreported.Load() && !h.progress.unfinished && !h.progress.staysOpen
	}
	return !h.unreported.Load() || n.stored().Digest == meta.Digest{} // no saved byte is replaced in a linker's new output
}

// leaveUnfinished saves nothing more for some writers, lets no vault lock their files, and returns the error that says so.
func (m *Mount) leaveUnfinished(open []*handle) error {
	err := m.errStillInUse()
	for _, h := range open {
		if h.unreported.Load() {
			err = errors.Join(err, m.fs.setAside(h))
		}
	}
	for _, h := range open {
		if h.writes() && m.fs.isDeposit(h.node) {
			m.fs.leaveAsPart(h)
		}
	}
	return err
}

// leaveAsPart is for a writer that was cut off, and may just have closed a copy of its descriptor.
func (fs *filesystem) leaveAsPart(h *handle) {
	h.node.work.Lock()
	defer h.node.work.Unlock()
	if h.progress.hasShare() {
		_ = fs.takeBackWhole(h) // the mount reports a loss either way
	}
}

// awaitMappersReleases comes before the mount's own unmount, which would drop those that are on their way.
func (fs *filesystem) awaitMappersReleases() {
	isAwaited := func(h *handle) bool { return !h.released.Load() }
	for began := time.Now(); slices.ContainsFunc(fs.unattendedHandles(), isAwaited) && time.Since(began) < leavingTime; {
		time.Sleep(releaseTime)
	}
}
