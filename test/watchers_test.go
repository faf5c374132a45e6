package test

import (
	"context"
	"flag"
	"fmt"
	"testing"
	"time"

	"ledgerline/client"
)

var idleWatchers = flag.Int("watchers", 400, "how many watchers TestIdleWatchersReadLittleAndMissNothing has")

// votedReads is how many reads the gateways have answered. It is 0 unless all three say.
func votedReads(ctx context.Context, c *client.Client) (reads uint64) {
	traffic := c.Traffic(ctx)
	if len(traffic) < 3 {
		return 0
	}
	for _, gateway := range traffic {
		for _, count := range gateway.Reads {
			reads += count
		}
	}
	return reads
}

// The Go client's watchers wait on Watch streams, so this covers both.
func TestIdleWatchersReadLittleAndMissNothing(t *testing.T) {
	t.Parallel()
	c, ctx := startCellOfUsers(t), patientContext(t)
	const dirs = 20
	for i := range dirs {
		c.admin.mkdir(fmt.Sprint("/", i), 0o755)
	}
	heard := make(chan error, *idleWatchers)
	for i := range *idleWatchers {
		w, err := c.admin.Watch(ctx, fmt.Sprint("/", i%dirs), 0)
		setUp(t, err)
		go func() {
			_, err := w.Next(ctx)
			for err != nil && ctx.Err() == nil {
				_, err = w.Next(ctx) // a busy machine may refuse
			}
			heard <- err
		}()
	}
	var reads uint64
	quiet := holdsWithin(patience, func() bool {
		before := votedReads(ctx, c.admin.Client)
		time.Sleep(time.Second)
		after := votedReads(ctx, c.admin.Client)
		reads = after - before
		return before > 0 && after > 0 && reads < 100
	})
	t.Logf("%d idle watchers read %d times in a second", *idleWatchers, reads)
	if !quiet {
		t.FailNow()
	}

	began := time.Now()
	for i := range dirs {
		c.admin.mkdir(fmt.Sprint("/", i, "/new"), 0o755)
	}
	for range *idleWatchers {
		if err := <-heard; err != nil {
			t.Fatal(err)
		}
	}
	// A gateway also wakes its streams in turn, which would take twice this long.
	took, limit := time.Since(began), 20*time.Second
	t.Logf("all had heard of their changes after %v", took)
	if took > limit {
		t.Error("they were not woken by notices")
	}
}
