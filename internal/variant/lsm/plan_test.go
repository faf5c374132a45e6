package lsm

import (
	"testing"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
	"ledgerline/meta"
)

// bench runs rounds of the superuser's writes on a store of its own.
type bench struct {
	testing.TB
	store   variant.Store
	machine variant.Machine
	reader  *pagecache.Reader
	rounds  uint64
	// The next round has these times, and perhaps a purge.
	wallTime  int64
	leaseTime uint64
	purges    bool
}

type planned struct {
	round *variant.Round
	plan  variant.Plan
}

func newBench(t testing.TB) *bench {
	b := &bench{TB: t}
	dir := t.TempDir()
	b.reader = pagecache.New(dir)
	var err error
	b.store, err = Open(variant.Options{Dir: dir, MemoryBytes: 256 << 20, Reader: b.reader, Writer: background.Alone()})
	b.check(err)
	b.machine, err = b.store.Start(0, 0)
	b.check(err)
	t.Cleanup(func() {
		b.machine.Stop()
		b.check(b.store.Close())
	})
	return b
}

func (b *bench) check(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b *bench) nextRound(rules meta.Rules, requests []meta.Request) *variant.Round {
	b.rounds++
	round := &variant.Round{Number: b.rounds, Rules: rules, WallTime: b.wallTime, LeaseTime: b.leaseTime, Purge: b.purges}
	for _, request := range requests {
		round.Writes = append(round.Writes, meta.Call{Caller: meta.Caller{Name: "root", Admin: true}, Request: request})
	}
	return round
}

func (b *bench) prepare(requests ...meta.Request) planned {
	round := b.nextRound(meta.NewestRules, requests)
	plan, err := b.machine.Prepare(round)
	b.check(err)
	return planned{round, plan}
}

// apply expects one answer to every write, and returns the serial stage's fetches. It stores the round.
func (b *bench) apply(p planned, want meta.Code) (fetches int) {
	b.Helper()
	var out variant.Results
	view, err := b.machine.Apply(p.round, p.plan, 0, &out)
	b.check(err)
	view.Release()
	p.plan.Release()
	for i := range p.round.Writes {
		got := meta.Code(out.Reply(i)[0])
		if got != want {
			b.Errorf("%s: %v, want %v", p.round.Writes[i].Path, got, want)
		}
	}
	b.check(b.store.Apply(p.round.Number, out.Changes.Sorted()))
	b.machine.Stored(p.round.Number)
	return out.Fetches
}

func (b *bench) makeTree() {
	b.apply(b.prepare(
		meta.Request{Op: meta.OpMkdir, Path: "/v"},
		meta.Request{Op: meta.OpMkdir, Path: "/v/a"},
		meta.Request{Op: meta.OpMkdir, Path: "/v/a/b"},
		meta.Request{Op: meta.OpCreate, Path: "/v/a/b/file"},
	), meta.OK)
}

func rename(from, to string) meta.Request {
	return meta.Request{Op: meta.OpRename, Path: from, ToPath: to}
}

func TestGuessesFollowMovingDirectories(t *testing.T) {
	b := newBench(t)
	b.makeTree()
	first := b.prepare(rename("/v/a", "/v/c"))
	second := b.prepare(rename("/v/c/b", "/v/c/d"), rename("/v/c/d/file", "/v/c/d/other"))
	fetches := b.apply(first, meta.OK) + b.apply(second, meta.OK)
	if fetches != 0 {
		t.Errorf("the serial stage fetched %d records", fetches)
	}
}

func TestGuessFailsIfItsDirectoryNeverMoves(t *testing.T) {
	b := newBench(t)
	b.makeTree()
	dropped := b.prepare(rename("/v/a", "/v/c"))
	b.rounds--
	misled := b.prepare(meta.Request{Op: meta.OpUnlink, Path: "/v/c/b/file"})
	dropped.plan.Release()
	b.apply(misled, meta.NotFound)
}

func TestAPurgeIsRehearsedForTrashThatIsStillToCome(t *testing.T) {
	const lapsing, coming = 3000, 600
	b := newBench(t)
	trashing := func(count int) (requests []meta.Request) {
		for number := range count {
			requests = append(requests, meta.Request{Op: meta.OpCreate, Path: nameOf(number)}, meta.Request{Op: meta.OpUnlink, Path: nameOf(number)})
		}
		return requests
	}
	b.apply(b.prepare(trashing(lapsing)...), meta.OK)
	b.purges = true
	b.apply(b.prepare(), meta.OK)
	b.purges = false
	b.leaseTime = 4 * meta.PeriodSpans * meta.SpanMillis
	earlier := b.prepare(trashing(coming)...)
	b.purges = true
	purging := b.prepare()
	b.apply(earlier, meta.OK)
	fetches := b.apply(purging, meta.OK)
	if fetches != 0 {
		t.Errorf("the serial stage fetched %d times", fetches)
	}
	b.purges = false
	view, _ := b.viewAfter(meta.NewestRules)
	gauges := b.read(view, meta.Call{Request: meta.Request{Op: meta.OpUsage, Flags: meta.WithDetails}}).Gauges
	if gauges.Lapsed != meta.PurgeWork+2*coming {
		t.Errorf("%d records lapsed, want %d", gauges.Lapsed, meta.PurgeWork+2*coming)
	}
}
