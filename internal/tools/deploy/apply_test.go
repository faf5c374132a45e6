package deploy

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/orders"
	"ledgerline/internal/daemon/warden"
	"ledgerline/internal/tools/planner"
)

// drainTrial is a run that drains one machine of seven, and has planned that.
type drainTrial struct {
	*testing.T
	applying
	drained string
}

func newDrainTrial(t *testing.T) *drainTrial {
	plan := planner.DefaultPlan()
	for i := range 7 {
		plan.Hosts = append(plan.Hosts, planner.Host{Name: fmt.Sprint("n", i), Address: fmt.Sprint("127.0.0.", i+1), Cores: 8})
	}
	layout, _, err := plan.Place(nil)
	if err != nil {
		t.Fatal(err)
	}
	d := &drainTrial{T: t, drained: layout.Cells[0].Node("m1").Machine}
	for i := range plan.Hosts {
		plan.Hosts[i].Drain = plan.Hosts[i].Name == d.drained
	}
	d.applying = applying{run: run{folder: Folder(t.TempDir()), layout: layout, survey: &Survey{answers: map[string]*orders.Answer{}}}, plan: plan}
	for _, m := range layout.Machines {
		d.survey.answers[m.Name] = new(orders.Answer)
	}
	d.move()
	return d
}

// move has the cell commit some moves, and the run see that.
func (d *drainTrial) move(moves ...planner.Move) {
	d.layout = planner.After(d.layout, moves)
	err := d.planChange(d.plan, d.layout)
	if err != nil {
		d.Fatal(err)
	}
}

func TestAChangeIsPlannedOnceIfNobodyInterferes(t *testing.T) {
	d := newDrainTrial(t)
	for _, m := range d.change.Moves {
		d.move(m)
	}
	if d.plans != 1 || !planner.IsEmpty(d.layout, d.drained) {
		t.Errorf("after %d plans the nodes are %+v", d.plans, d.layout.Cells[0].Nodes)
	}
}

func TestAChangeAllowsForAMonitorThatAnotherRunHasMoved(t *testing.T) {
	for _, toDrained := range []bool{false, true} {
		d := newDrainTrial(t)
		rival := d.change.Moves[slices.IndexFunc(d.change.Moves, func(m planner.Move) bool { return m.Node == "m1" })]
		if toDrained {
			d.move(rival)
			machine, _ := d.layout.Machine(d.drained)
			rival.To, rival.Host = machine.Name, machine.Host
		}
		rival.Node, rival.From = "m2", d.layout.Cells[0].Node("m2").Machine
		d.move(rival)
		for _, m := range d.change.Moves {
			if m.IsDue(d.layout) && slices.Contains(withoutCrowding(&d.layout.Cells[0], d.change.due(d.layout)), m) {
				d.move(m)
			}
		}
		if !planner.IsEmpty(d.layout, d.drained) {
			t.Errorf("once %v, the change %v never empties %s", rival, d.change.Moves, d.drained)
		}
		machines := slices.Sorted(maps.Values(d.layout.Cells[0].Describe().MonitorMachines))
		if len(slices.Compact(slices.Clone(machines))) < len(machines) {
			t.Errorf("once %v, the monitors end up on %v", rival, machines)
		}
	}
}

func TestEveryMoveOfAChangeToOneMachineCanBeMade(t *testing.T) {
	d := newDrainTrial(t)
	for i := range d.plan.Hosts {
		d.plan.Hosts[i].Drain = !d.plan.Hosts[i].Drain
	}
	for d.move(); len(d.change.due(d.layout)) > 0; {
		possible := withoutCrowding(&d.layout.Cells[0], d.change.due(d.layout))
		if len(possible) == 0 {
			t.Fatalf("these wait for ever: %v", d.change.due(d.layout))
		}
		d.move(possible[0])
	}
}

func TestANewMachineIsRefusedIfAnotherAnswersAtItsHost(t *testing.T) {
	d := newDrainTrial(t)
	d.plan.Hosts = append(d.plan.Hosts, planner.Host{Name: "new", Address: "alias.invalid", Cores: 8})
	var err error
	d.layout, err = d.plan.Prepare(d.layout)
	if err != nil {
		t.Fatal(err)
	}
	d.survey.failures = map[string]error{"new": otherMachine("n0")}
	if err = d.checkNewHosts(); !strings.Contains(fmt.Sprint(err), `name = "n0"`) {
		t.Error(err)
	}
}

func TestAnExecutorWhoseGenerationIsBarredGetsTheNext(t *testing.T) {
	d := newDrainTrial(t)
	view := &wire.View{Term: 1, Members: []*wire.Member{{Id: "e1", Decommissioned: 1}, {Id: "e2", Decommissioned: incarnation.Generation - 1}}}
	d.survey.answers["n0"].Cells = map[string]warden.CellState{"cell-0": {View: view}}
	c := planner.After(d.layout, d.rekeyings(d.layout, nil)).Cells[0]
	if c.Node("e1").Moves != 0 || c.Node("e2").Moves != 1 {
		t.Errorf("the nodes become %+v", c.Nodes)
	}
}
