package monitor_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
	"ledgerline/meta"
)

// peersTerm is the term that a newcomer finds its peers in.
const peersTerm = 5

var newcomersCell = &node.Cell{
	Monitors: []string{"m1", "m2", "m3"}, RatedLoad: ratedLoad,
	Executors: []node.Member{{ID: "a1", Variant: "a"}, {ID: "b1", Variant: "b"}, {ID: "c1", Variant: "c"}},
}

// newcomer is the real monitor m2, which has just started. The test plays its peers,
// down to Raft's messages, and so can give it a past that a cell seldom would.
type newcomer struct {
	node.Actor
	t    *testing.T
	env  *nodetest.Env
	note *memoryNote
	// The peers that are answering say that their logs end at peersLast.
	answering []string
	peersLast *wire.Position
	// preVoter and voter grant what it asks as a candidate. The voter then follows it.
	preVoter, voter string
	// proven is what the voter says of itself, with its clock's reading.
	proven bool
	// said holds all of Raft's messages that it has sent.
	said []*raftpb.Message
}

type memoryNote struct{ bytes []byte }

func (n *memoryNote) ReadAt(p []byte, offset int64) (int, error) {
	return bytes.NewReader(n.bytes).ReadAt(p, offset)
}

func (n *memoryNote) WriteAt(p []byte, offset int64) (int, error) {
	n.bytes = slices.Concat(n.bytes[:offset], p)
	return len(p), nil
}

// newNewcomer returns one with an empty disk, which peers whose logs end at an index have admitted.
func newNewcomer(t *testing.T, lastIndex uint64) *newcomer {
	n := &newcomer{t: t, note: new(memoryNote), answering: []string{"m1", "m3"}, peersLast: &wire.Position{Term: peersTerm, Index: lastIndex}}
	n.start(nodetest.New(t, nodetest.Peer("m2", node.Monitor)))
	return n
}

func (n *newcomer) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *newcomer) encode(m proto.Message) []byte {
	data, err := proto.Marshal(m)
	n.check(err)
	return data
}

func (n *newcomer) start(env *nodetest.Env) {
	actor, err := monitor.New(env, newcomersCell, n.note)
	n.check(err)
	n.Actor = actor
	n.env = env
	n.said = nil
	n.run(node.Tenth)
}

func (n *newcomer) run(ticks node.Ticks) {
	for range ticks {
		n.env.Clock += node.Tick
		n.Tick()
		n.settle()
	}
}

func (n *newcomer) settle() {
	for busy := true; busy; {
		n.Flush()
		busy = n.env.RunJob()
		for _, letter := range n.env.TakeSent() {
			n.answer(letter)
			busy = true
		}
	}
}

func (n *newcomer) answer(letter nodetest.Letter) {
	peer := nodetest.Peer(letter.To, node.Monitor)
	switch body := letter.Body.(type) {
	case *wire.Message_Inquiry:
		if slices.Contains(n.answering, letter.To) {
			standing := &wire.Standing{Instance: body.Inquiry.Instance, Repeated: body.Inquiry.Repeated, Term: peersTerm, Last: n.peersLast, Used: true}
			n.Receive(peer, &wire.Message{Body: &wire.Message_Standing{Standing: standing}})
		}
	case *wire.Message_ClockProbe:
		if letter.To == n.voter {
			reading := &wire.Reading{Serial: body.ClockProbe.Serial, Monotonic: int64(n.env.Now()), WallTime: n.env.Wall().UnixNano(), Proven: n.proven}
			n.Receive(peer, &wire.Message{Body: &wire.Message_Reading{Reading: reading}})
		}
	case *wire.Message_HeadRequest:
		n.Receive(nodetest.Peer(letter.To, node.Executor), &wire.Message{Body: &wire.Message_Head{Head: &wire.Head{Nonce: body.HeadRequest.Nonce}}})
	case *wire.Message_Raft:
		m := new(raftpb.Message)
		n.check(proto.Unmarshal(body.Raft, m))
		n.said = append(n.said, m)
		n.answerRaft(letter.To, m)
	}
}

func (n *newcomer) answerRaft(peer string, m *raftpb.Message) {
	answer := &raftpb.Message{Term: m.Term}
	switch {
	case peer == n.preVoter && m.GetType() == raftpb.MsgPreVote:
		n.tell(peer, raftpb.MsgPreVoteResp, answer)
	case peer != n.voter:
	case m.GetType() == raftpb.MsgVote:
		n.tell(peer, raftpb.MsgVoteResp, answer)
	case m.GetType() == raftpb.MsgHeartbeat:
		n.tell(peer, raftpb.MsgHeartbeatResp, answer)
	case m.GetType() == raftpb.MsgApp:
		answer.Index = new(m.GetIndex() + uint64(len(m.Entries)))
		n.tell(peer, raftpb.MsgAppResp, answer)
	}
}

func (n *newcomer) tell(peer string, kind raftpb.MessageType, m *raftpb.Message) {
	m.Type = kind.Enum()
	m.From = new(uint64(slices.Index(newcomersCell.Monitors, peer) + 1))
	m.To = new(uint64(2))
	n.Receive(nodetest.Peer(peer, node.Monitor), &wire.Message{Body: &wire.Message_Raft{Raft: n.encode(m)}})
}

// hasSaid reports whether it has sent a message of a kind, other than a rejection.
func (n *newcomer) hasSaid(kind raftpb.MessageType) bool {
	return slices.ContainsFunc(n.said, func(m *raftpb.Message) bool { return m.GetType() == kind && !m.GetReject() })
}

// replicate has m1, as the leader, give it the entry at an index. The first is 2.
func (n *newcomer) replicate(index uint64, entry *raftpb.Entry) {
	n.t.Helper()
	entry.Term = new(uint64(peersTerm))
	entry.Index = new(index)
	previousTerm := uint64(peersTerm)
	if index == 2 {
		previousTerm = 1
	}
	n.said = nil
	n.tell("m1", raftpb.MsgApp, &raftpb.Message{Term: entry.Term, LogTerm: new(previousTerm), Index: new(index - 1), Entries: []*raftpb.Entry{entry}})
	n.settle()
	if !n.hasSaid(raftpb.MsgAppResp) {
		n.t.Fatalf("entry %d was not acknowledged", index)
	}
}

func TestAMonitorHelpsToElectNoLogThatLacksWhatItMayHaveForgotten(t *testing.T) {
	const floor = 10
	for request, grant := range map[raftpb.MessageType]raftpb.MessageType{raftpb.MsgPreVote: raftpb.MsgPreVoteResp, raftpb.MsgVote: raftpb.MsgVoteResp} {
		for _, log := range []struct {
			term, index uint64
			fit         bool
		}{
			{1, 1, false},
			{peersTerm - 1, floor + 1, false},
			{peersTerm, floor - 1, false},
			{peersTerm, floor, true},
			{peersTerm + 1, floor - 1, true},
		} {
			n := newNewcomer(t, floor)
			n.tell("m1", request, &raftpb.Message{Term: new(uint64(peersTerm + 2)), LogTerm: new(log.term), Index: new(log.index)})
			n.settle()
			if n.hasSaid(grant) != log.fit {
				t.Errorf("a %v for a log that ends at %d in term %d was granted: %v", request, log.index, log.term, !log.fit)
			}
		}
	}
}

// Raft would panic at the first message, and acknowledge the others.
func TestAMonitorKeepsALogThatContradictsTheLeaders(t *testing.T) {
	later := new(uint64(peersTerm + 1))
	third := new(uint64(3))
	for name, m := range map[string]*raftpb.Message{
		"a commit past its end": {Type: raftpb.MsgHeartbeat.Enum(), Commit: new(uint64(9))},
		"another entry":         {Type: raftpb.MsgApp.Enum(), LogTerm: new(uint64(peersTerm)), Index: new(uint64(2)), Entries: []*raftpb.Entry{{Term: later, Index: third}}},
		"what follows another":  {Type: raftpb.MsgApp.Enum(), LogTerm: later, Index: third},
		"a snapshot of another": {Type: raftpb.MsgSnap.Enum(), Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: later, Index: third}}},
	} {
		n := newNewcomer(t, 2)
		for index := uint64(2); index <= 4; index++ {
			n.replicate(index, new(raftpb.Entry))
		}
		n.tell("m1", raftpb.MsgHeartbeat, &raftpb.Message{Term: new(uint64(peersTerm)), Commit: new(uint64(4))})
		n.settle()
		n.said = nil
		m.Term = later
		n.tell("m3", m.GetType(), m)
		n.run(2 * node.Second)
		n.Receive(gateway, admitCommand)
		refusal := n.env.TakeSent()[0].GetOutcome().GetError()
		if len(n.said) > 0 || !strings.Contains(refusal, "contradicts the leader's") {
			t.Errorf("%s: it said %v, and tells the operator %q", name, n.said, refusal)
		}
	}
}

func TestAPanicInRaftIsNotTakenForAContradiction(t *testing.T) {
	n := newNewcomer(t, 2)
	n.replicate(2, new(raftpb.Entry))
	n.preVoter = "m1"
	n.voter = "m1"
	n.run(node.Second)
	defer func() {
		if recover() == nil {
			t.Error("the monitor runs on, where its warden should restart it")
		}
	}()
	n.tell("m1", raftpb.MsgProp, new(raftpb.Message)) // Raft asserts that a proposal has entries
}

func TestTheVotesOfACopyThatHasBeenSucceededElectNobody(t *testing.T) {
	for _, test := range []struct {
		succeeded       bool
		preVoter, voter string
		elected         bool
	}{
		{succeeded: true, preVoter: "m3", voter: "m3"},
		{succeeded: true, preVoter: "m3", voter: "m1"},
		{succeeded: true, preVoter: "m1", voter: "m3"},
		{succeeded: true, preVoter: "m1", voter: "m1", elected: true},
		{preVoter: "m3", voter: "m3", elected: true},
	} {
		n := newNewcomer(t, 2)
		entry := new(raftpb.Entry)
		if test.succeeded {
			succession := n.encode(&wire.Membership{Succeeded: 3, Generations: []uint32{3: 1}})
			change := &raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), Context: succession}
			entry = &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: n.encode(change)}
		}
		n.replicate(2, entry)
		n.preVoter = test.preVoter
		n.voter = test.voter
		n.run(2 * node.Second)
		if n.hasSaid(raftpb.MsgApp) != test.elected {
			t.Errorf("%+v: it led: %v", test, !test.elected)
		}
	}
}

// All these folders have the same term and vote, so only their logs tell them apart.
func TestAWardenVouchesOnlyForAFolderWithEveryAcknowledgedEntry(t *testing.T) {
	const lastIndex = 4
	for kept := uint64(2); kept <= lastIndex; kept++ {
		n := newNewcomer(t, 2)
		var folder *nodetest.Env
		for index := uint64(2); index <= lastIndex; index++ {
			n.replicate(index, new(raftpb.Entry))
			if index == kept {
				folder = n.env.AfterPowerCut()
			}
		}
		takesPart := func() bool {
			n.tell("m1", raftpb.MsgHeartbeat, &raftpb.Message{Term: new(uint64(peersTerm))})
			n.settle()
			return len(n.said) > 0
		}
		n.peersLast.Index = lastIndex
		n.answering = []string{"m1"}
		n.start(folder)
		if takesPart() != (kept == lastIndex) {
			t.Errorf("with the entries through %d of %d, and one peer's answer, it said %v", kept, lastIndex, n.said)
		}
		n.answering = []string{"m1", "m3"}
		n.run(node.Tenth)
		if !takesPart() {
			t.Errorf("with the entries through %d, both its peers did not admit it", kept)
		}
	}
}

// It cannot know whether the whole cell was switched off for that long, or the clocks have jumped.
func TestANewLeaderTakesNoLongStepThoughEveryMonitorHasRestarted(t *testing.T) {
	const day = 24 * time.Hour
	for _, test := range []struct {
		step          time.Duration
		proven, taken bool
	}{
		{step: day / 2, proven: true, taken: true},
		{step: 2 * day, proven: true},
		{step: 29 * day, proven: true},
		{step: day / 2, taken: true},
		{step: 2 * day},
		{step: 29 * day},
		{step: 31 * day},
	} {
		n := newNewcomer(t, 2)
		before := n.env.Wall()
		n.replicate(2, &raftpb.Entry{Data: n.encode(&wire.Round{Rules: uint32(meta.OldestRules), WallTime: before.UnixNano()})})
		n.env.Clock += test.step
		n.preVoter = "m1"
		n.voter = "m1"
		n.proven = test.proven
		n.run(2 * node.Second)
		last := new(wire.Round)
		for _, m := range n.said {
			for _, entry := range m.Entries {
				n.check(proto.Unmarshal(entry.Data, last))
			}
		}
		stepped := time.Unix(0, last.WallTime).Sub(before)
		if stepped <= 0 || (stepped >= test.step) != test.taken {
			t.Errorf("%+v: the cell's time moved by %v", test, stepped)
		}
	}
}

// Raft cannot take an acknowledgement back within a term, so the term must end before the follower is answered.
func TestALeaderEndsItsTermWhenAFollowerHasLostWhatItAcknowledged(t *testing.T) {
	for _, lost := range []uint64{0, 1, 3} {
		n := newNewcomer(t, 2)
		n.replicate(2, new(raftpb.Entry))
		n.preVoter = "m1"
		n.voter = "m1"
		n.run(node.Second)
		acknowledged := new(wire.Position)
		for _, m := range n.said {
			if m.GetTo() == 1 && m.GetType() == raftpb.MsgApp {
				acknowledged = &wire.Position{Term: m.GetTerm(), Index: max(acknowledged.Index, m.GetIndex()+uint64(len(m.Entries)))}
			}
		}
		var answer *wire.Standing
		n.env.OnSend = func(letter nodetest.Letter) {
			if letter.GetStanding() != nil {
				answer = letter.GetStanding()
			}
		}
		n.said = nil
		inquiry := &wire.Inquiry{Instance: 7, Last: &wire.Position{Term: acknowledged.Term, Index: acknowledged.Index - lost}}
		n.Receive(nodetest.Peer("m1", node.Monitor), &wire.Message{Body: &wire.Message_Inquiry{Inquiry: inquiry}})
		n.run(node.Tenth)
		wentOn := slices.ContainsFunc(n.said, func(m *raftpb.Message) bool { return m.GetTerm() == acknowledged.Term })
		if answer == nil || (answer.Term == acknowledged.Term) != (lost == 0) || wentOn != (lost == 0) {
			t.Errorf("a follower lost %d entries of {%v}; the leader answered {%v}, and went on in its term: %v", lost, acknowledged, answer, wentOn)
		}
	}
}

// A majority that is proven skips the check of the log.
func TestAMonitorStaysProvenOnlyIfItWasAndItsWardenVouches(t *testing.T) {
	checked := &wire.ClockProbe{CheckedRound: 1}
	for name, test := range map[string]struct {
		heard              []*wire.ClockProbe
		rolledBack, proven bool
	}{
		"it was proven":          {heard: []*wire.ClockProbe{checked}, proven: true},
		"it never was":           {},
		"its log was refuted":    {heard: []*wire.ClockProbe{checked, {Refuted: true}}},
		"its disk lost an entry": {heard: []*wire.ClockProbe{checked}, rolledBack: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNewcomer(t, 2)
			probe := func(p *wire.ClockProbe) (proven bool) {
				n.Receive(nodetest.Peer("m1", node.Monitor), &wire.Message{Body: &wire.Message_ClockProbe{ClockProbe: p}})
				return slices.ContainsFunc(n.env.TakeSent(), func(l nodetest.Letter) bool { return l.GetReading().GetProven() })
			}
			n.replicate(2, &raftpb.Entry{Data: n.encode(&wire.Round{Rules: uint32(meta.OldestRules), WallTime: 1})})
			n.tell("m1", raftpb.MsgHeartbeat, &raftpb.Message{Term: new(uint64(peersTerm)), Commit: new(uint64(2))})
			n.replicate(3, new(raftpb.Entry))
			folder := n.env.AfterPowerCut()
			n.replicate(4, new(raftpb.Entry))
			for _, p := range test.heard {
				probe(p)
			}
			if !test.rolledBack {
				folder = n.env.AfterPowerCut()
			}
			n.start(folder)
			if probe(new(wire.ClockProbe)) != test.proven {
				t.Errorf("after its restart, proven is %v", !test.proven)
			}
		})
	}
}

// The instance between had lost its proof with its disk, and ended after a write but before the note of that.
func TestAMonitorInheritsNoProofForALogThatAnotherInstanceWrote(t *testing.T) {
	n := newNewcomer(t, 2)
	probe := func(p *wire.ClockProbe) (proven bool) {
		n.Receive(nodetest.Peer("m1", node.Monitor), &wire.Message{Body: &wire.Message_ClockProbe{ClockProbe: p}})
		return slices.ContainsFunc(n.env.TakeSent(), func(l nodetest.Letter) bool { return l.GetReading().GetProven() })
	}
	n.replicate(2, &raftpb.Entry{Data: n.encode(&wire.Round{Rules: uint32(meta.OldestRules), WallTime: 1})})
	n.tell("m1", raftpb.MsgHeartbeat, &raftpb.Message{Term: new(uint64(peersTerm)), Commit: new(uint64(2))})
	n.replicate(3, new(raftpb.Entry))
	rolledBack := n.env.AfterPowerCut()
	n.replicate(4, &raftpb.Entry{Data: n.encode(&wire.Round{Rules: uint32(meta.OldestRules), WallTime: 2})})
	if !probe(&wire.ClockProbe{CheckedRound: 1}) {
		t.Fatal("it was never proven")
	}

	n.answering = nil
	n.start(rolledBack)
	note := slices.Clone(n.note.bytes)
	n.answering = []string{"m1", "m3"}
	n.run(node.Tenth)
	later := new(uint64(peersTerm + 1))
	n.tell("m1", raftpb.MsgApp, &raftpb.Message{
		Term: later, LogTerm: new(uint64(peersTerm)), Index: new(uint64(3)), Entries: []*raftpb.Entry{{Term: later, Index: new(uint64(4))}},
	})
	n.settle()
	n.note.bytes = note

	n.start(n.env.AfterPowerCut())
	if probe(new(wire.ClockProbe)) {
		t.Error("it is proven, though an unchecked leader has replaced a round that it acknowledged")
	}
}

// The last machine to boot may be heard at any moment between two alarms.
func TestAPowerCutRaisesNoAlarmOfAnEmptyLog(t *testing.T) {
	for delay := range node.Tenth {
		c := newCell(t)
		for _, m := range c.monitors {
			m.env = m.env.AfterPowerCut()
		}
		c.openMonitors()
		c.cutOff = "m3"
		c.run(3*node.Second + delay)
		c.cutOff = ""
		c.run(3 * node.Second)
		all := strings.Join(slices.Compact(slices.Sorted(slices.Values(c.alarms))), "\n")
		if !strings.Contains(all, "waits for") || strings.Contains(all, "empty log") {
			t.Fatalf("the alarms were:\n%s", all)
		}
	}
}

// Half a log looks like one that merely lags, and the absent peer may have the only copy of the rest.
func TestAnOperatorAdmitsAMonitorThatLostItsDiskOnlyOnceItHasCaughtUp(t *testing.T) {
	const lastIndex = 4
	for kept := uint64(2); kept <= lastIndex; kept++ {
		n := newNewcomer(t, lastIndex)
		for index := uint64(2); index <= kept; index++ {
			n.replicate(index, new(raftpb.Entry))
		}
		n.answering = []string{"m3"}
		n.peersLast.Index = 2
		n.note = new(memoryNote)
		n.start(n.env.AfterPowerCut())
		n.run(2 * node.Second)
		n.Receive(gateway, &wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_ADMIT}}})
		n.run(node.Second)
		if n.hasSaid(raftpb.MsgPreVote) != (kept == lastIndex) {
			t.Errorf("with the entries through %d of %d, it said %v", kept, lastIndex, n.said)
		}
	}
}

// A monitor without a leader is sent nothing to write, and elections wait for as long as its disk counts as slow.
func TestAMonitorWithoutALeaderFindsThatItsDiskIsWellAgain(t *testing.T) {
	n := newNewcomer(t, 10) // it may not stand, which would be a write too
	term := new(uint64(peersTerm))
	n.tell("m1", raftpb.MsgApp, &raftpb.Message{Term: term, LogTerm: new(uint64(1)), Index: new(uint64(1)), Entries: []*raftpb.Entry{{Term: term, Index: new(uint64(2))}}})
	var wait node.Ticks
	n.env.OnSend = func(letter nodetest.Letter) {
		if report := letter.GetPing().GetFitness(); report != nil {
			wait = node.Ticks(report.DiskWait)
		}
	}
	for range 2 * node.Second { // the write is not run
		n.Tick()
		n.Flush()
	}
	hung := wait
	n.run(node.Second)
	if hung < node.Second || wait != 0 {
		t.Errorf("it reported a wait of %v while its disk hung, and of %v afterwards", hung.Duration(), wait.Duration())
	}
}
