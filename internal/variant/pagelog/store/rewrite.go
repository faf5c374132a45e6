package store

import (
	"slices"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/internal/variant/pagelog/text"
)

const (
	// One step rewrites at most so many pages, and stops early at so many bytes of them and their deltas.
	stepPages = 256
	stepBytes = 2 << 20

	// A page that would be smaller than sparseBytes is joined to the next.
	sparseBytes = 1 << 10
	// Neighbours are joined too if each has a delta above this fraction of its size.
	recutFraction = 8
	// sharedBytes of records are worth waking a goroutine for.
	sharedBytes = 128 << 10
)

// oldPage is a page that is to be replaced, with the delta that it had when it was chosen.
type oldPage struct {
	slot  slot
	upper string
	label
	delta delta
	page  page
	later supplement
	// isKept says that it only gets a new supplement. It then has its lower bound here, and page is empty unless it was cached.
	isKept bool
	lower  string
	warm   bool // it was cached
	// loaded, unless nil, is what Load adds to a page that has no delta.
	loaded record.Batch
}

func (o *oldPage) allChanges() record.Batch {
	return record.Merge(o.later.batch(), o.delta.appendSince(nil, ""), o.loaded)
}

// changes yields them in order.
func (o *oldPage) changes(yield func(shelf.Entry) bool) {
	whole := o.loaded
	if o.later != "" {
		whole = o.allChanges()
	}
	for i := 0; o.later == "" && i < o.delta.count(); i++ {
		if !yield(o.delta.at(i)) {
			return
		}
	}
	for change := range whole.All() {
		if !yield(entryOf(change)) {
			return
		}
	}
}

// step is pages of one table that are rewritten together. They ascend.
type step struct {
	olds  []oldPage
	bytes int
}

// add takes a page, unless it has just done so.
func (s *step) add(at slot) {
	if len(s.olds) > 0 && s.olds[len(s.olds)-1].slot == at {
		return
	}
	upper, l := at.read()
	old := oldPage{slot: at, upper: upper, label: l, delta: at.delta()}
	s.olds = append(s.olds, old)
	s.bytes += int(l.bytes+l.supplement.bytes) + old.delta.size()
}

// addToSupplement takes a page that will only get a new supplement, if that is worth it.
func (s *step) addToSupplement(at slot, lower string) {
	s.add(at)
	old := &s.olds[len(s.olds)-1]
	old.isKept = isWorthSupplementing(old.label, old.delta)
	old.lower = lower
}

func (s *step) isFull() bool { return len(s.olds) >= stepPages || s.bytes >= stepBytes }

// rewriter makes new pages of old ones and their deltas. It is used under Store.logMu, and kept for the sake of its memory.
type rewriter struct {
	log   *pageLog
	table *table

	// first reads the first old page of those that are joined, and other the rest.
	first, other cursor
	// drafted are their records with the changes made, which would take draftedBytes in a page.
	drafted      []draftRecord
	draftedBytes int
	// keys holds their keys, and values those values that had to be unpacked.
	keys     []byte
	values   text.Arena
	builders [2 * maxWorkers]pageBuilder
	hasher   *keyed.Hasher // nil until it is needed
	// joined are the pages that were joined without having been chosen.
	joined []oldPage
}

type draftRecord struct {
	key, value string
	// isStored says that the value is as the first old page stores it, and isNew that no old page had the key.
	isStored, isNew bool
}

// rewrite replaces the pages of a step.
func (w *rewriter) rewrite(t *table, s step) error {
	if len(s.olds) == 0 {
		return nil
	}
	w.table = t
	loan := w.log.store.segments.newLoan()
	defer loan.end()
	err := w.read(loan, s.olds)
	for olds := s.olds; err == nil && len(olds) > 0; {
		olds, err = w.rewriteFirst(loan, olds)
	}
	if err != nil {
		return err
	}
	olds := append(s.olds, w.joined...)
	w.joined = nil
	err = w.log.publish(t, olds)
	if err == nil && slices.ContainsFunc(olds, func(old oldPage) bool { return old.delta.size() > stepBytes }) {
		w.log.dropRoom()
	}
	return err
}

func (w *rewriter) read(loan *loan, olds []oldPage) error {
	var addresses []address
	var cold []*oldPage
	for i := range olds {
		old := &olds[i]
		old.page, old.later = old.split(old.slot.peek())
		old.warm = old.page != ""
		wanted := old.address
		if old.isKept {
			wanted = address{part: old.supplement}
		}
		if !old.warm && wanted != (address{}) {
			addresses = append(addresses, wanted)
			cold = append(cold, old)
		}
	}
	pages, err := loan.read(addresses)
	for i, p := range pages {
		old := cold[i]
		if old.isKept {
			old.later = supplement(p)
		} else {
			old.page, old.later = old.split(p)
		}
	}
	return err
}

// rewriteFirst drafts what replaces the first old page, and any that must be joined to it, and returns the others.
func (w *rewriter) rewriteFirst(loan *loan, olds []oldPage) ([]oldPage, error) {
	first := &olds[0]
	olds = olds[1:]
	if first.isKept {
		w.draftSupplement(first)
		return olds, nil
	}
	if first.delta == "" && first.loaded == nil && first.later == "" {
		// It is only being cleaned.
		w.log.draft(first.page.lower(), first.upper, first.label, first.warm, first.page)
		return olds, nil
	}
	w.drafted = w.drafted[:0]
	w.draftedBytes = 0
	w.keys = w.keys[:0]
	w.merge(&w.first, first)
	upper := first.upper
	for w.isWorthRecutting(first) && len(olds) > 0 && w.isWorthRecutting(&olds[0]) && olds[0].page.lower() == upper {
		w.merge(&w.other, &olds[0])
		upper = olds[0].upper
		olds = olds[1:]
	}
	for w.draftedBytes < sparseBytes && upper != shelf.Top {
		var next step
		next.add(w.table.find(upper))
		isChosen := len(olds) > 0 && olds[0].slot == next.olds[0].slot
		if isChosen {
			next.olds = olds[:1]
			olds = olds[1:]
		} else {
			w.joined = append(w.joined, next.olds[0])
		}
		if !isChosen || next.olds[0].isKept {
			next.olds[0].isKept = false
			err := w.read(loan, next.olds)
			if err != nil {
				return nil, err
			}
		}
		w.merge(&w.other, &next.olds[0])
		upper = next.olds[0].upper
	}
	w.cut(first, upper)
	clear(w.drafted)
	w.values.Reset()
	return olds, nil
}

// isWorthRecutting reports whether a page should be cut anew together with such neighbours, so that they fill whole blocks again.
// That means hashing every key, which so large a delta mostly does anyway. Favoured pages are seldom read from the disk.
func (w *rewriter) isWorthRecutting(old *oldPage) bool {
	return !w.table.favoured && !old.isKept && old.delta.size()+len(old.later) > int(old.bytes)/recutFraction
}

// merge adds the records of an old page, with its changes made.
func (w *rewriter) merge(c *cursor, old *oldPage) {
	c.open(old.page, "")
	for change := range old.changes {
		key := change.Key
		w.keepBelow(c, key)
		replaces := text.Of(c.key) == key
		if replaces {
			c.next()
		}
		if !change.Deleted {
			w.add(key, change.Value).isNew = !replaces
		}
	}
	w.keepBelow(c, shelf.Top)
}

func (w *rewriter) keepBelow(c *cursor, key string) {
	for ; len(c.key) > 0 && text.Of(c.key) < key; c.next() {
		w.keys = append(w.keys, c.key...)
		value := c.stored
		if c != &w.first {
			value = c.value(c.stored, &w.values)
		}
		w.add(text.Of(w.keys[len(w.keys)-len(c.key):]), value).isStored = c == &w.first
	}
}

func (w *rewriter) add(key, value string) *draftRecord {
	w.drafted = append(w.drafted, draftRecord{})
	r := &w.drafted[len(w.drafted)-1]
	r.key, r.value = key, value
	w.draftedBytes += r.size()
	return r
}

// size guesses that a key shares its table and most of its first number with the one before.
func (r *draftRecord) size() int { return max(len(r.key)-8, 1) + len(r.value) + 3 }

// cut drafts the records as pages, from the lower bound of an old page on. It uses several cores if they come from a large load.
func (w *rewriter) cut(old *oldPage, upper string) {
	whole := span{lower: w.first.lower, upper: upper, records: w.drafted, isOld: upper == old.upper}
	parts := min(w.draftedBytes/sharedBytes, len(w.drafted), len(w.builders))
	if old.loaded == nil || parts <= 1 {
		parts = 1
		w.builders[0].build(w.table, old, &w.first, whole)
	} else {
		spans := make([]span, parts)
		for i := range spans {
			spans[i], whole = whole.split(len(whole.records) / (parts - i))
		}
		inParallel(parts, func(i int) { w.builders[i].build(w.table, old, &w.first, spans[i]) })
	}
	for i := range parts {
		for _, p := range w.builders[i].built {
			w.log.draft(p.lower, p.upper, p.label, old.warm, p.page)
		}
	}
}
