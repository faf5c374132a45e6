package rules

import (
	"cmp"

	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// The list of the directories that have changed their parents (§8). Its table is pinned, so no plan reads it.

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

// recordMove is for an inode that a crossing rename moves.
func (w *writer) recordMove(n *node) {
	if !n.isDirectory() || w.isVersion5() {
		return
	}
	w.moveCount++
	w.set(w.key(moves, 0), w.moveValue(w.moveCount-1), w.moveValue(w.moveCount))
	w.set(w.key(moves, w.moveCount), "", w.moveValue(n.inode))
	if w.moveCount > meta.KeptMoves {
		w.eraseUnread(w.key(moves, w.moveCount-meta.KeptMoves))
	}
}

// appendMoves looks up no record for a caller who is up to date, as mounts nearly always are.
func (r *reader) appendMoves(dst []byte, c *meta.Call) []byte {
	if r.planning {
		return dst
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
