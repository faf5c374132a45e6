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
//
// But one time server can set every clock back. So it is also in doubt if all that bears
// it out are times of day far behind it, or if most reckonings are ahead of it.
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
	// surveyedWall is the wall time of that moment.
	surveyedWall int64
	// An operator's word that the clocks are right holds until the probe wordUntil.
	wordUntil uint64
	// confirmed is for the latest probe alone.
	confirmed []Confirmation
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
		d.loseNamed()
	}
}

// TimeOfDay returns what a monitor's clock last read, if it still answers.
func (c *Clock) TimeOfDay(monitor int) (read time.Time, answers bool) {
	s := &c.sources[monitor]
	return time.Unix(0, s.Wall), c.hears(s)
}

// Follow has wall time go by one clock that answers, until that leaps, falls silent or agrees with another.
// Its step stays accepted afterwards.
func (c *Clock) Follow(monitor int) {
	c.doubt.named = &c.sources[monitor]
	c.takeWord()
}

// loseNamed ends the operator's word too, which was for no other clock.
func (d *doubt) loseNamed() {
	d.named = nil
	d.wordUntil = 0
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
	switch {
	case d.named == nil:
	case c.serial-d.named.serial >= openProbes:
		d.loseNamed()
	case c.isSeconded(d.named):
		d.named = nil
	}
	if now == 0 {
		return
	}
	reckons := func(s *source) bool { return s.Reckoned != 0 && since(now, s.Reckoned) <= Tolerance }
	bearsOut := func(s *source) bool { return since(now, s.Wall) <= Tolerance || reckons(s) }
	knowsTime := func(s *source) bool { return bearsOut(s) && since(s.Wall, now) <= Tolerance || reckons(s) }
	overdue := c.isOverdue()
	d.stands = c.wall.withheld > 0 || overdue || !c.twoSay(bearsOut) || d.named == nil && !c.oneSays(knowsTime)
	for i := range c.sources {
		serial := c.sources[i].serial
		if !d.stands && c.twoSay(func(s *source) bool { return s.serial >= serial && bearsOut(s) }) {
			d.borneAt = max(d.borneAt, serial)
		}
	}
	if !overdue || c.hasWord() {
		c.confirm()
	}
}

// confirm ends a survey, once two times of day that were read after it began are not ahead of wall time, and one is level
// with it. Only times of day confirm, or each reckoning would add its error to the last.
func (c *Clock) confirm() {
	d, now := &c.doubt, c.wall.now
	notAhead := func(s *source) bool { return s.serial > d.surveyedAt && since(now, s.Wall) <= Accord }
	level := func(s *source) bool { return notAhead(s) && since(s.Wall, now) <= Accord }
	if !c.twoSay(notAhead) || !c.hasWord() && !c.oneSays(level) {
		return
	}
	told := Confirmation{Wall: now, Gained: gainedAt(now, c.heard())}
	if c.hasWord() {
		told = Confirmation{Wall: min(now, c.vouchedTime())}
	}
	for i := range c.sources {
		s := &c.sources[i]
		// A survey that took long would put the reckoning ahead by as much.
		if max(since(d.surveyedWall, now), s.Elapsed-d.surveyed[i]) <= Accord {
			told.Elapsed = d.surveyed[i]
			d.confirmed[i] = told
		}
		d.surveyed[i] = 0
		if c.hears(s) {
			d.surveyed[i] = s.Elapsed
		}
	}
	d.surveyedAt = c.serial
	d.surveyedWall = now
}

// takeWord has the confirmations of the next moments overrule the monitors' reckonings, and clear what was gained.
func (c *Clock) takeWord() { c.doubt.wordUntil = c.serial + openProbes }

func (c *Clock) hasWord() bool { return c.serial < c.doubt.wordUntil }

// vouchedTime is what the named clock reads, or the second-highest.
func (c *Clock) vouchedTime() (wall int64) {
	if c.doubt.named != nil {
		return c.doubt.named.Wall
	}
	for _, r := range c.heard() {
		if c.twoSay(func(s *source) bool { return s.Wall >= r.Wall }) {
			wall = max(wall, r.Wall)
		}
	}
	return wall
}

func (c *Clock) trust() trust {
	return trust{vouched: c.hasWord() || c.doubt.named != nil, ahead: c.IsAhead()}
}

// IsAhead reports whether two reckonings are behind wall time, as an operator's word for clocks that were set back leaves them.
func (c *Clock) IsAhead() bool {
	return c.twoSay(func(s *source) bool { return s.Reckoned != 0 && since(s.Reckoned, c.wall.now) > Accord })
}

// isOverdue reports whether most monitors have seen more time pass than wall time has, whatever their times of day say.
func (c *Clock) isOverdue() bool {
	var leads []time.Duration
	for _, r := range c.heard() {
		if r.Reckoned != 0 {
			leads = append(leads, since(c.wall.now, r.Reckoned))
		}
	}
	return c.doubt.named == nil && len(leads) >= 2 && lowMedian(leads) > Tolerance
}

// WereSetBack reports whether two times of day are behind wall time, or behind their own monitors' reckonings.
func (c *Clock) WereSetBack() bool {
	return c.twoSay(func(s *source) bool { return since(s.Wall, max(c.wall.now, s.Reckoned)) > Tolerance })
}

func (c *Clock) heard() (readings []Reading) {
	for i := range c.sources {
		if c.hears(&c.sources[i]) {
			readings = append(readings, c.sources[i].Reading)
		}
	}
	return readings
}

func (c *Clock) oneSays(says func(*source) bool) bool {
	for i := range c.sources {
		if c.hears(&c.sources[i]) && says(&c.sources[i]) {
			return true
		}
	}
	return false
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
