//go:build known

package sim

import (
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/fault"
)

func TestCheckpointsAreMadeThoughEveryMonitorsDiskIsSlow(t *testing.T) {
	stage(t, func(c cast) {
		const span = 10 * time.Second
		c.set(fault.Setting{Kind: fault.SlowSyncs, Span: 250 * time.Millisecond}, span, c.sitesOf(node.Monitor)...)
		c.expectService(2 * time.Second)
		before := c.oracle.view.Certified
		c.expectService(span - 2*time.Second)
		if c.oracle.view.Certified == before {
			c.violate(Serves, "writes were confirmed for 8 s, and no checkpoint was made")
		}
	})
}

// A disk counts as hung after a second, and the demotion is proposed within that second.
func TestADemotionThatCannotCommitShutsNobodyOut(t *testing.T) {
	stage(t, func(c cast) { c.expectServiceAfterAReturn(1500 * time.Millisecond) })
}
