package executor

import (
	"errors"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/simdisk"
	"ledgerline/internal/lab/waltest"
)

// FuzzJournal demands of any records either a verdict of damage, or a journal
// whose head is the highest round that an operator would be shown.
func FuzzJournal(f *testing.F) {
	entry := func(number uint64) []byte {
		encoded, _ := proto.Marshal(&wire.JournalEntry{Number: number, Position: &wire.Position{Term: 1, Index: number}, Hash: make([]byte, 32)})
		return encoded
	}
	f.Add(waltest.Pack(entry(1), entry(2), entry(3), entry(2)), uint64(2))

	f.Fuzz(func(t *testing.T, records []byte, trimmed uint64) {
		folder, highest := waltest.Write(t, journalDir, records), uint64(0)
		unreadable := ReadJournal(folder, func(entry *wire.JournalEntry) error {
			highest = max(highest, entry.Number)
			return nil
		})
		found := newChain()
		j, err := openJournal(folder, found)
		if err != nil || unreadable != nil {
			if !errors.Is(err, node.ErrDamaged) || !errors.Is(unreadable, node.ErrDamaged) {
				t.Fatalf("opening: %v; reading: %v", err, unreadable)
			}
			return
		}
		if found.last != highest {
			t.Fatalf("the head is round %d, not %d", found.last, highest)
		}
		if err := errors.Join(j.trim(trimmed), j.append(&wire.JournalEntry{Number: highest | 1}), j.flush(true)); err != nil {
			t.Fatal(err)
		}
	})
}

func TestRoundsThatDamageCutsOffAreKeptWhileTheyAreNeeded(t *testing.T) {
	folder := simdisk.New(100)
	filler := make([]byte, 100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(filler) // so that each round fills a segment, although it is compressed
	instance := func(trimmed, from, through uint64) {
		j, err := openJournal(folder, newChain())
		if err != nil {
			t.Fatal(err)
		}
		for round := from; round <= through; round++ {
			err = errors.Join(err, j.trim(trimmed), j.append(&wire.JournalEntry{Number: round, Round: filler}), j.flush(true))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	instance(0, 1, 5)
	second, _ := folder.Open(journalDir + "/0001.log")
	round2 := make([]byte, 64)
	second.ReadAt(round2, 50)
	third, _ := folder.Open(journalDir + "/0002.log")
	third.WriteAt([]byte("a hole"), 60)

	instance(1, 6, 9)
	if !folder.Holds(journalDir, round2) {
		t.Error("round 2 was overwritten while the monitors had trimmed only round 1")
	}
	instance(5, 10, 15)
	if folder.Holds(journalDir, round2) {
		t.Error("round 2 is kept although it is no longer needed")
	}
}
