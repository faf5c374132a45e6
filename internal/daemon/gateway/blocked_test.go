package gateway_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/api"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func (c *bareClient) nextItem(t *testing.T) (tag uint64, body string) {
	items, err := c.nextItems()
	if err != nil {
		t.Fatal(err)
	}
	tag, item, _, _ := api.CutItem(items)
	return tag, string(item)
}

func (c *bareClient) takeCacheLease(t *testing.T, directory uint64) uint64 {
	c.send(meta.Request{Op: meta.OpCache, At: directory, TTL: meta.MaxCacheMillis}, 1)
	_, body := c.nextItem(t)
	var reply meta.Reply
	if reply.Decode(body) != nil || reply.Cache == nil {
		t.Fatalf("no cache lease: %q", body)
	}
	return reply.Cache.ID
}

func TestABlockedWriteRunsOnceItsHolderHasBeenAskedAndHasReleased(t *testing.T) {
	cell := gatewaytest.Start(t, 2)
	cell.TimersStopped.Store(true)
	s := sessionOf(t, cell, gatewaytest.User)
	writer := must(client.Dial(t.Context(), must(client.LoadConfig(cell.Config(gatewaytest.User))), client.Options{Gateway: 1, Patience: time.Minute}))
	defer writer.Close()
	holder := dialBare(t, cell, gatewaytest.Admin)
	// The second needs a follow-up.
	for _, directory := range []uint64{must(s.Mkdir(t.Context(), "/light", 0o755)).Inode, deepDirectory(t, s)} {
		lease := holder.takeCacheLease(t, directory)
		request := &meta.Request{Op: meta.OpCreate, At: directory, Path: "f"}
		written := make(chan error, 1)
		go func() {
			// It has no session, so a second effect would give EXISTS.
			err := error(meta.Overloaded)
			for errors.Is(err, meta.Overloaded) {
				_, err = writer.Do(t.Context(), request)
			}
			written <- err
		}()
		tag, hint := holder.nextItem(t)
		if tag != api.RecallTag || !slices.Equal(meta.NumbersIn(hint[1:]), []uint64{directory}) {
			t.Fatalf("the holder of %d got %q with tag %d", directory, hint, tag)
		}
		_, err := s.Do(t.Context(), &meta.Request{Op: meta.OpStat, At: directory, Path: "f"})
		if err != meta.NotFound {
			t.Fatalf("before the release: %v", err)
		}
		holder.send(meta.Request{Op: meta.OpReleaseCache, Value: meta.NumberList(lease)}, 1)
		holder.nextItem(t)
		if err := <-written; err != nil {
			t.Fatal(err)
		}
	}
}

func TestAWriteThatStaysBlockedIsRefusedAndNeverRuns(t *testing.T) {
	t.Parallel()
	cell := gatewaytest.Start(t, 1)
	cell.TimersStopped.Store(true)
	dialBare(t, cell, gatewaytest.Admin).takeCacheLease(t, meta.Root)
	var tries atomic.Int64
	cell.DecideWithCaches(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if calls[0].Op == meta.OpMkdir {
			tries.Add(1)
		}
		return gatewaytest.Answered
	})
	m := api.NewMetadataClient(dial(t, cell, gatewaytest.User))
	_, err := m.Mkdir(t.Context(), &api.MkdirRequest{Path: "d"})
	expect(t, err, meta.Overloaded)
	if tries.Load() < 10 || tries.Load() > 100 {
		t.Errorf("it was sent %d times", tries.Load())
	}
	// Nobody releases the lease, so this waits for its timer.
	cell.TimersStopped.Store(false)
	for errors.Is(api.CodeError(err), meta.Overloaded) {
		_, err = m.Mkdir(t.Context(), &api.MkdirRequest{Path: "d"})
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestAGatewaysOwnWriteWaitsForACacheLeaseToo(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	dialBare(t, cell, gatewaytest.User).takeCacheLease(t, meta.Root)
	_, err := gateway.DoOwn(t.Context(), cell.Gateways[0].Actor, meta.Request{Op: meta.OpSetXattr, Name: "x"})
	if err != nil {
		t.Error(err)
	}
}
