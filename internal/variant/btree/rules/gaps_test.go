package rules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
	"ledgerline/internal/variant/btree/store"
	"ledgerline/meta"
)

// A bench is a machine whose rounds are stored only when the test says so.
type bench struct {
	*Machine
	t        testing.TB
	rules    meta.Rules
	round    uint64
	unstored record.Batch
}

func newBench(t testing.TB) *bench {
	dir := t.TempDir()
	tree := must(store.Open(variant.Options{Dir: dir, MemoryBytes: 64 << 20, Reader: pagecache.New(dir), Writer: background.Alone()}))
	m := NewMachine(tree, NewLedger(), Config{Routes: 64, Lanes: 1, MinAhead: 256}, 0, 0)
	t.Cleanup(func() {
		m.Stop()
		must(0, tree.Close())
	})
	return &bench{Machine: m, t: t, rules: meta.NewestRules}
}

func callsOf(requests ...meta.Request) (calls []meta.Call) {
	for _, request := range requests {
		calls = append(calls, meta.Call{Caller: meta.Caller{Admin: true}, Request: request})
	}
	return calls
}

// apply returns the replies to writes that must succeed.
func (b *bench) apply(writes ...meta.Request) []meta.Reply {
	b.t.Helper()
	b.round++
	var results variant.Results
	must(b.Apply(&variant.Round{Number: b.round, Rules: b.rules, Writes: callsOf(writes...)}, nil, 0, &results)).Release()
	b.unstored = append(b.unstored, results.Changes...)
	replies := make([]meta.Reply, len(writes))
	for i := range replies {
		reply := results.Reply(i)
		if meta.Code(reply[0]) != meta.OK {
			b.t.Fatalf("in round %d, %v %q is answered %v", b.round, writes[i].Op, writes[i].Path, meta.Code(reply[0]))
		}
		must(0, replies[i].Decode(string(reply)))
	}
	return replies
}

// applyPlanned returns the answer to the first write, and how many records the serial stage had to fetch.
func (b *bench) applyPlanned(writes ...meta.Request) (code meta.Code, fetches int) {
	b.round++
	round := &variant.Round{Number: b.round, Rules: b.rules, Writes: callsOf(writes...)}
	p := must(b.Prepare(round))
	defer p.Release()
	var results variant.Results
	must(b.Apply(round, p, 0, &results)).Release()
	b.unstored = append(b.unstored, results.Changes...)
	return meta.Code(results.Reply(0)[0]), results.Fetches
}

func (b *bench) checkpoint() {
	must(0, b.tree.Apply(b.round, b.unstored.Sorted()))
	b.unstored = nil
	b.Stored(b.round)
}

func linkName(i int) string { return fmt.Sprintf("%05d", i) }

// linkedFile returns a file that has so many stored links, and one more behind them.
func (b *bench) linkedFile(links int) uint64 {
	file := b.apply(meta.Request{Op: meta.OpCreate, Path: "last"})[0].Attr.Inode
	var writes []meta.Request
	for i := range links {
		writes = append(writes, meta.Request{Op: meta.OpLink, Path: "last", ToPath: linkName(i)})
	}
	b.apply(writes...)
	b.checkpoint()
	return file
}

func TestCallsByNumberDoNotPassTheSameDeletedLinksAgain(t *testing.T) {
	const links, eachRound, fewDeletions = 3000, 500, 64
	b := newBench(t)
	file := b.linkedFile(links)
	stat := &callsOf(meta.Request{Op: meta.OpStat, At: file})[0]
	for first := 0; first < links; first += eachRound {
		var writes []meta.Request
		for i := range eachRound {
			writes = append(writes, meta.Request{Op: meta.OpUnlink, Path: linkName(first + i)}, meta.Request{Op: meta.OpSetAttr, At: file, Set: meta.SetMtimeNow})
		}
		b.apply(writes...)
		reader := b.newTask(reading)
		reader.moment = b.desk.latest()
		for range 2 {
			reader.begin(stat, nil)
			reader.perform()
		}
		if b.schedule.clerk.deadMet > fewDeletions || reader.deadMet > fewDeletions {
			t.Fatalf("of %d deleted links, a write passes %d and a repeated read %d", first+eachRound, b.schedule.clerk.deadMet, reader.deadMet)
		}
	}
}

func TestAPlanNeitherFetchesNorKeepsALongRunOfDeletions(t *testing.T) {
	// A cursor takes 1, 2, 4, 8 and 16 changes before it gives up, each at worst from a page of its own.
	const links, calls, fewPages = 3000, 20, 5
	b := newBench(t)
	file := b.linkedFile(links)
	var writes []meta.Request
	for i := range links {
		writes = append(writes, meta.Request{Op: meta.OpUnlink, Path: linkName(i)})
	}
	b.apply(writes...)
	p, fetches, err := b.prepare(slices.Repeat(callsOf(meta.Request{Op: meta.OpStat, At: file}), calls), false, 0)
	must(0, err)
	defer p.Release()
	most := 0
	for i := range p.stocks {
		most = max(most, len(p.stocks[i].pages))
	}
	if most > fewPages || fetches > calls*(fewPages+1) {
		t.Errorf("a plan of %d calls makes %d fetches, and keeps %d pages for one call", calls, fetches, most)
	}
}

func TestThePlanOfAPurgeKeepsNoLongRunOfDroppedTrash(t *testing.T) {
	b := newBench(t)
	b.apply()
	var a arena
	var puts record.Batch
	for version := range uint64(8000) {
		key := a.trashKey(0, meta.Root, "name", version)
		puts.Put(key, make([]byte, 100))
		b.schedule.clerk.moment = &moment{tick: tick(b.round + 2)}
		b.schedule.clerk.set(key, unread, nil)
	}
	must(0, b.tree.Load(puts))
	lapse := &variant.Round{Number: b.round + 1, Rules: meta.NewestRules, LeaseTime: meta.PeriodSpans * meta.SpanMillis}
	must(b.Apply(lapse, nil, 0, new(variant.Results))).Release()
	p, fetches, err := b.prepare(nil, true, 0)
	must(0, err)
	defer p.Release()
	// The first page ends where the branch of the trash begins.
	if max(fetches, len(p.stocks[0].pages)) > 2 {
		t.Errorf("the plan makes %d fetches, and keeps %d pages", fetches, len(p.stocks[0].pages))
	}
}

// Each link has a directory of its own, so the parent in a reply tells which was found.
func TestAWriteFindsTheFirstLinkWhileOthersComeAndGoInGaps(t *testing.T) {
	const links = 200
	random := rand.New(rand.NewPCG(1, 1))
	b := newBench(t)
	var directories [links + 1]uint64
	for i := range directories {
		directories[i] = b.apply(meta.Request{Op: meta.OpMkdir, Path: linkName(i)})[0].Attr.Inode
	}
	file := b.apply(meta.Request{Op: meta.OpCreate, At: directories[links], Path: "f"})[0].Attr.Inode
	exists := [links + 1]bool{links: true}
	for range 150 {
		var writes []meta.Request
		var parents []uint64
		set := func(i int, present bool) {
			if exists[i] == present {
				return
			}
			exists[i] = present
			change := meta.Request{Op: meta.OpUnlink, At: directories[i], Path: "f"}
			if present {
				change = meta.Request{Op: meta.OpLink, At: file, ToAt: directories[i], ToPath: "f"}
			}
			writes = append(writes, change, meta.Request{Op: meta.OpSetAttr, At: file})
			parents = append(parents, directories[slices.Index(exists[:], true)])
		}
		for range 2 {
			present := random.IntN(6) == 0
			for i := range random.IntN(links) {
				set(i, present)
			}
			set(random.IntN(links), true)
		}
		replies := b.apply(writes...)
		for i, want := range parents {
			got := replies[2*i+1].Attr.Parent
			if got != want {
				t.Fatalf("write %d of round %d finds the link in directory %d, want %d", 2*i+1, b.round, got, want)
			}
		}
		if random.IntN(10) == 0 {
			b.checkpoint()
		}
	}
}
