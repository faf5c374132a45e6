package census

import (
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// A warden stamps each report with the moment at which it was due. How much later than its quickest they arrive shows
// a machine that stutters, lacks processor time or has queues on its link, but not one that is only far away. No executor has a say.

const (
	// timedReports is about a second and a half of them. They are compared with as many more.
	timedReports = 16
	keptReports  = 2 * timedReports

	// StallTicks is the least silence of an executor that counts as a stall.
	StallTicks = node.Second / 2
	// longestStall is the most that one counts for, and stallMemory the time over which stalls fade.
	longestStall = 2 * node.Second
	stallMemory  = 20 * node.Second
)

// punctuality has a warden's latest reports on its present link, oldest first.
type punctuality []timing

// timing is a report's stamp and its arrival, each by its own clock.
type timing struct{ due, came time.Duration }

// Time notes when a warden's report came, by the monitor's monotonic clock.
func (c *Census) Time(warden string, report *wire.Processes, now time.Duration) {
	p := &c.Of(warden).punctuality
	*p = append((*p)[max(len(*p)+1-keptReports, 0):], timing{time.Duration(report.AskedAt), now})
	delay := p.delay()
	for _, process := range report.Processes {
		if e := c.Of(process.Id); e.Process == process {
			e.delay = delay
		}
	}
}

// delay takes a report for late only beside quicker ones both before and after it.
// So a clock that drifts, or that stood still while its machine was paused, shows nothing.
func (p punctuality) delay() time.Duration {
	if len(p) < keptReports {
		return 0 // at first it is busy with starting its nodes
	}
	var took [keptReports]time.Duration
	for i, report := range p {
		took[i] = report.came - report.due
	}
	var delays [timedReports]time.Duration
	for i := range delays {
		at := keptReports - timedReports + i
		// Those that queue behind one pause arrive together, and only the first of them counts.
		if queued := 2*(p[at].came-p[at-1].came) <= p[at].due-p[at-1].due; !queued {
			delays[i] = took[at] - max(slices.Min(took[:at+1]), slices.Min(took[at:]))
		}
	}
	slices.Sort(delays[:])
	return delays[timedReports*3/4] // one pause shows nothing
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
