package sim

import (
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// In most runs an actor's events take no time. In a run with costs they do, as do the
// calls that an executor executes, so a node with too little of a processor falls behind.

// What an actor's work takes on a whole processor.
const (
	burstCost   = 10 * time.Microsecond
	messageCost = 8 * time.Microsecond
	submitCost  = 5 * time.Microsecond
)

// costs is what an executor's work takes on a whole processor. It is zero in a run without costs.
type costs struct {
	// write and read are to execute one, and storing is to apply a write's changes to a store.
	write, read, storing time.Duration
}

func (w *world) hasCosts() bool { return w.costs != costs{} }

// duty says when a site's threads may run: for the first part of each period. The zero duty is always.
type duty struct{ runs, stops time.Duration }

// done returns when work that is ready at some time is over. Without work, that is when it could begin.
func (d duty) done(ready, work time.Duration) time.Duration {
	if d.stops == 0 {
		return ready + work
	}
	period := d.runs + d.stops
	work += min(ready%period, d.runs)
	return ready - ready%period + work/d.runs*period + work%d.runs
}

// compute makes the running job take processor time. It goes in steps, since the duty may change meanwhile.
func (w *world) compute(work time.Duration) {
	for w.working != nil && work > 0 {
		step := min(work, 2*time.Millisecond)
		w.sleep(w.working.p.site.duty.done(w.now, step) - w.now)
		work -= step
	}
}

// writesBetween counts those that lead from one checkpoint to a later one.
func (o *oracle) writesBetween(from, to uint64) (writes time.Duration) {
	for number := o.checkpoints[from].round; number < o.checkpoints[to].round; number++ {
		for _, b := range o.rounds[number].Writes {
			for range wire.Items(b.Calls) {
				writes++
			}
		}
	}
	return writes
}

// loop is a process's in a run with costs. Like the real one, it takes all the events that
// have gathered, then one tick however many are due, and then flushes.
type loop struct {
	gathered []func()
	// called says that a burst is under way, or on the schedule.
	called bool
	// spent is the work of the current burst, and freeAt is when that of the last is done.
	spent, freeAt time.Duration
	// ticksDue have come since the last that was given, the first of them at dueAt. The latest that was given came so late.
	ticksDue    node.Ticks
	dueAt, late time.Duration
}

func (p *process) gather(run func()) {
	p.gathered = append(p.gathered, run)
	if !p.called {
		p.called = true
		p.burst()
	}
}

func (p *process) gatherTick() {
	if p.ticksDue++; p.ticksDue == 1 {
		p.dueAt = p.w.now
	}
	p.handle(func() {})
}

func (p *process) burst() {
	w := p.w
	switch wait := p.site.duty.done(max(w.now, p.freeAt), 0) - w.now; {
	case p.dead:
		return
	case p.pauses > 0:
		w.after(time.Millisecond, p.burst)
		return
	case wait > 0:
		w.after(wait, p.burst)
		return
	}
	p.spent = burstCost
	for i := 0; i < len(p.gathered) && !p.dead; i++ {
		p.gathered[i]()
	}
	p.gathered, p.called = p.gathered[:0], false
	if p.ticksDue > 0 && !p.dead {
		p.missed, p.ticksDue = p.ticksDue-1, 0
		p.late = w.now - p.dueAt
		p.actor.Tick()
	}
	if !p.dead {
		p.actor.Flush()
		p.setTimer()
	}
	p.freeAt = p.site.duty.done(w.now, p.spent)
}

// apart runs a step of a job after a delay. In a run with costs it does not wait for a busy actor.
func (p *process) apart(delay time.Duration, step func()) {
	if !p.w.hasCosts() {
		p.after(delay, step)
		return
	}
	p.w.after(p.site.duty.done(p.w.now+delay, 0)-p.w.now, func() {
		switch {
		case p.dead:
		case p.pauses > 0:
			p.apart(time.Millisecond, step)
		default:
			step()
		}
	})
}
