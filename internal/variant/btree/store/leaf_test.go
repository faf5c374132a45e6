package store

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/record"
)

// nearlyNode draws a node, or one that is cut short or has a number in a longer form than its shortest.
func nearlyNode(random *rand.Rand) []byte {
	value := []byte{byte(random.IntN(10))}
	for range len(nodeFields) + random.IntN(3) {
		if random.IntN(100) == 0 {
			value = append(value, 0x81, 0)
		} else {
			value = binary.AppendUvarint(value, random.Uint64()>>random.IntN(160))
		}
	}
	if random.IntN(10) == 0 {
		return value[:random.IntN(len(value))]
	}
	return value
}

func TestALeafGivesBackEveryRecordToTheByte(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	var records record.Batch
	for range 2000 {
		key := binary.BigEndian.AppendUint64([]byte{"dep"[random.IntN(3)]}, random.Uint64N(600))
		key = binary.BigEndian.AppendUint64(key, random.Uint64N(2))
		key = binary.BigEndian.AppendUint64(key, random.Uint64())
		// A key of the first table is too short to echo, so that seek can go its fast way there.
		if key[0] == 'd' {
			key = key[:echoEnd-1]
		}
		records.Put(key[:1+random.IntN(len(key))], nearlyNode(random))
	}
	records = records.Sorted()
	var leaf, lastKey []byte
	var last fields
	forms := map[uint64]bool{}
	for change := range records.All() {
		leaf = appendRow(leaf, lastKey, &last, &row{key: change.Key, tail: change.Value})
		lastKey = change.Key
		forms[last[formField]] = true
	}
	if len(forms) != echoForm+1 {
		t.Errorf("only the forms %v were drawn", forms)
	}
	var r row
	for range 2000 {
		wanted := binary.BigEndian.AppendUint64([]byte{'d'}, random.Uint64N(600))
		wanted = binary.BigEndian.AppendUint64(wanted, random.Uint64N(3))[:random.IntN(18)]
		r.seek(leaf, wanted)
		got := string(r.key)
		r.seekSlowly(leaf, wanted)
		if got != string(r.key) {
			t.Fatalf("seeking %x gives %x, want %x", wanted, got, r.key)
		}
	}
	for change := range records.All() {
		found, _ := r.find(leaf, change.Key)
		if found == nil || !bytes.Equal(found, change.Value) {
			t.Fatalf("%x is %x, want %x", change.Key, found, change.Value)
		}
	}
}

// Most records are copied as they were encoded, after others that have left the fields in any state.
func TestDrainsKeepNodesAndEchoesToTheByte(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 9))
	tree, err := Open(optionsFor(t, t.TempDir()))
	check(t, err)
	want := records{}
	for checkpoint := range uint64(30) {
		var batch record.Batch
		for range 500 {
			key := binary.BigEndian.AppendUint64([]byte{"dep"[random.IntN(3)]}, random.Uint64N(3000))
			key = binary.BigEndian.AppendUint64(key, random.Uint64N(2))
			if random.IntN(4) == 0 {
				batch.Delete(key)
				delete(want, string(key))
			} else {
				want[string(key)] = string(nearlyNode(random))
				batch.Put(key, []byte(want[string(key)]))
			}
		}
		check(t, tree.Apply(checkpoint+1, batch.Sorted()))
		tree.drainAll(func() { tree.due = slices.Collect(tree.level.Load().all()) }, time.Now().Add(time.Hour))
		found, err := scanAll(tree)
		check(t, err)
		if !maps.Equal(found, want) {
			t.Fatalf("drain %d changed the records", checkpoint)
		}
	}
	check(t, tree.Close())
}
