package clock

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// maxStep is the longest step that a cell takes by itself, and the most that all its steps may gain on the
	// monotonic clocks. Retention and certificates end by wall time, which never goes back, so more needs an operator
	// even if every clock agrees. That holds after a restart too: time switched off looks just like clocks that jumped.
	maxStep = 24 * time.Hour
	anyStep = time.Duration(math.MaxInt64)
	// Just ahead of every clock, wall time loses one part in slew, the most by which NTP bends a clock. So it cannot creep away from them.
	slew = 2000
)

// wall is the cell's time of day, in nanoseconds since 1970.
//
// It never falls. It never passes the second-highest reading, except by running
// on at the pace of lease time. So one bad clock cannot push it ahead, and no clocks
// that are set back can stop it, which would backdate the retentions that begin meanwhile.
type wall struct {
	// now is 0 until a new cell has read two clocks that agree.
	now int64
	// allowance is a step longer than maxStep that may be taken. It lapses
	// as soon as two clocks agree, whether or not it was needed.
	allowance time.Duration
	// withheld is the step that the clocks call for and that is too long, or 0.
	withheld time.Duration
}

// trust is what is known beyond the readings.
type trust struct {
	// vouched says that an operator has just called the clocks right.
	vouched bool
	// ahead says that wall time is past the true time, and is to wait for it.
	ahead bool
}

// advance follows two or more readings, and the step that lease time has just taken.
// It reports whether it took a reading as it was.
func (w *wall) advance(readings []Reading, leaseStep time.Duration, known trust) (followed bool) {
	slices.SortStableFunc(readings, func(a, b Reading) int { return cmp.Compare(b.Wall, a.Wall) })
	highest := readings[0].Wall
	second := readings[1].Wall

	longest := maxStep
	switch {
	case agreed(readings):
		longest = max(longest, w.allowance)
		w.allowance = 0
	case w.now == 0:
		// A clock that has just begun at 1970 is less than a day from here.
		longest = 0
	}
	w.withheld = 0
	step := since(w.now, second)
	if step > longest || !known.vouched && gainedAt(second, readings) > maxStep {
		w.withheld = max(step, 1)
	}
	if w.withheld == 0 && step > 0 {
		w.now = second
		return true
	}
	switch {
	case w.now == 0:
	case known.ahead:
		w.now += int64(min(leaseStep, since(w.now, highest)))
	case w.now > highest && since(highest, w.now) <= Tolerance:
		w.now += int64(leaseStep - leaseStep/slew)
	default:
		w.now += int64(leaseStep)
	}
	return false
}

// agreed reports whether the second of some descending readings is near another.
// If it is not, it may be a bad clock that only looks second because a good one is silent.
func agreed(readings []Reading) bool {
	nearHigher := since(readings[1].Wall, readings[0].Wall) < maxStep
	nearLower := len(readings) > 2 && since(readings[2].Wall, readings[1].Wall) < maxStep
	return nearHigher || nearLower
}

// since returns how far to is after from, or 0. It cannot overflow, whatever a clock reads.
func since(from, to int64) time.Duration {
	return max(time.Unix(0, to).Sub(time.Unix(0, from)), 0)
}
