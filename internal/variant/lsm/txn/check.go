package txn

import (
	"slices"

	"ledgerline/internal/variant/lsm/live"
	"ledgerline/meta"
)

// assumptions are what a write took for true without reading a record. They are about the latest state, so a read, whose view may be older, makes none.
//
// A guess does not look at the counts behind them, which the serial stage is busy changing. It assumes the usual case, and is run again in any other.
type assumptions struct {
	// settings is nil unless it has used them.
	settings *live.Settings
	// denied is the facts that are not to be true of the claimant.
	denied   live.Standing
	claimant live.Claimant
	// attempt, unless it is zero, is to be one that the claimant may make.
	attempt live.Attempt
	// disturbed is to meet no cache lease.
	disturbed live.Disturbance
	// unusual is the other conditions that are not to be true.
	unusual []func(*live.Tables) bool
}

func (a *assumptions) hold(tables *live.Tables) bool {
	switch {
	case a.settings != nil && a.settings != tables.Settings(), tables.Blocks(&a.disturbed):
		return false
	case a.attempt.Session != 0 && !tables.Admits(a.attempt, a.claimant, a.denied):
		return false
	case a.attempt.Session == 0 && a.denied != 0 && tables.Standing(a.claimant)&a.denied != 0:
		return false
	}
	return !slices.ContainsFunc(a.unusual, func(isTrue func(*live.Tables) bool) bool { return isTrue(tables) })
}

// Settings returns the settings as they were before the write.
func (tx *Tx) Settings() *live.Settings {
	settings := tx.pin.history.live.Settings()
	if !tx.guessing {
		return settings
	}
	if tx.assumed.settings == nil {
		tx.assumed.settings = settings
	}
	return tx.assumed.settings
}

// Is reports whether a fact is true of the write's caller. A guess assumes not.
func (tx *Tx) Is(caller *meta.Caller, fact live.Standing) bool {
	tx.assumed.claimant = live.ClaimantOf(caller)
	tx.assumed.denied |= fact
	return !tx.guessing && tx.pin.history.live.Standing(tx.assumed.claimant)&fact != 0
}

// AssumesAdmitted reports whether the run may take it that its session and its request ID refuse nothing.
// A guess of a write does, since the serial stage has to load them anyway. Its commit then frees retry records.
func (tx *Tx) AssumesAdmitted(call *meta.Call) bool {
	if !tx.writing || call.Session == 0 || call.Op.NeedsID() && call.ID == 0 {
		return false
	}
	tx.assumed.claimant = live.ClaimantOf(&call.Caller)
	tx.assumed.attempt.Session = call.Session
	if call.Op.NeedsID() {
		tx.assumed.attempt.ID = call.ID
		tx.assumed.attempt.Unanswered = call.Unanswered
	}
	return true
}

// IsBlocked reports whether a cache lease stands in the write's way. A guess assumes not.
func (tx *Tx) IsBlocked(disturbed *live.Disturbance) bool {
	tx.assumed.disturbed = *disturbed
	return !tx.guessing && tx.pin.history.live.Blocks(disturbed)
}

// Unusually reports whether a condition was true before the write. A guess assumes not.
func (tx *Tx) Unusually(condition func(*live.Tables) bool) bool {
	if !tx.guessing {
		return condition(tx.pin.history.live)
	}
	tx.assumed.unusual = append(tx.assumed.unusual, condition)
	return false
}

// Survey lets a write look at the live tables as it likes. A guess that does so waits for the end of a round, and never holds.
func Survey[T any](tx *Tx, look func(*live.Tables) T) T {
	tables := tx.pin.history.live
	if tx.guessing {
		tx.unchecked = true
		tables.RLock()
		defer tables.RUnlock()
	}
	return look(tables)
}

// Holds reports whether a guess of a write would go the same way if it ran now.
func (r *Round) Holds(tx *Tx) bool {
	h := r.history
	if !tx.guessing || tx.unchecked || tx.audit != r.Audit || !tx.scansHold(tx.at) || !r.cameTrue(tx.foreseen) || !h.reshaped.areIntact(tx.passed, tx.at) {
		return false
	}
	for i, m := range tx.marks {
		if h.recent.mayHaveChanged(uint64(m.hash), tx.at) && !tx.readHolds(i, r.Tick) {
			return false
		}
	}
	return tx.assumed.hold(h.live) && !r.exceedsLimit(tx.charge) && r.hasRoom(tx.room)
}

// HoldsAt reports whether a guess of a read saw what it would have seen in a snapshot, be that earlier or later than its own.
func (tx *Tx) HoldsAt(at Snapshot) bool {
	tick := at.Tick
	if tx.unchecked || tx.audit.Mode != at.Audit.Mode {
		return false
	}
	if tx.at == tick {
		return true
	}
	for i := range tx.reads {
		if !tx.readHolds(i, tick) {
			return false
		}
	}
	return tx.scansHold(min(tx.at, tick)) && tx.pin.history.reshaped.areIntact(tx.passed, min(tx.at, tick))
}

func (tx *Tx) scansHold(since Tick) bool {
	for _, s := range tx.scans {
		if Tick(s.tick.Load()) > since {
			return false
		}
	}
	return true
}

// readHolds compares values, not versions, so a record that was changed and changed back is no conflict.
func (tx *Tx) readHolds(index int, tick Tick) bool {
	h := tx.pin.history
	since := min(tx.at, tick)
	m := tx.marks[index]
	r := &tx.reads[index]
	if m.shapeOnly && !h.reshaped.mayHaveChanged(uint64(m.hash), since) || !h.changedAfter(r.key, r.hash, since) {
		return true
	}
	last, next := h.around(r.key, r.hash, tick)
	switch {
	case last == nil:
		// The value at the tick is older than the history. So was the one that was read, unless it came from a change.
		return next != nil && next.tick > tx.at
	}
	return same(r.value, last.value)
}
