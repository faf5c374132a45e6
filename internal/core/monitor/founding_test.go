package monitor_test

import (
	"strings"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
)

func TestACellHasNoRoundUntilMostWardensHaveNotedItsBeginning(t *testing.T) {
	c := newCell(t)
	c.layout.NotesFounding = true
	for _, m := range c.monitors {
		m.env = nodetest.New(t, m.env.Self())
	}
	for _, e := range c.executors {
		e.subscribe(0)
	}
	c.openMonitors()
	report := func(noted int) {
		processes := new(wire.Processes)
		for i, id := range c.layout.Monitors {
			processes.Processes = append(processes.Processes, &wire.Process{Id: id, FoundingUnnoted: i >= noted})
		}
		c.broadcast(warden, &wire.Message{Body: &wire.Message_Processes{Processes: processes}})
		c.run(3 * node.Second)
	}
	report(1)
	if c.view.GetRound() > 0 || !strings.Contains(strings.Join(c.view.GetAlarms(), ""), "to note that it begins") {
		t.Fatalf("with one note, the cell is at round %d, and its alarms are %q", c.view.GetRound(), c.view.GetAlarms())
	}
	report(2)
	if c.view.Round == 0 {
		t.Fatalf("with two notes, the cell has not begun: %q", c.view.Alarms)
	}
}
