package mount

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/meta"
)

const (
	// longestPoll bounds the rest between two tries for a lock. The cell keeps no queue.
	longestPoll = 100 * time.Millisecond
	// closingTime is how long an flock that may not wait tries all the same. The
	// kernel tells a mount of a last close only after that call has returned.
	closingTime = 100 * time.Millisecond
)

var (
	lockModes = map[uint32]meta.LeaseMode{syscall.F_UNLCK: unlocked, syscall.F_RDLCK: meta.Shared, syscall.F_WRLCK: meta.Exclusive}
	lockTypes = map[meta.LeaseMode]uint32{unlocked: syscall.F_UNLCK, meta.Shared: syscall.F_RDLCK, meta.Exclusive: syscall.F_WRLCK}
)

func (fs *filesystem) lockOf(in *fuse.LkIn) lock {
	request := lock{
		owner: lockOwner{meta.Fcntl, in.Owner}, span: span{in.Lk.Start, in.Lk.End + 1},
		mode: lockModes[in.Lk.Typ], pid: in.Lk.Pid, user: fs.as(in.Caller), handle: fs.handles.get(in.Fh),
	}
	if in.LkFlags&fuse.LK_FLOCK != 0 {
		request.owner.space = meta.Flock
	} else if request.mode != unlocked {
		request.ofDescription = !callOf(in.Pid).locksForProcess()
	}
	return request
}

// GetLk shows a lock of another machine with the process number 0.
func (fs *filesystem) GetLk(_ <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	request := fs.lockOf(in)
	var found lock
	err := fs.outlastClosing(request, func() (err error) {
		found, err = fs.findRival(request)
		if found.mode != unlocked {
			return meta.Conflict
		}
		return err
	})
	if found.mode != unlocked {
		err = nil
	}
	out.Lk = fuse.FileLock{Start: found.start, End: found.end - 1, Typ: lockTypes[found.mode], Pid: found.pid}
	return fs.lockStatus(err)
}

// findRival returns a lock that is in the way of a request, or one whose mode is unlocked.
func (fs *filesystem) findRival(request lock) (lock, error) {
	n := request.handle.node
	n.work.Lock()
	defer n.work.Unlock()
	rivals := n.locks.against(request)
	if len(rivals) > 0 {
		return rivals[0], nil
	}
	if request.mode == unlocked {
		return request, nil
	}
	return fs.findRivalElsewhere(request)
}

// findRivalElsewhere needs the work lock.
func (fs *filesystem) findRivalElsewhere(request lock) (lock, error) {
	reply, err := fs.through(request.handle, lockRequest(meta.OpGetLease, request))
	if fs.livesOnlyHere(request.handle, err) {
		return lock{}, nil
	}
	if err != nil {
		return lock{}, err
	}
	found := lock{mode: reply.Lease.Mode, span: span{reply.Range.Start, endOfFile}}
	if reply.Range.Length != 0 && found.start+reply.Range.Length < endOfLocks {
		found.end = found.start + reply.Range.Length
	}
	return found, nil
}

func (fs *filesystem) SetLk(_ <-chan struct{}, in *fuse.LkIn) fuse.Status {
	request := fs.lockOf(in)
	request.handle.view.endWritingBy(in.Pid)
	if request.owner.space == meta.Fcntl {
		return fs.lockStatus(fs.outlastClosing(request, func() error { return fs.setLock(request) }))
	}
	expired := make(chan struct{})
	timer := time.AfterFunc(closingTime, func() { close(expired) })
	defer timer.Stop()
	return fs.lockStatus(fs.awaitLock(request, expired))
}

// SetLkw is the one call that a signal interrupts. Between two tries it has had no effect.
func (fs *filesystem) SetLkw(interrupted <-chan struct{}, in *fuse.LkIn) fuse.Status {
	request := fs.lockOf(in)
	request.handle.view.endWritingBy(in.Pid)
	err := fs.awaitLock(request, interrupted)
	if errors.Is(err, meta.Conflict) {
		return fuse.EINTR
	}
	return fs.lockStatus(err)
}

// awaitLock fails with meta.Conflict if the lock is still not to be had once stop is closed.
func (fs *filesystem) awaitLock(request lock, stop <-chan struct{}) error {
	for rest := 2 * time.Millisecond; ; rest = min(2*rest, longestPoll) {
		err := fs.setLock(request)
		if !errors.Is(err, meta.Conflict) {
			return err
		}
		if request.owner.space == meta.Flock {
			// As on Linux. Two that share an flock would otherwise wait for each other for ever.
			failure := fs.unlockAll(request.handle, request.owner)
			if failure != nil {
				return failure
			}
		}
		select {
		case <-stop:
			return err
		case <-time.After(rand.N(rest)):
		}
	}
}

// lockStatus keeps EAGAIN for a lock that somebody else holds.
func (fs *filesystem) lockStatus(err error) fuse.Status {
	switch {
	case errors.Is(err, meta.Conflict):
		return fuse.EAGAIN
	case errors.Is(err, meta.Invalid), errors.Is(err, meta.NoSpace), errors.Is(err, meta.OutcomeUnknown), isRefusal(err):
		fs.Log.Error("the cell gave no lock", "error", err)
		return fuse.Status(syscall.ENOLCK)
	}
	return fs.status(staleIfGone(err))
}

// unlockAll gives up all that an owner holds on a handle's file.
func (fs *filesystem) unlockAll(h *handle, owner lockOwner) error {
	if len(h.node.heldLocks().of(owner)) == 0 {
		return nil
	}
	return fs.setLock(lock{owner: owner, span: span{0, endOfFile}, mode: unlocked, handle: h, byClose: true})
}

// setLock makes one try to take, change or give up a lock.
func (fs *filesystem) setLock(request lock) error {
	n := request.handle.node
	weakened := n.heldLocks().weakenedBy(request)
	fs.cell.awaitAttempts(weakened, false)
	saves := weakened.any(lock.guardsWrites)
	var unsaved error
	if saves {
		unsaved = fs.saveBeforeUnlock(weakened, request.byClose)
		fs.collectMappedWrites(n)
	}
	if unsaved != nil && request.mode != unlocked {
		return unsaved
	}
	fs.lockToSaveIf(n, saves)
	held := n.locks.of(request.owner)
	err := fs.changeLocks(n, request)
	n.work.Unlock()
	if err != nil {
		fs.forgetLostLeases()
	}
	if err != nil || request.mode == unlocked {
		fs.updateKernel(n)
		return cmp.Or(err, unsaved)
	}
	err = fs.updateKernelForLock(request.handle, request.pid)
	if err != nil {
		fs.takeBack(request, held)
		return err
	}
	fs.expireAttributes(request.handle.view)
	return nil
}

// takeBack gives up a lock whose call fails after all, unless it has taken the place of one that its owner held, and still relies on.
func (fs *filesystem) takeBack(request lock, held locks) {
	if !held.any(func(l lock) bool { return l.overlaps(request.span) }) {
		request.mode = unlocked
		_ = fs.setLock(request) // an unlock takes effect even if it fails
	}
}

// changeLocks saves the file before a lock is given up, and refreshes it once
// one is taken. An unlock takes effect even if it returns an error.
func (fs *filesystem) changeLocks(n *node, request lock) error {
	held := n.locks
	if request.mode != unlocked && held.of(request.owner).anyLost() {
		return errLockLost
	}
	if failure := request.handle.failure; request.mode == meta.Exclusive && (failure == syscall.ESTALE || errors.Is(failure, errInDoubt)) {
		return failure // nothing that it writes will be saved, and a mapping's program checks no other result
	}
	if len(held.against(request)) > 0 {
		return meta.Conflict
	}
	if !held.any(func(l lock) bool { return l.handle == request.handle }) {
		request.handle.dropped = nil
	}
	weakened := held.weakenedBy(request)
	unsaved := fs.saveUnder(n, weakened)
	for _, l := range weakened {
		unsaved = cmp.Or(unsaved, l.handle.dropped)
	}
	if unsaved != nil && request.mode != unlocked {
		return unsaved
	}
	request.since = fs.cell.attempts.latest()
	for _, l := range held.of(request.owner) {
		request.since = min(request.since, l.since)
	}
	next := held.after(request)
	err := fs.giveLeases(next, held)
	if err == nil && request.mode != unlocked && request.handle.session != nil {
		err = fs.refresh(n)
		if err == nil {
			fs.followEverywhere(request)
			err = fs.catchUp(n)
		}
	}
	if err != nil {
		fs.releaseUnused(next, held)
		return err
	}
	n.setLocks(next)
	if request.mode != unlocked {
		// The locks that this one takes the place of may have been another handle's.
		for _, l := range held.of(request.owner).matching(func(l lock) bool { return l.overlaps(request.span) }) {
			request.handle.dropped = cmp.Or(request.handle.dropped, l.handle.dropped)
		}
	}
	lost := fs.releaseUnused(held, next)
	if lost || next.of(request.owner).anyLost() {
		return cmp.Or(unsaved, errLockLost)
	}
	return unsaved
}

// giveLeases gives a lease to each lock that lacks one. What remains of a
// lock keeps the wider lease of that, if it cannot have one of its own.
func (fs *filesystem) giveLeases(next, held locks) error {
	for i, l := range next {
		if l.lease != nil {
			continue
		}
		taken, err := fs.acquireBeside(held.of(l.owner), l)
		if err != nil {
			taken = held.leaseCovering(l)
		}
		if taken == nil {
			return err
		}
		next[i].lease = taken
	}
	return nil
}

// acquireBeside takes no lease for an owner who has lost one, since that would hide that there was a gap.
func (fs *filesystem) acquireBeside(own locks, l lock) (*lease, error) {
	if own.anyLost() {
		return nil, errLockLost
	}
	taken, err := fs.acquire(l)
	if err == nil && own.anyLost() {
		fs.releaseUnused(locks{{lease: taken}}, nil)
		return nil, errLockLost
	}
	return taken, err
}

// saveUnder saves the file before some locks are given up. A writer's lock leaves no draft that could
// be saved later, outside the lock that it was written under. A reader has no right to drop one.
func (fs *filesystem) saveUnder(n *node, ending locks) error {
	byWriter := ending.any(func(l lock) bool { return l.handle.writes() })
	if !ending.any(lock.guardsWrites) {
		return nil
	}
	err := fs.commit(n, nil)
	if err != nil && n.draft != nil && byWriter {
		return fs.abandon(n, fmt.Errorf("they could not be saved before a lock was given up: %v", err))
	}
	return err
}

// unlockHandle gives up the locks that were taken through a handle that is now closed.
func (fs *filesystem) unlockHandle(h *handle) error {
	n := h.node
	isOwn := func(l lock) bool { return l.handle == h }
	own := n.heldLocks().matching(isOwn)
	if len(own) == 0 {
		return nil
	}
	fs.cell.awaitAttempts(own, true)
	if own.any(lock.guardsWrites) {
		_ = fs.saveBeforeUnlock(own, true) // nobody waits for a release, and that file's own keeps trying
		fs.collectMappedWrites(n)
	}
	defer fs.forgetLostLeases()
	fs.lockToSaveIf(n, own.any(lock.guardsWrites))
	defer n.work.Unlock()
	unsaved := fs.saveUnder(n, own)
	held := n.locks
	n.setLocks(held.matching(func(l lock) bool { return !isOwn(l) }))
	if fs.releaseUnused(held, n.locks) {
		return cmp.Or(unsaved, errLockLost)
	}
	return unsaved
}
