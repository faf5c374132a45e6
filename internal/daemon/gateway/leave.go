package gateway

import (
	"errors"
	"time"

	"ledgerline/internal/core/node"
)

const (
	// noticeTime is enough for a busy client to move to another gateway, while this one still serves it.
	noticeTime = 500 * time.Millisecond
	// owingTime bounds the wait for the answers that it owes, and lingerTime lets the last of them reach their clients.
	owingTime  = 3 * time.Second
	lingerTime = 250 * time.Millisecond
	owingCheck = 20 * time.Millisecond
)

// errLeaving ends the pipelines of a gateway that is about to end.
var errLeaving = errors.New("the gateway is ending, and has answered every request that it took")

// Leave returns once the actor of New can end without leaving the outcome of a write unknown, or has tried for about 4 s.
// It tells its clients to move, then refuses their requests, and answers those that it has taken.
func Leave(actor node.Actor) {
	g := actor.(*gateway)
	g.givenNotice.Store(true)
	g.health.Shutdown()
	time.Sleep(noticeTime)

	g.stopTaking()
	g.post(func() { g.Closed = true })
	streamsEnded := make(chan struct{})
	go func() {
		g.server.GracefulStop()
		close(streamsEnded)
	}()
	giveUpAt := time.Now().Add(owingTime)
	for g.lanes.finish(errLeaving) > 0 && time.Now().Before(giveUpAt) {
		time.Sleep(owingCheck)
	}
	select {
	case <-streamsEnded:
	case <-time.After(time.Until(giveUpAt)):
	}
	time.Sleep(lingerTime)
}

// sendsClientsAway reports whether they had better use another gateway.
func (g *gateway) sendsClientsAway() bool { return g.cutOff.Load() || g.givenNotice.Load() }
