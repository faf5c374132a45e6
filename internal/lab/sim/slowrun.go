package sim

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

const (
	// gapLimit is how long replies may cease when the leader fails, and leaseLimit how long a lease may outlive its term.
	gapLimit   = time.Second
	leaseLimit = 5 * time.Second
	// noticeLimit is how long the cell has to notice that an executor cannot keep pace.
	noticeLimit = 2 * time.Second
)

// Toll is what slowness has cost a cell.
type Toll struct {
	// Unknown includes the requests that got no reply at all.
	Offered, Refused, Unknown int
	WorstWait, WorstGap       time.Duration
	// LongestShort and TotalShort are times without three votes.
	LongestShort, TotalShort time.Duration
	// FalseEjections are those of the Ejections that hit an executor with no fault.
	Ejections, FalseEjections int
	// SeatsBack counts the seats given to an executor that had been too slow for the load for noticeLimit.
	SeatsBack     int
	LeaderChanges int
	// LeaseLate is the longest that a lease has outlived its term. The oracle sees to it that none ends early.
	LeaseLate time.Duration
}

// worsen keeps the worse of each figure.
func (t *Toll) worsen(o Toll) {
	*t = Toll{
		max(t.Offered, o.Offered), max(t.Refused, o.Refused), max(t.Unknown, o.Unknown), max(t.WorstWait, o.WorstWait), max(t.WorstGap, o.WorstGap),
		max(t.LongestShort, o.LongestShort), max(t.TotalShort, o.TotalShort), max(t.Ejections, o.Ejections), max(t.FalseEjections, o.FalseEjections),
		max(t.SeatsBack, o.SeatsBack), max(t.LeaderChanges, o.LeaderChanges), max(t.LeaseLate, o.LeaseLate),
	}
}

// breaches lists the promises that it breaks, after so many faults.
func (t *Toll) breaches(faults int) (found []string) {
	check := func(broken bool, format string, args ...any) {
		if broken {
			found = append(found, fmt.Sprintf(format, args...))
		}
	}
	check(t.Refused > 0, "%d refused", t.Refused)
	check(t.Unknown > 0, "%d unknown", t.Unknown)
	check(t.WorstGap > gapLimit, "no answer for %.1f s", t.WorstGap.Seconds())
	check(t.LongestShort > restoreLimit || t.TotalShort > time.Duration(faults)*restoreLimit,
		"under three votes for %.1f s, and %.1f s in all", t.LongestShort.Seconds(), t.TotalShort.Seconds())
	check(t.FalseEjections > 0, "%d sound executors ejected", t.FalseEjections)
	check(t.SeatsBack > 0, "%d seats given to the slow", t.SeatsBack)
	check(t.LeaseLate > leaseLimit, "a lease %.1f s late", t.LeaseLate.Seconds())
	return found
}

// slowRun is one seed of a SlowCase.
type slowRun struct {
	*storm
	load *openLoad
	toll *Toll
	// busy is the part of its time that the load takes of a sound holder. onset and slice are those of each slowness.
	busy         float64
	onset, slice time.Duration
	// outpacedAt has, for a site that is too slow for the load, the time from which the cell should know that.
	outpacedAt map[*site]time.Duration

	// These are as of the last look.
	looks, rounds int
	led           *site
	held          []*site
	short         time.Duration
	noted         openLoad
}

// Run is a Runner. Its result has the Toll, also if that breaks a promise.
func (c SlowCase) Run(seed uint64, trace io.Writer) (Result, error) {
	w := newWorld(seed, trace)
	w.deployed, w.apart, w.rated = !c.apart, c.apart, cmp.Or(c.rated, slowRating)
	if w.variants = wire.SeatCount + 1; c.threeVariants {
		w.variants--
	}
	// At a third of its speed a holder just keeps pace, falls slowly behind, or falls fast.
	busy := []float64{0.3, 0.4, 0.5}[seed%3]
	write := time.Duration(busy * float64(2*time.Second/slowLoad))
	w.costs = costs{write: write, read: write / 4, storing: write / 4}
	return w.simulate(func(w *world) {
		w.pace.job = 100 * time.Microsecond
		w.cell.RotateEvery, w.storm.ends = 0, 0
		w.storm.kinds = []strike{{"none", func(*storm) {}}}
		w.awaitCalm()
		if w.broken != nil {
			return
		}
		r := &slowRun{
			storm: w.storm, load: &openLoad{w: w, answeredAt: w.now}, toll: &w.result.Toll, busy: busy, outpacedAt: map[*site]time.Duration{},
			onset: pick(w, 0, 4*time.Second), slice: w.between(300*time.Microsecond, 2*time.Millisecond),
		}
		r.play(c)
	})
}

func (r *slowRun) play(c SlowCase) {
	r.note("", "the load begins, and takes %.0f%% of a holder's time", 100*r.busy)
	// The oracle would end the run at a false ejection. Here it is counted, and the run goes on.
	r.trouble(time.Hour, r.sitesOf(node.Executor)...)
	r.led, r.held, r.rounds = r.leader(), r.holders(), len(r.oracle.rounds)
	r.load.offer()
	r.pass(2 * time.Second)
	c.plot(r)
	r.pass(3 * time.Second)
	r.load.stopped = true
	r.load.worstGap = max(r.load.worstGap, r.now-r.load.answeredAt)
	r.pass(attemptLimit)

	t, l := r.toll, r.load
	t.Offered, t.Refused, t.Unknown, t.WorstWait, t.WorstGap = l.sent, l.refused, l.sent-l.answered-l.refused, l.worstWait, l.worstGap
	if breaches := t.breaches(c.faults); len(breaches) > 0 {
		r.violate(Unslowed, "%s", strings.Join(breaches, "; "))
	}
	r.ends = r.now
	r.awaitCalm()
}

func (r *slowRun) slowDown(how slowness, span time.Duration, sites ...*site) {
	how.slice = cmp.Or(how.slice, r.slice)
	r.slow(how, r.onset, span, sites...)
	if how.processor*r.busy > 1 {
		for _, s := range sites {
			r.outpacedAt[s] = r.now + r.onset + noticeLimit
		}
	}
}

// pass lets time pass, and keeps the toll.
func (r *slowRun) pass(span time.Duration) {
	for end := r.now + span; r.broken == nil && r.now < end; {
		step := min(lookEvery, end-r.now)
		r.runUntil(r.now + step)
		r.lookAtSeats(step)
		r.lookAtEjections()
		r.lookAtLeases()
		if r.looks++; r.looks%int(time.Second/lookEvery) == 0 {
			r.noteLoad()
			r.abandonLease()
		}
	}
}

func (r *slowRun) lookAtSeats(step time.Duration) {
	if r.oracle.view.Voting < wire.SeatCount {
		r.short += step
		r.toll.TotalShort += step
		r.toll.LongestShort = max(r.toll.LongestShort, r.short)
	} else {
		r.short = 0
	}
	if r.leader() != r.led {
		r.toll.LeaderChanges++
	}
	for _, holder := range r.holders() {
		at, outpaced := r.outpacedAt[holder]
		if outpaced && r.now > at && holder.isSlowAt(r.now, 0) && !slices.Contains(r.held, holder) {
			r.note("", "TOLL %v is too slow for the seat that it has been given", holder)
			r.toll.SeatsBack++
		}
	}
	r.led, r.held = r.leader(), r.holders()
}

func (r *slowRun) lookAtEjections() {
	for _, round := range r.oracle.rounds[r.rounds:] {
		for _, e := range round.GetControl().GetEjections() {
			r.toll.Ejections++
			s := r.byID[e.Executor]
			if !s.lied && !s.isSlowAt(stampOf(round.Round), excuseLasts) && !slices.Contains(s.stopped, e.Instance) {
				r.note("", "TOLL %v is sound, and was ejected as %v: %s", s, e.Reason, e.Detail)
				r.toll.FalseEjections++
			}
		}
	}
	r.rounds = len(r.oracle.rounds)
}

func (r *slowRun) lookAtLeases() {
	for lease := range r.oracle.deadlines {
		if term, granted := r.oracle.terms[lease]; granted {
			r.toll.LeaseLate = max(r.toll.LeaseLate, r.now-term)
		}
	}
}

// abandonLease adds a client that takes a lease of 3 s, and never renews it.
func (r *slowRun) abandonLease() {
	path := fmt.Sprint("/leased", r.looks)
	holder := &client{w: r.world, caller: meta.Caller{Name: "holder"}, script: []meta.Request{
		{Op: meta.OpOpenSession, TTL: 30_000},
		{Op: meta.OpCreate, Path: path, Mode: 0o666},
		{Op: meta.OpAcquire, Path: path, LeaseMode: meta.Exclusive, TTL: 3000},
	}}
	holder.next()
}

func (r *slowRun) noteLoad() {
	l := r.load
	r.note("", "LOAD %d offered, %d answered, %d refused; %v leads, %v hold, %d vote",
		l.sent-r.noted.sent, l.answered-r.noted.answered, l.refused-r.noted.refused, r.led, r.held, r.oracle.view.Voting)
	r.noted = *l
}
