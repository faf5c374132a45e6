package txn

import (
	"sync"
	"sync/atomic"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/live"
)

// Expire ends the leases, other than locks, that a round's decisions name rightly, on so many threads. It returns them
// in the order of the decisions, in a list that lasts until the next round. No other decision depends on them.
func (r *Round) Expire(decisions []variant.Timer, threads int) []live.Expiry {
	h := r.history
	clear(h.expiries)
	h.expiries = h.live.AppendExpiries(h.expiries[:0], decisions)
	if len(h.expiries) == 0 {
		return nil
	}
	// A change must be in the history before it is in the tables.
	share(threads, append([]func(){r.noteExpiries}, h.live.Unlink(h.expiries, (threads+1)/2)...))
	share(threads, h.live.Drop(h.expiries, threads))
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

// share runs tasks on so many threads. The caller is one, and never waits for a helper that has yet to begin.
func share(threads int, tasks []func()) {
	var taken atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(len(tasks))
	work := func() {
		for i := int(taken.Add(1)) - 1; i < len(tasks); i = int(taken.Add(1)) - 1 {
			tasks[i]()
			unfinished.Done()
		}
	}
	for range min(threads, len(tasks)) - 1 {
		go work()
	}
	work()
	unfinished.Wait()
}
