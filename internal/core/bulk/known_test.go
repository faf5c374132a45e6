//go:build known

package bulk

import (
	"testing"

	"ledgerline/internal/core/node"
)

func TestTransfersInBurstsLeaveNoLongQueue(t *testing.T) {
	for _, carries := range []int{2.5e6, 12e6, 125e6} {
		r := newRig(carries, honest, liar)
		r.burst = node.Second / 4
		used, queue := r.run(90 * node.Second)
		if t.Logf("%d kB/s: %.0f%% used, and a median queue of %v", carries/1e3, 100*used, queue.Duration()); used < 0.4 || queue > node.Tenth/2 {
			t.Fail()
		}
	}
}
