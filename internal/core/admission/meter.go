package admission

import (
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// sampleTicks is how long the seats must be busy for one measure of their pace.
	sampleTicks = 2 * node.Tenth
	// farTooHopeful is more than chance can put between the pace and a quarter of a sample.
	farTooHopeful = 20
	// regrowTicks is the time in which a pace that is not being measured about triples.
	regrowTicks = 4 * node.Second
	// busyWait is how much longer than a lone bundle work must wait to show that the seats have no time to spare.
	busyWait = node.Tenth / 2
	// loneCost is a queue so short that the work in it is as good as alone.
	loneCost = 2 * wire.MaxBundleCalls
	// maxLoneWait keeps one stall from being taken for the way things are.
	maxLoneWait = HeavyWait - shedWait
)

// meter measures the two fastest seats, from the running totals of cost ordered and done.
//
// What they do is their pace only while work is waiting for them. But work also waits
// for disks and distance, however idle they are. So the meter marks the end of the
// queue, times that mark, and compares the time with a lone bundle's.
type meter struct {
	// pace is the cost that they can settle in a tick.
	pace float64
	// lately is about the cost that they settled in the last HeavyWait, busy or not.
	lately float64
	// loneWait is how long a mark takes that meets a short queue. No mark has lately taken less.
	loneWait node.Ticks

	// These are the totals at the last tick. They never fall.
	ordered, done uint64
	// mark is a total of ordered cost. It is being timed while it is above done.
	mark      uint64
	markAge   node.Ticks
	markAlone bool
	// lastWait is how long the mark before took, or 0 if the queue has been empty since.
	lastWait node.Ticks

	// whole is the present sample, step its part since work was last done, and
	// longest the longest such step. That is left out, so that a pause is not taken for slowness.
	whole, step, longest span
}

// span is some ticks, and the cost done in them.
type span struct {
	ticks node.Ticks
	cost  uint64
}

// tick takes in the totals. Braked says
// that the load is being held down. While the seats have time to spare, the pace grows towards hope, and is at least what they have lately done.
func (m *meter) tick(ordered, done uint64, braked bool, hope float64) {
	done = max(done, m.done)
	m.timeMark(ordered, done, braked)
	cost := done - m.done
	m.ordered = ordered
	m.done = done
	m.lately += float64(cost) - m.lately/float64(HeavyWait)
	if m.busy() {
		m.sample(cost)
		return
	}
	m.dropSample()
	m.pace = max(m.pace, m.lately/float64(HeavyWait), min(m.pace+m.pace/float64(regrowTicks), hope))
}

// busy reports whether work is waiting for the seats.
func (m *meter) busy() bool { return max(m.lastWait, m.markAge) > m.loneWait+busyWait }

func (m *meter) timeMark(ordered, done uint64, braked bool) {
	if m.mark > m.done {
		m.markAge++
		if m.mark > done {
			return
		}
		m.lastWait = m.markAge
		if m.markAlone {
			// It rises by steps, since the first marks of an overload meet a short queue too.
			m.loneWait += 1 + m.markAge/8
		}
		m.loneWait = min(m.loneWait, m.markAge, maxLoneWait)
	}
	if ordered == done {
		m.lastWait = 0
	}
	m.markAge = 0
	if ordered == m.ordered {
		return // the end of the queue has been waiting for some time already
	}
	if ordered == done {
		m.loneWait = 0
	}
	m.mark = ordered
	// While the load is held down the seats have time to spare, so what remains of the wait is disks and distance.
	m.markAlone = braked || ordered-done <= loneCost
}

func (m *meter) sample(cost uint64) {
	m.whole.ticks++
	m.whole.cost += cost
	m.step.ticks++
	if cost == 0 {
		return
	}
	if m.step.ticks > m.longest.ticks {
		m.longest = span{m.step.ticks, cost}
	}
	m.step = span{}
	ticks := m.whole.ticks - m.longest.ticks
	if ticks < sampleTicks/4 {
		return
	}
	measured := float64(m.whole.cost-m.longest.cost) / float64(ticks)
	// A short sample is too rough to use, unless waiting for a whole one would let in seconds of work.
	if ticks < sampleTicks && measured > m.pace/farTooHopeful {
		return
	}
	// One sample counts for half, unless the pace so far was plainly too hopeful.
	m.pace = min((m.pace+measured)/2, 1.1*measured)
	m.dropSample()
}

func (m *meter) dropSample() {
	m.whole = span{}
	m.step = span{}
	m.longest = span{}
}
