package deploy

import (
	"fmt"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/tools/planner"
)

// Condition is how a node is doing in the place that the layout gives it.
type Condition int

// The conditions.
const (
	Down Condition = iota
	// Starting is down on a machine whose warden answers.
	Starting
	CatchingUp
	Ready
)

// Health has the condition of each of a cell's nodes, by its ID.
type Health map[string]Condition

// IsOff reports whether a machine has nodes of a cell, and all of them are down.
func (h Health) IsOff(c *cluster.Cell, machine string) bool {
	here := slices.DeleteFunc(slices.Clone(c.Nodes), func(n cluster.Node) bool { return n.Machine != machine })
	return len(here) > 0 && !slices.ContainsFunc(here, func(n cluster.Node) bool { return h[n.ID] >= CatchingUp })
}

// CheckAffordable names a node without which a cell cannot afford some moves at once. A node that moves starts empty.
//
// So one that works is given up only while all the others of its kind are ready. One that does not costs nothing now,
// but could have come back. It moves if a majority of the monitors stays, and enough copies to rebuild from although one variant lies.
func (h Health) CheckAffordable(c *cluster.Cell, moves []planner.Move) error {
	for _, kind := range []node.Kind{node.Monitor, node.Gateway, node.Executor} {
		var leaving, staying, away []cluster.Node
		for _, n := range c.Nodes {
			switch {
			case n.Kind != kind:
			case slices.ContainsFunc(moves, func(m planner.Move) bool { return m.Cell == c.Name && m.Node == n.ID }):
				leaving = append(leaving, n)
			case h[n.ID] == Ready:
				staying = append(staying, n)
			default:
				away = append(away, n)
			}
		}
		givesUpOne := slices.ContainsFunc(leaving, func(n cluster.Node) bool { return h[n.ID] == Ready })
		enough := true
		switch kind {
		case node.Monitor:
			enough = len(staying) > len(leaving)+len(away)
		case node.Executor:
			enough = variantsOf(staying) >= wire.SeatCount || variantsOf(staying) == 2 && variantsOf(away) <= 1
		}
		switch {
		case len(leaving) == 0:
		case len(away) > 0 && (givesUpOne || !enough):
			return notReady(c, away[0])
		case !enough:
			return fmt.Errorf("too few %ss of %s would stay where they are", kind, c.Name)
		}
	}
	return nil
}

func notReady(c *cluster.Cell, n cluster.Node) error {
	return fmt.Errorf("%s of %s is not ready on %s", n.ID, c.Name, n.Machine)
}

func variantsOf(nodes []cluster.Node) int {
	variants := map[string]bool{}
	for _, n := range nodes {
		variants[n.Variant] = true
	}
	return len(variants)
}

// affordable returns those of a cell's moves that it can make now, and why one of the rest must wait.
// Nodes that do not work go first, all of a kind together. Then one of each kind goes, or all that share a new host.
func (h Health) affordable(c *cluster.Cell, moves []planner.Move) (now []planner.Move, obstacle error) {
	for _, kind := range []node.Kind{node.Monitor, node.Gateway, node.Executor} {
		var idle, working []planner.Move
		for _, m := range moves {
			switch {
			case m.Kind != kind:
			case h[m.Node] != Ready:
				idle = append(idle, m)
			case len(working) == 0, m.From == m.To && m.From == working[0].From && m.To == working[0].To:
				working = append(working, m)
			}
		}
		next := idle
		if len(idle) == 0 {
			next = working
		}
		err := h.CheckAffordable(c, next)
		if err != nil {
			obstacle = err
			continue
		}
		for _, m := range next {
			err = h.CheckNotLastCopy(c, next, m)
			if err != nil {
				obstacle = err
				continue
			}
			now = append(now, m)
		}
	}
	return now, obstacle
}

// CheckNotLastCopy holds one of some moves back if it gives up a variant's last store while only two variants are ready,
// and another executor of that variant can be filled first. If one of the two will not serve its data, only that store's return helps.
func (h Health) CheckNotLastCopy(c *cluster.Cell, moves []planner.Move, m planner.Move) error {
	own := c.Node(m.Node)
	ready := slices.DeleteFunc(slices.Clone(c.Nodes), func(n cluster.Node) bool { return n.Kind != node.Executor || h[n.ID] != Ready })
	if m.Kind != node.Executor || own == nil || m.From == m.To || variantsOf(ready) >= wire.SeatCount {
		return nil
	}
	var err error
	for _, n := range c.Nodes {
		i := slices.IndexFunc(moves, func(other planner.Move) bool { return other.Cell == c.Name && other.Node == n.ID })
		switch {
		case n.Variant != own.Variant || n.ID == own.ID:
		case h[n.ID] == Ready, i > slices.Index(moves, m):
			return nil
		case i >= 0 && moves[i].To != "", i < 0 && n.Moves > 0 && h[n.ID] != Down:
			err = fmt.Errorf("%s of %s may have the last store of %s, and stays until %s is ready", m.Node, c.Name, own.Variant, n.ID)
		}
	}
	return err
}
