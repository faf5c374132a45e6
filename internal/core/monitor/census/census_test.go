package census

import (
	"testing"
	"time"

	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

func TestTheLinkOfAFormerCopyDoesNotCountForANodeThatHasMoved(t *testing.T) {
	const moved = incarnation.Generation + 1
	c := New()
	expect := func(when string, want bool) {
		if c.Of("g").IsLinkedInPlace() != want {
			t.Errorf("%s it counts as linked: %v", when, !want)
		}
	}
	c.Link(&node.Peer{ID: "g", Incarnation: 1}, true)
	expect("before any warden's report", true)
	c.Watch(&wire.Processes{Processes: []*wire.Process{{Id: "g", Machine: "new", Incarnation: moved}}})
	expect("while its new copy starts", false)
	c.Link(&node.Peer{ID: "g", Incarnation: moved}, true)
	expect("with the new copy's link", true)
}

func TestAMachinesDelayIsWhatItsWardenOftenAddsToItsQuickest(t *testing.T) {
	const every, ms = 100 * time.Millisecond, time.Millisecond
	for name, test := range map[string]struct {
		took func(report int) time.Duration
		want time.Duration
	}{
		"far away":                {func(int) time.Duration { return 150 * ms }, 0},
		"a slower clock":          {func(i int) time.Duration { return time.Duration(i) * every / 5000 }, 0},
		"a clock that is 1% slow": {func(i int) time.Duration { return time.Duration(i) * every / 100 }, 0},
		"a pause with its clock":  {func(i int) time.Duration { return time.Duration(i/990) * time.Second }, 0},
		"one pause":               {func(i int) time.Duration { return time.Duration(i/998) * 300 * ms }, 0},
		"stutters":                {func(i int) time.Duration { return time.Duration(i%3/2) * 40 * ms }, 40 * ms},
	} {
		c := New()
		for i := range 1000 {
			report := &wire.Processes{AskedAt: int64(time.Duration(i) * every), Processes: []*wire.Process{{Id: "e1"}}}
			c.Watch(report)
			c.Time("w1", report, time.Hour+time.Duration(i)*every+test.took(i))
		}
		if got := c.MachineDelay("e1"); (got - test.want).Abs() > ms {
			t.Errorf("%s: the delay is %v, want %v", name, got, test.want)
		}
	}
}

func TestAWardenThatRestartsIsTimedAfresh(t *testing.T) {
	c := New()
	for life := range time.Duration(2) {
		c.Link(&node.Peer{ID: "w1"}, true)
		for i := range time.Duration(2 * timedReports) {
			report := &wire.Processes{AskedAt: int64(i * time.Second), Processes: []*wire.Process{{Id: "e1"}}}
			c.Watch(report)
			c.Time("w1", report, life*time.Hour+i*time.Second)
		}
	}
	if delay := c.MachineDelay("e1"); delay != 0 {
		t.Errorf("the delay is %v", delay)
	}
}

func TestASilentWardenMakesNoMachineSlowWhoseNodesSpeak(t *testing.T) {
	c := New()
	executor := &node.Peer{ID: "e1"}
	c.Link(executor, true)
	c.Watch(&wire.Processes{Processes: []*wire.Process{{Id: "e1"}}})
	for range 2 * heardTicks {
		c.Tick()
	}
	if c.MachineDelay("e1") == 0 {
		t.Error("a silent machine is punctual")
	}
	c.Hear(executor, new(wire.Status))
	if delay := c.MachineDelay("e1"); delay != 0 {
		t.Errorf("the delay is %v", delay)
	}
}

// The reports that are due during a pause of the monitor, or of their link, all arrive at its end.
func TestReportsThatQueueBehindOnePauseShowNoDelay(t *testing.T) {
	const every, begins = 91 * time.Millisecond, 10 * time.Second
	gaps := []time.Duration{every, every / 3, every - every/3} // a warden also reports when a process starts or ends
	for pause := time.Duration(0); pause < 2*time.Second; pause += 50 * time.Millisecond {
		c := New()
		for i, due := 0, time.Duration(0); due < 2*begins; i, due = i+1, due+gaps[i%len(gaps)] {
			report := &wire.Processes{AskedAt: int64(due), Processes: []*wire.Process{{Id: "e1"}}}
			arrives := due
			if due >= begins {
				arrives = max(due, begins+pause)
			}
			c.Watch(report)
			c.Time("w1", report, arrives)
			if delay := c.MachineDelay("e1"); delay != 0 {
				t.Fatalf("after a pause of %v the delay is %v", pause, delay)
			}
		}
	}
}
