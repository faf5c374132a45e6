package monitor_test

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
)

// serves submits a renewal, and reports whether it is in a round that a seat is soon given.
func (c *cell) serves() bool {
	c.t.Helper()
	seat := c.seat(0)
	bundle := &wire.Bundle{Gateway: gateway.ID, Id: 1, Urgent: true, Calls: []byte("a renewal")}
	served := false
	leader := c.monitor(c.view.Leader).env
	leader.OnSend = func(letter nodetest.Letter) {
		preview := letter.GetDeliveries().GetPreview()
		served = served || letter.To == seat.env.Self().ID && bytes.Contains(preview.GetRound(), bundle.Calls)
	}
	c.refusals = nil
	c.tellLeader(&wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Bundles: []*wire.Bundle{bundle}}}})
	c.run(6 * node.Tenth)
	leader.OnSend = nil
	if served == (len(c.refusals) > 0) {
		c.t.Fatalf("the bundle was served: %v, and the refusals are %v", served, c.refusals)
	}
	return served
}

func TestALogThatIsNotYetCheckedGivesNoRound(t *testing.T) {
	c := newCell(t)
	seat := c.seat(0)
	for _, e := range c.executors {
		e.head = nil
	}
	for _, m := range c.monitors {
		m.env = m.env.AfterPowerCut()
	}
	c.openMonitors()
	seat.subscribe(seat.wanted - 3)
	for ticks := node.Ticks(0); c.view == nil; ticks++ {
		if ticks > 3*node.Second {
			t.Fatal("no leader was elected")
		}
		c.run(1)
	}
	last := c.view.Round
	served := c.serves()
	c.run(3 * node.Second)
	if served || c.view.Round != last || len(seat.received) > 0 {
		t.Fatalf("the bundle was served: %v; the log went from round %d to %d; a seat was sent %d rounds", served, last, c.view.Round, len(seat.received))
	}

	for _, e := range c.executors {
		e.head = new(wire.Head)
	}
	c.run(node.Second)
	if !c.serves() {
		t.Error("the cell does not serve once the executors have confirmed its log")
	}
}

func TestOneExecutorRefutesALogOnlyWithAMonitorsSignatureOnItsHead(t *testing.T) {
	const round = 1 << 20
	hash := bytes.Repeat([]byte{1}, sha256.Size)
	sign := func(signer string, round uint64, hash []byte) []byte {
		return wire.SignRound(nodetest.New(t, nodetest.Peer(signer, node.Monitor)).Sign, 0, round, hash)
	}
	for name, test := range map[string]struct {
		signature []byte
		refutes   bool
	}{
		"none":                        {},
		"its own":                     {signature: sign("a1", round, hash)},
		"a gateway's":                 {signature: sign(gateway.ID, round, hash)},
		"a stranger's":                {signature: sign("m4", round, hash)},
		"a monitor's on another hash": {signature: sign("m1", round, make([]byte, sha256.Size))},
		"a monitor's on round 1":      {signature: sign("m1", 1, hash)},
		"that of m1":                  {signature: sign("m1", round, hash), refutes: true},
		"that of m2":                  {signature: sign("m2", round, hash), refutes: true},
		"that of m3":                  {signature: sign("m3", round, hash), refutes: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t)
			c.executor("a1").head = &wire.Head{Round: round, Hash: hash, Signature: test.signature}
			c.run(node.Tenth)
			if c.serves() == test.refutes {
				t.Errorf("the cell serves: %v", test.refutes)
			}
		})
	}
}

func TestNothingIsServedWhileTwoVariantsContradictLeaseTime(t *testing.T) {
	for _, seats := range [][]int{{0, 1}, {0, 2}, {1, 2}} {
		c := newCell(t)
		leaseTimeMoves := func() bool {
			rounds := c.roundsOf(node.Second)
			return rounds[len(rounds)-1].LeaseTime > rounds[0].LeaseTime
		}
		for _, i := range seats {
			c.seat(i).reports = &wire.Reports{Timers: []uint64{1, 1 << 40}}
		}
		c.run(node.Tenth)
		if c.serves() || leaseTimeMoves() {
			t.Errorf("the cell goes on while the seats %v report early timers", seats)
		}
		for _, i := range seats {
			c.seat(i).reports = new(wire.Reports)
		}
		c.run(3 * node.Second)
		if !c.serves() || !leaseTimeMoves() || len(c.history.GetEjections()) > 0 {
			t.Errorf("the cell is not as it was once the seats %v stop; it ejected %v", seats, c.history.GetEjections())
		}
	}
}

// Two disks may have been rolled back, and those who are silent may hold the rounds that they lost.
func TestALeaderWaitsForSilentWitnessesUntilAnOperatorsWord(t *testing.T) {
	for _, silent := range [][]string{{"a1", "b1"}, {"a2", "b2"}} {
		c := newCell(t)
		for _, id := range silent {
			c.executor(id).head = nil
		}
		for _, m := range c.monitors {
			m.env = m.env.AfterPowerCut()
		}
		c.openMonitors()
		c.run(15 * node.Second)
		if c.serves() || !strings.Contains(strings.Join(c.view.Alarms, ""), "`ledgerline admit`") {
			t.Fatalf("the cell does not wait for %v, or does not say so: %q", silent, c.view.Alarms)
		}
		c.tellLeader(&wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_ADMIT}}})
		c.run(node.Second)
		if !c.serves() {
			t.Errorf("the cell does not go on without %v", silent)
		}
	}
}

// On one machine no silence of two variants is explained. The word that admitted the monitors already says more than the check asks for.
func TestOneAdmissionIsEnoughForAbsentMonitorsAndExecutors(t *testing.T) {
	c := newCell(t)
	c.executor("a2").head = nil
	c.executor("b2").head = nil
	for _, m := range c.monitors {
		m.env = m.env.AfterPowerCut()
	}
	c.cutOff = "m1"
	c.openMonitors()
	c.run(2 * node.Second)
	for _, id := range []string{"m2", "m3"} {
		c.monitor(id).Receive(gateway, &wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_ADMIT}}})
	}
	c.run(12 * node.Second)
	if !c.serves() {
		t.Errorf("the cell does not serve after the operator's word: %q", c.view.Alarms)
	}
}

// The monitor that waits has the shorter log, so the other leads.
func TestAnAdmissionAlsoCountsForAMonitorThatDidNotNeedIt(t *testing.T) {
	c := newCell(t)
	c.executor("a2").head = nil
	c.executor("b2").head = nil
	earlier := map[*monitorNode]*nodetest.Env{}
	for _, m := range c.monitors {
		earlier[m] = m.env.AfterPowerCut()
		m.env = m.env.AfterPowerCut()
	}
	c.openMonitors()
	c.run(2 * node.Second)
	c.cutOff = c.view.Leader
	others := slices.DeleteFunc(slices.Clone(c.monitors), func(m *monitorNode) bool { return m == c.monitor(c.cutOff) })
	lagging := others[0]
	lagging.env = earlier[lagging]
	var err error
	lagging.Actor, err = monitor.New(lagging.env, c.layout, nil)
	if err != nil {
		t.Fatal(err)
	}
	c.run(2 * node.Second)
	for _, m := range others {
		m.Receive(gateway, &wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_ADMIT}}})
	}
	c.run(12 * node.Second)
	if !c.serves() {
		t.Errorf("%s does not serve after the operator's word: %q", c.view.Leader, c.view.Alarms)
	}
}

// Elections fail for a while, so there is no leader, and yet no monitor waits for another.
func TestAnAdmissionThatEveryMonitorRefusedEndsNoWait(t *testing.T) {
	servesAfter := func(election func(*cell)) bool {
		c := newCell(t)
		c.executor("a2").head = nil
		c.executor("b2").head = nil
		for _, m := range c.monitors {
			m.env = m.env.AfterPowerCut()
		}
		c.openMonitors()
		c.run(2 * node.Second)
		c.runWithoutRaft(4 * node.Second)
		election(c)
		c.run(15 * node.Second)
		return c.serves()
	}
	if servesAfter(func(*cell) {}) {
		t.Fatal("the cell does not wait for its witnesses in the first place")
	}
	if servesAfter((*cell).admitInVain) {
		t.Error("the cell serves without its witnesses, on a word that every monitor refused")
	}
}

// runWithoutRaft loses Raft's messages, and delivers the monitors' others.
func (c *cell) runWithoutRaft(ticks node.Ticks) {
	for range ticks {
		for _, m := range c.monitors {
			m.env.Clock += node.Tick
			m.Tick()
			m.Flush()
			for m.env.RunJob() {
				m.Flush()
			}
			for _, letter := range m.env.TakeSent() {
				if letter.GetRaft() == nil {
					c.deliver(m.env.Self(), letter)
				}
			}
		}
	}
}

func (c *cell) admitInVain() {
	for _, m := range c.monitors {
		refusal := ""
		m.env.OnSend = func(letter nodetest.Letter) { refusal += letter.GetOutcome().GetError() }
		m.Receive(gateway, &wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_ADMIT}}})
		m.env.OnSend = nil
		if refusal == "" {
			c.t.Fatalf("%s took the word", m.env.Self().ID)
		}
		c.t.Log(refusal)
	}
}
