// Package clock keeps the leader's lease time and wall time from the readings
// of all the monitors, so that no single clock can hurry either. Executors'
// clocks have no say, since a lying variant can make its own read anything.
//
// Lease time is two times. The stamp dates leases, and the proven time, which
// follows it, ends them. The leader probes every monitor each tick, itself too,
// and keeps a tally for each. A tally runs by that monitor's monotonic clock from
// one probe to the next, but never passes the stamp that the earlier of the two
// was sent at. Proven time is the median tally, or the lesser of two. The stamp
// stays far enough ahead of it for a probe to go out and come back. It gains that
// lead only by running on while proven time waits, and never by a leap, because
// files in vaults settle by the stamp.
//
// So no lease is short, whatever the delays. When a lease is dated, no tally is
// past its stamp. A good clock's tally passes it only by time that was measured
// afterwards, or by being raised to an earlier proven time. And proven time
// is no more than some good clock's tally. It therefore passes that stamp no
// faster than real time does. In a stall, time beyond the stamp is lost for good.
//
// A clock that is seen to stand still has no tally. It is the bad one, so one that is left alone is good.
package clock

import (
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/meta"
)

const (
	// Timers are decided leeway ahead of proven time, out of the grace that every
	// deadline includes. The rest of the grace is for rounding.
	leeway = (meta.GraceMillis - 10) * time.Millisecond
	// The stamp leads by a round trip and a quarter, and tickLead for the ticks at
	// either end; by no less than leeway, and by no more than maxLead.
	tickLead = 20 * time.Millisecond
	maxLead  = 1250 * time.Millisecond

	// maxMadeUp is the most that the stamp makes up for ticks that were missed in a row, unless told of spare time. So
	// it gains no more than leeway on a write that was dated meanwhile, as it may anyway.
	maxMadeUp = leeway - node.Tick

	// MaxUnprovenMillis is the most that LeaseTime is ahead of Decidable.
	MaxUnprovenMillis = uint32((maxLead - leeway) / time.Millisecond)

	// openProbes is how many of the latest probes may still be answered.
	openProbes = 256
	// stillTrips is how many round trips, one after another, a clock must read the same to have stopped.
	// They take far longer than the coarsest clock's step, however fast the leader's runs.
	stillTrips = 200
)

// Clock is one leader's time. It is a state machine without I/O.
//
// Neither stamp nor proven ever falls, and neither proven nor any tally is past stamp.
type Clock struct {
	stamp, proven time.Duration
	// madeUp is what the next Tick adds for those that were missed.
	madeUp time.Duration
	wall   wall
	// runsOnFrom is the proven time past which wall time runs on. Whenever that follows a reading it
	// becomes the stamp, which proven time passes no faster than real time, though it may reach it in a step.
	runsOnFrom time.Duration
	// stamped is the last round's wall time. It is kept apart from wall, where the
	// microseconds that separate rounds would add up for as long as time runs on.
	stamped int64
	// read is set once two monitors have answered.
	read bool
	// serial is that of the latest probe, and probes has each that is open at its serial's remainder.
	serial uint64
	probes [openProbes]probe
	// sources has one entry for each monitor, the leader's own first.
	sources []source
	doubt   doubt
}

// Stamps are a round's times.
type Stamps struct {
	LeaseMillis uint64
	// UnprovenMillis is LeaseTime less Decidable.
	UnprovenMillis uint32
	WallTime       int64
}

// Reading is a monitor's answer to a probe.
type Reading struct {
	Monotonic time.Duration
	Wall      int64
	// Elapsed is the time since the monitor started, suspensions included.
	Elapsed time.Duration
	// Reckoned is what its Reckoner makes of that, or 0.
	Reckoned int64
	// Gained is as in Confirmation.
	Gained time.Duration
}

// probe is where lease time stood when one was sent.
type probe struct {
	proven time.Duration
	// ceiling is the stamp, or the proven time while lease time stands still.
	ceiling time.Duration
	// own is the leader's answer, which it gives before the others are asked.
	own Reading
}

// source is what is known of one monitor's clock.
type source struct {
	// Reading answered the probe with this serial and this ceiling.
	Reading
	serial  uint64
	ceiling time.Duration
	tally   time.Duration
	// answered is set by the first reading since the leader began, and fresh by each until it has been used.
	answered, fresh bool
	// still counts the round trips for which its reading has not changed. The next is that of a probe after stillAt.
	still   int
	stillAt uint64
}

func (s *source) stopped() bool { return s.still >= stillTrips }

// New resumes from the stamps of the last committed round. The nonce must be
// random, so that no answer to an earlier leader's probe fits one of this leader's.
func New(monitors int, nonce uint64, last Stamps) *Clock {
	stamp := time.Duration(last.LeaseMillis) * time.Millisecond
	c := &Clock{
		stamp:      stamp,
		proven:     stamp - time.Duration(last.UnprovenMillis)*time.Millisecond - leeway,
		wall:       wall{now: last.WallTime},
		runsOnFrom: stamp,
		stamped:    last.WallTime,
		serial:     nonce >> 1,
	}
	c.doubt = doubt{askedAt: c.serial, surveyedAt: c.serial, surveyed: make([]time.Duration, monitors), confirmed: make([]Confirmation, monitors)}
	if last.WallTime == 0 {
		c.wall.allowance = anyStep
	}
	c.sources = slices.Repeat([]source{{serial: c.serial, ceiling: c.proven, tally: c.proven}}, monitors)
	return c
}

// LeaseTime is the stamp for a round, in milliseconds.
func (c *Clock) LeaseTime() uint64 { return uint64(c.stamp / time.Millisecond) }

// Decidable is the latest deadline for which a timer may be decided. It is never past LeaseTime.
func (c *Clock) Decidable() uint64 { return uint64(min(c.stamp, c.proven+leeway) / time.Millisecond) }

// Ready reports whether the clocks have been read, so that Stamp is the time of day.
func (c *Clock) Ready() bool { return c.read && c.wall.now != 0 && !c.awaitsClocks() }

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
	c.wall.allowance = c.wall.withheld + min(maxStep, anyStep-c.wall.withheld)
	c.takeWord()
}

// Read records the answer of a monitor (0 is the leader) to a probe.
func (c *Clock) Read(monitor int, serial uint64, reading Reading) {
	s := &c.sources[monitor]
	if serial <= s.serial || serial > c.serial || c.serial-serial >= openProbes {
		return
	}
	if s.answered {
		c.noteStep(s, since(s.Wall, reading.Wall))
	}
	if monitor == 0 {
		c.probes[serial%openProbes].own = reading
	}
	asked := c.probes[serial%openProbes]
	elapsed := min(max(reading.Monotonic-s.Monotonic, 0), maxLead)
	tally := min(s.tally+elapsed, s.ceiling)
	next := source{Reading: reading, serial: serial, ceiling: asked.ceiling, tally: max(tally, asked.proven), answered: true, fresh: true}
	next.stillAt = c.serial
	switch {
	case reading.Monotonic != s.Monotonic:
	case serial > s.stillAt:
		next.still = min(s.still+1, stillTrips)
	default:
		next.still = s.still
		next.stillAt = s.stillAt
	}
	*s = next
}

// Miss says how many ticks were left out before the next. A busy leader misses a few all the time, which would
// stretch leases where monitors are far apart. A stall is made up only by the spare time, which must
// all have passed since the stamp last dated a round. Otherwise files in vaults would settle early.
func (c *Clock) Miss(ticks node.Ticks, spare time.Duration) {
	c.madeUp = min(ticks.Duration(), maxMadeUp+max(spare, 0))
}

// Tick follows the answers that have come, and returns the serial of a probe to send. Lease
// time moves only if running is set. The round trip decides its pace, and never its safety.
func (c *Clock) Tick(running bool, roundTrip time.Duration) (serial uint64) {
	clear(c.doubt.confirmed)
	var readings []Reading
	for _, s := range c.sources {
		if s.fresh {
			readings = append(readings, s.Reading)
		}
	}
	if len(readings) >= 2 {
		c.advance(running, readings)
	}
	sent := probe{proven: c.proven, ceiling: c.proven}
	if running && !c.awaitsClocks() {
		lead := min(max(tickLead+roundTrip*5/4, leeway), maxLead)
		ranOn := c.stamp + node.Tick + c.madeUp
		c.stamp = max(c.stamp, c.proven+leeway, min(c.proven+lead, ranOn))
		sent.ceiling = c.stamp
	}
	c.madeUp = 0
	c.serial++
	c.probes[c.serial%openProbes] = sent
	return c.serial
}

// advance moves proven time and wall time, when two monitors or more have newly answered.
func (c *Clock) advance(running bool, readings []Reading) {
	c.read = true
	var tallies []time.Duration
	for i := range c.sources {
		s := &c.sources[i]
		if (s.fresh || c.hears(s)) && !s.stopped() {
			tallies = append(tallies, s.tally)
		}
		s.fresh = false
	}
	if running && len(tallies) > 0 {
		c.proven = max(c.proven, lowMedian(tallies))
	}
	followed := c.wall.advance(c.believed(readings), max(c.proven-c.runsOnFrom, 0), c.trust())
	c.runsOnFrom = max(c.runsOnFrom, c.proven)
	if followed {
		c.runsOnFrom = c.stamp
	}
	c.weighDoubt()
}

func (c *Clock) hears(s *source) bool { return s.answered && c.serial-s.serial < openProbes }

// Discord returns how far apart the times of day are if just two clocks answer, and otherwise 0.
func (c *Clock) Discord() time.Duration {
	var walls []int64
	for i := range c.sources {
		if c.hears(&c.sources[i]) {
			walls = append(walls, c.sources[i].Wall)
		}
	}
	if len(walls) != 2 {
		return 0
	}
	return since(slices.Min(walls), slices.Max(walls))
}

func lowMedian(values []time.Duration) time.Duration {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
