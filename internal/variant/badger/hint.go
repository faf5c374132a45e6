package badger

import (
	"bytes"
	"sync/atomic"
	"unsafe"

	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

const (
	// hintSlots is more than the calls that the host prefetches ahead.
	hintSlots = 1 << 14
	// These bound the memory of hints: the size of a path or record in one, the
	// size of its notes, and how many have a listing.
	maxHintedBytes = 512
	maxNotesBytes  = 1 << 10
	maxListings    = 1 << 10

	writtenSlots = 1 << 18
)

// hint is what Prefetch found in the store for a path that has a shortcut, so that
// Apply or Read need not look again. It is true of any call with that path, and
// changes only by losing its listing. Each part holds until a later round writes its inode: an entry
// cannot change without both its directory and its inode being written.
type hint struct {
	round              uint64 // one that was stored before the search began
	path               []byte
	nameStart, nameEnd int // in path
	shortcut           []byte

	dir, inode        uint64 // inode is 0 if the name has no entry
	dirRecord, record []byte // nil unless the call will need them
	listing           atomic.Pointer[listing]
	// notes are the other records that the call needed.
	notes record.Batch
}

// hints are found by the address of their call, so neighbours are neighbours here too.
type hints struct {
	slots [hintSlots]atomic.Pointer[hint]
	// listed is the latest to get a listing, by the count of those.
	listed   [maxListings]atomic.Pointer[hint]
	listings atomic.Uint64
}

func (t *hints) add(c *meta.Call, h *hint) {
	if h.listing.Load() != nil {
		if oldest := t.listed[t.listings.Add(1)%maxListings].Swap(h); oldest != nil {
			oldest.listing.Store(nil)
		}
	}
	t.slot(c).Store(h)
}

func (t *hints) slot(c *meta.Call) *atomic.Pointer[hint] {
	return &t.slots[uintptr(unsafe.Pointer(c))/unsafe.Sizeof(*c)%hintSlots]
}

// noHint is about no inode and no place.
var noHint = new(hint)

func (t *hints) of(c *meta.Call) *hint {
	if h := t.slot(c).Load(); h != nil {
		return h
	}
	return noHint
}

// written is the latest round to write any inode with a slot's remainder.
type written [writtenSlots]uint64

func (w *written) of(inode uint64) *uint64 { return &w[inode%writtenSlots] }

// isAsHinted reports whether an inode is known to be as the view's hint found it.
func (v *view) isAsHinted(inode uint64) bool {
	return inode != 0 && (*v.overlay.written.of(inode) <= v.hint.round || v.isUnchanged(inodeTable, inode, nil))
}

// isHintRecent reports whether the overlay still has every change since the hint's round.
func (v *view) isHintRecent() bool { return v.hint.round >= v.overlay.forgotten }

// isUnchanged asks the overlay whether a record is as the hint found it.
func (v *view) isUnchanged(table byte, number uint64, name []byte) bool {
	key := append(make(encoder, 0, lineBytes).byte(table).be64(number), name...)
	return v.isHintRecent() && v.overlay.get(keyHasher.hash(key), key) == nil
}

// hintedDir returns the directory of a place and the name in it, or 0.
func (v *view) hintedDir(at uint64, path string) (dir uint64, name string) {
	if h := v.hint; h.dir != 0 && at <= meta.Root && path == string(h.path) {
		return v.shortcuts.follow(h.shortcut), path[h.nameStart:h.nameEnd]
	}
	return 0, ""
}

func (v *view) hintedEntry(dir uint64, name string) (inode uint64, known bool) {
	h := v.hint
	return h.inode, dir == h.dir && name == string(h.name()) &&
		(v.isAsHinted(h.inode) || *v.overlay.written.of(dir) <= h.round || v.isUnchanged(entryTable, dir, h.name()))
}

// hintedRecord returns an inode's record, or nil.
func (v *view) hintedRecord(inode uint64) []byte {
	switch h := v.hint; {
	case inode == h.inode && v.isAsHinted(inode):
		return h.record
	case inode == h.dir && v.isAsHinted(inode):
		return h.dirRecord
	}
	return nil
}

// noted returns the hint's note of a key that the overlay lacks.
func (v *view) noted(key []byte) (note record.Change, known bool) {
	if v.isHintRecent() {
		for note := range v.hint.notes.All() {
			if bytes.Equal(note.Key, key) {
				return note, true
			}
		}
	}
	return note, false
}

func (h *hint) name() []byte { return h.path[h.nameStart:h.nameEnd] }

func (h *hint) isEmpty() bool { return h.dir == 0 && len(h.notes) == 0 && h.listing.Load() == nil }
