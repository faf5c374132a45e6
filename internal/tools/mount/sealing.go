package mount

import (
	"slices"
	"time"

	"ledgerline/meta"
)

// This file is about a file beneath a default retention. Every save goes through a writer's handle, so the
// cell locks the file only once the last such handle is closed (spec/SPEC.md §19.1). That is done at the release.

// awaitSealing comes before a call that the cell must refuse if the file's last writer has closed it.
// That close returns before its release has been served, or even handed to the file system.
//
// It waits for no release while a writer stays, whose dirty pages that release might need written.
func (n *node) awaitSealing() {
	attr := n.stored()
	if attr.Type != meta.TypeFile || attr.DefaultMode == 0 {
		return
	}
	for deadline := time.Now().Add(closingTime); ; time.Sleep(time.Millisecond) {
		late := time.Now().After(deadline)
		staying := slices.DeleteFunc(n.openHandles(), func(h *handle) bool { return !h.writes() || h.released.Load() })
		if len(staying) == 0 {
			break
		}
		if late || slices.ContainsFunc(staying, func(h *handle) bool { return !h.flushed.Load() }) {
			return
		}
	}
	for _, done := range n.leaving.all() {
		<-*done
	}
}

// leave notes that the kernel has released a handle. The result is to be called once the cell has closed it.
func (h *handle) leave() (left func()) {
	if !h.writes() {
		return func() {}
	}
	done := make(chan struct{})
	number := h.node.leaving.add(&done)
	h.released.Store(true)
	return func() {
		h.node.leaving.take(number)
		close(done)
	}
}
