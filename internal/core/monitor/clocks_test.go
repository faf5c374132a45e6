package monitor_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"

	"google.golang.org/protobuf/proto"
)

const weekend = 60 * time.Hour

func (c *cell) stepClocks(step time.Duration) {
	for _, m := range c.monitors {
		m.env.Clock += step
	}
}

// orders reports whether the cell puts a bundle in a round, or places it. It must otherwise refuse it.
func (c *cell) orders(bundle *wire.Bundle) bool {
	c.t.Helper()
	bundle.Gateway = gateway.ID
	bundle.Cost = 1
	bundle.Count = 1
	c.refusals = nil
	c.tellLeader(&wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Bundles: []*wire.Bundle{bundle}}}})
	ordered := slices.ContainsFunc(c.roundsOf(node.Second), func(r *wire.Round) bool { return r.PlacedReads > 0 || len(r.Writes) > 0 })
	if ordered == (len(c.refusals) > 0) {
		c.t.Fatalf("a bundle was ordered: %v; the refusals are %v", ordered, c.refusals)
	}
	return ordered
}

func (c *cell) saysThatWritesAreRefused() bool {
	return slices.ContainsFunc(c.view.Alarms, func(alarm string) bool { return strings.Contains(alarm, "writes are refused") })
}

// A retention that began at the old time would be short by the step that the operator then accepts.
func TestACellThatWasOffForDaysTakesNoWriteUntilItsClocksAreAccepted(t *testing.T) {
	c := newCell(t)
	c.stepClocks(weekend)
	for range 2 {
		c.cutPower()
		if c.orders(&wire.Bundle{Id: 1}) || !c.saysThatWritesAreRefused() {
			t.Fatalf("a write was dated days ago, or refused without a word; the alarms are %q", c.view.Alarms)
		}
	}
	if !c.orders(&wire.Bundle{Id: 2, Reads: true}) || !c.orders(&wire.Bundle{Id: 3, Urgent: true}) {
		t.Error("a read or a keepalive was refused")
	}

	c.tellLeader(&wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_ACCEPT_CLOCKS}}})
	c.run(node.Second)
	if !c.orders(&wire.Bundle{Id: 4}) || c.saysThatWritesAreRefused() {
		t.Errorf("writes are still refused; the alarms are %q", c.view.Alarms)
	}
}

func TestAWriteThatComesBeforeTheClocksAreReadIsNotDatedDaysAgo(t *testing.T) {
	c := newCell(t)
	c.stepClocks(weekend)
	for _, m := range c.monitors {
		m.env = m.env.AfterPowerCut()
	}
	c.openMonitors()
	for id := range uint64(3 * node.Second) {
		bundle := &wire.Bundle{Gateway: gateway.ID, Id: id + 1, Cost: 1, Count: 1}
		c.broadcast(gateway, &wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Bundles: []*wire.Bundle{bundle}}}})
		c.run(1)
	}
	if writes := c.view.GetCounters().GetWrites(); writes > 0 || !c.saysThatWritesAreRefused() {
		t.Errorf("%d writes were ordered; the alarms are %q", writes, c.view.Alarms)
	}
}

func TestAJumpThatTheCellSawStopsWritesUntilTheClocksAreSetRight(t *testing.T) {
	c := newCell(t)
	c.stepClocks(10 * weekend)
	c.run(node.Second)
	c.cutPower()
	if c.orders(&wire.Bundle{Id: 1}) || !c.saysThatWritesAreRefused() {
		t.Errorf("after a restart, a write was taken, or refused without a word; the alarms are %q", c.view.Alarms)
	}
	// In the second case the clocks have been set right meanwhile.
	for _, step := range []time.Duration{weekend, -10 * weekend} {
		c.stepClocks(step)
		c.cutPower()
		if c.orders(&wire.Bundle{Id: 2}) {
			t.Errorf("after days switched off and a step of %v, a write was taken", step)
		}
	}
	for _, m := range c.monitors {
		m.env.WallStep -= weekend
	}
	c.run(node.Second)
	c.expectWritesDatedBy("m1")
}

// The machine is suspended for a weekend. A retention for a period begins at the time of its round.
func TestAWriteAfterASuspensionIsNotDatedDaysAgo(t *testing.T) {
	c := newCell(t)
	for _, m := range c.monitors {
		m.env.Suspended += weekend
	}
	c.run(node.Second)
	c.expectNoWriteDatedDaysAgo()
}

// Linux's monotonic clock leaves a suspension out. The write is the first thing that the leader sees afterwards.
func TestAWriteThatComesAsTheMachineWakesIsNotDatedDaysAgo(t *testing.T) {
	c := newCell(t)
	for _, m := range c.monitors {
		m.env.Suspended += weekend
	}
	c.expectNoWriteDatedDaysAgo()
	if !c.orders(&wire.Bundle{Id: 2}) {
		t.Error("writes are refused although the step was accepted")
	}
}

// expectNoWriteDatedDaysAgo submits a write, and then accepts the step that is withheld.
func (c *cell) expectNoWriteDatedDaysAgo() {
	c.t.Helper()
	bundle := &wire.Bundle{Gateway: gateway.ID, Id: 1, Cost: 1, Count: 1}
	c.tellLeader(&wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Bundles: []*wire.Bundle{bundle}}}})
	rounds := c.roundsOf(node.Second)

	c.tellLeader(&wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_ACCEPT_CLOCKS}}})
	c.run(node.Second)
	now := c.roundsOf(node.Second)[0].WallTime
	for _, round := range rounds {
		age := time.Duration(now - round.WallTime)
		if len(round.Writes) > 0 && age > time.Minute {
			c.t.Errorf("a retention that began two seconds ago has already run for %v", age)
		}
	}
}

// One monitor is away, and the clock of another stood still while the cell was off.
func TestTwoClocksThatDisagreeAfterAPowerCutDateNoWrite(t *testing.T) {
	c := newCell(t)
	c.cutOff = "m3"
	c.run(5 * node.Second)
	c.monitor("m1").env.WallStep += weekend
	c.monitor("m3").env.WallStep += weekend
	c.cutPower()
	if c.orders(&wire.Bundle{Id: 1}) || !c.saysThatWritesAreRefused() {
		t.Fatalf("a write was dated days ago, or refused without a word; the alarms are %q", c.view.Alarms)
	}
	if !c.orders(&wire.Bundle{Id: 2, Urgent: true}) {
		t.Error("a keepalive was refused")
	}
	c.monitor("m1").env.WallStep -= weekend
	c.run(node.Second)
	if !c.orders(&wire.Bundle{Id: 3}) {
		t.Error("writes are refused although the clocks agree with the cell")
	}
}

// The two that are left have run all along, so they know that the cell was not off.
func TestOneBadClockStopsNoWriteWhenTheLeaderIsLost(t *testing.T) {
	for bad := range 3 {
		c := newCell(t)
		c.monitors[bad].env.WallStep += 10 * weekend
		c.run(node.Second)
		c.cutOff = c.view.Leader
		c.run(3 * node.Second)
		if c.view.Leader == c.cutOff || !c.orders(&wire.Bundle{Id: 1}) {
			t.Errorf("with clock %d ahead, %s takes no write; the alarms are %q", bad, c.view.Leader, c.view.Alarms)
		}
	}
}

func TestTheOnlyTwoClocksRaiseAnAlarmIfTheyDisagree(t *testing.T) {
	c := newCell(t)
	alarmed := func() bool { return strings.Contains(strings.Join(c.view.Alarms, ""), "they disagree") }
	c.monitor(c.view.Leader).env.WallStep -= time.Minute
	c.run(node.Second)
	if alarmed() {
		t.Error("there is an alarm while three clocks answer")
	}
	c.cutOff = c.layout.Monitors[slices.IndexFunc(c.layout.Monitors, func(id string) bool { return id != c.view.Leader })]
	c.run(2 * node.Second)
	if !alarmed() {
		t.Errorf("the alarms are %q", c.view.Alarms)
	}
}

// Virtual machines are paused for a weekend, which their kernels do not count as a suspension.
func TestAWriteAfterATrueStepOfTheClocksIsNotDatedDaysAgo(t *testing.T) {
	c := newCell(t)
	c.stepClocks(weekend)
	c.run(node.Second)
	c.expectNoWriteDatedDaysAgo()
}

// The cell was off for a night, through which the clock of one monitor stood still. Another is away.
func TestAWriteAfterANightBesideAStoppedClockIsNotDatedHoursAgo(t *testing.T) {
	const night = 12 * time.Hour
	c := newCell(t)
	c.cutOff = "m3"
	c.run(5 * node.Second)
	c.monitor("m1").env.WallStep += night
	c.monitor("m3").env.WallStep += night
	c.cutPower()
	taken := c.orders(&wire.Bundle{Id: 1})
	age := c.monitor("m1").env.Wall().Sub(time.Unix(0, c.roundsOf(node.Second)[0].WallTime))
	if taken && age > time.Minute {
		t.Errorf("a retention that began just now has already run for %v", age)
	}
}

func TestAWriteThatComesAsPausedMachinesGoOnIsNotDatedDaysAgo(t *testing.T) {
	c := newCell(t)
	c.stepClocks(weekend)
	c.expectNoWriteDatedDaysAgo()
}

// loseAFollower returns the two monitors that are left, the leader first.
func (c *cell) loseAFollower() [2]string {
	followers := slices.DeleteFunc(slices.Clone(c.layout.Monitors), func(id string) bool { return id == c.view.Leader })
	c.cutOff = followers[0]
	c.run(5 * node.Second)
	return [2]string{c.view.Leader, followers[1]}
}

func (c *cell) nameClock(monitor string) (refusal string) {
	return c.outcomeOf(c.view.Leader, &wire.Command{Kind: wire.Command_FOLLOW_CLOCK, Monitor: monitor}).Error
}

func (c *cell) expectWritesDatedBy(monitor string) {
	c.t.Helper()
	taken := c.orders(&wire.Bundle{Id: 1})
	off := c.monitor(monitor).env.Wall().Sub(time.Unix(0, c.view.WallTime))
	if !taken || off.Abs() > time.Second {
		c.t.Fatalf("a write was taken: %v; the cell is %v behind %s; the alarms are %q", taken, off, monitor, c.view.Alarms)
	}
}

func TestACrawlingClockStopsWritesUntilTheOtherIsNamed(t *testing.T) {
	for which := range 2 {
		c := newCell(t)
		right := c.loseAFollower()[which]
		crawl := func() {
			for range 140 {
				c.monitor(right).env.Clock += time.Second / 2
				c.run(1)
			}
		}
		if c.nameClock(right) == "" {
			t.Fatal("a clock was named while the time was not in doubt")
		}
		crawl()
		if c.orders(&wire.Bundle{Id: 1}) || !strings.Contains(strings.Join(c.view.Alarms, ""), "accept-clocks MONITOR") {
			t.Fatalf("a write was dated 70 s ago, or refused without advice; the alarms are %q", c.view.Alarms)
		}
		if c.nameClock(c.cutOff) == "" || c.nameClock("a1") == "" {
			t.Fatal("a clock that cannot be read was named")
		}
		if refusal := c.nameClock(right); refusal != "" {
			t.Fatal(refusal)
		}
		crawl()
		c.expectWritesDatedBy(right)

		before := c.view.WallTime
		c.monitor(right).env.Clock += time.Hour
		c.run(node.Second)
		if c.orders(&wire.Bundle{Id: 1}) || time.Duration(c.view.WallTime-before) > time.Minute {
			t.Error("the operator's word covered a later step of that clock")
		}
	}
}

func TestAnOperatorCanNameEitherOfTwoClocks(t *testing.T) {
	for ahead := range 2 {
		for right := range 2 {
			c := newCell(t)
			left := c.loseAFollower()
			c.monitor(left[ahead]).env.Clock += weekend
			c.run(node.Second)
			if c.orders(&wire.Bundle{Id: 1}) {
				t.Fatal("a write was taken, though a weekend may have passed")
			}
			if refusal := c.nameClock(left[right]); refusal != "" {
				t.Fatal(refusal)
			}
			c.expectWritesDatedBy(left[right])
		}
	}
}

func TestAClockThatIsSetAheadStopsNoWriteWhileAMonitorIsAway(t *testing.T) {
	for bad := range 2 {
		c := newCell(t)
		left := c.loseAFollower()
		c.monitor(left[bad]).env.WallStep += weekend
		c.expectWritesDatedBy(left[1-bad])
		c.expectWritesDatedBy(left[1-bad])
	}
}

func TestOneWrongClockOfThreeStopsNoWrite(t *testing.T) {
	for bad := range 3 {
		c := newCell(t)
		good := c.layout.Monitors[(bad+1)%3]
		for id := range uint64(2 * node.Second) {
			c.monitors[bad].env.Clock += time.Hour
			c.submitOne(&wire.Bundle{Id: id + 1})
			c.run(1)
		}
		c.expectOrdered(0, uint64(2*node.Second))
		c.cutPower()
		c.expectWritesDatedBy(good)
		c.monitors[bad].env.WallStep -= 100 * weekend
		c.cutPower()
		c.expectWritesDatedBy(good)
	}
}

func TestALeapOfTheWrongClockHidesNoPauseOfTheMachines(t *testing.T) {
	c := newCell(t)
	wrong := c.loseAFollower()[1]
	c.monitor(wrong).env.WallStep += time.Hour
	c.run(node.Tenth)
	c.stepClocks(weekend)
	c.expectNoWriteDatedDaysAgo()
}

func TestALeapOfTheLeadersOwnClockHidesNoPauseOfTheMachines(t *testing.T) {
	c := newCell(t)
	c.monitor(c.view.Leader).env.WallStep += time.Hour
	c.run(node.Tenth)
	c.stepClocks(weekend)
	c.expectNoWriteDatedDaysAgo()
}

// One monitor is away, and the other follower's clock stood still through the first of two pauses.
func TestAShortPauseOfACellThatIsBehindMisdatesNoWrite(t *testing.T) {
	// The most that is promised is 65 s, and the 1.3 s for which a reading counts.
	const pause, promised = 55 * time.Second, 67 * time.Second
	c := newCell(t)
	right := c.monitor(c.loseAFollower()[0]).env
	right.Clock += pause
	c.run(2 * node.Second)
	c.stepClocks(pause)
	sent := right.Wall()
	c.submitOne(&wire.Bundle{Id: 1})
	for _, round := range c.roundsOf(node.Second) {
		age := sent.Sub(time.Unix(0, round.WallTime))
		if len(round.Writes) > 0 && age > promised {
			t.Errorf("a retention that began just now has already run for %v", age)
		}
	}
}

// pauseBesideAStillLeader pauses every machine for two hours, through which all the leader's clocks stand still.
func (c *cell) pauseBesideAStillLeader() (now time.Time) {
	for _, m := range c.monitors {
		if m.env.Self().ID != c.view.Leader {
			m.env.Clock += 2 * time.Hour
			now = m.env.Wall()
		}
	}
	return now
}

func (c *cell) submitAt(gatewayReads time.Time) {
	bundle := &wire.Bundle{Gateway: gateway.ID, Id: 1, Cost: 1, Count: 1}
	submission := &wire.Submission{Bundles: []*wire.Bundle{bundle}, WallTime: gatewayReads.UnixNano()}
	c.tellLeader(&wire.Message{Body: &wire.Message_Submission{Submission: submission}})
}

// expectAWriteDated submits one through a gateway whose clock reads a time, and demands that it is dated near another.
func (c *cell) expectAWriteDated(gatewayReads, now time.Time) {
	c.t.Helper()
	c.submitAt(gatewayReads)
	rounds := c.roundsOf(node.Second)
	at := slices.IndexFunc(rounds, func(r *wire.Round) bool { return len(r.Writes) > 0 })
	if at < 0 {
		c.t.Fatalf("the write was not ordered; the refusals are %v", c.refusals)
	}
	off := now.Sub(time.Unix(0, rounds[at].WallTime))
	if off.Abs() > time.Second {
		c.t.Errorf("a retention that began just now has already run for %v", off)
	}
}

func TestAGatewaysClockShowsAPauseThatTheLeadersHide(t *testing.T) {
	c := newCell(t)
	now := c.pauseBesideAStillLeader()
	c.expectAWriteDated(now, now)
}

// spreadOverMachines gives each monitor a machine of its name, and puts the gateway on one.
func (c *cell) spreadOverMachines(gatewayBeside string) {
	c.layout.MonitorMachines = map[string]string{}
	for _, id := range c.layout.Monitors {
		c.layout.MonitorMachines[id] = id
	}
	processes := &wire.Processes{Processes: []*wire.Process{{Id: gateway.ID, Pid: 1, Machine: gatewayBeside}}}
	c.broadcast(warden, &wire.Message{Body: &wire.Message_Processes{Processes: processes}})
}

// The gateway is on the leader's machine, so the write meets only clocks that stood still.
func TestAPauseThatNoClockOnAWritesWayShowsMisdatesNoWrite(t *testing.T) {
	c := newCell(t)
	c.spreadOverMachines(c.view.Leader)
	now := c.pauseBesideAStillLeader()
	c.expectAWriteDated(c.monitor(c.view.Leader).env.Wall(), now)
}

// The last release's gateway sends no time, so it shows no pause from any machine.
func TestAGatewayThatTellsNoTimeIsNoWitness(t *testing.T) {
	c := newCell(t)
	c.spreadOverMachines("elsewhere")
	c.expectAWriteDated(time.Unix(0, 0), c.pauseBesideAStillLeader())
}

func TestAGatewaysClockThatIsAheadNeitherDatesNorStopsAWrite(t *testing.T) {
	c := newCell(t)
	now := c.monitor(c.view.Leader).env.Wall()
	c.expectAWriteDated(now.Add(weekend), now)
}

func TestAWriteWaitsForNoReadingWhileTheClocksAreSound(t *testing.T) {
	t.Run("on one machine", func(t *testing.T) { newCell(t).expectAWriteProposedAtOnce() })
	t.Run("through another machine's gateway", func(t *testing.T) {
		c := newCell(t)
		c.spreadOverMachines("elsewhere")
		c.expectAWriteProposedAtOnce()
	})
}

func (c *cell) expectAWriteProposedAtOnce() {
	leader := c.monitor(c.view.Leader)
	c.submitAt(leader.env.Wall())
	leader.Flush()
	proposed := slices.ContainsFunc(leader.env.TakeSent(), func(letter nodetest.Letter) bool {
		round := new(wire.Round)
		err := proto.Unmarshal(letter.GetDeliveries().GetPreview().GetRound(), round)
		return err == nil && len(round.Writes) == 1
	})
	if !proposed {
		c.t.Error("the leader did not propose the write at once")
	}
}

func TestANewLeaderCommitsARoundBeforeItsFirstTick(t *testing.T) {
	c := newCell(t)
	inherited := c.seat(0).wanted - 1
	c.cutOff = c.view.Leader
	for ticks := node.Ticks(0); c.view.Leader == c.cutOff; ticks++ {
		if ticks > 2*node.Second {
			t.Fatal("no other monitor took the lead")
		}
		c.run(1)
	}
	// A new link brings the gateway a fresh view.
	c.monitor(c.view.Leader).Link(gateway, true)
	c.step()
	if c.view.Round <= inherited {
		t.Errorf("%s is still at round %d", c.view.Leader, c.view.Round)
	}
}
