package walk_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"ledgerline/client/walk"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// busyTree is /t, which gains a file before each request. /away is beside it.
type busyTree struct {
	cell *gatewaytest.Cell
	// before, unless nil, comes before each request too.
	before func(step int, next *meta.Call)
	// inFirstPass comes once /t has been listed. The walk waits for it, and its follower does not.
	inFirstPass func()
}

func byAdmin(op meta.Op, from, to string) meta.Call {
	return meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: op, Path: from, ToPath: to, Mode: 0o755}}
}

func newBusyTree(t *testing.T, rules meta.Rules) *busyTree {
	b := &busyTree{cell: gatewaytest.StartUnder(t, 1, rules), inFirstPass: func() {}}
	for _, dir := range []string{"/t", "/t/a", "/t/a/b", "/away"} {
		b.cell.Plant(byAdmin(meta.OpMkdir, dir, ""))
	}
	return b
}

// walk keeps out of /t/skipped.
func (b *busyTree) walk(t *testing.T) error {
	c, _ := dial(t, b.cell)
	top := must(walk.Top(t.Context(), c, "/t"))
	step := 0
	b.cell.BeforeEach(func(call *meta.Call) {
		step++
		b.cell.Interpose(byAdmin(meta.OpCreate, fmt.Sprint("/t/new", step), ""))
		if b.before != nil {
			b.before(step, call)
		}
	})
	w := walk.Whole{Walker: walk.Walker{Bulk: c.Bulk()}, Begin: func(*walk.Entry) error { return nil }}
	w.Prepare = func(_ context.Context, page *walk.Page) error {
		for _, e := range page.Entries {
			e.Skip = e.Name == "skipped"
		}
		return nil
	}
	w.Open = func(page *walk.Page) error {
		if page.Dir == top {
			b.inFirstPass()
		}
		return nil
	}
	w.Leave = func(_ *walk.Entry, failure error) error { return failure }
	w.Changed = w.Leave
	return w.Walk(t.Context(), top)
}

func expectChanged(t *testing.T, err error, cause string) {
	t.Helper()
	if !errors.Is(err, walk.ErrChanged) || !strings.Contains(err.Error(), cause) {
		t.Errorf("got %v, and want a failure with %q", err, cause)
	}
}

// swap makes two arrivals.
func swap(dir string) meta.Call {
	call := byAdmin(meta.OpRename, dir+"/x", dir+"/y")
	call.Flags = meta.Exchange
	return call
}

func (b *busyTree) plantPair(dir string) {
	b.cell.Plant(byAdmin(meta.OpCreate, dir+"/x", ""))
	b.cell.Plant(byAdmin(meta.OpCreate, dir+"/y", ""))
}

func TestAWalkOfABusyTreeFailsIfItsCellLeaps(t *testing.T) {
	b := newBusyTree(t, meta.Rules8)
	b.inFirstPass = func() { b.cell.Recover(b.cell.Copy()) }
	err := b.walk(t)
	expectChanged(t, err, "recovered")
}

func TestAWalkOfABusyTreeFailsIfTheRingOutrunsIt(t *testing.T) {
	b := newBusyTree(t, meta.Rules8)
	b.plantPair("/away")
	b.before = func(step int, _ *meta.Call) {
		for i := 0; step == 2 && i <= meta.KeptArrivals/2; i++ {
			b.cell.Interpose(swap("/away"))
		}
	}
	err := b.walk(t)
	expectChanged(t, err, "more than the walk could follow")
}

func TestAWalkFollowsMoreArrivalsThanTheRingKeeps(t *testing.T) {
	b := newBusyTree(t, meta.Rules8)
	b.plantPair("/away")
	var read atomic.Uint64
	b.before = func(step int, next *meta.Call) {
		if step > 1 && next.Op == meta.OpMoves {
			read.Store(next.Cursor)
		}
	}
	b.inFirstPass = func() {
		const swaps = 2048
		for made := uint64(0); made <= meta.KeptArrivals; made += 2 * swaps {
			for range swaps {
				b.cell.Plant(swap("/away"))
			}
			gatewaytest.Eventually(t, "the follower keeps up", func() bool { return read.Load()+meta.KeptArrivals/2 >= made })
		}
	}
	must(0, b.walk(t))
}

func TestOlderFilesThatKeepComingInFailNoWalk(t *testing.T) {
	const staged = 1000
	b := newBusyTree(t, meta.Rules8)
	for i := range staged {
		b.cell.Plant(byAdmin(meta.OpCreate, fmt.Sprint("/away/", i), ""))
	}
	b.before = func(step int, _ *meta.Call) {
		if step >= staged {
			t.Error("the walk has waited for the last of them")
		}
		b.cell.Interpose(byAdmin(meta.OpRename, fmt.Sprint("/away/", step), fmt.Sprint("/t/a/in", step)))
	}
	must(0, b.walk(t))
}

func TestMovesWhereAWalkDoesNotGoDoNotFailIt(t *testing.T) {
	for _, dir := range []string{"/away/in", "/t/skipped"} {
		b := newBusyTree(t, meta.Rules8)
		b.cell.Plant(byAdmin(meta.OpMkdir, dir, ""))
		b.plantPair(dir)
		b.before = func(int, *meta.Call) { b.cell.Interpose(swap(dir)) }
		must(0, b.walk(t))
	}
}

func TestAFileThatIsMadeDuringAWalkMayBeMetTwice(t *testing.T) {
	b := newBusyTree(t, meta.Rules8)
	b.plantPair("/away")
	c, _ := dial(t, b.cell)
	first, second := must(c.Stat(t.Context(), "/t/a")).Inode, must(c.Stat(t.Context(), "/t/a/b")).Inode
	var hasSampled atomic.Bool
	w := walk.Whole{Walker: walk.Walker{Bulk: c.Bulk()}, Begin: func(*walk.Entry) error { return nil }}
	b.cell.BeforeEach(func(call *meta.Call) {
		if call.Op == meta.OpMoves && call.Cursor == 2 {
			hasSampled.Store(true)
		}
	})
	w.Enter = func(_ context.Context, dir *walk.Entry) error {
		switch dir.Attr.Inode {
		case first:
			b.cell.Plant(swap("/away"))
			gatewaytest.Eventually(t, "the follower has seen an arrival", hasSampled.Load)
			b.cell.Plant(byAdmin(meta.OpCreate, "/t/a/draft", ""))
		case second:
			b.cell.Plant(byAdmin(meta.OpRename, "/t/a/draft", "/t/a/b/saved"))
		}
		return nil
	}
	var met []string
	w.Visit = func(e *walk.Entry) error {
		met = append(met, e.Name)
		return nil
	}
	w.Leave = func(_ *walk.Entry, failure error) error { return failure }
	w.Changed = w.Leave
	err := w.Walk(t.Context(), must(walk.Top(t.Context(), c, "/t")))
	if err != nil || strings.Join(met, " ") != "a b saved draft" {
		t.Errorf("it met %q: %v", met, err)
	}
}
