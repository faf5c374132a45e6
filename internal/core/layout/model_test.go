package layout

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/wire"
)

// The search tries every order of events, to the end, with the real Choice and Follows. Two copies of the
// administrator's folder have each moved one monitor twice, and one has also changed something else. The log is taken to keep what it commits, which package rejoin checks.

const machines = "xy"

// layouts begin with none, then the last release's, and then that one signed.
var layouts = func() []*wire.CellLayout {
	sign := func(l *wire.CellLayout) *wire.CellLayout {
		l.Signature = l.Hash()
		return l
	}
	first := func() *wire.CellLayout {
		return &wire.CellLayout{Serial: 4, Base: 3, Nodes: []*wire.CellLayout_Node{{Id: "m1", Machine: "old"}}}
	}
	move := func(parent *wire.CellLayout, to string) *wire.CellLayout {
		return sign(parent.Child(0, []*wire.CellLayout_Node{{Id: "m1", Machine: to, Moves: parent.Nodes[0].Moves + 1}}))
	}
	x, y := move(first(), "x"), move(first(), "y")
	return []*wire.CellLayout{nil, first(), sign(first()), x, y, move(x, "y"), move(y, "x"), sign(y.Child(0, y.Nodes))}
}()

const unsigned = 1

// world names layouts by their indexes.
type world struct {
	committed int
	// history is the set of all that have been committed. A monitor that lags may report any.
	history uint8
	wardens [len(machines)]struct{ folder, noted int }
	// ranOn has the machine on which each generation began.
	ranOn [3]string
}

// rules can be weakened, to show that the search needs each.
type rules struct {
	follows  func(next, committed *wire.CellLayout) bool
	inForce  func(*Choice) *wire.CellLayout
	mayBegin func(*Choice, string) bool
}

// after returns all that one event at one machine can lead to.
func (r rules) after(w world, at int) (next []world, err error) {
	change := func(event func(*world)) {
		changed := w
		event(&changed)
		next = append(next, changed)
	}
	choice := Choice{Folder: layouts[w.wardens[at].folder], Committed: layouts[w.wardens[at].noted]}
	change(func(w *world) { w.wardens[at].noted = 0 }) // it loses its disk
	for i, l := range layouts {
		if i >= unsigned {
			change(func(w *world) { w.wardens[at].folder = i })
		}
		if w.history&(1<<i) != 0 {
			// A successor with an empty disk cannot tell that the cell has begun.
			heard := choice
			heard.Hear(map[string]*wire.DisposalReport{"m1": {}, "m2": {KeepsLayouts: true, Layout: l}}, "m2", 3)
			change(func(w *world) { w.wardens[at].noted = slices.Index(layouts, heard.Committed) })
		}
	}
	told := new(wire.Processes)
	choice.Tell(told, &wire.DisposalReport{KeepsLayouts: true}, nil)
	for _, offer := range told.Offers {
		if r.follows(offer, layouts[w.committed]) {
			change(func(w *world) {
				w.committed = slices.Index(layouts, offer)
				w.history |= 1 << w.committed
			})
		}
	}
	n := r.inForce(&choice).Nodes[0]
	if n.Machine == machines[at:at+1] && r.mayBegin(&choice, n.Id) {
		if w.ranOn[n.Moves] != "" && w.ranOn[n.Moves] != n.Machine {
			return nil, fmt.Errorf("generation %d begins on %s too, after %+v", n.Moves, n.Machine, w)
		}
		change(func(w *world) { w.ranOn[n.Moves] = n.Machine })
	}
	return next, nil
}

func (r rules) search() (seen map[world]bool, err error) {
	first := world{history: 1}
	for i := range first.wardens {
		first.wardens[i].folder = unsigned
	}
	seen = map[world]bool{first: true}
	for queue := []world{first}; len(queue) > 0; queue = queue[1:] {
		for at := range len(machines) {
			next, err := r.after(queue[0], at)
			if err != nil {
				return nil, err
			}
			for _, w := range next {
				if !seen[w] {
					seen[w] = true
					queue = append(queue, w)
				}
			}
		}
	}
	return seen, nil
}

var trueRules = rules{(*wire.CellLayout).Follows, (*Choice).InForce, (*Choice).MayBegin}

func TestInTheModelEachGenerationRunsOnOneMachine(t *testing.T) {
	seen, err := trueRules.search()
	if err != nil {
		t.Fatal(err)
	}
	outcomes := map[[3]string]bool{}
	for w := range seen {
		outcomes[w.ranOn] = true
	}
	if !outcomes[[3]string{"", "x", "y"}] || !outcomes[[3]string{"", "y", "x"}] {
		t.Errorf("one of the copies can never make both of its moves: %v", outcomes)
	}
	t.Log(len(seen), "states")
}

func TestTheModelFindsTwinsWithoutAnyOneRule(t *testing.T) {
	for name, weaken := range map[string]func(*rules){
		"any higher serial is committed": func(r *rules) {
			r.follows = func(next, committed *wire.CellLayout) bool { return next.Serial > committed.GetSerial() }
		},
		"a warden runs its folder":       func(r *rules) { r.inForce = func(c *Choice) *wire.CellLayout { return c.Folder } },
		"a new machine waits for nobody": func(r *rules) { r.mayBegin = func(*Choice, string) bool { return true } },
	} {
		weakened := trueRules
		weaken(&weakened)
		_, err := weakened.search()
		if err == nil {
			t.Errorf("nothing goes wrong if %s", name)
		}
	}
}

func TestAWardenRunsItsFolderWhereMostMonitorsKeepNoLayouts(t *testing.T) {
	choice := Choice{Committed: layouts[2], Folder: layouts[3]}
	choice.Hear(map[string]*wire.DisposalReport{"m1": {}, "m2": {}, "m3": {KeepsLayouts: true, AskedAt: int64(time.Hour)}}, "m3", 3)
	if choice.InForce() == choice.Folder {
		t.Error("reports from before an upgrade still count")
	}
	choice.Hear(map[string]*wire.DisposalReport{"m1": {}, "m2": {}}, "m2", 3)
	if choice.InForce() != choice.Folder {
		t.Error("monitors of the last release hold a move up for ever")
	}
}
