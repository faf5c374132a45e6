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
}

func newUnstoredNames() unstoredNames {
	return unstoredNames{newer: &forest{roots: map[group]branch{}}, older: &forest{roots: map[group]branch{}}}
}

// forget is called between rounds, with the last pins stored and applied.
func (u *unstoredNames) forget(stored, applied uint64) {
	if u.olderPin <= stored {
		u.older.clear()
		u.newer, u.older, u.olderPin = u.older, u.newer, applied
	}
}

// unstoredCursor gives the changes to a group in order. Its zero value has none.
type unstoredCursor struct{ newer, older treeCursor }

// seek points c at the names that are greater than after.
func (c *unstoredCursor) seek(u *unstoredNames, g group, after string) {
	c.newer.seek(u.newer, g, after)
	c.older.seek(u.older, g, after)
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
