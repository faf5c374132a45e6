package store

import (
	"slices"

	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/text"
)

// span is the records of one new page.
type span struct {
	lower, upper string
	records      []draftRecord
	// isOld says that the bounds are those of the old page.
	isOld bool

	// A builder fills these in. The page is valid until it is used again.
	label label
	page  page
}

// pageBuilder encodes pages, for one goroutine at a time.
type pageBuilder struct {
	filterKey     keyed.Key
	hasher        *keyed.Hasher // nil until it is needed
	values        text.Arena
	packed, pages []byte
}

// build is given the first of the old pages that the spans replace, and the cursor that has read it. It changes neither.
// It keeps the template of a page that keeps its span, so that only the changed values need packing.
func (b *pageBuilder) build(of *table, old *oldPage, first *cursor, spans []span) {
	b.pages = b.pages[:0]
	for i := range spans {
		s := &spans[i]
		s.label.records = len(s.records)
		if of.filtered {
			s.label.filter, s.label.hashed = b.filterFor(old, s)
		}
		pattern := first.pattern
		if of.packed && (!s.isOld || pattern == "") {
			pattern = b.unpack(first, s.records)
		}
		s.page = b.encode(s, pattern)
		b.values.Reset()
	}
}

func (b *pageBuilder) encode(s *span, pattern string) page {
	var t template
	t.read(pattern)
	start := len(b.pages)
	packed := b.packed
	b.pages = appendPage(b.pages, s.lower, pattern, len(s.records), func(i int) (key, stored string) {
		r := &s.records[i]
		if pattern == "" || r.isStored {
			return r.key, r.value
		}
		packed = t.appendPacked(packed[:0], r.value)
		return r.key, text.Of(packed)
	})
	b.packed = packed
	return page(text.Of(b.pages[start:]))
}

// unpack gives records their whole values, and returns a template for them.
func (b *pageBuilder) unpack(first *cursor, records []draftRecord) (pattern string) {
	for i := range records {
		r := &records[i]
		if r.isStored {
			r.value = first.value(r.value, &b.values)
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
func (b *pageBuilder) filterFor(old *oldPage, s *span) (f filter, hashed int) {
	if b.hasher == nil {
		b.hasher = keyed.NewHasher(b.filterKey)
	}
	hashed = old.hashed
	for i := range s.records {
		if s.records[i].isNew {
			hashed++
		}
	}
	extends := s.isOld && hashed <= len(old.filter)*9/8
	bits := slices.Clone(text.Bytes(string(old.filter)))
	if !extends {
		bits = make([]byte, len(s.records))
		hashed = len(s.records)
	}
	for i := range s.records {
		if !extends || s.records[i].isNew {
			addToFilter(bits, b.hasher.Sum(s.records[i].key))
		}
	}
	return filter(text.Of(bits)), hashed
}
