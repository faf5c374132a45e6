package mount

import (
	"context"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/meta"
)

// This file is about a directory that another client has moved. The kernel follows ".." in its own tree without
// asking, and moves a directory there only when it finds it under its new name. But where it checks the
// caller's rights, it first asks for the directory's attributes. That answer waits until the new name has been looked up.
// Any other mount has a parentGuard.

// moveTime bounds that wait, since the caller may hold a lock of the kernel's that the lookup needs.
const moveTime = 5 * time.Second

// walk is a script that enters each of its arguments in turn, once its input has ended. It only looks up the last, whose mode may keep it out.
const walk = `read -r go; while [ $# -gt 1 ]; do cd -P -- "$1" || exit; shift; done; test -d "$1"`

// hasMoved reports whether the kernel may have a directory under another parent than it has now.
func (fs *filesystem) hasMoved(n *node) bool {
	attr := n.stored()
	return attr.Nlink > 0 && fs.tree.mayDiffer(n.inode, attr.Parent)
}

// vouchForParent follows a read of a node's attributes. It fails if the kernel, once it has those, could take a wrong "..".
func (fs *filesystem) vouchForParent(n *node, suspected climb, caller uint32) error {
	attr := n.stored()
	switch {
	case attr.Type != meta.TypeDirectory:
		return nil
	case caller != 0 && caller == fs.walker.Load():
		return nil // the walk must not wait for itself
	case fs.hasMoved(n):
		return fs.followMove(n)
	case !fs.kernelChecks:
		return nil
	case attr.Nlink > 0:
		fs.tree.clear(suspected)
		return nil
	}
	err := fs.moves.catchUp(meta.CellOf(n.inode))
	if err == nil && fs.tree.mayBeLost(n.inode) {
		return syscall.ESTALE
	}
	return err
}

// followMove tries again and again, since a walk fails while a call has the old parent locked, or if it meets another move.
func (fs *filesystem) followMove(n *node) error {
	deadline := time.Now().Add(moveTime)
	for !fs.showPlace(n.inode, func() bool { return fs.hasMoved(n) }) && fs.kernelChecks {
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

// showPlace has the kernel look a directory up where it is now, if that is still needed once its turn has come.
// It reports whether the kernel has a parent that was true during the call.
// It leaves the lookups to another process. One that waited for its own mount could not be killed.
func (fs *filesystem) showPlace(directory uint64, isNeeded func() bool) bool {
	ctx, cancel := context.WithTimeout(context.Background(), moveTime)
	defer cancel()
	select {
	case fs.moving <- struct{}{}:
		defer func() { <-fs.moving }()
	case <-ctx.Done():
		return false
	}
	if !isNeeded() {
		return true
	}
	if !fs.isOnItsDirectory() {
		return false
	}
	steps, parents, err := fs.stepsTo(directory)
	if err != nil {
		return false
	}
	walker := exec.CommandContext(ctx, "/bin/sh", slices.Concat([]string{"-c", walk, "sh", fs.dir}, steps)...)
	walker.Env = []string{}
	input, err := walker.StdinPipe()
	if err != nil {
		return false
	}
	if walker.Start() != nil {
		return false
	}
	fs.walker.Store(uint32(walker.Process.Pid))
	defer fs.walker.Store(0)
	input.Close()
	ended := make(chan error, 1)
	go func() { ended <- walker.Wait() }()
	select {
	case err = <-ended:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return false
	}
	fs.confirmWalk(parents)
	return !fs.tree.mayDiffer(directory, parents[directory])
}

// confirmWalk ends the doubt about the directories that the kernel has been shown, for all calls but the stragglers.
func (fs *filesystem) confirmWalk(parents map[uint64]uint64) {
	if fs.kernelChecks { // its callers wait before they take ".."
		fs.tree.confirm(parents, nil, 0)
		return
	}
	fs.afterBarrier(func(threads map[uint32]bool, barrier uint64) { fs.tree.confirm(parents, threads, barrier) })
}

// afterBarrier passes on what stragglers.expect needs, unless the mount cannot be reached. It needs fs.moving.
func (fs *filesystem) afterBarrier(expect func(threads map[uint32]bool, barrier uint64)) {
	threads := surveyThreads()
	onThreadApart(func() { _ = unix.Access(fs.dir, unix.F_OK) }) // only the request's number matters
	if fs.isOnItsDirectory() {
		expect(threads, fs.barrier.Load())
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
