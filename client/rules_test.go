package client_test

import (
	"errors"
	"io"
	"net"
	"sync"
	"testing"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// A gateway of an older release answers so, whatever the cell's rules are.
func TestInvalidIsNotTakenForOlderRules(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	cell.DecideWithCaches(func(_ int, calls []meta.Call) gatewaytest.Fate {
		for i := range calls {
			if calls[i].Flags&meta.WithHistory != 0 || calls[i].Op == meta.OpAudit {
				calls[i].Request = meta.Request{Op: meta.OpReadlink} // the root is no symlink
			}
		}
		return gatewaytest.Answered
	})
	c := dial(t, cell, ample)
	_, _, ofHistory := c.Bulk().RootHistory(t.Context(), 0)
	for _, err := range []error{ofHistory, errorOf(c.Audit(t.Context(), 0))} {
		if !errors.Is(err, meta.Invalid) || errors.Is(err, client.ErrOlderRules) {
			t.Errorf("got %v", err)
		}
	}
}

func TestARequestThatMeetsTheSwitchIsSentAgain(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	var first sync.Once
	cell.DecideWithCaches(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if calls[0].Op == meta.OpAudit {
			first.Do(func() { calls[0].Request = meta.Request{Op: meta.OpReadlink} })
		}
		return gatewaytest.Answered
	})
	must(dial(t, cell, ample).Do(t.Context(), &meta.Request{Op: meta.OpAudit}))
}

// The question's connection is held up until the request has been sent again, which takes a second.
func TestAQuestionForTheRulesOutlastsTheWaitOfItsRequest(t *testing.T) {
	cell := gatewaytest.StartUnder(t, 1, meta.Rules8)
	front := must(net.Listen("tcp", "127.0.0.1:0"))
	defer front.Close()
	var mu sync.Mutex
	var held []net.Conn
	isLinked := false
	pass := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", cell.Gateways[0].Address)
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(far, near)
			far.Close()
		}()
		_, _ = io.Copy(near, far)
	}
	go func() {
		for near, err := front.Accept(); err == nil; near, err = front.Accept() {
			mu.Lock()
			if isLinked {
				held = append(held, near)
			} else {
				go pass(near)
			}
			mu.Unlock()
		}
	}()
	cell.DecideWithCaches(func(_ int, calls []meta.Call) gatewaytest.Fate {
		mu.Lock()
		defer mu.Unlock()
		if calls[0].Op == meta.OpAudit {
			for _, near := range held {
				go pass(near)
			}
			held, isLinked = nil, true
		}
		return gatewaytest.Answered
	})
	config := must(client.LoadConfig(cell.Config(gatewaytest.User)))
	config.Cells[0].Gateways[0] = front.Addr().String()
	c := must(client.Dial(t.Context(), config, client.Options{Patience: ample}))
	defer c.Close()
	_, err := c.Do(t.Context(), &meta.Request{Op: meta.OpAudit})
	if !errors.Is(err, client.ErrOlderRules) {
		t.Errorf("got %v", err)
	}
}

func TestASessionThatSendsUnansweredGivesUpNoWriteThatIsUnderWay(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	s := must(dial(t, cell, ample).OpenSession(t.Context(), ample))
	s.SendUnanswered()
	seen := 0
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		for _, call := range calls {
			if call.Op == meta.OpNonce && call.Unanswered == 0 {
				t.Errorf("write %d came without the field", call.ID)
			}
			seen++
			if seen%7 == 1 {
				return gatewaytest.NoMajority // so later writes overtake it
			}
		}
		return gatewaytest.Answered
	})
	var writers sync.WaitGroup
	for range 3 {
		writers.Go(func() {
			for range 10 {
				if _, err := s.Do(t.Context(), &meta.Request{Op: meta.OpNonce}); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
}
