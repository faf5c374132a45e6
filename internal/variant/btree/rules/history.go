package rules

import (
	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// This file keeps the list of the directories that have changed their parents (§7, §8).

// moveRecords has the move table by sequence, in a store without a machine. A resync may leave it with holes for a while.
type moveRecords map[uint64]uint64

func (r moveRecords) set(sequence, number uint64, exists bool) {
	if exists {
		r[sequence] = number
	} else {
		delete(r, sequence)
	}
}

func (r moveRecords) history() moveHistory {
	h := moveHistory{count: r[0], kept: make([]uint64, min(r[0], meta.KeptMoves))}
	for i := range h.kept {
		h.kept[i] = r[h.dropped()+1+uint64(i)]
	}
	return h
}

// A moveHistory has the directories of the last moves. They are only ever appended to, so a view shares them without a lock.
type moveHistory struct {
	count uint64
	kept  []uint64
}

// dropped returns the highest sequence that is no longer kept, or 0.
func (h *moveHistory) dropped() uint64 { return h.count - uint64(len(h.kept)) }

// recordMove is for an inode that has crossed, or nil. A write that moves a directory runs by itself.
func (t *task) recordMove(i *inode) {
	if i == nil || !i.isDirectory() {
		return
	}
	h := &t.machine.moves
	h.count++
	h.kept = append(h.kept, i.number)
	if len(h.kept) > meta.KeptMoves {
		h.kept = h.kept[1:]
	}
}

// reportSince reports the records in which a history differs from an earlier one.
func (h *moveHistory) reportSince(old moveHistory, r *report) {
	if h.count == old.count {
		return
	}
	var key [stemBytes]byte
	var value [10]byte
	add := func(sequence, number uint64, isDeleted bool) {
		change := record.Change{Key: encoder(key[:0]).stem(moveTable, sequence), Deleted: isDeleted}
		if !isDeleted {
			change.Value = encoder(value[:0]).uint(number)
		}
		r.changes.Add(change)
	}
	add(0, h.count, false)
	for sequence := old.dropped() + 1; sequence <= min(old.count, h.dropped()); sequence++ {
		add(sequence, 0, true)
	}
	for before := max(old.count, h.dropped()); before < h.count; before++ {
		add(before+1, h.kept[before-h.dropped()], false)
	}
}

type moves struct{}

func (moves) declare(footprint) {}

func (moves) run(t *task) meta.Code {
	if t.has(meta.Arrivals) {
		t.replyArrivals()
		return meta.OK
	}
	h := &t.moves
	var listed []uint64
	if h.dropped() <= t.Cursor && t.Cursor < h.count {
		listed = h.kept[t.Cursor-h.dropped():]
		listed = listed[:min(len(listed), t.limit())]
	}
	t.reply = t.reply.byte(movesSection).uint(t.globals.leap).uint(h.count).uint(uint64(len(listed)))
	for _, directory := range listed {
		t.reply = t.reply.uint(directory)
	}
	return meta.OK
}
