package sqlite

// scout has the processor fetch all that looking up some keys will read. A cold
// lookup is a chain of about ten misses, each of which needs the one before. The
// scout follows the chains of many keys a link at a time, so that their misses
// overlap. It gives no answers, so being wrong costs only time.
type scout struct {
	keys   encoder
	trails []trail
}

// trail is how far the scout has got with one key.
type trail struct {
	key    []byte
	cached uint64 // the key's hash in the cache
	stored keyHash
	runs   []*run // those of its shelf, and later from the first that may have it
	row    int
}

func (s *scout) reset() { s.keys, s.trails = s.keys[:0], s.trails[:0] }

func (s *scout) add(table byte, number uint64, name string) {
	start := len(s.keys)
	s.keys = s.keys.key(table, number, name)
	s.trails = append(s.trails, trail{key: s.keys[start:]})
}

// step takes every trail one link on, and drops those that end.
func (s *scout) step(continues func(*trail) bool) {
	kept := 0
	for i := range s.trails {
		if continues(&s.trails[i]) {
			if kept != i {
				s.trails[kept] = s.trails[i]
			}
			kept++
		}
	}
	clear(s.trails[kept:])
	s.trails = s.trails[:kept]
}

// searchCache leaves the trails of the keys that a cache seems to lack.
func (s *scout) searchCache(c *cache) {
	for i := range s.trails {
		s.trails[i].cached = c.expect(s.trails[i].key)
	}
	s.step(func(t *trail) bool { return !c.expectItem(t.cached, len(t.key)) })
}

// searchStore follows the remaining trails into the blocks that are cached.
func (s *scout) searchStore(v view) {
	s.step(func(t *trail) bool { return t.expectFilters(v) })
	s.step((*trail).chooseBlock)
	s.step(func(t *trail) bool { return t.runs[0].cache.expect(t.runs[0].frames[t.row].Load()) })
	s.step(func(t *trail) bool { return t.inBlock(expectRestarts) })
	s.step(func(t *trail) bool {
		t.inBlock(func(block []byte) { expectSegment(block, t.key) })
		return false
	})
}

func (t *trail) expectFilters(v view) bool {
	t.stored, t.runs = hashKey(t.key), v.shelves[v.shelfFor(t.key)].runs
	if len(t.runs) == 0 {
		return false
	}
	for _, d := range v.drafts {
		d.filter.expect(t.stored)
	}
	for _, r := range t.runs {
		r.filter.expect(t.stored)
	}
	t.runs[len(t.runs)-1].expectHeads(t.key)
	return true
}

func (t *trail) chooseBlock() bool {
	for !t.runs[0].filter.admits(t.stored) { // a base admits everything
		t.runs = t.runs[1:]
	}
	t.row = t.runs[0].blockFor(t.key)
	expect(&t.runs[0].frames[t.row])
	return true
}

func (t *trail) inBlock(look func(block []byte)) bool {
	f := t.runs[0].cached(t.row)
	if f == nil {
		return false
	}
	look(f.block())
	f.RUnlock()
	return true
}

func expectRestarts(block []byte) {
	const headerAndKeyBytes = 16
	for i := 0; i < restarts && restartOffset(block, i) != 0; i++ {
		change := block[restartOffset(block, i):]
		expectSlice(change[:min(headerAndKeyBytes, len(change))])
	}
}

func expectSegment(block, key []byte) {
	changes := fromRestart(block, key)
	expectSlice(changes[:min(restartSpacing, len(changes))])
}
