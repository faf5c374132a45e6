package main

import (
	"context"
	"fmt"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/tools/backup"
	"ledgerline/meta"
)

func TestACorrectedFigureKeepsTheWritesSinceItsCount(t *testing.T) {
	for _, c := range []struct {
		now, then     int64
		counted, want uint64
	}{
		{now: 15, then: 10, counted: 100, want: 105},
		{now: 5, then: 10, counted: 100, want: 95},
		{now: 5, then: 1000, counted: 100, want: 0},
		{now: -7, then: -7, counted: 100, want: 100},
		{now: 5, then: 10, counted: meta.Uncounted, want: meta.Uncounted},
		{now: 15, then: 10, counted: meta.Uncounted - 1, want: meta.Uncounted},
	} {
		if got := corrected(c.now, c.then, c.counted); got != c.want {
			t.Errorf("%+v gives %d", c, got)
		}
	}
}

func TestAMigrationWaitsForPinsThatOutlastTheUsualPatience(t *testing.T) {
	cell, c, s := startWithSession(t)
	ctx := t.Context()
	cell.Follow(meta.Rules5)
	must(s.Create(ctx, "/f", 0o644, client.Content{}))
	dirs := make([]string, 44)
	for i := range dirs {
		dirs[i] = fmt.Sprint("/", i)
		must(s.Mkdir(ctx, dirs[i], 0o755))
		must(s.Link(ctx, "/f", dirs[i]+"/f"))
	}
	held := must(s.Hold(ctx, "/f", "case"))
	cell.Follow(meta.Rules6)
	// These slow rounds stand for the thousands that a file with as many links takes.
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		for _, call := range calls {
			if call.Op == meta.OpPin {
				time.Sleep(100 * time.Millisecond)
			}
		}
		return gatewaytest.Answered
	})
	m := &migration{invocation: &invocation{Client: c, ctx: ctx}, cell: backup.Live{Name: c.Cells()[0]}}
	err := m.pinEach(func(_ context.Context, visit func(backup.Lock)) error {
		visit(backup.Lock{Inode: held.Inode})
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	expectAnchored(t, s, dirs...)
}
