package badger

import (
	"bytes"
	"slices"
	"sort"

	"ledgerline/internal/core/record"
)

// patch is the changes to a chapter that are only in memory. It never changes:
// a successor has landmarks of its own, and appends to the same log.
type patch struct {
	order landmarks    // of the last change to each key
	log   record.Batch // in the order of arrival
	since uint64       // a checkpoint that was applied before any of them
	tally
}

func (p *patch) memoryBytes() int {
	return cap(p.log) + cap(p.order.list)*landmarkBytes
}

func (p *patch) read(c *record.Change, mark landmark) { takeChange(c, p.log[mark.offset:]) }

// seek returns the first change that is not below key, and the end of those with its head.
func (p *patch) seek(key []byte, skip int) (i, end int) {
	from, to := p.order.equal(abbreviate(key, skip))
	return from + sort.Search(to-from, func(i int) bool {
		var c record.Change
		p.read(&c, p.order.list[from+i])
		return bytes.Compare(c.Key, key) >= 0
	}), to
}

func (p *patch) search(key []byte, skip int) ([]byte, finding) {
	if len(p.order.list) == 0 {
		return nil, unmentioned
	}
	i, end := p.seek(key, skip)
	if i == end {
		return nil, unmentioned
	}
	var c record.Change
	switch p.read(&c, p.order.list[i]); {
	case !bytes.Equal(c.Key, key):
		return nil, unmentioned
	case c.Deleted:
		return nil, deleted
	default:
		return c.Value, present
	}
}

// with returns the patch with count sorted changes added, which came after a checkpoint.
func (p patch) with(changes record.Batch, count, skip int, since uint64) patch {
	if p.changes == 0 {
		p.since = since
	}
	if len(p.log)+len(changes) > cap(p.log) {
		p.makeRoom(len(changes))
	}
	old, merged := p.order.list, make([]landmark, 0, p.changes+count)
	p.log = append(p.log, changes...)
	var c, earlier record.Change
	for len(changes) > 0 {
		offset := len(p.log) - len(changes)
		changes = takeChange(&c, changes)
		head, lower := abbreviate(c.Key, skip), 0
		for lower < len(old) && old[lower].head() < head {
			lower++
		}
		merged, old = append(merged, old[:lower]...), old[lower:]
		for ; len(old) > 0 && old[0].head() == head; old = old[1:] {
			p.read(&earlier, old[0])
			if order := bytes.Compare(earlier.Key, c.Key); order > 0 {
				break
			} else if order == 0 {
				p.count(&earlier, -1)
			} else {
				merged = append(merged, old[0])
			}
		}
		merged = append(merged, newLandmark(head, offset))
		p.count(&c, 1)
	}
	p.order = newLandmarks(append(merged, old...))
	return p
}

// makeRoom moves to a new log with room for more. If the old one is largely
// changes that no longer count, those stay behind.
func (p *patch) makeRoom(moreBytes int) {
	const spareBytes = 1 << 10
	log := make(record.Batch, 0, 2*p.bytes+moreBytes+spareBytes)
	if len(p.log) <= p.bytes*3/2 {
		p.log = append(log, p.log...)
		return
	}
	marks := slices.Clone(p.order.list)
	for i, mark := range marks {
		from := p.log[mark.offset:]
		rest := takeChange(new(record.Change), from)
		marks[i].offset, log = uint32(len(log)), append(log, from[:len(from)-len(rest)]...)
	}
	p.log, p.order.list = log, marks
}

// cutBelow splits sorted changes at a key, and counts the lower. A nil key is above all.
func cutBelow(changes record.Batch, key []byte) (lower, upper record.Batch, count int) {
	var c record.Change
	for upper = changes; len(upper) > 0; count++ {
		rest := takeChange(&c, upper)
		if !isBelow(c.Key, key) {
			break
		}
		upper = rest
	}
	return changes[:len(changes)-len(upper)], upper, count
}

func isBelow(key, end []byte) bool { return end == nil || bytes.Compare(key, end) < 0 }
