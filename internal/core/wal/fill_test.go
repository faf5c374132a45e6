package wal

import (
	"math/rand/v2"
	"testing"

	"ledgerline/internal/lab/simdisk"
)

// roomySegmentBytes is filled in steps of about twenty records.
const roomySegmentBytes = 64 << 10

func TestMostSyncsOfANewFileOverwrite(t *testing.T) {
	u := &user{t: t, disk: simdisk.New(roomySegmentBytes)}
	must(t, u.open())
	const syncs = 2000
	grew := 0
	for range syncs {
		before := u.disk.Bytes(dir)
		must(t, u.append(1), u.sync())
		if u.disk.Bytes(dir) > before {
			grew++
		}
	}
	if grew > syncs/10 {
		t.Errorf("%d of %d syncs made a file longer", grew, syncs)
	}
}

func TestZerosAheadCostNoRecordInAPowerCut(t *testing.T) {
	for seed := range uint64(20) {
		u := &user{t: t, disk: simdisk.New(roomySegmentBytes)}
		random := rand.New(rand.NewPCG(seed, 0))
		for range 5 {
			must(t, u.open())
			for range random.IntN(400) {
				must(t, u.append(1+random.IntN(3)), u.sync())
			}
			must(t, u.append(2), u.log.Write(), u.append(2), u.log.Write())
			u.disk.CutPower(random)
		}
		must(t, u.open())
	}
}

// What follows damage may be the only copy of records, which an operator can still save.
func TestOpeningWritesNoZerosOverWhatFollowsDamage(t *testing.T) {
	u := &user{t: t, disk: simdisk.New(roomySegmentBytes)}
	must(t, u.open(), u.append(5), u.sync())
	stored := make([]byte, u.held[3].at.size)
	_, readErr := u.log.last().file.ReadAt(stored, u.held[3].at.offset+frameBytes)
	_, err := u.log.last().file.WriteAt([]byte("rot"), u.held[2].at.offset+frameBytes)
	must(t, readErr, err)
	_, err = Open(u.disk, dir, func(Location, []byte) error { return nil })
	must(t, err)
	if !u.disk.Holds(dir, stored) {
		t.Error("a record after the damage was overwritten")
	}
}
