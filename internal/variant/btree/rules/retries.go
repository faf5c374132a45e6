package rules

import (
	"slices"

	"ledgerline/internal/variant/btree/sorted"
	"ledgerline/meta"
)

// This file keeps retry records in the ledger.

// A retry is a record exactly if it has an ID.
type retry struct {
	slot          uint16
	id, leaseTime uint64
	reply         []byte
}

func (r retry) exists() bool { return r.id != 0 }

func (r retry) units() int64 {
	if !r.exists() {
		return 0
	}
	return int64(1 + len(r.reply)/meta.RetryUnitBytes)
}

// retries are the records of one session.
type retries struct {
	// cells ascend by slot. A deleted record leaves its cell vacant until most are, so that it moves no others.
	cells []retry
	count int
	// ids is nil until a write asks for the oldest record, so only a session that frees records pays for it.
	ids *sorted.Numbers
}

func (rs *retries) find(slot uint16) (position int, found bool) {
	if int(slot) < len(rs.cells) && rs.cells[slot].slot == slot {
		return int(slot), true
	}
	return slices.BinarySearchFunc(rs.cells, slot, func(r retry, slot uint16) int { return int(r.slot) - int(slot) })
}

// in returns the record in a slot, which may not exist.
func (rs *retries) in(slot uint16) retry {
	position, found := rs.find(slot)
	if !found {
		return retry{}
	}
	return rs.cells[position]
}

// all yields the records by their slots. They must not change meanwhile.
func (rs *retries) all(yield func(*retry) bool) {
	for i := range rs.cells {
		if rs.cells[i].exists() && !yield(&rs.cells[i]) {
			return
		}
	}
}

// lowestSlot is for a session that has a record.
func (rs *retries) lowestSlot() uint16 {
	return rs.cells[slices.IndexFunc(rs.cells, retry.exists)].slot
}

// oldest returns the record with the lowest ID, which exists unless there is none.
func (rs *retries) oldest() retry {
	if rs.ids == nil {
		rs.ids = new(sorted.Numbers)
		for r := range rs.all {
			rs.ids.Set(r.id, true)
		}
	}
	return rs.in(uint16(rs.ids.Lowest() % meta.RetrySlots))
}

// cellFor returns the cell of a slot, or else a vacant one that is where that belongs.
func (rs *retries) cellFor(slot uint16) *retry {
	position, found := rs.find(slot)
	switch {
	case found || position < len(rs.cells) && !rs.cells[position].exists():
	case position > 0 && !rs.cells[position-1].exists():
		position--
	default:
		rs.cells = slices.Insert(rs.cells, position, retry{})
	}
	return &rs.cells[position]
}

// put copies the reply. It returns the units of the record that it replaces, or 0.
func (rs *retries) put(r retry) (oldUnits int64) {
	cell := rs.cellFor(r.slot)
	oldUnits = cell.units()
	rs.index(cell, false)
	memory := cell.reply
	// Memory is used again unless that would keep more of it than the record is counted for.
	if cap(memory) > len(r.reply)+meta.RetryUnitBytes/2 {
		memory = nil
	}
	r.reply = append(memory[:0], r.reply...)
	*cell = r
	rs.index(cell, true)
	return oldUnits
}

// delete returns the units of the record that it deletes, or 0.
func (rs *retries) delete(slot uint16) (oldUnits int64) {
	const spareCells = 2
	position, found := rs.find(slot)
	if !found {
		return 0
	}
	cell := &rs.cells[position]
	oldUnits = cell.units()
	rs.index(cell, false)
	*cell = retry{slot: slot}
	if len(rs.cells) > 2*rs.count+spareCells {
		rs.cells = append([]retry(nil), slices.DeleteFunc(rs.cells, func(r retry) bool { return !r.exists() })...)
	}
	return oldUnits
}

// index adds a cell's record, if it has one, to the count and the IDs, or takes it out.
func (rs *retries) index(cell *retry, present bool) {
	if !cell.exists() {
		return
	}
	if present {
		rs.count++
	} else {
		rs.count--
	}
	if rs.ids != nil {
		rs.ids.Set(cell.id, present)
	}
}

func (l *Ledger) retryIn(key retrySlot) retry {
	return l.sessions.rows.get(key.session).holdings.retries.in(key.slot)
}

// putRetry copies the reply, and reports whether the slot had a record.
func (l *Ledger) putRetry(session uint64, r retry) (replaces bool) {
	held := l.sessions.rows.get(session).holdings
	if held == nil {
		held = l.hold(session, retryQuota, 1)
		defer l.hold(session, retryQuota, -1)
	}
	oldUnits := held.retries.put(r)
	if r.units() != oldUnits {
		l.hold(session, retryQuota, r.units()-oldUnits)
	}
	return oldUnits > 0
}

func (l *Ledger) deleteRetry(session uint64, slot uint16) {
	held := l.sessions.rows.get(session).holdings
	if held != nil {
		l.hold(session, retryQuota, -held.retries.delete(slot))
	}
}
