package executor

import (
	"slices"

	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/variant"
)

const (
	// A stage takes rounds until they hold batchBytes, so that replies keep
	// flowing while it catches up, and at most batchRounds. Twice that fit one vote.
	batchBytes  = 48 << 10
	batchRounds = 128
	// aheadBytes bounds the rounds that are prefetched and not yet executed: what is
	// fetched much earlier has left the processor's caches by the time it is needed.
	aheadBytes = 256 << 10
	// maxUnjournaled stops execution while the journal is that many rounds behind.
	maxUnjournaled = 512
	// maxBacklogBytes stops execution while the store is that far behind.
	maxBacklogBytes = 256 << 20
)

// seat is one tenure's pipeline. Each round passes three stages, each with its
// own workers: it is decoded and its records fetched (intake.go); it is executed;
// and it is journaled. Only then are its replies and the vote sent (answer.go).
type seat struct {
	*Host
	epoch    uint64
	machine  variant.Machine
	stopping bool
	// next is the round that it needs, or 0 while no machine runs.
	next uint64

	// previews are the rounds from next on that have been sent before their commit.
	// They are among those to prepare, or preparing, and go no further.
	previews             []*step
	toPrepare, preparing []*step
	lanes                [prepareLanes]lane
	toExecute, toJournal stage
	// hash is that of the round before next.
	hash []byte
	// votes is the head of the vote chain. It belongs to the journaling worker.
	votes []byte
	// changes are those of each round since the last checkpoint.
	changes []record.Batch
	// unvoted holds the rounds that have been answered since the last vote.
	unvoted  []*step
	lastVote *wire.Message

	// stored is news for the machine: the last round that the store holds.
	stored     uint64
	pollDue    bool
	reportedAt node.Ticks
	wantsPurge bool
}

// stage holds the rounds that wait for a worker.
type stage struct {
	waiting []*step
	busy    bool
}

// take returns the next batch, if the worker is free.
func (s *stage) take() []*step {
	if s.busy || len(s.waiting) == 0 {
		return nil
	}
	s.busy = true
	return takeBatch(&s.waiting)
}

func sizeOf(steps []*step) (bytes int) {
	for _, step := range steps {
		bytes += step.size
	}
	return bytes
}

func takeBatch(waiting *[]*step) []*step {
	n := 0
	for size := 0; n < min(len(*waiting), batchRounds) && size < batchBytes; n++ {
		size += (*waiting)[n].size
	}
	batch := slices.Clone((*waiting)[:n])
	*waiting = slices.Delete(*waiting, 0, n)
	return batch
}

func (s *seat) started(machine variant.Machine, from *wire.Certificate) {
	s.env.Log().Info("executing", "epoch", s.epoch, "checkpoint", from.Number, "round", from.Round)
	s.machine = machine
	s.next = from.Round + 1
	s.hash = from.Hash
	s.votes = from.Chain
	s.resubscribe()
}

// stop drops the machine once no worker uses it. Rounds under way go unanswered.
func (s *seat) stop() {
	if s.stopping || s.machine == nil || s.fetching() || s.toJournal.busy {
		s.next = 0
		return
	}
	s.stopping, s.next = true, 0
	s.executing.Do(func() error {
		s.machine.Stop()
		return nil
	}, func() {
		s.keeper.Stopped()
		s.Host.seat, s.subscription, s.statusDue = nil, 0, true
	})
}

func (s *seat) tick() {
	s.pollDue = true
	s.vote()
}

func (s *seat) flush() {
	if s.next == 0 {
		return
	}
	s.passPrepared()
	s.startJournaling()
	s.startExecuting()
	s.startPreparing()
}

func (s *seat) startExecuting() {
	if s.toExecute.busy {
		return
	}
	var batch []*step
	if len(s.toExecute.waiting) > 0 && s.keeper.Backlog() < maxBacklogBytes && len(s.toJournal.waiting) < maxUnjournaled {
		batch = s.toExecute.take()
	}
	if len(batch) == 0 && !s.pollDue {
		return
	}
	stored, poll := s.stored, s.pollDue
	s.stored, s.pollDue, s.toExecute.busy = 0, false, true
	var reports *wire.Reports
	s.executing.Do(func() error {
		if stored != 0 {
			s.machine.Stored(stored)
		}
		for _, step := range batch {
			if err := step.execute(s.machine, s.env.Now()); err != nil {
				return checkpoint.Blame(err)
			}
		}
		if poll {
			reports = s.poll()
		}
		return nil
	}, func() {
		s.toExecute.busy = false
		s.toJournal.waiting = append(s.toJournal.waiting, batch...)
		if reports != nil {
			s.report(reports)
		}
	})
}
