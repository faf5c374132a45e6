package executor

import (
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/variant"
)

const (
	// fireWithin is how long after its decision a timer may take to fire. The rules allow 20 ms.
	fireWithin = 100 * time.Millisecond
	// generationLasts is well over the 700 ms within which a live timer fires again.
	generationLasts = 2 * time.Second
)

// firings checks that each timer which a round ends has fired in this executor's own
// variant, before or just after. Two seats suffice for a decision, so the third's
// timers could otherwise be dead unseen.
//
// Its time passes only between polls that leave nothing behind, by a tick at most and
// never faster than the variant's clock. So neither a pause, a slow round, a cliff of
// expiries nor a slow clock makes a timer look dead.
type firings struct {
	now      time.Duration
	polledAt time.Duration
	// young and old hold the timers that have fired and are not decided. One that
	// has not fired again in two generations was renewed, and is forgotten.
	young, old map[variant.Timer]struct{}
	youngSince time.Duration
	// unfired holds the timers that were decided before they fired. They are all in
	// awaited, which is by round and begins with one of them.
	unfired map[variant.Timer]struct{}
	awaited []awaitedTimer
	// executed is the last round that the machine has applied.
	executed uint64
}

type awaitedTimer struct {
	variant.Timer
	round uint64
	since time.Duration
}

func newFirings(executed uint64) *firings {
	return &firings{executed: executed, young: map[variant.Timer]struct{}{}, unfired: map[variant.Timer]struct{}{}}
}

// applied takes a round's decisions, and the indices of those that were void, ascending.
func (f *firings) applied(round *variant.Round, void []int) {
	f.executed = round.Number
	for i, timer := range round.Decisions {
		fired := f.forget(timer)
		if len(void) > 0 && void[0] == i {
			void = void[1:]
			continue
		}
		// After one miss the mark stands still, so a variant whose timers are dead fills no memory.
		if !fired && !f.missed() {
			f.unfired[timer] = struct{}{}
			f.awaited = append(f.awaited, awaitedTimer{Timer: timer, round: round.Number, since: f.now})
		}
	}
}

// forget reports whether a timer had fired.
func (f *firings) forget(timer variant.Timer) bool {
	before := len(f.young) + len(f.old)
	delete(f.young, timer)
	delete(f.old, timer)
	return len(f.young)+len(f.old) < before
}

// polled takes the timers that the machine gave up when its clock read so, as pairs.
func (f *firings) polled(pairs []uint64, at time.Duration) {
	for i := 1; i < len(pairs); i += 2 {
		f.fired(variant.Timer{ID: pairs[i-1], Deadline: pairs[i]})
	}
	for len(f.awaited) > 0 && !f.awaits(f.awaited[0].Timer) {
		f.awaited = f.awaited[1:]
	}
	if len(pairs) < 2*maxReport {
		f.now += min(at-f.polledAt, node.Tick)
	}
	f.polledAt = at
	if f.now-f.youngSince >= generationLasts {
		f.old = f.young
		f.young = map[variant.Timer]struct{}{}
		f.youngSince = f.now
	}
}

func (f *firings) fired(timer variant.Timer) {
	if f.awaits(timer) {
		delete(f.unfired, timer)
		return
	}
	f.young[timer] = struct{}{}
}

func (f *firings) awaits(timer variant.Timer) bool {
	_, unfired := f.unfired[timer]
	return unfired
}

func (f *firings) missed() bool { return len(f.awaited) > 0 && f.now-f.awaited[0].since >= fireWithin }

// reportedThrough is the last round that was executed, short of any whose timer failed to fire.
func (f *firings) reportedThrough() uint64 {
	if f.missed() {
		return f.awaited[0].round - 1
	}
	return f.executed
}
