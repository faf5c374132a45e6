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

// newListings is a host that is about to be sent some rounds which are full of the longest listings, while one kind of its workers stands still.
func newListings(t *testing.T, rounds uint64, stalled string) *scramble {
	s := newScramble(t, 0, 0, 0)
	for s.work() {
	}
	s.stalled = stalled
	hash := s.host.(*Host).seat.hash
	for number := uint64(1); number <= rounds; number++ {
		request := meta.Request{Op: meta.OpList, Path: pathFor(number)}
		count := meta.RoundWeight / request.Weight()
		calls := slices.Repeat(wire.AppendItem(nil, request.Append(new(meta.Caller).Append(nil))), int(count))
		digest := wire.Hash(calls)
		bundle := &wire.Bundle{Gateway: "g1", Id: readsID, Reads: true, Digest: digest[:], Cost: uint32(count * request.Weight())}
		encoded, err := proto.Marshal(&wire.Round{Rules: uint32(meta.OldestRules), Reads: []*wire.Bundle{bundle}})
		if err != nil {
			t.Fatal(err)
		}
		d := &wire.Delivery{Number: number, PreviousHash: hash, Round: encoded, Reads: [][]byte{calls}, Hash: wire.RoundHash(hash, number, encoded)}
		s.rounds = append(s.rounds, d)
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
	s := newListings(t, 300, "read")
	s.drain()
	if s.machine.mostCalls > 512 {
		t.Errorf("it had %d listings prepared at once", s.machine.mostCalls)
	}
	s.expectAllAnswered()
}

// wordy is a machine that answers every read with a full page, and counts the bytes.
type wordy struct {
	variant.Machine
	page     []byte
	answered atomic.Int64
}

func (m *wordy) Apply(round *variant.Round, plan variant.Plan, now time.Duration, out *variant.Results) (variant.View, error) {
	view, err := m.Machine.Apply(round, plan, now, out)
	return wordyView{view, m}, err
}

type wordyView struct {
	variant.View
	of *wordy
}

func (v wordyView) Read(_ *meta.Call, _ variant.Plan, _ int, dst []byte) ([]byte, error) {
	v.of.answered.Add(int64(len(v.of.page)))
	return append(dst, v.of.page...), nil
}

func TestASeatWithASlowJournalHoldsFewReplies(t *testing.T) {
	s := newListings(t, 200, "journal")
	seat := s.host.(*Host).seat
	machine := &wordy{Machine: seat.machine, page: make([]byte, meta.PageBytes)}
	seat.machine = machine
	s.drain()
	if held := machine.answered.Load() >> 20; held > 100 {
		t.Errorf("it held %d MiB of replies", held)
	}
	s.expectAllAnswered()
}
