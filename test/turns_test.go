package test

import (
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
)

// turnsLimit is less than the turns of an honest cell and one wait of 10 s for a liar.
const turnsLimit = 20 * time.Second

// obstruct has a seated variant lie in every copy until the incidents are healed.
func (r *rig) obstruct(kind fault.Kind) (liar string, incidents []int) {
	liar = r.actives()[0].Variant
	if kind != cell.Kill {
		return liar, []int{r.inject(cell.InEveryCopy(kind, liar).By(time.Second).Lasting(untilHealed))}
	}
	for _, id := range r.copiesOf(liar) {
		incidents = append(incidents, r.inject(cell.On(kind, id).Lasting(untilHealed)))
	}
	return liar, incidents
}

// awaitTurns waits until every node has started anew, the liar's too, and the honest ones are back with their data.
func (r *rig) awaitTurns(before cell.Status, liar string) {
	r.Helper()
	began := time.Now()
	r.await("every node to have had its turn", func(s cell.Status) bool {
		return s.Voting == 3 && !slices.ContainsFunc(before.Nodes, func(old cell.Node) bool {
			now := s.Node(old.ID)
			away := now.Role == "down" || now.Role == "rebuilding"
			return now.PID == old.PID || now.Outdated || away && old.Variant != liar
		})
	})
	r.within(turnsLimit, time.Since(began), "the turns")
	for _, old := range before.Nodes {
		if old.Variant != liar && r.Status().Node(old.ID).Incarnation != old.Incarnation {
			r.Errorf("%s lost its data", old.ID)
		}
	}
}

func TestALiarCannotDelayAnUpgrade(t *testing.T) {
	t.Parallel()
	kinds := []fault.Kind{fault.ClaimRebuilding, fault.Trickle, fault.ClaimLess, fault.StallOpen, fault.Hang, cell.Kill}
	for _, kind := range kinds[:form(2, len(kinds))] {
		t.Run(string(kind), func(t *testing.T) {
			r := start(t, setup{machines: 3, release: current})
			before := r.awaitWhole()
			liar, incidents := r.obstruct(kind)
			r.install(current)
			r.awaitTurns(before, liar)
			r.serve()
			r.heal(incidents...)
			r.expectEjectedOnly(r.copiesOf(liar)...)
		})
	}
}

// With three variants a liar's seat can pass only to its own copies, and those never catch up.
func TestALiarsSeatHoldsUpNoOtherInAnUpgrade(t *testing.T) {
	r := start(t, setup{up: threeVariants, release: current})
	before := r.awaitWhole()
	// The second seat is the first to be relieved.
	liar := before.With("active")[1]
	stall := cell.InEveryCopy(fault.Trickle, liar.Variant).By(untilHealed).Lasting(untilHealed)
	stall.While = fault.Challenger
	incident := r.inject(stall)
	for _, variant := range before.Variants() {
		r.install(current, executorOf(variant))
	}
	began := time.Now()
	r.await("the honest seats to be relieved", func(s cell.Status) bool {
		return !slices.ContainsFunc(executorsOf(before), func(old cell.Node) bool { return old.ID != liar.ID && s.Node(old.ID).PID == old.PID })
	})
	r.within(turnsLimit, time.Since(began), "the turns")
	r.heal(incident)
	r.expectNoErrors()
}

func TestALiarCannotDelayARotationOfKeys(t *testing.T) {
	r := start(t, setup{})
	before := r.awaitWhole()
	liar, incidents := r.obstruct(cell.Kill)
	printed, ok := r.cert(r.inCell(), "rotate")
	if !ok {
		t.Fatal(printed)
	}
	r.awaitTurns(before, liar)
	r.expectProgress(r.inCell(), "every key is new")
	r.serve()
	r.heal(incidents...)
	r.expectEjectedOnly(r.copiesOf(liar)...)
}

// One variant's copies never return from a restart, as a liar's need not.
func TestALiarCannotKeepALostMachineFromBeingReplaced(t *testing.T) {
	f := startFleet(t, "", "a", "b", "c")
	before := f.awaitSeatsApart()
	liar := before.With("active")[0].Variant
	f.must(os.Remove(f.path("bin", executorOf(liar))))
	for _, id := range f.copiesOf(liar) {
		f.must(syscall.Kill(int(before.Node(id).PID), syscall.SIGKILL))
	}
	f.lose("a")
	f.await("the other variants to serve without the machine", func(s cell.Status) bool {
		return s.Voting == 3 && !hasVariant(s.With("active"), liar) && !slices.Contains(machinesOf(s.With("active")), "a")
	})
	delete(f.machines, "a")
	f.list("d", "")
	f.await("deploy to replace the machine", func(cell.Status) bool {
		_, err := f.tryDeploy()
		return err == nil
	})
	f.install()
	f.boot("d")
	f.await("the cell to be whole", cell.Status.Whole)
}
