package recovery

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/layout"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/warden"
)

// A recovery starts one life of the cell, with one layout, after all those that are known (journal/lives.md).

func (m Machine) latestLife() uint64 { return warden.NotedLife(m.Cell.Name, m.Dir, m.Orders).At }

// Bind names the layout that the log is for.
func (l *Log) Bind(made *wire.CellLayout) (err error) {
	l.Layout, err = proto.Marshal(made)
	return err
}

// checkLayout refuses a machine's folder that has the nodes elsewhere than the others will. Each side could form a majority.
// Machines may have been replaced since the log was made, which moves no node to a machine of another name.
func checkLayout(m Machine, log *Log) error {
	if log.Layout == nil || m.Layout == nil {
		return nil
	}
	made := new(wire.CellLayout)
	err := proto.Unmarshal(log.Layout, made)
	if err != nil {
		return err
	}
	isSame := slices.EqualFunc(m.Layout.Nodes, made.Nodes, func(a, b *wire.CellLayout_Node) bool { return proto.Equal(a, b) })
	staysPut := slices.EqualFunc(m.Layout.Nodes, made.Nodes, func(a, b *wire.CellLayout_Node) bool { return a.Id == b.Id && a.Machine == b.Machine })
	switch {
	case isSame, staysPut && layout.Succeeds(m.Layout, made):
		return nil
	case m.Layout.Serial < made.Serial:
		return fmt.Errorf("%s has an earlier layout of %s than the log was made for: copy that folder from the deployment again", m.Orders, m.Cell.Name)
	}
	return fmt.Errorf("%s has another layout of %s than the log was made for: run `ledgerline recover` again in the deployment's "+
		"folder that wrote it, and install that log everywhere", m.Orders, m.Cell.Name)
}

// checkFollows refuses a log that the machine's monitors would take no part with.
func checkFollows(m Machine, first *wire.State) error {
	if m.latestLife() > first.RecoveredAt {
		return fmt.Errorf("%s knows of a later recovery or beginning of %s than this log: gather here too, and run `ledgerline recover` again", m.Name, m.Cell.Name)
	}
	return nil
}

// reachedIn returns the last round that any folder of each executor holds.
func reachedIn(folders []*Folder) map[string]uint64 {
	reached := map[string]uint64{}
	for _, f := range folders {
		if f.isMonitors() {
			continue
		}
		_, last := roundsIn(f)
		for _, c := range f.Certificates {
			last = max(last, c.GetRound())
		}
		reached[f.Node] = max(reached[f.Node], last)
	}
	return reached
}

// checkUnchanged refuses a machine that has gained rounds since it was gathered, which the log lacks and its report did not name.
func checkUnchanged(m Machine, log *Log, first *wire.State, folders []*Folder) error {
	gathered, wasGathered := log.Reached[m.Name]
	hasLog := slices.ContainsFunc(folders, func(f *Folder) bool { return f.RecoveredAt == first.RecoveredAt })
	if !wasGathered || hasLog || m.latestLife() == first.RecoveredAt {
		return nil // in the last two cases, the rounds may be this log's own
	}
	reached := reachedIn(folders)
	for _, n := range m.Cell.Nodes {
		if reached[n.ID] > max(gathered[n.ID], first.RecoveredThrough) {
			return fmt.Errorf("%s has gone on to round %d since %s was gathered, so this log may lack confirmed writes: "+
				"stop every warden, gather on every machine again, and run `ledgerline recover` with the new files", n.ID, reached[n.ID], m.Name)
		}
	}
	return nil
}

// noteLife takes the signed copy of the state in an executor's folder.
func (p *Plan) noteLife(f *Folder, s *wire.State) {
	p.latestLife = max(p.latestLife, s.Life().At)
	if s.Round > 0 && !p.leavesOut(f) {
		p.lives[f] = s.Life()
	}
}

// mixedLives is the obstacle if some folders are from before the cell began again. Their rounds may go further, and show no fork.
func (p *Plan) mixedLives() []string {
	var former []string
	for _, f := range p.folders {
		if slices.ContainsFunc(p.folders, func(other *Folder) bool { return p.lives[other].Disowns(p.lives[f]) }) {
			former = append(former, f.Name)
		}
	}
	if former == nil {
		return nil
	}
	return []string{fmt.Sprintf("The cell has begun again, and these folders are of a former life: %s. Leave them out with --without, "+
		"and the monitors' folders on their machines too. To go back to that life, leave out all the others instead.", list(former))}
}

// absentMajority names the machines that could go on with the old log, if they met none that knows of the new.
func (p *Plan) absentMajority() []string {
	var machines []string
	absent, monitors := 0, 0
	for _, n := range p.cell.Nodes {
		if n.Kind != node.Monitor {
			continue
		}
		monitors++
		if slices.Contains(p.unheardMachines, n.Machine) {
			absent++
			machines = append(machines, n.Machine)
		}
	}
	if 2*absent <= monitors {
		return nil
	}
	return []string{fmt.Sprintf("The monitors on %s are a majority, and could serve the old history while they reach no other machine. "+
		"Keep those machines off, or wipe them, unless you install the new log there.", list(slices.Compact(machines)))}
}
