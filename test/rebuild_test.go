package test

import (
	"slices"
	"testing"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
)

// stallRebuilds keeps some executors from opening a store again, so that no rebuild of theirs ends.
func (r *rig) stallRebuilds(ids ...string) (incidents []int) {
	for _, id := range ids {
		incidents = append(incidents, r.inject(cell.On(fault.StallOpen, id).Lasting(untilHealed)))
	}
	return incidents
}

// orderRebuild gives the order once. If it is accepted, it waits until it has been carried out.
func (r *rig) orderRebuild(old cell.Node) error {
	r.Helper()
	admin, err := r.client.Admin("")
	r.must(err)
	err = admin.Rebuild(r.patiently(), old.ID)
	if err != nil {
		return err
	}
	r.await(old.ID+" to be re-keyed", func(s cell.Status) bool { return s.Node(old.ID).Incarnation > old.Incarnation })
	return nil
}

// worstFault returns the lying variant and the lost machine that leave the fewest variants with a copy.
func worstFault(s cell.Status) (liar, machine string, left []string) {
	left = s.Variants()
	for _, variant := range s.Variants() {
		for _, monitor := range slices.Concat(s.With("follower"), s.With("leader")) {
			var others cell.Status
			others.Nodes = slices.DeleteFunc(executorsOf(s), func(n cell.Node) bool {
				return !isCurrent(n) || n.Variant == variant || n.Machine == monitor.Machine
			})
			if len(others.Variants()) < len(left) {
				liar = variant
				machine = monitor.Machine
				left = others.Variants()
			}
		}
	}
	return liar, machine, left
}

// An operator orders every executor rebuilt, and no rebuild ends. Then come the worst faults that are covered.
func TestOrdersToRebuildLeaveEnoughForALiarAndALostMachine(t *testing.T) {
	r := start(t, setup{machines: 3})
	before := r.awaitWhole()
	var incidents []int
	accepted := 0
	for _, old := range slices.Concat(before.With("standby"), before.With("active")) {
		stall := r.stallRebuilds(old.ID)
		incidents = append(incidents, stall...)
		err := r.orderRebuild(old)
		t.Logf("the order for %s (%s on %s): %v", old.ID, old.Variant, old.Machine, err)
		if err == nil {
			accepted++
			r.awaitEffect(stall...)
		} else {
			r.excuse("the order was refused, so no store is opened", stall...)
		}
	}
	if accepted < 2 {
		t.Errorf("%d orders were accepted, in a cell that can afford several", accepted)
	}
	liar, machine, left := worstFault(r.Status())
	if len(left) < 2 {
		t.Errorf("after %d orders, if %s lies and %s is lost, the variants left are %v", accepted, liar, machine, left)
	}
	incidents = append(incidents, r.inject(cell.InEveryCopy(fault.Hang, liar).Lasting(untilHealed)))
	incidents = append(incidents, r.inject(cell.OnMachine(cell.Kill, machine).Lasting(untilHealed)))
	r.serve()
	r.heal(incidents...)
}

// A variant never ends the rebuilds of its standbys, so that its seat is its last copy.
func TestALiarCannotVetoItsOwnRebuild(t *testing.T) {
	t.Parallel()
	for pool, flags := range pools {
		t.Run(pool, func(t *testing.T) {
			r := start(t, setup{up: flags})
			last := r.actives()[0]
			standbys := slices.DeleteFunc(r.copiesOf(last.Variant), func(id string) bool { return id == last.ID })
			stalls := r.stallRebuilds(standbys...)
			if pool == "four" {
				for _, id := range append(standbys, last.ID) {
					r.must(r.orderRebuild(r.Status().Node(id)))
				}
				r.heal(stalls...)
				return
			}
			// Of three variants, only the operator can say that this one is not honest and slow.
			for _, id := range standbys {
				r.ledgerline("rebuild", "--distrust", id)
				r.await(id+" to lose its copy", func(s cell.Status) bool { return !isCurrent(s.Node(id)) })
			}
			if r.orderRebuild(last) == nil {
				t.Fatal("a plain order left two variants")
			}
			r.ledgerline("rebuild", "--distrust", last.ID)
			r.await(last.ID+" to be re-keyed", func(s cell.Status) bool { return s.Node(last.ID).Incarnation > last.Incarnation })
			r.heal(stalls...)
		})
	}
}
