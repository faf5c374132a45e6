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
	// removed are the directories that this mount has removed, and whose last parent the kernel therefore has.
	removed map[uint64]bool

	// suspects are the directories that the cell's list of moves has named, or may have in a part that was missed.
	// Each has the number of the latest suspicion, so that a read clears only one that is older than itself.
	suspects   map[uint64]uint64
	suspicions uint64
	// listedUnknown are those that it named while the kernel did not know them.
	listedUnknown notes[uint64, bool]
}

func newKernelTree() *kernelTree {
	return &kernelTree{
		places: map[uint64]place{}, latest: map[place]uint64{}, former: map[uint64][]uint64{},
		removed: map[uint64]bool{}, suspects: map[uint64]uint64{},
	}
}

// put takes note of a reply that names a directory.
func (t *kernelTree) put(directory uint64, p place) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.putLocked(directory, p, t.parentsOf(directory))
}

// confirm takes note that a process has entered each of some directories from a parent, all the way from the root.
func (t *kernelTree) confirm(parents map[uint64]uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for directory, parent := range parents {
		if t.places[directory].directory == parent {
			delete(t.former, directory)
		}
	}
}

func (t *kernelTree) putLocked(directory uint64, p place, former []uint64) {
	if directory == 0 {
		return
	}
	former = slices.DeleteFunc(slices.Clone(former), func(parent uint64) bool { return parent == p.directory })
	if _, wasListed := t.listedUnknown.take(directory); wasListed {
		t.suspectLocked(directory)
	}
	t.unplaceLocked(directory)
	t.places[directory] = p
	t.latest[p] = directory
	if len(former) > 0 {
		t.former[directory] = former
	}
}

func (t *kernelTree) forget(directory uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unplaceLocked(directory)
	delete(t.suspects, directory)
}

func (t *kernelTree) unplaceLocked(directory uint64) {
	t.vacate(directory)
	delete(t.places, directory)
	delete(t.former, directory)
	delete(t.removed, directory)
}

// vacate keeps a rename at a directory's place from being taken for its own. It needs mu.
func (t *kernelTree) vacate(directory uint64) {
	if p := t.places[directory]; t.latest[p] == directory {
		delete(t.latest, p)
	}
}

// empty takes note that a place has no directory.
func (t *kernelTree) empty(p place) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.latest, p)
}

// rename follows one that this mount has made. What another client's move has left in doubt stays so until confirm.
func (t *kernelTree) rename(from, to place, exchange bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	moved, other := t.latest[from], t.latest[to]
	t.putLocked(moved, to, t.former[moved])
	if exchange {
		t.putLocked(other, from, t.former[other])
	}
}

func (t *kernelTree) placeOf(directory uint64) place {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.places[directory]
}

// latestAt returns the directory that was last put at some place, or 0.
func (t *kernelTree) latestAt(p place) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.latest[p]
}

// remove follows an rmdir that this mount has made.
func (t *kernelTree) remove(p place) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if directory := t.latest[p]; directory != 0 {
		t.removed[directory] = true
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

// isWithin reports whether the kernel may have a directory at or beneath another.
func (t *kernelTree) isWithin(directory, top uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	level := []uint64{directory}
	for steps := 0; steps <= meta.MaxSteps && len(level) > 0; steps++ {
		if slices.Contains(level, top) {
			return true
		}
		var above []uint64
		for _, child := range level {
			above = append(above, t.parentsOf(child)...)
		}
		slices.Sort(above)
		level = slices.Compact(above)
	}
	return false
}
