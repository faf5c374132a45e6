package bolt

// Finding a record is mostly waiting for memory, one load after another. The
// code here looks up many records in lockstep: each stage first touches, for all
// of them, what the next will read, so that the processor overlaps the waits.

// A lookup is one record of a batch.
type lookup struct {
	key   []byte
	value []byte
	found presence

	hash, ticket uint64
	current      bool // whether the value is sure to be up to date
	head         head
	segment      *segment     // being searched
	body         *segmentBody // of segment
	blocks       blockRange   // of body, that may hold the key
}

// A batch is a reader's lookups, and scratch space for them.
type batch struct {
	lookups                               []lookup
	uncached, missed, pending, candidates []*lookup
	window                                window
	found                                 []byte // the values from the store
	touched                               byte   // keeps the compiler from dropping the touches
}

// want adds a record to the batch, and returns its index.
func (r *reader) want(table byte, number uint64, name string) int {
	start := len(r.values)
	r.values = appendKey(r.values, table, number, name)
	key := r.values[start:]
	r.batch.lookups = append(r.batch.lookups, lookup{key: key, hash: hashKey(key)})
	return len(r.batch.lookups) - 1
}

// getWanted finds the records of the batch, and starts a new batch. The result
// lasts until the next want, and its values until the next call.
func (r *reader) getWanted() []lookup {
	b, cache := &r.batch, &r.m.cache
	lookups := b.lookups
	b.lookups, b.uncached, b.missed = b.lookups[:0], b.uncached[:0], b.missed[:0]
	for i := range lookups {
		cache.touch(lookups[i].hash)
	}
	for i := range lookups {
		l, start := &lookups[i], len(r.values)
		if r.values, l.found, l.ticket = cache.get(r.values, l.key, l.hash); l.found != unknown {
			l.value, l.current = r.values[start:], true
		} else {
			b.uncached = append(b.uncached, l)
		}
	}
	for _, g := range r.m.overlay.list() {
		for _, l := range b.uncached {
			g.touch(l.hash)
		}
	}
	for _, l := range b.uncached {
		if l.value, l.found, l.current = r.getRecent(l.key, l.hash); l.found == unknown {
			l.head, b.missed = headOf(l.key), append(b.missed, l)
		}
	}
	if len(b.missed) > 0 {
		r.getMissed()
	}
	return lookups
}

func (r *reader) getMissed() {
	b, v := &r.batch, r.m.store.pin()
	defer r.m.store.unpin(v)
	b.pending, b.found = append(b.pending[:0], b.missed...), b.found[:0]
	for _, run := range v.namespace {
		if err := b.search(run); err != nil {
			r.fail(err)
			break
		}
	}
	for _, l := range b.missed {
		start := len(r.values)
		r.values = append(r.values, l.value...)
		l.value, l.found, l.segment, l.body = r.values[start:], max(l.found, absent), nil, nil
		if l.current && r.err == nil {
			r.m.cache.fill(l.key, l.hash, l.value, l.found, l.ticket)
		}
	}
}

// search looks for the pending records in a run, and leaves pending those that
// it says nothing about.
func (b *batch) search(r *run) (err error) {
	if err := b.findCandidates(r); err != nil || len(b.candidates) == 0 {
		return err
	}
	b.findBlocks()
	if err := b.searchBlocks(); err != nil {
		return err
	}
	kept := b.pending[:0]
	for _, l := range b.pending {
		if l.found == unknown {
			kept = append(kept, l)
		}
	}
	b.pending = kept
	return nil
}

// searchBlocks looks in each candidate's block. Those that need the disk go
// last, so that it works on all of them at once.
func (b *batch) searchBlocks() error {
	for _, l := range b.candidates {
		if from := l.body.blockStart(l.blocks.low); l.body.isInPlace() {
			b.touched += touchLines(l.body.blocks[from:min(l.body.blockStart(l.blocks.low+1), from+2*blockBytes)])
		}
	}
	waiting := b.candidates[:0]
	for _, l := range b.candidates {
		if !b.window.isAtHand(l.body, l.blocks.low) {
			waiting = append(waiting, l)
		} else if err := b.searchBlock(l); err != nil {
			return err
		}
	}
	for _, l := range waiting {
		if err := b.searchBlock(l); err != nil {
			return err
		}
	}
	return nil
}

func (b *batch) searchBlock(l *lookup) error {
	block, err := b.window.block(l.body, l.blocks.low, 1)
	l.value, l.found = findInBlock(block, l.key)
	b.found = append(b.found, l.value...)
	l.value = b.found[len(b.found)-len(l.value):]
	return err
}

// findCandidates lists the pending lookups that pass the run's filters.
func (b *batch) findCandidates(r *run) (err error) {
	b.candidates = b.candidates[:0]
	for _, l := range b.pending {
		if l.segment = r.spanning(l.key, l.head); l.segment != nil {
			b.candidates = append(b.candidates, l)
		}
	}
	for _, l := range b.candidates {
		if l.body, err = l.segment.load(); err != nil {
			return err
		}
	}
	for _, l := range b.candidates {
		b.touched += l.body.touchFilter(l.hash)
	}
	kept := b.candidates[:0]
	for _, l := range b.candidates {
		if l.body.mayHold(l.hash) {
			kept = append(kept, l)
		}
	}
	b.candidates = kept
	return nil
}

// findBlocks narrows each candidate's range to one block.
func (b *batch) findBlocks() {
	for _, l := range b.candidates {
		b.touched += touchLines(asBytes(l.body.signposts))
	}
	for _, l := range b.candidates {
		l.blocks = l.body.blocksNear(l.head)
	}
	for _, l := range b.candidates {
		b.touched += touchLines(l.body.fences[l.blocks.low*fenceBytes : (l.blocks.high+1)*fenceBytes])
	}
	for _, l := range b.candidates {
		_, from := l.body.fence(l.blocks.low)
		_, to := l.body.fence(l.blocks.high)
		b.touched += touchLines(l.body.separators[from:to])
	}
	for _, l := range b.candidates {
		l.blocks.low = l.body.findBlockIn(l.blocks, l.key)
	}
}

func (b *segmentBody) touchFilter(hash uint64) byte {
	word, _ := filterBits(hash, len(b.filter)/8)
	return b.filter[word*8]
}

func touchLines(data []byte) (sum byte) {
	for at := 0; at < len(data); at += lineWords * 8 {
		sum += data[at]
	}
	return sum
}
