package executor

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

const (
	// A round's reads get another goroutine for every readsPerThread.
	readsPerThread = 40
	readThreads    = 4
)

// step is one round on its way through a seat.
type step struct {
	// encoded and reads are the round as it was sent, and size their bytes.
	encoded  []byte
	reads    [][]byte
	size     int
	prepared bool
	// entry is nil until the round is known to be committed.
	entry *wire.JournalEntry
	cuts  uint64

	// calls holds the writes and then the reads, until they are executed.
	calls *[]meta.Call
	// bundles holds the write bundles and then, from firstRead, the reads that came with the round.
	bundles   []bundle
	firstRead int
	round     variant.Round

	results variant.Results
	void    []uint64
}

type bundle struct {
	*wire.Bundle
	// Its calls are those of the step from first up to end.
	first, end int
	replies    []byte
}

var (
	callBuffers  = sync.Pool{New: func() any { return new([]meta.Call) }}
	replyBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

func newStep(number uint64, encoded []byte, reads [][]byte) *step {
	s := &step{encoded: encoded, reads: reads, size: len(encoded), round: variant.Round{Number: number}}
	for _, calls := range reads {
		s.size += len(calls)
	}
	return s
}

func (s *step) commit(d *wire.Delivery) {
	s.entry = &wire.JournalEntry{Number: d.Number, Position: d.Position, Hash: d.Hash, Round: s.encoded, Signature: d.Signature}
	s.cuts = d.Cuts
}

func (s *step) tentative() bool { return s.entry == nil }

// decode unpacks the round, and those of its reads that it holds the digests of.
func (s *step) decode() error {
	round := new(wire.Round)
	if err := proto.Unmarshal(s.encoded, round); err != nil {
		return fmt.Errorf("round %d: %w", s.round.Number, err)
	}
	rules := wire.RulesOf(round)
	if err := node.CheckRules(rules); err != nil {
		return fmt.Errorf("round %d: %w", s.round.Number, err)
	}
	s.calls = callBuffers.Get().(*[]meta.Call)
	for _, b := range round.Writes {
		s.addBundle(b, b.Calls, rules)
	}
	s.firstRead = len(s.bundles)
	writes := len(*s.calls)
	for i, calls := range s.reads[:min(len(s.reads), len(round.Reads))] {
		if digest := wire.Hash(calls); bytes.Equal(digest[:], round.Reads[i].Digest) {
			s.addBundle(round.Reads[i], calls, rules)
		}
	}
	s.round = variant.Round{
		Number: s.round.Number, Rules: rules, WallTime: round.WallTime, LeaseTime: round.LeaseTime, Purge: round.Purge, Writes: (*s.calls)[:writes:writes],
	}
	copy(s.round.Seed[:], round.Seed)
	for i := 1; i < len(round.Decisions); i += 2 {
		s.round.Decisions = append(s.round.Decisions, variant.Timer{ID: round.Decisions[i-1], Deadline: round.Decisions[i]})
	}
	return nil
}

func (s *step) addBundle(b *wire.Bundle, packed []byte, rules meta.Rules) {
	calls := *s.calls
	first := len(calls)
	for item := range wire.Items(packed) {
		calls = append(calls, meta.Call{})
		call := &calls[len(calls)-1]
		// A received message is never changed, so the call's strings can point into it.
		err := call.Decode(unsafe.String(unsafe.SliceData(item), len(item)))
		if err != nil || call.Op.IsRead() != b.Reads || call.Needs() > rules {
			*call = invalidCall(b.Reads)
		}
	}
	*s.calls = calls
	s.bundles = append(s.bundles, bundle{Bundle: b, first: first, end: len(calls)})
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

// execute applies the round, and answers its reads from the state that leaves.
func (s *step) execute(machine variant.Machine, now time.Duration) error {
	s.round.Now = now
	writes := len(s.round.Writes)
	s.results = variant.Results{
		Replies: make([]byte, 0, 48*writes), Ends: make([]int, 0, writes),
		Changes: make([]byte, 0, 160*writes+12*len(s.round.Decisions)),
	}
	if err := machine.Apply(&s.round, &s.results); err != nil {
		return err
	}
	if len(s.results.Ends) != writes {
		return fmt.Errorf("the variant answered %d of round %d's %d writes", len(s.results.Ends), s.round.Number, writes)
	}
	reads := s.bundles[s.firstRead:]
	var failure atomic.Pointer[error]
	inParallel(len(reads), min(1+(len(*s.calls)-writes)/readsPerThread, readThreads), func(i int) {
		if err := reads[i].read(machine, *s.calls); err != nil {
			failure.Store(&err)
		}
	})
	if err := failure.Load(); err != nil {
		return *err
	}
	clear(*s.calls)
	*s.calls = (*s.calls)[:0]
	callBuffers.Put(s.calls)
	s.calls = nil
	return nil
}

func (b *bundle) read(machine variant.Machine, calls []meta.Call) (err error) {
	buffer := replyBuffers.Get().(*[]byte)
	defer replyBuffers.Put(buffer)
	packed := (*buffer)[:0]
	for i := b.first; i < b.end; i++ {
		// The length is not known yet, so it gets three bytes whatever it needs.
		start := len(packed)
		if packed = append(packed, 0, 0, 0); start >= wire.MaxReadReplyBytes && calls[i].Op.IsBulky() {
			packed = append(packed, byte(meta.Overloaded))
		} else if packed, err = machine.Read(&calls[i], packed); err != nil {
			return err
		}
		size := len(packed) - start - 3
		packed[start], packed[start+1], packed[start+2] = byte(size)|0x80, byte(size>>7)|0x80, byte(size>>14)
	}
	*buffer, b.replies = packed, bytes.Clone(packed)
	return nil
}

// seal puts the round's results in canonical form, and returns the vote chain
// extended over them.
func (s *step) seal(chain []byte) []byte {
	replies := make([]byte, 0, len(s.results.Replies)+3*len(s.results.Ends))
	for i := range s.bundles[:s.firstRead] {
		b, start := &s.bundles[i], len(replies)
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
	s.results.Changes = s.results.Changes.Sorted()
	head := wire.Hash(chain, s.entry.Hash, replies, s.results.Changes, void)
	s.entry.Chain, s.entry.Replies = head[:], replies
	return head[:]
}
