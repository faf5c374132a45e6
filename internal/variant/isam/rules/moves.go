package rules

import (
	"ledgerline/internal/variant/isam/live"
	"ledgerline/meta"
)

// The list of directories that have changed their parents (§7, §8). It is a live table, so nothing here waits for a page.

func recordMoves(r *request) {
	r.recordMove(&r.subject)
	if r.has(meta.Exchange) {
		r.recordMove(&r.target)
	}
}

func (r *request) recordMove(f *found) {
	if !f.isDirectory() {
		return
	}
	moves := &r.live.Moves
	count := moves.Get(live.MoveCount) + 1
	moves.Set(live.MoveCount, count)
	moves.Set(count, f.inode)
	if count > meta.KeptMoves {
		moves.Delete(count - meta.KeptMoves)
	}
}

func movesSection(r *request) {
	moves := &r.live.Moves
	count := moves.At(r.epoch, live.MoveCount)
	cursor := r.call.Cursor
	var shown uint64
	if cursor < count && moves.At(r.epoch, cursor+1) != 0 {
		shown = min(count-cursor, uint64(r.limit()))
	}
	w := r.section(movesTag, r.leap, count, shown)
	for i := range shown {
		w.Uint(moves.At(r.epoch, cursor+1+i))
	}
}
