package executor

import (
	"crypto/sha256"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
	"ledgerline/meta"
)

// placing is a scramble in which one bundle of reads, whose ID is placedID, follows each round.
type placing struct {
	*scramble
	size int
	// read has the rounds after which reads have been answered in this tenure.
	read map[uint64]bool
}

const placedID = readsID + 1

func (s *scramble) pack(op meta.Op, round uint64, count int) []byte {
	request := meta.Request{Op: op, Path: pathFor(round)}
	return slices.Repeat(wire.AppendItem(nil, request.Append(new(meta.Caller).Append(nil))), count)
}

func newPlacing(t *testing.T, seed, rounds uint64, size int) *placing {
	s := &placing{scramble: newScramble(t, seed, 0, 0), size: size, read: map[uint64]bool{}}
	hash := make([]byte, sha256.Size)
	for number := uint64(1); number <= rounds; number++ {
		writes := &wire.Bundle{Gateway: "g1", Id: writesID, Calls: s.pack(meta.OpUnlink, number, size)}
		encoded, err := proto.Marshal(&wire.Round{Rules: uint32(meta.OldestRules), Writes: []*wire.Bundle{writes}})
		if err != nil {
			t.Fatal(err)
		}
		d := &wire.Delivery{Number: number, PreviousHash: hash, Round: encoded, Hash: wire.RoundHash(hash, number, encoded)}
		s.rounds = append(s.rounds, d)
		hash = d.Hash
	}
	s.OnSend = s.see
	return s
}

func (s *placing) see(letter nodetest.Letter) {
	for _, reply := range letter.GetReplies().GetReplies() {
		s.read[reply.Round] = s.read[reply.Round] || reply.Bundle == placedID
	}
	vote := letter.GetVote().GetStatement()
	for i := range uint64(len(vote.GetDigests()) / sha256.Size) {
		before := vote.Number + i - 1
		s.machine.require(before == 0 || s.read[before], "voted on a round before it had answered the reads that precede it")
	}
}

// deliver sends the next round, and then its reads in a message of their own.
func (s *placing) deliver() {
	if s.next == 0 || s.next > uint64(len(s.rounds)) {
		return
	}
	number := s.next
	s.next++
	s.tell(&wire.Message{Body: &wire.Message_Deliveries{Deliveries: &wire.Deliveries{Subscription: s.subscription, Deliveries: s.rounds[number-1 : number]}}})
	for s.random.IntN(4) == 0 {
		s.work()
	}
	bundle := &wire.Bundle{Gateway: "g1", Id: placedID, Reads: true, Count: uint32(s.size), Cost: uint32(s.size), Calls: s.pack(meta.OpStat, number, s.size)}
	placed := []*wire.Placement{{Round: number, Bundle: bundle}}
	s.tell(&wire.Message{Body: &wire.Message_Deliveries{Deliveries: &wire.Deliveries{Subscription: s.subscription, Placements: placed}}})
}

func (s *placing) drain() {
	for s.work() || s.next != 0 && s.next <= uint64(len(s.rounds)) {
		s.deliver()
	}
}

func (s *placing) hasReadAll() bool {
	return !slices.ContainsFunc(s.rounds, func(d *wire.Delivery) bool { return !s.read[d.Number] })
}

func TestPlacedReadsKeepTheContractWhicheverWorkerIsSlow(t *testing.T) {
	mostViews := 0
	for seed := range uint64(4) {
		s := newPlacing(t, seed, 200, []int{2, mostCalls}[seed%2])
		for range 1500 {
			switch draw := s.random.IntN(600); {
			case draw == 0:
				s.OnSend = nil // the new term's leader is sent the last tenure's vote again
				s.reseat()
				s.OnSend = s.see
				clear(s.read)
			case draw < 5:
				s.stalled = []string{"", "prepare", "execute", "read", "read", "journal"}[s.random.IntN(6)]
			case draw < 120:
				s.deliver()
			case draw < 130:
				s.host.Tick()
			default:
				s.work()
			}
		}
		s.stalled = ""
		s.drain()
		m := s.machine
		m.require(s.hasReadAll() && m.plans == 0 && m.views == 1, "came to rest with reads unanswered, or with more than its newest view")
		m.require(m.mostViews <= variant.MaxViews, "had too many views")
		m.require(m.mostCalls < variant.MaxPreparedCalls+2*mostCalls, "had too many calls prepared")
		if t.Failed() {
			t.Fatalf("that was seed %d", seed)
		}
		mostViews = max(mostViews, m.mostViews)
	}
	if mostViews < variant.MaxViews {
		t.Errorf("the seeds reached only %d views", mostViews)
	}
}

func TestPlacedReadsDoNotWaitForTheJournal(t *testing.T) {
	s := newPlacing(t, 0, 100, 2)
	for s.work() {
	}
	s.stalled = "journal"
	s.drain()
	if !s.hasReadAll() {
		t.Errorf("it has answered only the reads after %v", s.read)
	}
}

func TestABacklogOfRoundsLeavesReadsTheirPlans(t *testing.T) {
	s := newPlacing(t, 0, 200, mostCalls)
	for s.work() {
	}
	s.stalled = "read"
	s.drain()
	s.stalled = ""
	s.drain()
	if unplanned := s.machine.unplannedReads.Load(); unplanned > 0 || !s.hasReadAll() {
		t.Errorf("%d reads had no plan, and those after %d rounds were answered", unplanned, len(s.read))
	}
}
