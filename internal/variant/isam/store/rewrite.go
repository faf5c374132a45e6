package store

import (
	"bytes"
	"errors"
	"math"
	"slices"
)

// rewriters is how many sections are rewritten at once.
const rewriters = 3

// rewrite is the writing of one section's pending rows to pages. A spill merges them, and the overflows that it does
// not keep, into a new overflow. A reorganisation merges all the parts into new primary areas, as many as are needed.
type rewrite struct {
	old        section
	reorganise bool
	// kept counts the oldest overflows, which stay as they are.
	kept       int
	successors layout
}

// isLittered holds for a section that is mostly deleted too, unless it is its table's first, so that no scan has to cross many of those.
func (s *section) isLittered() bool {
	if s.pending.deletions == 0 {
		return false
	}
	rows := s.primary.rowCount()
	// Any row of an overflow may be a deletion. Most tables' have at most three quarters as many, so a few more never call for a rewrite.
	_, overflowRows := s.overflowSize(0)
	mayBeDeleted := s.pending.deletions + overflowRows
	isMostlyDeleted := 2*s.pending.deletions > rows || mayBeDeleted > rows*7/8
	return s.pending.deletions >= mostDeletions || len(s.low) > 1 && isMostlyDeleted
}

// overflowsFor returns how many overflows a section may have. Each more spares rewrites, and costs a listing a read.
func (t *Tables) overflowsFor(s *section) int {
	if among(t.schema.SeldomRead, s) {
		return mostOverflows
	}
	return 1
}

func (t *Tables) planRewrite(s *section) rewrite {
	most := t.overflowsFor(s)
	kept := s.tiers
	spillBytes := s.pending.rowBytes()
	// Once there is no room for another, each overflow that stays must outweigh all that is merged above it.
	for s.tiers >= most && kept > 0 && (kept >= most || s.overflows[kept-1].bytes() <= spillBytes) {
		kept--
		spillBytes += s.overflows[kept].bytes()
	}
	overflowBytes, overflowRows := s.overflowSize(0)
	overflowBytes += s.pending.rowBytes()
	overflowRows += s.pending.rowCount()
	// Reorganising once the spills have cost as much keeps the sum of both near its least.
	spent := s.spilledBytes+spillBytes > s.primary.bytes()
	crowded := overflowBytes > s.primary.bytes()*3/4 || overflowRows > s.primary.rowCount()*3/4
	if most == mostOverflows {
		// Such a table's rows are not overwritten, so reorganising frees nothing, and only keeps sections small.
		spent = false
		crowded = s.primary == nil || s.primary.bytes()+overflowBytes > t.splitBytes(s.primary)
	}
	if spent || crowded || s.isLittered() {
		return rewrite{old: *s, reorganise: true}
	}
	return rewrite{old: *s, kept: kept}
}

// splitBytes is how large a section with several overflows grows. Those that were cut together grow alike, so each has its own limit.
func (t *Tables) splitBytes(primary *area) int {
	const least, spread = 6, 8
	return t.sectionBytes * (least + (int(primary.id)+int(t.phase*spread))%spread)
}

// source returns the parts that the rewrite merges.
func (r *rewrite) source() section {
	source := r.old
	if !r.reorganise {
		source.primary = nil
		source.tiers = copy(source.overflows[:], r.old.overflows[r.kept:r.old.tiers])
	}
	return source
}

// replaced returns the areas that the rewrite does away with.
func (r *rewrite) replaced() []*area { return new(r.source()).areas() }

// carriedBytes is how much of the old areas the rewrite writes again.
func (r *rewrite) carriedBytes() int { return new(r.source()).storedBytes() }

// withRewrites puts the successors in place of the sections that a pass has rewritten, with the rows that have come meanwhile.
func (t *Tables) withRewrites(current layout, p pass) *edition {
	slices.SortFunc(p.rewrites, func(a, b rewrite) int { return bytes.Compare(a.old.low, b.old.low) })
	next := make(layout, 0, len(current)+len(p.rewrites))
	copied := 0
	for _, r := range p.rewrites {
		index := current.find(r.old.low)
		next = append(next, current[copied:index]...)
		next = append(next, r.successors...)
		copied = index + 1
	}
	next = append(next, current[copied:]...)
	e := editionOf(next)
	for _, r := range p.rewrites {
		late := current[current.find(r.old.low)].pending.after(&r.old.pending)
		t.add(e, late, p.begun)
	}
	return e
}

// writer holds the buffers of one rewrite at a time.
type writer struct {
	builder builder
	pages   sweep
}

func (w *writer) rewrite(t *Tables, r *rewrite) error {
	for _, a := range r.replaced() {
		t.residence.claim(&r.old, -len(a.resident))
	}
	w.pages.file = t.file
	w.builder.reset(t, &r.old)
	rows := Cursor{withDeletions: !r.reorganise}
	rows.open(&w.pages, layout{new(r.source())}, r.old.low, nil, math.MaxInt32)
	areas, err := w.writeAreas(t, r, &rows)
	if err != nil {
		return err
	}
	if !r.reorganise {
		spilled := section{low: r.old.low, primary: r.old.primary, tiers: r.kept, spilledBytes: r.old.spilledBytes + areas[0].bytes()}
		copy(spilled.overflows[:], r.old.overflows[:r.kept])
		spilled.pile(areas[0])
		r.successors = layout{&spilled}
		return nil
	}
	for _, a := range areas {
		r.successors = append(r.successors, &section{low: slices.Clone(a.fence(0)), primary: a})
	}
	// An empty section leaves its keys to the one before, unless it is its table's first.
	if len(areas) == 0 && len(r.old.low) <= 1 {
		r.successors = layout{{}}
	}
	if len(r.successors) > 0 {
		r.successors[0].low = r.old.low
	}
	return nil
}

func (w *writer) writeAreas(t *Tables, r *rewrite, rows *Cursor) (areas []*area, err error) {
	b := &w.builder
	cut := func(pages int) error {
		a := b.cut(areaID(t.nextArea.Add(1)-1), pages)
		resident := t.residence.claim(&r.old, a.bytes())
		if resident {
			a.resident = slices.Clone(b.image[:a.bytes()])
		}
		areas = append(areas, a)
		return t.file.write(b.image, a)
	}
	for err == nil && rows.move() {
		b.add(rows.leader.key, rows.leader.value, rows.leader.packing())
		// Cutting late leaves no tiny section behind.
		if r.reorganise && len(b.data) > t.sectionBytes*3/2 && len(b.pages) > 1 {
			err = cut(len(b.pages) * 2 / 3)
		}
	}
	b.closePage()
	if err == nil && len(b.pages) > 0 {
		err = cut(len(b.pages))
	}
	return areas, errors.Join(err, w.pages.err)
}
