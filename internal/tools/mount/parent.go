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
	case caller != 0 && caller == fs.walker.Load():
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

// showPlace has the kernel look a directory up where it is now, if that is still needed once its turn has come.
// It reports whether the kernel has a parent that was true during the call.
// It leaves the lookups to another process. One that waited for its own mount could not be killed.
func (fs *filesystem) showPlace(n *node) bool {
	ctx, cancel := context.WithTimeout(context.Background(), moveTime)
	defer cancel()
	select {
	case fs.moving <- struct{}{}:
		defer func() { <-fs.moving }()
	case <-ctx.Done():
		return false
	}
	if !fs.hasMoved(n) {
		return true
	}
	if !fs.isOnItsDirectory() {
		return false
	}
	steps, parents, err := fs.stepsTo(n.inode)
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
	fs.tree.confirm(parents)
	return !fs.tree.mayDiffer(n.inode, parents[n.inode])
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
