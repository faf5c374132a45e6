// Package executor is the host that every variant runs in. It follows the
// monitor's view, leaves the store to a checkpoint.Manager, and while the view
// gives it a seat, runs each round through the variant's machine (seat.go).
//
// The host is shared by all variants and so must be trusted. It holds no
// namespace, session, lease or timer logic.
package executor

import (
	"slices"

	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wal"
	"ledgerline/internal/core/wire"
)

const (
	// statusTicks is the longest time between two statuses.
	statusTicks = node.Tenth / 2
	// leaderlessTicks is how long a leader may be silent before the rounds that it
	// has sent, but that have not arrived, are refused.
	leaderlessTicks = 8 * node.Tenth
)

// Host is an executor's actor.
type Host struct {
	env   node.Env
	cell  *node.Cell
	ticks node.Ticks
	view  *wire.View
	// gateways are the cell's, with those that have been added since this node started.
	gateways []string
	// silence is how long the leader has been silent.
	silence node.Ticks

	manager   *checkpoint.Manager
	stateFile *stateFile
	// journal belongs to the journaling worker.
	journal *journal
	// surplus counts the spare files that the journal has to remove. It is zero while a job is doing so.
	surplus int
	// chain is nil until the journal is open.
	chain *chain

	preparers             [prepareLanes]node.Worker
	readers               [readLanes]node.Worker
	executing, journaling node.Worker

	// seat is nil unless a machine runs, or is starting or stopping.
	seat         *seat
	subscription uint64
	statusDue    bool
	// leastBase is the checkpoint of the last leap that a machine has made. The next starts no earlier.
	leastBase uint64
	// replayed is how far its last replay has come, or nil.
	replayed *wire.Replayed
}

// New returns a host that is opening its store and journal in the background.
func New(env node.Env, cell *node.Cell, open func() (variant.Store, error)) (node.Actor, error) {
	h := &Host{
		env: env, cell: cell, gateways: slices.Clone(cell.Gateways), manager: checkpoint.New(env, cell, open),
		executing: env.NewWorker("execute"), journaling: env.NewWorker("journal"),
	}
	for i := range h.preparers {
		h.preparers[i] = env.NewWorker("prepare")
	}
	for i := range h.readers {
		h.readers[i] = env.NewWorker("read")
	}
	h.manager.Applied = h.applied
	h.stateFile = newStateFile(env)
	journaled := newChain()
	h.journaling.Do(func() (err error) {
		h.journal, err = openJournal(env.Disk(), journaled)
		return err
	}, func() { h.chain = journaled })
	return h, nil
}

// Receive implements node.Actor.
func (h *Host) Receive(from *node.Peer, m *wire.Message) {
	switch body := m.Body.(type) {
	case *wire.Message_View:
		h.see(body.View)
	case *wire.Message_Deliveries:
		if h.seat != nil && body.Deliveries.Resend != nil {
			h.seat.resend(body.Deliveries.Resend)
		}
		if h.seat != nil && body.Deliveries.Subscription == h.subscription {
			h.silence = 0 // the next view may be queued behind a long run of rounds
			h.seat.accept(body.Deliveries)
		}
	case *wire.Message_Ping:
		h.env.Send(from.ID, body.Ping.Echo())
	case *wire.Message_HeadRequest:
		h.tellHead(from.ID, body.HeadRequest)
	case *wire.Message_Certificates:
		switch {
		case h.chain == nil:
		case slices.ContainsFunc(body.Certificates.Certificates, h.chain.contradictsCertificate):
			h.manager.NoteOffChain()
		default:
			h.manager.Receive(from, m)
		}
	case *wire.Message_StateCopy:
		h.stateFile.keepCopy(body.StateCopy)
	default:
		h.manager.Receive(from, m)
	}
}

// tellHead answers any monitor, since a stale one may lead in a term that has
// passed. Until the journal and the checkpoint log have been read, an answer would say too little.
func (h *Host) tellHead(monitor string, request *wire.HeadRequest) {
	newest, known := h.manager.Newest()
	if h.chain == nil || !known {
		return
	}
	head := &wire.Head{Nonce: request.Nonce, Round: newest.GetRound(), Hash: newest.GetHash()}
	if h.chain.last >= head.Round {
		head.Round = h.chain.last
		head.Hash = h.chain.hashes[h.chain.last]
		head.Signature = h.chain.signature
	}
	if len(head.Signature) == 0 && head.Round == newest.GetRound() {
		head.Signature = newest.Dating()
	}
	h.env.Send(monitor, &wire.Message{Body: &wire.Message_Head{Head: head}})
}

func (h *Host) see(view *wire.View) {
	old := h.view
	if !view.Supersedes(old) {
		return
	}
	h.view, h.silence = view, 0
	h.manager.See(view)
	if view.Term != old.GetTerm() {
		h.greetLeader()
	}
	if trimmed := h.manager.Durable(view.Trimmed); trimmed != nil && h.chain != nil && view.Trimmed != old.GetTrimmed() {
		h.chain.trim(trimmed.Round)
		h.tidyJournal(func() error { return h.journal.trim(trimmed.Round) })
	}
}

// tidyJournal runs a job that gives up files, and notes how many are left to remove.
func (h *Host) tidyJournal(job func() error) {
	var surplus int
	h.surplus = 0
	h.journaling.Do(func() error {
		err := job()
		surplus = h.journal.log.Surplus()
		return err
	}, func() { h.surplus = surplus })
}

// greetLeader repeats what a leader that is new, or newly linked, has to know.
func (h *Host) greetLeader() {
	h.statusDue = true
	h.manager.Reattest()
	if h.seat != nil && h.seat.lastVote != nil {
		h.tellLeader(h.seat.lastVote)
	}
}

func (h *Host) tellLeader(m *wire.Message) { h.env.Send(h.view.Leader, m) }

// Link implements node.Actor.
func (h *Host) Link(peer *node.Peer, up bool) {
	h.manager.Link(peer, up)
	if peer.Kind == node.Gateway && !slices.Contains(h.gateways, peer.ID) {
		h.gateways = append(h.gateways, peer.ID)
	}
	if up && peer.Kind == node.Gateway && h.seat != nil {
		h.seat.greetGateway(peer.ID)
	}
	if up && peer.Kind == node.Monitor {
		h.stateFile.keepMonitor(peer.Certificate)
		h.statusDue = true
		if peer.ID == h.view.GetLeader() {
			h.greetLeader()
		}
	}
	if up && peer.ID == h.view.GetLeader() && h.seat != nil {
		h.seat.reportAgain()
	}
}

// Tick implements node.Actor.
func (h *Host) Tick() {
	h.ticks++
	if h.silence++; h.silence == leaderlessTicks {
		h.resubscribe()
	}
	if h.surplus > 0 && h.ticks%wal.ShrinkPause(h.surplus) == 0 {
		h.tidyJournal(h.journal.log.Shrink)
	}
	h.manager.Tick()
	h.statusDue = h.statusDue || h.ticks%statusTicks == 0
	if h.seat != nil {
		h.seat.tick()
	}
}

// resubscribe asks for rounds afresh, and refuses those already on their way.
func (h *Host) resubscribe() {
	h.subscription, h.statusDue = node.Draw(h.env)|1, true
	if h.seat != nil {
		h.seat.dropPreviews()
	}
}

// Flush implements node.Actor.
func (h *Host) Flush() {
	if h.chain == nil {
		return
	}
	h.followSeat()
	h.manager.Flush()
	if h.seat != nil {
		h.seat.flush()
	}
	if h.statusDue {
		h.sendStatus()
	}
}

// followSeat starts and stops the machine as the view gives and takes a seat, or asks for a replay.
func (h *Host) followSeat() {
	var given *wire.Seat
	for _, s := range h.view.GetSeats() {
		if s.Executor == h.env.Self().ID && s.Incarnation == h.env.Self().Incarnation {
			given = s
		}
	}
	replay := h.dueReplay()
	switch {
	case h.seat != nil && (h.seat.epoch != given.GetEpoch() || h.seat.replay != nil && h.seat.replayIsOver(replay)):
		h.seat.stop()
	case h.seat != nil && h.seat.isSpent():
		h.leastBase = h.seat.leapt
		h.seat.stop()
	case h.seat == nil && given != nil:
		s := &seat{Host: h, epoch: given.Epoch}
		if h.manager.Start(max(given.Base, h.leastBase), s.started) {
			h.seat = s
		}
	case h.seat == nil && replay != nil:
		h.startReplay(replay)
	}
}

func (h *Host) applied(c *wire.Certificate) {
	h.statusDue = true
	// A machine that has yet to start does so after this checkpoint, and never sees its rounds.
	if h.seat != nil && h.seat.machine != nil {
		h.seat.stored = c.Round
	}
}

func (h *Host) sendStatus() {
	status := &wire.Status{
		Instance:     h.env.Instance(),
		Subscription: h.subscription,
		Replayed:     h.replayed,
		OutOfTouch:   h.view == nil || h.silence >= leaderlessTicks,
	}
	if h.seat != nil {
		status.WantedRound = h.seat.next
	}
	h.manager.Describe(status)
	message := &wire.Message{Body: &wire.Message_Status{Status: status}}
	for _, monitor := range h.cell.Monitors {
		h.env.Send(monitor, message)
	}
	h.statusDue = false
}
