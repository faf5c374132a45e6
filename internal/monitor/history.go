package monitor

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/monitor/state"
	"ledgerline/internal/wire"
)

// snapshotEvery is the number of checkpoints between places where the log can be trimmed.
const snapshotEvery = 8

// maxCuts bounds those places.
const maxCuts = 16

// history is the committed rounds that a seat may still ask for.
type history struct {
	rounds []pastRound
	// bytes is the size of all rounds ever added.
	bytes uint64
	cuts  []cut
}

type pastRound struct {
	*wire.Delivery
	bytesBefore uint64
}

// cut is the state at a checkpoint, ready to become the Raft snapshot.
type cut struct {
	checkpoint, round, index uint64
	state                    []byte
}

func (h *history) add(d *wire.Delivery, s *state.State) error {
	h.rounds = append(h.rounds, pastRound{d, h.bytes})
	h.bytes += uint64(len(d.Round))
	if d.Cuts == 0 || d.Cuts%snapshotEvery != 0 {
		return nil
	}
	encoded, err := proto.Marshal(s.State)
	if len(h.cuts) == maxCuts { // trimming is stuck, and will resume at the oldest or near the newest
		h.cuts = slices.Delete(h.cuts, maxCuts/2, maxCuts/2+1)
	}
	h.cuts = append(h.cuts, cut{d.Cuts, d.Number, d.Position.Index, encoded})
	return err
}

// round returns a round by number, or nil if it is trimmed or yet to come.
func (h *history) round(number uint64) *pastRound {
	if len(h.rounds) == 0 || number < h.rounds[0].Number || number-h.rounds[0].Number >= uint64(len(h.rounds)) {
		return nil
	}
	return &h.rounds[number-h.rounds[0].Number]
}

// size is the bytes of the rounds that are held.
func (h *history) size() uint64 {
	if len(h.rounds) == 0 {
		return 0
	}
	return h.bytes - h.rounds[0].bytesBefore
}

// trim drops the rounds through the latest cut at or before a checkpoint, and returns that cut.
func (h *history) trim(checkpoint uint64) (latest cut, found bool) {
	for len(h.cuts) > 0 && h.cuts[0].checkpoint <= checkpoint {
		latest, found, h.cuts = h.cuts[0], true, h.cuts[1:]
	}
	if found {
		drop := latest.round + 1 - h.rounds[0].Number
		clear(h.rounds[:drop])
		h.rounds = h.rounds[drop:]
	}
	return latest, found
}
