package executor

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// newListings is a host that is about to be sent some rounds with the longest listings after each, while one kind of its workers stands still.
func newListings(t *testing.T, rounds uint64, stalled string, withWrites bool) *scramble {
	s := newScramble(t, 0, 0, 0)
	for s.work() {
	}
	s.stalled = stalled
	hash := s.host.(*Host).seat.hash
	for number := uint64(1); number <= rounds; number++ {
		request := meta.Request{Op: meta.OpList, Path: pathFor(number)}
		count := meta.RoundWeight / request.Weight()
		calls := slices.Repeat(wire.AppendItem(nil, request.Append(new(meta.Caller).Append(nil))), int(count))
		bundle := &wire.Bundle{Gateway: "g1", Id: readsID, Reads: true, Calls: calls, Count: uint32(count), Cost: uint32(count * request.Weight())}
		round := &wire.Round{Rules: uint32(meta.OldestRules)}
		if withWrites {
			round.Writes = []*wire.Bundle{s.newBundle(writesID, meta.OpUnlink, pathFor(number), 1)}
		}
		encoded, err := proto.Marshal(round)
		if err != nil {
			t.Fatal(err)
		}
		d := &wire.Delivery{Number: number, PreviousHash: hash, Round: encoded, Hash: wire.RoundHash(hash, number, encoded)}
		s.rounds = append(s.rounds, d)
		s.placements = append(s.placements, &wire.Placement{Round: number, Bundle: bundle})
		hash = d.Hash
	}
	return s
}

// drain runs the host until it can do no more, and has been sent every round.
func (s *scramble) drain() {
	for s.work() || s.next <= uint64(len(s.rounds)) {
		s.deliver()
	}
}

func (s *scramble) expectAllAnswered() {
	s.stalled = ""
	s.drain()
	if s.answered != uint64(len(s.rounds)) {
		s.t.Errorf("it came to rest at round %d of %d", s.answered, len(s.rounds))
	}
}

// A plan for such a listing has held a quarter of a megabyte.
func TestASeatThatLagsPreparesFewListings(t *testing.T) {
	s := newListings(t, 300, "read", false)
	s.drain()
	if s.machine.mostCalls > 512 {
		t.Errorf("it had %d listings prepared at once", s.machine.mostCalls)
	}
	s.expectAllAnswered()
}

// wordy is a machine that makes the last reply of each round long, and counts the bytes.
type wordy struct {
	variant.Machine
	page     []byte
	answered atomic.Int64
}

func (m *wordy) Apply(round *variant.Round, plan variant.Plan, now time.Duration, out *variant.Results) (variant.View, error) {
	view, err := m.Machine.Apply(round, plan, now, out)
	out.Replies = append(out.Replies, m.page...)
	out.Ends[len(out.Ends)-1] = len(out.Replies)
	m.answered.Add(int64(len(m.page)))
	return view, err
}

func TestASeatWithASlowJournalHoldsFewReplies(t *testing.T) {
	s := newListings(t, 200, "journal", true)
	seat := s.host.(*Host).seat
	machine := &wordy{Machine: seat.machine, page: make([]byte, 1<<20)}
	seat.machine = machine
	s.drain()
	if held := machine.answered.Load() >> 20; held > 100 {
		t.Errorf("it held %d MiB of replies", held)
	}
	s.expectAllAnswered()
}
