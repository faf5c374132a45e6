package bolt

import (
	"cmp"
	"slices"
)

// maxGapBytes is how much may lie unused between blocks that are read together.
// Copying that costs less than another system call.
const maxGapBytes = 2 << 10

// A lookup is a record that is wanted, and then what was found for it.
type lookup struct {
	recordKey
	hash  uint64 // its secretHash
	value []byte
	found presence
}

// A probe is a lookup on its way through the runs.
type probe struct {
	*lookup
	key        []byte // nil for an inode
	filterHash uint64
	picker     uint64 // of its place in the recency table

	runs    []*run // those still to be asked
	segment *segment
	body    *segmentBody // of segment
	blocks  blockRange   // of body, that may hold the key; in the end, just the first
}

// A search looks for many records in the store, in stages (see warm.go).
type search struct {
	probes                      []probe
	pending, candidates, unread []*probe
	keys, cacheKey              []byte
	window                      window

	cache  *cache
	values []byte // where values are copied to
}

func (s *search) add(l *lookup, recency recency) {
	p := probe{lookup: l, filterHash: scatter(l.number), picker: l.number}
	if l.table != tableInode {
		start := len(s.keys)
		s.keys = l.append(s.keys)
		p.key = s.keys[start:]
		p.filterHash = hashKey(p.key)
		p.picker = p.filterHash
	}
	warm(recency.place(p.picker))
	s.probes = append(s.probes, p)
}

// run answers the lookups that were added, and appends their values to values.
// After an error some stay unknown.
func (s *search) run(store *store, values []byte) (_ []byte, err error) {
	v := store.pin()
	defer store.unpin(v)
	s.pending, s.values, s.cache = s.pending[:0], values, store.records
	for i := range s.probes {
		p := &s.probes[i]
		p.runs = v.since(store.recency.last(p.picker))
		s.pending = append(s.pending, p)
	}
	for len(s.pending) > 0 && err == nil {
		if err = s.findCandidates(); err == nil {
			s.findBlocks()
			err = s.searchBlocks()
		}
	}
	clear(s.probes) // they would keep old runs alive
	s.probes, s.keys = s.probes[:0], s.keys[:0]
	return s.values, err
}

// findCandidates takes each pending probe to the next segment whose filter it
// passes. If there is none, its record is absent.
func (s *search) findCandidates() (err error) {
	s.candidates = s.candidates[:0]
	for len(s.pending) > 0 {
		spanned := s.pending[:0]
		for _, p := range s.pending {
			if p.nextSegment() {
				warm(&p.segment.body)
				spanned = append(spanned, p)
			} else {
				p.found = absent
			}
		}
		for _, p := range spanned {
			if p.body, err = p.segment.load(); err != nil {
				return err
			}
			warm(p.body)
		}
		for _, p := range spanned {
			if filter := p.body.filter; len(filter) > 0 {
				word, _ := filterBits(p.filterHash, len(filter)/8)
				warm(&filter[word*8])
			}
		}
		s.pending = spanned[:0]
		for _, p := range spanned {
			if p.body.mayHold(p.filterHash) {
				s.candidates = append(s.candidates, p)
			} else {
				s.pending = append(s.pending, p)
			}
		}
	}
	return nil
}

// nextSegment moves to the next run that has a segment around the key.
func (p *probe) nextSegment() bool {
	for i, r := range p.runs {
		if p.key == nil {
			p.segment = r.spanningInode(p.number)
		} else {
			p.segment = r.spanning(p.key, headOf(p.key))
		}
		if p.segment != nil {
			p.runs = p.runs[i+1:]
			return true
		}
	}
	return false
}

// findBlocks finds each candidate's block: an inode's by two guesses, and any
// other by the signposts, the fences and the separators.
func (s *search) findBlocks() {
	for _, p := range s.candidates {
		if b := p.body; b.ofInodes {
			p.blocks.low = b.guessBlock(p.number, 0, b.firstInode)
			warm(&b.fences[p.blocks.low*fenceBytes])
		} else {
			warmAll(b.signposts)
		}
	}
	for _, p := range s.candidates {
		b := p.body
		if b.ofInodes {
			guess := b.guessBlock(p.number, p.blocks.low, b.blockInode(p.blocks.low))
			p.blocks = blockRange{guess, guess + 1}
		} else {
			p.blocks = b.blocksNear(headOf(p.key))
		}
		warmAll(b.fences[p.blocks.low*fenceBytes : (p.blocks.high+1)*fenceBytes])
	}
	for _, p := range s.candidates {
		if b := p.body; !b.ofInodes {
			warmAll(b.separators[b.fenceMark(p.blocks.low):b.fenceMark(p.blocks.high)])
		}
	}
	for _, p := range s.candidates {
		b := p.body
		if b.ofInodes {
			p.blocks.low = b.findInodeBlock(p.number, p.blocks.low)
		} else {
			p.blocks.low = b.findBlockIn(p.blocks, p.key)
		}
		if from := b.blockStart(p.blocks.low); b.isInPlace() {
			warmAll(b.blocks[from:min(b.blockStart(p.blocks.low+1), from+2*nameBlockBytes)])
		} else {
			s.cache.warm(p.hash)
		}
	}
}

// searchBlocks looks in each candidate's block, and makes it pending again if the
// key is not there.
func (s *search) searchBlocks() error {
	s.unread = s.unread[:0]
	for _, p := range s.candidates {
		if p.body.isInPlace() {
			block, err := p.body.blockInPlace(p.blocks.low)
			if err != nil {
				return err
			}
			s.searchBlock(p, block)
		} else if !s.recall(p) {
			s.unread = append(s.unread, p)
		}
	}
	slices.SortFunc(s.unread, func(a, b *probe) int {
		return cmp.Or(cmp.Compare(a.body.file.number, b.body.file.number), cmp.Compare(a.body.offset, b.body.offset), a.blocks.low-b.blocks.low)
	})
	return s.readBlocks()
}

func (s *search) searchBlock(p *probe, block decoder) {
	var value []byte
	if p.key == nil {
		value, p.found = findInode(block, p.body.blockInode(p.blocks.low), p.number)
	} else {
		value, p.found = findKey(block, p.key)
	}
	start := len(s.values)
	s.values = append(s.values, value...)
	if p.value = slices.Clip(s.values[start:]); p.found == unknown {
		s.pending = append(s.pending, p)
	}
}

// recall looks in the cache. That holds what a key has in one file, which never
// changes, so it cannot go stale.
func (s *search) recall(p *probe) bool {
	start := len(s.values)
	s.values, p.found = s.cache.get(s.values, s.keyInFile(p), p.hash)
	p.value = slices.Clip(s.values[start:])
	return p.found != unknown
}

func (s *search) keyInFile(p *probe) []byte {
	s.cacheKey = append(appendUints(s.cacheKey[:0], p.body.file.number, uint64(p.table), p.number), p.name...)
	return s.cacheKey
}

// readBlocks searches the unread blocks. Those that need the disk go last, so that
// it works on all of them at once.
func (s *search) readBlocks() (err error) {
	waiting := s.unread[:0]
	for rest := s.unread; len(rest) > 0 && err == nil; {
		group, blocks := nearFirst(rest)
		if rest = rest[len(group):]; s.window.readIfCached(group[0].body, blocks) {
			err = s.searchWindow(group)
		} else {
			waiting = append(waiting, group...)
		}
	}
	for len(waiting) > 0 && err == nil {
		group, blocks := nearFirst(waiting)
		if waiting, err = waiting[len(group):], s.window.read(group[0].body, blocks); err == nil {
			err = s.searchWindow(group)
		}
	}
	return err
}

// nearFirst returns the first of some sorted probes, with those that are worth
// reading together with it.
func nearFirst(probes []*probe) ([]*probe, blockRange) {
	b, n := probes[0].body, 1
	for n < len(probes) && probes[n].body == b &&
		b.blockStart(probes[n].blocks.low)-b.blockStart(probes[n-1].blocks.low+1) <= maxGapBytes {
		n++
	}
	return probes[:n], blockRange{probes[0].blocks.low, probes[n-1].blocks.low + 1}
}

func (s *search) searchWindow(probes []*probe) error {
	for _, p := range probes {
		block, err := s.window.block(p.blocks.low)
		if err != nil {
			return err
		}
		if s.searchBlock(p, block); p.found != unknown {
			s.cache.put(s.keyInFile(p), p.hash, p.value, p.found)
		}
	}
	return nil
}
