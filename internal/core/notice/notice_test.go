package notice

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/wire"
)

const (
	roundGap      = 10 * time.Millisecond
	roundsEachCut = 25
)

var (
	first, second = &node.Peer{ID: "e1", Variant: "lsm"}, &node.Peer{ID: "e2", Variant: "btree"}
	liars         = []*node.Peer{{ID: "e3", Variant: "isam"}, {ID: "e4", Variant: "isam"}}
)

// add gives a writer a round that changes a file, and the feed of a directory unless that is 0.
func add(w *Writer, round, dir uint64) *wire.Notice {
	var changes record.Batch
	changes.Put([]byte("e12345678name"), []byte("node"))
	if dir != 0 {
		changes.Delete(append(binary.BigEndian.AppendUint64([]byte{watchTable}, dir), 1))
	}
	return w.Add(round, int64(round)*int64(roundGap), changes, round%roundsEachCut == 0)
}

func TestASeatThatBeginsLaterMakesTheSameNotices(t *testing.T) {
	var early, late Writer
	random := rand.New(rand.NewPCG(1, 2))
	for round := uint64(1); round < 500; round++ {
		dir := random.Uint64N(3)
		want := add(&early, round, dir)
		if round > 2*roundsEachCut && !proto.Equal(add(&late, round, dir), want) {
			t.Fatalf("they differ in round %d", round)
		}
	}
}

// Two copies of one variant hide, invent and postdate changes, and are heard first. Honest notices may be lost.
func TestALiarNeitherHidesNorInventsAChange(t *testing.T) {
	for _, lossEvery := range []int{0, 10} {
		var writer Writer
		var reader Reader
		random := rand.New(rand.NewPCG(3, 4))
		unannounced := map[uint64]uint64{} // the round of each directory's first such change
		for round := uint64(1); round <= 5000; round++ {
			dir := random.Uint64N(2) * random.Uint64N(20)
			if dir != 0 && unannounced[dir] == 0 {
				unannounced[dir] = round
			}
			n := add(&writer, round, dir)
			if n == nil {
				continue
			}
			for _, lie := range []*wire.Notice{{After: n.After, Through: round + 1}, {After: n.After, Through: round, Directories: []uint64{99}}} {
				for _, liar := range liars {
					if believed, _ := reader.Hear(liar, lie); believed {
						t.Fatalf("%v was believed", lie)
					}
				}
			}
			reader.Hear(first, n)
			if lossEvery > 0 && random.IntN(lossEvery) == 0 {
				continue
			}
			believed, gap := reader.Hear(second, n)
			if !believed || gap && lossEvery == 0 {
				t.Fatalf("%v: believed %v, gap %v", n, believed, gap)
			}
			for dir, since := range unannounced {
				if !gap && (!slices.Contains(n.Directories, dir) || time.Duration(round-since)*roundGap > leastGap) {
					t.Fatalf("directory %d changed in round %d, and the notice is %v", dir, since, n)
				}
			}
			clear(unannounced)
		}
	}
}

func TestAfterForgettingEarlierRoundsAreBelieved(t *testing.T) {
	var reader Reader
	both := func(n *wire.Notice) (believed, gap bool) {
		reader.Hear(first, n)
		return reader.Hear(second, n)
	}
	both(&wire.Notice{After: 90, Through: 100})
	earlier := &wire.Notice{After: 40, Through: 50}
	if believed, _ := both(earlier); believed {
		t.Error("old news was believed")
	}
	reader.Forget()
	if believed, gap := both(earlier); !believed || !gap {
		t.Errorf("believed %v, gap %v", believed, gap)
	}
}
