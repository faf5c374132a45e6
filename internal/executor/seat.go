package executor

import (
	"slices"

	"ledgerline/internal/checkpoint"
	"ledgerline/internal/node"
	"ledgerline/internal/record"
	"ledgerline/internal/variant"
	"ledgerline/internal/wire"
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

	// maxReport is the most timers reported in a tick: within the monitor's budget.
	maxReport = 2000
	// maxUnvotedBytes keeps the void decisions of one vote within a small message.
	maxUnvotedBytes = 256 << 10
	// maxRepliesBytes is where one message of replies ends.
	maxRepliesBytes = 2 << 20
)

// seat is one tenure's pipeline. Each round passes three stages, each with its
// own workers: it is decoded and its records fetched; it is executed; and it is
// journaled. Only then are its replies and the vote sent.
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
	// hash is that of the round before next. chain belongs to the journaling worker.
	hash, chain []byte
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
	s.machine, s.next, s.hash, s.chain = machine, from.Round+1, from.Hash, from.Chain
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
		s.seat, s.subscription, s.statusDue = nil, 0, true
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

// poll collects what the machine's own mechanisms have to say.
func (s *seat) poll() *wire.Reports {
	now := s.env.Now()
	reports := &wire.Reports{WantsPurge: s.machine.WantsPurge(now), Entropy: make([]byte, 16)}
	s.machine.Entropy(reports.Entropy)
	for _, timer := range s.machine.Fired(now, maxReport, nil) {
		reports.Timers = append(reports.Timers, timer.ID, timer.Deadline)
	}
	return reports
}

func (s *seat) report(reports *wire.Reports) {
	if len(reports.Timers) > 0 || reports.WantsPurge != s.wantsPurge || s.ticks-s.reportedAt >= statusTicks {
		s.wantsPurge, s.reportedAt = reports.WantsPurge, s.ticks
		s.tellLeader(&wire.Message{Body: &wire.Message_Reports{Reports: reports}})
	}
}

func (s *seat) startJournaling() {
	batch := s.toJournal.take()
	if len(batch) == 0 {
		return
	}
	s.journaling.Do(func() error { return s.record(batch) }, func() {
		s.toJournal.busy = false
		if last := batch[len(batch)-1].entry; last.Number >= s.head.Number {
			s.head = &wire.JournalEntry{Number: last.Number, Hash: last.Hash, Position: last.Position}
		}
		if s.next != 0 {
			s.release(batch)
		}
	})
}

// record extends the vote chain over a batch, and makes it durable.
func (s *seat) record(batch []*step) error {
	answersWrites := false
	for _, step := range batch {
		s.chain = step.seal(s.chain)
		answersWrites = answersWrites || len(step.round.Writes) > 0 || len(step.results.Changes) > 0
		if err := s.journal.append(step.entry); err != nil {
			return err
		}
	}
	return s.journal.commit(answersWrites)
}

// release sends the replies. The vote follows them, so that the monitor can hold
// a vote without its replies to probes against the seat.
func (s *seat) release(batch []*step) {
	for _, gateway := range s.cell.Gateways {
		s.sendReplies(gateway, gateway, batch, false)
		s.sendReplies(s.view.Leader, gateway, batch, true)
	}
	if s.unvoted = append(s.unvoted, batch...); len(s.unvoted) >= batchRounds || sizeOf(s.unvoted) >= maxUnvotedBytes {
		s.vote()
	}
	for _, step := range batch {
		s.changes = append(s.changes, step.results.Changes)
		if step.cuts != 0 {
			s.keeper.Make(step.cuts, s.changes, step.entry.Chain)
			s.changes = nil
		}
	}
}

// vote signs for the rounds answered since the last vote. No client waits for it,
// so once a tick will do, and spares the leader most of its signature checks.
func (s *seat) vote() {
	if len(s.unvoted) == 0 || s.next == 0 {
		return
	}
	var digests []byte
	vote := new(wire.Vote)
	for _, step := range s.unvoted {
		digests = append(digests, step.entry.Chain...)
		vote.Void = append(vote.Void, step.void...)
	}
	vote.Statement = node.State(s.env, wire.Statement_VOTE, s.unvoted[0].entry.Number, nil, digests)
	s.unvoted, s.lastVote = nil, &wire.Message{Body: &wire.Message_Vote{Vote: vote}}
	s.tellLeader(s.lastVote)
}

func (s *seat) sendReplies(to, gateway string, batch []*step, onlyProbes bool) {
	var replies []*wire.Reply
	size := 0
	send := func() {
		s.env.Send(to, &wire.Message{Body: &wire.Message_Replies{Replies: &wire.Replies{Gateway: gateway, Replies: replies}}})
		replies, size = nil, 0
	}
	for _, step := range batch {
		for i := range step.bundles {
			if b := &step.bundles[i]; b.Gateway == gateway && (b.Probe || !onlyProbes) {
				replies = append(replies, &wire.Reply{Bundle: b.Id, Round: step.entry.Number, RoundHash: step.entry.Hash, Replies: b.replies})
				if size += len(b.replies); size >= maxRepliesBytes || len(replies) == wire.MaxReplies {
					send()
				}
			}
		}
	}
	if replies != nil {
		send()
	}
}
