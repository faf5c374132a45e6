package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/workload"
)

func executorsOf(s cell.Status) []cell.Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n cell.Node) bool { return n.Kind != "executor" })
}

// rebuild gives the order for each executor as soon as the cell accepts it, and
// then waits until the cell calls itself whole.
func (r *rig) rebuild(executors ...cell.Node) {
	r.Helper()
	admin, err := r.client.Admin("")
	r.must(err)
	for _, old := range executors {
		r.await("the order to rebuild "+old.ID+" to be carried out", func(s cell.Status) bool {
			if s.Node(old.ID).Incarnation > old.Incarnation {
				return true
			}
			if s.Node(old.ID).PID == old.PID {
				_ = admin.Rebuild(r.patiently(), old.ID) // a refusal says to try again
			}
			return false
		})
	}
	r.awaitWhole()
}

// A cell that calls itself whole must be whole on its disks.
func TestRebuiltCellSurvivesACrashOnceItIsWhole(t *testing.T) {
	r := start(t, setup{})
	r.age()
	status := r.awaitWhole()
	r.rebuild(status.With("standby")...)
	r.rebuild(status.With("active")...)
	r.inject(cell.Of(cell.Kill, cell.EveryMachine))
	r.serve()
}

func TestOneNodesWordDestroysNothing(t *testing.T) {
	t.Parallel()
	for kind, target := range map[fault.Kind]workload.Target{
		fault.ForgeDisputes:   workload.Gateway,
		fault.ForgeDirectives: workload.MonitorFollower,
	} {
		t.Run(string(kind), func(t *testing.T) {
			r := start(t, setup{})
			before := r.awaitWhole()
			r.awaitEffect(r.inject(cell.Of(kind, target)))
			time.Sleep(lateness)
			for _, old := range executorsOf(before) {
				if now := r.Status().Node(old.ID); now.Incarnation != old.Incarnation || now.PID != old.PID {
					t.Errorf("%s went from incarnation %d to %d, and from process %d to %d", old.ID, old.Incarnation, now.Incarnation, old.PID, now.PID)
				}
			}
			if t.Failed() {
				r.abandon()
				return
			}
			r.serve()
			r.expectNoErrors()
			r.expectEjectedOnly()
		})
	}
}

func hasStore(folder string) bool {
	files, _ := os.ReadDir(filepath.Join(folder, "store"))
	return len(files) > 0
}

// With no standbys, the third variant can only be the rebuilt executor itself.
func TestAStoreIsKeptUntilThreeVariantsAreDurable(t *testing.T) {
	r := start(t, noStandbys)
	victim := r.actives()[0]
	absence := r.inject(cell.On(cell.Kill, victim.ID).Lasting(untilHealed))
	r.awaitEjected(victim.ID)
	admin, err := r.client.Admin("")
	r.must(err)
	r.must(admin.Rebuild(r.patiently(), victim.ID))
	aside := r.await("the store to be set aside", func(s cell.Status) bool { return s.Node(victim.ID).SetAside != "" }).Node(victim.ID).SetAside

	time.Sleep(lateness)
	if !hasStore(aside) {
		t.Fatalf("%s was deleted while two variants held the state", aside)
	}
	if admin.Rebuild(r.patiently(), victim.ID) == nil {
		t.Error("a second rebuild was accepted, with no place for its store")
	}
	r.heal(absence)
	r.await("the old store to be deleted", func(s cell.Status) bool { return s.Whole() && s.Node(victim.ID).SetAside == "" })
	if _, err := os.Stat(aside); err == nil {
		t.Errorf("%s is still there", aside)
	}
}

// In a cell of three variants the liar signs no durability statement, and an honest standby is rebuilt twice.
func TestALiarCannotBlockRebuilds(t *testing.T) {
	r := start(t, setup{up: threeVariants})
	victim := r.awaitWhole().With("standby")[0]
	liar := r.actives()[slices.IndexFunc(r.actives(), func(n cell.Node) bool { return n.Variant != victim.Variant })]
	silence := r.inject(cell.InEveryCopy(fault.ClaimLess, liar.Variant))
	r.await("the liar to have no standby", func(s cell.Status) bool { return !hasVariant(s.With("standby"), liar.Variant) })
	admin, err := r.client.Admin("")
	r.must(err)
	for range 2 {
		old := r.Status().Node(victim.ID)
		r.await("a rebuild to be accepted", func(cell.Status) bool { return admin.Rebuild(r.patiently(), victim.ID) == nil })
		r.await("the rebuild", func(s cell.Status) bool {
			return s.Node(victim.ID).Incarnation > old.Incarnation && s.Node(victim.ID).Role == "standby"
		})
	}
	r.heal(silence)
}

func (r *rig) awaitEjected(id string) {
	r.Helper()
	r.await(id+" to be ejected", func(s cell.Status) bool { return s.Node(id).Role == "down" })
}

// Each folder here is a whole file system, so there is nowhere to put a second store.
func TestARebuildWithNoPlaceForTheOldStoreWaits(t *testing.T) {
	r := start(t, setup{up: append([]string{"--standbys", "1"}, threeVariants...), volumes: true})
	twin := r.awaitWhole().With("standby")[0]
	victim := r.one("active", twin.Variant)
	absence := r.inject(cell.On(cell.Kill, twin.ID).Lasting(untilHealed))
	r.awaitEjected(twin.ID)
	admin, err := r.client.Admin("")
	r.must(err)
	r.must(admin.RebuildDistrusted(r.patiently(), victim.ID))
	r.await("an alarm", func(s cell.Status) bool {
		return slices.ContainsFunc(s.Alarms, func(alarm string) bool { return strings.Contains(alarm, "rebuild of "+victim.ID+" waits") })
	})

	time.Sleep(lateness)
	if now := r.Status().Node(victim.ID); now.PID != 0 || now.Incarnation != victim.Incarnation || !hasStore(victim.Dir) {
		t.Fatalf("with two variants holding the state, %s became %+v; its store is kept: %v", victim.ID, now, hasStore(victim.Dir))
	}
	r.heal(absence)
	r.await(victim.ID+" to be rebuilt", func(s cell.Status) bool { return s.Whole() && s.Node(victim.ID).Incarnation > victim.Incarnation })
}

// An executor never discards a whole store itself, however far behind it is.
func TestAStrandedStoreGoesThroughTheWarden(t *testing.T) {
	r := start(t, setup{})
	rollBack := r.inject(cell.Of(cell.RollBack, workload.Standby))
	victim := r.incident(rollBack).Victim
	copied := r.awaitWhole().Checkpoint
	r.await("its checkpoints to be forgotten", func(s cell.Status) bool { return s.Checkpoint > copied+keptCheckpoints })
	r.heal(rollBack)
	r.awaitEjection(rollBack, "stranded")
	r.await(victim.ID+" to be rebuilt", func(s cell.Status) bool { return s.Whole() && s.Node(victim.ID).Incarnation > victim.Incarnation })
	r.expectNoErrors()
}
