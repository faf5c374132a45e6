package rules

import (
	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// This file keeps the list of the inodes that Rename and Link have given a place (§7, §8).
// An arrival's position is its sequence less one.

type arrival struct{ inode, directory uint64 }

const (
	sheetArrivals = 1024
	ringSheets    = meta.KeptArrivals / sheetArrivals
)

// An arrivalSheet has neighbouring arrivals. They are kept in sheets so that no step copies them all.
type arrivalSheet [sheetArrivals]arrival

// arrivalRecords has the arrival table by slot, in a store without a machine. A resync may leave it with holes for a while.
type arrivalRecords struct {
	count uint64
	ring  [ringSheets]*arrivalSheet
}

func (r *arrivalRecords) absorb(slot uint64, change record.Change) {
	if slot == 0 {
		r.count = row(change, decodeNumber)
		return
	}
	sheet := &r.ring[(slot-1)/sheetArrivals%ringSheets]
	if *sheet == nil {
		*sheet = new(arrivalSheet)
	}
	(*sheet)[(slot-1)%sheetArrivals] = row(change, decodeArrival)
}

func decodeArrival(d decoder) arrival {
	d.uint() // The sequence follows from the slot and the count.
	return arrival{d.uint(), d.uint()}
}

// history takes over the sheets.
func (r *arrivalRecords) history() arrivalHistory {
	h := arrivalHistory{count: r.count}
	for i := range uint64(ringSheets) {
		h.sheets = append(h.sheets, r.ring[(r.count/sheetArrivals+i)%ringSheets])
	}
	// One sheet of the ring has both the newest arrivals and the oldest, which views may need after they are replaced.
	newest := new(arrivalSheet)
	if h.sheets[0] != nil {
		*newest = *h.sheets[0]
	}
	h.sheets = append(h.sheets, newest)
	return h
}

// An arrivalHistory has the last arrivals. They are only ever appended to, so a view shares them without a lock.
type arrivalHistory struct {
	count uint64
	// sheets has one more than the ring. The next arrival belongs in the last.
	sheets []*arrivalSheet
}

// dropped returns the position of the oldest arrival that is kept.
func (h *arrivalHistory) dropped() uint64 { return h.count - min(h.count, meta.KeptArrivals) }

func (h *arrivalHistory) at(position uint64) *arrival {
	sheet := h.sheets[ringSheets-(h.count/sheetArrivals-position/sheetArrivals)]
	if sheet == nil {
		panic(inconsistent("arrival %d has no record", position+1))
	}
	return &sheet[position%sheetArrivals]
}

// arrive is given an inode at its new place. It only adds to the bill, since a write that runs ahead cannot know its sequence.
func (t *task) arrive(i *inode) {
	free := bit(1, t.bill.arrivals[0].inode != 0)
	t.bill.arrivals[free] = arrival{i.number, i.directory}
}

func (h *arrivalHistory) record(b *bill) {
	for i := 0; i < len(b.arrivals) && b.arrivals[i].inode != 0; i++ {
		*h.at(h.count) = b.arrivals[i]
		h.count++
		if h.count%sheetArrivals == 0 {
			h.sheets = append(h.sheets[1:], new(arrivalSheet))
		}
	}
}

// reportSince reports the records in which a history differs from one with a lower count.
func (h *arrivalHistory) reportSince(oldCount uint64, r *report) {
	if h.count == oldCount {
		return
	}
	r.changes.Put(r.key.stem(arrivalTable, 0), r.value.uint(h.count))
	for position := max(oldCount, h.dropped()); position < h.count; position++ {
		a := h.at(position)
		r.changes.Put(r.key.stem(arrivalTable, 1+position%meta.KeptArrivals), r.value.uint(position+1).uint(a.inode).uint(a.directory))
	}
}

func (t *task) replyArrivals() {
	h := &t.arrivals
	var listed uint64
	if h.dropped() <= t.Cursor && t.Cursor < h.count {
		listed = min(h.count-t.Cursor, uint64(t.limit()))
	}
	t.reply = t.reply.byte(arrivalsSection).uint(t.globals.leap).uint(h.count).uint(listed)
	for i := range listed {
		a := h.at(t.Cursor + i)
		t.reply = t.reply.uint(a.inode).uint(a.directory)
	}
}
