//go:build known

package sim

import (
	"slices"
	"testing"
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
