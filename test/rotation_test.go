package test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/lab/cell"
)

// rotating is a schedule that asks for rotations faster than executors are
// rebuilt, so that only the monitor's care keeps standbys ready.
var rotating = []string{"--rotate-every", "1s"}

func TestRotationKeepsThreeVotesAndEveryVariantsStandby(t *testing.T) {
	t.Parallel()
	for name, variants := range pools {
		t.Run(name, func(t *testing.T) {
			r := start(t, setup{up: slices.Concat(rotating, variants)})
			r.age()
			first := r.Status()
			rebuilt := func(s cell.Status) bool {
				return !slices.ContainsFunc(first.With("active"), func(n cell.Node) bool { return s.Node(n.ID).Incarnation == n.Incarnation })
			}
			last := r.await("every active to be rotated out and rebuilt", func(s cell.Status) bool {
				if s.Voting != 3 {
					t.Fatalf("fewer than three seats vote: %v", s)
				}
				for _, variant := range s.Variants() {
					if !hasVariant(s.With("standby"), variant) {
						t.Fatalf("%s has no ready standby: %v", variant, s)
					}
				}
				return rebuilt(s) && s.Counters.Rotations >= first.Counters.Rotations+6
			})
			t.Logf("%d rotations in %v", last.Counters.Rotations-first.Counters.Rotations, last.WallTime.Sub(first.WallTime))
			// A cell that rotates this fast is seldom whole, so the drill ends without waiting for that.
			r.conclude()
			r.expectNoErrors()
			r.expectEjectedOnly()
		})
	}
}

func TestRotationLeavesTheLastStandbys(t *testing.T) {
	r := start(t, setup{up: slices.Concat(rotating, threeVariants, []string{"--standbys", "3"})})
	time.Sleep(form(2*lateness, time.Minute))
	admin, err := r.client.Admin("")
	r.must(err)
	if err := admin.Rotate(r.patiently(), r.actives()[0].ID); err == nil || !strings.Contains(err.Error(), "last ready standby") {
		t.Errorf("an order to rotate gave %v", err)
	}
	r.expectNoErrors()
	if s := r.Status(); s.Counters.Rotations != 0 {
		t.Errorf("%d rotations took a variant's last standby", s.Counters.Rotations)
	}
}
