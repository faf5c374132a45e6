package store

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
)

const (
	// rewriters is how many sections are rewritten at once.
	rewriters = 3
	// mostDeletions is how many pending deletions a section of a ranged table may gather.
	mostDeletions = 8192
	// churnDiscount is how many times fuller than the others a section of a churning table must be to be written first.
	churnDiscount = 8
)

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

func (t *Tables) rewriteUntilStopped() {
	var writers [rewriters]writer
	for t.err() == nil {
		select {
		case <-t.stop:
			return
		case <-t.toRewrite:
			t.alone(func() error { return t.rewriteSome(&writers, false) })
		}
	}
}

// isUrgent reports whether a section must be rewritten even if memory is not short.
func (t *Tables) isUrgent(s *section) bool {
	return s.pending.rowBytes() >= 4*t.sectionBytes || s.pending.deletions > 0 && among(t.schema.Ranged, s) && s.isLittered()
}

// excessBytes is positive when memory for pending rows is short.
func (t *Tables) excessBytes(sections layout) int {
	return sections.pendingBytes() - t.pendingBytes*7/8
}

// needsPass reports whether choose would find anything. Few batches make it so, and asking costs less than waking the rewriter.
func (t *Tables) needsPass(sections layout) bool {
	for i := range sections {
		if t.isUrgent(&sections[i]) {
			return true
		}
	}
	return t.excessBytes(sections) > 0
}

// choose returns the rewrites of one pass: of the sections that cannot wait, and then of the fullest while memory is short.
func (t *Tables) choose(sections layout, all bool) (chosen []rewrite) {
	type candidate struct{ index, urgency int }
	const cannotWait = 1 << 40
	var candidates []candidate
	storedBytes := 0
	for i := range sections {
		s := &sections[i]
		storedBytes += s.primary.bytes()
		urgency := s.pending.memoryBytes()
		if urgency == 0 {
			continue
		}
		if among(t.schema.Churning, s) {
			urgency /= churnDiscount
		}
		if all || t.isUrgent(s) {
			urgency += cannotWait
		}
		candidates = append(candidates, candidate{i, urgency})
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.urgency, a.urgency) })

	// What a pass replaces is on the disk twice until the pass ends.
	passBytes := max(8*t.sectionBytes, storedBytes/200)
	excessBytes := t.excessBytes(sections)
	if excessBytes > 0 {
		excessBytes += t.pendingBytes / 64
	}
	for _, c := range candidates {
		if passBytes <= 0 || c.urgency < cannotWait && excessBytes <= 0 {
			break
		}
		r := planRewrite(&sections[c.index])
		chosen = append(chosen, r)
		excessBytes -= r.old.pending.memoryBytes()
		passBytes -= r.old.pending.rowBytes()
		for _, a := range r.replaced() {
			passBytes -= a.bytes()
		}
	}
	return chosen
}

// rewriteSome makes one pass, if any is called for. With all, every pending row calls for one.
func (t *Tables) rewriteSome(writers *[rewriters]writer, all bool) error {
	pass := t.choose(t.layout(), all)
	if len(pass) == 0 {
		return nil
	}
	err := t.carryOut(writers, pass)
	if err != nil {
		return err
	}
	t.install(pass)
	var replaced []*area
	for _, r := range pass {
		replaced = append(replaced, r.replaced()...)
	}
	wake(t.toRewrite)
	oldest, _ := t.Marks()
	return t.commit(oldest, replaced)
}

func (t *Tables) carryOut(writers *[rewriters]writer, pass []rewrite) error {
	err := shareOut(len(writers), len(pass), func(w, i int) error { return writers[w].rewrite(t, &pass[i]) })
	return errors.Join(err, t.file.writing.Sync())
}

// install publishes the successors of the rewritten sections, with the rows that have come meanwhile.
func (t *Tables) install(pass []rewrite) {
	slices.SortFunc(pass, func(a, b rewrite) int { return bytes.Compare(a.old.low, b.old.low) })
	t.mu.Lock()
	defer t.mu.Unlock()
	current := t.layout()
	var next layout
	copied := 0
	for _, r := range pass {
		index := current.find(r.old.low)
		next = append(next, current[copied:index]...)
		next = append(next, r.successors...)
		copied = index + 1
	}
	next = append(next, current[copied:]...)
	for _, r := range pass {
		late := current[current.find(r.old.low)].pending.after(&r.old.pending)
		next = t.add(next, late)
	}
	t.publish(next)
	t.room.Broadcast()
}

// commit writes a catalog of the published layout, whose areas are durable, and gives up the areas that it no longer has.
func (t *Tables) commit(oldest uint64, replaced []*area) error {
	t.mu.Lock()
	c := catalog{secret: t.secret, nextArea: areaID(t.nextArea.Load()), sections: t.layout()}
	c.marks = marks{oldest, max(t.durable.newest, t.applied)}
	t.mu.Unlock()
	err := t.onDisk.replace(t.folder, c.encode())
	if err != nil {
		return err
	}
	unused := map[extent]bool{}
	for _, a := range replaced {
		for _, e := range a.extents {
			unused[e] = true
		}
	}
	for i := range c.sections {
		for _, a := range c.sections[i].copies {
			for _, e := range a.extents {
				delete(unused, e)
			}
		}
	}
	t.file.space.retire(slices.Collect(maps.Keys(unused)))
	t.mu.Lock()
	defer t.mu.Unlock()
	t.durable = c.marks
	return nil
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
