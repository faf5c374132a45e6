package lsm

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"slices"
	"testing"

	"ledgerline/internal/core/variant"
)

// fill gives the same 3,000 keys new values, and stores them.
func (r *rig) fill() {
	changes := map[string][]byte{}
	for name := range 3000 {
		changes[keyOf(1, name)] = r.node()
	}
	r.apply(changes)
	r.settle()
}

// readsOfAll looks every key up, and returns how many reads that took.
func (r *rig) readsOfAll() uint64 {
	r.Helper()
	before := r.reader.Reads()
	for _, key := range slices.Sorted(maps.Keys(r.truth)) {
		value, err := r.tree.Get(nil, []byte(key))
		r.check(err)
		if !bytes.Equal(value, r.truth[key]) {
			r.Fatalf("%q is %x, want %x", key, value, r.truth[key])
		}
	}
	return r.reader.Reads() - before
}

func TestKeptBlocksSpareReadsAndGoWithTheirTables(t *testing.T) {
	r := newRig(t, 1)
	disk := r.tree.disk
	const room = 64 << 20
	disk.blockRoom.Store(room)
	for range 12 {
		r.fill()
		r.readsOfAll()
		r.readsOfAll()
		reads := r.readsOfAll()
		if reads != 0 {
			t.Fatalf("blocks that had been read twice took %d reads", reads)
		}
	}
	r.close()
	if disk.blockRoom.Load() != room {
		t.Errorf("%d bytes of room are left of %d, and no table is", disk.blockRoom.Load(), room)
	}
}

func TestKeptBlocksStayWithinTheirRoom(t *testing.T) {
	r := newRig(t, 1)
	r.fill()
	r.readsOfAll()
	reads := r.readsOfAll()
	left := r.tree.disk.blockRoom.Load()
	if reads == 0 || left < 0 || left >= pageBytes {
		t.Errorf("%d reads were needed, with %d bytes of room left", reads, left)
	}
}

func TestAScanFindsDamageBeneathAKeptBlock(t *testing.T) {
	r := newRig(t, 1)
	r.fill()
	r.readsOfAll()
	first := r.tree.current.Load().runs[0].tables[0]
	if first.keptBlock(0) == nil {
		t.Fatal("the first block is not kept")
	}
	file, err := os.OpenFile(r.tree.pathOf(tableName(first.number)), os.O_WRONLY, 0)
	r.check(err)
	_, err = file.WriteAt([]byte("damage"), headerBytes)
	r.check(errors.Join(err, file.Close()))
	err = r.tree.Scan(nil, nil, func(_, _ []byte) bool { return true })
	if !errors.Is(err, variant.ErrCorrupt) {
		t.Errorf("the scan gave %v", err)
	}
}
