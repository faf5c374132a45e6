package txn

import (
	"slices"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/live"
)

// Round is the serial stage at work on one round. It holds the lock of the live tables, and no other reader sees its changes until End.
type Round struct {
	round
	history  *History
	pin      Pin
	wallTime int64
	// sorted is how many of its changes a scan can already find.
	sorted int
	// changedBytes is about what its changes will take in a batch.
	changedBytes int
	// Fetches counts what its transactions asked of the store.
	Fetches int
}

// Begin opens the next round. Its transactions read the store under the given pin, which is the one that their guesses had.
func (h *History) Begin(next *variant.Round, pin Pin) *Round {
	const usualChangesInWrite = 4
	h.live.Lock()
	r := &Round{history: h, pin: pin, wallTime: next.WallTime}
	r.Snapshot = Snapshot{Tick: h.Latest().Tick + 1, Round: next.Number, Audit: h.Latest().Audit}
	r.changes = make([]*change, 0, usualChangesInWrite*len(next.Writes)+len(next.Decisions))
	return r
}

// Enter begins a run of a transaction against the state as it is now.
func (r *Round) Enter(tx *Tx) {
	tx.restart(r.pin, r.Snapshot)
	tx.serial = r
}

// Commit makes the effects of a transaction that was sealed and holds, or that was entered. Number stamps the directories that it touched.
func (r *Round) Commit(tx *Tx, number uint64) {
	if !tx.guessing {
		Seal(tx)
	}
	if tx.assumed.attempt.Unanswered != 0 {
		r.free(tx.assumed.attempt)
	}
	const manyWrites = 8
	if !tx.guessing && len(tx.writes) >= manyWrites {
		r.approachWrites(tx.sealed[:len(tx.writes)])
	} else {
		for i := range tx.writes {
			r.applyWrite(&tx.sealed[i])
		}
	}
	for i := range tx.touches {
		r.applyTouch(&tx.sealed[len(tx.writes)+i], number)
	}
	if tx.charge != (Charge{}) {
		r.applyCharge(tx.charge)
	}
	for _, rise := range tx.rises {
		r.history.rises[rise.gauge] += rise.by
	}
	if tx.prolonged.session != 0 {
		r.applyProlonging(tx.prolonged)
	}
	for _, directory := range tx.moved {
		r.applyMove(directory)
	}
	r.history.arrived = append(r.history.arrived, tx.arrived...)
	if len(tx.posts) > 0 {
		r.applyPosts(tx)
	}
	if len(tx.recorded.lengths) > 0 {
		r.history.recorded.add(&tx.recorded)
	}
	// A guess is not used again, and whoever releases it can clear it.
	if !tx.guessing {
		tx.Discard()
	}
}

func (r *Round) applyWrite(c *change) {
	switch {
	case c.key.Table == layout.Directories:
		r.history.reshaped.note(c.hash, r.Tick)
	case c.key.Table == layout.Trash && c.value != nil:
		r.history.lowerTrashFront(c.key)
	}
	r.apply(c)
}

// put is apply for a change that is made here, which is allocated only if it is the key's first of the round.
func (r *Round) put(key layout.Key, old, value []byte) {
	hash := key.Hash()
	earlier := r.history.changeAt(key, hash, r.Tick)
	if earlier == nil {
		r.apply(r.history.newChange(key, old, value))
		return
	}
	earlier.value = value
	if key.Table.IsLive() {
		r.history.live.Set(key, value)
	}
}

func (r *Round) apply(c *change) {
	if !c.key.Table.IsLive() {
		r.note(c)
		return
	}
	tables := r.history.live
	present := tables.Get(c.key)
	if live.HoldsValues(c.key.Table) {
		c.old = present
	}
	// A handle or lease keeps its inode and its kind, so either of its values tells.
	either := c.value
	if either == nil {
		either = present
	}
	derived := tables.AppendDerived(make([]layout.Key, 0, live.MostDerived), c.key, either)
	var before [live.MostDerived][]byte
	for i, key := range derived {
		before[i] = tables.Get(key)
	}
	r.note(c)
	tables.Set(c.key, c.value)
	// Derived records are read under the tables' lock, so nobody sees these early.
	for i, key := range derived {
		r.note(r.history.newChange(key, before[i], tables.Get(key)))
	}
}

// note adds a change to the history, or folds it into the key's earlier one of this round.
func (r *Round) note(c *change) {
	earlier := r.history.changeAt(c.key, c.hash, r.Tick)
	if earlier != nil {
		if c.shelf != nil && earlier.value == nil && c.value != nil {
			r.history.order.revive(c)
		}
		earlier.value = c.value
		return
	}
	c.tick = r.Tick
	r.history.push(c)
	r.changes = append(r.changes, c)
	r.changedBytes += 2*layout.FamilyBytes + len(c.key.Name()) + len(c.value)
	if c.shelf != nil && Tick(c.shelf.tick.Load()) != r.Tick {
		c.shelf.tick.Store(uint64(r.Tick))
	}
}

func (r *Round) sortOwnKeys() {
	for _, c := range r.changes[r.sorted:] {
		r.history.order.add(c)
	}
	r.sorted = len(r.changes)
}

// End publishes the round, and appends its changes as §3 counts them.
func (r *Round) End(changes *record.Batch) Snapshot {
	h := r.history
	r.putGauges()
	r.putArrivals()
	r.putPages()
	r.Audit = h.auditLog().Terms()
	r.Base = layout.ParseGlobals(h.live.Get(layout.Globals.Of(0))).Base
	h.publish(new(r.round))
	h.live.Unlock()

	*changes = slices.Grow(*changes, r.changedBytes)
	var buffer [layout.MaxKeyBytes]byte
	for _, c := range r.changes {
		largeValueWasSet := c.key.Table == layout.XattrValues && c.value != nil
		if !c.key.Table.IsDerived() && (largeValueWasSet || !same(c.old, c.value)) {
			changes.Add(record.Change{Key: c.key.Append(buffer[:0]), Value: c.value, Deleted: c.value == nil})
		}
	}
	return r.Snapshot
}
