package monitor

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/wire"
)

// snapshotEvery is the number of checkpoints between places where the log can be trimmed.
const snapshotEvery = 8

// Each bulkyCertificates add a megabyte to a snapshot, and that distance once more.
const bulkyCertificates = 4096

// maxCuts bounds those places.
const maxCuts = 16

// roundMemoryBytes is about what a round takes in a monitor's memory beside its encoding. An idle cell's rounds are little else.
const roundMemoryBytes = 512

// past is the committed rounds that a seat may still ask for.
type past struct {
	rounds []pastRound
	// bytes is the size of all rounds ever added, and readBytes that of the reads that went with them.
	bytes, readBytes uint64
	cuts             []cut
}

type pastRound struct {
	*wire.Delivery
	bytesBefore, readBytesBefore uint64
	// signature is this monitor's, made when it first delivers the round.
	signature []byte
}

// bytesSince is the most that sending the rounds from an earlier one up to this one takes.
func (r *pastRound) bytesSince(earlier *pastRound) uint64 {
	return r.bytesBefore - earlier.bytesBefore + r.readBytesBefore - earlier.readBytesBefore
}

// cut is the state at a checkpoint, ready to become the Raft snapshot.
type cut struct {
	checkpoint, round, index uint64
	state                    []byte
}

func (p *past) add(d *wire.Delivery, s *state.State) error {
	p.rounds = append(p.rounds, pastRound{Delivery: d, bytesBefore: p.bytes, readBytesBefore: p.readBytes})
	p.bytes += uint64(len(d.Round))
	if d.Cuts == 0 || d.Cuts%uint64(snapshotEvery*(1+len(s.Checkpoints)/bulkyCertificates)) != 0 {
		return nil
	}
	encoded, err := proto.Marshal(s.State)
	if len(p.cuts) == maxCuts { // trimming is stuck, and will resume at the oldest or near the newest
		p.cuts = slices.Delete(p.cuts, maxCuts/2, maxCuts/2+1)
	}
	p.cuts = append(p.cuts, cut{d.Cuts, d.Number, d.Position.Index, encoded})
	return err
}

// round returns a round by number, or nil if it is trimmed or yet to come.
func (p *past) round(number uint64) *pastRound {
	if len(p.rounds) == 0 || number < p.rounds[0].Number || number-p.rounds[0].Number >= uint64(len(p.rounds)) {
		return nil
	}
	return &p.rounds[number-p.rounds[0].Number]
}

// size is the memory of the rounds that are held.
func (p *past) size() uint64 {
	if len(p.rounds) == 0 {
		return 0
	}
	return p.bytes - p.rounds[0].bytesBefore + uint64(len(p.rounds))*roundMemoryBytes
}

// trim drops the rounds through the latest cut at or before a checkpoint, and returns that cut.
func (p *past) trim(checkpoint uint64) (latest cut, found bool) {
	for len(p.cuts) > 0 && p.cuts[0].checkpoint <= checkpoint {
		latest, found, p.cuts = p.cuts[0], true, p.cuts[1:]
	}
	if found {
		drop := latest.round + 1 - p.rounds[0].Number
		clear(p.rounds[:drop])
		p.rounds = p.rounds[drop:]
	}
	return latest, found
}
