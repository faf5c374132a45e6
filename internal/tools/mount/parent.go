package mount

import (
	"context"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/meta"
)

// This file is about a directory that another client has moved. The kernel follows ".." in its own tree without
// asking, and moves a directory there only when it finds it under its new name. But on a shared mount it first asks
// for the directory's attributes, to check the caller's rights. That answer waits until the new name has been looked up.
// Any other mount has a parentGuard.

// moveTime bounds that wait, since the caller may hold a lock of the kernel's that the lookup needs.
const moveTime = 5 * time.Second

// walk is a script that enters each of its arguments in turn, once its input has ended.
const walk = `read -r go; for step; do cd -P -- "$step" || exit; done`

// hasMoved reports whether the kernel may have a directory under another parent than it has now.
func (fs *filesystem) hasMoved(n *node) bool {
	attr := n.stored()
	return attr.Nlink > 0 && fs.tree.mayDiffer(n.inode, attr.Parent)
}

// followMove may fail, and then the next request for the attributes tries again.
func (fs *filesystem) followMove(n *node, caller uint32) {
	if caller != 0 && caller == fs.walker.Load() {
		return // the directory has moved again, and the walk must not wait for itself
	}
	fs.showPlace(n.inode, func() bool { return fs.hasMoved(n) })
}

// showPlace has the kernel look a directory up where it is now, if that is still needed once its turn has come.
// It leaves the lookups to another process. One that waited for its own mount could not be killed.
func (fs *filesystem) showPlace(directory uint64, isNeeded func() bool) {
	ctx, cancel := context.WithTimeout(context.Background(), moveTime)
	defer cancel()
	select {
	case fs.moving <- struct{}{}:
		defer func() { <-fs.moving }()
	case <-ctx.Done():
		return
	}
	if !isNeeded() || !fs.isOnItsDirectory() {
		return
	}
	steps, parents, err := fs.stepsTo(directory)
	if err != nil {
		return
	}
	walker := exec.CommandContext(ctx, "/bin/sh", slices.Concat([]string{"-c", walk, "sh", fs.dir}, steps)...)
	walker.Env = []string{}
	input, err := walker.StdinPipe()
	if err != nil {
		return
	}
	if walker.Start() != nil {
		return
	}
	fs.walker.Store(uint32(walker.Process.Pid))
	defer fs.walker.Store(0)
	input.Close()
	ended := make(chan error, 1)
	go func() { ended <- walker.Wait() }()
	select {
	case err = <-ended:
		if err == nil {
			fs.confirmWalk(parents)
		}
	case <-ctx.Done():
	}
}

// confirmWalk ends the doubt about the directories that the kernel has been shown, for all calls but the stragglers.
func (fs *filesystem) confirmWalk(parents map[uint64]uint64) {
	if fs.shared { // its callers wait before they take ".."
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
