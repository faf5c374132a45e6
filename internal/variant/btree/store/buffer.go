package store

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/btree/prefetch"
)

// A buffer holds the changes that wait for one branch's leaves. It is a value that never changes.
// Its successor shares the log and appends to it, so taking a change copies only the small order.
type buffer struct {
	// log has the changes as they came.
	log record.Batch
	// order has each key's latest change, ascending by key.
	order []entry
	// stem is a beginning that all the keys share. It points into the log.
	stem []byte
	// deadBytes is about how much of the log has been superseded.
	deadBytes int
	// deletions counts those in the order.
	deletions int
	// filter spares most lookups a search, in which each step waits for memory. Successors share it too.
	filter growingFilter
}

// An entry repeats enough of its key that a search seldom looks in the log.
type entry struct {
	// lead is the four bytes after the stem, padded with zeros.
	lead   uint32
	offset uint32
}

func (b *buffer) leadOf(key []byte) uint32 {
	rest := key[len(b.stem):]
	if len(rest) < 4 {
		var padded [4]byte
		copy(padded[:], rest)
		return binary.BigEndian.Uint32(padded[:])
	}
	return binary.BigEndian.Uint32(rest)
}

func (b *buffer) memory() int64 { return int64(cap(b.log) + 8*cap(b.order) + 8*len(b.filter)) }

func (b *buffer) liveBytes() int { return max(len(b.log)-b.deadBytes, 0) }

func (b *buffer) at(i int) record.Change {
	change, _, _ := b.log[b.order[i].offset:].Next()
	return change
}

// seek returns the first position, from a given one on, whose key is not below the wanted one.
func (b *buffer) seek(from int, key []byte) (position int, exact bool) {
	if !bytes.HasPrefix(key, b.stem) {
		if bytes.Compare(key, b.stem) < 0 {
			return from, false
		}
		return len(b.order), false
	}
	lead := b.leadOf(key)
	return b.seekAmongEquals(from+countBelow(b.order[from:], lead), lead, key)
}

// keyAfter returns the key that follows the first so many changes from a key on, or nil if none does.
func (b *buffer) keyAfter(low []byte, count int) []byte {
	if count >= len(b.order) {
		return nil
	}
	position, _ := b.seek(0, low)
	if position+count >= len(b.order) {
		return nil
	}
	return bytes.Clone(b.at(position + count).Key)
}

// countBelow counts the entries with a lower lead. It looks at seven at a time, whose cache misses overlap.
func countBelow(order []entry, lead uint32) (count int) {
	const parts = 8
	for len(order) > 0 {
		step := len(order)/parts + 1
		below := 0
		for i := step - 1; i < len(order); i += step {
			below += step & int((int64(order[i].lead)-int64(lead))>>63)
		}
		count += below
		order = order[below:min(below+step-1, len(order))]
	}
	return count
}

// seekAmongEquals is seek from a position whose lead is not below the key's. Mostly few have the same.
func (b *buffer) seekAmongEquals(from int, lead uint32, key []byte) (position int, exact bool) {
	span := 1
	for from+span < len(b.order) && b.order[from+span].lead == lead {
		span *= 2
	}
	position = from + sort.Search(min(span, len(b.order)-from), func(i int) bool {
		if b.order[from+i].lead != lead {
			return true
		}
		order := bytes.Compare(b.at(from+i).Key, key)
		exact = exact || order == 0
		return order >= 0
	})
	return position, exact
}

// An arrival is a change on its way into a buffer. No entry before from has a lead as high as its own.
type arrival struct {
	record.Change
	entry
	from int
}

// scout fills arrivals from a sorted batch that will end the log at some length, and returns the rest of that.
// It asks for the changes that they will be compared with.
func (b *buffer) scout(arrivals []arrival, changes record.Batch, from, logBytes int) ([]arrival, record.Batch) {
	const stride, likelyEquals = 8, 4
	for len(changes) > 0 && len(arrivals) < cap(arrivals) {
		change, rest, _ := changes.Next()
		lead := b.leadOf(change.Key)
		// The whole order is about to be copied, so it is read from end to end in any case.
		for from+stride < len(b.order) && b.order[from+stride].lead < lead {
			from += stride
		}
		for from < len(b.order) && b.order[from].lead < lead {
			from++
		}
		for i := from; i < min(from+likelyEquals, len(b.order)) && b.order[i].lead == lead; i++ {
			b.warm(i, len(change.Key))
		}
		arrivals = append(arrivals, arrival{change, entry{lead, uint32(logBytes - len(changes))}, from})
		changes = rest
	}
	return arrivals, changes
}

func deletionsIn(change record.Change) int {
	if change.Deleted {
		return 1
	}
	return 0
}

// measure returns how many changes a sorted batch has, and the beginning that all their keys share.
func measure(changes record.Batch) (count int, stem []byte) {
	first, _, _ := changes.Next()
	var last []byte
	for change := range changes.All() {
		last = change.Key
		count++
	}
	return count, first.Key[:sharedBytes(first.Key, last)]
}

// adopt returns a buffer whose log is a sorted batch itself.
func adopt(changes record.Batch) buffer {
	count, stem := measure(changes)
	b := buffer{log: slices.Clip(changes), order: make([]entry, 0, count), stem: stem}
	for rest := changes; len(rest) > 0; {
		change, after, _ := rest.Next()
		b.order = append(b.order, entry{b.leadOf(change.Key), uint32(len(changes) - len(rest))})
		b.deletions += deletionsIn(change)
		rest = after
	}
	return b
}

// shortenStem gives a copy of a buffer leads that begin so much earlier.
func (b *buffer) shortenStem(length int) {
	dropped := len(b.stem) - length
	whole := b.stem
	b.stem = whole[:length]
	front := b.leadOf(whole)
	b.order = slices.Clone(b.order)
	for i := range b.order {
		b.order[i].lead = front | b.order[i].lead>>(8*dropped)
	}
}

// newLog has all the capacity that the allocator rounds a size up to, so that this is both used and counted.
func newLog(bytes int) record.Batch { return slices.Grow(record.Batch(nil), bytes) }

// with returns the buffer's successor, which has a sorted batch too. A buffer may have only one.
func (b buffer) with(changes record.Batch, s secret, growth float64) buffer {
	count, stem := measure(changes)
	shared := sharedBytes(b.stem, stem)
	if len(b.order) == 0 {
		b.stem = stem
	} else if shared < len(b.stem) {
		b.shortenStem(shared)
	}
	next := b
	next.order = make([]entry, 0, len(b.order)+count)
	needed := len(b.log) + len(changes)
	if needed > cap(b.log) {
		next.log = append(newLog(needed+int(growth*float64(len(b.log)))), b.log...)
	}
	next.log = append(next.log, changes...)
	first, _, _ := next.log.Next()
	next.stem = first.Key[:len(b.stem)]
	copied := 0
	arrivals := make([]arrival, 0, warmBatch/2)
	for len(changes) > 0 {
		arrivals, changes = b.scout(arrivals[:0], changes, copied, needed)
		for i := range arrivals {
			a := &arrivals[i]
			position, supersedes := b.seekAmongEquals(max(a.from, copied), a.lead, a.Key)
			next.order = append(append(next.order, b.order[copied:position]...), a.entry)
			next.deletions += deletionsIn(a.Change)
			copied = position
			if supersedes {
				old := b.at(position)
				next.deadBytes += len(old.Key) + len(old.Value) + 2
				next.deletions -= deletionsIn(old)
				copied++
			}
		}
	}
	next.order = append(next.order, b.order[copied:]...)
	next.filterFrom(len(b.log), s)
	return next
}

// filterFrom brings into the filter the changes that came after the log had a given length.
func (b *buffer) filterFrom(logBytes int, s secret) {
	if len(b.stem) > 0 && !isFiltered(b.stem) {
		b.filter = nil
		return
	}
	if !b.filter.hasRoomFor(len(b.order)) {
		b.filter = newGrowingFilter(len(b.order))
		logBytes = 0
	}
	for change := range b.log[logBytes:].All() {
		b.filter.add(s.hash(change.Key))
	}
}

// isWorthCompacting says that the log must be copied to take so many more bytes, and that much of it need not be.
func (b *buffer) isWorthCompacting(moreBytes int) bool {
	return len(b.log)+moreBytes > cap(b.log) && b.deadBytes > len(b.log)/32
}

// compacted returns the buffer without what has been superseded, and with room for more than so many bytes.
// The changes that came before the log had a given length stay in front of the others, and it says where they now end.
func (b buffer) compacted(moreBytes, frontBytes int, growth float64) (next buffer, frontEnd int) {
	liveBytes := b.liveBytes()
	// One whose few records keep changing would otherwise be copied at every checkpoint.
	roomBytes := max(int(growth*float64(liveBytes)), min(b.deadBytes, liveBytes))
	next = b
	next.log = newLog(liveBytes + moreBytes + roomBytes)
	next.order = make([]entry, len(b.order))
	next.deadBytes = 0
	next.copyFrom(&b, 0, frontBytes)
	frontEnd = len(next.log)
	next.copyFrom(&b, frontBytes, len(b.log))
	return next, frontEnd
}

// copyFrom takes the latest changes that lie in a part of another's log, and gives them the same positions in the order.
func (b *buffer) copyFrom(other *buffer, start, end int) {
	prefetch.Slice(other.log[start:end])
	for i, e := range other.order {
		if start <= int(e.offset) && int(e.offset) < end {
			b.order[i] = entry{e.lead, uint32(len(b.log))}
			b.log.Add(other.at(i))
		}
	}
}

// appendSince appends, as a sorted batch, the latest changes that came after the log had a given length.
func (b *buffer) appendSince(dst record.Batch, logBytes int) record.Batch {
	for i := 0; i < len(b.order) && logBytes < len(b.log); i++ {
		if i+changesAhead < len(b.order) && int(b.order[i+changesAhead].offset) >= logBytes {
			b.warm(i+changesAhead, usualChangeBytes)
		}
		if int(b.order[i].offset) >= logBytes {
			dst.Add(b.at(i))
		}
	}
	return dst
}
