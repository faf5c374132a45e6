package mount

import (
	"slices"
	"sync"

	"ledgerline/meta"
)

// kernelTree has the place at which the kernel has each directory. The kernel follows ".." by that.
type kernelTree struct {
	mu     sync.Mutex
	places map[uint64]place
	// latest has the directory that was last put at each place. Another that was there may still be in use.
	latest map[place]uint64
	// former has the parents under which the kernel may still have a directory. It cannot move one while a call has
	// the old parent locked, and does not tell the mount that the lookup has failed.
	former map[uint64][]uint64
}

func newKernelTree() *kernelTree {
	return &kernelTree{places: map[uint64]place{}, latest: map[place]uint64{}, former: map[uint64][]uint64{}}
}

// put takes note of a reply that names a directory.
func (t *kernelTree) put(directory uint64, p place) {
	t.mu.Lock()
	defer t.mu.Unlock()
	former := slices.DeleteFunc(t.parentsOf(directory), func(parent uint64) bool { return parent == p.directory })
	t.putLocked(directory, p)
	if len(former) > 0 {
		t.former[directory] = former
	}
}

// confirm takes note that a process has entered a directory from a parent.
func (t *kernelTree) confirm(directory, parent uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.places[directory].directory == parent {
		delete(t.former, directory)
	}
}

func (t *kernelTree) putLocked(directory uint64, p place) {
	if directory == 0 {
		return
	}
	t.forgetLocked(directory)
	t.places[directory] = p
	t.latest[p] = directory
}

func (t *kernelTree) forget(directory uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.forgetLocked(directory)
}

func (t *kernelTree) forgetLocked(directory uint64) {
	if p := t.places[directory]; t.latest[p] == directory {
		delete(t.latest, p)
	}
	delete(t.places, directory)
	delete(t.former, directory)
}

// rename follows one that this mount has made.
func (t *kernelTree) rename(from, to place, exchange bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	moved, other := t.latest[from], t.latest[to]
	t.putLocked(moved, to)
	if exchange {
		t.putLocked(other, from)
	}
}

// parentsOf returns none for the root, and for all that is no directory. It needs mu.
func (t *kernelTree) parentsOf(directory uint64) []uint64 {
	p, known := t.places[directory]
	if !known {
		return nil
	}
	return append([]uint64{p.directory}, t.former[directory]...)
}

// mayDiffer reports whether the kernel may have a directory under another parent than some.
func (t *kernelTree) mayDiffer(directory, parent uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.parentsOf(directory), func(known uint64) bool { return known != parent })
}

// climbsTo returns the ways up to a directory from all that may be beneath it.
func (t *kernelTree) climbsTo(directory uint64) (climbs []climb) {
	t.mu.Lock()
	defer t.mu.Unlock()
	children := map[uint64][]uint64{}
	for child := range t.places {
		for _, parent := range t.parentsOf(child) {
			children[parent] = append(children[parent], child)
		}
	}
	level := []uint64{directory}
	for steps := 1; steps <= meta.MaxSteps && len(level) > 0; steps++ {
		var below []uint64
		for _, parent := range level {
			below = append(below, children[parent]...)
		}
		slices.Sort(below)
		level = slices.Compact(below)
		for _, from := range level {
			climbs = append(climbs, climb{from, directory, steps})
		}
	}
	return climbs
}
