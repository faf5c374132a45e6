package mount

import (
	"context"
	"slices"
	"time"

	"ledgerline/meta"
)

// This file is about a file beneath a default retention. Every save goes through a writer's handle, so the
// cell locks the file only once the last such handle is closed (spec/SPEC.md §19.1). That is done at the release.

// statusTime bounds the wait for a cell to say which rules it follows. Without an answer the file is saved.
const statusTime = 3 * time.Second

// saveWouldSeal is true only under rules 4, where the first save locks the file
// and its writers get EPERM from then on. It needs the work lock.
func (fs *filesystem) saveWouldSeal(n *node) bool {
	attr := n.stored()
	// Under rules 4 no file has both a default and a digest.
	if n.draft == nil || n.draft.blank || attr.DefaultMode == 0 || attr.Digest != (meta.Digest{}) {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), statusTime)
	defer cancel()
	status, err := fs.cell.client.Status(ctx)
	cell := int(meta.CellOf(n.inode))
	return err == nil && cell < len(status.Cells) && status.Cells[cell].Rules == meta.Rules4
}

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
