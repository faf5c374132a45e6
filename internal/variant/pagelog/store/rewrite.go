package store

import (
	"slices"

	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/internal/variant/pagelog/text"
)

const (
	// One step rewrites at most so many pages, and stops early at so many bytes of them and their deltas.
	stepPages = 256
	stepBytes = 2 << 20

	// A page aims at pageRecords, within these sizes. That spreads the cost of its
	// label over enough files, and lets a listing of a hundred span two or three.
	pageRecords  = 64
	minPageBytes = 4 << 10
	maxPageBytes = 12 << 10
	// A page that would be smaller than sparseBytes is joined to the next.
	sparseBytes = 1 << 10
)

// oldPage is a page that is to be replaced, with the delta that it had when it was chosen.
type oldPage struct {
	slot  slot
	upper string
	label
	delta delta
	page  page
	warm  bool // it was cached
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
	s.bytes += int(l.bytes) + len(old.delta)
}

func (s *step) isFull() bool { return len(s.olds) >= stepPages || s.bytes >= stepBytes }

// rewriter makes new pages of old ones and their deltas. It is used under Store.logMu, and kept for the sake of its memory.
type rewriter struct {
	log    *pageLog
	hasher *keyed.Hasher
	table  *table

	// first reads the first old page of those that are joined, and other the rest.
	first, other cursor
	// drafted are their records with the changes made, which would take draftedBytes in a page.
	drafted      []draftRecord
	draftedBytes int
	// keys holds their keys, and values those values that had to be unpacked.
	keys   []byte
	values text.Arena
	packed []byte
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
	w.joined = nil
	loan := w.log.store.segments.newLoan()
	defer loan.end()
	err := w.read(loan, s.olds)
	for olds := s.olds; err == nil && len(olds) > 0; {
		olds, err = w.rewriteFirst(loan, olds)
	}
	clear(w.drafted[:cap(w.drafted)])
	if err != nil {
		return err
	}
	return w.log.publish(t, append(s.olds, w.joined...))
}

func (w *rewriter) read(loan *loan, olds []oldPage) error {
	var addresses []address
	var cold []*oldPage
	for i := range olds {
		old := &olds[i]
		old.page = old.slot.peek()
		old.warm = old.page != ""
		if !old.warm && old.address != (address{}) {
			addresses = append(addresses, old.address)
			cold = append(cold, old)
		}
	}
	pages, err := loan.read(addresses)
	for i, p := range pages {
		cold[i].page = p
	}
	return err
}

// rewriteFirst drafts what replaces the first old page, and any that must be joined to it, and returns the others.
func (w *rewriter) rewriteFirst(loan *loan, olds []oldPage) ([]oldPage, error) {
	first := &olds[0]
	olds = olds[1:]
	if first.delta == "" {
		// It is only being cleaned.
		w.log.draft(first.page.lower(), first.upper, first.label, first.warm, func(dst []byte) []byte { return append(dst, first.page...) })
		return olds, nil
	}
	w.drafted = w.drafted[:0]
	w.draftedBytes = 0
	w.keys = w.keys[:0]
	w.merge(&w.first, first)
	upper := first.upper
	for w.draftedBytes < sparseBytes && upper != shelf.Top {
		var next step
		next.add(w.table.find(upper))
		if len(olds) > 0 && olds[0].slot == next.olds[0].slot {
			next.olds = olds[:1]
			olds = olds[1:]
		} else {
			err := w.read(loan, next.olds)
			if err != nil {
				return nil, err
			}
			w.joined = append(w.joined, next.olds[0])
		}
		w.merge(&w.other, &next.olds[0])
		upper = next.olds[0].upper
	}
	w.cut(first, upper)
	return olds, nil
}

// merge adds the records of an old page, with its changes made.
func (w *rewriter) merge(c *cursor, old *oldPage) {
	c.open(old.page, "")
	for i := range old.delta.count() {
		change := old.delta.at(i)
		w.keepBelow(c, change.Key)
		replaces := text.Of(c.key) == change.Key
		if replaces {
			c.next()
		}
		if !change.Deleted {
			w.add(draftRecord{key: change.Key, value: change.Value, isNew: !replaces})
		}
	}
	w.keepBelow(c, shelf.Top)
}

func (w *rewriter) keepBelow(c *cursor, key string) {
	for ; len(c.key) > 0 && text.Of(c.key) < key; c.next() {
		w.keys = append(w.keys, c.key...)
		r := draftRecord{key: text.Of(w.keys[len(w.keys)-len(c.key):]), value: c.stored, isStored: c == &w.first}
		if !r.isStored {
			r.value = c.value(c.stored, &w.values)
		}
		w.add(r)
	}
}

func (w *rewriter) add(r draftRecord) {
	w.drafted = append(w.drafted, r)
	w.draftedBytes += r.size()
}

// size guesses that a key shares its table and most of its first number with the one before.
func (r *draftRecord) size() int { return max(len(r.key)-8, 1) + len(r.value) + 3 }

// cut drafts the records as pages of about equal size, from the lower bound of an old page on.
func (w *rewriter) cut(old *oldPage, upper string) {
	lower := w.first.lower
	records := w.drafted
	leftBytes := w.draftedBytes
	aimBytes := min(max(leftBytes/max(len(records), 1)*pageRecords, minPageBytes), maxPageBytes)
	for {
		pages := max((leftBytes+aimBytes/2)/aimBytes, 1)
		count := 0
		for enough := leftBytes - leftBytes/pages; count < len(records) && leftBytes > enough; count++ {
			leftBytes -= records[count].size()
		}
		if count == len(records) {
			w.draft(old, lower, upper, records)
			return
		}
		next := records[count].key
		bound := next[:text.SharedPrefix(records[count-1].key, next)+1]
		w.draft(old, lower, bound, records[:count])
		lower = bound
		records = records[count:]
	}
}

// draft keeps the template of a page that keeps its span, so that only the changed values need packing.
func (w *rewriter) draft(old *oldPage, lower, upper string, records []draftRecord) {
	sameSpan := upper == old.upper && len(records) == len(w.drafted)
	l := label{records: len(records)}
	if w.table.filtered {
		l.filter, l.hashed = w.filterFor(old, sameSpan, records)
	}
	pattern := w.first.pattern
	if w.table.packed && (!sameSpan || pattern == "") {
		pattern = w.unpack(records)
	}
	var t template
	t.read(pattern)
	w.log.draft(lower, upper, l, old.warm, func(dst []byte) []byte {
		return appendPage(dst, lower, pattern, len(records), func(i int) (key, stored string) {
			if pattern == "" || records[i].isStored {
				return records[i].key, records[i].value
			}
			w.packed = t.appendPacked(w.packed[:0], records[i].value)
			return records[i].key, text.Of(w.packed)
		})
	})
}

// unpack gives records their whole values, and returns a template for them.
func (w *rewriter) unpack(records []draftRecord) (pattern string) {
	for i := range records {
		r := &records[i]
		if r.isStored {
			r.value = w.first.value(r.value, &w.values)
			r.isStored = false
		}
		if pattern != "" {
			continue
		}
		rest, ok := new(template).read(r.value)
		if ok {
			pattern = r.value[:len(r.value)-len(rest)]
		}
	}
	return pattern
}

// filterFor extends the old page's filter if that stays good enough, since hashing every key would be most of the work.
func (w *rewriter) filterFor(old *oldPage, sameSpan bool, records []draftRecord) (f filter, hashed int) {
	hashed = old.hashed
	for i := range records {
		if records[i].isNew {
			hashed++
		}
	}
	extends := sameSpan && hashed <= len(old.filter)*9/8
	bits := slices.Clone(text.Bytes(string(old.filter)))
	if !extends {
		bits = make([]byte, len(records))
		hashed = len(records)
	}
	for i := range records {
		if !extends || records[i].isNew {
			addToFilter(bits, w.hasher.Sum(records[i].key))
		}
	}
	return filter(text.Of(bits)), hashed
}
