package sqlite

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// retry is the last answer given in one of a session's slots (spec §4).
type retry struct {
	slot      uint16
	id        uint64
	leaseTime uint64
	reply     []byte
}

func retrySlot(id uint64) uint16 { return uint16(id % meta.RetrySlots) }

func (m *machine) restoreRetries(table record.Batch) {
	// Two allocations serve all sessions, until each outgrows its part.
	table = bytes.Clone(table)
	all := make([]retry, 0, countRecords(table))
	var s *session
	for c := range table.All() {
		if number := keyNumber(c.Key); s == nil || s.number != number {
			s = m.sessions.owner(number)
		}
		d := decoder(c.Value)
		r := retry{id: d.uint(), leaseTime: d.uint()}
		r.reply, r.slot = d, binary.BigEndian.Uint16(c.Key[groupBytes:])
		all = append(all, r)
		s.retries = slices.Clip(all[len(all)-len(s.retries)-1:])
	}
	m.sessions.retries = len(all)
}

// writeOnce runs the call unless its session has run it, and appends the reply.
func (w *writer) writeOnce(dst []byte) []byte {
	s, id, slot := w.session, w.call.ID, retrySlot(w.call.ID)
	i := sort.Search(len(s.retries), func(i int) bool { return s.retries[i].slot >= slot })
	taken := i < len(s.retries) && s.retries[i].slot == slot
	switch {
	case taken && s.retries[i].id == id:
		return append(dst, s.retries[i].reply...)
	case taken && s.retries[i].id > id, id <= s.floor:
		return append(dst, byte(meta.StaleRequest))
	case !taken && w.sessions.retries >= meta.MaxRetries:
		return append(dst, byte(meta.Overloaded))
	case !taken:
		s.retries = slices.Insert(s.retries, i, retry{slot: slot})
		w.sessions.retries++
	}
	answered := w.answer(dst, w.run)
	r := &s.retries[i]
	r.id, r.leaseTime, r.reply = id, w.round.LeaseTime, append(r.reply[:0], answered[len(dst):]...)
	w.value = append(w.value[:0].uint(r.id).uint(r.leaseTime), r.reply...)
	w.out.Changes.Put(w.keyOf(tableRetry, s.number).be16(slot), w.value)
	return answered
}

// deleteRetry leaves it to the caller to take r out of the session.
func (w *writer) deleteRetry(s *session, r *retry) {
	w.out.Changes.Delete(w.keyOf(tableRetry, s.number).be16(r.slot))
	w.sessions.retries--
}

// purgeRetries deletes a session's old retry records, and says how many.
func (w *writer) purgeRetries(s *session) int {
	before := len(s.retries)
	s.retries = slices.DeleteFunc(s.retries, func(r retry) bool {
		old := r.leaseTime+meta.RetryKeepMillis <= w.round.LeaseTime
		if old {
			w.deleteRetry(s, &r)
			s.floor = max(s.floor, r.id)
		}
		return old
	})
	if len(s.retries) < before {
		w.putSession(s)
		s.retries = append([]retry(nil), s.retries...) // lets go of the room that a busy time needed
	}
	return before - len(s.retries)
}
