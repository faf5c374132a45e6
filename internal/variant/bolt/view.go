package bolt

import (
	"slices"
	"sync/atomic"
)

// layout is the store's runs. Each list is newest first, and never modified.
type layout struct {
	live   []*run // the live tables, all in memory
	recent []*run // changes to the namespace that are not yet on disk
	disk   []*run // the namespace as of the mark

	added  batchNumber // the latest batch
	purged batchNumber // the latest whose deletions a merge may have dropped
}

// A view is a layout whose files stay open for as long as it is pinned.
type view struct {
	layout
	checkpoint uint64
	namespace  []*run        // recent, then disk
	notedFrom  []batchNumber // of each of those
	pins       atomic.Int32  // counts the store while this is its current view; 0 is final
}

// pin returns the current view. It takes no lock, so that no round ever waits
// for the store.
func (s *store) pin() *view {
	for {
		v := s.view.Load()
		if n := v.pins.Load(); n > 0 && v.pins.CompareAndSwap(n, n+1) {
			return v
		}
	}
}

func (s *store) unpin(v *view) {
	if v.pins.Add(-1) > 0 {
		return
	}
	var unused []*file
	for _, f := range filesOf(v.disk...) {
		if f.views.Add(-1) == 0 {
			unused = append(unused, f)
		}
	}
	if len(unused) > 0 {
		// Unmapping is slow, and the caller may be executing a round. A file leaves
		// the views after it has left the manifest, or when the store closes.
		s.closing.Go(func() {
			closeFiles(unused)
			if !s.isStopping() {
				s.discard(fileNumbers(unused))
			}
		})
	}
}

// publish makes an edited copy of the current view current. s.mu must be held.
func (s *store) publish(edit func(*view)) {
	old := s.view.Load()
	v := &view{layout: old.layout, checkpoint: old.checkpoint}
	edit(v)
	v.namespace = slices.Concat(v.recent, v.disk)
	for _, r := range v.namespace {
		v.notedFrom = append(v.notedFrom, r.notedFrom)
	}
	v.pins.Store(1)
	for _, f := range filesOf(v.disk...) {
		f.views.Add(1)
	}
	s.view.Store(v)
	s.unpin(old)
	s.changed.Broadcast()
}

// since returns the runs of the namespace that remain to be asked about a key
// which has not changed since a batch.
func (v *view) since(last batchNumber) []*run {
	for i, notedFrom := range v.notedFrom {
		if notedFrom <= last {
			return v.namespace[i:]
		}
	}
	return nil
}
