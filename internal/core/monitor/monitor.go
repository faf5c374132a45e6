// Package monitor is the synchronization monitor. Three to five of them replicate a log
// of rounds with Raft; their leader puts requests, timer decisions, entropy,
// time and seat changes into that one order, and judges the executors. No
// monitor ever interprets a request.
//
// This file is the actor, replica.go drives Raft, joiner.go admits a monitor
// that has just started, progress.go leaves a leader that commits nothing, and
// leader.go is what only the leader does. A bundle
// passes through loadcontrol.go, round.go and feed.go, in that order.
package monitor

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/monitor/census"
	"ledgerline/internal/core/monitor/fitness"
	"ledgerline/internal/core/monitor/logcheck"
	"ledgerline/internal/core/monitor/raftlog"
	"ledgerline/internal/core/monitor/rejoin"
	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// Monitor is one monitor's actor.
type Monitor struct {
	env    node.Env
	cell   *node.Cell
	census *census.Census
	// wardens are those that have linked, in the order they did.
	wardens []string
	// onlookers are those that last told of no process. They get a view only in answer to a report.
	onlookers map[string]bool
	// layout is the one that cell was last brought up to, or nil.
	layout *wire.CellLayout

	state   *state.State
	past    past
	applied *wire.Position
	// isForward is set once the log has rounds, and has passed checkBroughtForward.
	isForward bool

	replica  *replica
	fitness  *fitness.Table
	proof    logcheck.Proof
	reckoner reckoning
	joiner   *joiner
	// life is the latest that others have said to have committed.
	life uint64
	// isFormer marks the peers that last showed the log of a former life which has no number.
	isFormer [rejoin.MaxMonitors + 1]bool
	words    words
	// owed are the entries that the list of revocations must gain before the cell serves.
	owed  []string
	doors doors
	// leader is set while this monitor leads and has applied all earlier terms' rounds.
	leader *leader
}

// New opens a monitor's log. The monitor takes no part in Raft until it is
// admitted. The note may be nil, and then only its peers can admit it.
func New(env node.Env, cell *node.Cell, note Note) (node.Actor, error) {
	genesis, err := genesisOf(cell)
	if err != nil {
		return nil, err
	}
	log, storage, err := raftlog.Open(env.Disk(), genesis)
	if err != nil {
		return nil, err
	}
	m := &Monitor{env: env, cell: cell, census: census.New(), onlookers: map[string]bool{}, life: cell.Life}
	m.fitness = fitness.New(cell, env.Self().ID)
	m.joiner = newJoiner(m, note)
	m.replica, err = newReplica(m, log, storage)
	if err == nil {
		err = m.replay(storage)
	}
	if err == nil && cell.ForwardTo < meta.OldestRules {
		err = m.checkBroughtForward()
	}
	if errors.Is(err, node.ErrForeign) {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", node.ErrDamaged, err)
	}
	m.reckoner = openReckoning(env)
	err = m.joiner.begin()
	if err != nil {
		return nil, err
	}
	m.leaveIfOutlived()
	return m, nil
}

// genesisOf returns the snapshot with which a cell's first log begins.
func genesisOf(cell *node.Cell) (*raftpb.Snapshot, error) {
	first, err := proto.Marshal(state.First(cell).State)
	metadata := &raftpb.SnapshotMetadata{Index: new(uint64(rejoin.GenesisIndex)), Term: new(uint64(1)), ConfState: voters(len(cell.Monitors))}
	return &raftpb.Snapshot{Data: first, Metadata: metadata}, err
}

// replay rebuilds the state from what the log says was committed.
func (m *Monitor) replay(storage *raft.MemoryStorage) error {
	snapshot, _ := storage.Snapshot()
	if err := m.install(snapshot); err != nil {
		return err
	}
	hard, _, _ := storage.InitialState()
	if hard.GetCommit() == m.applied.Index {
		return nil
	}
	entries, err := storage.Entries(m.applied.Index+1, hard.GetCommit()+1, 1<<63)
	if err != nil {
		return err
	}
	return m.apply(entries)
}

func (m *Monitor) install(snapshot *raftpb.Snapshot) error {
	m.state = &state.State{State: new(wire.State)}
	m.applied = &wire.Position{Term: snapshot.GetMetadata().GetTerm(), Index: snapshot.GetMetadata().GetIndex()}
	m.past = past{}
	if err := proto.Unmarshal(snapshot.Data, m.state.State); err != nil {
		return err
	}
	return node.CheckRecords(wire.RulesOf(m.state))
}

// apply moves the state past committed entries.
func (m *Monitor) apply(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		if entry.GetIndex() <= m.applied.Index {
			continue
		}
		m.applied = &wire.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
		if entry.GetType() != raftpb.EntryNormal {
			change, err := changeIn(entry)
			if err != nil {
				return err
			}
			m.state.Membership = encodeChange(change)
			continue
		}
		if len(entry.Data) == 0 {
			continue // a new leader's first entry
		}
		round := new(wire.Round)
		if err := proto.Unmarshal(entry.Data, round); err != nil {
			return err
		}
		// Newer rules may change what a round does to the monitors' own state as well.
		if err := node.CheckRecords(wire.RulesOf(round)); err != nil {
			return err
		}
		if m.leader != nil {
			m.leader.placeBeforeCommit()
		}
		delivery := &wire.Delivery{Number: m.state.Round + 1, PreviousHash: m.state.Hash, Round: entry.Data, Position: m.applied}
		m.state.Apply(round, entry.Data)
		m.state.NoteBeginning(entry.GetTerm())
		m.state.NoteEra(eraTerm(round, entry.GetTerm()))
		m.forgetWords(entry.GetTerm())
		m.settleOwed()
		delivery.Hash = m.state.Hash
		if round.GetControl().GetCut() {
			delivery.Cuts = m.state.LastCut()
		}
		if err := m.past.add(delivery, m.state); err != nil {
			return err
		}
		m.logControl(round.Control)
		m.announceDirectives(round.Control)
		if m.leader != nil {
			m.leader.committed(round, delivery)
			m.leader.recallWaiting(round)
		}
	}
	return nil
}

func (m *Monitor) logControl(c *wire.Control) {
	if m.leader == nil {
		return
	}
	for _, e := range c.GetEjections() {
		m.env.Log().Warn("ejected", "executor", e.Executor, "reason", e.Reason, "detail", e.Detail, "round", m.state.Round)
	}
	for _, s := range c.GetSeatings() {
		if s.Seat.Empty() {
			m.env.Log().Info("sent a challenger back", "place", s.Index, "round", m.state.Round)
			continue
		}
		m.env.Log().Info("named", "executor", s.Seat.Executor, "seat", s.Seat.Challenges, "place", s.Index, "base", s.Seat.Base, "round", m.state.Round)
	}
	if c.GetRetire() != "" {
		m.env.Log().Info("retired", "executor", c.Retire, "keeps_data", c.Relief, "round", m.state.Round)
	}
	for _, p := range c.GetPromotions() {
		m.env.Log().Info("seated", "executor", p.Executor, "seat", p.Seat, "round", m.state.Round)
	}
}

// Receive implements node.Actor.
func (m *Monitor) Receive(from *node.Peer, message *wire.Message) {
	if !lacksRules(from, wire.RulesOf(m.state)) { // no client can renew through such a gateway
		m.doors.hear(from, message)
	}
	if from.Kind == node.Monitor && !m.replica.meet(from) {
		return
	}
	heeds := m.hearLife(from, message)
	if !heeds {
		return
	}
	switch message.Body.(type) {
	case *wire.Message_Raft, *wire.Message_LeadCheck, *wire.Message_LeadAnswer, *wire.Message_Inquiry, *wire.Message_Standing:
		heeds = m.joiner.hearStints(from, message)
		if !heeds {
			return
		}
	}
	if from.Kind == node.Monitor {
		m.owe(message.OwedRevocations)
	}
	switch body := message.Body.(type) {
	case *wire.Message_Raft:
		m.joiner.told(m.idOf(from.ID), message.Instances)
		m.words[m.idOf(from.ID)] = message.OnAWord
		m.replica.receive(m.idOf(from.ID), body.Raft)
	case *wire.Message_LeadCheck:
		m.answerCheck(from.ID, message)
	case *wire.Message_LeadAnswer:
		m.takeAnswer(from.ID, message)
	case *wire.Message_Inquiry:
		m.joiner.asked(m.idOf(from.ID), body.Inquiry)
	case *wire.Message_Standing:
		m.joiner.hear(m.idOf(from.ID), body.Standing)
	case *wire.Message_ClockProbe:
		m.replica.progress.hear(m.idOf(from.ID), body.ClockProbe.Headway)
		m.env.Send(from.ID, &wire.Message{Body: &wire.Message_Reading{Reading: m.answerProbe(body.ClockProbe)}, OwedRevocations: m.owed})
	case *wire.Message_Ping:
		m.hearPing(from.ID, body.Ping)
	case *wire.Message_Echo:
		m.fitness.Echoed(from.ID, body.Echo)
	case *wire.Message_Processes:
		m.census.Watch(body.Processes)
		m.census.Time(from.ID, body.Processes, m.env.Now())
		m.onlookers[from.ID] = len(body.Processes.Processes) == 0
		m.answerWarden(from.ID, body.Processes)
	case *wire.Message_Status:
		m.census.Hear(from, body.Status)
	case *wire.Message_Submission:
		if m.leader == nil {
			m.refuse(wire.Refusal_NOT_LEADER, body.Submission.Bundles)
		}
	case *wire.Message_Command:
		if m.bars(body.Command) {
			m.conclude(from.ID, body.Command, errors.New("the administrator's certificate is revoked or has expired"))
			return
		}
		if body.Command.Kind == wire.Command_ADMIT {
			m.conclude(from.ID, body.Command, m.takeWord(body.Command))
			return
		}
		if m.leader == nil {
			m.conclude(from.ID, body.Command, fmt.Errorf("%s no longer leads; try again", m.env.Self().ID))
		}
	}
	if m.leader != nil {
		m.leader.receive(from, message)
	}
}

// waive takes an operator's word to go on without those that this monitor waits for.
func (m *Monitor) waive() error {
	if m.leader != nil && m.leader.check.Waive() {
		m.env.Log().Warn("going on without the executors that have not confirmed the log")
		return nil
	}
	err := m.joiner.waive()
	if err != nil {
		return err
	}
	// Another monitor may be the one that leads. It learns of the word from this one's readings.
	m.proof.Vouch()
	return nil
}

// refuse tells the gateways that these bundles were not proposed.
func (m *Monitor) refuse(reason wire.Refusal_Reason, bundles []*wire.Bundle) {
	for _, gateway := range m.cell.Gateways {
		var ids []uint64
		for _, bundle := range bundles {
			if bundle.Gateway == gateway {
				ids = append(ids, bundle.Id)
			}
		}
		if ids != nil {
			m.env.Send(gateway, &wire.Message{Body: &wire.Message_Refusal{Refusal: &wire.Refusal{Reason: reason, Bundles: ids}}})
		}
	}
}

func (m *Monitor) conclude(gateway string, command *wire.Command, err error) {
	outcome := &wire.Outcome{Id: command.Id}
	if err != nil {
		outcome.Error = err.Error()
	}
	m.env.Send(gateway, &wire.Message{Body: &wire.Message_Outcome{Outcome: outcome}})
}

// Link implements node.Actor.
func (m *Monitor) Link(peer *node.Peer, up bool) {
	if peer.Kind == node.Monitor && up {
		m.replica.meet(peer) // before anything is sent to it
		m.joiner.relinked(peer.ID)
	}
	m.fitness.Relinked(peer.ID)
	m.census.Link(peer, up)
	switch {
	case peer.Kind == node.Warden && !slices.Contains(m.wardens, peer.ID):
		m.wardens = append(m.wardens, peer.ID)
	case peer.Kind == node.Monitor && !up:
		m.replica.lost(m.idOf(peer.ID))
	case peer.Kind == node.Gateway && !up:
		m.doors.expectCrowd()
	}
	if m.leader != nil {
		m.leader.link(peer, up)
	}
}

// Tick implements node.Actor.
func (m *Monitor) Tick() {
	m.census.Tick()
	m.doors.tick()
	m.joiner.tick()
	m.replica.tick()
	m.replica.shrink()
	m.compareMonitors()
	if m.leader != nil {
		m.leader.tick()
	}
}

// Flush implements node.Actor. Raft runs twice: what it commits makes room for
// another round, which must then be sent.
func (m *Monitor) Flush() {
	m.followLayout()
	m.replica.run()
	m.joiner.answer()
	m.followRaft()
	m.replica.changeMembership()
	if m.leader != nil {
		m.leader.flush()
		m.replica.run()
	}
	if cut, ok := m.past.trim(m.state.Trimmed); ok {
		m.replica.compact(cut.index, cut.state)
	}
}

// followRaft starts and ends this monitor's time as the leader.
func (m *Monitor) followRaft() {
	if m.leader == nil && m.replica.leads() && m.applied.Term == m.replica.term() {
		err := m.checkFitToLead()
		if err != nil {
			m.env.Fail(err)
			return
		}
		m.env.Log().Info("leading", "term", m.applied.Term, "round", m.state.Round)
		m.leader = newLeader(m)
		m.leader.hurryClocks()
	}
}

// stepDown ends a leadership before any round of a later term is applied.
func (m *Monitor) stepDown() {
	if m.leader != nil && (!m.replica.leads() || m.leader.term != m.replica.term()) {
		m.env.Log().Info("no longer leading", "term", m.leader.term)
		m.refuse(wire.Refusal_NOT_LEADER, m.leader.drain())
		m.leader = nil
	}
}

func (m *Monitor) idOf(monitor string) rejoin.ID {
	return rejoin.ID(slices.Index(m.cell.Monitors, monitor) + 1)
}

func (m *Monitor) nameOf(id rejoin.ID) string { return m.cell.Monitors[id-1] }

func (m *Monitor) self() rejoin.ID { return m.idOf(m.env.Self().ID) }

// peers returns the other monitors.
func (m *Monitor) peers() []string {
	return slices.DeleteFunc(slices.Clone(m.cell.Monitors), func(id string) bool { return id == m.env.Self().ID })
}

// voters is Raft's configuration, which never changes: see cancelChanges.
func voters(monitors int) *raftpb.ConfState {
	all := new(raftpb.ConfState)
	for id := range uint64(monitors) {
		all.Voters = append(all.Voters, id+1)
	}
	return all
}
