package mount

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/meta"
)

// This file is about what is written through a mapping after its descriptor was closed, as linkers do. No close follows, so the
// release saves it, and nobody waits for that. So a call that gives the file a name saves it first, a release whose save fails
// keeps trying, and a loss is told to the next call that relies on the file.

// firstRetry and longestRetry bound the rest between two tries of a release to save.
const firstRetry, longestRetry = time.Second / 4, 30 * time.Second

// losses has the failures that no caller could be told of.
type losses struct {
	// ofFiles has one for each inode, until an fsync, a rename or a link has reported it.
	ofFiles notes[uint64, error]
	mu      sync.Mutex
	// latest is there until a syncfs has reported it.
	latest error
}

func (l *losses) add(inode uint64, failure error) {
	l.ofFiles.put(inode, failure)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.latest = failure
}

func (l *losses) takeOf(inode uint64) error {
	failure, _ := l.ofFiles.take(inode)
	return failure
}

func (l *losses) takeLatest() (failure error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	failure, l.latest = l.latest, nil
	return failure
}

// unattendedHandles returns those through which a mapping may have written after a close, and that are not finished with.
func (fs *filesystem) unattendedHandles() (handles []*handle) {
	for key := range fs.closedMappers.Range {
		h := key.(*handle)
		if !h.released.Load() || h.unreported.Load() {
			handles = append(handles, h)
		}
	}
	return handles
}

// saveUnreported stores what mappings have written since the handle's last close or fsync.
func (fs *filesystem) saveUnreported(h *handle) error {
	if !h.unreported.Load() {
		return nil
	}
	fs.lockBetweenWrites(h.node)
	defer h.node.work.Unlock()
	return fs.commitUnreported(h)
}

// commitUnreported needs the work lock, as for commit. It returns an error only if the draft stays, and may yet be saved. A loss goes to the losses.
func (fs *filesystem) commitUnreported(h *handle) error {
	n := h.node
	if !h.unreported.Load() {
		return nil
	}
	err := h.failure
	if err == nil {
		h.closesEarly = false
		err = fs.commit(n, h)
	}
	if err != nil && h.failure == nil && err != syscall.ESTALE {
		return err
	}
	if err != nil {
		fs.losses.add(n.inode, err)
	}
	h.unreported.Store(false)
	return nil
}

// keepSaving tries saveUnreported again after a failure, until that succeeds or the mount ends.
func (fs *filesystem) keepSaving(h *handle, err error) error {
	for rest := firstRetry; err != nil && !isClosed(fs.ending); rest = min(2*rest, longestRetry) {
		fs.Log.Error("what was written through a mapping of a closed file is not saved yet, and will be tried again", "inode", h.node.inode, "error", err)
		select {
		case <-fs.ending:
		case <-time.After(rest):
		}
		err = fs.saveUnreported(h)
	}
	return err
}

// finishRetries has each release that keeps trying make its last try, and returns their failures.
func (fs *filesystem) finishRetries() (err error) {
	fs.finishReleases()
	retries := fs.retries.all()
	close(fs.ending)
	for _, outcome := range retries {
		err = errors.Join(err, <-*outcome)
	}
	if err != nil {
		return fmt.Errorf("what was written through mappings of closed files is lost: %w", err)
	}
	return nil
}

// saveBeforeRename comes before a rename of what is at some place into a directory.
func (fs *filesystem) saveBeforeRename(header *fuse.InHeader, p place, into uint64) error {
	if len(fs.unattendedHandles()) == 0 && fs.losses.ofFiles.isEmpty() {
		return nil
	}
	reply, err := fs.ask(header, meta.Request{Op: meta.OpStat, At: p.directory, Path: p.name})
	if err != nil {
		return err
	}
	found, _ := fs.foundViews.take(witness{header.Pid, reply.Attr.Inode})
	return fs.saveBeforeNaming(reply.Attr.Inode, found, into)
}

// noteFoundView is for a thread's lookup. A rename does not say which view it has locked, but has just looked that up unless the kernel keeps names.
func (fs *filesystem) noteFoundView(v *view, thread uint32) {
	if thread != 0 && fs.Cache == 0 && len(v.node.viewsWith(mayMap)) > 0 {
		fs.foundViews.put(witness{thread, v.node.inode}, v.id)
	}
}

// noteNaming is for a call that gives a node a name in a directory. It has locked the view with some ID, or else an unknown one.
func (n *node) noteNaming(locked, directory uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !slices.Contains(n.namedIn, directory) {
		n.namedIn = append(n.namedIn, directory)
	}
	for _, v := range n.views {
		if v.id == locked || len(n.views) == 1 {
			v.endWritingLocked()
		}
	}
}

// mayBeWithin reports whether a handle's file was opened beneath a directory, or has been given a name there.
func (fs *filesystem) mayBeWithin(h *handle, top uint64) bool {
	h.node.mu.Lock()
	directories := append([]uint64{h.place.directory}, h.node.namedIn...)
	h.node.mu.Unlock()
	return slices.ContainsFunc(directories, func(directory uint64) bool { return fs.tree.isWithin(directory, top) })
}

// saveBeforeNaming keeps a new name from showing a file without what was written through its mappings, or a directory with such a file.
// Locked and into are as for noteNaming.
func (fs *filesystem) saveBeforeNaming(inode, locked, into uint64) error {
	for _, h := range fs.unattendedHandles() {
		if h.node.inode == inode {
			h.node.noteNaming(locked, into)
		} else if !fs.mayBeWithin(h, inode) {
			continue
		}
		err := fs.saveMappedWrites(h)
		if err == nil {
			err = fs.losses.takeOf(h.node.inode)
		}
		if err != nil {
			return finalError(err)
		}
	}
	return finalError(fs.losses.takeOf(inode))
}

// saveBeforeUnlock comes before some locks are given up, which may have guarded other files that their user has mapped and closed.
// Only the process that opened such a file is told of a failure. Its own unlock drops the changes, since it can make them again.
// Otherwise nobody could, so the locks that are known to guard them last until they are saved. No work lock may be held.
func (fs *filesystem) saveBeforeUnlock(ending locks, byClose bool) (failure error) {
	for _, h := range fs.unattendedHandles() {
		guards := ending.matching(func(l lock) bool {
			return l.mode == meta.Exclusive && l.handle.node != h.node && (l.user == nil || l.user.UID == h.user.UID)
		})
		if len(guards) == 0 || !h.unreported.Load() {
			continue
		}
		fs.collectMappedWrites(h.node)
		err := fs.saveUnreported(h)
		isOwn := func(l lock) bool { return h.isOfProcess(l.pid) }
		if err != nil && guards.any(isOwn) {
			failure = fmt.Errorf("a lock was given up before inode %d was saved: %v", h.node.inode, err)
		}
		isInUse := err != nil && fs.isHeldByAnybody(h.node)
		switch {
		case err == nil, isInUse && !h.released.Load(): // what is still open or mapped is its writer's to save
		case guards.any(isOwn) && !byClose && !isInUse:
			fs.dropUnreported(h, failure)
		default:
			for _, l := range guards.matching(func(l lock) bool { return isOwn(l) || h.since > l.since }) {
				l.lease.unsaved.Store(h, nil)
			}
		}
		fs.updateKernel(h.node)
	}
	return failure
}

// saveGuarded tries for the handles that no release is trying for. The mount has not found their mappings, which may never end.
func (fs *filesystem) saveGuarded(l *lease) {
	for key := range l.unsaved.Range {
		if h := key.(*handle); !h.released.Load() {
			_ = fs.saveUnreported(h) // the lease then stays
			fs.updateKernel(h.node)
		}
	}
}

// guardsUnsaved reports whether a release is still trying to save what was written under a lease.
func (l *lease) guardsUnsaved() bool {
	for key := range l.unsaved.Range {
		if key.(*handle).unreported.Load() {
			return !l.isLost()
		}
	}
	return false
}

// releaseOnceSaved is for a lease whose lock has been given up. It keeps only other machines out, since this one shows the unsaved changes.
func (fs *filesystem) releaseOnceSaved(l *lease) {
	fs.Log.Warn("other machines get no lock that was given up here until what was written under it through a mapping is saved")
	for rest, tried := firstRetry, time.Now(); l.guardsUnsaved(); {
		select {
		case <-fs.ending:
			return // it ends with the session, after the last try
		case <-time.After(longestPoll):
		}
		if time.Since(tried) > rest {
			fs.saveGuarded(l)
			rest, tried = min(2*rest, longestRetry), time.Now()
		}
	}
	if fs.releaseLease(l) {
		fs.forgetLostLeases()
	}
}

// dropUnreported keeps what mappings have written from being saved later.
func (fs *filesystem) dropUnreported(h *handle, why error) {
	h.node.work.Lock()
	defer h.node.work.Unlock()
	if h.unreported.Load() && h.node.draft != nil {
		_ = fs.abandon(h.node, why) // the failure is its writers'
	}
}

// finalError is for a call by name, which the kernel would make again after ESTALE.
func finalError(err error) error {
	if err == syscall.ESTALE {
		return syscall.EIO
	}
	return err
}

// saveMappedWrites is for a call that may have locked the inode.
func (fs *filesystem) saveMappedWrites(h *handle) error {
	n := h.node
	err := fs.lockUnlessStuck(n)
	if err != nil {
		return err
	}
	n.work.Unlock() // no write can be waiting for the caller now, and so no page
	for _, v := range n.viewsWith(mayMap) {
		fs.dropPages(v)
	}
	if !awaitsWrittenPages(kernelRelease) {
		h.view.awaitLastPage(h.released.Load) // the release comes after the last
	}
	err = fs.lockUnlessStuck(n)
	if err != nil {
		return err
	}
	defer n.work.Unlock()
	defer func() { go fs.updateKernel(n) }()
	return fs.commitUnreported(h)
}
