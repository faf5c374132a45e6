package mount

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// This file is about the files that are still open, as far as the mount has heard, when the kernel ends the connection.
// Any unmount drops the releases that have not been sent. A forced one also cuts off those who are still writing.

// leavingTime is how long an unmount may take to leave the directory, once it has ended the connection.
const leavingTime = time.Second / 2

// releaseClosedFiles makes up for the dropped releases. A file that may be unfinished is left as by a mount that dies.
func (m *Mount) releaseClosedFiles() (err error) {
	open := m.fs.handles.drain()
	held := map[*handle]bool{}
	for _, h := range open {
		held[h] = h.writes() && m.fs.holdsForWriting(cmp.Or(h.process, h.writingOpener), h.node) // first, since the cut may end that process
	}
	isBusy := len(open) > 0 && m.fs.staysOnItsDirectory()
	isForced := isBusy || m.fs.server.awaitsDestroy.Load()
	inUse := map[*node]bool{}
	for _, h := range open {
		h.released.Store(true)
		h.view.endWriting()
		held[h] = held[h] || h.writes() && (!h.mayBeClosed.Load() || m.fs.isHeldByAnybody(h.node) || h.mayHaveDiedOfAbort(isForced))
		// Only mappings write after the last close. So on a busy mount no other file has anything left that is worth the risk of a hidden holder.
		mayBeHeld := h.writes() && isBusy && (h.process == 0 || !h.unreported.Load())
		if held[h] || mayBeHeld {
			inUse[h.node] = true
			err = m.errStillInUse()
		}
	}
	if isForced || !m.fs.server.heardDestroy.Load() {
		err = errors.Join(err, m.fs.keepFormerContents(open, inUse))
	}
	for _, h := range open {
		if held[h] {
			m.fs.leaveAsPart(h)
		} else if !inUse[h.node] {
			err = errors.Join(err, m.fs.release(h))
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

// staysOnItsDirectory shows that a forced unmount has found the mount busy, with any file or directory.
func (fs *filesystem) staysOnItsDirectory() bool {
	for began := time.Now(); fs.isOnItsDirectory(); time.Sleep(releaseTime) {
		if time.Since(began) > leavingTime {
			return true
		}
	}
	return false
}

// isHeldByAnybody also finds a child that has inherited a descriptor or a mapping.
func (fs *filesystem) isHeldByAnybody(n *node) bool {
	return anyProcess(func(process uint32) bool { return fs.holdsForWriting(process, n) })
}

// watchMappers follows a write through a mapping. Whoever has faulted a page in may be a child of the opener. It needs the work lock.
func (h *handle) watchMappers() {
	if h.mappers == nil {
		h.mappers = []*watchedProcess{watchProcess(h.process), watchProcess(processOf(fuse.Caller{Pid: h.reader.Load()}))}
	}
}

// forgetMappers needs the work lock.
func (h *handle) forgetMappers() {
	for _, p := range h.mappers {
		p.forget()
	}
	h.mappers = nil
}

// mayHaveDiedOfAbort reports whether a mapping may have ended only because its next fault gave SIGBUS. A program may catch that and exit.
// After an unmount that is known to be forced, it takes proof that nobody who could have had the mapping has ended.
func (h *handle) mayHaveDiedOfAbort(isForced bool) bool {
	h.node.work.Lock()
	defer h.node.work.Unlock()
	if !h.unreported.Load() {
		return false
	}
	hasEnded := func(p *watchedProcess) bool { return p.wasKilled() || isForced && p.isGone() }
	return slices.ContainsFunc(h.mappers, hasEnded) || isForced && !h.heirs.areAllAlive()
}

// holdsForWriting reports whether a process has a descriptor or a mapping through which it can write a file.
func (fs *filesystem) holdsForWriting(process uint32, n *node) bool {
	writes := func(descriptor uint64) bool {
		return hasMode(process, descriptor, 0o200) || hasMode(process, descriptor, 0o600)
	}
	return slices.ContainsFunc(fs.mappingsIn(process, n), isSharedForWriting) || slices.ContainsFunc(fs.descriptorsIn(process, n), writes)
}

func isSharedForWriting(permissions string) bool {
	return permissions[1] == 'w' && permissions[3] == 's'
}
