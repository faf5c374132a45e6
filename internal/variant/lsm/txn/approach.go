package txn

import (
	"ledgerline/internal/variant"
	"ledgerline/internal/variant/lsm/layout"
)

// Lookahead is how many guesses to approach at a time.
const Lookahead = 32

// Approach loads what checking and committing some guesses will need, and changes nothing. They were made on other
// processors, and the serial stage would wait for each of their cache lines in turn. Here short loops wait for many at once.
func (r *Round) Approach(coming []*Tx) {
	h := r.history
	var sum uint64
	for _, tx := range coming {
		sum += uint64(tx.at) + uint64(len(tx.marks)+len(tx.writes)+len(tx.posts)) + uint64(tx.assumed.denied) + tx.charge.Account + uint64(len(tx.sealed)+len(tx.scans))
	}
	changes := make([]*change, 0, 6*Lookahead)
	for _, tx := range coming {
		if len(tx.marks) > 0 {
			sum += uint64(tx.marks[0].hash + tx.marks[len(tx.marks)-1].hash)
		}
		if len(tx.passed) > 0 {
			sum += uint64(tx.passed[0])
		}
		if len(tx.rises) > 0 {
			sum += tx.rises[0].gauge.Kind
		}
		for i := range tx.sealed {
			changes = append(changes, &tx.sealed[i])
		}
		h.coming.AddAttempt(tx.assumed.attempt)
		sum += layout.Glimpse(tx.assumed.claimant.Name)
	}
	for _, c := range changes {
		sum += c.hash + uint64(len(c.value))
	}
	for _, c := range changes {
		sum += h.bucketOf(c.hash).summary.Load() + uint64(h.recent[c.hash%uint64(len(h.recent))])
		sum += layout.Glimpse(c.value) + layout.Glimpse(c.old) + layout.Glimpse(c.key.Name())
		if c.shelf != nil {
			sum += c.shelf.tick.Load()
		}
	}
	for _, c := range changes {
		h.coming.Add(c.key, c.value, c.old == nil)
	}
	r.glimpsed += sum + h.live.Approach(&h.coming)
}

// ApproachDecisions is Approach for timers, of which nearly all are those of leases.
func (r *Round) ApproachDecisions(coming []variant.Timer) {
	h := r.history
	hashes := make([]uint64, 0, Lookahead)
	for _, timer := range coming {
		h.coming.Add(layout.Leases.Of(timer.ID), nil, false)
		hashes = append(hashes, layout.Leases.Of(timer.ID).Hash())
	}
	r.glimpsed += h.glimpse(hashes) + h.live.Approach(&h.coming)
}

func (h *History) glimpse(hashes []uint64) (sum uint64) {
	for _, hash := range hashes {
		sum += h.bucketOf(hash).summary.Load()
	}
	return sum
}
