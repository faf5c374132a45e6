// Package clock keeps the leader's lease time and wall time from the readings
// of all three monitors, so that no single clock can hurry either.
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

	monitors    = 3
	firstSerial = 1
)

// Clock is one leader's time. It is a state machine without I/O.
type Clock struct {
	lease  time.Duration
	wall   int64
	serial uint64
	// sources[0] is the leader's own clock.
	sources [monitors]source
}

type source struct {
	// serial is that of the last probe answered, and elapsed the time since the
	// answer before, if that was to the probe before.
	serial    uint64
	monotonic time.Duration
	elapsed   time.Duration
	measured  bool
	wall      int64
	// lead is this clock's tally less lease time.
	lead time.Duration
}

// New resumes from the stamps of the last committed round.
func New(leaseMillis uint64, wall int64) *Clock {
	return &Clock{lease: time.Duration(leaseMillis) * time.Millisecond, wall: wall, serial: firstSerial}
}

// LeaseTime is the present lease time in milliseconds.
func (c *Clock) LeaseTime() uint64 { return uint64(c.lease / time.Millisecond) }

// Ready reports whether the clocks have been read, so that Stamp is the time of day.
func (c *Clock) Ready() bool { return c.serial > firstSerial }

// Stamp returns the wall time for a round. It always rises.
func (c *Clock) Stamp() int64 {
	c.wall += int64(time.Microsecond)
	return c.wall
}

// Read records the answer of a monitor (0 is the leader) to a probe.
func (c *Clock) Read(monitor int, serial uint64, monotonic time.Duration, wall int64) {
	s := &c.sources[monitor]
	if serial != c.serial || serial == s.serial {
		return
	}
	s.measured = s.serial != 0 && s.serial+1 == serial
	s.elapsed = min(max(monotonic-s.monotonic, 0), maxStep)
	s.serial, s.monotonic, s.wall = serial, monotonic, wall
}

// Tick closes the open probe if a peer has answered it, and returns the serial
// of the probe to send, which is the same one again if none has. Lease time
// moves only if running is set. The witnesses are the seats' wall clocks, which
// outvote a bad clock when only two monitors answer.
func (c *Clock) Tick(running bool, witnesses []int64) (serial uint64) {
	var walls []int64
	for _, s := range c.sources {
		if s.serial == c.serial {
			walls = append(walls, s.wall)
		}
	}
	if len(walls) < 2 {
		return c.serial
	}
	if len(walls) < monitors {
		walls = append(walls, witnesses...)
	}
	c.wall = max(c.wall, lowMedian(walls))
	if running {
		c.advance()
	}
	c.serial++
	return c.serial
}

// advance takes one step. A clock that fell behind or missed a probe is brought
// up to lease time before the step, never after it: its reading may be older
// than the time that the step measures, which it would then count a second time.
func (c *Clock) advance() {
	var tallies []time.Duration
	for i := range c.sources {
		if s := &c.sources[i]; s.serial == c.serial && s.measured {
			s.lead = max(s.lead+s.elapsed, -maxLead)
			tallies = append(tallies, s.lead)
		} else {
			s.lead = 0
		}
	}
	var step time.Duration
	if len(tallies) >= 2 {
		step = min(max(lowMedian(tallies), 0), maxStep)
	}
	c.lease += step
	for i := range c.sources {
		c.sources[i].lead = min(c.sources[i].lead-step, maxLead)
	}
}

func lowMedian[T ~int64](values []T) T {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
