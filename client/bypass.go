package client

import "time"

// Nothing overtakes within a connection, and a gateway may read one far more slowly than it is written. So
// while the link in use is backed up, the urgent calls take a second link to the same gateway.

const (
	// backlogCalls in flight can take a gateway long to read even if it refuses none.
	backlogCalls = 2048
	// A bypass is given back once the link in use has not been backed up for calmAfter.
	calmAfter = 10 * time.Second
)

// bypass is that second link. The cell's lock guards it.
type bypass struct {
	// link is nil if there is none.
	link     *link
	dialling bool
	// neededAt is when the link in use was last backed up. No bypass is dialled before nextDialAt.
	neededAt, nextDialAt time.Duration
}

// isBackedUp reports whether a new call would wait behind the client's own. A gateway reads slowly from a user whom it refuses.
func (c *cell) isBackedUp(at time.Duration) bool {
	owed := c.link.inFlight + c.link.givenUp
	return c.trouble >= dialAfter && (owed >= backlogCalls || owed >= busyCalls && at < c.link.refusingUntil)
}

// watchBypass is part of each sweep that finds calls and a link.
func (c *cell) watchBypass(at time.Duration) {
	b := &c.bypass
	if b.link != nil {
		c.watchSilence(b.link)
		if b.link.isSilent() {
			c.endBypass()
		}
	}
	if len(c.cellSessions) == 0 || !c.isBackedUp(at) {
		return
	}
	b.neededAt = at
	if b.link == nil && !b.dialling && (b.nextDialAt == 0 || at >= b.nextDialAt) {
		b.dialling = true
		go c.dialBypass(c.link)
	}
}

func (c *cell) dialBypass(beside *link) {
	l, err := c.dial(c.ctx, beside.ctx, beside.gateway, false)
	c.report(func() {
		c.bypass.dialling = false
		c.bypass.nextDialAt = now() + silentAfter
		if err != nil {
			return
		}
		if c.link != beside {
			l.cancel()
			return
		}
		c.bypass.link = l
		go c.receive(l)
		for _, tag := range c.callsOn(beside) {
			if k := c.calls[tag]; k.op.IsUrgent() {
				c.recall(k)
			}
		}
		c.dispatch()
	})
}

// awaitsAnswer reports whether the gateway owes the bypass one. The client leaves it for that too.
func (b *bypass) awaitsAnswer() bool { return b.link != nil && b.link.asked }

func (c *cell) giveBackBypass() {
	if b := c.bypass; b.link != nil && b.link.inFlight == 0 && now()-b.neededAt > calmAfter {
		c.endBypass()
	}
}

// endBypass leaves it to drop to recall the calls.
func (c *cell) endBypass() {
	if l := c.bypass.link; l != nil {
		l.cancel()
		c.bypass.link = nil
	}
}
