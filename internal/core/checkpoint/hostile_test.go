package checkpoint

import (
	"crypto/sha256"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// bench is a store manager among peers that the test plays. A peer's variant is its
// first letter, and the store manager's store is always at the certified checkpoint.
type bench struct {
	node.Env
	manager *Manager
	random  *rand.ChaCha8
	sent    []letter
}

type letter struct {
	to string
	*wire.Message
}

func newBench(peers ...string) *bench {
	b := &bench{random: rand.NewChaCha8([32]byte{})}
	b.manager = &Manager{
		env: b, storing: b, view: new(wire.View), ready: true, rangeBytes: 300, partBytes: 100, shareBytes: 1 << 40,
		certificates: map[uint64]*wire.Certificate{}, held: map[uint64]*held{}, fetcher: newFetcher(),
	}
	for _, id := range peers {
		status := &wire.Status{Phase: wire.Status_WHOLE, Applied: 1 << 32}
		b.manager.view.Members = append(b.manager.view.Members, &wire.Member{Id: id, Variant: id[:1], Status: status})
		b.manager.Link(&node.Peer{ID: id}, true)
	}
	return b
}

func (b *bench) Random(p []byte)                 { _, _ = b.random.Read(p) }
func (b *bench) Self() *node.Peer                { return &node.Peer{ID: b.manager.self.ID} }
func (b *bench) Log() *slog.Logger               { return slog.New(slog.DiscardHandler) }
func (b *bench) Send(to string, m *wire.Message) { b.sent = append(b.sent, letter{to, m}) }
func (b *bench) Do(_ func() error, done func())  { done() }

// passCheckpoint has each source answer the ranges asked of it: truly, unless
// it is of variant c, when lie says what becomes of the answer.
func (b *bench) passCheckpoint(lie func(*node.Peer, *wire.Range) *wire.Range) {
	mgr := b.manager
	mgr.ticks += node.Second / 4
	mgr.certified++
	mgr.certifiedAt = mgr.ticks
	if !mgr.resync.holdsAt(mgr.logged) {
		mgr.logged++
	}
	for mgr.stepResync(); mgr.logged < mgr.certified && !mgr.resync.holdsAt(mgr.logged); {
		mgr.logged++
	}
	mgr.queued, mgr.applied = mgr.logged, mgr.logged
	mgr.stepResync()
	for _, l := range b.sent {
		if request := l.GetRangeRequest(); request != nil {
			answer := &wire.Range{Request: request}
			answer.Statement = &wire.Statement{Kind: wire.Statement_RANGE, Number: request.Checkpoint, Subject: request.Subject(), Digests: answer.Digest()}
			if l.to[0] == 'c' {
				answer = lie(&node.Peer{ID: l.to}, answer)
			}
			if answer != nil {
				mgr.receiveRange(&node.Peer{ID: l.to}, answer)
			}
		}
	}
	b.sent = nil
}

// Every range has three sources, and so one of the liar's.
func TestALiarCannotStopADoubtedResync(t *testing.T) {
	for name, lie := range map[string]func(*node.Peer, *wire.Range) *wire.Range{
		"refusing": func(_ *node.Peer, r *wire.Range) *wire.Range { return &wire.Range{Request: r.Request} },
		"silent":   func(*node.Peer, *wire.Range) *wire.Range { return nil },
		"forging, and refusing once it is suspected": forgeOnce(),
		"garbling": func(_ *node.Peer, r *wire.Range) *wire.Range { r.Statement.Number++; return r },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench("a1", "a2", "b1", "b2", "b3", "c1", "c2", "c3")
			b.manager.resync = newResync(wholeSpans(), 0, false)
			for !b.manager.resync.copied && b.manager.ticks < 30*node.Second {
				b.passCheckpoint(lie)
			}
			if left := b.manager.resync.missing(); len(left) > 0 {
				t.Errorf("%d spans are still missing, though two variants served every range", len(left))
			}
		})
	}
}

// forgeOnce signs a false digest for each range the first time that it is asked, and refuses it from then on.
func forgeOnce() func(*node.Peer, *wire.Range) *wire.Range {
	forged := map[string]bool{}
	return func(_ *node.Peer, r *wire.Range) *wire.Range {
		if forged[string(r.Request.Start)] {
			return &wire.Range{Request: r.Request}
		}
		forged[string(r.Request.Start)] = true
		r.Records = []byte("forged")
		r.Statement.Digests = r.Digest()
		return r
	}
}

func TestASourceCannotDrawOutACheckpoint(t *testing.T) {
	changes := make([]byte, 250)
	digest := sha256.Sum256(changes)
	for claimed, wantParts := range map[uint64]int{250: 3, 1 << 29: 1} {
		b := newBench("c1")
		mgr := b.manager
		mgr.certify([]*wire.Certificate{{Rules: uint32(meta.OldestRules), Number: 1, Digest: digest[:], Size: uint64(len(changes))}})
		parts := 0
		for mgr.fetch(); len(mgr.fetcher.pending) > 0 && parts < 1000; parts++ {
			offset := b.sent[len(b.sent)-1].GetCheckpointRequest().GetOffset()
			mgr.receivePart("c1", &wire.CheckpointPart{
				Number: 1, Offset: offset, Size: claimed, Data: make([]byte, min(claimed-offset, 100)),
				Statement: &wire.Statement{Digests: slices.Clone(digest[:])},
			})
		}
		if held := mgr.held[1] != nil; parts != wantParts || held != (claimed == 250) {
			t.Errorf("of 250 bytes said to be %d, it took %d parts, want %d; held: %v", claimed, parts, wantParts, held)
		}
	}
}

// A source reads and hashes all of a checkpoint before it sends the first part, and then waits for the credit that this took.
func TestACheckpointIsFetchedHoweverLongItsSourcesTakeToReadIt(t *testing.T) {
	const parts, readTicks = 500, 10 * node.Second
	b := newBench("a1", "b1", "c1")
	mgr := b.manager
	changes := make([]byte, parts*mgr.partBytes)
	digest := sha256.Sum256(changes)
	mgr.certify([]*wire.Certificate{{Rules: uint32(meta.OldestRules), Number: 1, Digest: digest[:], Size: uint64(len(changes))}})
	due := map[node.Ticks][]letter{}
	for ; mgr.held[1] == nil; mgr.ticks++ {
		if mgr.ticks > 60*node.Second {
			t.Fatal("after a minute it has not got the checkpoint")
		}
		mgr.fetch()
		for _, l := range b.sent {
			at := mgr.ticks + 1
			if l.GetCheckpointRequest().Offset <= uint64(mgr.partBytes) {
				at += readTicks
			}
			due[at] = append(due[at], l)
		}
		b.sent = nil
		for _, l := range due[mgr.ticks] {
			offset := l.GetCheckpointRequest().Offset
			mgr.receivePart(l.to, &wire.CheckpointPart{
				Number: 1, Offset: offset, Size: uint64(len(changes)), Data: make([]byte, mgr.partBytes),
				Statement: &wire.Statement{Digests: digest[:]},
			})
		}
	}
}

func (b *bench) accused() bool {
	return slices.ContainsFunc(b.sent, func(l letter) bool { return l.GetComplaint().GetBelied() != nil })
}

func TestASenderOfOtherChangesThanItSignedIsAccused(t *testing.T) {
	digest := sha256.Sum256([]byte("true"))
	for sent, want := range map[string]bool{"true": false, "fake": true} {
		b := newBench("c1")
		b.manager.certify([]*wire.Certificate{{Rules: uint32(meta.OldestRules), Number: 1, Digest: digest[:], Size: 4}})
		b.manager.fetch()
		b.manager.receivePart("c1", &wire.CheckpointPart{Number: 1, Size: 4, Data: []byte(sent), Statement: &wire.Statement{Digests: digest[:]}})
		if b.accused() != want {
			t.Errorf("it sent %q, and was accused: %v", sent, !want)
		}
	}
}

// A cell that has stopped is asked for the same range again, of sources that may have changed places.
func TestASenderOfNoRecordsIsAccusedUnlessItWasOnceAskedForNone(t *testing.T) {
	for _, digestOnly := range []bool{false, true} {
		b := newBench("a1", "b1")
		mgr := b.manager
		mgr.resync, mgr.ticks = newResync([]span{{}}, 0, false), 2*node.Second
		mgr.stepResync()
		for _, l := range b.sent {
			request := l.GetRangeRequest()
			answer := &wire.Range{Request: &wire.RangeRequest{DigestOnly: digestOnly || request.DigestOnly}}
			answer.Statement = &wire.Statement{Kind: wire.Statement_RANGE, Subject: request.Subject(), Digests: (&wire.Range{Records: []byte("true")}).Digest()}
			mgr.receiveRange(&node.Peer{ID: l.to}, answer)
		}
		if mgr.stepResync(); b.accused() == digestOnly {
			t.Errorf("its answer was to a request for a digest only: %v; it was accused: %v", digestOnly, b.accused())
		}
	}
}
