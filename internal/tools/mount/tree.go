package mount

import (
	"sync"

	"ledgerline/meta"
)

// kernelTree has the place at which the kernel has each directory. The kernel follows ".." by that.
type kernelTree struct {
	mu     sync.Mutex
	places map[uint64]place
	// latest has the directory that was last put at each place. Another that was there may still be in use.
	latest map[place]uint64
}

func newKernelTree() *kernelTree {
	return &kernelTree{places: map[uint64]place{}, latest: map[place]uint64{}}
}

func (t *kernelTree) put(directory uint64, p place) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.putLocked(directory, p)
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

// parentOf returns 0 for the root, and for all that is no directory.
func (t *kernelTree) parentOf(directory uint64) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.places[directory].directory
}

// climbsTo returns the way up to a directory from each that is beneath it.
func (t *kernelTree) climbsTo(directory uint64) (climbs []climb) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for from := range t.places {
		above := from
		for steps := 1; steps <= meta.MaxSteps && above != 0; steps++ {
			above = t.places[above].directory
			if above == directory {
				climbs = append(climbs, climb{from, directory, steps})
				break
			}
		}
	}
	return climbs
}
