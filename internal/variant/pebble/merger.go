package pebble

import (
	"bytes"
	"slices"

	"ledgerline/internal/core/record"
)

// A cursor is at one change of a run in memory, or of a layer's files.
type cursor struct {
	record.Change
	age int // of two changes to a key, the one of lower age counts

	rest record.Batch // of a run

	files  []*tableFile // from the reader's on; nil for a run
	reader blockReader
	row    int
	key    []byte
}

// next moves on, and reports whether there was a further change.
func (c *cursor) next() (ok bool) {
	if c.files == nil {
		c.Change, c.rest, ok = c.rest.Next()
		return ok
	}
	c.row++
	return c.readRow()
}

// readRow reads the cursor's row, or the first of the next block if it is past the last.
func (c *cursor) readRow() bool {
	if c.row == c.reader.keys.Rows() {
		position := c.reader.position + 1
		if position == len(c.files[0].index.blocks) {
			if c.files, position = c.files[1:], 0; len(c.files) == 0 {
				return false
			}
			throw(c.files[0].ready())
		}
		c.reader.load(c.files[0], position)
		c.row = 0
	}
	c.key = c.reader.appendKey(c.key[:0], c.row)
	c.Key = c.key
	c.Value, c.Deleted = c.reader.value(c.row)
	return true
}

// A merger goes through the keys of several cursors, and gives the newest change to
// each. Cursors are added newest first. Its methods throw.
type merger struct {
	ordered []*cursor // those not at their end, by key and then by age
	all     []*cursor // the first few are in use, and the others are spare
	inUse   int
}

func (m *merger) reset() {
	for _, c := range m.all[:m.inUse] {
		c.Change, c.rest, c.files = record.Change{}, nil, nil // or a pool would keep old runs
	}
	m.ordered, m.inUse = m.ordered[:0], 0
}

func (m *merger) newCursor() *cursor {
	if m.inUse == len(m.all) {
		m.all = append(m.all, &cursor{age: m.inUse})
	}
	m.inUse++
	return m.all[m.inUse-1]
}

func (m *merger) addRun(changes record.Batch) {
	c := m.newCursor()
	c.rest = changes
	m.insert(c, c.next())
}

// addFiles begins at a key, which must not be beyond the first file's.
func (m *merger) addFiles(files []*tableFile, start bound, fromDisk bool) {
	c := m.newCursor()
	if c.files, c.reader.fromDisk = files, fromDisk; fromDisk {
		c.reader.forget()
	}
	throw(files[0].ready())
	c.reader.load(files[0], files[0].index.find(start))
	c.row, _ = c.reader.keys.Search(start.key)
	m.insert(c, c.readRow())
}

func (m *merger) insert(c *cursor, valid bool) {
	if valid {
		m.ordered = slices.Insert(m.ordered, 0, c)
		m.sink(0)
	}
}

// sink moves a cursor back to its place in the order.
func (m *merger) sink(i int) {
	c := m.ordered[i]
	for ; i+1 < len(m.ordered); i++ {
		behind := m.ordered[i+1]
		if order := bytes.Compare(c.Key, behind.Key); order < 0 || order == 0 && c.age < behind.age {
			break
		}
		m.ordered[i], m.ordered[i+1] = behind, c
	}
}

// least returns the cursor with the present key's newest change, or nil at the end.
func (m *merger) least() *cursor {
	if len(m.ordered) == 0 {
		return nil
	}
	return m.ordered[0]
}

// advance moves to the next key, and returns least.
func (m *merger) advance() *cursor {
	for len(m.ordered) > 1 && bytes.Equal(m.ordered[1].Key, m.ordered[0].Key) {
		m.step(1)
	}
	m.step(0)
	return m.least()
}

func (m *merger) step(i int) {
	if m.ordered[i].next() {
		m.sink(i)
	} else {
		m.ordered = slices.Delete(m.ordered, i, i+1)
	}
}
