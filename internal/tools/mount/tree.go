package mount

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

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
	// children counts the directories that may be in each, and cells those of each cell.
	children map[uint64]int
	cells    map[int]int

	// suspects are the directories that the cell may have under another parent, as far as its moves have been read.
	// Each has the number of the latest suspicion, so that a check clears only one that is older than itself.
	suspects   map[uint64]uint64
	suspicions uint64
	// listed are the suspects that the cell's list of moves has named, or may have in a part that was missed.
	listed map[uint64]bool
	// listedUnknown are those that it named while the kernel did not know them.
	listedUnknown notes[uint64, bool]
	// forgotten has the directories that are kept only because a call may have come up from one before the kernel forgot it.
	// Each has the count of forgettings at that time.
	forgotten   map[uint64]uint64
	forgettings atomic.Uint64

	stragglers *stragglers
}

func newKernelTree() *kernelTree {
	return &kernelTree{
		places: map[uint64]place{}, latest: map[place]uint64{}, former: map[uint64][]uint64{}, removed: map[uint64]bool{},
		children: map[uint64]int{}, cells: map[int]int{}, suspects: map[uint64]uint64{},
		listed: map[uint64]bool{}, forgotten: map[uint64]uint64{}, stragglers: newStragglers(),
	}
}

// put takes note of a reply that names a directory.
func (t *kernelTree) put(directory uint64, p place) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.putLocked(directory, p, t.parentsOf(directory))
}

// confirm takes note that a process has entered each of some directories from a parent, all the way from the root.
// The other arguments are for stragglers.expect.
func (t *kernelTree) confirm(parents map[uint64]uint64, threads map[uint32]bool, barrier uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var moved, mistaken []uint64
	for directory, parent := range parents {
		if t.places[directory].directory == parent && len(t.former[directory]) > 0 {
			moved = append(moved, directory)
			mistaken = append(mistaken, t.mistakenAbove(directory, parents)...)
		}
	}
	t.stragglers.expect(mistaken, threads, barrier)
	for _, directory := range moved {
		t.count(directory, -1)
		delete(t.former, directory)
		t.count(directory, +1)
	}
}

// mistakenAbove returns the directories to which a way up may lead the kernel, where some parents lead to another. It needs mu.
func (t *kernelTree) mistakenAbove(from uint64, parents map[uint64]uint64) (mistaken []uint64) {
	right := from
	for _, level := range t.levelsAbove(from) {
		right = cmp.Or(parents[right], meta.Root)
		for _, directory := range level {
			if directory != right {
				mistaken = append(mistaken, directory)
			}
		}
	}
	return mistaken
}

func (t *kernelTree) putLocked(directory uint64, p place, former []uint64) {
	if directory == 0 {
		return
	}
	former = slices.DeleteFunc(slices.Clone(former), func(parent uint64) bool { return parent == p.directory })
	if t.places[directory].directory != p.directory {
		t.suspectLocked(directory) // the reply may be older than a move that has been read already
	}
	if _, wasListed := t.listedUnknown.take(directory); wasListed {
		t.listed[directory] = true
	}
	t.unplaceLocked(directory)
	delete(t.forgotten, directory)
	t.places[directory] = p
	t.latest[p] = directory
	if len(former) > 0 {
		t.former[directory] = former
	}
	t.count(directory, +1)
}

func (t *kernelTree) count(directory uint64, change int) {
	for _, parent := range t.parentsOf(directory) {
		addTo(t.children, parent, change)
		addTo(t.cells, meta.CellOf(directory), change)
	}
}

func addTo[K comparable](counts map[K]int, key K, change int) {
	counts[key] += change
	if counts[key] == 0 {
		delete(counts, key)
	}
}

// forget leaves a guarded mount's directory to dropForgotten.
func (t *kernelTree) forget(directory uint64, isGuarded bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, known := t.places[directory]; known && isGuarded {
		t.forgotten[directory] = t.forgettings.Add(1)
		t.vacate(directory)
	} else {
		t.dropLocked(directory)
	}
}

// dropForgotten follows a reading of a cell's moves that began at some count of forgettings.
func (t *kernelTree) dropForgotten(cell int, forgettings uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	isDue := func(directory uint64) bool {
		count, isForgotten := t.forgotten[directory]
		return isForgotten && count <= forgettings && meta.CellOf(directory) == cell && !t.listed[directory] && t.children[directory] == 0
	}
	for directory := range t.forgotten {
		for isDue(directory) {
			parent := t.places[directory].directory
			t.dropLocked(directory)
			directory = parent
		}
	}
}

func (t *kernelTree) dropLocked(directory uint64) {
	t.unplaceLocked(directory)
	delete(t.forgotten, directory)
	delete(t.suspects, directory)
	delete(t.listed, directory)
	t.stragglers.forget(directory)
}

func (t *kernelTree) unplaceLocked(directory uint64) {
	t.count(directory, -1)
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

// cellsBeneath returns the cells of the directories that may be beneath one. Only the root spans several.
func (t *kernelTree) cellsBeneath(directory uint64) []int {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.children[directory] == 0:
		return nil
	case directory == meta.Root:
		return slices.Collect(maps.Keys(t.cells))
	}
	return []int{meta.CellOf(directory)}
}

// isWithin reports whether the kernel may have a directory at or beneath another.
func (t *kernelTree) isWithin(directory, top uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, level := range t.levelsAbove(directory) {
		if slices.Contains(level, top) {
			return true
		}
	}
	return directory == top
}
