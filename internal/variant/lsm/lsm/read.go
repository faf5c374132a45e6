package lsm

import "bytes"

// Get returns a copy of a key's value, or nil. The source may be nil, here and below.
func (t *Tree) Get(source Source, key []byte) (value []byte, err error) {
	r, runs := t.readCurrent(source, nil)
	r.isLookup = true
	r.bound = successor(r.bound[:0], key)
	r.end = r.bound
	own := r.bound[:len(key)]
	for _, run := range r.sift(runs, own, t.hash(own)) {
		if bytes.Compare(own, run.floor) < 0 {
			continue
		}
		c := r.place(run.from(own), own, 1)
		found := r.seek(c)
		if !found || !bytes.Equal(c.key, own) {
			continue
		}
		if c.stored != nil {
			value = append([]byte{}, c.value()...)
		}
		break
	}
	return value, r.finish()
}

// Family yields the records from a key up to the end of its family, until yield returns false. It yields deletions too, with a nil value.
// The arguments are valid only during the call. If the caller takes no more than it expects, each run usually costs one read at most.
func (t *Tree) Family(source Source, from, end []byte, expected int, yield func(key, value []byte) bool) error {
	r, runs := t.readCurrent(source, end)
	r.isLookup = true
	// The table that is asked has a key from there on. If that is not of the family, no later table has one that is.
	r.placeAll(r.sift(runs, from, t.familyHash(from)), from, 1)
	return t.readExpected(r, expected, yield)
}

// Range is Family for keys of any families, for which the filters are of no use.
func (t *Tree) Range(source Source, from, end []byte, expected int, yield func(key, value []byte) bool) error {
	r, runs := t.readCurrent(source, end)
	r.placeAll(runs, from, 1)
	return t.readExpected(r, expected, yield)
}

// readExpected carries out a reading whose cursors have been placed.
func (t *Tree) readExpected(r *reading, expected int, yield func(key, value []byte) bool) error {
	r.apportion(expected)
	t.wasted.Add(int64(r.each(yield)))
	return r.finish()
}

// apportion expects each run to give records in proportion to its blocks before the end.
func (r *reading) apportion(expected int) {
	var total int
	for _, c := range r.cursors[:r.used] {
		c.ahead = c.blocksBefore(r.end)
		total += c.ahead
	}
	for _, c := range r.cursors[:r.used] {
		t := c.tables[0]
		blocks := float64(expected*t.blockCount()) / float64(t.records) * float64(c.ahead) / float64(max(total, 1))
		// The first record may be anywhere in its block, and a block too many costs far less than a second read.
		c.ahead = 1 + int(1.2*blocks+0.9)
	}
}

// blocksBefore estimates how many blocks of its file a cursor has before an end. Memory is not read ahead, and holds few of the records.
func (c *cursor) blocksBefore(end []byte) int {
	t := c.tables[0]
	if t.file == nil {
		return 0
	}
	low := c.block / blocksInFence
	below, _ := tied(t.fences, frontOf(end))
	fence := max(below-1, low)
	if fence > low+1 {
		return (fence - low) * blocksInFence
	}
	return t.search(end, c.block, min((fence+1)*blocksInFence, t.blockCount())) - c.block + 1
}

// each yields the records and deletions, and returns how many deletions there were.
func (r *reading) each(yield func(key, value []byte) bool) (deletions int) {
	r.begin()
	for c := r.top(); c != nil; c = r.top() {
		if c.stored == nil {
			deletions++
		}
		goesOn := yield(c.key, c.value())
		if !goesOn {
			break
		}
		r.next()
	}
	return deletions
}

// Scan yields the records from start up to but not including end (nil: no end), as Family does, but no deletions.
func (t *Tree) Scan(start, end []byte, yield func(key, value []byte) bool) error {
	const firstBlocks = 8
	r, runs := t.readCurrent(nil, end)
	r.readsAhead = true
	r.placeAll(runs, start, firstBlocks)
	r.each(func(key, value []byte) bool { return value == nil || yield(key, value) })
	return r.finish()
}

// isVacant reports whether no run has a record or a deletion from first through last.
func (t *Tree) isVacant(first, last []byte) (bool, error) {
	r, runs := t.readCurrent(nil, successor(nil, last))
	r.placeAll(runs, first, 1)
	r.begin()
	vacant := r.top() == nil
	return vacant, r.finish()
}
