package executor

import (
	"fmt"
	"slices"
	"sync"
	"time"
	"unsafe"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// step is one round on its way through a seat.
type step struct {
	// encoded is the round as it was sent.
	encoded []byte
	size    int
	// unpacked is set from unpack until decode. callCount is at least the length of calls.
	unpacked  *wire.Round
	callCount int
	// weight is that of its writes.
	weight   meta.Weight
	prepared bool
	// dropped is set for a preview that was given up while a lane had it.
	dropped bool
	// entry is nil until the round is known to be committed.
	entry *wire.JournalEntry
	cuts  uint64
	// leapAt and revokes are known from decode on.
	leapAt  int64
	revokes bool

	// calls holds the writes, from decode until release.
	calls   *[]meta.Call
	bundles []*bundle
	round   variant.Round

	// plan and view are nil once they have been released.
	plan variant.Plan
	view variant.View
	// Once the round is sealed, results has only its changes, sorted. The memory that Apply wrote to then goes back in spare.
	results variant.Results
	spare   *variant.Results
	void    []uint64
}

type bundle struct {
	*wire.Bundle
	// Its calls are those of the step from first up to end.
	first, end int
	replies    []byte
}

var (
	callBuffers   = sync.Pool{New: func() any { return new([]meta.Call) }}
	resultBuffers = sync.Pool{New: func() any { return new(variant.Results) }}
)

func newStep(number uint64, encoded []byte) *step {
	return &step{encoded: encoded, size: len(encoded), round: variant.Round{Number: number}}
}

func (s *step) commit(d *wire.Delivery) {
	s.entry = &wire.JournalEntry{Number: d.Number, Position: d.Position, Hash: d.Hash, Round: s.encoded, Signature: d.Signature}
	s.cuts = d.Cuts
}

func (s *step) tentative() bool { return s.entry == nil }

// unpack goes as far as is needed to count the round's calls and weight.
func (s *step) unpack() error {
	s.unpacked = new(wire.Round)
	err := proto.Unmarshal(s.encoded, s.unpacked)
	if err == nil {
		err = node.CheckRules(wire.RulesOf(s.unpacked))
	}
	if err != nil {
		return fmt.Errorf("round %d: %w", s.round.Number, err)
	}
	for _, b := range s.unpacked.Writes {
		s.callCount += countItems(b.Calls)
		s.weight += meta.Weight(b.Cost)
	}
	if s.unpacked.LeapAt != 0 {
		s.callCount++
	}
	return nil
}

func countItems(packed []byte) (count int) {
	for range wire.Items(packed) {
		count++
	}
	return count
}

// decode decodes the round's writes.
func (s *step) decode() {
	round := s.unpacked
	s.unpacked = nil
	rules := wire.RulesOf(round)
	s.calls = callBuffers.Get().(*[]meta.Call)
	s.bundles = make([]*bundle, 0, len(round.Writes))
	for _, b := range round.Writes {
		s.addBundle(b, rules)
	}
	s.revokes = len(round.Control.GetRevoke()) > 0
	s.leapAt = round.LeapAt
	if s.leaps() {
		// Even this write draws a number, so the globals are among the changes.
		*s.calls = append(*s.calls, invalidCall(false))
	}
	writes := len(*s.calls)
	s.round = variant.Round{
		Number: s.round.Number, Rules: rules, WallTime: round.WallTime, LeaseTime: round.LeaseTime, Purge: round.Purge, Writes: (*s.calls)[:writes:writes],
	}
	copy(s.round.Seed[:], round.Seed)
	s.round.Decisions = slices.Grow(s.round.Decisions, len(round.Decisions)/2)
	for i := 1; i < len(round.Decisions); i += 2 {
		s.round.Decisions = append(s.round.Decisions, variant.Timer{ID: round.Decisions[i-1], Deadline: round.Decisions[i]})
	}
}

func (s *step) addBundle(b *wire.Bundle, rules meta.Rules) {
	first := len(*s.calls)
	*s.calls = appendCalls(*s.calls, b.Calls, false, rules)
	s.bundles = append(s.bundles, &bundle{Bundle: b, first: first, end: len(*s.calls)})
}

// appendCalls decodes a bundle of reads or of writes.
func appendCalls(calls []meta.Call, packed []byte, reads bool, rules meta.Rules) []meta.Call {
	for item := range wire.Items(packed) {
		calls = append(calls, meta.Call{})
		call := &calls[len(calls)-1]
		// A received message is never changed, so the call's strings can point into it.
		err := call.Decode(unsafe.String(unsafe.SliceData(item), len(item)))
		if err != nil || call.Op.IsRead() != reads || call.Needs() > rules {
			*call = invalidCall(reads)
		}
	}
	return calls
}

// invalidCall stands in for a call that a gateway should have refused, or that
// is newer than the round's rules and so may mean nothing to another seat's program.
// An ordered round is never dropped, and every variant answers these INVALID.
func invalidCall(read bool) meta.Call {
	if read {
		return meta.Call{Request: meta.Request{Op: meta.OpReadlink}}
	}
	return meta.Call{Request: meta.Request{Op: meta.OpRmdir}}
}

// execute applies the round, and keeps the view for the reads that are placed after it.
func (s *step) execute(machine variant.Machine, now time.Duration) (err error) {
	writes := len(s.round.Writes)
	s.spare = resultBuffers.Get().(*variant.Results)
	s.results = variant.Results{Replies: s.spare.Replies[:0], Ends: s.spare.Ends[:0], Changes: s.spare.Changes[:0]}
	s.view, err = machine.Apply(&s.round, s.plan, now, &s.results)
	if err != nil {
		return err
	}
	if len(s.results.Ends) != writes {
		return fmt.Errorf("the variant answered %d of round %d's %d writes", len(s.results.Ends), s.round.Number, writes)
	}
	return nil
}

// resultBytes is for a round that has been executed, and not yet sealed.
func (s *step) resultBytes() int { return len(s.results.Replies) + len(s.results.Changes) }

// release gives up the view and the plan of a round that has been prepared, and then the calls that they may point into.
func (s *step) release() {
	if s.plan != nil {
		s.plan.Release()
		s.plan = nil
	}
	if s.view != nil {
		s.view.Release()
		s.view = nil
	}
	recycle(s.calls)
	s.calls = nil
}

func recycle(calls *[]meta.Call) {
	clear(*calls)
	*calls = (*calls)[:0]
	callBuffers.Put(calls)
}

// seal puts the round's results in canonical form, and returns the vote chain
// extended over them.
func (s *step) seal(chain []byte) []byte {
	replies := make([]byte, 0, len(s.results.Replies)+3*len(s.results.Ends))
	for _, b := range s.bundles {
		start := len(replies)
		for call := b.first; call < b.end; call++ {
			replies = wire.AppendItem(replies, s.results.Reply(call))
		}
		b.replies = replies[start:len(replies):len(replies)]
	}
	var void []byte
	for _, i := range s.results.Void {
		void = append(void, wire.Number(uint64(i))...)
		s.void = append(s.void, s.round.Decisions[i].ID, s.round.Decisions[i].Deadline)
	}
	*s.spare = s.results
	s.results = variant.Results{Changes: s.results.Changes.Sorted()}
	resultBuffers.Put(s.spare)
	s.spare = nil
	if s.leaps() {
		s.raiseBase()
	}
	head := wire.Hash(chain, s.entry.Hash, replies, s.results.Changes, void)
	s.entry.Chain, s.entry.Replies = head[:], replies
	return head[:]
}
