package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// brief is a TTL that a test can wait out, and that a busy machine can still renew.
const brief = 2 * time.Second

func TestWritesInTurnShareOneSlot(t *testing.T) {
	ctx, cell := t.Context(), gatewaytest.Start(t, 1)
	s := must(dial(t, cell, ample).OpenSession(ctx, time.Hour))
	var ids []uint64
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if calls[0].Op == meta.OpNonce {
			ids = append(ids, calls[0].ID)
		}
		return gatewaytest.Answered
	})
	for range 3 {
		must(s.Nonce(ctx))
	}
	cell.Decide(nil)
	if ids = slices.Compact(ids); !slices.Equal(ids, []uint64{1024, 2048, 3072}) {
		t.Errorf("the IDs were %v", ids)
	}
}

func TestSessionsAndLeasesLastUntilAbandoned(t *testing.T) {
	t.Parallel()
	ctx, cell := t.Context(), gatewaytest.Start(t, 1)
	c := dial(t, cell, ample)
	holder, rival := must(c.OpenSession(ctx, brief)), must(c.OpenSession(ctx, ample))
	lease := must(holder.Acquire(ctx, "/", meta.Exclusive, brief))
	time.Sleep(2 * brief)
	expect(t, lease.Err(), meta.OK)
	expect(t, errorOf(rival.Acquire(ctx, "/", meta.Shared, ample)), meta.Conflict)

	holder.Abandon()
	var next *client.Lease
	gatewaytest.Eventually(t, "the rival has it", func() bool {
		next, _ = rival.Acquire(ctx, "/", meta.Exclusive, ample)
		return next != nil
	})
	expect(t, lease.Err(), meta.LeaseLost)
	expect(t, next.Release(ctx), meta.OK)
	<-next.Lost()
	expect(t, rival.Close(ctx), meta.OK)
	<-rival.Lost()
}

func TestALeaseIsLostBeforeTheCellHearsOfItsSessionsClose(t *testing.T) {
	ctx, cell := t.Context(), gatewaytest.Start(t, 1)
	holder := must(dial(t, cell, ample).OpenSession(ctx, time.Hour))
	lease := must(holder.Acquire(ctx, "/", meta.Exclusive, time.Hour))
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if calls[0].Op == meta.OpCloseSession {
			select {
			case <-lease.Lost():
			default:
				t.Error("the cell frees a lease that its holder believes in")
			}
		}
		return gatewaytest.Answered
	})
	expect(t, holder.Close(ctx), meta.OK)
	expect(t, lease.Err(), meta.LeaseLost)
}

func TestAHolderThatWasSuspendedGivesUpItsLease(t *testing.T) {
	for name, ttl := range map[string]struct{ session, lease time.Duration }{"lease": {time.Hour, 30 * time.Minute}, "session": {30 * time.Minute, time.Hour}} {
		t.Run(name, func(t *testing.T) {
			ctx, cell := t.Context(), gatewaytest.Start(t, 1)
			holder := must(dial(t, cell, ample).OpenSession(ctx, ttl.session))
			asked, watched := must(holder.Acquire(ctx, "/", meta.Shared, ttl.lease)), must(holder.Acquire(ctx, "/", meta.Shared, ttl.lease))
			cell.Decide(func(int, []meta.Call) gatewaytest.Fate { return gatewaytest.NoMajority })
			client.Suspend(45 * time.Minute)
			if err := asked.Err(); !errors.Is(err, client.ErrUnvouched) {
				t.Fatalf("the holder believes %v", err)
			}
			select {
			case <-watched.Lost():
			case <-time.After(ample):
				t.Error("Lost is still open")
			}
		})
	}
}

func TestLocksConflictOnlyBetweenSessions(t *testing.T) {
	t.Parallel()
	ctx, cell := t.Context(), gatewaytest.Start(t, 1)
	c := dial(t, cell, ample)
	holder := must(must(c.OpenSession(ctx, ample)).Open(ctx, "/", meta.Read))
	rival := must(must(c.OpenSession(ctx, ample)).Open(ctx, "/", meta.Read))
	first := must(holder.Lock(ctx, meta.Flock, meta.Range{}, meta.Exclusive, ample))
	must(holder.Lock(ctx, meta.Flock, meta.Range{}, meta.Shared, ample))
	expect(t, errorOf(rival.Lock(ctx, meta.Flock, meta.Range{}, meta.Shared, ample)), meta.Conflict)
	expect(t, first.Release(ctx), meta.OK)
	must(rival.Lock(ctx, meta.Flock, meta.Range{}, meta.Shared, ample))
}

func TestACutOffHolderGivesUpBeforeAnotherIsGranted(t *testing.T) {
	for name, ttl := range map[string]struct{ session, lease time.Duration }{
		"lease":             {ample, brief},
		"prolonged session": {brief, 2 * brief},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cell := t.Context(), gatewaytest.Start(t, 1)
			holder := must(dial(t, cell, ample).OpenSession(ctx, ttl.session))
			rival := must(dial(t, cell, ample).OpenSession(ctx, time.Hour))
			lease := must(holder.Acquire(ctx, "/", meta.Exclusive, ttl.lease))
			cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
				if calls[0].Op == meta.OpRenew || calls[0].Op == meta.OpKeepAlive {
					return gatewaytest.NoMajority
				}
				return gatewaytest.Answered
			})
			gatewaytest.Eventually(t, "the rival has it", func() bool { return errorOf(rival.Acquire(ctx, "/", meta.Exclusive, ample)) == nil })
			if err := lease.Err(); !errors.Is(err, client.ErrUnvouched) {
				t.Errorf("the holder believes %v", err)
			}
		})
	}
}

func TestListAndWatchCrossPagesAndRenames(t *testing.T) {
	const files = meta.MaxList + 200
	ctx, cell := t.Context(), gatewaytest.Start(t, 1)
	c := dial(t, cell, ample)
	s := must(c.OpenSession(ctx, ample))
	must(s.MkdirAll(ctx, "/a/b/", 0o755))
	watcher := must(c.Watch(ctx, "/a/b", 0))
	var made, listed, watched []string
	for i := range files {
		made = append(made, fmt.Sprintf("%04d\xff", i))
		must(s.Create(ctx, "/a/b/"+made[i], 0o644, client.Content{}))
	}
	for entry, err := range c.List(ctx, "/a/b") {
		expect(t, err, meta.OK)
		if listed = append(listed, entry.Name); len(listed) == 1 {
			expect(t, s.Rename(ctx, "/a", "/z", 0), meta.OK)
		}
	}
	for i := range files {
		if i == 10 {
			watcher = must(c.Watch(ctx, "/z/b", watcher.Cursor()))
		}
		watched = append(watched, must(watcher.Next(ctx)).Path)
	}
	if !slices.Equal(listed, made) || !slices.Equal(watched, made) {
		t.Errorf("made %d, listed %d and watched %d, or in another order", len(made), len(listed), len(watched))
	}
}

func TestStatusCoversEveryCell(t *testing.T) {
	ctx, cell := t.Context(), gatewaytest.Start(t, 2)
	config := must(client.LoadConfig(cell.Config(gatewaytest.Admin)))
	config.Cells = append(config.Cells, client.CellConfig{Name: "cell-1", Gateways: config.Cells[0].Gateways})
	c := must(client.Dial(ctx, config, client.Options{Patience: ample}))
	defer c.Close()
	// The second cell's gateways have the first one's certificates, and are not believed.
	if cells := must(c.Status(ctx)).Cells; len(cells) != 2 || cells[0].Voting != 3 || cells[1].Error == "" {
		t.Errorf("the cells are %+v", cells)
	}
	expect(t, errorOf(c.Admin("")), meta.Invalid)
	expect(t, must(c.Admin("cell-0")).Eject(ctx, "e99"), meta.Invalid)
}

func TestASessionCountsAsKeptAliveOnlyWhileKeepalivesAreAnswered(t *testing.T) {
	t.Parallel()
	cell := gatewaytest.Start(t, 1)
	c := dial(t, cell, ample)
	long, short := must(c.OpenSession(t.Context(), time.Hour)), must(c.OpenSession(t.Context(), brief))
	var heard atomic.Bool
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(call meta.Call) bool { return call.Session == long.ID() }) {
			heard.Store(true)
		}
		return gatewaytest.NoMajority
	})
	long.KeepAliveNow(0)
	gatewaytest.Eventually(t, "the keepalive is sent", heard.Load)
	gatewaytest.Eventually(t, "the short session is in doubt", func() bool { return !short.KeptAlive(0) })
	if !long.KeptAlive(0) || long.KeptAlive(1) {
		t.Error("the long session must count as kept alive in its own cell, and in no other")
	}
}

func TestASecondCloseDoesNotSucceedWhileTheSessionLives(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	u := join(t, cell, gatewaytest.User, ample)
	cell.Gateways[0].Kill()
	for range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		err := u.Close(ctx)
		cancel()
		if err == nil {
			t.Fatal("the session was closed with no gateway")
		}
	}
	cell.Gateways[0].Start()
	expect(t, u.Close(t.Context()), meta.OK)
	expect(t, u.Close(t.Context()), meta.OK)
}
