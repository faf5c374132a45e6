package layout

import (
	"fmt"
	"slices"
	"strings"

	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// `deploy` judges a change by the cell as it was then, and a folder may be copied days later.
// So the leader judges each layout again, at the moment that it would commit it.

// Succeeds reports whether next may follow a committed layout, which is nil if there is none. Descent alone does
// not show that: a layout from a stale folder that adds the cell anew follows by its base, and would start twins.
func Succeeds(next, committed *wire.CellLayout) bool {
	return next.Follows(committed) && !slices.ContainsFunc(next.Nodes, func(n *wire.CellLayout_Node) bool {
		old := committed.Node(n.Id)
		return old != nil && (n.Moves < old.Moves || n.Moves == old.Moves && n.Machine != old.Machine)
	})
}

// IsPresent reports whether a member runs, and is the copy that has made so many moves.
// A seat that nobody can take over stays active when it is silent.
func IsPresent(m *wire.Member, moves uint64) bool {
	return m.Process.GetIncarnation() > moves*incarnation.Generation && m.Role != wire.Member_DOWN && (m.Variant == "" || m.Status != nil)
}

// CheckSurvives returns why a cell with some members could not serve once it had gone from one layout to the next.
// It asks less than `deploy` does, which also keeps slack.
func CheckSurvives(committed, next *wire.CellLayout, members []*wire.Member) error {
	isReady := func(n *wire.CellLayout_Node) bool {
		return n != nil && slices.ContainsFunc(members, func(m *wire.Member) bool { return m.Id == n.Id && IsPresent(m, n.Moves) && m.Ready() })
	}
	for _, kind := range []node.Kind{node.Monitor, node.Gateway, node.Executor} {
		var leaving, away []string
		staying, variants, givesUpOne := 0, map[string]bool{}, false
		for _, old := range committed.GetNodes() {
			n := next.Node(old.Id)
			switch {
			case node.Kind(old.Kind) != kind:
			// A new host leaves an executor its store, and the monitors can take a wrong one back.
			case isReady(n), kind != node.Monitor && n.GetMachine() == old.Machine && isReady(old):
				staying++
				variants[n.Variant] = true
			case n.GetMachine() != old.Machine, kind == node.Monitor && n.Moves != old.Moves:
				leaving = append(leaving, old.Id)
				givesUpOne = givesUpOne || isReady(old)
			default:
				away = append(away, old.Id)
			}
		}
		enough := staying > len(leaving)+len(away)
		switch kind {
		case node.Gateway:
			enough = staying > 0 || len(away) == 0 || !givesUpOne
		case node.Executor:
			enough = len(variants) > wire.SeatCount/2
		}
		if len(leaving) > 0 && !enough {
			return fmt.Errorf("too few %ss would be ready without %s", kind, strings.Join(leaving, ", "))
		}
	}
	return nil
}
