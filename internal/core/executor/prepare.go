package executor

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/variant"
)

const (
	// prepareLanes is how many batches may be prepared at once.
	prepareLanes = 6
	// A lane takes rounds until they hold laneCalls, and gets another goroutine for every
	// laneCalls. Waking one costs as much as planning some ten calls.
	laneCalls = 128
	// prepareThreads is the most plans that one lane makes at once. Each may have many reads in flight.
	prepareThreads = 8
	// maxPlannedWeight is four for each call that may be prepared. A plan holds all that its calls will
	// read, so a seat that lagged behind listings would otherwise fill its heap, and so lag further.
	maxPlannedWeight = 4 * variant.MaxPreparedCalls
)

// startPreparing gives a batch to every free lane, so that one slow fetch does
// not hold up the fetching of the rounds behind it.
func (s *seat) startPreparing() {
	lanes := prepareLanes
	if s.replay != nil {
		lanes = 1 // several cold replays would fill the device's queue, before the logs' syncs and a successor's reads
	}
	for lane := range lanes {
		if s.laneBusy[lane] {
			continue
		}
		batch, err := s.takeToPrepare()
		if err != nil {
			s.env.Fail(err)
			return
		}
		if len(batch) == 0 {
			return
		}
		s.laneBusy[lane] = true
		s.preparers[lane].Do(func() error { return checkpoint.Blame(prepare(s.machine, batch)) }, func() {
			s.laneBusy[lane] = false
			for _, step := range batch {
				step.prepared = true
				if step.dropped {
					s.discard(step)
				}
			}
		})
	}
}

// takeToPrepare takes rounds in order, so the bounds never keep back one that others wait for.
func (s *seat) takeToPrepare() (batch []*step, err error) {
	calls := 0
	for _, step := range s.toPrepare[:min(len(s.toPrepare), batchRounds)] {
		if calls >= laneCalls || s.plannedCalls+s.placed.roomForPlans() >= variant.MaxPreparedCalls || s.plannedWeight >= maxPlannedWeight {
			break
		}
		err = step.unpack()
		if err != nil {
			return nil, err
		}
		calls += step.callCount + len(step.unpacked.Decisions)/2
		s.plannedCalls += step.callCount
		s.plannedWeight += step.weight
		batch = append(batch, step)
	}
	s.toPrepare = slices.Delete(s.toPrepare, 0, len(batch))
	s.preparing = append(s.preparing, batch...)
	return batch, nil
}

// discard gives back all that a round holds of the machine. No worker has the round.
func (s *seat) discard(step *step) {
	step.release()
	s.unplan(step)
}

func (s *seat) unplan(step *step) {
	s.plannedCalls -= step.callCount
	s.plannedWeight -= step.weight
}

// passPrepared passes on, in order, the rounds that are both prepared and committed.
func (s *seat) passPrepared() {
	for !s.leaping && len(s.preparing) > 0 && s.preparing[0].prepared && !s.preparing[0].tentative() {
		s.leaping = s.preparing[0].leaps()
		s.toExecute.waiting = append(s.toExecute.waiting, s.preparing[0])
		s.preparing[0] = nil
		s.preparing = s.preparing[1:]
	}
}

// prepare makes a plan for each round of a batch.
func prepare(machine variant.Machine, batch []*step) error {
	var tasks []func() error
	calls := 0
	for _, s := range batch {
		s.decode()
		calls += s.callCount
		tasks = append(tasks, func() (err error) {
			s.plan, err = machine.Prepare(&s.round)
			return err
		})
	}
	return inParallel(tasks, min(1+calls/laneCalls, prepareThreads))
}

// inParallel runs tasks on this goroutine and up to threads-1 others. It waits for the tasks
// and not for the goroutines, since one that has yet to be scheduled has nothing left to do.
func inParallel(tasks []func() error, threads int) error {
	if threads == 1 || len(tasks) == 1 {
		for _, task := range tasks {
			err := task()
			if err != nil {
				return err
			}
		}
		return nil
	}
	failures := make([]error, len(tasks))
	var next atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(len(tasks))
	work := func() {
		for i := int(next.Add(1)) - 1; i < len(tasks); i = int(next.Add(1)) - 1 {
			failures[i] = tasks[i]()
			unfinished.Done()
		}
	}
	for range min(threads, len(tasks)) - 1 {
		go work()
	}
	work()
	unfinished.Wait()
	return errors.Join(failures...)
}
