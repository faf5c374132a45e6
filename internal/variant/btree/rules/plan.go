package rules

import (
	"bytes"
	"errors"
	"iter"
	"slices"
	"sync"

	"ledgerline/internal/variant/btree/store"
	"ledgerline/meta"
)

// A stock is what one call was found to need. Its records are true at the tick seen, unless they have changed since.
type stock struct {
	// The store had reached the tick stored before any of them was read.
	seen, stored tick
	starts       []headStart
	routes       []*route
	records      []stocked
	pages        []*page
	// inode and directory are those that the call will probably be about, and pace how it will probably run.
	inode, directory uint64
	pace             pace

	// isWanting says that the call has yet to declare what it touches.
	isWanting bool
	// isLost says that a path went through a directory that was not there, but may be soon.
	isLost bool

	// These spare most calls an allocation.
	startRoom  [1]headStart
	recordRoom [3]stocked
}

type stocked struct {
	key, value []byte
	hash       uint64
	// isStored says that the store had this value. It is then true of any round
	// as of which the overlay lacks the key, until that forgets beyond the tick stored.
	isStored bool
	// tray is the key's on the desk, or nil if the stock is for a read.
	tray *tray
}

// find returns nil if the stock is nil or lacks the key.
func (s *stock) find(key []byte) *stocked {
	for i := 0; s != nil && i < len(s.records); i++ {
		if bytes.Equal(s.records[i].key, key) {
			return &s.records[i]
		}
	}
	return nil
}

// A plan has a stock for each call, and then one for the purge if there is one.
type plan struct {
	epoch  *epoch
	stocks []stock
	// stops has the ways that only the stocks use.
	stops way
	// The survey's keys and values come from arena, which begins in memory.
	arena  arena
	memory []byte
}

// plans lends out plans, whose stocks would otherwise be most of the garbage.
var plans = sync.Pool{New: func() any { return new(plan) }}

func (p *plan) Release() {
	p.epoch.plans.Add(-1)
	for i := range p.stocks {
		releasePages(p.stocks[i].pages)
		p.stocks[i].pages = nil
	}
	p.stops = p.stops[:0]
	plans.Put(p)
}

// An errand is the making of a plan.
type errand struct {
	calls  []meta.Call
	plan   *plan
	moment *moment
	// fills says which stocks it is for.
	fills func(index int) bool
	// next is the first stock that no runner has begun.
	next int
}

// A runner is a coroutine that has calls declare what they touch, and stands still whenever one needs the
// disk. Another then takes over the calls that remain, so that all their reads are in flight together.
type runner struct {
	task   task
	errand *errand
	// resume runs until it returns queries to answer, or none if the errand has no call left.
	resume func() ([]*store.Query, bool)
	stop   func()
}

func newRunner(m *Machine) *runner {
	r := &runner{task: task{machine: m, ledger: m.ledger, stage: preparing}}
	r.resume, r.stop = iter.Pull(func(yield func([]*store.Query) bool) {
		r.task.fetch = func(queries []*store.Query) {
			if !yield(queries) {
				panic(failure{errAbandoned})
			}
		}
		for more := true; more; more = yield(nil) {
			e := r.errand
			for e.next < len(e.plan.stocks) {
				e.next++
				r.fill(e, e.next-1)
			}
			r.errand = nil
			r.task.moment = nil
			r.task.begin(nil, nil)
		}
	})
	return r
}

var errAbandoned = errors.New("the plan was given up")

// noCall is the call of the purge, which may do all that a heavy one may.
var noCall = meta.Call{Request: meta.Request{Flags: meta.Heavy}}

func (r *runner) fill(e *errand, index int) {
	// A guess reads a store that moves, so records that do not fit together only end that guess.
	var ignored error
	defer catch(&ignored)
	s := &e.plan.stocks[index]
	if !s.isWanting {
		return
	}
	s.isWanting = false
	t := &r.task
	t.moment = e.moment
	if index == len(e.calls) {
		t.begin(&noCall, s)
		t.foreseePurge()
		return
	}
	t.begin(&e.calls[index], s)
	s.pace = declare(t).pace
}

// maxIdleRunners is about as many as there are reads in flight on a busy disk.
const maxIdleRunners = 1024

// runners lends out runners, since a new one must grow its stack.
type runners struct {
	mu   sync.Mutex
	idle []*runner
}

func (rs *runners) take(m *Machine) *runner {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if len(rs.idle) == 0 {
		return newRunner(m)
	}
	r := rs.idle[len(rs.idle)-1]
	rs.idle = rs.idle[:len(rs.idle)-1]
	return r
}

func (rs *runners) giveBack(r *runner) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if len(rs.idle) < maxIdleRunners {
		rs.idle = append(rs.idle, r)
	} else {
		r.stop()
	}
}

func (rs *runners) stop() {
	for _, r := range rs.idle {
		r.stop()
	}
}

// maxWaitingRunners is where more reads in one batch would not make the disk faster.
const maxWaitingRunners = 256

// prepare may wait for the plans of rounds before a given one. It also returns how many queries it put to the store.
func (m *Machine) prepare(calls []meta.Call, purge bool, round uint64) (p *plan, fetches int, err error) {
	p = plans.Get().(*plan)
	p.epoch = m.sweeper.current.Load()
	// The rest of each stock is cleared when it is filled.
	stocks := len(calls) + int(bit(1, purge))
	p.stocks = slices.Grow(p.stocks[:0], stocks)[:stocks]
	for i := range p.stocks {
		p.stocks[i].isWanting = false
	}
	const bytesACall = 384
	p.memory = slices.Grow(p.memory, bytesACall*(stocks+2))
	p.arena = arena{p.memory}
	p.epoch.plans.Add(1)
	// The moment is taken after the epoch, so that it is no earlier.
	fetches, err = m.fillAll(p, calls, m.desk.latest())
	if err != nil {
		p.Release()
		return nil, 0, err
	}
	more, err := m.retryLost(p, calls, func() *moment {
		m.forecast.awaitBefore(round)
		return m.desk.latest()
	})
	if err != nil {
		p.Release()
		return nil, 0, err
	}
	return p, fetches + more, nil
}

// fillAll leaves until last the calls that start at the same directory as the one before, as those of a bulk
// deposit do. They then find its route in the atlas, where each would have fetched and built it by itself.
func (m *Machine) fillAll(p *plan, calls []meta.Call, now *moment) (fetches int, err error) {
	follows := func(i int) bool {
		return i > 0 && i < len(calls) && calls[i].At > meta.Root && calls[i].At == calls[i-1].At
	}
	fetches, err = m.run(&errand{calls: calls, plan: p, moment: now, fills: func(i int) bool { return !follows(i) }})
	if err != nil {
		return 0, err
	}
	more, err := m.run(&errand{calls: calls, plan: p, moment: now, fills: follows})
	return fetches + more, err
}

func (m *Machine) retryLost(p *plan, calls []meta.Call, now func() *moment) (fetches int, err error) {
	for i := range p.stocks {
		if p.stocks[i].isLost {
			return m.run(&errand{calls: calls, plan: p, moment: now(), fills: func(i int) bool { return p.stocks[i].isLost }})
		}
	}
	return 0, nil
}

func (m *Machine) run(e *errand) (fetches int, err error) {
	fetches, err = m.survey(e)
	if err != nil {
		return 0, err
	}
	for e.next < len(e.plan.stocks) && !e.plan.stocks[e.next].isWanting {
		e.next++
	}
	var waiting []*runner
	var queries []*store.Query
	proceed := func(r *runner) {
		wanted, _ := r.resume()
		if wanted == nil {
			m.runners.giveBack(r)
			return
		}
		waiting = append(waiting, r)
		queries = append(queries, wanted...)
	}
	for {
		for e.next < len(e.plan.stocks) && len(waiting) < maxWaitingRunners {
			r := m.runners.take(m)
			r.errand = e
			proceed(r)
		}
		if len(waiting) == 0 {
			return fetches, nil
		}
		fetches += len(queries)
		err = m.tree.Fetch(queries)
		if err != nil {
			e.next = len(e.plan.stocks)
			for _, r := range waiting {
				r.stop()
			}
			return 0, err
		}
		answered := waiting
		waiting = nil
		queries = queries[:0]
		for _, r := range answered {
			proceed(r)
		}
	}
}
