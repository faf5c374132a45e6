package rules

import (
	"ledgerline/internal/variant/isam/live"
	"ledgerline/meta"
)

// The lists of directories that have changed their parents, and of inodes that were given a place (§7, §8).
// Both are live tables, so nothing here waits for a page.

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

func arrivalSlot(sequence uint64) uint64 { return 1 + (sequence-1)%meta.KeptArrivals }

// recordArrivals is for a Link or a Rename.
func recordArrivals(r *request) {
	r.recordArrival(r.subject.inode, r.target.parent)
	if r.call.Op == meta.OpRename && r.has(meta.Exchange) {
		r.recordArrival(r.target.inode, r.subject.parent)
	}
}

func (r *request) recordArrival(inode, directory uint64) {
	arrivals := &r.live.Arrivals
	count := arrivals.Get(live.ArrivalCount).Sequence + 1
	arrivals.Set(live.ArrivalCount, live.Arrival{Sequence: count})
	arrivals.Set(arrivalSlot(count), live.Arrival{Sequence: count, Inode: inode, Directory: directory})
	arrivals.Warm(arrivalSlot(count + 1))
}

func arrivalsSection(r *request) {
	arrivals := &r.live.Arrivals
	count := arrivals.At(r.epoch, live.ArrivalCount).Sequence
	cursor := r.call.Cursor
	var shown uint64
	if cursor < count && count-cursor <= meta.KeptArrivals {
		shown = min(count-cursor, uint64(r.limit()))
	}
	w := r.section(arrivalsTag, r.leap, count, shown)
	for i := range shown {
		arrival := arrivals.At(r.epoch, arrivalSlot(cursor+1+i))
		w.Uint(arrival.Inode)
		w.Uint(arrival.Directory)
	}
}
