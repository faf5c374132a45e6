package test

import (
	"flag"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/lab/cell"
)

var powerCuts = flag.Int("power-cuts", 3, "how often TestPowerCutsAloneDamageNoNodesData cuts the power")

// A cell rebuilds a damaged node, so right answers alone do not show that each store outlasts a power cut.
func TestPowerCutsAloneDamageNoNodesData(t *testing.T) {
	r := start(t, setup{volumes: true})
	before := r.awaitWhole().Nodes
	random := rand.New(rand.NewPCG(uint64(*seed), 0))
	for range *powerCuts {
		time.Sleep(time.Duration(random.ExpFloat64() * float64(3*time.Second)))
		r.inject(cell.Of(cell.PowerLoss, cell.EveryMachine))
		r.serve()
		r.awaitWhole()
	}
	for _, n := range before {
		for line := range strings.Lines(r.nodeLog(n)) {
			if strings.Contains(line, node.ErrDamaged.Error()) || strings.Contains(line, variant.ErrCorrupt.Error()) {
				t.Errorf("%s logged: %s", n.ID, line)
			}
		}
	}
}
