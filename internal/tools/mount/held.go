package mount

import (
	"errors"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/meta"
)

// This file is about a file that a hold or a retention locks while it is open for writing.
// What is written to it can never be saved, and nobody may take that for its contents.

// writeProbe meets the checks of a change, and then always fails with meta.NoAttribute or meta.Exists.
var writeProbe = meta.Request{Op: meta.OpSetXattr, Name: "-", Flags: meta.NoReplace | meta.MustExist}

// looksLocked guesses, by this machine's clock, whether the cell would refuse a change.
func (n *node) looksLocked() bool {
	attr := n.stored()
	return n.frozen.Load() || showsLock(&attr)
}

func showsLock(attr *meta.Attr) bool {
	return len(attr.Holds) > 0 || attr.RetainMode != 0 && attr.RetainUntil > time.Now().UnixNano()
}

// askIfFrozen finds a lock that the attributes do not show, such as a hold on a directory of a vault.
func (fs *filesystem) askIfFrozen(n *node) error {
	_, err := fs.reach(n, n.placeFor(anyThread), writeProbe, fs.cell.do)
	for _, answer := range []meta.Code{meta.Retained, meta.NoAttribute, meta.Exists, meta.AccessDenied, meta.NotFound} {
		if errors.Is(err, answer) {
			n.frozen.Store(answer == meta.Retained)
			return nil
		}
	}
	return err
}

// refuseIfLocked tells a writer sooner than the save would. It needs the work lock.
func (fs *filesystem) refuseIfLocked(n *node) error {
	if !n.looksLocked() {
		return nil
	}
	err := fs.refresh(n)
	if err == nil && n.frozen.Load() {
		err = fs.askIfFrozen(n)
	}
	if err != nil || !n.looksLocked() {
		return err
	}
	fs.dropIfLocked(n)
	return meta.Retained
}

// dropIfLocked needs the work lock.
func (fs *filesystem) dropIfLocked(n *node) {
	if n.draft != nil && n.looksLocked() {
		fs.abandon(n, meta.Retained)
	}
}

// isLockedWithWriters is asked for a handle that the cell has just opened. If so, it must read
// past the kernel's pages, which those writers can change before the mount can refuse them.
func (fs *filesystem) isLockedWithWriters(h *handle) (bool, error) {
	n := h.node
	if h.writes() {
		n.frozen.Store(false) // the cell would have refused it
		return false, nil
	}
	writers := slices.DeleteFunc(n.openHandles(), func(other *handle) bool { return !other.writes() })
	attr := n.stored()
	if !showsLock(&attr) && slices.ContainsFunc(writers, func(writer *handle) bool { return !writer.madeOutsideVaults }) {
		err := fs.askIfFrozen(n)
		if err != nil {
			return false, err
		}
	}
	return len(writers) > 0 && n.looksLocked(), nil
}

// asideBit marks a second node ID for a file. To the kernel that is another inode, with pages of its own, which no
// writer is given. Those who open a locked file get it while its writers can still change the first one's pages.
const asideBit = 1 << 63

func isAside(id uint64) bool { return id&asideBit != 0 }

// kernelID returns the node ID to which a name leads now.
func (n *node) kernelID() uint64 {
	if n.looksLocked() && slices.ContainsFunc(n.openHandles(), (*handle).writes) {
		n.setAside.Store(true)
		return n.inode | asideBit
	}
	return n.inode
}

// showAs is show for either ID. The sizes that a node keeps track of are the first one's.
func (n *node) showAs(id uint64) fuse.Attr {
	if !isAside(id) {
		return n.show()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return kernelAttr(n.withDraft())
}

// cameByWrongID reports whether an open must be refused with ESTALE, after which the kernel looks its name up again.
// A reader that came by no name can only be let in.
func (fs *filesystem) cameByWrongID(in *fuse.OpenIn, h *handle, lockedWithWriters bool) bool {
	if isAside(in.NodeId) {
		return h.writes()
	}
	return lockedWithWriters && !fs.turnedBack.triesAgain(refusedOpen{in.Pid, h.node.inode})
}

// dropAsidePages is for a lease on a file that may have changed since its hold or retention ended.
func (fs *filesystem) dropAsidePages(n *node) {
	if n.setAside.Load() {
		fs.server.InodeNotify(n.inode|asideBit, 0, 0)
	}
}
