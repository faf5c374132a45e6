//go:build known

package flow

import (
	"testing"

	"ledgerline/internal/core/node"
)

func TestAVerySlowSyncInAFullCellCostsALightNameNothing(t *testing.T) {
	for gateway := range 2 {
		for _, delay := range []node.Ticks{3 * node.Tenth, 4 * node.Tenth} {
			slowSyncsBesideALightName(t, gateway, delay)
		}
	}
}
