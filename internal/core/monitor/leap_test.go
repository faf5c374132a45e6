package monitor_test

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/numbering"
	"ledgerline/internal/core/revocation"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

var admitCommand = &wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_ADMIT}}}

func (c *cell) admit() { c.broadcast(gateway, admitCommand) }

// noteWord leaves some monitors' disks as an admission does.
func (c *cell) noteWord(ids ...string) {
	for _, id := range ids {
		note, err := c.monitor(id).env.Disk().Open("word/taken")
		if err != nil || note.Close() != nil {
			c.t.Fatal(err)
		}
	}
}

// rebootAll cuts the power, and waits until the monitors would take an operator's word.
func (c *cell) rebootAll() {
	for _, m := range c.monitors {
		m.env = m.env.AfterPowerCut()
	}
	c.openMonitors()
	c.run(2 * node.Second)
}

// roundsSaved returns all that m2 has on its disk, from some round on.
func (c *cell) roundsSaved(first uint64) (rounds []*wire.Round) {
	log, err := monitor.ReadLog(c.monitor("m2").env.Disk(), c.layout)
	if err != nil {
		c.t.Fatal(err)
	}
	for _, d := range slices.Concat(log.Committed, log.Accepted) {
		round := new(wire.Round)
		err = proto.Unmarshal(d.Round, round)
		if err != nil {
			c.t.Fatal(err)
		}
		if d.Number >= first {
			rounds = append(rounds, round)
		}
	}
	return rounds
}

// expectOneLeap demands that a round is a leap and that no later one is, and returns its date.
func (c *cell) expectOneLeap(round uint64) time.Time {
	c.t.Helper()
	rounds := c.roundsSaved(round)
	leaps := func(r *wire.Round) bool { return r.LeapAt != 0 }
	if len(rounds) < 2 || !leaps(rounds[0]) || !rounds[0].Control.GetCut() || slices.ContainsFunc(rounds[1:], leaps) {
		c.t.Fatalf("round %d is not the one leap: %v", round, rounds)
	}
	return time.UnixMilli(rounds[0].LeapAt)
}

// lastRound is the last that the seats were sent.
func (c *cell) lastRound() uint64 { return c.seat(0).wanted - 1 }

// waitingForM1 returns a cell whose other monitors have lost their power while m1 was away.
func waitingForM1(t *testing.T) (c *cell, lastRound uint64) {
	c = newCell(t)
	c.cutOff = "m1"
	c.run(5 * node.Second)
	lastRound = c.lastRound()
	c.rebootAll()
	c.run(10 * node.Second)
	if c.view != nil {
		t.Fatalf("%s leads, although both disks may have been rolled back", c.view.Leader)
	}
	return c, lastRound
}

func TestTheFirstRoundAfterAnAdmissionIsALeap(t *testing.T) {
	c, last := waitingForM1(t)
	admittedAt := c.monitor("m2").env.Wall()
	c.admit()
	c.run(node.Second)
	date := c.expectOneLeap(last + 1)
	if date.Before(admittedAt) || date.After(c.monitor("m2").env.Wall()) || c.view.LostBelow == 0 || !c.serves() {
		t.Errorf("after an admission at %v the leap is dated %v, and the view is %v", admittedAt, date, c.view)
	}
}

func TestAPowerCutAfterAnAdmissionDoesNotCancelItsLeap(t *testing.T) {
	c, last := waitingForM1(t)
	for _, e := range c.executors {
		e.head = nil // so the leader proposes nothing
	}
	c.admit()
	c.run(node.Second)
	for _, e := range c.executors {
		e.head = new(wire.Head)
	}
	c.cutOff = ""
	c.rebootAll()
	c.expectOneLeap(last + 1)
}

func TestAWordThatEndsTheWaitForExecutorsLeapsToo(t *testing.T) {
	c := newCell(t)
	last := c.lastRound()
	c.executor("a2").head = nil
	c.executor("b2").head = nil
	c.rebootAll()
	c.admit()
	c.run(node.Second)
	c.expectOneLeap(last + 1)
}

// It was admitted, and then the only peer with the newest log went away.
func TestAWordThatLowersAMonitorsDemandsSkipsTermsToo(t *testing.T) {
	n := newNewcomer(t, 2)
	n.replicate(2, new(raftpb.Entry))
	n.peersLast.Index = 10
	n.note = new(memoryNote)
	n.start(n.env.AfterPowerCut())
	n.answering = []string{"m3"}
	n.peersLast = &wire.Position{Term: peersTerm, Index: 2}
	n.run(2 * node.Second)
	if len(n.said) > 0 {
		t.Fatalf("it stands without the operator's word: %v", n.said)
	}
	n.Receive(gateway, admitCommand)
	n.run(node.Second)
	if len(n.said) == 0 || n.said[0].GetTerm() < peersTerm+200 {
		t.Errorf("it said %v", n.said)
	}
}

func TestNoRestartOrElectionLeapsWithoutAWord(t *testing.T) {
	c := newCell(t)
	last := c.lastRound()
	c.rebootAll()
	rounds := c.roundsSaved(last + 1)
	if len(rounds) == 0 || rounds[0].LeapAt != 0 || c.view.LostBelow != 0 {
		t.Errorf("the rounds are %v", rounds)
	}
}

func TestALeapWaitsUntilTwoClocksAgree(t *testing.T) {
	for _, wrongBy := range []time.Duration{-50 * time.Minute, 50 * time.Minute} {
		for name, mend := range map[string]func(*cell){
			"the clock is set":      func(c *cell) { c.monitor("m3").env.WallStep -= wrongBy },
			"a third clock returns": func(c *cell) { c.cutOff = "" },
			"the right one is named": func(c *cell) {
				c.broadcast(gateway, &wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_FOLLOW_CLOCK, Monitor: "m2"}}})
			},
		} {
			c, last := waitingForM1(t)
			c.monitor("m3").env.WallStep += wrongBy
			c.admit()
			c.run(5 * node.Second)
			if c.serves() || len(c.roundsSaved(last+1)) > 0 || !strings.Contains(strings.Join(c.view.Alarms, ""), "no two monitors' clocks agree") {
				t.Fatalf("with a clock that is wrong by %v the cell does not wait, or does not say why: %v", wrongBy, c.view)
			}
			mend(c)
			c.run(node.Second)
			age := c.monitor("m2").env.Wall().Sub(c.expectOneLeap(last + 1))
			if age < 0 || age > time.Second {
				t.Errorf("%s: the leap beside a clock that was wrong by %v is dated %v ago", name, wrongBy, age)
			}
		}
	}
}

// The recovery itself was dated in 2004.
func TestNoOneClockDatesTheLeapOfARecovery(t *testing.T) {
	for _, wrongBy := range []time.Duration{-50 * time.Minute, 20 * 365 * 24 * time.Hour} {
		for wrong := range 3 {
			c := newCell(t)
			c.recoverOnto(c.monitors...)
			right := c.monitors[(wrong+1)%3].env
			startedAt := right.Wall()
			c.monitors[wrong].env.WallStep += wrongBy
			c.openMonitors()
			c.run(node.Second)
			date := c.expectOneLeap(1)
			if date.Before(startedAt) || date.After(right.Wall()) {
				t.Errorf("with clock %d wrong by %v, a cell that started at %v leapt to %v", wrong, wrongBy, startedAt, date)
			}
		}
	}
}

// An import by a fast clock left the base above the line, so a leap has only the state's age to go by.
func TestASecondRecoveryOfTheSameFoldersLeapsPastTheFirst(t *testing.T) {
	const between = 10 * time.Second
	baseAfter := func(outage time.Duration) uint64 {
		c := newCell(t)
		now := c.monitor("m2").env.Wall()
		c.recoverAsOf(now.UnixNano(), c.monitors...)
		for _, m := range c.monitors {
			m.env.WallStep += outage
		}
		c.openMonitors()
		c.run(node.Second)
		date := c.expectOneLeap(1)
		globals := binary.AppendUvarint(nil, numbering.LineAt(now.AddDate(0, 1, 0)))
		base, _ := binary.Uvarint(numbering.Leap(globals, time.Unix(0, c.roundsSaved(1)[0].WallTime), date))
		return base
	}
	first, second := baseAfter(between), baseAfter(2*between)
	drawn := uint64(between.Seconds()) * 120_000
	if second < first+drawn {
		t.Errorf("the first recovery can have drawn %d to %d, and the second begins at %d", first, first+drawn, second)
	}
}

// An import by a clock that was a month fast left the base above the line.
func TestLostBelowCoversWritesThatWereAboveTheLine(t *testing.T) {
	c := newCell(t)
	now := c.monitor("m2").env.Wall()
	lostVersion := numbering.LineAt(now.AddDate(0, 1, 0)) + 1
	c.recoverAsOf(now.UnixNano(), c.monitors...)
	c.openMonitors()
	c.run(node.Second)
	c.expectOneLeap(1)
	if c.view.LostBelow <= lostVersion {
		t.Errorf("the lost version %d is not below lost_below, %d", lostVersion, c.view.LostBelow)
	}
}

// "collect" removes only the blobs of eras that the cell knows, and a lost write may point at any from before the leap.
func TestAnAdmissionForgetsEveryEarlierEra(t *testing.T) {
	c, _ := waitingForM1(t)
	eras := func() []*wire.Era {
		log, err := monitor.ReadLog(c.monitor("m2").env.Disk(), c.layout)
		if err != nil {
			t.Fatal(err)
		}
		return log.State.Eras
	}
	before := eras()
	c.admit()
	c.run(node.Second)
	after := eras()
	if len(before) == 0 || len(after) == 0 {
		t.Fatalf("the eras went from %v to %v", before, after)
	}
	for _, old := range before {
		if slices.ContainsFunc(after, func(r *wire.Era) bool { return r.Id == old.Id }) {
			t.Errorf("the cell still claims %v, of which it may have lost rounds", old)
		}
	}
}

func TestARecoveredCellMakesNoRoundWhileALostCacheLeaseCanLast(t *testing.T) {
	c := newCell(t)
	c.recoverOnto(c.monitors...)
	startedAt := c.monitor("m2").env.Wall()
	c.openMonitors()
	for len(c.roundsSaved(1)) == 0 {
		c.run(1)
	}
	if waited := c.monitor("m2").env.Wall().Sub(startedAt); waited <= meta.MaxCacheMillis*time.Millisecond {
		t.Errorf("its first round came after %v", waited)
	}
}

// A stale log may end so near the term that the other monitor skipped to that its leader sees no gap.
func TestALeaderThatIsElectedOnAnothersWordLeapsWithoutAGapInTheTerms(t *testing.T) {
	c := newCell(t)
	last := c.lastRound()
	c.noteWord("m2", "m3")
	c.rebootAll()
	c.expectOneLeap(last + 1)
	c.rebootAll()
	c.expectOneLeap(last + 1)
}

func TestViewsNameALeapUntilAGatewayHasMendedTheForwards(t *testing.T) {
	c, last := waitingForM1(t)
	c.admit()
	c.run(node.Second)
	leaptAt := c.expectOneLeap(last + 1).UnixMilli()
	for _, mended := range []int64{leaptAt - 1, leaptAt} {
		if c.view.UnmendedLeap != leaptAt {
			t.Fatalf("the view names the leap of %d, want %d", c.view.UnmendedLeap, leaptAt)
		}
		note := &wire.Command{Kind: wire.Command_REVOKE, Serial: revocation.ForwardsMended(c.layout.Name, mended)}
		c.tellLeader(&wire.Message{Body: &wire.Message_Command{Command: note}})
		c.run(node.Second)
	}
	if c.view.UnmendedLeap != 0 {
		t.Error("the view still names the leap")
	}
}
