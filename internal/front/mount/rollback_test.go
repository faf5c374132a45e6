package mount

import (
	"os"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

func TestAMountForgetsWhatTheCellHasLost(t *testing.T) {
	r := newRig(t)
	m, there := r.mount(), r.mount()
	r.ok(there.write("f", "first"))
	records := r.cell.Copy()
	r.ok(there.write("f", "the lost one"))
	r.holds(m.path("f"), "the lost one")
	r.cell.Recover(records)
	gatewaytest.Eventually(t, "the end of the cache's leases", func() bool { return must(os.Stat(m.path("f"))).Size() == 5 })
	r.holds(m.path("f"), "first")
	r.ok(m.write("f", "third"))
	r.holds(there.path("f"), "third")
}
