package deploy

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/layout"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/tools/planner"
)

const (
	applyEvery = 200 * time.Millisecond
	// maxPlans ends a run whose moves another keeps undoing.
	maxPlans = 4
	// changeName holds the change that is under way. A run that planned afresh half way might move a node twice.
	changeName = "change.json"
)

// change is all the moves that a cluster file calls for.
type change struct {
	// Plan is that file, as it was understood.
	Plan  string
	Moves []planner.Move
	// Goal is where every node will then be. The moves were chosen to suit the places of those that stay.
	Goal []string
}

// due returns the moves that a layout still lacks.
func (c *change) due(l *cluster.Layout) []planner.Move {
	return slices.DeleteFunc(slices.Clone(c.Moves), func(m planner.Move) bool { return m.IsMade(l) })
}

// outcome returns where every node of a layout would be after the rest of the change.
func (c *change) outcome(l *cluster.Layout) (places []string) {
	for _, cell := range planner.After(l, c.due(l)).Cells {
		for _, n := range cell.Nodes {
			places = append(places, fmt.Sprintf("%s of %s on %s", n.ID, cell.Name, n.Machine))
		}
	}
	slices.Sort(places)
	return places
}

// applying is one run of Apply.
type applying struct {
	run
	plan   *planner.Plan
	began  time.Time
	change change
	plans  int
}

// Apply brings a running cluster to a plan, and returns once every node that it has moved is ready.
func (f Folder) Apply(ctx context.Context, plan *planner.Plan, out io.Writer) (*cluster.Layout, error) {
	a := &applying{run: run{folder: f, out: out}, plan: plan, began: time.Now()}
	kept, _ := os.ReadFile(f.path(changeName))
	if json.Unmarshal(kept, &a.change) != nil {
		a.change = change{}
	}
	var last obstacle
	var serial uint64
	for since := time.Now(); ; {
		err := a.step(ctx, a.act)
		var waits obstacle
		if !errors.As(err, &waits) {
			return a.layout, err
		}
		if waits.patience != last.patience || a.survey.layout.Serial != serial {
			since = time.Now()
		}
		last, serial = waits, a.survey.layout.Serial
		if time.Since(since) > waits.patience || !sleep(ctx, applyEvery) {
			return nil, fmt.Errorf("the change is not finished, and the same command goes on with it: %w", err)
		}
		if time.Since(since) > time.Second {
			a.tell(err)
		}
	}
}

// Foresee returns the moves that Apply would make if every machine were up, and the layout after them.
func Foresee(plan *planner.Plan, running *cluster.Layout) (*cluster.Layout, []planner.Move, error) {
	prepared, err := plan.Prepare(running)
	if err != nil {
		return nil, nil, err
	}
	moves, err := plan.Moves(prepared)
	if err != nil {
		return nil, nil, err
	}
	return plan.Conclude(planner.After(prepared, moves)), moves, nil
}

func (a *applying) act(ctx context.Context) error {
	err := cmp.Or(a.checkNewHosts(), a.checkWardens())
	if err != nil {
		return err
	}
	plan := a.plan.Avoiding(a.isOff)
	prepared, err := plan.Prepare(a.layout)
	if err == nil {
		err = a.planChange(plan, prepared)
	}
	if err == nil {
		err = a.publish(ctx, a.plan, prepared)
	}
	if err != nil {
		return err
	}
	due := a.change.due(a.layout)
	if len(due) > 0 {
		return cmp.Or(a.propose(ctx, due), error(obstacle{errCommitting, usualPatience}))
	}
	err = mostHopeful(a.unfinished())
	if err != nil {
		return err
	}
	return a.conclude(ctx)
}

// isOff reports whether a machine is silent, although it is not new.
func (a *applying) isOff(machine string) bool {
	m, known := a.layout.Machine(machine)
	return known && !m.Awaited && !a.survey.Answers(machine)
}

// checkNewHosts refuses a new machine whose host turns out to be another spelling of one that has nodes.
func (a *applying) checkNewHosts() error {
	for _, m := range a.layout.Machines {
		var holder otherMachine
		if m.Awaited && !a.plan.GivesUp(a.layout, m) && errors.As(a.survey.failures[m.Name], &holder) && !planner.IsEmpty(a.layout, string(holder)) {
			return planner.HostIsTaken(m.Name, string(holder))
		}
	}
	return nil
}

// checkWardens refuses to go on while a warden is at work but out of reach, since it would not hear of the change.
func (a *applying) checkWardens() error {
	for _, m := range a.layout.Machines {
		if !a.isOff(m.Name) || a.plan.GivesUp(a.layout, m) {
			continue
		}
		if time.Since(a.began) < startPatience/2 { // its folder may have yet to be written, so nobody must copy that now
			return obstacle{fmt.Errorf("the warden of %s has not answered yet", m.Name), operatorPatience}
		}
		for _, c := range a.layout.Cells {
			health := a.survey.Health(&c)
			if slices.ContainsFunc(c.Nodes, func(n cluster.Node) bool { return n.Machine == m.Name && health[n.ID] != Down }) {
				return obstacle{fmt.Errorf("%s runs nodes, but its warden does not answer at %s: open that port",
					m.Name, a.layout.WardenAddress(m)), 2 * startPatience}
			}
		}
	}
	return nil
}

// planChange keeps the change that is under way for as long as that can be carried out, and still leads to its goal.
// It does not once `--watch` or a rival has moved another node, perhaps to a machine that the change fills or drains.
func (a *applying) planChange(plan *planner.Plan, prepared *cluster.Layout) error {
	stuck := func(m planner.Move) bool {
		return prepared.Cell(m.Cell) == nil || !m.IsMade(prepared) && (!m.IsDue(prepared) || m.To != m.From && a.isOff(m.To))
	}
	wanted := fmt.Sprintf("%+v", *a.plan)
	if a.change.Plan == wanted && !slices.ContainsFunc(a.change.Moves, stuck) && slices.Equal(a.change.outcome(prepared), a.change.Goal) {
		return nil
	}
	a.plans++
	if a.plans > maxPlans {
		return errors.New("another `deploy` keeps changing the cluster in other ways: let it end, and run this again")
	}
	moves, err := plan.Moves(prepared)
	if err != nil {
		return err
	}
	moves = append(moves, a.rekeyings(prepared, moves)...)
	for _, m := range moves {
		if (m.From == "" || m.To == "") && a.survey.view(m.Cell) == nil {
			return leaderless(prepared.Cell(m.Cell))
		}
	}
	a.change = change{Plan: wanted, Moves: moves}
	a.change.Goal = a.change.outcome(prepared)
	text, err := json.MarshalIndent(a.change, "", "  ")
	if err != nil {
		return err
	}
	return disk.Replace(osdisk.Dir(a.folder), changeName, text)
}

// rekeyings gives a new generation, in its place, to each executor that is not among some moves and whose
// present one the cell has barred. A recovery from a folder from before the executor's removal leaves it so.
func (a *applying) rekeyings(l *cluster.Layout, moves []planner.Move) (more []planner.Move) {
	for _, c := range l.Cells {
		for _, member := range a.survey.view(c.Name).GetMembers() {
			n := c.Node(member.GetId())
			isMoved := slices.ContainsFunc(moves, func(m planner.Move) bool { return m.Cell == c.Name && m.Node == member.GetId() })
			if n != nil && !isMoved && member.Role == wire.Member_DOWN && layout.HasLeft(n.Identity(c.Name).Incarnation, member.Decommissioned) {
				more = append(more, planner.Rekeying(n, c.Name))
			}
		}
	}
	return more
}

// unfinished returns what is left to wait for once every move is committed.
func (a *applying) unfinished() (obstacles []obstacle) {
	for _, c := range a.layout.Cells {
		health := a.survey.Health(&c)
		if health == nil {
			obstacles = append(obstacles, leaderless(&c))
		} else if !a.survey.hasCommitted(a.layout, &c) || len(a.survey.view(c.Name).Members) != len(c.Nodes) {
			obstacles = append(obstacles, obstacle{errCommitting, usualPatience})
		}
		for _, n := range c.Nodes {
			machine, _ := a.layout.Machine(n.Machine)
			moved := slices.ContainsFunc(a.change.Moves, func(m planner.Move) bool { return m.Cell == c.Name && m.Node == n.ID })
			switch {
			case health[n.ID] == Ready, !moved && !machine.Awaited && health != nil:
			case !a.survey.Answers(n.Machine) && (moved || c.Added):
				obstacles = append(obstacles, a.awaitWarden(n.Machine))
			default:
				obstacles = append(obstacles, obstacle{notReady(&c, n), health.patience()})
			}
		}
	}
	return obstacles
}

// conclude lets go of the machines that are no longer listed. They have stayed so far, to hear that their nodes had left.
func (a *applying) conclude(ctx context.Context) error {
	if a.plans == 0 {
		// The change was an earlier run's, and the cluster may have changed in other ways since.
		a.change = change{}
		return obstacle{errCommitting, usualPatience}
	}
	concluded, series := a.plan.Conclude(a.layout), a.survey.authority.Trust().Series
	if len(concluded.Machines) < len(a.layout.Machines) && series.Oldest < series.Newest {
		concluded.Secret = rand.Text() // those machines were sent the rotation's
	}
	err := a.publish(ctx, a.plan, concluded)
	if err != nil {
		return err
	}
	for _, m := range a.layout.Machines {
		err = a.undelivered(m.Name)
		if err != nil {
			return obstacle{err, 2 * startPatience}
		}
	}
	for _, m := range a.layout.Machines {
		if !a.survey.Answers(m.Name) {
			fmt.Fprintf(a.out, "warning: the warden of %s does not answer: run this again once it does, or copy it %s\n", m.Name, a.folder.Machine(m.Name))
		}
	}
	return osdisk.Dir(a.folder).Remove(changeName)
}
