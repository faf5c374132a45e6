package rules

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"ledgerline/internal/core/record"
)

// An edit is what one round did to one record of the tree. A value of nil is no record.
type edit struct {
	key, old, value []byte
	tick            tick
	// next is an edit of another key in the same tray.
	next *edit
}

func (e *edit) change() record.Change {
	return record.Change{Key: e.key, Value: e.value, Deleted: e.value == nil}
}

func (e *edit) isChange() bool {
	return (e.value == nil) != (e.old == nil) || !bytes.Equal(e.value, e.old)
}

const (
	deskBits  = 15
	deskTrays = 1 << deskBits
)

// The desk is where the serial stage leaves its edits, for the first plan or read that needs them to file in the overlay.
// Waking a goroutine for that would cost the serial stage as much as ten writes.
// The overlay is large and shared, so each visit to it waits for memory several times. The desk stays
// in the processor's cache, and can nearly always say that what a plan saw is still true.
type desk struct {
	trays [deskTrays]tray
	// isShared is set while lanes run. A lock waits for every earlier store, so it is not taken otherwise.
	isShared bool
	// swept is the tray that was swept last.
	swept int
	// last is the latest round that has ended, and filed the latest that is wholly in the overlay.
	last  atomic.Pointer[view]
	filed atomic.Pointer[moment]
	// unfiled has the rounds between those. Whoever takes one holds filing until it is filed.
	unfiled chan *view
	filing  sync.Mutex
	overlay *overlay
}

// open is for a machine whose state is at the given moment.
func (d *desk) open(o *overlay, start *view) {
	// Apply does the filing if that is this many rounds behind.
	const backlog = 16
	d.overlay = o
	d.last.Store(start)
	d.filed.Store(&start.moment)
	d.unfiled = make(chan *view, backlog)
}

// leave ends a round, whose edits wait to be filed.
func (d *desk) leave(v *view) {
	defer d.last.Store(v)
	d.sweep(64 + len(v.edits))
	isClear := d.filed.Load().tick == d.last.Load().tick
	if isClear && len(v.edits) == 0 {
		d.filed.Store(&v.moment)
		return
	}
	if len(d.unfiled) == cap(d.unfiled) {
		d.latest()
	}
	d.unfiled <- v
}

// sweep empties those of the next so many trays that have been filed. A forgotten edit would keep whole arenas alive.
func (d *desk) sweep(count int) {
	filed := d.filed.Load().tick
	forgotten := tick(d.overlay.forgotten.Load())
	for range count {
		d.swept = (d.swept + 1) % deskTrays
		t := &d.trays[d.swept]
		t.emptyIfFiled(filed)
		t.gaps = t.gaps.notedSince(forgotten)
	}
}

// fileThrough returns once the overlay has the edits of a round that has ended, and of all before it.
func (d *desk) fileThrough(end tick) {
	if d.filed.Load().tick >= end {
		return
	}
	d.filing.Lock()
	defer d.filing.Unlock()
	for d.filed.Load().tick < end {
		v := <-d.unfiled
		d.overlay.add(v.edits)
		v.edits = nil
		d.filed.Store(&v.moment)
	}
}

// latest files the rounds that have ended. A plan must see them, since
// their replies may have told its callers of a new path.
func (d *desk) latest() *moment {
	v := d.last.Load()
	d.fileThrough(v.tick)
	return &v.moment
}

// isScanned says that a key is of a table that writes scan. Those have each group in one tray.
func isScanned(key []byte) bool { return key[0] == backlinkTable || key[0] == xattrTable }

// trayOf may be called from any goroutine.
func (d *desk) trayOf(key []byte) *tray {
	if isScanned(key) {
		return d.trayOfGroup(binary.BigEndian.Uint64(key[1:]))
	}
	return &d.trays[d.overlay.hash(key)%deskTrays]
}

func (d *desk) trayOfGroup(inode uint64) *tray {
	return &d.trays[d.overlay.scatter.of(inode, deskBits)]
}

// trayBy is trayOf for a key whose hash is known.
func (d *desk) trayBy(hash uint64, key []byte) *tray {
	if isScanned(key) {
		return d.trayOf(key)
	}
	return &d.trays[hash%deskTrays]
}

func (d *desk) lock(t *tray) {
	if d.isShared {
		t.mu.Lock()
	}
}

func (d *desk) unlock(t *tray) {
	if d.isShared {
		t.mu.Unlock()
	}
}

// get returns the latest value of a key if its tray has it. It also says whether the key is as it was at a tick.
func (d *desk) get(t *tray, key []byte, seen tick) (latest []byte, isOnDesk, isUnchanged bool) {
	d.lock(t)
	defer d.unlock(t)
	if t.edited <= seen {
		return nil, false, true
	}
	e := t.find(key)
	if e == nil {
		return nil, false, false
	}
	return e.value, true, false
}

// set keeps all three slices. It returns the edit that it made, or nil if the key had one in this round already.
func (d *desk) set(key, old, value []byte, now tick) *edit {
	t := d.trayOf(key)
	d.lock(t)
	defer d.unlock(t)
	if value != nil {
		t.gaps.fill(key)
	}
	return t.set(edit{key: key, old: old, value: value, tick: now}, d.filed.Load().tick)
}

// between is that of the overlay, for a group of a table that writes scan.
func (d *desk) between(start, end []byte, limit int) (changes []record.Change, reached []byte) {
	t := d.trayOf(start)
	d.lock(t)
	defer d.unlock(t)
	changes = t.from(start, end, limit+1)
	if len(changes) > limit {
		return changes[:limit], changes[limit].Key
	}
	return changes, end
}

func byKey(a, b record.Change) int { return bytes.Compare(a.Key, b.Key) }

// amend brings the overlay's changes below some key up to date with those of the desk.
func amend(filed, latest []record.Change, end []byte) []record.Change {
	count, _ := slices.BinarySearchFunc(latest, record.Change{Key: end}, byKey)
	if count == 0 {
		return filed
	}
	changes := slices.Concat(latest[:count], filed)
	slices.SortStableFunc(changes, byKey)
	return slices.CompactFunc(changes, func(a, b record.Change) bool { return bytes.Equal(a.Key, b.Key) })
}
