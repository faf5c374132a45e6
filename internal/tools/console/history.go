package console

import (
	"maps"
	"slices"
	"time"

	"ledgerline/client"
)

// maxSamples makes five minutes.
const maxSamples = 300

// sample is what a cell did since the sample before. Its counts are a second.
type sample struct {
	AtMS     int64   `json:"at_ms"`
	Reads    float64 `json:"reads"`
	Writes   float64 `json:"writes"`
	Expiries float64 `json:"expiries"`
	Unvoted  float64 `json:"unvoted"`
	// The waits are absent if no such request was answered.
	ReadP99MS  float64 `json:"read_p99_ms,omitempty"`
	WriteP99MS float64 `json:"write_p99_ms,omitempty"`
	MedianMS   float64 `json:"median_ms,omitempty"`
}

// history turns one cell's running counts into samples.
type history struct {
	at       time.Time
	counters client.Counters
	gateways map[string]client.Traffic
	samples  []sample
}

func newHistory() *history { return &history{gateways: map[string]client.Traffic{}} }

// add returns the samples so far, which it will not change. A cell that cannot be heard leaves a gap.
func (h *history) add(now time.Time, status client.CellStatus, traffic []client.Traffic) []sample {
	if status.Error != "" || status.Stale {
		return h.samples
	}
	reads, writes, unvoted := h.trafficSince(status.Name, traffic)
	if !h.at.IsZero() {
		// Void decisions are counted after the others, so expiries can seem to go back.
		rate := func(count, before uint64) float64 {
			return max(float64(count)-float64(before), 0) / now.Sub(h.at).Seconds()
		}
		c, old := status.Counters, h.counters
		s := sample{
			AtMS: now.UnixMilli(), Reads: rate(c.Reads, old.Reads), Writes: rate(c.Writes, old.Writes),
			Expiries: rate(c.Decisions+old.Voided, old.Decisions+c.Voided), Unvoted: rate(unvoted, 0),
			ReadP99MS: quantileMS(0.99, reads), WriteP99MS: quantileMS(0.99, writes), MedianMS: quantileMS(0.5, reads, writes),
		}
		h.samples = append(h.samples[max(len(h.samples)+1-maxSamples, 0):], s)
	}
	h.at, h.counters = now, status.Counters
	return h.samples
}

// trafficSince adds up what the cell's gateways have answered since each was last heard.
func (h *history) trafficSince(cell string, traffic []client.Traffic) (reads, writes client.Waits, unvoted uint64) {
	reads, writes = client.Waits{}, client.Waits{}
	for _, t := range traffic {
		if t.Cell != cell {
			continue
		}
		old, known := h.gateways[t.Gateway]
		if h.gateways[t.Gateway] = t; !known {
			continue
		}
		if restarted := t.Unvoted < old.Unvoted || fell(t.Reads, old.Reads) || fell(t.Writes, old.Writes); restarted {
			old = client.Traffic{}
		}
		addRise(reads, t.Reads, old.Reads)
		addRise(writes, t.Writes, old.Writes)
		unvoted += t.Unvoted - old.Unvoted
	}
	return reads, writes, unvoted
}

func fell(waits, old client.Waits) bool {
	for bound, count := range old {
		if waits[bound] < count {
			return true
		}
	}
	return false
}

func addRise(sum, waits, old client.Waits) {
	for bound, count := range waits {
		sum[bound] += count - old[bound]
	}
}

// quantileMS returns the bound of the bucket that holds a quantile, or 0 if all are empty.
func quantileMS(q float64, histograms ...client.Waits) float64 {
	sum, total := client.Waits{}, uint64(0)
	for _, waits := range histograms {
		addRise(sum, waits, nil)
	}
	for _, count := range sum {
		total += count
	}
	var seen uint64
	for _, bound := range slices.Sorted(maps.Keys(sum)) {
		if seen += sum[bound]; seen > 0 && float64(seen) >= q*float64(total) {
			return float64(bound) / 1000
		}
	}
	return 0
}
