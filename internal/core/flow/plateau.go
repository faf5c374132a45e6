package flow

import "ledgerline/internal/core/node"

const (
	// On a plateau the window holds spareTicks of work in place of a second delay's, and is refilled at plateauHelping times the pace.
	spareTicks     = node.Tenth
	plateauHelping = 1.2
	// A pace is level while it stays within levelFactor of what it was. It must for levelDelays, in which a window that was too small would double twice.
	levelFactor = 1.1
	levelDelays = 4
	// A plateau that has ended is not sought again for restDelays, since its own short window may have been the cause.
	restDelays = 20
)

// plateau is a time in which a full window has stopped growing. The seats then have no time to spare, and
// the work of a second delay only waits before them. Any change of pace ends it, so it costs little where delays vary.
type plateau struct {
	reached bool
	// pace is the level, and dueAt is when it will have lasted long enough.
	pace  float64
	dueAt node.Ticks
}

func (p *plateau) tick(w *window) {
	level := w.pace <= levelFactor*p.pace && p.pace <= levelFactor*w.pace
	if level && w.full.length > 0 && w.delay > slackTicks && w.delay < maxDelay {
		p.reached = w.now >= p.dueAt
		return
	}
	wait := levelDelays * w.delay
	if p.reached {
		wait = restDelays * w.delay
	}
	*p = plateau{pace: w.pace, dueAt: max(p.dueAt, w.now+wait)}
}
