package txn

import (
	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/live"
)

// Expire ends the leases, other than locks, that a round's decisions name rightly. It returns them
// in the order of the decisions, in a list that lasts until the next round. No other decision depends on them.
func (r *Round) Expire(decisions []variant.Timer) []live.Expiry {
	h := r.history
	clear(h.expiries)
	h.expiries = h.live.AppendExpiries(h.expiries[:0], decisions)
	// A change must be in the history before it is in the tables.
	r.noteExpiries()
	h.live.Expire(h.expiries)
	return h.expiries
}

func (r *Round) noteExpiries() {
	const ahead = 8
	h := r.history
	changes := make([]change, len(h.expiries))
	for i := range len(changes) + ahead {
		if i < len(changes) {
			changes[i].set(h, layout.Leases.Of(h.expiries[i].Number), h.expiries[i].Record, nil)
			h.warmPlace(changes[i].hash)
		}
		if i >= ahead {
			r.note(&changes[i-ahead])
		}
	}
}
