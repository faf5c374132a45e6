package console

import (
	"testing"
	"time"

	"ledgerline/client"
)

func TestSamplesAreRatesOverEveryGatewayOfTheCell(t *testing.T) {
	h := newHistory()
	add := func(second int64, counters client.Counters, traffic ...client.Traffic) []sample {
		return h.add(time.Unix(second, 0), client.CellStatus{Name: "c", Counters: counters}, traffic)
	}
	gateway := func(id string, unvoted uint64, reads client.Waits) client.Traffic {
		return client.Traffic{Cell: "c", Gateway: id, Reads: reads, Unvoted: unvoted}
	}
	add(10, client.Counters{Reads: 1000, Decisions: 50}, gateway("g1", 7, client.Waits{1000: 500}), gateway("g2", 9, client.Waits{900_000: 500}))
	// g2 has restarted, and g3 is heard for the first time.
	samples := add(12, client.Counters{Reads: 1200, Decisions: 70, Voided: 4},
		gateway("g1", 11, client.Waits{1000: 690}), gateway("g2", 0, client.Waits{8000: 10}), gateway("g3", 99, client.Waits{900_000: 500}),
		client.Traffic{Cell: "other", Gateway: "g1", Unvoted: 1000})
	want := sample{AtMS: 12_000, Reads: 100, Expiries: 8, Unvoted: 2, ReadP99MS: 8, MedianMS: 1}
	if len(samples) != 1 || samples[0] != want {
		t.Fatalf("got %+v, want %+v", samples, want)
	}

	if got := h.add(time.Unix(13, 0), client.CellStatus{Name: "c", Stale: true}, nil); len(got) != 1 {
		t.Errorf("a stale status made a sample: %+v", got)
	}
	for second := range int64(2 * maxSamples) {
		add(14+second, client.Counters{})
	}
	if len(h.samples) != maxSamples || samples[0] != want {
		t.Errorf("%d samples are kept, and one that was published is now %+v", len(h.samples), samples[0])
	}
}
