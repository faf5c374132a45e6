package executor

import (
	"slices"
	"sync/atomic"
	"time"

	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
)

const (
	// The actor hears of a job's end at once, and of its rounds otherwise only at its next event. So a job
	// ends once it has executed jobCalls. It also ends after jobTime, so that a slow machine is still polled.
	jobCalls = 64
	jobTime  = 5 * time.Millisecond
	// maxJobs keeps the worker busy while the actor is slow to hear of one job's end.
	maxJobs = 4
	// These stop execution while so many rounds, or so many bytes of their results, wait for the journal.
	maxUnjournaled      = 512
	maxUnjournaledBytes = 64 << 20
	// maxBacklogBytes stops execution while the store is that far behind.
	maxBacklogBytes = 256 << 20
)

// execution is the serial stage, which sets a seat's ceiling. So its worker takes rounds
// from a queue by itself, and never waits for the actor while one is ready.
type execution struct {
	// waiting holds the rounds that are ready, while there is no room for their views or results.
	waiting []*step
	// Rounds go to the worker through queued, and come back through executed. Each has room for every view.
	queued, executed chan *step
	// rounds counts those that have been queued and not taken back, and jobs those on the worker, of any kind.
	rounds, jobs int
	polling      bool
	// foundTimers says that the last poll found some that had fired.
	foundTimers bool
	// halted is set once the machine is to stop. The worker then begins no more rounds.
	halted atomic.Bool
}

func (e *execution) open() {
	e.queued = make(chan *step, variant.MaxViews)
	e.executed = make(chan *step, variant.MaxViews)
	e.halted.Store(false)
}

// withdraw takes back the rounds that a halted worker has not begun, once it has no job.
func (e *execution) withdraw() {
	for range len(e.queued) {
		e.waiting = append(e.waiting, <-e.queued)
	}
}

func (s *seat) startExecuting() {
	e := &s.toExecute
	if s.stored != 0 {
		stored := s.stored
		s.stored = 0
		s.onMachine(func() error {
			s.machine.Stored(stored)
			return nil
		}, nil)
	}
	ready := min(len(e.waiting), variant.MaxViews-s.views)
	if ready > 0 && s.hasRoomForResults() {
		for _, step := range e.waiting[:ready] {
			e.queued <- step
		}
		e.waiting = slices.Delete(e.waiting, 0, ready)
		e.rounds += ready
		s.views += ready
	}
	for e.jobs < min(e.rounds, maxJobs) {
		s.onMachine(s.executeSome, nil)
	}
	if s.pollDue && !e.polling {
		s.startPolling()
	}
}

func (s *seat) hasRoomForResults() bool {
	return len(s.toJournal.waiting) < maxUnjournaled && s.unjournaledBytes < maxUnjournaledBytes && s.manager.Backlog() < maxBacklogBytes
}

// onMachine runs a job on the executing worker. Done may be nil.
func (s *seat) onMachine(job func() error, done func()) {
	s.toExecute.jobs++
	s.executing.Do(job, func() {
		s.toExecute.jobs--
		s.passExecuted()
		if done != nil {
			done()
		}
	})
}

func (s *seat) startPolling() {
	var reports *wire.Reports
	var at time.Duration
	s.pollDue = false
	s.toExecute.polling = true
	s.onMachine(func() error {
		at = s.env.Now()
		reports = s.poll(at)
		return nil
	}, func() {
		s.toExecute.polling = false
		s.toExecute.foundTimers = len(reports.Timers) > 0
		s.polled(reports, at)
	})
}

// executeSome is one job on the executing worker. An earlier one may have left it nothing.
func (s *seat) executeSome() error {
	began := s.env.Now()
	for calls, now := 0, began; calls < jobCalls && now-began < jobTime; now = s.env.Now() {
		if len(s.toExecute.queued) == 0 || s.toExecute.halted.Load() {
			return nil
		}
		step := <-s.toExecute.queued
		err := step.execute(s.machine, now)
		if err != nil {
			return checkpoint.Blame(err)
		}
		calls += len(step.round.Writes) + len(step.round.Decisions)
		s.toExecute.executed <- step
	}
	return nil
}

// passExecuted sends rounds on to the journal without waiting for the end of their job. A challenger whose
// job ended before a slow round would otherwise overtake a holder that is no slower.
func (s *seat) passExecuted() {
	for range len(s.toExecute.executed) {
		step := <-s.toExecute.executed
		s.toExecute.rounds--
		s.firings.applied(&step.round, step.results.Void)
		s.keepView(step)
		s.discard(step)
		s.unjournaledBytes += step.resultBytes()
		s.toJournal.waiting = append(s.toJournal.waiting, step)
	}
}
