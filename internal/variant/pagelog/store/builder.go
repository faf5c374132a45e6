package store

import (
	"math"
	"slices"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/text"
)

const (
	// A page fills whole blocks of the disk, since each block that a read touches costs the kernel about as much as the read.
	// It takes as few as hold leastRecords, which spreads the cost of its label over enough files.
	leastRecords = 24
	maxPageBytes = 3 * variant.BlockBytes
	// mostRecords bounds the work of searching a page, or of rewriting it for one change.
	mostRecords = 256
	// growthBytes are left free, so that it can gain a record or two without spilling into another block.
	growthBytes = 192
)

// span is the records from one bound up to another.
type span struct {
	lower, upper string
	records      []draftRecord
	// isOld says that the bounds are those of the old page.
	isOld bool
}

// split returns the first so many records, and the others.
func (s span) split(count int) (head, tail span) {
	if count == len(s.records) {
		return s, span{}
	}
	next := s.records[count].key
	bound := next[:text.SharedPrefix(s.records[count-1].key, next)+1]
	return span{lower: s.lower, upper: bound, records: s.records[:count]}, span{lower: bound, upper: s.upper, records: s.records[count:]}
}

// builtPage is valid until its builder is used again.
type builtPage struct {
	lower, upper string
	label        label
	page         page
}

// pageBuilder encodes pages, for one goroutine at a time.
type pageBuilder struct {
	filterKey     keyed.Key
	hasher        *keyed.Hasher // nil until it is needed
	values        text.Arena
	packed, pages []byte
	built         []builtPage
}

// build cuts a span into pages. It is given the first of the old pages that they replace, and the cursor that has read it, and changes neither.
// It keeps the template of a page that keeps its span, so that only the changed values need packing.
func (b *pageBuilder) build(of *table, old *oldPage, first *cursor, rest span) {
	b.pages = b.pages[:0]
	b.built = slices.Delete(b.built, 0, len(b.built))
	leftBytes := sizeOf(rest.records)
	pattern := first.pattern
	repacks := of.packed && (!rest.isOld || pattern == "" || fitFor(len(rest.records), leftBytes) != fitAll(len(rest.records)))
	if repacks {
		b.unpack(first, rest.records)
		leftBytes = sizeOf(rest.records)
	}
	for more := true; more; more = len(rest.records) > 0 {
		f := fitFor(len(rest.records), leftBytes)
		if repacks {
			pattern = patternFor(rest.records[:f.expected])
		}
		p, count := b.encode(&rest, pattern, f)
		var head span
		head, rest = rest.split(count)
		leftBytes -= sizeOf(head.records)
		l := label{records: count}
		if of.filtered {
			l.filter, l.hashed = b.filterFor(old, &head)
		}
		b.built = append(b.built, builtPage{head.lower, head.upper, l, p})
	}
	b.values.Reset()
}

func sizeOf(records []draftRecord) (bytes int) {
	for i := range records {
		bytes += records[i].size()
	}
	return bytes
}

func fitAll(count int) fit { return fit{count, math.MaxInt, count} }

// fitFor is for the first page of so many records, which takes them all rather than leave less than half a page.
func fitFor(count, bytes int) fit {
	recordBytes := bytes/max(count, 1) + 1
	limitBytes := int(min(wholeBlocks(int64(leastRecords*recordBytes)), maxPageBytes)) - checksumBytes - growthBytes
	expected := min(max(limitBytes/recordBytes, 1), mostRecords)
	if count <= expected*3/2 {
		return fitAll(count)
	}
	return fit{min(count, mostRecords), limitBytes, expected}
}

func (b *pageBuilder) encode(s *span, pattern string, f fit) (p page, count int) {
	var t template
	t.read(pattern)
	start := len(b.pages)
	packed := b.packed
	b.pages, count = appendPage(b.pages, s.lower, pattern, f, func(i int) (key, stored string) {
		r := &s.records[i]
		if pattern == "" || r.isStored {
			return r.key, r.value
		}
		packed = t.appendPacked(packed[:0], r.value)
		return r.key, text.Of(packed)
	})
	b.packed = packed
	return page(text.Of(b.pages[start:])), count
}

// unpack gives records their whole values.
func (b *pageBuilder) unpack(first *cursor, records []draftRecord) {
	for i := range records {
		r := &records[i]
		if r.isStored {
			r.value = first.value(r.value, &b.values)
			r.isStored = false
		}
	}
}

// patternFor returns a template for some records that have their whole values.
func patternFor(records []draftRecord) string {
	for _, r := range records {
		rest, ok := new(template).read(r.value)
		if ok {
			return r.value[:len(r.value)-len(rest)]
		}
	}
	return ""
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
