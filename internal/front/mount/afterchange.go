package mount

import (
	"slices"
	"time"
)

// This file is about what other clients do to a file's attributes while it has a draft. A write does not wait for the cell, but the
// mount asks just after it. That finds a hold or a retention, and shows that a time which is found changed later was set after the write.

// askingRest is the least time between two such questions about one file.
const askingRest = 5 * time.Millisecond

// askAfterChange follows each change of a draft's contents or times.
func (fs *filesystem) askAfterChange(n *node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.asking {
		n.asking = true
		go fs.keepAsking(n)
	}
}

func (fs *filesystem) keepAsking(n *node) {
	for asked := uint64(0); ; time.Sleep(askingRest) {
		n.mu.Lock()
		changes := n.later.changes
		n.asking = n.draft != nil && changes != asked && !fs.cell.closed.Load()
		goesOn := n.asking
		n.mu.Unlock()
		if !goesOn {
			return
		}
		asked = changes
		if fs.refresh(n) != nil {
			continue // the save will report it
		}
		n.mu.Lock()
		n.later.checked, n.later.checkedMtime = changes, n.attr.Mtime
		n.mu.Unlock()
		fs.hideIfLocked(n)
	}
}

// hideIfLocked takes a locked file's draft from its readers, whose mappings would not ask again.
func (fs *filesystem) hideIfLocked(n *node) {
	handles := n.openHandles()
	if len(handles) < 2 || !slices.ContainsFunc(handles, (*handle).reads) || !n.hasDraft() {
		return
	}
	if !n.looksLocked() && fs.mayBeInVault(n) {
		_ = fs.askIfFrozen(n) // the save will report it
	}
	if !n.looksLocked() {
		return
	}
	n.work.Lock()
	fs.dropIfLocked(n)
	n.work.Unlock()
	fs.updateKernel(n)
}
