package store

import (
	"bytes"
	"errors"
	"math"
	"slices"
)

// rewriters is how many sections are rewritten at once.
const rewriters = 3

// rewrite is the writing of one section's pending rows to pages. A spill merges them into a new
// overflow area. A reorganisation merges all three parts into new primary areas, as many as are needed.
type rewrite struct {
	old        section
	reorganise bool
	successors []section
}

// isLittered holds for a section that is mostly deleted too, unless it is its table's first, so that no scan has to cross many of those.
func (s *section) isLittered() bool {
	rows := s.primary.rowCount()
	// Any row of the overflow may be a deletion. It has at most three quarters as many, so a few more never call for a rewrite.
	mayBeDeleted := s.pending.deletions + s.overflow.rowCount()
	isMostlyDeleted := 2*s.pending.deletions > rows || mayBeDeleted > rows*7/8
	return s.pending.deletions >= mostDeletions || len(s.low) > 1 && isMostlyDeleted
}

func planRewrite(s *section) rewrite {
	overflowBytes := s.overflow.bytes() + s.pending.rowBytes()
	overflowRows := s.overflow.rowCount() + s.pending.rowCount()
	// Reorganising once the spills have cost as much keeps the sum of both near its least.
	spent := s.spilledBytes+overflowBytes > s.primary.bytes()
	crowded := overflowBytes > s.primary.bytes()*3/4 || overflowRows > s.primary.rowCount()*3/4
	return rewrite{old: *s, reorganise: spent || crowded || s.isLittered()}
}

// replaced returns the areas that the rewrite does away with.
func (r *rewrite) replaced() []*area {
	areas := append([]*area{r.old.overflow}, r.old.copies...)
	if r.reorganise {
		areas = append(areas, r.old.primary)
	}
	return slices.DeleteFunc(areas, func(a *area) bool { return a == nil })
}

// carriedBytes is how much of the old areas the rewrite writes again.
func (r *rewrite) carriedBytes() int {
	if r.reorganise {
		return r.old.primary.bytes() + r.old.overflow.bytes()
	}
	return r.old.overflow.bytes()
}

// withRewrites puts the successors in place of the sections that a pass has rewritten, with the rows that have come meanwhile.
func (t *Tables) withRewrites(current layout, p pass) (next layout) {
	slices.SortFunc(p.rewrites, func(a, b rewrite) int { return bytes.Compare(a.old.low, b.old.low) })
	next = make(layout, 0, len(current)+len(p.rewrites))
	copied := 0
	for _, r := range p.rewrites {
		index := current.find(r.old.low)
		next = append(next, current[copied:index]...)
		next = append(next, r.successors...)
		copied = index + 1
	}
	next = append(next, current[copied:]...)
	for _, r := range p.rewrites {
		late := current[current.find(r.old.low)].pending.after(&r.old.pending)
		next = t.add(next, late, p.begun)
	}
	return next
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
	source := r.old
	if !r.reorganise {
		source.primary = nil
	}
	w.pages.file = t.file
	w.builder.reset(t, &r.old)
	rows := Cursor{withDeletions: !r.reorganise}
	rows.open(&w.pages, layout{source}, source.low, nil, math.MaxInt32)
	areas, err := w.writeAreas(t, r, &rows)
	if err != nil {
		return err
	}
	if !r.reorganise {
		spilledBytes := r.old.spilledBytes + areas[0].bytes()
		r.successors = []section{{low: r.old.low, primary: r.old.primary, overflow: areas[0], spilledBytes: spilledBytes}}
		return nil
	}
	for _, a := range areas {
		r.successors = append(r.successors, section{low: slices.Clone(a.fence(0)), primary: a})
	}
	// An empty section leaves its keys to the one before, unless it is its table's first.
	if len(areas) == 0 && len(r.old.low) <= 1 {
		r.successors = []section{{}}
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
