package client

import (
	"slices"
	"time"
)

// A cell has links only while it is awake. Its first use wakes it, and it rests again when it has long been idle.
// A cell at rest keeps all that it knows, above all its receipt (journal/dialling-on-use.md).

const (
	// A cell that has had fewer than passingUses was only asked the way. It gets no spare, and rests
	// after passingIdle, which far outlasts a cache's lease. Any other rests after longIdle.
	passingUses = 16
	passingIdle = 5 * time.Second
	longIdle    = 2 * time.Minute
)

// demand is how much a cell is wanted. The cell's lock guards it.
type demand struct {
	// awake says that run is running.
	awake bool
	// uses counts calls and holds since the client began.
	uses   uint64
	usedAt time.Duration
	// holds counts those who are using a link's gRPC connection.
	holds int
}

// noteUse wakes the cell if it rests. It is for use under the cell's lock.
func (c *cell) noteUse(at time.Duration) {
	c.uses++
	c.usedAt = at
	if !c.awake {
		c.awake, c.unlinkedAt = true, at
		go c.run()
	}
}

// hold keeps the cell awake until release is called.
func (c *cell) hold() (release func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noteUse(now())
	c.holds++
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.usedAt = now()
		c.holds--
	}
}

// isNeeded reports whether anything depends on the cell's links. The cell that answered
// last always keeps them, since only a link tells the client of gateways that move.
func (c *cell) isNeeded() bool {
	return c.client.latest.Load() == c || len(c.cellSessions)+len(c.leases)+c.holds > 0
}

func (c *cell) isPassing() bool { return c.uses < passingUses && !c.isNeeded() }

// isIdle is false for a cell that is down, so that its next call need not find that out again.
func (c *cell) isIdle() bool {
	limit := longIdle
	if c.isPassing() {
		limit = passingIdle
	}
	isBusy := len(c.calls) > 0 || c.link == nil || c.link.asked || slices.Contains(c.dialling, true)
	return !isBusy && !c.isNeeded() && now()-c.usedAt >= limit
}

// restIfIdle closes the links of a cell that is idle, and reports whether it did.
func (c *cell) restIfIdle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isIdle() {
		return false
	}
	for _, l := range c.links {
		if l != nil {
			l.cancel()
		}
	}
	clear(c.links)
	c.use(nil)
	c.awake, c.dialError = false, nil
	return true
}
