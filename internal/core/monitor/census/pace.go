package census

import (
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// A warden stamps each report with the moment at which it was due. How much later than the last few one arrives shows a machine
// that stutters, lacks processor time or has a queue on its link, but not one that is only far away. No executor has a say.

const (
	// timedReports is about a second and a half of them.
	timedReports = 16
	// Each is compared with no more than so many, since the two clocks may drift apart, and one may stand still while its machine is paused.
	comparedReports = timedReports/4 - 1

	// StallTicks is the least silence of an executor that counts as a stall.
	StallTicks = node.Second / 2
	// longestStall is the most that one counts for, and stallMemory the time over which stalls fade.
	longestStall = 2 * node.Second
	stallMemory  = 20 * node.Second
)

// punctuality is that of one warden's reports on its present link.
type punctuality struct {
	// took has the latest differences between an arrival and its stamp.
	took   [1 + comparedReports]time.Duration
	delays [timedReports]time.Duration
	count  int
}

// Time notes when a warden's report came, by the monitor's monotonic clock.
func (c *Census) Time(warden string, report *wire.Processes, now time.Duration) {
	p := &c.Of(warden).punctuality
	took := now - time.Duration(report.AskedAt)
	p.took[p.count%len(p.took)] = took
	p.delays[p.count%timedReports] = took - slices.Min(p.took[:])
	p.count++
	var sorted [timedReports]time.Duration
	if p.count >= 2*timedReports { // at first it is busy with starting its nodes
		sorted = p.delays
	}
	slices.Sort(sorted[:])
	for _, process := range report.Processes {
		if e := c.Of(process.Id); e.Process == process {
			e.delay = sorted[timedReports*3/4] // one pause shows nothing
		}
	}
}

// MachineDelay is how late the warden of a node's machine has lately been. One that is silent while its nodes speak is only paused or gone.
func (c *Census) MachineDelay(id string) time.Duration {
	if !c.HearsWardenOf(id) && !c.Hears(id) {
		return heardTicks.Duration()
	}
	return c.Of(id).delay
}

// noteStall charges a silence once it has ended, so that an executor which stays away adds nothing. To open a store is a stall too.
// A silence of all at once is none, since it puts nobody behind.
func (c *Census) noteStall(e *Entry, status *wire.Status) {
	now := c.ticks
	if now-c.heardAt >= StallTicks {
		c.resumedAt = now
	}
	c.heardAt = now
	silence := min(now-max(e.heardAt, c.resumedAt), longestStall)
	e.stalled -= e.stalled * time.Duration(min(now-e.heardAt, stallMemory)) / time.Duration(stallMemory)
	if e.Status != nil && (silence >= StallTicks || status.Opening != nil) {
		e.stalled += silence.Duration()
		e.stalledAt = now
	}
}

// Stalled is for how long an executor has lately stalled, in a seat or not. It can make that longer at will.
func (c *Census) Stalled(id string) node.Ticks {
	if c.Silence(id) >= stallMemory {
		return 0
	}
	return node.Ticks(c.Of(id).stalled / node.Tick)
}

// StalledWithin reports whether a stall of an executor has ended within so many ticks.
func (c *Census) StalledWithin(id string, ticks node.Ticks) bool {
	e := c.Of(id)
	return e.stalled > 0 && c.ticks-e.stalledAt < ticks
}
