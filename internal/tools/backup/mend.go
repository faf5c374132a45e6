package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/core/forward"
	"ledgerline/internal/core/numbering"
	"ledgerline/internal/core/record"
	"ledgerline/internal/tools/backup/spill"
	"ledgerline/meta"
)

// winner returns the entry that keeps the name, or nil if there are only forwards.
// A locked path that clients reach comes first, then that of any vault or hold, and then what a client would have found.
func (t tangle) winner() *top {
	vault := slices.IndexFunc(t.entries, func(e *top) bool { return e.isVault || e.pins > 0 })
	switch {
	case t.reached != nil && t.reached.isLocked():
		return t.reached
	case vault >= 0:
		return t.entries[vault]
	case t.reached != nil:
		return t.reached
	case len(t.entries) > 0:
		return t.entries[0]
	}
	return nil
}

// restoredName is what an entry is called after an import. A new name depends on
// the backup's digest, so that nobody can have taken it in that backup.
func (t tangle) restoredName(e *top, digest string) string {
	if e == t.winner() {
		return t.name
	}
	sum := sha256.Sum256([]byte(digest + t.name))
	suffix := fmt.Sprintf(".cell-%d-%x", e.cell, sum[:6])
	return t.name[:min(len(t.name), meta.MaxName-len(suffix))] + suffix
}

// mender makes the changes by which an import leads clients to every top-level entry.
// Every client begins at the first cell, so another needs a new forward only to reserve the name above a vault.
type mender struct {
	digest   string
	imported time.Time
	// changes are by cell.
	changes []*spill.Sorter
	// bases has each cell's after its leap, and made counts the forwards that are numbered from there.
	bases, made []uint64
	// pinned has the parent of each directory that is or may be above a vault, and vaulted those that are. The numbers are as clients see them.
	pinned  map[uint64]uint64
	vaulted map[uint64]bool
	noting  sync.Mutex
}

// newMender reads the whole backup, unless it has only one cell.
func (j Job) newMender(ctx context.Context, sections []*section, digest string, imported time.Time) (m *mender, err error) {
	m = &mender{digest: digest, imported: imported}
	for range sections {
		m.changes = append(m.changes, j.Scratch.Sorter())
	}
	m.bases, m.made = make([]uint64, len(sections)), make([]uint64, len(sections))
	m.pinned, m.vaulted = map[uint64]uint64{}, map[uint64]bool{}
	if len(sections) > 1 {
		err = j.planMends(ctx, sections, m)
	}
	if err != nil {
		m.close()
		return nil, err
	}
	return m, nil
}

func (j Job) planMends(ctx context.Context, sections []*section, m *mender) error {
	r := j.newRoots(len(sections))
	defer r.close()
	err := j.sideBySide(ctx, len(sections), func(ctx context.Context, j Job, cell int) error {
		put := r.before(cell, func(key, value []byte) error {
			switch key[0] {
			case globalsTable:
				m.bases[cell] = (&decoder{left: numbering.Leap(value, sections[cell].Taken, m.imported)}).uint()
			case directoryTable:
				m.noteDirectory(cell, keyNumber(key), decodeNode(value))
			}
			return nil
		})
		return j.readSection(ctx, sections[cell], "reading", destination{report: new(Report), put: put, end: func() error { return nil }})
	})
	if err != nil {
		return err
	}
	for _, dir := range slices.Collect(maps.Keys(m.vaulted)) {
		for dir = m.pinned[dir]; dir != 0 && !m.vaulted[dir]; dir = m.pinned[dir] {
			m.vaulted[dir] = true
		}
	}
	return r.eachName(ctx, func(t tangle, sound bool) error {
		winner := t.winner()
		switch {
		case winner != nil && m.vaulted[winner.number()]:
			m.renameRivals(t)
			m.reserve(t, winner)
		case !sound:
			m.renameRivals(t)
			m.leadTo(t, winner)
		}
		return nil
	})
}

func (m *mender) noteDirectory(cell int, parent uint64, n node) {
	if n.Inode == meta.Root || !n.isVault && n.pins == 0 {
		return
	}
	m.noting.Lock()
	defer m.noting.Unlock()
	number := meta.InCell(cell, n.Inode)
	m.pinned[number] = meta.InCell(cell, parent)
	if n.isVault {
		m.vaulted[number] = true
	}
}

func (m *mender) close() {
	for _, changes := range m.changes {
		changes.Close()
	}
}

func (m *mender) renameRivals(t tangle) {
	winner := t.winner()
	for _, e := range t.entries {
		if e == winner {
			continue
		}
		name := t.restoredName(e, m.digest)
		m.rename(e, t.name, name)
		if e.cell != 0 {
			m.addForward(0, name, m.newForward(0, name, e))
		}
	}
}

func (m *mender) leadTo(t tangle, winner *top) {
	if t.first.isSharedForward() {
		m.retire(t, t.first)
		if winner != nil {
			m.addForward(0, t.name, m.newForward(0, t.name, winner))
		}
		return
	}
	switch {
	case winner == nil:
		// The name is free. This forward says of itself that it no longer counts.
		m.redirect(t.first, t.name, forward.Target(t.name, 0, t.first.number()))
	case winner.cell == 0:
	case t.first != nil && t.first.isForward():
		m.redirect(t.first, t.name, forward.Target(t.name, winner.cell, 0))
	default:
		m.addForward(0, t.name, m.newForward(0, t.name, winner))
	}
}

// reserve does what client.ReserveTop does, which a cell that was copied before the vault was made has missed.
func (m *mender) reserve(t tangle, winner *top) {
	for cell := range m.bases {
		here := t.byCell[cell]
		switch {
		case cell == winner.cell:
		case here.isSharedForward() && !here.leadsTo(winner):
			m.retire(t, here)
			m.addForward(cell, t.name, retainedForGood(m.newForward(cell, t.name, winner)))
		case here != nil && here.isForward():
			n := retainedForGood(here.node)
			if !here.leadsTo(winner) {
				n.Text = forward.Target(t.name, winner.cell, 0)
				n.Size = uint64(len(n.Text))
			}
			m.put(cell, here.forwardKey(t.name), n.encode())
		default:
			m.addForward(cell, t.name, retainedForGood(m.newForward(cell, t.name, winner)))
		}
	}
}

func retainedForGood(n node) node {
	n.RetainMode = meta.Compliance
	n.RetainUntil = math.MaxInt64
	return n
}

// put leaves a failure to the sorter, which keeps it for Each. So does remove.
func (m *mender) put(cell int, key, value []byte) {
	_ = m.changes[cell].Put(key, value)
}

func (m *mender) remove(cell int, key []byte) {
	_ = m.changes[cell].Add(record.Change{Key: key, Deleted: true})
}

func inRoot(name string) meta.Place { return meta.Place{Directory: meta.Root, Name: name} }

func (m *mender) rename(e *top, from, to string) {
	value := e.value
	backlink := from
	if e.prefix != 0 {
		backlink = from[:min(e.prefix, uint64(len(from)))] + "/"
		whole := e.node
		whole.prefix = 0
		value = whole.encode()
	}
	m.remove(e.cell, encoder{e.table}.place(inRoot(from)))
	m.put(e.cell, encoder{e.table}.place(inRoot(to)), value)
	if e.isDirectory() {
		m.put(e.cell, numberedKey(parentTable, e.Inode), encoder{}.uint(meta.Root).rest(to))
		return
	}
	m.remove(e.cell, numberedKey(backlinkTable, e.Inode).place(inRoot(backlink)))
	m.put(e.cell, numberedKey(backlinkTable, e.Inode).place(inRoot(to)), nil)
}

// retire frees a name whose forward has others, which a new text would lead astray. The name that it gets is in no other cell.
func (m *mender) retire(t tangle, shared *top) {
	stub := newTop(shared.cell, entryTable, encoder{0}.uint(shared.Inode))
	m.rename(stub, t.name, t.restoredName(shared, m.digest))
	if to, _, _ := forward.Parse(shared.Text); to == shared.cell || to >= len(m.bases) {
		// It leads nowhere under any name, so for all it can say of itself that it no longer counts.
		m.redirect(shared, t.name, forward.Target(t.name, shared.cell, shared.number()))
	}
}

func (m *mender) redirect(e *top, name, target string) {
	n := e.node
	n.Text = target
	n.Size = uint64(len(target))
	m.put(e.cell, e.forwardKey(name), n.encode())
}

// newForward gives it the entry's owner, who may then move the name again.
func (m *mender) newForward(cell int, name string, to *top) node {
	number := m.bases[cell] + m.made[cell]
	m.made[cell]++
	target := forward.Target(name, to.cell, 0)
	now := m.imported.UnixNano()
	return node{Attr: meta.Attr{
		Inode: number, Version: number, Type: meta.TypeSymlink, Mode: 0o777, UID: to.UID, GID: to.GID,
		Size: uint64(len(target)), Text: target, Ctime: now, Mtime: now, Atime: now,
	}}
}

func (m *mender) addForward(cell int, name string, n node) {
	m.put(cell, encoder{entryTable}.place(inRoot(name)), n.encode())
	m.put(cell, numberedKey(backlinkTable, n.Inode).place(inRoot(name)), nil)
}

// before returns the destination of a cell's records, which passes the mended ones on. It takes that cell's changes.
func (m *mender) before(cell int, changes *puller, to destination) destination {
	// passThrough applies the changes up to a key, or all with nil, and reports whether one was of that very key.
	passThrough := func(last []byte) (replaced bool, err error) {
		for err == nil && changes.more && (last == nil || bytes.Compare(changes.next.Key, last) <= 0) {
			replaced = bytes.Equal(changes.next.Key, last)
			if !changes.next.Deleted {
				err = to.put(changes.next.Key, changes.next.Value)
			}
			changes.pass()
		}
		return replaced, errors.Join(err, changes.failure)
	}
	put := func(key, value []byte) error {
		replaced, err := passThrough(key)
		if replaced || err != nil {
			return err
		}
		if m.made[cell] > 0 {
			value = countForwards(m.made[cell], key, value)
		}
		return to.put(key, value)
	}
	end := func() error {
		_, err := passThrough(nil)
		if err != nil {
			return err
		}
		return to.end()
	}
	return destination{report: to.report, put: put, end: end}
}

// countForwards adds a cell's new ones to a record, if it is one that counts them.
func countForwards(made uint64, key, value []byte) []byte {
	d := &decoder{left: value}
	switch {
	case key[0] == globalsTable:
		return encoder{}.uint(d.uint() + made).rest(d.rest())
	case key[0] == accountTable && keyNumber(key) == meta.Root:
		return encoder{}.int(d.int() + int64(made)).rest(d.rest())
	case key[0] == directoryTable && keyNumber(key) == 0:
		root := decodeNode(value)
		root.Size += made
		return root.encode()
	}
	return value
}
