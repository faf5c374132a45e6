package sqlite

// group names a directory's entries or an inode's xattrs.
type group struct {
	table  byte
	number uint64
}

// unstoredNames has the last change to every name that the store may lack, and
// to some that it has. Changes go to the newer of two forests. Once the older is
// wholly stored it is cleared and they trade places, so no name is ever removed
// on its own.
type unstoredNames struct {
	newer, older *forest
	olderPin     uint64 // of the last change that older can hold
	forgottenPin uint64 // every change after it is still here
}

func newUnstoredNames() unstoredNames {
	return unstoredNames{newer: &forest{roots: map[group]branch{}}, older: &forest{roots: map[group]branch{}}}
}

// forget is called between rounds, with the last pins stored and applied.
func (u *unstoredNames) forget(stored, applied uint64) {
	if u.olderPin <= stored {
		u.older.clear()
		u.forgottenPin = u.olderPin
		u.newer, u.older, u.olderPin = u.older, u.newer, applied
	}
}

// unstoredCursor gives the changes to a group in order.
type unstoredCursor struct{ newer, older treeCursor }

// seek points c at the names that are greater than after.
func (c *unstoredCursor) seek(u *unstoredNames, g group, after string) {
	c.newer.seek(u.newer, g, after)
	c.older.seek(u.older, g, after)
}

// exhaust leaves c with no changes to give.
func (c *unstoredCursor) exhaust() {
	c.newer, c.older = treeCursor{ahead: c.newer.ahead[:0]}, treeCursor{ahead: c.older.ahead[:0]}
}

// next returns the next change, or nil.
func (c *unstoredCursor) next() *leaf {
	newer, older := c.newer.leaf, c.older.leaf
	if older != nil && (newer == nil || older.name <= newer.name) {
		if c.older.advance(); newer == nil || older.name != newer.name {
			return older
		}
	}
	c.newer.advance()
	return newer
}
