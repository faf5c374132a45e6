package lsm

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

// churn makes and removes long stretches of one directory's names, and keeps the views of the rounds that are not stored.
type churn struct {
	*bench
	names    map[string]bool
	unstored []moment
}

type moment struct {
	round   uint64
	view    variant.View
	changes record.Batch
	names   []string
}

func nameOf(number int) string { return fmt.Sprintf("%05d", number) }

func newChurn(t *testing.T) *churn {
	c := &churn{bench: newBench(t), names: map[string]bool{}}
	c.makeTree()
	return c
}

// set makes or removes the names from one number up to another, in one round.
func (c *churn) set(from, to int, present bool) {
	var requests []meta.Request
	for number := from; number < to; number++ {
		name := nameOf(number)
		if present && !c.names[name] {
			requests = append(requests, meta.Request{Op: meta.OpCreate, Path: "/v/a/" + name})
			c.names[name] = true
		}
		if !present && c.names[name] {
			requests = append(requests, meta.Request{Op: meta.OpUnlink, Path: "/v/a/" + name})
			delete(c.names, name)
		}
	}
	p := c.prepare(requests...)
	defer p.plan.Release()
	var out variant.Results
	view, err := c.machine.Apply(p.round, p.plan, 0, &out)
	c.check(err)
	c.unstored = append(c.unstored, moment{p.round.Number, view, out.Changes, append(slices.Sorted(maps.Keys(c.names)), "b")})
}

// storeAllBut lets go of all but the last few rounds.
func (c *churn) storeAllBut(kept int) {
	for ; len(c.unstored) > kept; c.unstored = c.unstored[1:] {
		oldest := c.unstored[0]
		oldest.view.Release()
		c.check(c.store.Apply(oldest.round, oldest.changes.Sorted()))
		c.machine.Stored(oldest.round)
	}
}

func (c *churn) expectPage(at moment, after string, limit int) {
	c.Helper()
	calls := []meta.Call{{Caller: meta.Caller{Name: "root"}, Request: meta.Request{Op: meta.OpList, Path: "/v/a", Name: after}}}
	calls[0].Limit = uint32(limit)
	plan, err := c.machine.PrepareReads(calls)
	c.check(err)
	defer plan.Release()
	encoded, err := at.view.Read(&calls[0], plan, 0, nil)
	c.check(err)
	var reply meta.Reply
	c.check(reply.Decode(string(encoded)))
	var got []string
	for name := range reply.Page.All() {
		got = append(got, name)
	}
	first, _ := slices.BinarySearch(at.names, after+"\x00")
	want := at.names[first:min(first+limit, len(at.names))]
	if !slices.Equal(got, want) {
		c.Fatalf("after %q in round %d of %d: %v, want %v", after, at.round, c.rounds, got, want)
	}
}

// TestPagesAcrossDeletions lists views of every age, so that gaps are found by one and used by earlier and later ones.
func TestPagesAcrossDeletions(t *testing.T) {
	const numbers = 2000
	random := rand.New(rand.NewPCG(1, 1))
	c := newChurn(t)
	c.set(0, numbers, true)
	for range 1500 {
		from := random.IntN(numbers)
		switch random.IntN(8) {
		case 0:
			c.set(from, from+random.IntN(600), true)
		case 1, 2, 3:
			c.set(from, from+random.IntN(600), false)
		default:
			c.set(from, from+1+random.IntN(3), random.IntN(3) > 0)
		}
		c.storeAllBut(1 + random.IntN(40))
		if random.IntN(200) == 0 {
			c.check(c.store.Flush())
		}
		for range 4 {
			c.expectPage(c.unstored[random.IntN(len(c.unstored))], nameOf(random.IntN(numbers)), 1+random.IntN(30))
		}
	}
	c.storeAllBut(0)
}

func TestDeletionsAreSteppedOverOnce(t *testing.T) {
	const numbers = 20_000
	c := newChurn(t)
	c.set(0, numbers, true)
	c.storeAllBut(0)
	c.check(c.store.Flush())
	c.set(0, numbers-1, false)
	c.expectPage(c.unstored[0], "", 1)
	for turn := range 10 {
		c.set(turn*1000, turn*1000+1, true)
		c.set(turn*1000, turn*1000+1, false)
		c.storeAllBut(1)
		before := c.reader.Reads()
		c.expectPage(c.unstored[0], "", 1)
		reads := c.reader.Reads() - before
		if reads > 12 {
			t.Errorf("a page took %d reads", reads)
		}
	}
	c.storeAllBut(0)
}
