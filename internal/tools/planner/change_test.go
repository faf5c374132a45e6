package planner

import (
	"math/rand/v2"
	"slices"
	"testing"

	rule "ledgerline/internal/core/layout"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
)

func TestAnyEditIsOnePlanThatMovesNoNodeTwice(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		machines, sites, cells := 3+random.IntN(8), 3*random.IntN(2), 1+random.IntN(2)
		running, _ := arrive(t, planOf(machines, sites, cells), nil)
		added := random.IntN(4)
		p := planOf(machines+added, sites, cells)
		p.Hosts = p.Hosts[random.IntN(added+1):]
		p.Gateways, p.Standbys = 1+random.IntN(5), random.IntN(9)
		prepared, err := p.Prepare(running)
		if err != nil {
			t.Fatal(seed, err)
		}
		moves, err := p.Moves(prepared)
		if err != nil {
			t.Fatal(seed, err)
		}
		layout := prepared
		for _, i := range random.Perm(len(moves)) {
			next := After(layout, moves[i:i+1])
			m := moves[i]
			if !m.IsDue(layout) || !m.IsMade(next) || !next.Of(next.Cell(m.Cell)).Follows(layout.Of(layout.Cell(m.Cell))) {
				t.Fatalf("seed %d: this does not follow from the moves before it: %v", seed, m)
			}
			layout = next
		}
		layout = p.Conclude(layout)
		_, more, err := p.Place(layout)
		if err != nil || len(more) > 0 || len(layout.Machines) != len(p.Hosts) {
			t.Errorf("seed %d: after %v, there are %d machines, and more moves: %v (%v)", seed, moves, len(layout.Machines), more, err)
		}
	}
}

func TestReplacingASiteCopiesOnlyItsStores(t *testing.T) {
	running, _ := arrive(t, planOf(9, 3, 1), nil)
	p := planOf(9, 3, 1)
	for i := 0; i < 9; i += 3 {
		h := &p.Hosts[i]
		h.Name, h.Address, h.Site = "new-"+h.Name, "new-"+h.Name, "new"
	}
	prepared, err := p.Prepare(running)
	if err != nil {
		t.Fatal(err)
	}
	moves, err := p.Moves(prepared)
	if err != nil || len(moves) == 0 || slices.ContainsFunc(moves, func(m Move) bool { return siteOf(running, m.From) != "site0" }) {
		t.Errorf("the moves are %v (%v)", moves, err)
	}
}

func TestALostMachinesMonitorJoinsNoOther(t *testing.T) {
	for machines, replaced := range map[int]bool{3: false, 5: false, 6: true} {
		p := planOf(machines, 0, 1)
		running, _ := arrive(t, p, nil)
		lost := running.Cells[0].Node("m1").Machine
		moves, err := p.Replacements(running, func(_, machine string) bool { return machine == lost })
		left := After(running, moves).NodesOn(lost)
		if replaced != (err == nil) || len(left) != count(!replaced) || !replaced && left[0].Kind != node.Monitor {
			t.Errorf("among %d machines, the moves are %v (%v)", machines, moves, err)
		}
	}
}

func TestAMachineCannotTakeTheHostOfAnothersNodes(t *testing.T) {
	running, _ := arrive(t, planOf(3, 0, 1), nil)
	renamed, swapped := planOf(3, 0, 1), planOf(3, 0, 1)
	renamed.Hosts[0].Name = "renamed"
	swapped.Hosts[0].Address, swapped.Hosts[1].Address = swapped.Hosts[1].Address, swapped.Hosts[0].Address
	for _, p := range []*Plan{renamed, swapped} {
		_, whole := p.Prepare(running)
		_, _, step := p.Place(running)
		if whole == nil || step == nil {
			t.Errorf("%+v: the whole change gives %v, and one step %v", p.Hosts, whole, step)
		}
	}
}

// Each cell commits a move that was planned without the other's.
func TestMovesOfTwoCellsNeverTakeOnePort(t *testing.T) {
	running, _ := arrive(t, planOf(3, 0, 2), nil)
	var addresses []string
	for _, c := range running.Cells {
		next := After(running, []Move{moveTo(c.Node("m1"), c.Name, &Host{Name: "spare", Address: "spare"})})
		addresses = append(addresses, next.Cell(c.Name).Node("m1").Links)
	}
	if addresses[0] == addresses[1] {
		t.Errorf("both get %s", addresses[0])
	}
}

func TestAChangePartsTwoNodesThatHaveOnePort(t *testing.T) {
	p := planOf(3, 0, 2)
	running, _ := arrive(t, p, nil)
	here := running.NodesOn(p.Hosts[0].Name)
	displaced := here[len(here)-1]
	displaced.Links = here[0].Links
	moves, err := p.Moves(running)
	if err != nil || len(moves) != 1 || moves[0].IsMade(running) {
		t.Fatalf("the moves are %v (%v)", moves, err)
	}
	next := After(running, moves)
	if isDisplaced(next, next.Cells[1].Node(displaced.ID)) || !moves[0].IsMade(next) {
		t.Errorf("after %v the nodes are %+v", moves, next.Cells[1].Nodes)
	}
}

func TestTwoCopiesOfTheFolderThatAddOneCellMakeNoTwins(t *testing.T) {
	running, _ := arrive(t, planOf(3, 0, 1), nil)
	add := func(only int) *cluster.Layout {
		p := planOf(3, 0, 2)
		for i := range p.Hosts {
			p.Hosts[i].Cells = []string{"cell-0"}
		}
		p.Hosts[only].Cells = nil
		l, err := p.Prepare(running)
		if only == 0 {
			l, _, err = p.Place(running)
		}
		if err != nil {
			t.Fatal(err)
		}
		l.Cells[1].Lineage.Signature = []byte("signed")
		return l
	}
	begins := func(folder, committed *cluster.Layout) bool {
		c := rule.Choice{Folder: folder.Of(&folder.Cells[1])}
		c.Unclaimed = rule.AwaitsClaim("cell-1", folder.Of(&folder.Cells[0]), committed.Of(&committed.Cells[0]), false)
		c.Hear(map[string]*wire.DisposalReport{"m1": {}, "m2": {}}, "m2", 3)
		return c.MayBegin("m1")
	}
	for winner := range 2 {
		won, lost := add(winner), add(1-winner)
		if begins(won, running) || !begins(won, won) || begins(lost, won) || lost.Of(&lost.Cells[0]).Follows(won.Of(&won.Cells[0])) {
			t.Error("the cell does not begin by the committed claim alone")
		}
		caughtUp := lost.Clone()
		caughtUp.Cells[0] = won.Cells[0]
		KeepClaims(caughtUp, lost)
		if !begins(caughtUp, won) || !slices.Equal(caughtUp.Cells[1].Nodes, won.Cells[1].Nodes) {
			t.Errorf("the copy that lost goes on with %+v", caughtUp.Cells[1].Nodes)
		}
	}
}
