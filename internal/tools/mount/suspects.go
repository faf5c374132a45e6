package mount

import (
	"maps"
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

// inquiry is a check of the ways up to one directory.
type inquiry struct {
	directory uint64
	// vanished has the climbs that were mended during the inquiry. Its caller may have taken one before that.
	vanished map[climb]bool
}

func (t *kernelTree) suspectLocked(directory uint64) {
	t.suspicions++
	t.suspects[directory] = t.suspicions
}

// suspect ignores the directories that the kernel does not know.
func (t *kernelTree) suspect(directories []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, directory := range directories {
		if _, known := t.places[directory]; known {
			t.suspectLocked(directory)
		}
	}
}

func (t *kernelTree) suspectAll(cell int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for directory := range t.places {
		if meta.CellOf(directory) == cell {
			t.suspectLocked(directory)
		}
	}
}

// clear ends the suspicion with which a climb was found, unless there has been another since.
func (t *kernelTree) clear(c climb) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.suspects[c.from] == c.suspicion {
		delete(t.suspects, c.from)
	}
}

func (t *kernelTree) beginInquiry(directory uint64) *inquiry {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := &inquiry{directory, map[climb]bool{}}
	t.inquiries[i] = true
	return i
}

func (t *kernelTree) endInquiry(i *inquiry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.inquiries, i)
}

// climbs returns the ways up from the suspects, those that have vanished included.
func (t *kernelTree) climbs(i *inquiry) []climb {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.AppendSeq(t.climbsTo(i.directory), maps.Keys(i.vanished))
}

// hasVanished reports whether a way up from the same directory was mended during an inquiry.
func (t *kernelTree) hasVanished(i *inquiry, c climb) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for other := range i.vanished {
		if other.from == c.from {
			return true
		}
	}
	return false
}

// climbsTo needs mu.
func (t *kernelTree) climbsTo(directory uint64) (climbs []climb) {
	for from, suspicion := range t.suspects {
		level := []uint64{from}
		for steps := 1; steps <= meta.MaxSteps && len(level) > 0; steps++ {
			var above []uint64
			for _, child := range level {
				above = append(above, t.parentsOf(child)...)
			}
			slices.Sort(above)
			level = slices.Compact(above)
			if slices.Contains(level, directory) {
				climbs = append(climbs, climb{from, steps, suspicion})
			}
		}
	}
	return climbs
}
