package walk_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"testing"

	"ledgerline/client/walk"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestAWalkInSmallBatchesMissesNothing(t *testing.T) {
	walk.UseBatchesOf(t, 2)
	t.Run("beside movers", func(t *testing.T) { walkBesideMovers(t, 8) })
	t.Run("beside writers", func(t *testing.T) { walkBesideWriters(t, 16, 2) })
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // pools outlast one
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// walkBeside walks /tree, and makes some writes when it has passed /tree/a. It returns how often it met each path.
func walkBeside(t *testing.T, before, meanwhile []meta.Request, eachVisit func(*walk.Entry)) (met map[string]int, failure error) {
	cell := gatewaytest.Start(t, 1)
	plantAll := func(requests []meta.Request) {
		for _, r := range requests {
			cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: r})
		}
	}
	for _, dir := range []string{"/away", "/tree", "/tree/a", "/tree/b", "/tree/c"} {
		plantAll([]meta.Request{{Op: meta.OpMkdir, Path: dir, Mode: 0o755}})
	}
	plantAll(before)
	c, _ := dial(t, cell)
	met = map[string]int{}
	w := walk.Whole{Walker: walk.Walker{Bulk: c.Bulk(), Ahead: 1}, Begin: func(*walk.Entry) error { return nil }}
	w.Enter = func(_ context.Context, dir *walk.Entry) error {
		if dir.Name == "b" && dir.Return == 0 {
			plantAll(meanwhile)
		}
		return nil
	}
	w.Visit = func(e *walk.Entry) error {
		if e.Return != walk.OnTheWay {
			met[e.Path()]++
			eachVisit(e)
		}
		return nil
	}
	w.Leave = func(_ *walk.Entry, failure error) error { return failure }
	w.Changed = w.Leave
	return met, w.Walk(t.Context(), must(walk.Top(t.Context(), c, "/tree")))
}

func TestAWalkHoldsOnlyABatchOfWhatCameBehindIt(t *testing.T) {
	const files, mostBytes = 30_000, 5 << 20
	walk.UseBatchesOf(t, 1000)
	var staged, moved, made []meta.Request
	for i := range files {
		from, to := fmt.Sprint("/away/", i), fmt.Sprint("/tree/a/", i)
		staged = append(staged, meta.Request{Op: meta.OpCreate, Path: from})
		moved = append(moved, meta.Request{Op: meta.OpRename, Path: from, ToPath: to})
		made = append(made, meta.Request{Op: meta.OpCreate, Path: to})
	}
	last := meta.Request{Op: meta.OpRename, Path: "/away/0", ToPath: "/tree/a/older"}
	for name, c := range map[string]struct {
		before, meanwhile []meta.Request
		older             int
	}{"moved": {staged, moved, files}, "made": {staged[:1], append(made, last), 1}} {
		var passing, returning int
		met, err := walkBeside(t, c.before, c.meanwhile, func(e *walk.Entry) {
			if e.Name == "c" {
				passing = liveBytes()
			} else if e.Return != 0 && returning == 0 {
				returning = liveBytes()
			}
		})
		if err != nil || returning-passing > mostBytes {
			t.Errorf("%s: going back took %d bytes: %v", name, returning-passing, err)
		}
		for _, r := range c.meanwhile[len(c.meanwhile)-c.older:] {
			if met[r.ToPath] != 1 {
				t.Fatalf("%s: %s was met %d times", name, r.ToPath, met[r.ToPath])
			}
		}
	}
}

func TestARepeatIsFoundAmongMoreFilesThanOneSearchHolds(t *testing.T) {
	const files = 9
	walk.UseBatchesOf(t, 2)
	var before []meta.Request
	for i := range files {
		before = append(before, meta.Request{Op: meta.OpCreate, Path: fmt.Sprint("/tree/a/", i), Size: 1})
	}
	for i := range files {
		move := meta.Request{Op: meta.OpRename, Path: before[i].Path, ToPath: "/tree/c/moved"}
		_, err := walkBeside(t, before, []meta.Request{move}, func(*walk.Entry) {})
		if !errors.Is(err, walk.ErrMetTwice) {
			t.Errorf("file %d: %v", i, err)
		}
	}
}
