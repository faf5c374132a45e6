//go:build known

package test

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

func isSameEjection(a, b liarEjection) bool { return a.Serial == b.Serial }

// Between two lies from a seat, the liar's standbys have themselves condemned a hundred times.
func TestALiarCannotEraseItsStrikes(t *testing.T) {
	r := startBackdoored(t)
	r.bystand(r.client)
	lie := func() {
		liar, known := r.seatLiar(), r.Status().Ejections
		r.inject(cell.On(fault.LieReads, liar.ID))
		r.await("the liar's ejection", func(s cell.Status) bool {
			return len(s.Ejections) > 0 && !slices.EqualFunc(s.Ejections, known, isSameEjection) && s.Node(liar.ID).Incarnation > liar.Incarnation
		})
	}
	lie()
	first := r.Status().Ejections[len(r.Status().Ejections)-1]
	order, began := r.order(fault.Setting{Kind: "l_confess"}), time.Now()
	r.comes(100*time.Second, func(s cell.Status) bool {
		return s.Quarantined != "" || s.Ejections[len(s.Ejections)-1].Serial > first.Serial+100
	})
	r.must(r.Heal(order))
	s := r.Status()
	t.Logf("%d ejections in %v", s.Ejections[len(s.Ejections)-1].Serial-first.Serial, time.Since(began).Round(time.Second))
	if !slices.ContainsFunc(s.Ejections, func(e liarEjection) bool { return isSameEjection(e, first) }) {
		t.Error("the evidence of the lie from a seat is gone")
	}
	if s.Quarantined == "" {
		lie()
	}
	if r.Status().Quarantined != backdooredVariant {
		t.Errorf("%s was wrong twice from a seat, and is not quarantined", backdooredVariant)
	}
}

// In a cell of three variants the liar signs no holding statement, and an honest standby is rebuilt twice.
func TestALiarCannotBlockRebuilds(t *testing.T) {
	r := startBackdoored(t, threeVariants...)
	r.do(meta.Request{Op: meta.OpCreate, Path: "file", Mode: 0o600})
	victim := pickNodes(r.whole(), "standby", false)[0]
	r.order(fault.Setting{Kind: "l_no_holding"})
	time.Sleep(time.Second)
	for turn := 1; turn <= 2; turn++ {
		var err error
		old := r.Status().Node(victim.ID)
		accepted := r.comes(30*time.Second, func(cell.Status) bool {
			err = r.admin.Rebuild(r.within(time.Second), victim.ID)
			return err == nil
		})
		if !accepted {
			t.Fatalf("rebuild %d of %s was refused for 30 s, with all six honest copies durable: %v", turn, victim.ID, err)
		}
		r.await("the rebuild", func(s cell.Status) bool {
			return s.Node(victim.ID).Incarnation > old.Incarnation && s.Node(victim.ID).Role == "standby"
		})
	}
}
