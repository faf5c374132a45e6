package monitor

import (
	"errors"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/monitor/raftlog"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	heartbeatTicks = node.Tenth / 2
	// silenceTicks is how long followers wait for a leader, which a pause of
	// 300 ms stays under. They do not wait for one whose link has closed.
	silenceTicks = 4 * node.Tenth
	// quorumTicks is how long a leader stays without hearing a follower.
	quorumTicks = 6 * node.Tenth
)

// replica drives Raft. Only a leader's Raft is ticked: a follower times its own
// elections, so that it can start one the moment its leader's link closes, hold
// back while its log is in doubt, and be replayed from a seed.
type replica struct {
	m       *Monitor
	log     *raftlog.Log
	storage *raft.MemoryStorage
	disk    node.Worker
	// raft is nil until the survey lets it start.
	raft *raft.RawNode

	// unsaved waits for the write under way, and then goes to disk as one.
	unsaved []*raftpb.Message
	saving  bool

	silence    node.Ticks
	campaignAt node.Ticks
	campaigns  int
	// nudged has the followers that have been sent an append without entries since the last heartbeat.
	nudged map[uint64]bool
}

func newReplica(m *Monitor, log *raftlog.Log, storage *raft.MemoryStorage) *replica {
	return &replica{m: m, log: log, storage: storage, disk: m.env.NewWorker("log"), nudged: map[uint64]bool{}}
}

// start joins Raft with no vote left to give in any term through the given one.
func (r *replica) start(term uint64) {
	id := r.m.raftID(r.m.env.Self().ID)
	hard, _, _ := r.storage.InitialState()
	if hard = proto.CloneOf(hard); term > hard.GetTerm() || hard.GetVote() == raft.None {
		hard.Term, hard.Vote = new(max(term, hard.GetTerm())), new(id)
	}
	err := r.storage.SetHardState(hard)
	if err == nil {
		r.raft, err = raft.NewRawNode(&raft.Config{
			ID: id, Storage: r.storage, Applied: r.m.applied.Index,
			HeartbeatTick: int(heartbeatTicks), ElectionTick: int(quorumTicks),
			MaxSizePerMsg: 4 << 20, MaxInflightMsgs: 1024, MaxInflightBytes: 24 << 20,
			CheckQuorum: true, PreVote: true, AsyncStorageWrites: true, DisableProposalForwarding: true,
			Logger: &raft.DefaultLogger{Logger: slog.NewLogLogger(r.m.env.Log().Handler(), slog.LevelDebug)},
		})
	}
	if err != nil {
		r.m.env.Fail(err)
		return
	}
	r.unsaved = append(r.unsaved, &raftpb.Message{Term: hard.Term, Vote: hard.Vote, Commit: hard.Commit})
	r.silence, r.campaignAt = silenceTicks, silenceTicks+r.jitter()
}

func (r *replica) leads() bool {
	return r.raft != nil && r.raft.BasicStatus().RaftState == raft.StateLeader
}

func (r *replica) term() uint64 {
	if r.raft != nil {
		return r.raft.BasicStatus().GetTerm()
	}
	hard, _, _ := r.storage.InitialState()
	return hard.GetTerm()
}

// last is the position of the last durable entry.
func (r *replica) last() *wire.Position {
	index, _ := r.storage.LastIndex()
	return r.position(index)
}

// position returns an index with its term, which is 0 if that is not known.
func (r *replica) position(index uint64) *wire.Position {
	term, _ := r.storage.Term(index)
	return &wire.Position{Term: term, Index: index}
}

// matched is the last index that a follower has acknowledged to this leader.
func (r *replica) matched(id uint64) (index uint64) {
	r.raft.WithProgress(func(follower uint64, _ raft.ProgressType, progress tracker.Progress) {
		if follower == id {
			index = progress.Match
		}
	})
	return index
}

func (r *replica) receive(data []byte) {
	message := new(raftpb.Message)
	if r.raft == nil || proto.Unmarshal(data, message) != nil {
		return
	}
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if !r.m.survey.fitToLead(&wire.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}) {
			return
		}
		if message.GetType() == raftpb.MsgVote {
			r.campaignAt = max(r.campaignAt, r.silence+r.backoff())
		}
	case raftpb.MsgTimeoutNow:
		if !r.m.survey.fitToLead(r.last()) {
			return
		}
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if message.GetTerm() >= r.term() {
			r.silence, r.campaignAt, r.campaigns = 0, 0, 0
		}
	}
	r.step(message)
}

// step ignores Raft's errors, which only say that a message came too late. Its
// panics say that this log contradicts the leader's, so it must be set aside.
func (r *replica) step(message *raftpb.Message) {
	defer func() {
		if contradiction := recover(); contradiction != nil {
			r.raft, r.m.leader = nil, nil
			r.m.env.Fail(fmt.Errorf("%w: %v", node.ErrDamaged, contradiction))
		}
	}()
	_ = r.raft.Step(message)
	r.m.stepDown()
}

// lost reacts to a closed link: a leader that was killed is replaced at once.
func (r *replica) lost(id uint64) {
	if r.raft == nil {
		return
	}
	r.raft.ReportUnreachable(id)
	if r.raft.BasicStatus().Lead == id {
		r.silence = max(r.silence, silenceTicks-1)
	}
}

func (r *replica) tick() {
	if r.raft == nil {
		return
	}
	if r.leads() {
		r.silence, r.campaignAt, r.campaigns = 0, 0, 0
		r.raft.Tick()
		r.m.stepDown()
		return
	}
	if r.silence++; r.silence == silenceTicks {
		r.campaignAt = max(r.campaignAt, r.silence+r.precedence())
		_ = r.raft.ForgetLeader() // now its peer's pre-vote may be granted
	}
	if r.silence > silenceTicks && r.silence >= r.campaignAt && r.m.survey.fitToLead(r.last()) {
		_ = r.raft.Campaign()
		r.campaigns++
		r.campaignAt = r.silence + r.backoff()
	}
}

// precedence orders the two followers of a lost leader, so that the first need not
// wait out a random time. It leaves the second a tick to notice the loss too.
func (r *replica) precedence() node.Ticks {
	lost, self := r.raft.BasicStatus().Lead, r.m.raftID(r.m.env.Self().ID)
	if lost != raft.None && self == lost%uint64(len(r.m.cell.Monitors))+1 {
		return 2
	}
	return 4 + r.jitter()/2
}

func (r *replica) jitter() node.Ticks { return 1 + node.Ticks(node.Draw(r.m.env)%uint64(node.Tenth/2)) }

// backoff grows, so that an election can finish on slow disks too.
func (r *replica) backoff() node.Ticks {
	return (node.Tenth/2 + r.jitter()) * node.Ticks(min(max(r.campaigns-1, 1), 8))
}

// run does all that Raft has ready.
func (r *replica) run() {
	for r.raft != nil && r.raft.HasReady() {
		for _, message := range r.raft.Ready().Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				r.unsaved = append(r.unsaved, message)
			case raft.LocalApplyThread:
				if err := r.m.apply(message.Entries); err != nil {
					r.m.env.Fail(err)
					return
				}
				r.route(message.Responses...)
			default:
				r.route(message)
			}
		}
	}
	r.save()
}

func (r *replica) route(messages ...*raftpb.Message) {
	for _, message := range messages {
		if r.raft == nil {
			return
		}
		to := r.m.cell.Monitors[message.GetTo()-1]
		if to == r.m.env.Self().ID {
			r.step(message)
			continue
		}
		if r.needless(message) {
			continue
		}
		data, err := proto.Marshal(message)
		if err != nil {
			r.m.env.Fail(err)
			return
		}
		r.m.env.Send(to, &wire.Message{Body: &wire.Message_Raft{Raft: data}})
		if message.GetType() == raftpb.MsgSnap {
			// If it was lost after all, the next probe finds that out.
			r.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
		}
	}
}

// needless picks out most of the appends that only announce a commit. They are half
// of Raft's messages, and no follower is in a hurry to know. One after each heartbeat
// goes out all the same, since that is how Raft finds entries that were lost.
func (r *replica) needless(message *raftpb.Message) bool {
	switch to := message.GetTo(); {
	case message.GetType() == raftpb.MsgHeartbeat:
		delete(r.nudged, to)
	case message.GetType() == raftpb.MsgApp && len(message.Entries) == 0:
		nudged := r.nudged[to]
		r.nudged[to] = true
		return nudged
	}
	return false
}

// save writes all that is waiting with one sync. A commit index alone is not
// worth one, and waits for company.
func (r *replica) save() {
	awaited := false
	for _, message := range r.unsaved {
		awaited = awaited || len(message.Responses) > 0
	}
	if r.saving || !awaited {
		return
	}
	batch := r.unsaved
	r.unsaved, r.saving = nil, true
	r.disk.Do(func() error { return r.log.Save(batch) }, func() {
		r.saving = false
		for _, message := range batch {
			if err := r.saved(message); err != nil {
				r.m.env.Fail(err)
				return
			}
		}
	})
}

func (r *replica) saved(message *raftpb.Message) error {
	if snapshot := message.Snapshot; snapshot != nil {
		if err := errors.Join(r.storage.ApplySnapshot(snapshot), r.m.install(snapshot)); err != nil {
			return err
		}
	}
	if err := r.storage.Append(message.Entries); err != nil {
		return err
	}
	r.route(message.Responses...)
	return nil
}

// compact replaces the log through an index with the state at that point.
func (r *replica) compact(index uint64, state []byte) {
	snapshot, err := r.storage.CreateSnapshot(index, voters(), state)
	if err == nil {
		err = r.storage.Compact(index)
	}
	if err != nil {
		r.m.env.Fail(err)
		return
	}
	r.disk.Do(func() error { return r.log.Compact(snapshot) }, nil)
}
