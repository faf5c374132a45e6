package mount

import (
	"cmp"
	"slices"

	"ledgerline/meta"
)

// This file is about the directories in the kernel's tree that may have moved. The cell
// shows no parent for one that has been removed, so only its list of moves can tell.

func (t *kernelTree) suspectLocked(directory uint64) {
	t.suspicions++
	t.suspects[directory] = t.suspicions
}

// suspect takes a part of the list of moves.
func (t *kernelTree) suspect(directories []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, directory := range directories {
		if _, known := t.places[directory]; known {
			t.suspectLocked(directory)
		} else {
			t.listedUnknown.put(directory, true)
		}
	}
}

// suspectAll is for a cell some of whose moves were missed.
func (t *kernelTree) suspectAll(cell int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for directory := range t.places {
		if meta.CellOf(directory) == cell {
			t.suspectLocked(directory)
		}
	}
}

// suspectsIn returns those of a cell, the latest first.
func (t *kernelTree) suspectsIn(cell int) (moves []unshownMove) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for directory := range t.suspects {
		if meta.CellOf(directory) == cell {
			moves = append(moves, unshownMove{directory, t.places[directory]})
		}
	}
	slices.SortFunc(moves, func(a, b unshownMove) int { return cmp.Compare(t.suspects[b.directory], t.suspects[a.directory]) })
	return moves
}

// mayBeLost reports whether a directory that is gone may have had a later parent than the kernel's.
func (t *kernelTree) mayBeLost(directory uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return !t.removed[directory] && (t.suspects[directory] != 0 || len(t.former[directory]) > 0)
}

// suspicionOf returns what clear needs, after a read of the directory that begins later.
func (t *kernelTree) suspicionOf(directory uint64) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.suspects[directory]
}

// clear ends a suspicion, unless there has been another since.
func (t *kernelTree) clear(directory, suspicion uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.suspects[directory] == suspicion {
		delete(t.suspects, directory)
	}
}
