package gateway

import (
	"time"

	"ledgerline/internal/core/node"
)

// sendTime is how long the actor itself writes to clients after a burst. The lanes do the rest.
const sendTime = 300 * time.Microsecond

// Loop is a way into the actor that wakes no other thread.
type Loop interface {
	// Queue makes a function one of the actor's events, at the next Serve or sooner. It waits while too many are queued.
	Queue(event func())
	// Serve sees to it that the queued events are handled, on the caller's goroutine if no other is at it.
	Serve()
}

// postingLoop stands in where there is no Loop.
type postingLoop func(func())

func (post postingLoop) Queue(event func()) { post(event) }
func (postingLoop) Serve()                  {}

// NextWake implements node.Sleeper. Calls may wait outside the voter, for a turn that a
// tick gives them, so a gateway stays awake for a while after any request.
func (g *gateway) NextWake() node.Wake {
	wake := g.Intake.NextWake()
	a := &g.answering
	if len(a.inquiries) > 0 || a.idleFor < node.Tenth || a.answeredWithin(node.Tenth, g.now()) || g.watchers.unwoken > 0 {
		wake.LateTicks = 0
	}
	return wake
}

// sendStirred sends the replies of a burst, in one frame for each pipeline.
func (g *gateway) sendStirred() {
	if len(g.stirred) == 0 {
		return
	}
	began := time.Now()
	for _, p := range g.stirred {
		p.stirred = false
		if p.bare != nil && time.Since(began) < sendTime {
			p.bare.sendNow()
		} else {
			p.outbox.wake()
		}
	}
	clear(g.stirred)
	g.stirred = g.stirred[:0]
}
