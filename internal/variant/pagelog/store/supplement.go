package store

import (
	"math"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/internal/variant/pagelog/text"
)

// supplement is a sorted batch of the changes that a page lacks, which has been written in place of a new page. That is how a store
// much larger than its memory avoids writing kilobytes for each scattered change. The next supplement has this one's changes too,
// so a page never takes more than two reads, and a filter spares most lookups the second. In memory it follows its page in one string.
type supplement string

const (
	// supplementMark stands in the place of a segment's number, in a label that begins with a supplement.
	supplementMark = math.MaxUint32
	// A supplement stays within this fraction of its page's bytes, and its deletions within the second of its records.
	supplementFraction        = 2
	supplementDeletedFraction = 4
	// pageCost is how much dearer a byte of a page is than one of a supplement, since replacing a page makes work for the cleaner.
	pageCost = 2
	// spareFilterBytes keep a filter of very few keys as good as a larger one.
	spareFilterBytes = 2
)

// split takes apart what was read from an address.
func (a address) split(p page) (page, supplement) {
	if !a.isSupplemented() || p == "" {
		return p, ""
	}
	return p[:a.bytes-checksumBytes], supplement(p[a.bytes-checksumBytes:])
}

func (s supplement) batch() record.Batch { return text.Bytes(string(s)) }

// from leaves out the changes below a key.
func (s supplement) from(key string) supplement {
	for s != "" && firstKey(s.batch()) < key {
		s = s.rest()
	}
	return s
}

func (s supplement) first() shelf.Entry {
	change, _, _ := s.batch().Next()
	return entryOf(change)
}

func (s supplement) rest() supplement { return s[len(firstChange(s.batch())):] }

func (s supplement) get(key string) (shelf.Entry, bool) {
	s = s.from(key)
	if s == "" {
		return shelf.Entry{}, false
	}
	change := s.first()
	return change, change.Key == key
}

// takesSupplements leaves out the tables whose pages are mostly in memory, which are searched too often to bear it.
func (t *table) takesSupplements() bool { return !t.favoured }

// isWorthSupplementing weighs a page against its supplement. If that grows by d at each lap, and the page costs p,
// the fewest bytes are written by replacing the page when the supplement has reached the root of 2pd.
func isWorthSupplementing(l label, changes delta) bool {
	bytes := int(l.supplement.bytes) + changes.size()
	if l.records == 0 || bytes > int(l.bytes)/supplementFraction || l.deletions+changes.deletions() > l.records/supplementDeletedFraction {
		return false
	}
	return changes == "" || bytes*bytes <= 2*pageCost*int(l.bytes)*changes.size()
}

// draftSupplement drafts a listing that keeps an old page, with a supplement that has all its changes.
func (w *rewriter) draftSupplement(old *oldPage) {
	if w.hasher == nil {
		w.hasher = keyed.NewHasher(w.log.store.filterKey)
	}
	changes := old.allChanges()
	l := old.label
	l.deletions = 0
	count := 0
	for range changes.All() {
		count++
	}
	bits := make([]byte, count+spareFilterBytes)
	for change := range changes.All() {
		addToFilter(bits, w.hasher.Sum(text.Of(change.Key)))
		if change.Deleted {
			l.deletions++
		}
	}
	l.supplemented = filter(text.Of(bits))
	w.log.draftSupplement(old, l, supplement(text.Of(changes)))
}
