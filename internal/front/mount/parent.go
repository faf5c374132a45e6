package mount

import (
	"context"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"ledgerline/meta"
)

// This file is about a directory that another client has moved. The kernel follows ".." in its own tree without
// asking, and moves a directory there only when it finds it under its new name. But since it checks the
// caller's rights, it first asks for the directory's attributes. That answer waits until the new name has been looked up.

// moveTime bounds that wait, since the caller may hold a lock of the kernel's that the lookup needs.
const moveTime = 5 * time.Second

// retryTime is the rest between two walks.
const retryTime = 20 * time.Millisecond

// walk is a script that enters each of its arguments in turn, once its input has ended. It only looks up the last, whose mode may keep it out.
const walk = `read -r go; while [ $# -gt 1 ]; do cd -P -- "$1" || exit; shift; done; test -d "$1"`

// hasMoved reports whether the kernel may have a directory under another parent than it has now.
func (fs *filesystem) hasMoved(n *node) bool {
	attr := n.stored()
	return attr.Nlink > 0 && fs.tree.mayDiffer(n.inode, attr.Parent)
}

// vouchForParent follows a read of a node's attributes. It fails if the kernel, once it has those, could take a wrong "..".
func (fs *filesystem) vouchForParent(n *node, suspicion uint64, caller uint32) error {
	attr := n.stored()
	switch {
	case attr.Type != meta.TypeDirectory:
		return nil
	case fs.isWalker(caller):
		return nil // the walk must not wait for itself
	case fs.hasMoved(n):
		return fs.followMove(n)
	case attr.Nlink > 0:
		fs.tree.clear(n.inode, suspicion)
		return nil
	}
	err := fs.moves.catchUp(meta.CellOf(n.inode))
	if err == nil && fs.tree.mayBeLost(n.inode) {
		return syscall.ESTALE
	}
	return err
}

// unshownMove is a directory that the kernel may still have at a former place.
type unshownMove struct {
	directory uint64
	from      place
}

// expectRetry comes before a lookup gives the kernel an inode. If that is a directory whose old parent some call
// has locked, the kernel cannot move it. It fails the lookup itself, and walks the path only once more.
func (fs *filesystem) expectRetry(inode uint64, p place, thread uint32) {
	if fs.tree.mayDiffer(inode, p.directory) && !fs.isWalker(thread) {
		fs.unshownMoves.put(witness{thread, p.directory}, unshownMove{inode, fs.tree.placeOf(inode)})
	}
}

// finishMoveInto holds that second walk up at the new parent, until the kernel has been shown the move.
// Any other move would fail the call, and /proc may not tell where that is going, so the kernel is shown them all.
func (fs *filesystem) finishMoveInto(parent uint64, thread uint32) {
	move, found := fs.unshownMoves.take(witness{thread, parent})
	if !found {
		return
	}
	n := fs.nodes.get(move.directory)
	if n == nil || !fs.hasMoved(n) {
		return
	}
	_ = fs.moves.catchUp(meta.CellOf(move.directory)) // at worst the kernel fails the call itself
	others := fs.inOrderOfNeed(fs.tree.suspectsIn(meta.CellOf(move.directory)), thread)
	deadline := time.Now().Add(moveTime)
	for left := append([]unshownMove{move}, others...); ; time.Sleep(retryTime) {
		left = slices.DeleteFunc(left, func(move unshownMove) bool { return time.Now().After(deadline) || fs.showMove(move) })
		if len(left) == 0 || fs.Cache > 0 || !fs.isOnItsDirectory() {
			return
		}
	}
}

// inOrderOfNeed begins with the moves that a thread's call will meet, since there may be no time for all. A walk of its paths finds those.
func (fs *filesystem) inOrderOfNeed(moves []unshownMove, thread uint32) []unshownMove {
	if len(moves) <= fewMoves {
		return moves
	}
	for _, path := range callOf(thread).paths() {
		fs.inWalkersTurn(func(ctx context.Context) { _ = fs.runWalker(ctx, []string{path}) }) // it need not end at a directory
	}
	var met, rest []unshownMove
	for _, move := range moves {
		if n := fs.nodes.get(move.directory); n != nil && fs.hasMoved(n) {
			met = append(met, move)
		} else {
			rest = append(rest, move)
		}
	}
	return append(met, rest...)
}

// showMove makes one try for a directory that may have moved, and reports whether no other is needed or of any use.
func (fs *filesystem) showMove(move unshownMove) bool {
	n, suspicion := fs.nodes.get(move.directory), fs.tree.suspicionOf(move.directory)
	if n == nil || n.stored().Nlink == 0 || fs.refresh(n) != nil || n.stored().Nlink == 0 {
		return true
	}
	isShown := !fs.hasMoved(n) || fs.showPlace(n)
	if !isShown {
		// The old parent may never be free. But once the kernel finds the old name gone, it forgets a directory that is not in use.
		fs.walkTo(move.from.directory, move.from.name, func() bool { return true })
		isShown = fs.showPlace(n)
	}
	if isShown {
		fs.tree.clear(n.inode, suspicion)
	}
	return isShown
}

func (fs *filesystem) isWalker(thread uint32) bool { return thread != 0 && thread == fs.walker.Load() }

// followMove tries again and again, since a walk fails while a call has the old parent locked, or if it meets another move.
func (fs *filesystem) followMove(n *node) error {
	deadline := time.Now().Add(moveTime)
	for !fs.showPlace(n) {
		if !fs.isOnItsDirectory() || time.Now().After(deadline) {
			return syscall.ESTALE
		}
		if fs.Cache > 0 {
			return nil // the names that the kernel may reuse can hide the new place for that long
		}
		time.Sleep(retryTime)
		err := fs.refresh(n)
		if err != nil {
			return err
		}
	}
	return nil
}

// showPlace has the kernel look a directory up where it is now. It reports whether the kernel has a parent that was true during the call.
func (fs *filesystem) showPlace(n *node) bool {
	parents := fs.walkTo(n.inode, "", func() bool { return fs.hasMoved(n) })
	if parents == nil {
		return !fs.hasMoved(n)
	}
	fs.tree.confirm(parents)
	return !fs.tree.mayDiffer(n.inode, parents[n.inode])
}

// walkTo has the kernel look up a directory, and any name in it, if that is still needed once its turn has come. If it succeeds it returns
// the parent of each directory on the way. It leaves the lookups to another process. One that waited for its own mount could not be killed.
func (fs *filesystem) walkTo(directory uint64, name string, isNeeded func() bool) (parents map[uint64]uint64) {
	fs.inWalkersTurn(func(ctx context.Context) {
		if !isNeeded() || !fs.isOnItsDirectory() {
			return
		}
		steps, passed, err := fs.stepsTo(directory)
		if name != "" {
			steps = append(steps, "./"+name)
		}
		if err == nil && fs.runWalker(ctx, steps) == nil {
			parents = passed
		}
	})
	return parents
}

// inWalkersTurn runs a walk, unless its turn does not come within moveTime.
func (fs *filesystem) inWalkersTurn(run func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), moveTime)
	defer cancel()
	select {
	case fs.moving <- struct{}{}:
		defer func() { <-fs.moving }()
		run(ctx)
	case <-ctx.Done():
	}
}

func (fs *filesystem) runWalker(ctx context.Context, steps []string) error {
	walker := exec.CommandContext(ctx, "/bin/sh", slices.Concat([]string{"-c", walk, "sh", fs.dir}, steps)...)
	walker.Env = []string{}
	input, err := walker.StdinPipe()
	if err == nil {
		err = walker.Start()
	}
	if err != nil {
		return err
	}
	fs.walker.Store(uint32(walker.Process.Pid))
	defer fs.walker.Store(0)
	input.Close()
	ended := make(chan error, 1)
	go func() { ended <- walker.Wait() }()
	select {
	case err = <-ended:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// stepsTo returns the relative paths that lead from the root to a directory, one component each, and the parent of each directory on the way.
func (fs *filesystem) stepsTo(directory uint64) (steps []string, parents map[uint64]uint64, err error) {
	parents = map[uint64]uint64{}
	for directory > meta.Root && len(steps) < meta.MaxSteps {
		reply, err := fs.cell.do(&meta.Request{Op: meta.OpStat, At: directory, As: fs.vetted()})
		if err != nil {
			return nil, nil, err
		}
		steps = append(steps, "./"+reply.Attr.Text)
		parents[directory] = reply.Attr.Parent
		directory = reply.Attr.Parent
	}
	slices.Reverse(steps)
	return steps, parents, nil
}
