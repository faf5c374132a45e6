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
	// flowing while it catches up, and at most batchRounds, which fit one vote.
	batchBytes  = 96 << 10
	batchRounds = 128
	// maxPrepared bounds the rounds that are decoded and not yet journaled.
	maxPrepared = 512
	// maxBacklogBytes stops execution while the store is that far behind.
	maxBacklogBytes = 256 << 20

	// maxReport is the most timers reported in a tick: within the monitor's budget.
	maxReport = 2000
	// maxRepliesBytes is where one message of replies ends.
	maxRepliesBytes = 2 << 20
)

// seat is one tenure's pipeline. Each round passes three stages, each on its
// own worker: it is decoded and its records fetched; it is executed; and it is
// journaled. Only then are its replies and the vote sent.
type seat struct {
	*Host
	epoch    uint64
	machine  variant.Machine
	stopping bool
	// next is the round that it needs, or 0 while no machine runs.
	next uint64
	tentative

	toPrepare, toExecute, toJournal stage
	// hash belongs to the preparing worker, and chain to the journaling one.
	hash, chain []byte
	// changes are those of each round since the last checkpoint.
	changes  []record.Batch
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
func (s *stage) take() (batch []*step) {
	if s.busy {
		return nil
	}
	n := 0
	for size := 0; n < min(len(s.waiting), batchRounds) && size < batchBytes; n++ {
		size += s.waiting[n].size
	}
	batch = slices.Clone(s.waiting[:n])
	s.waiting, s.busy = slices.Delete(s.waiting, 0, n), n > 0
	return batch
}

func (s *seat) started(machine variant.Machine, from *wire.Certificate) {
	s.env.Log().Info("executing", "epoch", s.epoch, "checkpoint", from.Number, "round", from.Round)
	s.machine, s.next, s.hash, s.chain = machine, from.Round+1, from.Hash, from.Chain
	s.confirmed, s.tip = from.Round, from.Hash
	s.subscription, s.statusDue = node.Draw(s.env)|1, true
}

// stop drops the machine once no worker uses it. Rounds under way go unanswered.
func (s *seat) stop() {
	if s.stopping || s.machine == nil || s.toPrepare.busy || s.toJournal.busy {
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

func (s *seat) flush() {
	if s.next == 0 {
		return
	}
	s.releaseConfirmed()
	s.startJournaling()
	s.startExecuting()
	s.startPreparing()
}

func (s *seat) startPreparing() {
	if len(s.toExecute.waiting)+len(s.toJournal.waiting) >= maxPrepared {
		return
	}
	batch, head := s.toPrepare.take(), s.head
	if len(batch) == 0 {
		return
	}
	s.preparing.Do(func() (err error) {
		for _, step := range batch {
			if s.hash, err = step.decode(s.hash, head); err != nil {
				return err
			}
		}
		prefetch(s.machine, batch)
		return nil
	}, func() {
		s.toPrepare.busy = false
		s.toExecute.waiting = append(s.toExecute.waiting, batch...)
	})
}

func (s *seat) startExecuting() {
	if s.toExecute.busy || len(s.toExecute.waiting) == 0 && !s.pollDue {
		return
	}
	var batch []*step
	if s.keeper.Backlog() < maxBacklogBytes {
		batch = s.toExecute.take()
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
		if reports != nil && !s.inDoubt() {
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
	vote := new(wire.Vote)
	s.journaling.Do(func() error { return s.record(batch, vote) }, func() {
		s.toJournal.busy = false
		if last := batch[len(batch)-1].entry; !last.Position.Before(s.head.Position) {
			s.head = &wire.JournalEntry{Number: last.Number, Hash: last.Hash, Position: last.Position, Tentative: last.Tentative}
		}
		s.durable = append(s.durable, durableBatch{batch, vote})
	})
}

// record extends the vote chain over a batch, makes it durable, and signs the vote.
func (s *seat) record(batch []*step, vote *wire.Vote) error {
	var digests []byte
	answersWrites := false
	for _, step := range batch {
		s.chain = step.seal(s.chain)
		digests = append(digests, s.chain...)
		vote.Void = append(vote.Void, step.void...)
		answersWrites = answersWrites || len(step.round.Writes) > 0 || len(step.results.Changes) > 0
		if err := s.journal.append(step.entry); err != nil {
			return err
		}
	}
	vote.Statement = node.State(s.env, wire.Statement_VOTE, batch[0].entry.Number, nil, digests)
	return s.journal.commit(answersWrites)
}

// release sends the replies before the vote, so that the monitor can hold a
// vote without its replies to probes against the seat.
func (s *seat) release(batch []*step, vote *wire.Vote) {
	for _, gateway := range s.cell.Gateways {
		s.sendReplies(gateway, gateway, batch, false)
		s.sendReplies(s.view.Leader, gateway, batch, true)
	}
	if vote != nil {
		s.lastVote = &wire.Message{Body: &wire.Message_Vote{Vote: vote}}
		s.tellLeader(s.lastVote)
	}
	for _, step := range batch {
		s.changes = append(s.changes, step.results.Changes)
		if step.cuts != 0 {
			s.keeper.Make(step.cuts, s.changes, step.entry.Chain)
			s.changes = nil
		}
	}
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
				if size += len(b.replies); size >= maxRepliesBytes {
					send()
				}
			}
		}
	}
	if replies != nil {
		send()
	}
}
