package logcheck

import (
	"strings"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const nonce = 7

// log keeps rounds 90 to 100, each with its number as its hash.
type log struct{}

func (log) LastRound() uint64 { return 100 }

func (log) HashOf(round uint64) []byte {
	if round < 90 {
		return nil
	}
	return wire.Number(round)
}

func (log) Signed(head *wire.Head) bool { return head.Signature != nil }

func (log) Replaces(*wire.Head) bool { return false }

var (
	current = &wire.Head{Nonce: nonce, Round: 100, Hash: wire.Number(100)}
	behind  = &wire.Head{Nonce: nonce, Round: 95, Hash: wire.Number(95)}
	old     = &wire.Head{Nonce: nonce, Round: 5, Hash: wire.Number(5)}
	ahead   = &wire.Head{Nonce: nonce, Round: 101, Hash: wire.Number(101)}
	forked  = &wire.Head{Nonce: nonce, Round: 95, Hash: wire.Number(0)}
	signed  = &wire.Head{Nonce: nonce, Round: 101, Hash: wire.Number(101), Signature: []byte("m2")}
	earlier = &wire.Head{Nonce: nonce - 1, Round: 100, Hash: wire.Number(100)}

	seats = []*wire.Seat{{Executor: "a1"}, {Executor: "b1"}, {Executor: "c1"}}
)

func newCheck() *Check {
	cell := &node.Cell{Monitors: []string{"m1", "m2", "m3"}, MonitorMachines: map[string]string{"m1": "x"}}
	machines := strings.Fields("x y z z x y")
	for i, id := range strings.Fields("a1 b1 c1 a2 b2 c2") {
		cell.Executors = append(cell.Executors, node.Member{ID: id, Variant: id[:1], Machine: machines[i]})
	}
	return New(cell, "m1", nonce)
}

func hear(c *Check, executors string, head *wire.Head) {
	c.Request()
	for _, id := range strings.Fields(executors) {
		c.HearExecutor(id, head, log{})
	}
}

const never = 100 * node.Second

func ticksToPass(c *Check) (ticks node.Ticks) {
	for ; ticks < never && !c.Passed(); ticks++ {
		c.Tick(seats)
	}
	return ticks
}

func TestHowLongALeaderWaits(t *testing.T) {
	type heads = map[string]*wire.Head
	for name, c := range map[string]struct {
		heads heads
		want  node.Ticks
	}{
		"all confirm":                                  {heads{"a1 b1": current, "c1 a2": behind, "b2 c2": old}, 0},
		"one variant is silent":                        {heads{"a1 a2 b1 b2": current}, 0},
		"one variant claims more":                      {heads{"a1 a2 b1 b2": current, "c1 c2": ahead}, 0},
		"a machine is away":                            {heads{"a1 b1 b2 c2": current}, seatsTicks},
		"a machine is away, beside a liar":             {heads{"a1 a2 c2": current, "b1 b2": ahead}, anyTicks},
		"two machines are away":                        {heads{"a1 b2": current}, never},
		"three variants are silent, on three machines": {heads{"a1 b1 c1": current}, never},
		"only one variant answers":                     {heads{"a1 a2": current}, never},
		"the answers are to another":                   {heads{"a1 b1 c1 a2 b2 c2": earlier}, never},
		"two variants are ahead":                       {heads{"a1 b1": ahead, "c1 a2 b2 c2": current}, never},
		"one executor has a signed round":              {heads{"a1": signed, "b1 c1 a2 b2 c2": current}, never},
		"two standbys are on a fork":                   {heads{"a1 b1 c1 c2": current, "a2 b2": forked}, never},
	} {
		check := newCheck()
		for executors, head := range c.heads {
			hear(check, executors, head)
		}
		got := ticksToPass(check)
		if got != c.want {
			t.Errorf("%s: the leader waited %v; want %v", name, got.Duration(), c.want.Duration())
		}
	}
}

func TestOnlyAProvenMajoritySparesTheWait(t *testing.T) {
	check := newCheck()
	check.HearMonitor("m1", true)
	check.HearMonitor("m1", true)
	check.HearMonitor("m2", false)
	if check.Passed() {
		t.Fatal("one proven monitor was enough")
	}
	check.HearMonitor("m3", true)
	if !check.Passed() {
		t.Fatal("two proven monitors were not enough")
	}
}

func TestALogThatHasPassedCanStillBeRefuted(t *testing.T) {
	check := newCheck()
	hear(check, "a1 b1 c1 a2 b2 c2", current)
	hear(check, "a1 a2", forked)
	if !check.Passed() {
		t.Fatal("one variant stopped the cell")
	}
	hear(check, "b2", forked)
	if ticksToPass(check) != never || !strings.Contains(check.Alarm(100), "a1, a2, b2") {
		t.Fatalf("two variants did not stop the cell; the alarm is %q", check.Alarm(100))
	}
}

// The only executor that showed the word to be false then loses its disk.
func TestAnAdmissionThatWasRefutedEndsNoWait(t *testing.T) {
	check := newCheck()
	check.Vouch()
	hear(check, "b1 c1", current)
	hear(check, "a1", signed)
	hear(check, "a1", old)
	if ticksToPass(check) != never {
		t.Error("a log that was shown to be stale passed without the silent executors")
	}
}

func TestAMonitorIsProvenOnceItHasCaughtUpWithACheckedLog(t *testing.T) {
	var proof Proof
	for i, step := range []struct {
		probe   *wire.ClockProbe
		applied uint64
		want    bool
	}{
		{&wire.ClockProbe{}, 500, false},
		{&wire.ClockProbe{CheckedRound: 600}, 599, false},
		{&wire.ClockProbe{CheckedRound: 700}, 600, true},
		{&wire.ClockProbe{}, 600, true},
		{&wire.ClockProbe{Refuted: true}, 700, false},
		{&wire.ClockProbe{}, 700, false},
	} {
		proof.Hear(step.probe, step.applied)
		if proof.Proven() != step.want {
			t.Fatalf("at step %d, proven is %v", i, proof.Proven())
		}
	}
}

func TestALeaderDoesWithoutItsOwnMachinesExecutorsOnlyIfTheyCannotStart(t *testing.T) {
	for failing, want := range map[bool]node.Ticks{false: never, true: anyTicks} {
		check := newCheck()
		hear(check, "b1 c1 a2 c2", current)
		check.NoteFailing("a1", failing)
		check.NoteFailing("b2", failing)
		if got := ticksToPass(check); got != want {
			t.Errorf("failing is %v: the leader waited %v; want %v", failing, got.Duration(), want.Duration())
		}
	}
}

// Every seat may be among them, and no leader elsewhere would take that machine for dead.
func TestACellOnOneMachineWaitsForTwoVariantsThatCannotStart(t *testing.T) {
	for _, machine := range []string{"", "x"} {
		cell := newCheck().cell
		for _, id := range cell.Monitors {
			cell.MonitorMachines[id] = machine
		}
		for i := range cell.Executors {
			cell.Executors[i].Machine = machine
		}
		check := New(cell, "m1", nonce)
		hear(check, "c1 a2 b2 c2", behind)
		check.NoteFailing("a1", true)
		check.NoteFailing("b1", true)
		if got := ticksToPass(check); got != never {
			t.Errorf("on machine %q the leader went on after %v", machine, got.Duration())
		} else if !check.Waive() {
			t.Errorf("on machine %q an operator cannot end the wait", machine)
		}
	}
}
