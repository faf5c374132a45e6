package monitor

import (
	"errors"
	"log/slog"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/monitor/fitness"
	"ledgerline/internal/core/monitor/raftlog"
	"ledgerline/internal/core/monitor/rejoin"
	"ledgerline/internal/core/monitor/timeout"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	heartbeatTicks = node.Tenth / 2
	// silenceTicks is how long followers wait for Raft's messages from a leader. They
	// do not wait for one whose link has closed, or that has been quiet for the timeout.
	silenceTicks = timeout.Most
	// quorumTicks is how long a leader stays without hearing a follower.
	quorumTicks = 6 * node.Tenth
	// An election takes under electionSyncs: the pre-vote and the vote each wait for the sync under way, and for their own.
	electionSyncs = 5
	// Two campaigns that begin within a sync of each other split the votes, so the next waits for up to jitterSyncs more.
	jitterSyncs = 3
	// A monitor whose disk is slow leaves a faster one deferenceSyncs to ask for its vote.
	deferenceSyncs = 3
	// hungTicks is the age of a write from which a follower drops entries and snapshots, as if they were lost. They would pile up without end.
	hungTicks = 5 * node.Second
	// shrinkTicks is the time between the steps in which the log's surplus files go.
	shrinkTicks = node.Tenth / 2
)

// replica drives Raft. Only a leader's Raft is ticked: a follower times its own
// elections, so that it can start one the moment its leader's link closes, hold
// back while its log is in doubt, and be replayed from a seed.
type replica struct {
	m       *Monitor
	log     *raftlog.Log
	storage *raft.MemoryStorage
	disk    node.Worker
	// raft is nil until the monitor is admitted, and again once contradiction is set.
	raft          *raft.RawNode
	contradiction string

	// folder is what is durable, and tail is never behind it.
	folder rejoin.Folder
	tail   tail
	// unheard is how long ago each peer last sent one of Raft's messages.
	unheard [rejoin.MaxMonitors + 1]node.Ticks
	// unanswered is how long ago each last answered an append or a heartbeat.
	unanswered [rejoin.MaxMonitors + 1]node.Ticks
	watch      watch
	progress   progress
	offers     [rejoin.MaxMonitors + 1]offers

	// unsaved waits for the write under way, and then goes to disk as one.
	unsaved []*raftpb.Message
	saving  bool
	// savingFor is the age of the write under way, or 0, and savedIn the time that the last one took.
	savingFor, savedIn node.Ticks
	// whenSaved are called once all of unsaved is durable.
	whenSaved []func()
	// unshrunk is the time since the log was last asked to shrink.
	unshrunk node.Ticks

	// silence is how long this monitor has heard no leader. It stands when that reaches campaignAt.
	silence, campaignAt node.Ticks
	// Slow disks put that off by so many of their syncs. It is 0 until an election has begun.
	campaignSyncs float64
	campaigns     int
	rivalry       rivalry
	// electedIn is the last term in which each peer gave this instance its vote.
	electedIn [rejoin.MaxMonitors + 1]uint64
	// nudged has the followers that have been sent an append without entries since the last heartbeat.
	nudged map[uint64]bool
	// catchUps has an entry for each follower. bytesAtTick is the size of all committed rounds at the last tick.
	catchUps    [rejoin.MaxMonitors + 1]catchUp
	bytesAtTick uint64
}

func newReplica(m *Monitor, log *raftlog.Log, storage *raft.MemoryStorage) (*replica, error) {
	r := &replica{m: m, log: log, storage: storage, disk: m.env.NewWorker("log"), nudged: map[uint64]bool{}}
	hard, _, _ := storage.InitialState()
	r.folder = rejoin.Folder{Term: rejoin.Term(hard.GetTerm()), Vote: rejoin.ID(hard.GetVote()), Last: lastIn(storage)}
	snapshot, _ := storage.Snapshot()
	first := snapshot.GetMetadata().GetIndex() + 1
	// The error says that the log has no entries.
	entries, _ := storage.Entries(first, uint64(r.folder.Last.Index)+1, math.MaxUint64)
	return r, r.tail.follow(snapshot, entries)
}

// start joins Raft in a term, in which the vote has been given.
func (r *replica) start(term rejoin.Term, vote rejoin.ID) {
	id := uint64(r.m.self())
	saved, _, _ := r.storage.InitialState()
	hard := &raftpb.HardState{Term: new(uint64(term)), Vote: new(uint64(vote)), Commit: saved.Commit}
	err := r.storage.SetHardState(hard)
	if err == nil {
		r.raft, err = raft.NewRawNode(&raft.Config{
			ID: id, Storage: r.storage, Applied: r.m.applied.Index,
			HeartbeatTick: int(heartbeatTicks), ElectionTick: int(quorumTicks),
			MaxSizePerMsg: appendBytes, MaxCommittedSizePerReady: 4 << 20, MaxInflightMsgs: 1024, MaxInflightBytes: 24 << 20,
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

// hasLeader reports whether this monitor leads, or has heard a leader lately.
func (r *replica) hasLeader() bool { return r.raft != nil && r.silence < silenceTicks }

func (r *replica) term() uint64 {
	if r.raft != nil {
		return r.raft.BasicStatus().GetTerm()
	}
	return uint64(r.folder.Term)
}

func lastIn(storage *raft.MemoryStorage) rejoin.Position {
	index, _ := storage.LastIndex()
	term, _ := storage.Term(index)
	return rejoin.Position{Term: rejoin.Term(term), Index: rejoin.Index(index)}
}

// roundsAfter returns the encoded rounds that a log holds after an index.
func roundsAfter(storage *raft.MemoryStorage, index uint64) (rounds [][]byte) {
	last, _ := storage.LastIndex()
	if last <= index {
		return nil
	}
	entries, _ := storage.Entries(index+1, last+1, math.MaxUint64)
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0 {
			rounds = append(rounds, entry.Data)
		}
	}
	return rounds
}

func (r *replica) standing() rejoin.Standing {
	// An admission is saved as a vote, which only a later term takes away.
	untouched := r.folder.Last.Index == rejoin.GenesisIndex && r.folder.Term == r.folder.Last.Term && r.folder.Vote == rejoin.Nobody
	return rejoin.Standing{
		Term: rejoin.Term(r.term()), Last: r.tail.last, Roster: r.roster(),
		Used: r.tail.used || r.m.cell.Founded, Blank: untouched && !r.m.joiner.gate.Admitted(), Refilling: r.m.joiner.refilling,
	}
}

// acknowledgedBy returns a leader's term and what a follower has acknowledged in it, and zero for others.
func (r *replica) acknowledgedBy(follower rejoin.ID) rejoin.Position {
	if !r.leads() {
		return rejoin.Position{}
	}
	return rejoin.Position{Term: rejoin.Term(r.term()), Index: rejoin.Index(r.matched(follower))}
}

// matched is the last index that a follower has acknowledged to this leader.
func (r *replica) matched(id rejoin.ID) (index uint64) {
	r.raft.WithProgress(func(follower uint64, _ raft.ProgressType, progress tracker.Progress) {
		if follower == uint64(id) {
			index = progress.Match
		}
	})
	return index
}

func (r *replica) receive(from rejoin.ID, data []byte) {
	gate := &r.m.joiner.gate
	if r.raft == nil || !gate.Heard(from) {
		return
	}
	message := new(raftpb.Message)
	if err := proto.Unmarshal(data, message); err != nil {
		return
	}
	r.unheard[from] = 0
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		last := logPositionIn(message)
		if !gate.Fit(last) {
			return
		}
		isHeeded := r.hearCandidate(message, last)
		if !isHeeded {
			return
		}
	case raftpb.MsgPreVoteResp:
		if r.rivalry.isWithdrawn && !message.GetReject() {
			return
		}
	case raftpb.MsgTimeoutNow:
		if !gate.Fit(r.folder.Last) || !gate.Listed(r.roster()) {
			return
		}
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if message.GetTerm() < r.term() {
			break
		}
		if r.progress.shuns(message.GetTerm()) {
			return
		}
		r.contradiction = r.contradictionIn(message)
		if r.contradiction != "" {
			r.stayOut()
			return
		}
		r.resetTimers()
		if message.GetType() != raftpb.MsgHeartbeat && r.savingFor >= hungTicks {
			return
		}
	case raftpb.MsgVoteResp:
		if !message.GetReject() && r.counts(from) {
			r.electedIn[from] = message.GetTerm()
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		r.unanswered[from] = 0
	}
	if raft.IsResponseMsg(message.GetType()) && !r.counts(from) {
		return
	}
	before := r.term()
	r.step(message)
	switch {
	case message.GetType() == raftpb.MsgPreVoteResp && !message.GetReject() && r.term() > before:
		r.backOff() // a slow voter may have used up the election's time on the pre-vote
	case message.GetType() == raftpb.MsgPreVote:
		r.lend(from, logPositionIn(message))
	case message.GetType() == raftpb.MsgPreVoteResp && len(message.Entries) > 0:
		r.borrow(message)
	}
}

func (r *replica) resetTimers() {
	r.silence = 0
	r.campaignAt = 0
	r.campaignSyncs = 0
	r.campaigns = 0
	r.rivalry = rivalry{}
}

// step ignores Raft's errors, which only say that a message came too late.
func (r *replica) step(message *raftpb.Message) {
	_ = r.raft.Step(message)
	r.m.stepDown()
}

// startOver has a leader or a candidate stand again at once, with nothing counted.
func (r *replica) startOver() {
	if r.raft == nil || !r.leads() && r.raft.BasicStatus().RaftState != raft.StateCandidate {
		return
	}
	r.m.env.Log().Info("starting over in a new term, since a monitor may have forgotten its word, or nodes were added or removed")
	r.enterTerm(r.term() + 1)
	r.step(orderToStand(r.anyPeer(), r.m.self(), r.term()))
	r.silence = silenceTicks
	r.campaignAt = 0
	r.backOff()
}

// enterTerm makes this monitor a follower in a later term, with no leader.
func (r *replica) enterTerm(term uint64) { r.step(newsOfTerm(r.anyPeer(), r.m.self(), term)) }

func (r *replica) anyPeer() rejoin.ID { return r.m.idOf(r.m.peers()[0]) }

// lost reacts to a closed link: a leader that was killed is replaced at once.
func (r *replica) lost(id rejoin.ID) {
	if r.raft == nil {
		return
	}
	r.raft.ReportUnreachable(uint64(id))
	if r.watch.suspect == id {
		r.watch.suspect = rejoin.Nobody
	}
	if r.raft.BasicStatus().Lead == uint64(id) {
		r.silence = max(r.silence, silenceTicks-1)
	}
}

// shrink gives room back between compactions. They are seconds apart, and in that
// time a file that has been shrunk by one step is taken for use again.
func (r *replica) shrink() {
	r.unshrunk++
	if r.unshrunk >= shrinkTicks && !r.saving {
		r.unshrunk = 0
		r.disk.Do(r.log.Shrink, nil)
	}
}

func (r *replica) tick() {
	if r.raft == nil {
		return
	}
	for id := range r.unheard {
		r.unheard[id]++
		r.unanswered[id]++
	}
	r.timeDisk()
	r.tickWatch()
	r.tickCatchUps()
	r.judgeLeader()
	if r.leads() {
		r.resetTimers()
		r.raft.Tick()
		r.m.stepDown()
		return
	}
	r.suspectLeader()
	if r.silence++; r.silence == silenceTicks {
		r.giveUpLeader()
	}
	if r.campaignIsDue() && r.m.joiner.gate.MayStand(r.folder.Last) && r.m.joiner.gate.Listed(r.roster()) {
		_ = r.raft.Campaign()
		r.campaigns++
		r.rivalry.isWithdrawn = false
		r.backOff()
	}
}

// campaignIsDue goes by what the disks take now. So no disk is too slow for an election,
// and the wait for one that hangs ends as soon as it recovers, or is no longer needed.
func (r *replica) campaignIsDue() bool {
	return r.silence > silenceTicks && r.silence >= r.campaignAt+r.syncAllowance()+r.deference() && !r.awaitsOwnVote()
}

func (r *replica) jitter() node.Ticks { return 1 + node.Ticks(node.Draw(r.m.env)%uint64(node.Tenth/2)) }

// backOff leaves an election the time for its two round trips and its syncs. That grows, since a disk may be slower than is known.
func (r *replica) backOff() {
	wait := 2*r.ballotTrip() + (node.Tenth/2+r.jitter())*node.Ticks(min(max(r.campaigns-1, 1), 8))
	r.campaignAt = max(r.campaignAt, r.silence+wait)
	r.campaignSyncs = electionSyncs + jitterSyncs*float64(node.Draw(r.m.env))/math.MaxUint64
}

// syncAllowance is the time that slow disks add to an election.
func (r *replica) syncAllowance() node.Ticks {
	sync := r.m.fitness.MajorityDiskWait()
	if sync < fitness.SlowTicks {
		return 0
	}
	return node.Ticks(r.campaignSyncs * float64(sync))
}

// deference is how long a monitor whose disk is slow leaves a faster one to ask for its vote.
func (r *replica) deference() node.Ticks {
	if !r.m.fitness.PeerIsFaster() {
		return 0
	}
	return deferenceSyncs * r.diskWait()
}

// run does all that Raft has ready.
func (r *replica) run() {
	for r.raft != nil && r.raft.HasReady() {
		ready := r.raft.Ready()
		// A change of membership must hold before any message that goes with it is sent.
		if err := r.tail.follow(ready.Snapshot, ready.Entries); err != nil {
			r.m.env.Fail(err)
			return
		}
		var preVotes []*raftpb.Message
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				preVotes = append(preVotes, r.takePreVotes(message)...)
				r.unsaved = append(r.unsaved, message)
			case raft.LocalApplyThread:
				if err := r.m.apply(message.Entries); err != nil {
					r.m.env.Fail(err)
					return
				}
				r.cancelChanges(message.Entries)
				r.route(message.Responses...)
			default:
				r.route(message)
			}
		}
		r.route(preVotes...)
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
		if message.GetType() == raftpb.MsgSnap {
			// If it is lost after all, the next probe finds that out.
			r.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
		}
		if r.withheld(message) || r.needless(message) {
			continue
		}
		if isAppend(message) {
			r.queueAppend(message)
		} else {
			r.send(message)
		}
	}
}

func (r *replica) send(message *raftpb.Message) {
	data, err := proto.Marshal(message)
	if err != nil {
		r.m.env.Fail(err)
		return
	}
	to := r.m.nameOf(rejoin.ID(message.GetTo()))
	r.m.env.Send(to, r.m.joiner.stamp(&wire.Message{Body: &wire.Message_Raft{Raft: data}}))
}

// withheld picks out the entries for a monitor that does not count. Those of a term that has just
// ended go too, since the log that they were taken from may have shut out another.
func (r *replica) withheld(message *raftpb.Message) bool {
	if !isAppend(message) {
		return false
	}
	return !r.counts(rejoin.ID(message.GetTo())) || message.GetTerm() != r.term()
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

// afterSave calls done once all that Raft has handed over so far is durable.
func (r *replica) afterSave(done func()) {
	r.whenSaved = append(r.whenSaved, done)
	r.save()
}

// save writes all that is waiting with one sync. A commit index alone is not
// worth one, and waits for company.
func (r *replica) save() {
	awaited := len(r.whenSaved) > 0
	for _, message := range r.unsaved {
		awaited = awaited || len(message.Responses) > 0
	}
	if r.saving || !awaited {
		return
	}
	batch := r.unsaved
	waiting := r.whenSaved
	r.unsaved = nil
	r.whenSaved = nil
	r.saving = true
	r.disk.Do(func() error { return r.write(batch) }, func() {
		r.saving = false
		if len(batch) > 0 {
			r.savedIn = r.savingFor
		}
		// A sync delays no probe, so it counts for half.
		if r.savingFor < timeout.Most {
			r.watch.Note(r.savingFor / 2)
		}
		r.savingFor = 0
		if err := r.saved(batch); err != nil {
			r.m.env.Fail(err)
			return
		}
		for _, done := range waiting {
			done()
		}
	})
}

// write runs on the log's worker.
func (r *replica) write(batch []*raftpb.Message) error {
	if len(batch) == 0 {
		return nil
	}
	return r.log.Save(batch)
}

// saved takes in what has become durable, tells the warden, and only then acknowledges it.
func (r *replica) saved(batch []*raftpb.Message) error {
	if len(batch) == 0 {
		return nil
	}
	for _, message := range batch {
		if snapshot := message.Snapshot; snapshot != nil {
			if err := errors.Join(r.storage.ApplySnapshot(snapshot), r.m.install(snapshot)); err != nil {
				return err
			}
		}
		if err := r.storage.Append(message.Entries); err != nil {
			return err
		}
		if message.Term != nil {
			r.folder.Term = rejoin.Term(message.GetTerm())
			r.folder.Vote = rejoin.ID(message.GetVote())
		}
	}
	r.folder.Last = lastIn(r.storage)
	if err := r.m.joiner.saved(r.folder); err != nil {
		return err
	}
	for _, message := range batch {
		r.route(message.Responses...)
	}
	return nil
}

// compact replaces the log through an index with the state at that point.
func (r *replica) compact(index uint64, state []byte) {
	snapshot, err := r.storage.CreateSnapshot(index, voters(len(r.m.cell.Monitors)), state)
	if err == nil {
		err = r.storage.Compact(index)
	}
	if err != nil {
		r.m.env.Fail(err)
		return
	}
	r.disk.Do(func() error { return r.log.Compact(snapshot) }, nil)
}
