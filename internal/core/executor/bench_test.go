package executor

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
	"ledgerline/internal/lab/simdisk"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

// These are like `leases` at the rated load, without its reads.
const (
	benchWrites    = 120
	benchDecisions = 80
	benchBundles   = 12
	roundsPerTick  = 3
	roundsPerCut   = 150
)

// hollow is a machine that gives results of the usual size for next to no work.
type hollow struct {
	variant.Machine
	random *rand.Rand
	fired  uint64
}

func (*hollow) Prepare(*variant.Round) (variant.Plan, error) { return nil, nil }

func (m *hollow) Apply(round *variant.Round, _ variant.Plan, _ time.Duration, out *variant.Results) (variant.View, error) {
	var filler [48]byte
	var key [9]byte
	numbered := func(table byte, number uint64) []byte {
		return binary.BigEndian.AppendUint64(append(key[:0], table), number)
	}
	for i := range round.Writes {
		out.Replies = append(out.Replies, filler[:]...)
		out.Ends = append(out.Ends, len(out.Replies))
		out.Changes.Put(numbered('l', round.Number<<12+uint64(i)), filler[:16])
		out.Changes.Put(numbered('r', m.random.Uint64N(1<<20)), filler[:])
	}
	for range round.Decisions {
		out.Changes.Delete(numbered('l', m.random.Uint64N(round.Number<<12)))
	}
	return &puppet{}, nil
}

func (m *hollow) Fired(_ time.Duration, _ int, dst []variant.Timer) []variant.Timer {
	for range roundsPerTick * benchDecisions {
		m.fired++
		dst = append(dst, variant.Timer{ID: m.fired, Deadline: 1})
	}
	return dst
}

// benchEnv signs as a process does, counts jobs, and keeps nothing that is written.
type benchEnv struct {
	*nodetest.Env
	key              ed25519.PrivateKey
	folder           disk.FS
	jobs, signatures int
}

func (e *benchEnv) Disk() disk.FS                { return e.folder }
func (e *benchEnv) NewWorker(string) node.Worker { return e }

func (e *benchEnv) Sign(message []byte) []byte {
	e.signatures++
	return ed25519.Sign(e.key, message)
}

func (e *benchEnv) Do(job func() error, done func()) {
	e.jobs++
	e.Env.Do(job, done)
}

type forgetfulFolder struct{ disk.FS }

func (f forgetfulFolder) Open(name string) (disk.File, error) {
	file, err := f.FS.Open(name)
	return forgetfulFile{file}, err
}

type forgetfulFile struct{ disk.File }

func (forgetfulFile) WriteAt(p []byte, _ int64) (int, error) { return len(p), nil }

func benchRounds(b *testing.B, count uint64, gateways []string) (rounds []*wire.Delivery) {
	request := meta.Request{Op: meta.OpUnlink, Session: 1 << 30, ID: 1 << 20, Path: "/archive/series-0042/box-000317/folder-12/scan-of-a-letter-000123.tiff"}
	call := request.Append((&meta.Caller{Name: "reader"}).Append(nil))
	hash := make([]byte, sha256.Size)
	for number := uint64(1); number <= count; number++ {
		round := &wire.Round{Rules: uint32(meta.NewestRules)}
		for i := range benchBundles {
			bundle := &wire.Bundle{Gateway: gateways[i%len(gateways)], Id: number*benchBundles + uint64(i)}
			for range benchWrites / benchBundles {
				bundle.Calls = wire.AppendItem(bundle.Calls, call)
			}
			round.Writes = append(round.Writes, bundle)
		}
		for i := range uint64(benchDecisions) {
			round.Decisions = append(round.Decisions, 1+(number-1)*benchDecisions+i, 1)
		}
		encoded, err := proto.Marshal(round)
		if err != nil {
			b.Fatal(err)
		}
		d := &wire.Delivery{Number: number, PreviousHash: hash, Round: encoded, Hash: wire.RoundHash(hash, number, encoded)}
		if number%roundsPerCut == 0 {
			d.Cuts = number / roundsPerCut
		}
		rounds = append(rounds, d)
		hash = d.Hash
	}
	return rounds
}

// BenchmarkHost gives what a seat's host costs by itself, on one thread and without links or a disk. An op is 900 rounds.
func BenchmarkHost(b *testing.B) {
	cell := &node.Cell{Monitors: []string{"m1", "m2", "m3"}}
	for i := range 3 {
		cell.Gateways = append(cell.Gateways, fmt.Sprint("g", i+1))
	}
	rounds := benchRounds(b, 6*roundsPerCut, cell.Gateways)
	var jobs, signatures int
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for b.Loop() {
		env := runRounds(b, cell, rounds)
		jobs += env.jobs
		signatures += env.signatures
	}
	runtime.ReadMemStats(&after)
	total := float64(b.N * len(rounds))
	b.ReportMetric(float64(b.Elapsed())/total/benchWrites, "ns/write")
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/total/benchWrites, "B/write")
	b.ReportMetric(float64(after.Mallocs-before.Mallocs)/total, "allocs/round")
	b.ReportMetric(float64(jobs)/total, "jobs/round")
	b.ReportMetric(float64(signatures)/total, "signatures/round")
}

func runRounds(b *testing.B, cell *node.Cell, rounds []*wire.Delivery) *benchEnv {
	env := &benchEnv{
		Env: nodetest.New(b, nodetest.Peer("a1", node.Executor)), folder: forgetfulFolder{simdisk.New(16 << 20)},
		key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
	}
	host, err := New(env, cell, func() (variant.Store, error) { return model.New(), nil })
	if err != nil {
		b.Fatal(err)
	}
	answered := 0
	settle := func() {
		host.Flush()
		for env.RunJob() {
			host.Flush()
		}
		for _, letter := range env.TakeSent() {
			answered += len(letter.GetReplies().GetReplies())
		}
	}
	leader := nodetest.Peer("m1", node.Monitor)
	tell := func(m *wire.Message) {
		host.Receive(leader, m)
		settle()
	}
	settle()
	genesis := &wire.Certificate{Rules: uint32(meta.NewestRules), Hash: rounds[0].PreviousHash, Chain: rounds[0].PreviousHash}
	tell(&wire.Message{Body: &wire.Message_Certificates{Certificates: &wire.Certificates{Certificates: []*wire.Certificate{genesis}}}})
	tell(&wire.Message{Body: &wire.Message_View{View: seatedView()}})
	seat := host.(*Host).seat
	seat.machine = &hollow{Machine: seat.machine, random: rand.New(rand.NewPCG(1, 1))}
	deliver := func(m *wire.Deliveries) {
		m.Subscription = seat.subscription
		tell(&wire.Message{Body: &wire.Message_Deliveries{Deliveries: m}})
	}
	for i, d := range rounds {
		if i%roundsPerTick == 0 {
			host.Tick()
			settle()
		}
		deliver(&wire.Deliveries{Preview: &wire.Preview{Number: d.Number, Round: d.Round}})
		deliver(&wire.Deliveries{Deliveries: []*wire.Delivery{{Number: d.Number, PreviousHash: d.PreviousHash, Hash: d.Hash, Cuts: d.Cuts}}})
	}
	if answered != len(rounds)*benchBundles {
		b.Fatalf("it answered %d bundles of %d", answered, len(rounds)*benchBundles)
	}
	return env
}
