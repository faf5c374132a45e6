package sim

import (
	"io"
	"testing"
	"time"

	"ledgerline/internal/core/node"
)

// On a busy machine the nodes of a new cell start seconds apart. That is no
// fault of any of them, so the oracle excuses no ejection.
func TestNodesThatStartFarApartAreNotEjected(t *testing.T) {
	sweep(t, func(seed uint64, trace io.Writer) (Result, error) { return simulate(seed, trace, startFarApart) })
}

func startFarApart(w *world) {
	w.cell.RotateEvery = 0
	w.storm.kinds = []strike{{"none", func(*storm) {}}}
	w.storm.ends = pick[time.Duration](w, 1, 3, 8) * time.Second
	for _, s := range w.sites {
		if s.Kind == node.Executor || w.oneIn(3) {
			s.outages++
			w.after(w.between(0, w.storm.ends), func() { s.outages-- })
		}
	}
	w.runUntil(w.storm.ends + 4*time.Second)
	w.awaitCalm()
}
