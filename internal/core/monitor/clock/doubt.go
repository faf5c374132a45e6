package clock

import (
	"time"

	"ledgerline/internal/core/node"
)

const (
	// Tolerance is how far wall time may be behind before no write may be dated by it.
	Tolerance = time.Minute
	// Accord is how far apart two sound clocks may be.
	Accord = 5 * time.Second
	// awaitedProbes is how long a doubt waits for the clocks that have only just been asked.
	awaitedProbes = uint64(3 * node.Tenth)
	// ReadingLifetime is how long a reading counts.
	ReadingLifetime node.Ticks = openProbes
)

// doubt decides whether wall time may be behind the true time (journal/time-in-doubt.md).
//
// A monitor bears wall time out if its time of day, or its reckoning, is no more than Tolerance ahead.
// Of any two, one has a good clock. So wall time is in doubt unless two bear it out and no step is withheld.
type doubt struct {
	stands bool
	// The clocks were asked afresh after the probe askedAt.
	askedAt uint64
	// borneAt is the latest probe after whose sending two monitors bore wall time out, or 0. It only rises.
	borneAt uint64
	// A clock was last seen to step ahead after the probe steppedAt, so earlier readings may be from before a pause.
	steppedAt uint64
	// named is the clock that an operator says is right, or nil. It counts as two.
	named *source
	// surveyed has each monitor's Elapsed as it was known at the probe surveyedAt, or 0.
	surveyed   []time.Duration
	surveyedAt uint64
	// confirmed is for the latest probe alone.
	confirmed []Confirmation
}

// Confirmation tells a monitor that the true time was at most Accord past Wall when it read this Elapsed.
// That stays true however late it arrives. The zero value says nothing.
type Confirmation struct {
	Wall    int64
	Elapsed time.Duration
}

// Reckoner is one monitor's second way to tell the time: its last Confirmation, plus what
// has elapsed since. Setting the time of day does not move it, and a restart clears it.
type Reckoner struct{ last Confirmation }

// Reckon takes what a probe says, and returns the figure for the Reading that answers it.
func (r *Reckoner) Reckon(heard Confirmation, elapsed time.Duration) int64 {
	// One that was meant for an earlier instance is either left out here, or errs towards a later time.
	if heard.Elapsed > 0 && heard.Elapsed <= elapsed {
		r.last = heard
	}
	if r.last.Wall == 0 {
		return 0
	}
	return r.last.Wall + int64(min(elapsed-r.last.Elapsed, anyStep-time.Duration(r.last.Wall)))
}

// Confirmation returns what the latest probe tells a monitor.
func (c *Clock) Confirmation(monitor int) Confirmation { return c.doubt.confirmed[monitor] }

// MayBeBehind reports whether wall time is in doubt. A period that began now could then be short.
func (c *Clock) MayBeBehind() bool { return c.doubt.stands && !c.awaitsClocks() }

// awaitsClocks keeps writes waiting, so that none is refused because a bad clock answered before a good one.
func (c *Clock) awaitsClocks() bool {
	return c.doubt.stands && c.wall.withheld == 0 && c.serial-c.doubt.askedAt < awaitedProbes
}

// IsCurrent reports whether a write that arrives now may be dated without a new reading: two monitors have borne
// wall time out, and no clock shows that more than ReadingLifetime has passed since. Ticks cannot tell, as a paused
// machine counts none. It takes the leader's clocks as of now, and the time of day of the write's gateway.
func (c *Clock) IsCurrent(own Reading, gatewayWall int64) bool {
	d := &c.doubt
	if d.stands || d.borneAt <= d.steppedAt || c.serial-d.borneAt >= openProbes {
		return false
	}
	then := c.probes[d.borneAt%openProbes].own
	passed := max(since(then.Wall, own.Wall), own.Elapsed-then.Elapsed)
	return passed <= ReadingLifetime.Duration() && since(c.wall.now, gatewayWall) <= Tolerance
}

// LastProbe returns the serial of the latest probe.
func (c *Clock) LastProbe() uint64 { return c.serial }

// IsBorneOutAfter reports whether two monitors have borne wall time out in answer to later probes than this one.
func (c *Clock) IsBorneOutAfter(serial uint64) bool { return c.doubt.borneAt > serial }

// noteStep takes how far a clock has moved from one reading to the next. One that keeps
// stepping makes each write wait for new readings, and cannot prolong the wait of a doubt.
func (c *Clock) noteStep(s *source, step time.Duration) {
	d := &c.doubt
	if step <= ReadingLifetime.Duration() {
		return
	}
	d.steppedAt = c.serial
	if !d.stands {
		d.askedAt = c.serial
	}
	if step > Tolerance && d.named == s {
		d.named = nil
	}
}

// TimeOfDay returns what a monitor's clock last read, if it still answers.
func (c *Clock) TimeOfDay(monitor int) (read time.Time, answers bool) {
	s := &c.sources[monitor]
	return time.Unix(0, s.Wall), c.hears(s)
}

// Follow has wall time go by one clock that answers, until that leaps, falls silent or agrees with another.
func (c *Clock) Follow(monitor int) {
	c.doubt.named = &c.sources[monitor]
}

// Follows reports whether wall time goes by this monitor's clock alone.
func (c *Clock) Follows(monitor int) bool { return c.doubt.named == &c.sources[monitor] }

// believed returns the readings that wall time goes by, and allows any step to a named clock.
func (c *Clock) believed(fresh []Reading) []Reading {
	named := c.doubt.named
	if named == nil || !c.hears(named) {
		return fresh
	}
	c.wall.allowance = anyStep
	return []Reading{named.Reading, named.Reading}
}

// weighDoubt follows each advance of wall time.
func (c *Clock) weighDoubt() {
	d, now := &c.doubt, c.wall.now
	if d.named != nil && (c.serial-d.named.serial >= openProbes || c.isSeconded(d.named)) {
		d.named = nil
	}
	if now == 0 {
		return
	}
	bearsOut := func(s *source) bool {
		return since(now, s.Wall) <= Tolerance || s.Reckoned != 0 && since(now, s.Reckoned) <= Tolerance
	}
	d.stands = c.wall.withheld > 0 || !c.twoSay(bearsOut)
	for i := range c.sources {
		serial := c.sources[i].serial
		if !d.stands && c.twoSay(func(s *source) bool { return s.serial >= serial && bearsOut(s) }) {
			d.borneAt = max(d.borneAt, serial)
		}
	}
	// Only times of day confirm, or each reckoning would add its error to the last.
	if !c.twoSay(func(s *source) bool { return s.serial > d.surveyedAt && since(now, s.Wall) <= Accord }) {
		return
	}
	d.surveyedAt = c.serial
	for i := range c.sources {
		d.confirmed[i] = Confirmation{Wall: now, Elapsed: d.surveyed[i]}
		d.surveyed[i] = 0
		if c.hears(&c.sources[i]) {
			d.surveyed[i] = c.sources[i].Elapsed
		}
	}
}

func (c *Clock) isSeconded(s *source) bool {
	for i := range c.sources {
		other := &c.sources[i]
		if other != s && c.hears(other) && since(min(s.Wall, other.Wall), max(s.Wall, other.Wall)) <= Accord {
			return true
		}
	}
	return false
}

func (c *Clock) twoSay(says func(*source) bool) bool {
	count := 0
	for i := range c.sources {
		s := &c.sources[i]
		if !c.hears(s) || !says(s) {
			continue
		}
		count++
		if count == 2 || s == c.doubt.named {
			return true
		}
	}
	return false
}
