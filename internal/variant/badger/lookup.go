package badger

import "ledgerline/internal/core/record"

// hasMoved reports whether a chapter's runs have been replaced or moved. A read
// of it may then have failed only because a file of the log was collected.
func (s *store) hasMoved(c *chapter) bool {
	now := s.index.find(c.fence)
	return now.base.address != c.base.address || now.delta.address != c.delta.address
}

// get starts from a chapter that spanned the key a moment ago.
func (s *store) get(rd *reader, c *chapter, key []byte) (value storedValue, found bool, err error) {
	for ; ; c = s.index.find(key) {
		if value, found, err = c.get(rd, key); err == nil || !s.hasMoved(c) {
			return value, found, err
		}
	}
}

// scan is Scan with a merger of the caller's.
func (s *store) scan(m *merger, start, end []byte, yield func(key, value []byte) bool) error {
	for isBelow(start, end) {
		c := s.index.find(start)
		m.begin(start)
		m.addPatch(&c.fresh, c.skip)
		m.addPatch(c.frozen, c.skip)
		m.addRun(&c.delta)
		m.addRun(&c.base)
		m.passed = m.passed[:0]
		ended, err := m.each(func(change *record.Change) bool {
			m.passed = append(m.passed[:0], change.Key...)
			return isBelow(change.Key, end) && (change.Deleted || yield(change.Key, change.Value))
		})
		switch {
		case ended && c.end != nil:
			start = c.end
		case err == nil || !s.hasMoved(c):
			return err
		case len(m.passed) > 0:
			start, m.passed = append(m.passed, 0), nil
		}
	}
	return nil
}

// lookup is a key and, once it has been looked up, its value or nil.
type lookup struct {
	key, value []byte
	chapter    *chapter
	stored     storedValue
	found      bool
}

// lookUp looks for several keys a step at a time, so that their misses of the
// processor's caches overlap (see warmBatch). The values are the reader's.
func (v *view) lookUp(lookups []lookup) {
	contents, place, sum := v.store.index.contents.Load(), 0, 0
	for i := range lookups {
		place = contents.locateNear(lookups[i].key, place)
		lookups[i].chapter = contents.chapters[place].Load()
	}
	for i := range lookups {
		c := lookups[i].chapter
		sum += len(c.delta.filter) + len(c.fresh.order.list) + len(c.base.blocks.list) + len(c.base.resident)
	}
	v.touchIndexes(lookups)
	v.touchBlocks(lookups)
	for i := range lookups {
		l, err := &lookups[i], error(nil)
		l.stored, l.found, err = v.store.get(&v.reader, l.chapter, l.key)
		v.fail(err)
	}
	for i := range lookups {
		if s := &lookups[i].stored; len(s.bytes) > 0 {
			sum += int(s.bytes[0]+s.bytes[len(s.bytes)-1]) + int(firstByte(s.template))
		}
	}
	for i := range lookups {
		if l := &lookups[i]; l.found {
			l.value = v.reader.unpack(&l.stored)
		}
	}
	v.touched += uint64(sum)
}

func (v *view) touchIndexes(lookups []lookup) {
	marks, words := make([]*landmark, 0, 2*warmBatch), make([]*uint64, 0, warmBatch)
	for i := range lookups {
		c, key := lookups[i].chapter, lookups[i].key
		if l := &c.fresh.order; len(l.list) > 0 {
			marks = append(marks, &l.list[l.guess(abbreviate(key, c.skip))])
		}
		if l := &c.base.blocks; len(l.list) > 0 {
			marks = append(marks, &l.list[l.guess(abbreviate(key, c.base.skip))])
		}
		if len(c.delta.filter) > 0 {
			word, _ := c.delta.filter.place(key)
			words = append(words, word)
		}
	}
	sum := uint64(0)
	for _, mark := range marks {
		sum += uint64(mark.offset)
	}
	for _, word := range words {
		sum += *word
	}
	v.touched += sum
}

// touchBlocks touches the keys of the blocks of resident bases. Those of inodes are short.
func (v *view) touchBlocks(lookups []lookup) {
	blocks, keysBytes, sum := make([][]byte, 0, warmBatch), blockKeysBytes, uint64(0)
	for i := range lookups {
		if base := &lookups[i].chapter.base; base.resident != nil {
			block, _ := base.blocks.equal(abbreviate(lookups[i].key, base.skip))
			blocks = append(blocks, base.resident[base.start(block):])
		}
	}
	if lookups[0].key[0] == inodeTable {
		keysBytes = lineBytes
	}
	for offset := 0; offset <= keysBytes; offset += lineBytes {
		for _, block := range blocks {
			if offset < len(block) {
				sum += uint64(block[offset])
			}
		}
	}
	v.touched += sum
}
