package checkpoint

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/simdisk"
	"ledgerline/internal/lab/waltest"
	"ledgerline/meta"
)

// genuine is what two honest variants would attest.
var genuine = func() (b record.Batch) {
	for number := range uint64(3) {
		b.Put(numberedKey(backlinkTable, number+1), []byte("inode"))
	}
	return b
}()

func certify(changes record.Batch) *wire.Certificate {
	digest := sha256.Sum256(changes)
	return &wire.Certificate{Rules: uint32(meta.OldestRules), Number: 1, Chain: make([]byte, sha256.Size), Digest: digest[:], Size: uint64(len(changes))}
}

func encode(m proto.Message) []byte {
	encoded, _ := proto.Marshal(m)
	return encoded
}

// ledger is a store that only notes what it is given.
type ledger struct {
	variant.Store
	batches []record.Batch
}

func (l *ledger) Apply(_ uint64, changes record.Batch) error { return l.Load(changes) }

func (l *ledger) Load(records record.Batch) error {
	l.batches = append(l.batches, records)
	return nil
}

// hermit is a world in which nobody listens, and jobs are done at once.
type hermit struct{ node.Env }

func (hermit) Now() time.Duration         { return 0 }
func (hermit) Send(string, *wire.Message) {}
func (hermit) Log() *slog.Logger          { return slog.New(slog.DiscardHandler) }

func (hermit) Do(job func() error, done func()) {
	if job() == nil {
		done()
	}
}

func newHermit(store *ledger) *Manager {
	return &Manager{
		env: hermit{}, storing: hermit{}, store: store, view: new(wire.View), fetcher: newFetcher(),
		certificates: map[uint64]*wire.Certificate{}, held: map[uint64]*held{},
	}
}

// FuzzCheckpointLog recovers from any records. Only certified changes may reach the store.
func FuzzCheckpointLog(f *testing.F) {
	logged := func(kind byte, number uint64, body []byte) []byte {
		return slices.Concat([]byte{kind}, wire.Number(number), body)
	}
	certificate := encode(certify(genuine))
	f.Add(waltest.Pack(logged(kindChanges, 1, genuine), logged(kindCertificate, 1, certificate), logged(kindChanges, 2, nil)), byte(0))
	f.Add(waltest.Pack(logged(kindChanges, 1, genuine), logged(kindCertificate, 1, certificate)), byte(1))

	f.Fuzz(func(t *testing.T, records []byte, mark byte) {
		folder, store := waltest.Write(t, logDir, records), new(ledger)
		mgr, found := newHermit(store), recovered{oldest: uint64(mark)}
		unreadable := Read(folder, func(uint64, *wire.Certificate, record.Batch) error { return nil })
		var err error
		if mgr.checkpointLog, err = openCheckpointLog(folder); err != nil || unreadable != nil {
			if !waltest.Excused(err, records, kindChanges, kindCertificate) || !waltest.Excused(unreadable, records, kindChanges, kindCertificate) {
				t.Fatalf("opening: %v; reading: %v", err, unreadable)
			}
			return
		}
		if err := errors.Join(mgr.reapply(&found), mgr.checkpointLog.forget(found.oldest)); err != nil {
			t.Fatal(err)
		}
		for i, changes := range store.batches {
			if number := found.oldest + 1 + uint64(i); !bytes.Equal(certify(changes).Digest, found.certificates[number].GetDigest()) {
				t.Fatalf("checkpoint %d was applied without its certificate", number)
			}
		}
	})
}

// FuzzProgress tries each input as the file of missing spans, bare and behind a
// right digest, and resumes a resync from what is accepted.
func FuzzProgress(f *testing.F) {
	var whole []byte
	for _, s := range wholeSpans() {
		whole = append(whole, waltest.Pack(s.start, s.end)...)
	}
	f.Add(whole)
	f.Add(waltest.Pack(numberedKey(backlinkTable, 2), nil))
	f.Add(waltest.Pack(numberedKey(backlinkTable, 2), numberedKey(backlinkTable, 3)))

	f.Fuzz(func(t *testing.T, list []byte) {
		digest := wire.Hash(list)
		for _, file := range [][]byte{list, append(digest[:], list...)} {
			folder := simdisk.New(0)
			if err := disk.Replace(folder, missingFile, file); err != nil {
				t.Fatal(err)
			}
			spans, err := readMissing(folder)
			later := bytes.HasPrefix(list, []byte(laterFormat)) && errors.Is(err, node.ErrForeign)
			if err != nil && !later && !errors.Is(err, node.ErrDamaged) {
				t.Fatal(err)
			}
			r := newResync(spans, 0, true)
			r.meter.add(tally{All: amount{1, 10}, Files: 100})
			if share := r.progress(node.Second).Share; !(share >= 0 && share < 1) {
				t.Errorf("%q leave a share of %g", spans, share)
			}
			for c := range without(genuine, spans).All() {
				if slices.ContainsFunc(spans, func(s span) bool { return bytes.Compare(c.Key, s.start) >= 0 && s.endsAfter(c.Key) }) {
					t.Errorf("%q would be applied, although %q are missing", c.Key, spans)
				}
			}
		}
	})
}

// FuzzParts answers a download with any run of parts. Only the certified changes may be held.
func FuzzParts(f *testing.F) {
	const partBytes = 20
	c := certify(genuine)
	var honest []byte
	for offset := 0; offset < len(genuine); offset += partBytes {
		honest = wire.AppendItem(honest, encode(&wire.CheckpointPart{
			Number: 1, Offset: uint64(offset), Size: uint64(len(genuine)), Data: genuine[offset:min(offset+partBytes, len(genuine))],
			Statement: &wire.Statement{Digests: slices.Concat(c.Chain, c.Digest)},
		}))
	}
	f.Add(honest)

	f.Fuzz(func(t *testing.T, parts []byte) {
		mgr := newHermit(nil)
		mgr.partBytes, mgr.certificates[1], mgr.fetcher.pending = partBytes, c, []*download{{number: 1, source: "e1", asked: partBytes}}
		for encoded := range wire.Items(parts) {
			if part := new(wire.CheckpointPart); proto.Unmarshal(encoded, part) == nil {
				mgr.receivePart("e1", part)
			}
		}
		if h := mgr.held[1]; h != nil && !bytes.Equal(h.changes, genuine) || h == nil && bytes.Equal(parts, honest) {
			t.Errorf("holds %+v", h)
		}
	})
}

// FuzzRange gives a resync one honest source and one that says anything, as the
// sender of the records or as their witness. Only the true range may be loaded.
func FuzzRange(f *testing.F) {
	request := &wire.RangeRequest{Checkpoint: 1, Start: []byte{backlinkTable}, End: []byte{backlinkTable + 1}, LimitBytes: 40}
	truth := &wire.Range{Request: request, Records: genuine, Next: numberedKey(backlinkTable, 4)}
	truth.Statement = &wire.Statement{Kind: wire.Statement_RANGE, Number: 1, Subject: request.Subject(), Digests: truth.Digest()}
	f.Add(encode(truth), true, true)
	f.Add(encode(truth), false, false)

	f.Fuzz(func(t *testing.T, encoded []byte, sends, forgesDigest bool) {
		lie, store := new(wire.Range), new(ledger)
		if proto.Unmarshal(encoded, lie) != nil {
			return
		}
		if forgesDigest && lie.Statement != nil {
			lie.Statement.Digests = lie.Digest()
		}
		mgr := newHermit(store)
		mgr.resync = newResync([]span{{request.Start, request.End}}, 0, false)
		l := mgr.resync.lanes[0]
		if l.request, l.sources = request, []*source{{id: "honest"}, {id: "liar"}}; sends {
			slices.Reverse(l.sources)
		}
		mgr.receiveRange(&node.Peer{ID: "honest"}, truth)
		mgr.receiveRange(&node.Peer{ID: "liar"}, lie)
		if l.request != nil && !slices.ContainsFunc(l.sources, func(s *source) bool { return s.answer == nil }) {
			mgr.load(l)
		}
		untouched := len(store.batches) == 0 && bytes.Equal(l.start, request.Start) && len(mgr.resync.lanes) == 1
		loaded := len(store.batches) == 1 && bytes.Equal(store.batches[0], genuine) && bytes.Equal(l.start, truth.Next)
		if !loaded && (!untouched || proto.Equal(lie, truth)) {
			t.Errorf("loaded %q, and lacks %q", store.batches, mgr.resync.missing())
		}
	})
}
