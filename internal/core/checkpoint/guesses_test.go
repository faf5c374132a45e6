package checkpoint

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"ledgerline/internal/core/record"
)

func TestTheTrashOfAFileThatWasSavedVeryOftenIsCopiedInManyLanes(t *testing.T) {
	key := func(name string, version uint64) []byte {
		place := binary.BigEndian.AppendUint64(numberedKey(trashTable, 7), 1)
		return binary.BigEndian.AppendUint64(append(append(place, name...), 0), version)
	}
	var records record.Batch
	for version := uint64(1000); version < 2000; version += 100 {
		records.Put(key("log", version), []byte("node"))
	}
	splits := splitsAfter(records, key("log", 2000), shortestLane)
	between := func(low, high []byte) int {
		return len(slices.DeleteFunc(slices.Clone(splits), func(s []byte) bool { return string(s) <= string(low) || string(s) >= string(high) }))
	}
	if within := between(key("log", 2000), key("log", 30_000)); within != mostNewLanes {
		t.Errorf("its next versions get %d more lanes, want %d", within, mostNewLanes)
	}
	if between(key("log", 1<<48), key("log.1", 0)) != 1 {
		t.Error("the next name waits for it")
	}
}

func TestGuessedLanesAfterAnEmptyOneAreAskedForTogether(t *testing.T) {
	r := newResync([]span{{[]byte("f"), nil}}, 0, false)
	for _, bounds := range []string{"de", "cd", "bc", "ab"} {
		r.lanes = slices.Insert(r.lanes, 0, &lane{span: span{[]byte(bounds[:1]), []byte(bounds[1:])}, guessedBytes: 1})
	}
	r.advance(r.lanes[0], nil, nil)
	if got := fmt.Sprintf("%s", r.missing()); got != "[{b e} {f }]" {
		t.Errorf("the lanes are %s", got)
	}
}
