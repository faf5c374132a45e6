package walk_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func must[T any](value T, err error) T { return gatewaytest.Must(value, err) }

func dial(t *testing.T, cell *gatewaytest.Cell) (*client.Client, *client.Session) {
	c := must(client.Dial(t.Context(), must(client.LoadConfig(cell.Config(gatewaytest.Admin))), client.Options{Patience: time.Minute}))
	t.Cleanup(c.Close)
	return c, must(c.OpenSession(t.Context(), time.Hour))
}

// plant makes a random tree beneath a directory, and returns its paths in the order of a walk.
func plant(cell *gatewaytest.Cell, random *rand.Rand, dir string, entries, levels int) (paths []string) {
	for i := range entries {
		path := fmt.Sprintf("%s/%05d", dir, i)
		paths = append(paths, path)
		if levels == 0 || random.IntN(max(entries/4, 2)) != 0 {
			cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpCreate, Path: path}})
			continue
		}
		cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpMkdir, Path: path, Mode: 0o755}})
		paths = append(paths, plant(cell, random, path, random.IntN(7), levels-1)...)
	}
	return paths
}

func TestAWalkVisitsEveryCellsEntriesInOrder(t *testing.T) {
	first := gatewaytest.Start(t, 1)
	cells := first.Grow(1)
	c, s := dial(t, first)
	var want []string
	for i, cell := range cells {
		volume := fmt.Sprint("/v", i)
		must(s.MakeVolume(t.Context(), volume, 0o755, fmt.Sprint("cell-", i)))
		want = append(append(want, volume), plant(cell, rand.New(rand.NewPCG(1, uint64(i))), volume, 5+9000*i, 4)...)
	}
	for _, ahead := range []int{0, 1, 1000} {
		var got []string
		open := []string{"/"}
		w := walk.Walker{Bulk: c.Bulk(), Ahead: ahead}
		w.Visit = func(e *walk.Entry) error {
			got = append(got, e.Path())
			if e.Parent.Path() != open[len(open)-1] {
				t.Errorf("%s came while the walk was in %s", e.Path(), open[len(open)-1])
			}
			if e.IsDir() {
				open = append(open, e.Path())
			}
			return nil
		}
		w.Leave = func(_ *walk.Entry, failure error) error {
			open = open[:len(open)-1]
			return failure
		}
		must(0, w.Walk(t.Context(), must(walk.Top(t.Context(), c, "/"))))
		if !slices.Equal(got, want) || len(open) > 0 {
			t.Errorf("with %d ahead it visited %d of %d entries, or out of order, and did not leave %q", ahead, len(got), len(want), open)
		}
	}
}

func TestAWalkListsAheadButOnlySoFar(t *testing.T) {
	const directories, each, ahead = 60, 30, 2000
	cell := gatewaytest.Start(t, 1)
	c, s := dial(t, cell)
	for i := range directories {
		dir := fmt.Sprintf("/t/%02d", i)
		must(s.MkdirAll(t.Context(), dir, 0o755))
		plant(cell, nil, dir, each, 0)
	}
	var inHand atomic.Int64
	w := walk.Walker{Bulk: c.Bulk(), Ahead: ahead}
	w.Prepare = func(_ context.Context, page *walk.Page) error {
		if page.Dir.Parent != nil && inHand.Add(int64(len(page.Entries))) > ahead/3 {
			return errors.New("too much is in hand")
		}
		return nil
	}
	w.Visit = func(e *walk.Entry) error {
		if e.Path() == "/t/00" {
			gatewaytest.Eventually(t, "several directories are listed ahead", func() bool { return inHand.Load() >= 3*each })
		}
		if !e.IsDir() {
			inHand.Add(-1)
		}
		return nil
	}
	must(0, w.Walk(t.Context(), must(walk.Top(t.Context(), c, "/t"))))
}

func TestAWalkOutlastsRefusalsAndStopsAtAStepsError(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	c, s := dial(t, cell)
	must(s.MkdirAll(t.Context(), "/t/a/skipped/x", 0o755))
	must(s.MkdirAll(t.Context(), "/t/b/last", 0o755))
	must(s.MkdirAll(t.Context(), "/t/c", 0o755))
	top := must(walk.Top(t.Context(), c, "/t"))
	refusals := 12 // more than a client bears by itself
	cell.Decide(func(int, []meta.Call) gatewaytest.Fate {
		if refusals == 0 {
			return gatewaytest.Answered
		}
		refusals--
		return gatewaytest.Overloaded
	})
	var got []string
	stop := errors.New("stop")
	w := walk.Walker{Bulk: c.Bulk()}
	w.Prepare = func(_ context.Context, page *walk.Page) error {
		return page.Each(func(e *walk.Entry) error {
			e.Skip = e.Name == "skipped"
			return nil
		})
	}
	w.Visit = func(e *walk.Entry) error {
		got = append(got, e.Name)
		if e.Name == "last" {
			return stop
		}
		return nil
	}
	err := w.Walk(t.Context(), top)
	if err != stop || strings.Join(got, " ") != "a skipped b last" {
		t.Errorf("got %q, %v", got, err)
	}
}
