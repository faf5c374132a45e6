package store

import (
	"bytes"
	"slices"
	"sort"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/isam/warm"
)

// section is the rows of one table from low up to the next section's low. A row in pending
// hides one in overflow, which hides one in primary. Only primary has no deletions.
type section struct {
	low      []byte
	primary  *area
	overflow *area
	pending  pending
	// copies are areas that hold the saved part of pending, the oldest first.
	copies []*area
	// spilledBytes is what has been written as overflow since primary was.
	spilledBytes int
}

// areas begins with primary and overflow, which may be nil.
func (s *section) areas() []*area { return append([]*area{s.primary, s.overflow}, s.copies...) }

// layout is every section, in key order. The first has an empty low, and each table has a
// section whose low is its letter. A layout never changes once it is published.
type layout []section

func newLayout() layout {
	sections := layout{{}}
	for table := byte('a'); table <= 'z'; table++ {
		sections = append(sections, section{low: []byte{table}})
	}
	return sections
}

func (l layout) find(key []byte) int {
	return sort.Search(len(l), func(i int) bool { return bytes.Compare(l[i].low, key) > 0 }) - 1
}

// add puts a sorted batch into a layout that is not yet published.
func (t *Tables) add(l layout, changes record.Batch) layout {
	for len(changes) > 0 {
		first, _, _ := changes.Next()
		i := l.find(first.Key)
		length := len(changes)
		if i+1 < len(l) {
			length = bytesBelow(changes, l[i+1].low)
		}
		// A load in key order would otherwise go through one section, and be written by one writer, twice.
		if length >= t.sectionBytes/2 && l[i].endsBefore(first.Key) {
			i++
			l = slices.Insert(l, i, section{low: slices.Clone(first.Key)})
		}
		l[i].pending = l[i].pending.with(changes[:length])
		changes = changes[length:]
	}
	return l
}

// endsBefore reports whether the section is known to have no row from a key on, and to begin below it.
func (s *section) endsBefore(key []byte) bool {
	for _, a := range []*area{s.primary, s.overflow} {
		if a != nil && (a.lastKey == nil || bytes.Compare(a.lastKey, key) >= 0) {
			return false
		}
	}
	rank, _ := s.pending.rank(key)
	return rank == len(s.pending.order) && !bytes.Equal(s.low, key)
}

func bytesBelow(changes record.Batch, end []byte) int {
	for rest := changes; len(rest) > 0; {
		change, after, _ := rest.Next()
		if bytes.Compare(change.Key, end) >= 0 {
			return len(changes) - len(rest)
		}
		rest = after
	}
	return len(changes)
}

func (l layout) pendingBytes() (total int) {
	for i := range l {
		total += l[i].pending.memoryBytes()
	}
	return total
}

// pending is the rows of a section that are read from memory, and are on the disk only as copies.
//
// A later value of it only appends to log, or has a log of its own, so an earlier one may be read meanwhile.
type pending struct {
	// log holds changes in the order in which they came.
	log record.Batch
	// order has the offset in log of each key's last change, ascending by key.
	order     []uint32
	deletions int
	// hiddenBytes is how much of log a later change hides. Leaving that out counts as one of compactions.
	hiddenBytes, compactions int
	guide                    guide
	// savedBytes is how much of log the section's copies stand for. If it is 0, the next copy replaces them.
	savedBytes int
}

func (p *pending) rowBytes() int { return len(p.log) - p.hiddenBytes }

func (p *pending) memoryBytes() int { return cap(p.log) + 4*cap(p.order) + 8*cap(p.guide.heads) }

// row returns a nil value for a deletion.
func (p *pending) row(rank int) (key, value []byte) { return p.rowAt(p.order[rank]) }

func (p *pending) rowAt(offset uint32) (key, value []byte) {
	log := p.log[offset:]
	keyBytes, at := lengthAt(log, 0)
	valueCode, at := lengthAt(log, at)
	key = log[at : at+keyBytes]
	if valueCode == 0 {
		return key, nil
	}
	return key, log[at+keyBytes:][: valueCode-1 : valueCode-1]
}

func (p *pending) key(rank int) []byte {
	key, _ := p.row(rank)
	return key
}

func (p *pending) find(key []byte) (value []byte, found bool) {
	rank, found := p.rank(key)
	if found {
		_, value = p.row(rank)
	}
	return value, found
}

// rank returns the position of the first row that is not below key.
func (p *pending) rank(key []byte) (rank int, found bool) { return p.guide.rank(key, p.key) }

// warm asks for about as much of the log as a usual row takes.
func (p *pending) warm(offset uint32) {
	const usualRowBytes = 96
	warm.Slice(p.log[offset:min(int(offset)+usualRowBytes, len(p.log))])
}

func (p pending) with(changes record.Batch) pending {
	// Sessions and retry records change so often that they would otherwise be written to pages all the time.
	if len(p.log)+len(changes) > cap(p.log) && p.hiddenBytes > len(p.log)/3 {
		p.compact(len(changes))
	}
	count, first, last := span(changes)
	headsHold := p.guide.cover(first, last)
	if !headsHold {
		p.guide.derive(len(p.order), p.key)
	}
	order := make([]uint32, 0, len(p.order)+count)
	heads := make([]uint64, 0, len(p.order)+count)
	copied := 0
	usualGap := len(p.order) / count
	for rest := changes; len(rest) > 0; {
		change, after, _ := rest.Next()
		rank, replaces := p.guide.rankFrom(copied, usualGap, change.Key, p.key)
		order = append(order, p.order[copied:rank]...)
		order = append(order, uint32(len(p.log)+len(changes)-len(rest)))
		heads = append(heads, p.guide.heads[copied:rank]...)
		heads = append(heads, p.guide.headOf(change.Key))
		copied = rank
		if replaces {
			p.hiddenBytes += len(p.change(p.order[rank]))
			copied++
		}
		if change.Deleted {
			p.deletions++
		}
		rest = after
	}
	p.order = append(order, p.order[copied:]...)
	p.guide.heads = append(heads, p.guide.heads[copied:]...)
	p.log = append(p.log, changes...)
	return p
}

func span(changes record.Batch) (count int, first, last []byte) {
	for change := range changes.All() {
		if count == 0 {
			first = change.Key
		}
		last = change.Key
		count++
	}
	return count, first, last
}

func (p *pending) change(offset uint32) record.Batch {
	_, rest, _ := p.log[offset:].Next()
	return p.log[offset : len(p.log)-len(rest)]
}

// compact gives p a log without hidden changes, and with room for so many more bytes at least.
func (p *pending) compact(roomBytes int) {
	log := make(record.Batch, 0, 2*p.rowBytes()+roomBytes)
	order := make([]uint32, len(p.order))
	for rank, offset := range p.order {
		order[rank] = uint32(len(log))
		log = append(log, p.change(offset)...)
	}
	p.log = log
	p.order = order
	p.hiddenBytes = 0
	p.savedBytes = 0
	p.compactions++
}

// bytesIn returns how much of log an earlier value of p had too. After a compaction it cannot tell, and returns 0.
func (p *pending) bytesIn(earlier *pending) int {
	if p.compactions != earlier.compactions {
		return 0
	}
	return len(earlier.log)
}

// after returns, as a sorted batch, the rows that may have come since an earlier value of p.
func (p *pending) after(earlier *pending) record.Batch {
	from := p.bytesIn(earlier)
	changes := make(record.Batch, 0, len(p.log)-from)
	for _, offset := range p.order {
		if int(offset) >= from {
			changes = append(changes, p.change(offset)...)
		}
	}
	return changes
}
