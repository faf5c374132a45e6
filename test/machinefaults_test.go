package test

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
)

// nodesOn returns the nodes that a status places on a machine.
func nodesOn(s cell.Status, machine string) []cell.Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n cell.Node) bool { return n.Machine != machine })
}

// Each fault befalls the machine of the leader, with its gateway and its three executors.
func TestAWholeMachineFails(t *testing.T) {
	for _, kind := range []fault.Kind{cell.Kill, cell.KillNodes, cell.PowerLoss, cell.WipeDisk, cell.Pause, cell.Partition} {
		t.Run(string(kind), func(t *testing.T) {
			r := start(t, setup{machines: 3, volumes: kind == cell.PowerLoss})
			before := r.awaitWhole()
			machine := before.With("leader")[0].Machine
			incident := r.inject(cell.OnMachine(kind, machine).Lasting(untilHealed))
			r.await("the other machines to lead and to take every seat", func(s cell.Status) bool {
				return s.Voting == 3 && !slices.Contains(machinesOf(append(s.With("active"), s.Node(s.Leader))), machine)
			})
			r.serve()
			r.heal(incident)
			after := r.awaitWhole()
			for _, n := range nodesOn(before, machine) {
				if kind != cell.Pause && kind != cell.Partition && after.Node(n.ID).PID == n.PID {
					t.Errorf("%s outlived its machine", n.ID)
				}
			}
			r.serve()
		})
	}
}

func TestAWholeMachineIsRolledBack(t *testing.T) {
	r := start(t, setup{machines: 3})
	leader := r.awaitWhole().With("leader")[0]
	incident := r.inject(cell.OnMachine(cell.RollBack, leader.Machine))
	r.serve()
	r.heal(incident)
	r.await("the machine to return", func(s cell.Status) bool { return s.Whole() && s.Node(leader.ID).PID != leader.PID })
	r.serve()
}

// The worst time for a machine to forget: see cell.Betrayal.
func TestAMachineForgetsBesideALiar(t *testing.T) {
	for _, loss := range []fault.Kind{cell.RollBack, cell.WipeDisk} {
		t.Run(string(loss), func(t *testing.T) {
			r := start(t, setup{machines: 3, settings: `variants = ["lsm", "btree", "isam"]`})
			status := r.await("seats on three machines", func(s cell.Status) bool {
				return s.Whole() && len(machinesOf(s.With("active"))) == 3
			})
			absent := status.With("leader")[0]
			followers := status.With("follower")
			liar := nodesOn(cell.Status{Nodes: status.With("active")}, absent.Machine)[0].Variant
			betrayal := cell.Betrayal{
				Loss: loss, Forgetful: followers[0].Machine, Stale: followers[1].Machine,
				Absent: absent.ID, Absence: 2 * lateness, Liar: liar, Sabotage: fault.DeleteJournal,
			}
			r.play(time.Now(), betrayal.Faults(0))
			time.Sleep(betrayal.Absence)
			r.serve()
		})
	}
}

func TestRandomMachineFaults(t *testing.T) {
	r := start(t, setup{machines: 3, volumes: *soak})
	duration := form(20*time.Second, 5*time.Minute)
	began := time.Now()
	r.play(began, r.RandomFaults(duration))
	time.Sleep(time.Until(began.Add(duration)))
	r.serve()
}
