package store

import (
	"slices"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/isam/warm"
)

// pending is the rows of a section that are read from memory, and are on the disk only as copies.
//
// A later value of it only appends to log, or has a log of its own, so an earlier one may be read meanwhile.
type pending struct {
	// log holds changes in the order in which they came.
	log record.Batch
	// An order never changes, so adding to one means copying it. Batches are therefore added to fresh, which
	// hides settled and is merged into it now and then. The guides of the two have the same stem.
	fresh, settled order
	sieve          sieve
	deletions      int
	// hiddenBytes is how much of log neither order has. Leaving that out counts as one of compactions.
	hiddenBytes, compactions int
	// savedBytes is how much of log the section's copies stand for. If it is 0, the next copy replaces them.
	savedBytes int
}

// order has the offset in a log of one change for each key, ascending by key.
type order struct {
	offsets []uint32
	guide
}

// rowCount and rowBytes include the settled rows that fresh ones hide.
func (p *pending) rowCount() int { return len(p.fresh.offsets) + len(p.settled.offsets) }
func (p *pending) rowBytes() int { return len(p.log) - p.hiddenBytes }

func (p *pending) unsavedBytes() int { return len(p.log) - p.savedBytes }

func (p *pending) memoryBytes() int {
	return cap(p.log) + p.fresh.memoryBytes() + p.settled.memoryBytes() + 8*len(p.sieve)
}

func (o *order) memoryBytes() int { return 4*cap(o.offsets) + 8*cap(o.heads) }

// emptied returns an order with the same stem, and room for so many rows.
func (o order) emptied(room int) order {
	o.offsets = make([]uint32, 0, room)
	o.heads = make([]uint64, 0, room)
	return o
}

func (o *order) add(offset uint32, head uint64) {
	o.offsets = append(o.offsets, offset)
	o.heads = append(o.heads, head)
}

func (o *order) addRun(of *order, from, to int) {
	if from < to {
		o.offsets = append(o.offsets, of.offsets[from:to]...)
		o.heads = append(o.heads, of.heads[from:to]...)
	}
}

// rowAt returns a nil value for a deletion.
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

func (p *pending) keysOf(o *order) func(rank int) []byte {
	return func(rank int) []byte {
		key, _ := p.rowAt(o.offsets[rank])
		return key
	}
}

// find is given the key's hash too.
func (p *pending) find(key []byte, hash uint64) (value []byte, found bool) {
	if !p.mayHave(hash) {
		return nil, false
	}
	for _, o := range p.orders() {
		rank, found := p.rank(o, key)
		if found {
			_, value = p.rowAt(o.offsets[rank])
			return value, true
		}
	}
	return nil, false
}

func (p *pending) mayHave(hash uint64) bool { return len(p.log) > 0 && p.sieve.admits(hash) }

// orders begins with the one that hides the other.
func (p *pending) orders() [2]*order { return [2]*order{&p.fresh, &p.settled} }

// rank returns the position in an order of the first row that is not below key.
func (p *pending) rank(o *order, key []byte) (rank int, found bool) { return o.rank(key, p.keysOf(o)) }

// between returns the offsets that an order has for a range, and asks for the first rows. A nil end is none.
func (p *pending) between(o *order, start, end []byte) []uint32 {
	from, _ := p.rank(o, start)
	to := len(o.offsets)
	if end != nil {
		to, _ = p.rank(o, end)
	}
	offsets := o.offsets[from:max(from, to)]
	for _, offset := range offsets[:min(len(offsets), rowsAhead)] {
		p.warm(offset)
	}
	return offsets
}

func (p *pending) endsBefore(key []byte) bool {
	fresh, _ := p.rank(&p.fresh, key)
	settled, _ := p.rank(&p.settled, key)
	return fresh+settled == p.rowCount()
}

// warm asks for about as much of the log as a usual row takes.
func (p *pending) warm(offset uint32) {
	const usualRowBytes = 96
	warm.Slice(p.log[offset:min(int(offset)+usualRowBytes, len(p.log))])
}

// add takes a sorted batch that is not empty. It leaves the sieve to sift.
func (p *pending) add(changes record.Batch) {
	// Sessions and retry records change so often that they would otherwise be written to pages all the time.
	if len(p.log)+len(changes) > cap(p.log) && p.hiddenBytes > len(p.log)/3 {
		p.compact(len(changes))
	}
	count, first, last := span(changes)
	p.cover(first, last)
	added := p.settled.emptied(count)
	for rest := changes; len(rest) > 0; {
		change, after, _ := rest.Next()
		added.add(uint32(len(p.log)+len(changes)-len(rest)), added.headOf(change.Key))
		if change.Deleted {
			p.deletions++
		}
		rest = after
	}
	p.log = append(p.log, changes...)
	p.fresh = p.merge(&p.fresh, &added)
	// By now, batches like this one have copied as much of fresh as settling will copy.
	if rows := len(p.fresh.offsets); rows*(rows/count+1)/2 >= len(p.settled.offsets) {
		p.settle()
	}
}

// cover makes the stem one that two more keys begin with.
func (p *pending) cover(first, last []byte) {
	covering := p.settled.guide
	headsHold := covering.cover(first, last)
	if !headsHold {
		p.settle()
		covering.derive(len(p.settled.offsets), p.keysOf(&p.settled))
	}
	p.settled.guide = covering
}

func (p *pending) settle() {
	p.settled = p.merge(&p.settled, &p.fresh)
	p.fresh = order{}
}

// merge also counts the older rows that it leaves out.
func (p *pending) merge(older, newer *order) order {
	const warmAtOnce = 32
	if len(newer.offsets) == 0 {
		return *older
	}
	if len(older.offsets) == 0 {
		return *newer
	}
	merged := older.emptied(len(older.offsets) + len(newer.offsets))
	usualGap := len(older.offsets) / len(newer.offsets)
	copied := 0
	for from := 0; from < len(newer.heads); from += warmAtOnce {
		heads := newer.heads[from:min(from+warmAtOnce, len(newer.heads))]
		var ranks [warmAtOnce]int
		rank := copied
		for i, head := range heads {
			rank = older.skip(rank, usualGap, head)
			ranks[i] = rank
			if older.hasHead(rank, head) {
				p.warm(older.offsets[rank])
				p.warm(newer.offsets[from+i])
			}
		}
		for i, head := range heads {
			rank, replaces := max(ranks[i], copied), false
			if older.hasHead(rank, head) {
				key, _ := p.rowAt(newer.offsets[from+i])
				rank, replaces = older.breakTie(rank, usualGap, key, p.keysOf(older))
			}
			merged.addRun(older, copied, rank)
			merged.add(newer.offsets[from+i], head)
			copied = rank
			if replaces {
				p.hiddenBytes += len(p.change(older.offsets[rank]))
				copied++
			}
		}
	}
	merged.addRun(older, copied, len(older.offsets))
	return merged
}

// sift has the sieve admit the batch that was added last.
func (p *pending) sift(changes record.Batch, key secret) {
	if p.sieve.isFullWith(p.rowCount()) {
		p.sieve = newSieve(p.rowCount())
		changes = p.log
	}
	p.sieve.add(changes, key)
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

// compact gives p a log without hidden changes, and with room for so many more bytes at least. The saved rows stay in front.
func (p *pending) compact(roomBytes int) {
	p.settle()
	log := make(record.Batch, 0, p.rowBytes()*3/2+roomBytes)
	offsets := make([]uint32, p.rowCount())
	move := func(saved bool) {
		for rank, offset := range p.settled.offsets {
			if saved == (int(offset) < p.savedBytes) {
				p.warmAhead(p.settled.offsets[rank:])
				offsets[rank] = uint32(len(log))
				log = append(log, p.change(offset)...)
			}
		}
	}
	move(true)
	savedBytes := len(log)
	move(false)
	p.log = log
	p.settled.offsets = offsets
	p.hiddenBytes = 0
	p.savedBytes = savedBytes
	p.compactions++
}

// rowsAhead is how far a visit asks ahead, since rows that are neighbours by key are far apart in the log.
const rowsAhead = 12

func (p *pending) warmAhead(offsets []uint32) {
	if len(offsets) > rowsAhead {
		p.warm(offsets[rowsAhead])
	}
}

// bytesIn returns how much of log an earlier value of p had too. After a compaction it cannot tell, and returns 0.
func (p *pending) bytesIn(earlier *pending) int {
	if p.compactions != earlier.compactions {
		return 0
	}
	return len(earlier.log)
}

// beyond returns, in key order, the offsets of the rows that follow so much of log.
func (p pending) beyond(bytes int) []uint32 {
	if bytes == len(p.log) {
		return nil
	}
	p.settle()
	return slices.DeleteFunc(slices.Clone(p.settled.offsets), func(offset uint32) bool { return int(offset) < bytes })
}

// after returns, as a sorted batch, the rows that may have come since an earlier value of p.
func (p *pending) after(earlier *pending) record.Batch {
	from := p.bytesIn(earlier)
	changes := make(record.Batch, 0, len(p.log)-from)
	for _, offset := range p.beyond(from) {
		changes = append(changes, p.change(offset)...)
	}
	return changes
}
