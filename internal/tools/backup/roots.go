package backup

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"ledgerline/internal/core/forward"
	"ledgerline/internal/core/record"
	"ledgerline/internal/tools/backup/spill"
	"ledgerline/meta"
)

// roots compares the roots of a cluster's cells, one top-level name at a time.
//
// A client finds a name by following forwards from the first cell. The cells are copied at different
// moments, so a name that was made or moved between them may lack its forward, or be in two cells.
type roots struct {
	// byName has a key for each entry: its name, a zero and its cell. The value is its table and its record.
	byName *spill.Sorter
	noting sync.Mutex
	cells  int
}

// top is an entry in one cell's root.
type top struct {
	cell  int
	table byte
	value []byte
	// node has only the number if the entry is a stub, but for a forward's, whose table is then the shared one.
	node
}

// tangle is a top-level name that a client cannot follow to its end, or to every entry that bears it.
type tangle struct {
	name string
	// first is what the first cell has under the name, or nil.
	first *top
	// entries are those that are no forwards, and reached is the one that a client finds, or nil.
	entries []*top
	reached *top
	// byCell has the forwards too.
	byCell map[int]*top
}

func (j Job) newRoots(cells int) *roots { return &roots{byName: j.Scratch.Sorter(), cells: cells} }

func (r *roots) close() { r.byName.Close() }

// before returns a function for a cell's records, which passes them on. Several cells may come at once.
func (r *roots) before(cell int, put visitor) visitor {
	note := func(name string, table byte, value []byte) {
		r.noting.Lock()
		defer r.noting.Unlock()
		// The sorter keeps a failure for Each, and of two values for one key the later.
		_ = r.byName.Put(encoder(name).byte(0).be64(uint64(cell)), slices.Concat([]byte{table}, value))
	}
	// A forward that was ever linked is a stub, and its inode comes later.
	stubs := map[uint64][]string{}
	return func(key, value []byte) error {
		isEntry := key[0] == directoryTable || key[0] == entryTable
		switch {
		case isEntry && len(key) > numberedKeyBytes && keyNumber(key) == meta.Root:
			name := string(key[numberedKeyBytes:])
			note(name, key[0], value)
			if isStub(value) {
				inode := newTop(0, key[0], value).Inode
				stubs[inode] = append(stubs[inode], name)
			}
		case key[0] == sharedTable && stubs[keyNumber(key)] != nil && newTop(0, key[0], value).isForward():
			for _, name := range stubs[keyNumber(key)] {
				note(name, sharedTable, value)
			}
		}
		return put(key, value)
	}
}

// eachTangle follows the records of all cells.
func (r *roots) eachTangle(ctx context.Context, visit func(tangle) error) error {
	return r.eachName(ctx, func(t tangle, sound bool) error {
		if sound {
			return nil
		}
		return visit(t)
	})
}

// eachName also visits those that are no tangles. The clients of one cell follow no forwards.
func (r *roots) eachName(ctx context.Context, visit func(t tangle, sound bool) error) error {
	if r.cells == 1 {
		return nil
	}
	var name []byte
	var tops []*top
	conclude := func() error {
		t, sound := r.follow(string(name), tops)
		tops = nil
		return cmp.Or(ctx.Err(), visit(t, sound))
	}
	err := r.byName.Each(func(c record.Change) error {
		end := len(c.Key) - numberedKeyBytes
		var err error
		if !bytes.Equal(c.Key[:end], name) {
			err = conclude()
			name = slices.Clone(c.Key[:end])
		}
		tops = append(tops, newTop(int(keyNumber(c.Key[end:])), c.Value[0], slices.Clone(c.Value[1:])))
		return err
	})
	if err != nil {
		return err
	}
	return conclude()
}

func newTop(cell int, table byte, value []byte) *top {
	t := &top{cell: cell, table: table, value: value}
	if isStub(value) {
		t.Inode = (&decoder{left: value[1:]}).uint()
	} else {
		t.node = decodeNode(value)
	}
	return t
}

// number is the inode's as clients see it.
func (t *top) number() uint64 { return meta.InCell(t.cell, t.Inode) }

// forwardKey is that of the record which holds a forward's inode.
func (t *top) forwardKey(name string) []byte {
	if t.table == sharedTable {
		return numberedKey(sharedTable, t.Inode)
	}
	return encoder{entryTable}.place(inRoot(name))
}

// isLocked reports whether a vault, a hold or a retention may rest on its path.
func (t *top) isLocked() bool {
	return t.isVault || t.pins > 0 || t.anchor != (anchor{}) || t.holdNumber != 0 || t.RetainUntil != 0
}

func (t *top) isForward() bool {
	_, _, ok := forward.Parse(t.Text)
	return ok
}

// isSharedForward reports whether there is an entry, and it is one of a forward's several names.
func (t *top) isSharedForward() bool { return t != nil && t.table == sharedTable && t.links > 1 }

// leadsTo reports whether a forward leads straight to an entry.
func (t *top) leadsTo(e *top) bool {
	to, obsolete, _ := forward.Parse(t.Text)
	return to == e.cell && obsolete != e.number()
}

// follow goes as a client does.
func (r *roots) follow(name string, tops []*top) (t tangle, sound bool) {
	byCell := map[int]*top{}
	for _, entry := range tops {
		byCell[entry.cell] = entry
		if !entry.isForward() {
			t.entries = append(t.entries, entry)
		}
	}
	t.name = name
	t.first = byCell[0]
	t.byCell = byCell
	var cell int
	var obsolete uint64
	for range len(tops) + 2 {
		here := byCell[cell]
		switch {
		case cell >= r.cells:
			return t, false
		case here != nil && !here.isForward():
			t.reached = here
			return t, len(t.entries) == 1
		case here == nil || here.number() == obsolete:
			return t, len(t.entries) == 0
		}
		cell, obsolete, _ = forward.Parse(here.Text)
	}
	return t, false
}
