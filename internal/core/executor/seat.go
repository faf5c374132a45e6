package executor

import (
	"errors"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/notice"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

const (
	// A stage takes at most batchRounds, which fit one vote.
	batchRounds = 128
	// stuckTicks is how long a machine may take to stop. A holder that is overtaken keeps its
	// process, and would be of no use as a standby for as long as its last round hung.
	stuckTicks = 60 * node.Second
)

var errStuck = errors.New("the variant is still in a round of a seat that it lost a minute ago")

// seat is one tenure's pipeline. Each round passes four stages in order, each with its own
// workers: it is prepared (prepare.go); it is executed (execute.go); its view is kept for reads (read.go, placed.go);
// and it is journaled. Only then are its replies and the vote sent (answer.go).
//
// A checkpoint is made only once the views before its round are released, so the store never passes a live view.
type seat struct {
	*Host
	epoch uint64
	// replay is nil in a tenure. Otherwise the epoch is 0, and nothing that the machine does is sent or kept (replay.go).
	replay   *wire.Replay
	machine  variant.Machine
	stopping bool
	// stoppingFor counts the ticks since a machine that had started was told to stop.
	stoppingFor node.Ticks
	// next is the round that it needs, or 0 while no machine runs.
	next uint64
	// leaping is set once a leap has been passed on for execution, and leapt is its checkpoint once it has been journaled.
	leaping bool
	leapt   uint64
	notices notice.Writer

	// previews are the rounds from next on that have been sent before their commit.
	// They are among those to prepare, or preparing, and go no further.
	previews             []*step
	toPrepare, preparing []*step
	laneBusy             [prepareLanes]bool
	toExecute            execution
	toJournal            stage
	// These count the calls and the weight of the rounds that a lane has been given, until they are released.
	plannedCalls  int
	plannedWeight meta.Weight
	// unjournaledBytes counts the results of the rounds that have been read, until they are journaled.
	unjournaledBytes int
	// views counts the rounds from the start of their execution until they are released. It is at most variant.MaxViews.
	views int
	// hash is that of the round before next.
	hash []byte
	// votes is the head of the vote chain. It belongs to the journaling worker.
	votes []byte
	// changes are those of each round since the last checkpoint.
	changes []record.Batch
	placed  placedReads
	// answered holds the rounds whose writes have been answered, until the reads before them have been too.
	answered []*step
	// unvoted holds the rounds that have been answered since the last vote.
	unvoted  []*step
	lastVote *wire.Message
	sent     sentReplies

	// stored is news for the machine: the last round that the store holds.
	stored     uint64
	pollDue    bool
	reportedAt node.Ticks
	// wantsPurge and entropy are from the last poll.
	wantsPurge bool
	entropy    []byte
	// fired is room for one poll's timers. It belongs to the executing worker.
	fired []variant.Timer
	// lastFired ends with the latest timers that it reported, as pairs.
	lastFired []uint64
	// firings is nil until the machine runs.
	firings *firings
}

// stage holds the rounds that wait for a worker.
type stage struct {
	waiting []*step
	busy    bool
}

// takeAll returns the next batch, if the worker is free. A sync costs about the same whatever it holds, so
// with batches of a bounded size a slow disk would limit the rate as well as add a wait.
func (s *stage) takeAll() []*step {
	length := min(len(s.waiting), batchRounds)
	if s.busy || length == 0 {
		return nil
	}
	s.busy = true
	batch := slices.Clone(s.waiting[:length])
	s.waiting = slices.Delete(s.waiting, 0, length)
	return batch
}

func sizeOf(steps []*step) (bytes int) {
	for _, step := range steps {
		bytes += step.size
	}
	return bytes
}

func (s *seat) started(machine variant.Machine, from *wire.Certificate) {
	s.env.Log().Info("executing", "epoch", s.epoch, "checkpoint", from.Number, "round", from.Round)
	s.machine = machine
	s.toExecute.open()
	s.next = from.Round + 1
	s.hash = from.Hash
	s.votes = from.Chain
	s.firings = newFirings(from.Round)
	s.resubscribe()
}

// stop drops the machine once no worker uses it. Rounds under way go unanswered.
func (s *seat) stop() {
	s.next = 0
	s.toExecute.halted.Store(true)
	if s.stopping || s.machine == nil || slices.Contains(s.laneBusy[:], true) || s.toExecute.jobs > 0 || s.toJournal.busy || s.placed.busy() {
		return
	}
	s.stopping = true
	s.dropPreviews()
	s.toExecute.withdraw()
	unreleased := slices.Concat(s.preparing, s.toExecute.waiting)
	s.executing.Do(func() error {
		for _, step := range unreleased {
			step.release()
		}
		s.placed.release()
		s.machine.Stop()
		return nil
	}, func() {
		s.manager.Stopped()
		s.Host.seat, s.subscription, s.statusDue = nil, 0, true
	})
}

func (s *seat) tick() {
	if s.machine != nil && s.next == 0 {
		s.stoppingFor++
	}
	if s.stoppingFor == stuckTicks {
		s.env.Fail(errStuck)
	}
	if s.replay != nil {
		return
	}
	s.pollDue = true
	s.vote()
	s.sent.tick(s.ticks)
	if s.next != 0 && s.ticks-s.reportedAt >= statusTicks {
		s.report(nil)
	}
}

func (s *seat) flush() {
	if s.next == 0 {
		return
	}
	s.passPrepared()
	s.passExecuted()
	s.startPlacedReads()
	s.startJournaling()
	s.conclude()
	s.startExecuting()
	s.startPreparing()
}
