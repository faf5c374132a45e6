package sqlite

// scout looks up many keys together. One lookup is a chain of misses in memory, each
// of which needs the one before. The scout follows all the chains a link at a time,
// and has the processor fetch each next link early, so that the misses overlap.
//
// It answers from cached blocks and keeps no copy of what it finds, unless it is asked
// to. Whatever is out of the ordinary it leaves to the reader's plain lookup.
type scout struct {
	trails []trail
	// open has the trails that are still followed, and lost those that were given up.
	open, lost   []*trail
	keys, values encoder
}

// trail is one lookup.
type trail struct {
	// The answer, which is valid until the scout is reset.
	value  []byte
	exists bool

	key    []byte // nil if the answer was known from the start
	wanted reuse
	// cached says that the record cache may have something newer than the store.
	cached    bool
	cacheHash uint64

	// How far it has got in the store.
	hash   keyHash
	runs   []*run // those of its shelf, and later from the first that may have it
	head   uint64 // in the fences of the base
	row    int
	frame  *blockFrame // locked for reading
	change int
}

// inode returns where an entry's trail leads, or 0.
func (t *trail) inode() uint64 {
	if d := decoder(t.value); t.exists {
		return d.uint()
	}
	return 0
}

// node returns what an inode's trail found.
func (t *trail) node() node {
	if !t.exists {
		return node{}
	}
	return decodeNode(keyNumber(t.key), t.value)
}

func (s *scout) reset() { s.trails, s.keys, s.values = s.trails[:0], s.keys[:0], s.values[:0] }

// add asks for an inode, an entry or an xattr, and returns the index of its trail. No
// such record changes without a touch to the inode whose number is in its key.
func (s *scout) add(table byte, number uint64, name string, wanted reuse) int {
	start := len(s.keys)
	s.keys = s.keys.key(table, number, name)
	s.trails = append(s.trails, trail{key: s.keys[start:], wanted: wanted})
	return len(s.trails) - 1
}

func (s *scout) addAnswered(value []byte) {
	s.trails = append(s.trails, trail{value: value, exists: true})
}

// answer ends a trail with the value that was appended to the scout's.
func (s *scout) answer(t *trail, values []byte, exists bool) {
	t.value, t.exists, s.values = values[len(s.values):], exists, values
}

// sendScout answers all the trails.
func (r *reader) sendScout() {
	s, stored := &r.scout, r.cache.stored.Load()
	s.searchCache(r.cache, &r.touches, stored)
	s.searchStore(r.storeView())
	for _, t := range s.lost {
		values, exists := r.appendValue(s.values, t.key, t.wanted)
		s.answer(t, values, exists)
		t.cached = false
	}
	for i := range s.trails {
		// A name that a busy directory lacks will be looked up again, for its finding
		// cannot outlast the next change to the directory.
		if t := &s.trails[i]; t.cached && (t.wanted == again || !t.exists) {
			r.cache.fill(t.key, t.value, t.exists, stored)
		}
	}
}

// searchCache leaves open the trails whose records the store has right.
func (s *scout) searchCache(c *cache, touches *changeLog, stored uint64) {
	s.open, s.lost = s.open[:0], s.lost[:0]
	for i := range s.trails {
		if t := &s.trails[i]; t.key != nil {
			expect(touches.fineCell(keyNumber(t.key)))
			s.open = append(s.open, t)
		}
	}
	for _, t := range s.open {
		if t.cached = t.wanted == again || touches.changedSince(keyNumber(t.key), stored); t.cached {
			t.cacheHash = c.expect(t.key)
		}
	}
	for _, t := range s.open {
		if t.cached {
			c.expectItem(t.cacheHash, len(t.key))
		}
	}
	s.step(func(t *trail) bool {
		if !t.cached {
			return true
		}
		values, exists, known := c.getHashed(t.cacheHash, t.key, s.values)
		if known {
			s.answer(t, values, exists)
			t.cached = false
		}
		return !known
	})
}

// step takes every open trail one link on, and closes those that end.
func (s *scout) step(continues func(*trail) bool) {
	kept := 0
	for _, t := range s.open {
		if continues(t) {
			s.open[kept] = t
			kept++
		}
	}
	s.open = s.open[:kept]
}

func (s *scout) giveUp(t *trail) bool {
	s.lost = append(s.lost, t)
	return false
}

func (s *scout) searchStore(v view) {
	for _, t := range s.open {
		t.enterShelf(&v)
	}
	s.step(func(t *trail) bool {
		if c, ok := v.drafted(t.key, t.hash); ok {
			s.answer(t, append(s.values, c.Value...), !c.Deleted)
			return false
		}
		return len(t.runs) > 0 && (t.chooseBlock() || s.giveUp(t))
	})
	s.step(func(t *trail) bool { return t.chooseChange() || s.giveUp(t) })
	for _, t := range s.open {
		values, exists, known := t.frame.block().find(s.values, t.key, t.hash, t.change)
		t.frame.RUnlock()
		if known || len(t.runs) == 1 {
			s.answer(t, values, exists)
		} else { // a filter was wrong
			s.giveUp(t)
		}
	}
}

// enterShelf expects the filters, and the fences of the base, which has most keys.
func (t *trail) enterShelf(v *view) {
	t.hash, t.runs = hashKey(t.key), v.shelves[v.partFor(t.key)].runs
	for _, f := range v.sieves {
		expect(f.word(t.hash))
	}
	for _, r := range t.runs {
		if len(r.filter) > 0 {
			expect(r.filter.word(t.hash))
			continue
		}
		t.head = r.head(t.key)
		t.row = r.lowestPart(t.head)
		heads := r.headsAfter(t.row)
		expectSlice(heads)
		expectSlice(r.frames[t.row:][:len(heads)+1])
	}
}

// chooseBlock reports whether the block that may have the key seems to be cached.
func (t *trail) chooseBlock() bool {
	for !t.runs[0].filter.admits(t.hash) { // a base admits everything
		t.runs = t.runs[1:]
	}
	r := t.runs[0]
	if len(t.runs) == 1 {
		t.row = r.partFrom(t.row, t.head, t.key)
	} else {
		t.row = r.partFor(t.key)
	}
	return r.cache.expect(r.frames[t.row].Load())
}

// chooseChange reports whether the block is cached, and if so locks it.
func (t *trail) chooseChange() bool {
	if t.frame = t.runs[0].cached(t.row); t.frame == nil {
		return false
	}
	b := t.frame.block()
	if t.change = b.candidate(0, t.hash); t.change >= 0 {
		expectSlice(b.encoded(t.change))
	}
	return true
}
