package lsm

import (
	"cmp"
	"iter"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/variant"
	"ledgerline/internal/variant/lsm/lsm"
)

const (
	// callsInShift is the most calls whose reads go into one batch, and the least that are worth a goroutine.
	callsInShift = 128
	maxShifts    = 8
	maxIdle      = 1024
)

// crew runs the calls of a plan so that their reads of the disk go out together. Each call runs on
// a coroutine. One that needs the disk is set aside, and when no call is left to start, all their reads are made as one batch.
type crew struct {
	reader variant.Reader
	mu     sync.Mutex
	// idle workers are kept, because growing a stack costs more than a call does.
	idle []*worker
}

// task is the work for one call, which must read the disk through the source.
type task func(index int, source lsm.Source) error

// shift is some calls that one goroutine sees through. Only one of it and its workers runs at a time.
type shift struct {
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

var shifts = sync.Pool{New: func() any { return new(shift) }}

// each does the task for every index below calls, and returns one of the errors, if there were any.
func (c *crew) each(calls int, t task) error {
	if calls <= callsInShift {
		return c.run(t, 0, calls)
	}
	var taken atomic.Int64
	var group errgroup.Group
	for range min((calls+callsInShift-1)/callsInShift, maxShifts) {
		group.Go(func() (err error) {
			for err == nil {
				from := int(taken.Add(callsInShift)) - callsInShift
				if from >= calls {
					return nil
				}
				err = c.run(t, from, min(from+callsInShift, calls))
			}
			return err
		})
	}
	return group.Wait()
}

func (c *crew) run(t task, from, to int) error {
	s := shifts.Get().(*shift)
	defer shifts.Put(s)
	*s = shift{task: t, next: from, end: to, waiting: s.waiting[:0], wanted: s.wanted[:0], made: s.made[:0]}
	for s.next < s.end {
		w := c.hire()
		w.shift = s
		c.resume(w)
	}
	for resumed := 0; resumed < len(s.waiting); {
		s.made, s.wanted = s.wanted, s.made[:0]
		s.readErr = c.reader.Read(s.made)
		for _, w := range s.waiting[resumed:] {
			resumed++
			c.resume(w)
		}
	}
	s.task = nil
	return s.err
}

func (c *crew) hire() *worker {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.idle) == 0 {
		w := new(worker)
		w.resume, w.stop = iter.Pull(w.work)
		return w
	}
	w := c.idle[len(c.idle)-1]
	c.idle = c.idle[:len(c.idle)-1]
	return w
}

// resume runs a worker until it waits for the disk or has no more to do.
func (c *crew) resume(w *worker) {
	w.resume()
	if w.shift != nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.idle) < maxIdle {
		c.idle = append(c.idle, w)
	} else {
		w.stop()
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

func (c *crew) dismiss() {
	for _, w := range c.idle {
		w.stop()
	}
}
