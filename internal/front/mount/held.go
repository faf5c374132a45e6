package mount

import (
	"errors"
	"slices"
	"time"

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

// sharesPagesWithWriters reports whether a handle that the cell has just opened is of a locked
// file, and on a view whose pages a writer can change before the mount can refuse that.
func (fs *filesystem) sharesPagesWithWriters(h *handle) (bool, error) {
	n := h.node
	if h.writes() {
		n.frozen.Store(false) // the cell would have refused it
		return false, nil
	}
	written := n.viewsWith((*handle).writes)
	attr := n.stored()
	if len(written) > 0 && !showsLock(&attr) && fs.mayBeInVault(n) {
		err := fs.askIfFrozen(n)
		if err != nil {
			return false, err
		}
	}
	return slices.Contains(written, h.view) && n.looksLocked(), nil
}
