package mount

import (
	"time"

	"ledgerline/internal/front/mount/contents"
)

// This file is about a handle whose next read the mount must hear of: it would show the handle another client's bytes, or
// go on with a broken pass. The kernel tells of no read that its pages can answer. So later opens get another view,
// and pages that a descriptor of the same view fetches are only lent to the kernel.

// mustBeHeard needs mu.
func (h *handle) mustBeHeard() bool {
	return !h.released.Load() && (h.broken != nil || h.mayMap && (len(h.unseen) > 0 || h.node.isBehindLocked() || h.node.draft == nil && h.lags(&h.node.attr)))
}

// lendIfAwaited is called for the pages that a thread's read through a handle has fetched.
func (fs *filesystem) lendIfAwaited(h *handle, pages contents.Extent, thread uint32) {
	awaited := h.awaitedByOthers(pages)
	if len(awaited) == 0 || callOf(thread).isFault() { // a mapping would only fetch them again
		return
	}
	v := h.view
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	if len(v.lent) == 0 {
		time.AfterFunc(pageTime, func() { fs.takeBackLent(v) }) // the read needs them until it has returned
	}
	v.lent.Cover(contents.Extent{Start: awaited[0].Start, End: awaited[len(awaited)-1].End})
}

func (h *handle) awaitedByOthers(pages contents.Extent) (awaited contents.Extents) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	add := func(wanted contents.Extents) {
		for _, e := range (contents.Extents{pages}).Within(wanted) {
			awaited.Add(e)
		}
	}
	for _, other := range h.node.handles {
		if other == h || other.view != h.view {
			continue
		}
		if other.mayMap {
			add(other.unseen)
		}
		if other.broken != nil {
			add(other.broken.next())
		}
	}
	return awaited
}

// takeBackLent needs the work lock to be free.
func (fs *filesystem) takeBackLent(v *view) {
	v.takingBack.Lock()
	defer v.takingBack.Unlock()
	v.node.mu.Lock()
	lent := v.lent
	v.lent = nil
	v.node.mu.Unlock()
	for _, pages := range lent {
		fs.dropExtent(v, pages)
	}
}
