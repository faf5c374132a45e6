package monitor

import (
	"testing"

	"ledgerline/internal/core/wire"
)

// No round is dropped here, as when one seat dawdles.
func TestSettledReadsAreLetGoUnlessProbed(t *testing.T) {
	const first, probed, settled, last = 5, 6, 8, 9
	var r reads
	for number := uint64(first); number <= last; number++ {
		round := &wire.Round{Reads: []*wire.Bundle{{Probe: number == probed}}}
		r.add(&wire.Delivery{Number: number}, round, [][]byte{[]byte("calls")})
	}
	sent, _ := r.attach(&wire.Delivery{Number: first})
	for through := range uint64(settled + 1) {
		r.settle(through)
	}
	for _, held := range r.rounds {
		number := held.delivery.Number
		if want := number == probed || number > settled; (held.delivery.Reads != nil) != want {
			t.Errorf("round %d holds %q", number, held.delivery.Reads)
		}
	}
	if sent.Reads == nil {
		t.Error("a message was changed after it had been sent")
	}
}
