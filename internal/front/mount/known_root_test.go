//go:build known

package mount

import (
	"os"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

// TestAMountsRootHasItsTrueTimesWhileTheFirstCellIsDown is explained in journal/bugs/TE4-stale-root.md.
func TestAMountsRootHasItsTrueTimesWhileTheFirstCellIsDown(t *testing.T) {
	r := newRig(t)
	r.addVolume()
	r.ok(r.mount().write("f", "text"))
	want := must(r.client.Stat(t.Context(), "/"))
	r.cell.Gateways[0].Kill()
	defer r.cell.Gateways[0].Start()
	got, err := os.Stat(r.mountAs(gatewaytest.Admin, 0).dir)
	if err == nil && got.ModTime().UnixNano() != want.Mtime {
		t.Errorf("the root lacks its true mtime, and has %v", got.ModTime())
	}
}
