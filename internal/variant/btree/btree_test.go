package btree

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
	"ledgerline/internal/lab/gate"
	"ledgerline/internal/variant/btree/rules"
	"ledgerline/internal/variant/varianttest"
	"ledgerline/meta"
)

func TestConformance(t *testing.T) { varianttest.Run(t, Open) }

// The suite's rounds are mostly too small to be shared out, so here every one is.
func TestLanesChangeNoResult(t *testing.T) {
	eager := func(options variant.Options) (variant.Store, error) {
		return openWith(options, rules.Config{Routes: 16, Lanes: 4, MinAhead: 1})
	}
	varianttest.Compare(t, varianttest.Variant{Name: "btree with eager lanes", Open: eager})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func roundOf(number uint64, requests ...meta.Request) *variant.Round {
	round := &variant.Round{Number: number, Rules: meta.NewestRules}
	for _, request := range requests {
		round.Writes = append(round.Writes, meta.Call{Request: request})
	}
	return round
}

func TestAPlanFollowsARenameThatIsOnlyPlanned(t *testing.T) {
	dir := t.TempDir()
	reader := pagecache.New(dir)
	options := variant.Options{Dir: dir, MemoryBytes: 64 << 20, Reader: reader, Writer: background.Alone()}
	making := []meta.Request{{Op: meta.OpMkdir, Path: "old"}}
	var removing []meta.Request
	for i := range 500 {
		making = append(making, meta.Request{Op: meta.OpCreate, Path: fmt.Sprint("old/", i)})
		removing = append(removing, meta.Request{Op: meta.OpUnlink, Path: fmt.Sprint("new/", i)})
	}
	var made, renamed, removed variant.Results
	store := must(Open(options))
	machine := must(store.Start(0, 0))
	must(machine.Apply(roundOf(1, making...), nil, 0, &made)).Release()
	machine.Stop()
	must(0, store.Apply(1, made.Changes.Sorted()))
	must(0, store.Close())

	store = must(Open(options))
	defer store.Close()
	machine = must(store.Start(0, 0))
	defer machine.Stop()
	rename := roundOf(2, meta.Request{Op: meta.OpRename, Path: "old", ToPath: "new"})
	removal := roundOf(3, removing...)
	renamePlan := must(machine.Prepare(rename))
	defer renamePlan.Release()
	removalPlan := must(machine.Prepare(removal))
	defer removalPlan.Release()
	must(machine.Apply(rename, renamePlan, 0, &renamed)).Release()
	must(machine.Apply(removal, removalPlan, 0, &removed)).Release()
	if removed.Fetches != 0 || !bytes.Equal(removed.Replies, make([]byte, len(removing))) {
		t.Errorf("the serial stage fetched %d records, and replied %x", removed.Fetches, removed.Replies)
	}
}

func BenchmarkGate(b *testing.B) { gate.Run(b, Open) }

// The suite seldom deletes enough neighbours to make a gap. Here runs of them go, single names come
// back among them, and views of every age list the directory, with plans of every age.
func TestListingsOverManyDeletionsAreTrueToTheirView(t *testing.T) {
	const names = 3000
	type sight struct {
		view    variant.View
		round   uint64
		exists  [names]bool
		changes record.Batch
		calls   []meta.Call
		plan    variant.Plan
	}
	random := rand.New(rand.NewPCG(1, 1))
	dir := t.TempDir()
	store := must(Open(variant.Options{Dir: dir, MemoryBytes: 64 << 20, Reader: pagecache.New(dir), Writer: background.Alone()}))
	defer store.Close()
	machine := must(store.Start(0, 0))
	defer machine.Stop()
	nameOf := func(i int) string { return fmt.Sprintf("%04d", i) }
	verify := func(s *sight, call *meta.Call, plan variant.Plan, index int) {
		var want, got []string
		for i := 0; i < names && len(want) < int(call.Limit); i++ {
			if s.exists[i] && nameOf(i) > call.Name {
				want = append(want, nameOf(i))
			}
		}
		var reply meta.Reply
		must(0, reply.Decode(string(must(s.view.Read(call, plan, index, nil)))))
		for name := range reply.Page.All() {
			got = append(got, name)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("round %d lists %v after %q, want %v", s.round, got, call.Name, want)
		}
	}
	var alive []*sight
	var exists [names]bool
	for round := uint64(1); round <= 300; round++ {
		s := &sight{round: round}
		for range 6 {
			list := meta.Request{Op: meta.OpList, Name: nameOf(random.IntN(names)), Limit: 3}
			s.calls = append(s.calls, meta.Call{Request: list})
		}
		s.plan = must(machine.PrepareReads(s.calls))
		var writes []meta.Request
		set := func(i int, present bool) {
			op := map[bool]meta.Op{true: meta.OpCreate, false: meta.OpUnlink}[present]
			writes = append(writes, meta.Request{Op: op, Path: nameOf(i)})
			exists[i] = present
		}
		first := random.IntN(names - 1000)
		for i := first; i < first+1000 && round%20 < 4; i++ {
			set(i, round%20 == 0)
		}
		for range 4 {
			set(random.IntN(names), random.IntN(2) == 0)
		}
		var results variant.Results
		s.view = must(machine.Apply(roundOf(round, writes...), nil, 0, &results))
		s.exists = exists
		s.changes = results.Changes.Sorted()
		alive = append(alive, s)
		for i := range s.calls {
			verify(s, &s.calls[i], s.plan, i)
			verify(alive[random.IntN(len(alive))], &s.calls[i], nil, 0)
		}
		s.plan.Release()
		for len(alive) > 30 || round == 300 && len(alive) > 0 {
			alive[0].view.Release()
			must(0, store.Apply(alive[0].round, alive[0].changes))
			machine.Stored(alive[0].round)
			alive = alive[1:]
		}
	}
}
