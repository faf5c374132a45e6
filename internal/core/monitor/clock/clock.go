// Package clock keeps the leader's lease time and wall time from the readings
// of all the monitors, so that no single clock can hurry either. Executors'
// clocks have no say, since a lying variant can make its own read anything.
//
// The leader probes its peers every tick. Each monitor's clock has a tally of
// the time that it has measured between probes, and lease time follows the
// median tally, or the lesser when only two answer.
//
// A lease is dated with a lease time that lags real time, and must not be cut
// short when that lag is made up. At most two of the steps after any moment
// measure time from before it, each step is capped, and so is the lead that a
// tally can store up. So the lag never exceeds meta.GraceMillis, which every
// deadline includes. Time beyond the caps is lost for good: in a stall, lease
// time stands still.
package clock

import (
	"slices"
	"time"

	"ledgerline/meta"
)

const (
	maxStep = 20 * time.Millisecond
	// One millisecond of the grace is for rounding.
	maxLead = (meta.GraceMillis-1)*time.Millisecond - 2*maxStep

	firstSerial = 1
)

// Clock is one leader's time. It is a state machine without I/O.
type Clock struct {
	lease time.Duration
	wall  wall
	// stamped is the last round's wall time. It is kept apart from wall, where the
	// microseconds that separate rounds would add up for as long as time runs on.
	stamped int64
	// serial is that of the open probe. A probe closes once two monitors have answered it.
	serial uint64
	// sources has one entry for each monitor, the leader's own first.
	sources []source
}

// Reading is a monitor's answer to a probe.
type Reading struct {
	Monotonic time.Duration
	Wall      int64
	// SawService says that the cell has served since this monitor started.
	SawService bool
}

// source is what is known of one monitor's clock.
type source struct {
	// Reading answered the probe with this serial.
	Reading
	serial uint64
	// elapsed is the time since the answer before, and counts only if that was
	// to the probe before, which measured says.
	elapsed  time.Duration
	measured bool
	// lead is this clock's tally less lease time. It stays within maxLead.
	lead time.Duration
}

// New resumes from the stamps of the last committed round.
func New(monitors int, leaseMillis uint64, wallTime int64) *Clock {
	return &Clock{
		lease:   time.Duration(leaseMillis) * time.Millisecond,
		wall:    wall{now: wallTime},
		stamped: wallTime,
		serial:  firstSerial,
		sources: make([]source, monitors),
	}
}

// LeaseTime is the present lease time in milliseconds.
func (c *Clock) LeaseTime() uint64 { return uint64(c.lease / time.Millisecond) }

// Ready reports whether the clocks have been read, so that Stamp is the time of day.
func (c *Clock) Ready() bool { return c.serial > firstSerial && c.wall.now != 0 }

// Stamp returns the wall time for a round. It always rises.
func (c *Clock) Stamp() int64 {
	c.stamped = max(c.stamped+int64(time.Microsecond), c.wall.now)
	return c.stamped
}

// WithheldStep returns how far two monitors' clocks are ahead of wall time, if
// that is too far to follow without an operator, and otherwise 0.
func (c *Clock) WithheldStep() time.Duration { return c.wall.withheld }

// AcceptStep lets wall time take the step that is withheld now. A clock that
// jumps much further meanwhile is not covered by it.
func (c *Clock) AcceptStep() {
	c.wall.allowance = c.wall.withheld + min(maxRunningStep, anyStep-c.wall.withheld)
}

// Read records the answer of a monitor (0 is the leader) to a probe.
func (c *Clock) Read(monitor int, serial uint64, reading Reading) {
	s := &c.sources[monitor]
	if serial != c.serial || serial == s.serial {
		return
	}
	s.measured = s.serial != 0 && s.serial+1 == serial
	s.elapsed = min(max(reading.Monotonic-s.Monotonic, 0), maxStep)
	s.serial = serial
	s.Reading = reading
}

// Tick closes the open probe if a peer has answered it, and returns the serial
// of the probe to send, which is the same one again if none has. Lease time
// moves only if running is set.
func (c *Clock) Tick(running bool) (serial uint64) {
	var walls []int64
	for _, s := range c.sources {
		if s.serial == c.serial {
			walls = append(walls, s.Wall)
		}
	}
	if len(walls) < 2 {
		return c.serial
	}
	if c.serial == firstSerial {
		c.wall.allowance = c.firstAllowance()
	}
	var step time.Duration
	if running {
		step = c.advance()
	}
	c.wall.advance(walls, step)
	c.serial++
	return c.serial
}

// firstAllowance is how much time may have passed since the last committed round.
func (c *Clock) firstAllowance() time.Duration {
	switch {
	case c.wall.now == 0:
		return anyStep
	case slices.ContainsFunc(c.sources, func(s source) bool { return s.SawService }):
		return 0
	}
	return maxStoppedStep
}

// advance takes one step. A clock that fell behind or missed a probe is brought
// up to lease time before the step, never after it: its reading may be older
// than the time that the step measures, which it would then count a second time.
func (c *Clock) advance() (step time.Duration) {
	var tallies []time.Duration
	for i := range c.sources {
		if s := &c.sources[i]; s.serial == c.serial && s.measured {
			s.lead = max(s.lead+s.elapsed, -maxLead)
			tallies = append(tallies, s.lead)
		} else {
			s.lead = 0
		}
	}
	if len(tallies) >= 2 {
		step = min(max(lowMedian(tallies), 0), maxStep)
	}
	c.lease += step
	for i := range c.sources {
		c.sources[i].lead = min(c.sources[i].lead-step, maxLead)
	}
	return step
}

func lowMedian(values []time.Duration) time.Duration {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
