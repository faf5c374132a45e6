//go:build known

package sim

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/fault"
)

// LIM4a: see journal/seats-on-slow-machines.md. The first slow machine's seat joins another, whose machine then slows.
func TestTwoSeatsOnAMachineThatSlowsCostNoRefusal(t *testing.T) {
	cases := SlowCases()
	moving := cases[slices.IndexFunc(cases, func(c SlowCase) bool { return c.Name == "three/moving/cpu50" })]
	for seed := range uint64(3) {
		if _, err := moving.Run(1+seed, plotTrace(t)); err != nil {
			t.Fatal(err)
		}
	}
}

// LIM4a: see journal/bugs/TC6-a-slow-machines-seat-went-to-a-liar.md.
func TestALieJustAfterASeatsMachineHasSlowedCostsNoRefusal(t *testing.T) {
	overlap := SlowCase{faults: 2, apart: true, rated: 2 * slowLoad, plot: func(r *slowRun) {
		const span = 4 * time.Second
		slow := r.holderAwayFromLeader()
		r.onset = 0
		r.slowDown(slowness{processor: 11, slice: 20 * time.Millisecond}, span, slow.machine.sites()...)
		r.pass(r.between(200*time.Millisecond, 500*time.Millisecond))
		lying(fault.Setting{Kind: fault.LieReads})(r, r.prefer(r.holders(), func(s *site) bool { return s != slow }), span)
		r.pass(span)
	}}
	for seed := range uint64(5) {
		if _, err := overlap.Run(1+seed, plotTrace(t)); err != nil {
			t.Fatal(err)
		}
	}
}
