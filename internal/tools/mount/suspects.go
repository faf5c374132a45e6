package mount

import (
	"iter"
	"slices"

	"ledgerline/meta"
)

// This file is about the directories in the kernel's tree that may have moved. A way up that passes none of them is true.
// One that does is as true as its part from the lowest of them on, so only the ways that begin at one need a check.

// climb is a way up the kernel's tree.
type climb struct {
	from  uint64
	steps int
	// suspicion is the number under which from was a suspect.
	suspicion uint64
}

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
			t.listed[directory] = true
		} else {
			t.listedUnknown.put(directory, true)
		}
	}
}

// suspectAll is for a cell that has no list of moves, or some of whose moves were missed.
func (t *kernelTree) suspectAll(cell int, missed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for directory := range t.places {
		if meta.CellOf(directory) == cell {
			t.suspectLocked(directory)
			t.listed[directory] = t.listed[directory] || missed
		}
	}
}

func (t *kernelTree) isListed(directory uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.listed[directory] && !t.removed[directory]
}

// mayBeLost reports whether a directory that is gone may have had a later parent than the kernel's.
func (t *kernelTree) mayBeLost(directory uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return !t.removed[directory] && (t.listed[directory] || len(t.former[directory]) > 0)
}

// suspicionOf returns what clear needs, after a read of the directory that begins later.
func (t *kernelTree) suspicionOf(directory uint64) climb {
	t.mu.Lock()
	defer t.mu.Unlock()
	return climb{from: directory, suspicion: t.suspects[directory]}
}

// clear ends the suspicion with which a climb was found, unless there has been another since.
func (t *kernelTree) clear(c climb) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.clearLocked(c)
}

func (t *kernelTree) clearLocked(c climb) {
	if t.suspects[c.from] == c.suspicion {
		delete(t.suspects, c.from)
		delete(t.listed, c.from)
	}
}

// giveUp takes note that the kernel takes no more steps from where a climb begins. The other arguments are for stragglers.expect.
func (t *kernelTree) giveUp(c climb, threads map[uint32]bool, barrier uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var above []uint64
	for _, level := range t.levelsAbove(c.from) {
		above = append(above, level...)
	}
	t.stragglers.expect(above, threads, barrier)
	t.clearLocked(c)
}

// climbsTo returns the ways up from the suspects to a directory.
func (t *kernelTree) climbsTo(directory uint64) (climbs []climb) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for from, suspicion := range t.suspects {
		for steps, level := range t.levelsAbove(from) {
			if slices.Contains(level, directory) {
				climbs = append(climbs, climb{from, steps, suspicion})
			}
		}
	}
	return climbs
}

// levelsAbove yields the directories to which each number of steps up may lead the kernel. It needs mu.
func (t *kernelTree) levelsAbove(from uint64) iter.Seq2[int, []uint64] {
	return func(yield func(int, []uint64) bool) {
		level := []uint64{from}
		for steps := 1; steps <= meta.MaxSteps; steps++ {
			var above []uint64
			for _, child := range level {
				above = append(above, t.parentsOf(child)...)
			}
			slices.Sort(above)
			level = slices.Compact(above)
			if len(level) == 0 || !yield(steps, level) {
				return
			}
		}
	}
}
