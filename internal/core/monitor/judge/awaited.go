package judge

import (
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// Load control waits for one executor of each seat, and within the rating only for a seat that is overtaxed: none of its executors
// can do the load, and neither one liar nor one slow machine can be the reason (journal/one-brake.md).

const (
	// An executor fails the load while it trails the two fastest holders by failingLag, and at its present trend would be
	// behind in horizonTicks. It must for failingTicks, which a short stall does not bring about.
	failingLag   = 2 * node.Tenth
	horizonTicks = 5 * node.Second
	failingTicks = 3 * node.Tenth
	// Its trend and its pace are averaged over trendTicks, and say nothing until it has voted for as long.
	trendTicks = node.Second
	// A lower load ends the evidence, so a seat stays overtaxed for overtaxedTicks.
	overtaxedTicks = 8 * node.Second
	// A holder with equalPace of a challenger's pace is as good, and is waited for, so that no seat changes hands between equals.
	equalPace = 0.8
)

// stride is how a holder or challenger copes with the load.
type stride struct {
	// voting and failing count the ticks since its first vote, and since it began to fail the load.
	voting, failing node.Ticks
	// done is the cost of all rounds up to its last vote. pace is what that grows by in a tick, and lag how far it trails, on average.
	done      uint64
	pace, lag float64
	// capacity is its pace when it last had arrears to work on, or any higher since. A lower load does not lower that.
	capacity float64
}

// wait is whom load control waits for on one seat's behalf.
type wait struct {
	// awaited is nil if less load would help nobody.
	awaited        *tenure
	overtaxedUntil node.Ticks
}

func (j *Judge) followWaits() {
	for place, t := range j.tenures {
		if t != nil {
			t.stride.tick(t.Started, j.votes.cost-j.Backlog(place).Cost, j.Behind(place))
		}
	}
	for seat := range j.waits {
		w := &j.waits[seat]
		contenders := j.contenders(seat)
		if j.isOvertaxed(seat, contenders) {
			w.overtaxedUntil = j.now + overtaxedTicks
		}
		// A full cell waits for a holder though a challenger is faster. They are then exchanged by a race, and nobody is late.
		w.awaited = j.tenures[seat]
		if j.now < w.overtaxedUntil || !slices.Contains(contenders, w.awaited) {
			w.awaited = j.best(seat, contenders)
		}
	}
}

func (s *stride) tick(started bool, done uint64, lag node.Ticks) {
	if !started || s.voting == 0 {
		*s = stride{done: done, lag: float64(lag)}
	}
	if !started {
		return
	}
	s.voting++
	s.pace += (float64(done) - float64(s.done) - s.pace) / float64(min(s.voting, trendTicks))
	s.done = done
	if s.pace > s.capacity || lag > failingLag {
		s.capacity = s.pace
	}
	s.lag += (float64(lag) - s.lag) / float64(trendTicks)
	s.failing++
	if trend := (float64(lag) - s.lag) / float64(trendTicks); lag <= failingLag || lag+node.Ticks(trend*float64(horizonTicks)) < BehindTicks {
		s.failing = 0
	}
}

// contenders returns a seat's holder and challengers, but for those that have stopped, or that a sound machine could relieve.
func (j *Judge) contenders(seat int) (contenders []*tenure) {
	for place, t := range j.tenures {
		if t == nil || place != seat && (place < wire.SeatCount || int(t.Challenges) != seat) {
			continue
		}
		machine := j.MachineOf(t.Executor)
		if avoidable := j.SlowMachine(machine) && j.hasCopyElsewhere(seat, machine); !avoidable && !t.Hung() {
			contenders = append(contenders, t)
		}
	}
	return contenders
}

// hasCopyElsewhere reports whether an executor on another machine could take a seat.
func (j *Judge) hasCopyElsewhere(seat int, machine string) bool {
	return slices.ContainsFunc(j.cell.Executors, func(m node.Member) bool {
		hasAnother := func(t *tenure) bool { return t != nil && t != j.tenures[seat] && t.Variant == m.Variant }
		return j.MachineOf(m.ID) != machine && j.Current(m.ID) && !slices.ContainsFunc(j.holders(), hasAnother)
	})
}

// isOvertaxed wants two variants that fail the load, and no contender that keeps up or has yet to show whether it does.
// A cold successor needs no second: one liar cannot have brought about both its lag and another variant's ejection.
func (j *Judge) isOvertaxed(seat int, contenders []*tenure) bool {
	var failing []*tenure
	untried := false
	for _, t := range contenders {
		switch {
		case t.stride.voting < trendTicks:
			untried = true
		case t.stride.failing < failingTicks:
			return false
		case j.census.Silence(t.Executor) < BehindTicks/2:
			failing = append(failing, t)
		}
	}
	s := j.successions[seat]
	return slices.ContainsFunc(failing, func(a *tenure) bool {
		machine := j.MachineOf(a.Executor)
		bearsOut := func(b *tenure) bool {
			return b.Variant != a.Variant && (j.MachineOf(b.Executor) != machine || !j.hasCopyElsewhere(seat, machine))
		}
		return j.now < s.coldUntil && a.Variant != s.variant || !untried && slices.ContainsFunc(failing, bearsOut)
	})
}

// best is a holder that keeps up, or else the one that can do most. A liar that keeps its lag under a lower load seems able to do no more than that.
func (j *Judge) best(seat int, contenders []*tenure) (best *tenure) {
	var highest float64
	for _, t := range contenders {
		pace := t.stride.capacity
		switch {
		case t == j.tenures[seat] && j.Behind(seat) <= failingLag/2:
			return t
		case t == j.tenures[seat]:
			pace /= equalPace
		case t.stride.voting < trendTicks:
			pace = 0
		}
		if best == nil || pace > highest {
			best, highest = t, pace
		}
	}
	return best
}

// Overtaxed reports whether no executor for some seat can do the load.
func (j *Judge) Overtaxed() bool {
	return slices.ContainsFunc(j.waits[:], func(w wait) bool { return j.now < w.overtaxedUntil })
}

// Third is the third vote, as load control sees it.
type Third struct {
	// Executor is the slowest that is awaited, if any is, and Voted the last round on which it has voted.
	Executor string
	Voted    uint64
	Backlog  Backlog
	// Omission is the longest that any has been owing anything, up to about BehindTicks.
	Omission node.Ticks
}

// Third leaves the other seats out while one is overtaxed, so that a liar in one of them gains nothing by that.
func (j *Judge) Third() Third {
	third, overtaxed := Third{Voted: j.state.Round}, j.Overtaxed()
	for _, w := range j.waits {
		t := w.awaited
		if t == nil || overtaxed && j.now >= w.overtaxedUntil || !slices.Contains(j.tenures, t) {
			continue
		}
		if t.omissionAge > third.Omission || third.Omission == 0 && t.voted <= third.Voted {
			third.Executor = t.Executor
		}
		third.Voted, third.Omission = min(third.Voted, t.voted), max(third.Omission, t.omissionAge)
	}
	third.Backlog = j.votes.backlogAfter(third.Voted, j.now)
	return third
}
