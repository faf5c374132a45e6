package lsm

import (
	"bytes"
	"sync/atomic"
	"unsafe"
)

// keptBlocks has those of a table's blocks that lookups have read twice, since a system call costs more than the rest of a lookup.
// A table never changes, so none can be stale. They stay for as long as the table does, so a reader needs no lock and no copy.
//
// Scans and merges leave them alone, and so still find what has happened to the file.
type keptBlocks struct {
	// pages has nil or readOnce for a block that is not kept. Only a block of one page ever is.
	pages []atomic.Pointer[[pageBytes]byte]
	// bytes is what all this takes of the disk's room.
	bytes atomic.Int64
}

var readOnce = new([pageBytes]byte)

// KeepBlocks says whether lookups may keep more blocks, as far as there is room.
func (d *Disk) KeepBlocks(keeps bool) { d.keepsBlocks.Store(keeps) }

// keptBlock returns a block, or nil if that is not kept.
func (t *table) keptBlock(block int) []byte {
	kept := t.kept.Load()
	if kept == nil {
		return nil
	}
	page := kept.pages[block].Load()
	if page == nil || page == readOnce {
		return nil
	}
	return page[:]
}

// offer takes a block that a lookup has read and found intact.
func (d *Disk) offer(t *table, number int, block []byte) {
	if len(block) != pageBytes || !d.keepsBlocks.Load() || d.blockRoom.Load() < pageBytes {
		return
	}
	kept := t.kept.Load()
	if kept == nil {
		kept = &keptBlocks{pages: make([]atomic.Pointer[[pageBytes]byte], t.blockCount())}
		isFirst := t.kept.CompareAndSwap(nil, kept)
		if !isFirst {
			return
		}
		d.charge(kept, len(kept.pages)*int(unsafe.Sizeof(kept.pages[0])))
	}
	slot := &kept.pages[number]
	switch slot.Load() {
	case nil:
		slot.CompareAndSwap(nil, readOnce)
	case readOnce:
		isKept := slot.CompareAndSwap(readOnce, (*[pageBytes]byte)(bytes.Clone(block)))
		if isKept {
			d.charge(kept, pageBytes)
		}
	}
}

func (d *Disk) charge(kept *keptBlocks, count int) {
	kept.bytes.Add(int64(count))
	d.blockRoom.Add(-int64(count))
}

// dropBlocks frees the room of a table that nobody reads.
func (d *Disk) dropBlocks(t *table) {
	kept := t.kept.Swap(nil)
	if kept != nil {
		d.blockRoom.Add(kept.bytes.Load())
	}
}
