package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// ample is a patience or TTL that no busy machine exhausts.
const ample = 30 * time.Second

func must[T any](value T, err error) T { return gatewaytest.Must(value, err) }

func errorOf[T any](_ T, err error) error { return err }

func dial(t testing.TB, cell *gatewaytest.Cell, patience time.Duration) *client.Client {
	c := must(client.Dial(t.Context(), must(client.LoadConfig(cell.Config(gatewaytest.Admin))), client.Options{Patience: patience}))
	t.Cleanup(c.Close)
	return c
}

// expect also checks that an error matches no other code.
func expect(t *testing.T, err error, want meta.Code) {
	t.Helper()
	for code := meta.OK + 1; code <= meta.LastCode; code++ {
		if errors.Is(err, code) != (code == want) || err != nil && want == meta.OK {
			t.Fatalf("got %v, want %v", err, want)
		}
	}
}

// script gives the bundles that hold op these fates in turn, and the last for ever. It counts them.
func script(cell *gatewaytest.Cell, op meta.Op, fates ...gatewaytest.Fate) *atomic.Int64 {
	attempts := new(atomic.Int64)
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if calls[0].Op != op {
			return gatewaytest.Answered
		}
		return fates[min(int(attempts.Add(1)), len(fates))-1]
	})
	return attempts
}

func TestErrorsTellTheTruth(t *testing.T) {
	type fates = []gatewaytest.Fate
	const answered, refused, busy, doubted = gatewaytest.Answered, gatewaytest.NoMajority, gatewaytest.Overloaded, gatewaytest.Doubted
	for _, c := range []struct {
		name        string
		op          meta.Op
		sessionless bool
		fates       fates
		want        meta.Code
		exists      bool
	}{
		{"refused, then answered", meta.OpMkdir, false, fates{refused, refused, answered}, meta.OK, true},
		{"lost, then answered", meta.OpMkdir, false, fates{doubted, answered}, meta.OK, true},
		{"lost, overloaded, answered", meta.OpMkdir, false, fates{doubted, busy, busy, answered}, meta.OK, true},
		{"always refused", meta.OpMkdir, false, fates{refused}, meta.NoMajority, false},
		{"always overloaded", meta.OpMkdir, false, fates{busy}, meta.Overloaded, false},
		{"lost, then refused", meta.OpMkdir, false, fates{doubted, refused}, meta.OutcomeUnknown, true},
		{"lost, then overloaded", meta.OpMkdir, false, fates{doubted, busy}, meta.OutcomeUnknown, true},
		{"never answered", meta.OpMkdir, false, fates{gatewaytest.Unanswered}, meta.OutcomeUnknown, true},
		{"no session: refused, then answered", meta.OpMkdir, true, fates{refused, answered}, meta.OK, true},
		{"no session: lost", meta.OpMkdir, true, fates{doubted, answered}, meta.OutcomeUnknown, true},
		{"a read is never unknown", meta.OpReadlink, false, fates{gatewaytest.Unanswered}, meta.NoMajority, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			ctx, cell := t.Context(), gatewaytest.Start(t, 1)
			cl := dial(t, cell, 3*time.Second)
			do := must(cl.OpenSession(ctx, ample)).Do
			if c.sessionless {
				do = cl.Do
			}
			script(cell, c.op, c.fates...)
			expect(t, errorOf(do(ctx, &meta.Request{Op: c.op, Path: "d"})), c.want)
			if err := errorOf(cl.Stat(ctx, "d")); (err == nil) != c.exists {
				t.Errorf("afterwards, Stat gives %v", err)
			}
		})
	}
}

func TestASessionThatEndsAfterALostAttemptLeavesItUnknown(t *testing.T) {
	ctx, cell := t.Context(), gatewaytest.Start(t, 1)
	c := dial(t, cell, ample)
	s := must(c.OpenSession(ctx, ample))
	attempts := script(cell, meta.OpMkdir, gatewaytest.Doubted, gatewaytest.NoMajority)
	result := make(chan error)
	go func() { result <- errorOf(s.Mkdir(ctx, "d", 0o755)) }()
	gatewaytest.Eventually(t, "it has run", func() bool { return attempts.Load() > 1 })
	must(dial(t, cell, ample).Do(ctx, &meta.Request{Op: meta.OpCloseSession, Session: s.ID()}))
	cell.Decide(nil)
	expect(t, <-result, meta.OutcomeUnknown)
	<-s.Lost()
	expect(t, errorOf(s.Mkdir(ctx, "e", 0o755)), meta.SessionEnded)
}

func TestAKeepaliveThatFindsItsSessionEndedSaysSo(t *testing.T) {
	ctx, cell := t.Context(), gatewaytest.Start(t, 1)
	script(cell, meta.OpKeepAlive, gatewaytest.Doubted, gatewaytest.Answered)
	_, err := dial(t, cell, ample).Do(ctx, &meta.Request{Op: meta.OpKeepAlive, Session: 99})
	expect(t, err, meta.SessionEnded)
}

func TestGivingUpOnAWriteInFlightIsUnknown(t *testing.T) {
	for _, cause := range []error{context.Canceled, client.ErrClosed} {
		cell := gatewaytest.Start(t, 1)
		c := dial(t, cell, ample)
		s := must(c.OpenSession(t.Context(), ample))
		attempts := script(cell, meta.OpMkdir, gatewaytest.Unanswered)
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- errorOf(s.Mkdir(ctx, "d", 0o755)) }()
		gatewaytest.Eventually(t, "it has run", func() bool { return attempts.Load() > 0 })
		if cause == client.ErrClosed {
			c.Close()
		}
		cancel()
		if err := <-result; !errors.Is(err, meta.OutcomeUnknown) || !errors.Is(err, cause) {
			t.Errorf("after %v, the error is %v", cause, err)
		}
	}
}

func TestLeavingAGateway(t *testing.T) {
	for name, harm := range map[string]func(*gatewaytest.Gateway){
		"killed":  (*gatewaytest.Gateway).Kill,
		"hung":    func(g *gatewaytest.Gateway) { g.Hung.Store(true) },
		"cut off": func(g *gatewaytest.Gateway) { g.Deaf.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cell := t.Context(), gatewaytest.Start(t, 2)
			s := must(dial(t, cell, ample).OpenSession(ctx, ample))
			var lost atomic.Bool
			cell.Decide(func(gateway int, calls []meta.Call) gatewaytest.Fate {
				if gateway == 0 && calls[0].Op == meta.OpMkdir {
					lost.Store(true)
					return gatewaytest.Unanswered
				}
				return gatewaytest.Answered
			})
			result := make(chan error)
			go func() { result <- errorOf(s.Mkdir(ctx, "d", 0o755)) }()
			gatewaytest.Eventually(t, "it has run once", lost.Load)
			harm(cell.Gateways[0])
			expect(t, <-result, meta.OK)
		})
	}
}

// A write without a session cannot be sent again, so it succeeds only if its link is kept.
func TestSlowGatewaysAreNotLeftForEachOther(t *testing.T) {
	t.Parallel()
	cell := gatewaytest.Start(t, 2)
	c := dial(t, cell, ample)
	cell.Gateways[0].Hung.Store(true)
	cell.Gateways[1].Hung.Store(true)
	time.AfterFunc(2*time.Second, func() { cell.Gateways[0].Hung.Store(false) })
	expect(t, errorOf(c.Do(t.Context(), &meta.Request{Op: meta.OpMkdir, Path: "d"})), meta.OK)
}

// The busy gateway says that it is cut off, and the idle one does not, although the stall is the whole cell's.
func TestAStallThatMovesAClientCostsNoWriteItsAnswer(t *testing.T) {
	t.Parallel()
	// A gateway waits for 2 s, so a try that a busy machine has delayed for that long shows nothing.
	const inTime = 1900 * time.Millisecond
	gatewaytest.Eventually(t, "a try is in time", func() bool {
		cell := gatewaytest.Start(t, 2)
		c := dial(t, cell, ample)
		cell.Decide(func(gateway int, _ []meta.Call) gatewaytest.Fate {
			if gateway == 0 {
				return gatewaytest.Held
			}
			return gatewaytest.Answered
		})
		began := time.Now()
		result := make(chan error, 1)
		c.Go(&meta.Request{Op: meta.OpMkdir, Path: "d"}, func(_ *meta.Reply, err error) { result <- err })
		must(c.Stat(t.Context(), "/")) // only the other gateway answers
		cell.Gateways[0].Release()
		err := <-result
		if err != nil && time.Since(began) < inTime {
			t.Fatal(err)
		}
		return err == nil
	})
}

func TestAClientWithShortDeadlinesLeavesASilentGateway(t *testing.T) {
	t.Parallel()
	cell := gatewaytest.Start(t, 2)
	c := dial(t, cell, ample)
	cell.Gateways[0].Hung.Store(true)
	gatewaytest.Eventually(t, "it is served elsewhere", func() bool {
		time.Sleep(50 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		return errorOf(c.Stat(ctx, "/")) == nil
	})
}

func TestReturningToThePreferredGateway(t *testing.T) {
	t.Parallel()
	cell := gatewaytest.Start(t, 2)
	cell.Gateways[0].Kill()
	c := dial(t, cell, ample)
	cell.Gateways[0].Start()
	var home atomic.Bool
	cell.Decide(func(gateway int, _ []meta.Call) gatewaytest.Fate {
		home.Store(gateway == 0)
		return gatewaytest.Answered
	})
	gatewaytest.Eventually(t, "it is back", func() bool {
		must(c.Stat(t.Context(), "/"))
		return home.Load()
	})
}

func TestOverloadCausesNoStorm(t *testing.T) {
	const requests = 5000
	cell := gatewaytest.Start(t, 2)
	c := dial(t, cell, ample)
	var attempts atomic.Int64
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		attempts.Add(int64(len(calls)))
		return gatewaytest.Overloaded
	})
	results := make(chan error, requests)
	for range requests {
		c.Go(&meta.Request{Op: meta.OpStat}, func(_ *meta.Reply, err error) { results <- err })
	}
	for range requests {
		expect(t, <-results, meta.Overloaded)
	}
	if got := attempts.Load(); got > requests*11/10 {
		t.Errorf("%d requests made %d attempts", requests, got)
	}
}

// A keepalive is repeated until the client's patience runs out.
func TestARefusalsWaitIsObeyed(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	c := dial(t, cell, ample)
	attempts := make(chan time.Time, 2)
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if calls[0].Op == meta.OpKeepAlive {
			attempts <- time.Now()
			if len(attempts) == 2 {
				return gatewaytest.Answered
			}
		}
		return gatewaytest.Overloaded
	})
	var refusal meta.Refusal
	_, err := c.Do(t.Context(), &meta.Request{Op: meta.OpStat})
	if !errors.As(err, &refusal) || refusal.Cause != meta.CellFull || refusal.Wait == 0 {
		t.Fatalf("the error is %v", err)
	}
	_, err = c.Do(t.Context(), &meta.Request{Op: meta.OpKeepAlive, Session: 9})
	expect(t, err, meta.SessionEnded)
	first, second := <-attempts, <-attempts
	if rest := second.Sub(first); rest < refusal.Wait {
		t.Errorf("it was asked to wait %v, and waited %v", refusal.Wait, rest)
	}
}

// Each Mkdir has its own name, so one that ran twice would answer EXISTS.
func TestWritesTakeEffectOnceThroughFaults(t *testing.T) {
	const writes = 3 * meta.RetrySlots
	ctx, cell := t.Context(), gatewaytest.Start(t, 3)
	c := dial(t, cell, ample)
	s := must(c.OpenSession(ctx, time.Hour))
	random := rand.New(rand.NewPCG(1, 2))
	var bundles atomic.Int64
	cell.Decide(func(int, []meta.Call) gatewaytest.Fate {
		bundles.Add(1)
		return []gatewaytest.Fate{gatewaytest.Answered, gatewaytest.Answered, gatewaytest.Doubted, gatewaytest.NoMajority}[random.IntN(4)]
	})
	var outstanding sync.WaitGroup
	for i := range writes {
		outstanding.Add(1)
		s.Go(&meta.Request{Op: meta.OpMkdir, Path: fmt.Sprint(i)}, func(_ *meta.Reply, err error) {
			defer outstanding.Done()
			if err != nil {
				t.Errorf("write %d: %v", i, err)
			}
		})
	}
	for i, g := range cell.Gateways {
		gatewaytest.Eventually(t, "more has run", func() bool { return bundles.Load() >= 4*int64(i+1) })
		g.Kill()
		g.Start()
	}
	outstanding.Wait()
	if root := must(c.Stat(ctx, "/")); root.Size != writes {
		t.Errorf("%d directories exist", root.Size)
	}
}

func TestNoGatewayIsNoMajority(t *testing.T) {
	ctx, cell := t.Context(), gatewaytest.Start(t, 2)
	config := must(client.LoadConfig(cell.Config(gatewaytest.User)))
	c := dial(t, cell, 2*time.Second)
	cell.Gateways[0].Kill()
	cell.Gateways[1].Kill()
	// The read fails once the client has seen the link break, so the write is never sent.
	for _, op := range []meta.Op{meta.OpStat, meta.OpMkdir} {
		expect(t, errorOf(c.Do(ctx, &meta.Request{Op: op, Path: "d"})), meta.NoMajority)
	}
	if err := errorOf(client.Dial(ctx, config, client.Options{Patience: 100 * time.Millisecond})); !errors.Is(err, client.ErrUnreachable) {
		t.Errorf("Dial gave %v", err)
	}
}
