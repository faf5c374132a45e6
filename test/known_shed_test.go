//go:build known

package test

import (
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
)

// One holder is half as fast as the others, and the variant in reserve is faster than any. It fails only now and then.
func TestACellWithUnequalSeatsStaysWhole(t *testing.T) {
	staysWholeUnder(t, func(r *rig) (float64, func()) {
		const write = slowWrite / 5
		for i, holder := range r.actives() {
			r.inject(cell.InEveryCopy(fault.SlowWrites, holder.Variant).By(write * time.Duration(max(i, 1))).Lasting(untilHealed))
		}
		return 2 * float64(time.Second/write), func() {}
	})
}
