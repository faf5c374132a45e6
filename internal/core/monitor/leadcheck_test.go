package monitor_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
)

// leaderSends gives the leader a message, and returns what it sends at once. None of that is delivered.
func (c *cell) leaderSends(from *node.Peer, m *wire.Message) []nodetest.Letter {
	leader := c.monitor(c.view.Leader)
	leader.Receive(from, m)
	leader.Flush()
	return leader.env.TakeSent()
}

// checkAfter submits a bundle, and returns the first check of the lead that follows.
func (c *cell) checkAfter(bundle *wire.Bundle) nodetest.Letter {
	c.t.Helper()
	bundle.Gateway = gateway.ID
	sent := c.leaderSends(gateway, &wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Bundles: []*wire.Bundle{bundle}}}})
	i := slices.IndexFunc(sent, func(letter nodetest.Letter) bool { return letter.GetLeadCheck() != nil })
	if i < 0 || confirmed(sent) != nil {
		c.t.Fatalf("the leader sent %v", sent)
	}
	return sent[i]
}

// answerTo returns a follower's answer to a check, or nil.
func (c *cell) answerTo(check nodetest.Letter) *wire.Message {
	follower := c.monitor(check.To)
	follower.Receive(c.monitor(c.view.Leader).env.Self(), check.Message)
	for _, letter := range follower.env.TakeSent() {
		if letter.GetLeadAnswer() != nil {
			return letter.Message
		}
	}
	return nil
}

// complete has a check answered, and returns what the leader then sends.
func (c *cell) complete(check nodetest.Letter) []nodetest.Letter {
	return c.leaderSends(c.monitor(check.To).env.Self(), c.answerTo(check))
}

func confirmed(sent []nodetest.Letter) (bundles []uint64) {
	for _, letter := range sent {
		bundles = append(bundles, letter.GetConfirmation().GetBundles()...)
	}
	return bundles
}

func readBundle(id uint64) *wire.Bundle {
	return &wire.Bundle{Id: id, Reads: true, Count: 1, Cost: 1, Calls: []byte("a read"), Digest: []byte("its digest")}
}

func TestAReadIsConfirmedOnlyByACheckThatFollowsIt(t *testing.T) {
	c := newCell(t)
	first := c.checkAfter(readBundle(1))
	second := c.checkAfter(readBundle(2))
	if got := confirmed(c.complete(first)); !slices.Equal(got, []uint64{1}) {
		t.Errorf("the first check confirmed %v", got)
	}
	if got := confirmed(c.complete(second)); !slices.Equal(got, []uint64{2}) {
		t.Errorf("the second check confirmed %v", got)
	}
	c.run(node.Tenth)
	if c.view.Counters.Reads != 2 {
		t.Errorf("the cell has counted %d reads", c.view.Counters.Reads)
	}
}

func TestACheckThatIsLostIsRepeated(t *testing.T) {
	c := newCell(t)
	c.checkAfter(readBundle(1))
	var sent []nodetest.Letter
	c.monitor(c.view.Leader).env.OnSend = func(letter nodetest.Letter) { sent = append(sent, letter) }
	c.run(1)
	if got := confirmed(sent); !slices.Equal(got, []uint64{1}) {
		t.Errorf("a tick later it has confirmed %v", got)
	}
}

func TestOnlyAnAdmittedFollowerOfTheSameTermAnswersACheck(t *testing.T) {
	c := newCell(t)
	check := c.checkAfter(readBundle(1))
	check.GetLeadCheck().Term--
	if answer := c.answerTo(check); answer != nil {
		t.Errorf("a check of an earlier term was answered: %v", answer)
	}
	check.GetLeadCheck().Term++
	follower := c.monitor(check.To)
	follower.env = follower.env.AfterPowerCut()
	var err error
	follower.Actor, err = monitor.New(follower.env, c.layout, nil)
	if err != nil {
		t.Fatal(err)
	}
	if answer := c.answerTo(check); answer != nil {
		t.Errorf("a monitor that may have forgotten a later term answered: %v", answer)
	}
}

func TestACopyOfAMonitorThatTheLogDoesNotNameConfirmsNothing(t *testing.T) {
	c := newCell(t)
	check := c.checkAfter(readBundle(1))
	successor := *c.monitor(check.To).env.Self()
	successor.Incarnation += incarnation.Generation
	if got := confirmed(c.leaderSends(&successor, c.answerTo(check))); got != nil {
		t.Errorf("it confirmed %v", got)
	}
}

// No tick passes, so the clocks are not probed.
func TestAWriteIsDatedByTheAnswerToACheckThatFollowsIt(t *testing.T) {
	for name, test := range map[string]struct {
		change func(c *cell, earlier, own *nodetest.Letter)
		dated  bool
	}{
		"it is":                       {change: func(*cell, *nodetest.Letter, *nodetest.Letter) {}, dated: true},
		"but not by an earlier check": {change: func(_ *cell, earlier, own *nodetest.Letter) { *own = *earlier }},
		"nor from the same machine": {change: func(c *cell, _, own *nodetest.Letter) {
			c.layout.MonitorMachines[own.To] = c.view.Leader
		}},
		"nor if that shows a pause": {change: func(c *cell, _, own *nodetest.Letter) { c.monitor(own.To).env.Clock += time.Hour }},
	} {
		c := newCell(t)
		c.layout.MonitorMachines = map[string]string{"m1": "m1", "m2": "m2", "m3": "m3"}
		write := &wire.Bundle{Id: 2, Calls: []byte("a write")}
		earlier := c.checkAfter(readBundle(1))
		own := c.checkAfter(write)
		test.change(c, &earlier, &own)
		proposes := func(letter nodetest.Letter) bool {
			return bytes.Contains(letter.GetDeliveries().GetPreview().GetRound(), write.Calls)
		}
		if dated := slices.ContainsFunc(c.complete(own), proposes); dated != test.dated {
			t.Errorf("%s: the write was proposed: %v", name, dated)
		}
	}
}

func TestNoReplyIsAskedForAgainBeforeItMustHaveBeenSent(t *testing.T) {
	c := newCell(t)
	seat := c.seat(0)
	seat.dawdles = true
	voted := seat.received[len(seat.received)-1-seat.unvoted].Number
	omission := &wire.Omission{Executor: seat.env.Self().ID, Epoch: seat.epoch, Delivered: voted - 2, Due: voted}
	receipt := &wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Receipt: &wire.Receipt{Omissions: []*wire.Omission{omission}}}}}
	c.leaderSends(gateway, receipt)
	var last uint64
	for _, letter := range c.leaderSends(gateway, receipt) {
		last = max(last, letter.GetDeliveries().GetResend().GetLastRound())
	}
	if last != voted-1 {
		t.Errorf("a seat that has voted on round %d is asked for its replies through %d", voted, last)
	}
}

func TestAReadPrecedesARoundOnlyIfItCameBeforeTheCommit(t *testing.T) {
	c := newCell(t)
	seat, leader := c.seat(0), c.monitor(c.view.Leader)
	placedAfter := map[uint64]uint64{}
	leader.env.OnSend = func(letter nodetest.Letter) {
		for _, placed := range letter.GetDeliveries().GetPlacements() {
			placedAfter[placed.Bundle.Id] = placed.Round
		}
	}
	read := func(id uint64) {
		bundle := readBundle(id)
		bundle.Gateway = gateway.ID
		c.tellLeader(&wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Bundles: []*wire.Bundle{bundle}}}})
		leader.Flush()
	}
	c.disksStalled = true
	c.run(node.Tenth)
	before := seat.wanted - 1
	read(1)
	leader.env.Clock += time.Microsecond
	read(2)
	if len(placedAfter) != 1 {
		t.Fatalf("the second read does not wait for its gap: %v", placedAfter)
	}

	c.disksStalled = false
	for busy := true; busy; {
		busy = c.step()
	}
	committed := seat.wanted - 1
	read(3)
	c.run(1)
	if committed == before || placedAfter[2] != before || placedAfter[3] < committed {
		t.Errorf("the commit went from round %d to %d, and the reads follow %v", before, committed, placedAfter)
	}
}
