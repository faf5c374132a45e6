package badger

const (
	// chapterBytes is the size to which chapters are cut. They grow by half before
	// that, and join their successors at a quarter.
	chapterBytes = 160 << 10
	// heavyPatchBytes is the size at which a patch is folded out of turn.
	heavyPatchBytes = 2 * chapterBytes
	// tolerableDeletions is how many a scan of a chapter may always have to pass.
	tolerableDeletions = 512
)

// chapter is the records from its fence up to its end, in four layers, of which
// the first to mention a key decides. It never changes, so readers take no lock:
// the index replaces it.
type chapter struct {
	// The fields that every lookup needs are neighbours.
	delta  run    // the third layer: the changes since the base was written
	skip   int    // the length of the prefix that fence and end share
	frozen *patch // the second: a patch that is being written, or nil
	fresh  patch  // the first, which takes the checkpoints' changes
	base   run    // the last, which has no deletions

	fence, end []byte // end is nil in the last chapter
}

func newChapter(fence, end []byte, base run) *chapter {
	return &chapter{fence: fence, end: end, skip: commonPrefix(fence, end), base: base}
}

// isPermanent reports whether a fence begins a table. A chapter never mixes tables.
func isPermanent(fence []byte) bool { return len(fence) <= 1 }

func (c *chapter) holdsInodes() bool { return len(c.fence) > 0 && c.fence[0] == inodeTable }

func (c *chapter) patchBytes() int {
	if c.frozen == nil {
		return c.fresh.memoryBytes()
	}
	return c.fresh.memoryBytes() + c.frozen.memoryBytes()
}

func (c *chapter) residentBytes() int { return c.base.memoryBytes() + c.delta.memoryBytes() }

func (c *chapter) deletions() int { return c.fresh.deletions + c.delta.deletions }

// isRiddled reports whether much of the base is dead, or much of a scan's work would be
// deletions. A chapter with no base counts, so a delta always has one.
func (c *chapter) isRiddled() bool { return c.deletions() >= c.base.changes/3 }

// isHeavy reports whether the chapter should be folded without waiting for the sweep.
func (c *chapter) isHeavy() bool {
	return c.fresh.bytes > heavyPatchBytes || c.isRiddled() && c.deletions() > tolerableDeletions
}

// isTooSmall reports whether the chapter should join the next, if it has so many bytes.
func (c *chapter) isTooSmall(bytes int) bool { return bytes < chapterBytes/4 && !isPermanent(c.end) }

func (c *chapter) get(rd *reader, key []byte) (value storedValue, found bool, err error) {
	var f finding
	if value.bytes, f = c.fresh.search(key, c.skip); !f.isConclusive() && c.frozen != nil {
		value.bytes, f = c.frozen.search(key, c.skip)
	}
	if !f.isConclusive() && c.delta.filter.mayHave(key) {
		value, f, err = c.delta.search(rd, key)
	}
	if !f.isConclusive() && err == nil {
		value, f, err = c.base.search(rd, key)
	}
	return value, f == present, err
}
