package rules

import (
	"cmp"

	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// The lists of the directories that have changed their parents, and of the inodes that have arrived (§8). Their tables are pinned, so no plan reads them.

// moveRecord returns the number in a move record, or 0 if there is none.
func (r *reader) moveRecord(sequence uint64) uint64 {
	f := text.Fields(r.value(r.key(moves, sequence)))
	return f.Uint()
}

// moveValue is the reverse of moveRecord.
func (s *scribe) moveValue(number uint64) string {
	if number == 0 {
		return ""
	}
	return s.End(text.AppendUint(s.Begin(), number))
}

// recordMove is for a directory that a crossing rename moves.
func (w *writer) recordMove(directory uint64) {
	w.moveCount++
	w.set(w.key(moves, 0), w.moveValue(w.moveCount-1), w.moveValue(w.moveCount))
	w.set(w.key(moves, w.moveCount), "", w.moveValue(directory))
	if w.moveCount > meta.KeptMoves {
		w.eraseUnread(w.key(moves, w.moveCount-meta.KeptMoves))
	}
}

// appendMoves looks up no record for a caller who is up to date, as mounts nearly always are.
func (r *reader) appendMoves(dst []byte, c *meta.Call) []byte {
	if r.planning {
		return dst
	}
	if c.Flags&meta.Arrivals != 0 {
		return r.appendArrivals(dst, c)
	}
	var listed uint64
	if c.Cursor < r.moveCount && r.moveRecord(c.Cursor+1) != 0 {
		listed = min(r.moveCount-c.Cursor, uint64(cmp.Or(c.Limit, meta.MaxList)))
	}
	dst = appendUints(append(dst, tagMoves), r.leapNumber, r.moveCount, listed)
	for i := range listed {
		dst = append(dst, r.value(r.key(moves, c.Cursor+1+i))...)
	}
	return dst
}

func (s *scribe) arrivalKey(sequence uint64) string {
	return s.key(arrivals, 1+(sequence-1)%meta.KeptArrivals)
}

func (r *reader) recordedArrivals() uint64 {
	f := text.Fields(r.value(r.key(arrivals, 0)))
	return f.Uint()
}

// recordArrival does not ask what the slot held, since that always differs. It leaves the count's record to the end of the round.
func (w *writer) recordArrival(inode, directory uint64) {
	w.arrivalCount++
	arrival := w.End(appendUints(w.Begin(), w.arrivalCount, inode, directory))
	w.set(w.arrivalKey(w.arrivalCount), unread, arrival)
}

func (w *writer) recordArrivalCount(before uint64) {
	if w.arrivalCount != before {
		w.set(w.key(arrivals, 0), w.moveValue(before), w.moveValue(w.arrivalCount))
	}
}

func (r *reader) appendArrivals(dst []byte, c *meta.Call) []byte {
	var listed uint64
	if c.Cursor < r.arrivalCount && r.arrivalCount-c.Cursor <= meta.KeptArrivals {
		listed = min(r.arrivalCount-c.Cursor, uint64(cmp.Or(c.Limit, meta.MaxList)))
	}
	dst = appendUints(append(dst, tagArrivals), r.leapNumber, r.arrivalCount, listed)
	for i := range listed {
		arrival := text.Fields(r.value(r.arrivalKey(c.Cursor + 1 + i)))
		arrival.Uint() // sequence
		dst = append(dst, arrival...)
	}
	return dst
}
