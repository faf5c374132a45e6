package mount

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"

	"ledgerline/meta"
)

const (
	// maxClimbChecks bounds the reads that one request waits for at once.
	maxClimbChecks = 64
	// retryTime is ample for the kernel to repeat a call that it was refused.
	retryTime = 20 * time.Millisecond
	// showTime is how long a request waits for the kernel to be shown a move that does not mislead it.
	showTime = 100 * time.Millisecond
)

// parentGuard serves a mount on which the kernel checks no rights, and so sends no request before it follows "..".
// The first request comes afterwards, and is about a directory that ".." may no longer lead to.
//
// A path may begin at any directory that the kernel knows. If the kernel has the request's directory above one of those
// where the cell has another, the guard shows the kernel the move and answers ESTALE. The kernel then walks the path again.
type parentGuard struct {
	*filesystem
	// refused has a place for each thread whose latest request was a lookup that met a move.
	// Callers outside the mount's PID namespace all have the number 0, so their key is the place itself.
	refused notes[any, place]
	// renaming is shared by the mount's own renames, during which the tree lags behind the cell.
	renaming sync.RWMutex
	// givingUp has a channel for each directory that giveUp is working on, and spoiling the directory for each thread in spoil.
	givingUp, spoiling sync.Map
}

func newParentGuard(fs *filesystem) *parentGuard {
	return &parentGuard{filesystem: fs}
}

// move is a directory that the kernel may have elsewhere than under its parent.
type move struct {
	climb
	// parent is 0 for a lost directory.
	parent uint64
	// misleads says that the way up from it leads the kernel to the request's directory, and the cell to another.
	misleads bool
}

// beginCheck returns a function that fails with ESTALE if the request may be about the wrong directory.
// The check runs meanwhile, so that its read can travel with the request's own.
func (g *parentGuard) beginCheck(header *fuse.InHeader) (wait func() error) {
	n, thread := g.nodes.get(header.NodeId), header.Pid
	g.refused.take(thread)
	if isApart(thread) {
		g.raiseBarrier(header.Unique)
	}
	if n.stored().Type != meta.TypeDirectory || thread != 0 && thread == g.walker.Load() || isApart(thread) {
		return func() error { return nil }
	}
	request := header.Unique
	var check errgroup.Group
	check.Go(func() error {
		err := g.check(n.inode)
		// This comes last, since the check misses a move that is followed meanwhile.
		if g.tree.stragglers.includes(thread, n.inode, request) {
			return syscall.ESTALE
		}
		return err
	})
	return check.Wait
}

func (g *parentGuard) raiseBarrier(request uint64) {
	for seen := g.barrier.Load(); seen < request; seen = g.barrier.Load() {
		g.barrier.CompareAndSwap(seen, request)
	}
}

func (g *parentGuard) check(directory uint64) error {
	var reads errgroup.Group
	for _, cell := range g.tree.cellsBeneath(directory) {
		reads.Go(func() error { return g.moves.catchUp(cell) })
	}
	err := reads.Wait()
	if err != nil {
		return err
	}
	moves, err := g.findMoves(directory)
	if len(moves) > 0 && err == nil {
		g.renaming.Lock()
		moves, err = g.findMoves(directory)
		g.renaming.Unlock()
	}
	if err != nil {
		return err
	}
	return g.showAll(moves)
}

// findMoves checks the suspects beneath a directory, and clears those that are where the kernel has them.
func (g *parentGuard) findMoves(directory uint64) (moves []move, err error) {
	var mu sync.Mutex
	var checks errgroup.Group
	checks.SetLimit(maxClimbChecks)
	for _, c := range g.tree.climbsTo(directory) {
		checks.Go(func() error {
			m, err := g.checkClimb(directory, c)
			if m != nil {
				mu.Lock()
				defer mu.Unlock()
				moves = append(moves, *m)
			}
			return err
		})
	}
	err = checks.Wait()
	return moves, err
}

// checkClimb returns nil if there is nothing to show or to refuse.
func (g *parentGuard) checkClimb(directory uint64, c climb) (*move, error) {
	reply, err := g.cell.do(&meta.Request{Op: meta.OpStat, At: c.from})
	if err == nil && reply.Attr.Nlink == 0 {
		err = meta.NotFound
	}
	if err != nil {
		return g.checkFailedClimb(c, err)
	}
	parent := reply.Attr.Parent
	if !g.tree.mayDiffer(c.from, parent) {
		g.tree.clear(c)
		return nil, nil
	}
	reply, err = g.cell.do(&meta.Request{Op: meta.OpStat, At: c.from, Path: strings.Repeat("/..", c.steps)[1:]})
	if err != nil {
		return g.checkFailedClimb(c, err)
	}
	return &move{c, parent, reply.Attr.Inode != directory}, nil
}

// checkFailedClimb is checkClimb for a way up that the cell did not follow.
func (g *parentGuard) checkFailedClimb(c climb, err error) (*move, error) {
	var code meta.Code
	switch {
	case !errors.As(err, &code) || errnos[code] == 0: // it says nothing of the directory
		return nil, err
	case g.tree.isListed(c.from):
		return &move{climb: c, misleads: true}, nil
	case code == meta.NotFound:
		g.tree.clear(c)
	}
	return nil, nil
}

// showAll also shows the moves that do not mislead this request. They would be checked at every other, and refuse the next in the old parent.
func (g *parentGuard) showAll(moves []move) error {
	var needed, others sync.WaitGroup
	for _, m := range moves {
		if m.misleads {
			needed.Go(func() { g.show(m) })
		} else {
			others.Go(func() { g.show(m) })
		}
	}
	needed.Wait()
	if slices.ContainsFunc(moves, func(m move) bool { return m.misleads }) {
		return syscall.ESTALE
	}
	if len(moves) > 0 {
		// The walk may need a lock that this caller holds.
		ctx, ended := context.WithTimeout(context.Background(), showTime)
		go func() {
			others.Wait()
			ended()
		}()
		<-ctx.Done()
	}
	return nil
}

// show has the kernel find a directory's new place.
func (g *parentGuard) show(m move) {
	if m.parent == 0 {
		g.giveUp(m.climb)
		return
	}
	isNeeded := func() bool { return g.tree.mayDiffer(m.from, m.parent) }
	g.showPlace(m.from, isNeeded)
	if isNeeded() {
		// A call that changes the old parent has it locked, and until it ends the kernel can move nothing out.
		time.AfterFunc(retryTime, func() { g.showPlace(m.from, isNeeded) })
	}
}

func (g *parentGuard) Rename(cancel <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	g.renaming.RLock()
	defer g.renaming.RUnlock()
	return g.filesystem.Rename(cancel, in, from, to)
}

// Lookup refuses twice. If the kernel was only confirming a name, it takes a refusal
// to mean that the name has changed, and looks it up in the same directory.
func (g *parentGuard) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if g.enterSpoiler(header, out) {
		return fuse.OK
	}
	sought := place{header.NodeId, name}
	var caller any = header.Pid
	if header.Pid == 0 {
		caller = sought
	}
	last, wasRefused := g.refused.take(caller)
	if wasRefused && last == sought {
		return g.status(syscall.ESTALE)
	}
	wait := g.beginCheck(header)
	return g.lookUp(header, name, out, func() error {
		err := wait()
		if err == syscall.ESTALE {
			g.refused.put(caller, sought)
		}
		return err
	})
}

// guard answers a request unless its check fails. The methods below are all that a path which ends in ".." can lead to.
func (g *parentGuard) guard(header *fuse.InHeader, answer func() fuse.Status) fuse.Status {
	err := g.beginCheck(header)()
	if err != nil {
		return g.status(err)
	}
	return answer()
}

func (g *parentGuard) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	wait := g.beginCheck(&in.InHeader)
	status := g.filesystem.GetAttr(cancel, in, out)
	err := wait()
	if err != nil {
		return g.status(err)
	}
	return status
}

func (g *parentGuard) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return g.guard(&in.InHeader, func() fuse.Status { return g.filesystem.SetAttr(cancel, in, out) })
}

func (g *parentGuard) Access(cancel <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	return g.guard(&in.InHeader, func() fuse.Status { return g.filesystem.Access(cancel, in) })
}

func (g *parentGuard) OpenDir(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return g.guard(&in.InHeader, func() fuse.Status { return g.filesystem.OpenDir(cancel, in, out) })
}

func (g *parentGuard) StatFs(cancel <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return g.guard(header, func() fuse.Status { return g.filesystem.StatFs(cancel, header, out) })
}

func (g *parentGuard) SetXAttr(cancel <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return g.guard(&in.InHeader, func() fuse.Status { return g.filesystem.SetXAttr(cancel, in, name, value) })
}

func (g *parentGuard) RemoveXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return g.guard(header, func() fuse.Status { return g.filesystem.RemoveXAttr(cancel, header, name) })
}

func (g *parentGuard) GetXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string, buffer []byte) (size uint32, status fuse.Status) {
	status = g.guard(header, func() fuse.Status {
		size, status = g.filesystem.GetXAttr(cancel, header, name, buffer)
		return status
	})
	return size, status
}

func (g *parentGuard) ListXAttr(cancel <-chan struct{}, header *fuse.InHeader, buffer []byte) (size uint32, status fuse.Status) {
	status = g.guard(header, func() fuse.Status {
		size, status = g.filesystem.ListXAttr(cancel, header, buffer)
		return status
	})
	return size, status
}
