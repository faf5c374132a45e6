package flow

import (
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// The window holds what the seats do in twice the delay, so that it doubles while
	// they have time to spare, and in slackTicks more, which rides out their hiccups.
	slackTicks = node.Tenth / 2
	// maxDelay keeps the work in flight well within the time for which a gateway waits.
	maxDelay = 6 * node.Tenth
	// Seats that have shown nothing are given firstWindow, and as much again for each slackTicks that a commit takes.
	// Once they have proved slow, that is cut to what they do in slowTicks and two commits, but never below leastWindow, which grows likewise.
	firstWindow = 512
	leastWindow = 64
	slowTicks   = 2 * node.Tenth
	// sampleTicks is the least time for one measure of the pace. A pace that nothing tests keeps idleFade of itself in each.
	sampleTicks = node.Tenth / 2
	idleFade    = 0.9
	// A window that has been full for provenTicks is no mere burst. It stays full through gaps of up to gapTicks.
	provenTicks = 2 * node.Tenth
	gapTicks    = node.Tenth
	// It is then refilled by helpingTicks of work a tick. Or it would all be one round, and the seats would idle for a delay after each.
	helpingTicks = 4
	// Renewals and keepalives may pass a full window at overflowShare of its pace, and so may light names' second tries.
	// More would let a flood of them bury the seats.
	overflowShare = 0.25
	// Probes idle the seats for half a delay. They are at least probeSpacing delays apart,
	// and calmProbeTicks, or half of that while anybody is near a refusal.
	probeSpacing   = 20
	calmProbeTicks = 4 * node.Second
	// quietTicks follow a probe's round, so that the seats do not take the next in the same batch.
	quietTicks = 2
	// latelyTicks is the time over which the work done is averaged.
	latelyTicks = node.Second
)

// window is how much weight may be ordered and not done: the pace of the two fastest seats, times the delay.
//
// A round waits for the work before it, and also for syncs and wires, which take as long for little work as for much.
// Only the latter is delay. So a longer wait is believed to be delay in just two cases:
//
//   - Nothing at all was done meanwhile, and the window was not full. Seats with a backlog keep finishing rounds.
//   - It was the wait of a probe: an empty round, proposed once the seats have run out of work.
//
// Any round that is quicker brings the delay down again.
type window struct {
	now node.Ticks
	// pace is the weight that the seats have lately done in a tick, at best.
	pace float64
	// delay is in ticks from a round's proposal until it is settled. commit is the mean part of that until it is committed.
	delay  node.Ticks
	commit float64

	// These have the last round of each tick that proposed any, until it has got that far.
	uncommitted, unsettled fifo[proposal]
	proposed               uint64
	// settledAt is when a round last was.
	settledAt node.Ticks

	// done is all the weight so far, and never falls. The present sample began at sampleAt, with sampleDone.
	done, sampleDone float64
	sampleAt         node.Ticks
	// lately is the mean weight done in a tick.
	lately float64

	// full counts the ticks since work began to wait for the window, and limited those for the window or the brake.
	full, limited spell

	plateau plateau

	// helping is the weight that may still be ordered in this tick, once the window has proved full.
	helping float64
	// overflow is the weight of renewals and keepalives that may still be ordered without room, and lightOverflow that of second tries.
	overflow, lightOverflow float64

	stage probeStage
	// probe is the round that is being drained up to, or timed.
	probe uint64
	// probedAt is when the last one was proposed.
	probedAt node.Ticks
}

type proposal struct {
	round uint64
	at    node.Ticks
}

// probeStage says how far a probe has come. In all but the first, only renewals and keepalives are ordered.
type probeStage int

const (
	noProbe probeStage = iota
	draining
	awaitingRound
	keepingQuiet
)

// spell times a condition that may lapse for up to gapTicks.
type spell struct{ length, gap node.Ticks }

func (s *spell) tick(holds bool) {
	s.gap++
	if holds {
		s.gap = 0
	}
	s.length++
	if s.gap > gapTicks || s.length == 1 && !holds {
		s.length = 0
	}
}

// length is the time whose work the window holds.
func (w *window) length() node.Ticks {
	if w.plateau.reached {
		return w.delay + min(w.delay, spareTicks) + slackTicks
	}
	return 2*w.delay + slackTicks
}

func (w *window) size() float64 { return max(w.pace*float64(w.length()), w.least()) }

func (w *window) least() float64 {
	slowness := 1 + w.commit/float64(slackTicks)
	if w.limited.length <= provenTicks {
		return firstWindow * slowness
	}
	return min(max(w.pace*(float64(slowTicks)+2*w.commit), leastWindow*slowness), firstWindow*slowness)
}

// isOpen reports whether any room in the window may be used now.
func (w *window) isOpen() bool {
	return !w.probing() && (w.helping > 0 || w.limited.length <= provenTicks)
}

func (w *window) spend(bundle *wire.Bundle) {
	weight := float64(bundle.Cost)
	w.helping -= weight
	switch {
	case bundle.Urgent:
		w.overflow -= weight
	case bundle.Light:
		w.lightOverflow -= weight
	}
}

func (w *window) probing() bool { return w.stage != noProbe }

// isLimiting reports whether work is waiting at the leader.
func (w *window) isLimiting() bool { return w.limited.length > 0 }

// tick takes in the weight done so far. It is told whether that is all there is, and whether work waits for the window or for the brake.
func (w *window) tick(progress Progress, done float64, idle, full, braked bool) {
	w.now++
	if w.probing() {
		full = true
	}
	w.full.tick(full)
	w.limited.tick(full || braked)
	helping := helpingTicks * w.size() / float64(w.length())
	if w.plateau.reached {
		helping = plateauHelping * w.plateau.pace
	}
	w.helping = min(max(w.helping, -firstWindow)+helping, helping)
	most := overflowShare * w.size()
	for _, overflow := range [...]*float64{&w.overflow, &w.lightOverflow} {
		*overflow = min(max(*overflow, -most)+most/float64(w.length()), most)
	}
	w.timeRounds(progress)
	w.measurePace(max(done, w.done), idle)
	w.plateau.tick(w)
}

func (w *window) timeRounds(progress Progress) {
	if progress.Proposed > w.proposed {
		w.proposed = progress.Proposed
		w.uncommitted.push(proposal{w.proposed, w.now})
		w.unsettled.push(proposal{w.proposed, w.now})
	}
	for !w.uncommitted.empty() && w.uncommitted.first().round <= progress.Committed {
		took := min(w.now-w.uncommitted.pop().at, maxDelay)
		w.commit += (float64(took) - w.commit) / 4
	}
	for !w.unsettled.empty() && w.unsettled.first().round <= progress.Settled {
		settled := w.unsettled.pop()
		took := min(w.now-settled.at, maxDelay)
		if settled.round == w.probe && w.stage != draining {
			w.delay = took
		}
		w.delay = min(w.delay, (w.delay+took)/2)
		w.settledAt = w.now
	}
	if w.limited.length == 0 {
		w.delay = min(max(w.delay, w.silence()), maxDelay)
	}
	w.delay = max(w.delay, node.Ticks(w.commit))
}

// silence is how long rounds have waited without any being settled.
func (w *window) silence() node.Ticks {
	if w.unsettled.empty() {
		return 0
	}
	return w.now - max(w.settledAt, w.unsettled.first().at)
}

func (w *window) measurePace(done float64, idle bool) {
	step := done - w.done
	w.done = done
	w.lately += (step - w.lately) / float64(latelyTicks)

	ticks := w.now - w.sampleAt
	least := max(sampleTicks, w.delay)
	measured := (done - w.sampleDone) / float64(max(ticks, least))
	w.pace = max(w.pace, measured)
	switch {
	case w.probing() || w.probedAt > 0 && w.now <= w.probedAt+quietTicks+w.delay: // the seats were left idle on purpose
	case ticks < least, step == 0 && !idle: // a stall is one sample, however long
		return
	case w.isLimiting():
		w.pace = (w.pace + measured) / 2
	default:
		w.pace = max(w.pace*idleFade, measured)
	}
	w.sampleAt = w.now
	w.sampleDone = done
}

func (w *window) advanceProbe(progress Progress, inHand float64, hurt bool) {
	spacing := calmProbeTicks
	if hurt {
		spacing /= 2
	}
	due := w.probedAt == 0 || w.now-w.probedAt >= max(spacing, probeSpacing*w.delay)
	switch {
	case w.stage == noProbe && w.full.length > provenTicks && w.full.gap == 0 && due:
		w.stage = draining
		w.probe = progress.Proposed
	case w.stage == draining && (progress.Settled >= w.probe || inHand <= w.pace*float64(w.delay)/2):
		w.stage = awaitingRound
		w.probe = progress.Proposed + 1
	case w.stage == awaitingRound && progress.Proposed >= w.probe:
		w.stage = keepingQuiet
		w.probe = progress.Proposed
		w.probedAt = w.now
	case w.stage == keepingQuiet && (progress.Settled >= w.probe || w.now-w.probedAt >= quietTicks):
		w.stage = noProbe
	}
}
