package lsm

import (
	"cmp"
	"errors"
	"iter"
	"sync"
	"sync/atomic"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/lsm"
)

const (
	// callsInShift is the most calls whose reads go into one batch, and the least that are worth a goroutine.
	callsInShift = 128
	maxShifts    = 8
	// maxWorkers bounds those that are kept between plans.
	maxWorkers = 2048
)

// crew runs the calls of a plan so that their reads of the disk go out together. Each call runs on
// a coroutine. One that needs the disk is set aside, and when no call is left to start, all their reads are made as one batch.
type crew struct {
	source lsm.Source
	mu     sync.Mutex
	// shifts has all that were ever needed at once. Nearby only suggests one that this processor may still have in its cache.
	shifts  []*shift
	nearby  sync.Pool
	workers atomic.Int64
}

// task is the work for one call, which must read the disk through the source.
type task func(index int, source lsm.Source) error

// shift is some calls that one goroutine sees through. Only one of it and its workers runs at a time.
type shift struct {
	isTaken atomic.Bool
	// idle workers are kept, because growing a stack costs more than a call does.
	idle []*worker
	desk lsm.Desk

	task      task
	next, end int
	err       error
	// The waiting workers want the reads in wanted. Those that are being resumed find theirs in made.
	waiting      []*worker
	wanted, made []variant.Read
	readErr      error
}

// worker is a coroutine that takes calls from its shift until none is left, and then clears shift.
type worker struct {
	shift  *shift
	yield  func(struct{}) bool
	resume func() (struct{}, bool)
	stop   func()
}

// each does the task for every index below calls, and returns the errors. The caller
// works too, and waits for the shifts and not for its helpers, since one that is slow to wake finds nothing left.
func (c *crew) each(calls int, t task) error {
	if calls <= callsInShift {
		return c.run(t, 0, calls)
	}
	failures := make([]error, (calls+callsInShift-1)/callsInShift)
	var taken atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(len(failures))
	work := func() {
		for i := int(taken.Add(1)) - 1; i < len(failures); i = int(taken.Add(1)) - 1 {
			failures[i] = c.run(t, i*callsInShift, min((i+1)*callsInShift, calls))
			unfinished.Done()
		}
	}
	for range min(len(failures), maxShifts) - 1 {
		go work()
	}
	work()
	unfinished.Wait()
	return errors.Join(failures...)
}

func (c *crew) run(t task, from, to int) error {
	s := c.takeShift()
	defer c.endShift(s)
	s.task = t
	s.next = from
	s.end = to
	for s.next < s.end {
		w := c.hire(s)
		w.shift = s
		s.resume(w)
	}
	for resumed := 0; resumed < len(s.waiting); {
		s.made, s.wanted = s.wanted, s.made[:0]
		s.readErr = c.source.Read(s.made)
		for _, w := range s.waiting[resumed:] {
			resumed++
			s.resume(w)
		}
	}
	return s.err
}

func (s *shift) take() (taken bool) {
	return !s.isTaken.Load() && s.isTaken.CompareAndSwap(false, true)
}

func (c *crew) takeShift() *shift {
	s, _ := c.nearby.Get().(*shift)
	taken := s != nil && s.take()
	if taken {
		return s
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s = range c.shifts {
		taken = s.take()
		if taken {
			return s
		}
	}
	s = new(shift)
	s.isTaken.Store(true)
	c.shifts = append(c.shifts, s)
	return s
}

func (c *crew) endShift(s *shift) {
	s.task = nil
	s.err = nil
	s.waiting = s.waiting[:0]
	s.desk.Clear()
	if c.workers.Load() > maxWorkers {
		c.layOff(s)
	}
	s.isTaken.Store(false)
	c.nearby.Put(s)
}

func (c *crew) layOff(s *shift) {
	for _, w := range s.idle {
		w.stop()
	}
	c.workers.Add(-int64(len(s.idle)))
	s.idle = nil
	s.desk = lsm.Desk{}
}

func (c *crew) hire(s *shift) *worker {
	if len(s.idle) == 0 {
		w := new(worker)
		w.resume, w.stop = iter.Pull(w.work)
		c.workers.Add(1)
		return w
	}
	w := s.idle[len(s.idle)-1]
	s.idle = s.idle[:len(s.idle)-1]
	return w
}

// resume runs a worker until it waits for the disk or has no more to do.
func (s *shift) resume(w *worker) {
	w.resume()
	if w.shift == nil {
		s.idle = append(s.idle, w)
	}
}

func (w *worker) work(yield func(struct{}) bool) {
	w.yield = yield
	for employed := true; employed; employed = yield(struct{}{}) {
		for s := w.shift; s.next < s.end; {
			s.next++
			err := s.task(s.next-1, w)
			s.err = cmp.Or(s.err, err)
		}
		w.shift = nil
	}
}

// Read implements lsm.Source.
func (w *worker) Read(batch []variant.Read) error {
	s := w.shift
	from := len(s.wanted)
	s.wanted = append(s.wanted, batch...)
	s.waiting = append(s.waiting, w)
	w.yield(struct{}{})
	copy(batch, s.made[from:])
	return s.readErr
}

// Desk implements lsm.DeskSource.
func (w *worker) Desk() *lsm.Desk { return &w.shift.desk }

func (c *crew) dismiss() {
	for _, s := range c.shifts {
		c.layOff(s)
	}
}
