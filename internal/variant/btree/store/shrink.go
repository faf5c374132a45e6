package store

import "slices"

// The file reuses its holes. It gives room back only if much of it is free, as after many deletions, since
// freeing can cost a disk as much as writing. What lies at its end is then moved down, and the end cut off.
const (
	// A store that is in use shrinks once one block in shrinkParts, and minRetiredBytes more, have been free for a lap.
	shrinkParts = 4
	// It moves and frees at most shrinkBlocks for each commit.
	shrinkBlocks = 64 << 20 / blockBytes
	// It gives up if the file has not become shorter in shrinkLaps. Reels take one to move.
	shrinkLaps = 2
)

// shrinking has its times in the wheel's laps.
type shrinking struct {
	// neededAt is when the file last had little that was free.
	neededAt float64
	// It goes on until some time, which is put off whenever the file falls below length.
	until  float64
	length int64
}

// enoughBlocks is a length that is not worth reducing, since some holes are too small for any extent.
func enoughBlocks(used int64) int64 { return used + used/32 + minRetiredBytes/blockBytes/4 }

// shrink follows each commit.
func (t *Tree) shrink() error {
	t.mu.Lock()
	isDue := t.isClosing.Load() || t.moveSome()
	t.mu.Unlock()
	if !isDue {
		return nil
	}
	const stepBlocks = 1 << 20 / blockBytes
	// Others may allocate between the steps.
	for freed := 0; freed < shrinkBlocks || t.isClosing.Load(); freed += stepBlocks {
		more, err := t.space.cutOff(stepBlocks, t.disk.truncateLeaves)
		if !more || err != nil {
			return err
		}
	}
	return nil
}

// moveSome empties the end of the file if that is due, and reports whether it is.
func (t *Tree) moveSome() bool {
	s, now := &t.shrinking, t.wheel.laps
	length, used := t.space.measure()
	switch {
	case length <= enoughBlocks(used):
		*s = shrinking{neededAt: now}
	case now < s.until && length < s.length:
		*s = shrinking{now, now + shrinkLaps, length}
	case now < s.until || length-used <= length/shrinkParts+minRetiredBytes/blockBytes:
		s.neededAt = now
	case now >= s.neededAt+1:
		*s = shrinking{now, now + shrinkLaps, length}
	}
	if now >= s.until {
		return false
	}
	first := max(enoughBlocks(used), t.space.fileBlocks()-shrinkBlocks)
	t.moveFrom(first)
	t.startDrainers()
	if slices.ContainsFunc(t.reels, func(reel *extent) bool { return reel.end() > first && reel.serial > t.renewedBelow }) {
		t.renewSpool()
	}
	return true
}

// planShrinking is for a store that is closing.
func (t *Tree) planShrinking() {
	_, used := t.space.measure()
	t.moveFrom(enoughBlocks(used))
}

// moveFrom chooses the branches that have an extent beyond a block, the last first.
func (t *Tree) moveFrom(block int64) {
	lastOf := func(b *branch) run {
		return slices.MaxFunc(b.contents.Load().layers(), func(x, y *extent) int { return byStart(x.run, y.run) }).run
	}
	var beyond []*branch
	for b := range t.level.Load().all() {
		if !b.draining && b.contents.Load().depth > 0 && lastOf(b).end() > block {
			beyond = append(beyond, b)
		}
	}
	slices.SortFunc(beyond, func(a, b *branch) int { return byStart(lastOf(b), lastOf(a)) })
	for _, b := range beyond {
		b.isMoving = true
		t.makeDue(b)
	}
}
