package store

import (
	"cmp"
	"slices"
	"sync/atomic"

	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/internal/variant/pagelog/text"
)

// catalogue is the tables of contents of all segments, from which Open makes the indexes. A current page is the newest
// over its whole span, and so the newest of those with its lower bound. A table's pages are therefore a chain from the empty bound on.
type catalogue struct {
	mixer    *keyed.Mixer
	contents []text.Fields // oldest first
	// places has the place of each segment among those.
	places map[fileNumber]int
	// lacksSegment says that a current page lies in none of them.
	lacksSegment atomic.Bool
	// lines has one for each listing, oldest first, from 1 on.
	lines []line
	// newest is a hash table, with the newest line for each table and lower bound.
	newest []uint32
}

type line struct {
	contents, offset uint32
	// lower and upper are hashes of the bounds.
	lower, upper uint32
}

const (
	// taskLines is how many lines a goroutine takes at a time. They fill whole leaves.
	taskLines = 128 * fanout
	// aheadLines is how far prefetching runs ahead.
	aheadLines = 16
)

// recover makes the indexes, with full nodes.
func (g *pageLog) recover(sealed []extent) error {
	s := g.store
	c := catalogue{mixer: s.mixer, contents: make([]text.Fields, len(sealed)), places: map[fileNumber]int{}}
	loans := make([]*loan, len(sealed))
	for i, e := range sealed {
		err := s.segments.add(e.file)
		if err != nil {
			return err
		}
		c.places[e.file] = i
		loans[i] = s.segments.newLoan()
		defer loans[i].end()
	}
	lines := make([][]line, 1+len(sealed))
	lines[0] = []line{{}}
	errs := make([]error, len(sealed))
	inParallel(len(sealed), func(i int) { lines[1+i], errs[i] = c.read(loans[i], i, sealed[i]) })
	err := cmp.Or(errs...)
	if err != nil {
		return err
	}
	c.lines = slices.Concat(lines...)
	next := c.link()
	liveBytes := make([]atomic.Int64, len(sealed))
	for i := range s.tables {
		var chain []uint32
		for at := *c.slot(c.hash(byte(i), ""), func() (byte, string) { return byte(i), "" }); at != 0; at = next[at] {
			chain = append(chain, at)
		}
		if len(chain) == 0 {
			continue
		}
		if c.listing(chain[len(chain)-1]).upper != shelf.Top {
			return corrupt(manifestName, "lacks a segment")
		}
		s.tables[i].index.Store(c.index(chain, liveBytes))
	}
	if c.lacksSegment.Load() {
		return corrupt(manifestName, "lacks a segment")
	}
	for i, e := range sealed {
		g.uses[e.file] = &segmentUse{contents: e}
		g.count(e.file, liveBytes[i].Load())
	}
	return nil
}

func (c *catalogue) hash(table byte, bound string) uint32 {
	return uint32(c.mixer.Name(uint64(table), bound) >> 32)
}

func (c *catalogue) read(loan *loan, i int, e extent) (lines []line, err error) {
	read, err := loan.read([]address{e.address()})
	if err != nil {
		return nil, err
	}
	c.contents[i] = text.Fields(read[0])
	for rest := c.contents[i]; rest != ""; {
		offset := len(read[0]) - len(rest)
		l := takeListing(&rest)
		lines = append(lines, line{uint32(i), uint32(offset), c.hash(l.table, l.lower), c.hash(l.table, l.upper)})
	}
	return lines, nil
}

// from returns a table of contents from a line on.
func (c *catalogue) from(at uint32) text.Fields {
	return c.contents[c.lines[at].contents][c.lines[at].offset:]
}

func (c *catalogue) listing(at uint32) listing { return takeListing(new(c.from(at))) }

func (c *catalogue) home(hash uint32) int { return int(uint64(hash) * uint64(len(c.newest)) >> 32) }

// slot returns the place in newest for a lower bound. It asks for that only if a hash matches, since it costs a miss of the processor's cache.
func (c *catalogue) slot(hash uint32, wanted func() (table byte, bound string)) *uint32 {
	for i := c.home(hash); ; i = (i + 1) % len(c.newest) {
		at := c.newest[i]
		if at == 0 {
			return &c.newest[i]
		}
		if c.lines[at].lower != hash {
			continue
		}
		table, bound := wanted()
		found := c.listing(at)
		if found.table == table && found.lower == bound {
			return &c.newest[i]
		}
	}
}

// link fills newest, and returns for each line the newest that begins where it ends, or 0.
func (c *catalogue) link() (next []uint32) {
	c.newest = make([]uint32, 3*len(c.lines))
	ahead := func(at int) line { return c.lines[min(at+aheadLines, len(c.lines)-1)] }
	for at := 1; at < len(c.lines); at++ {
		text.PrefetchAt(&c.newest[c.home(ahead(at).lower)])
		*c.slot(c.lines[at].lower, func() (byte, string) {
			l := c.listing(uint32(at))
			return l.table, l.lower
		}) = uint32(at)
	}
	next = make([]uint32, len(c.lines))
	inParallel(len(next)/taskLines+1, func(task int) {
		for at := max(task*taskLines, 1); at < min((task+1)*taskLines, len(next)); at++ {
			text.PrefetchAt(&c.newest[c.home(ahead(at).upper)])
			next[at] = *c.slot(c.lines[at].upper, func() (byte, string) {
				l := c.listing(uint32(at))
				return l.table, l.upper
			})
		}
	})
	return next
}

// index returns the root over a table's pages, and counts them into their segments.
func (c *catalogue) index(chain []uint32, liveBytes []atomic.Int64) *node {
	const usualListingBytes = 128
	tasks := slices.Collect(slices.Chunk(chain, taskLines))
	leaves := make([][]member, len(tasks))
	inParallel(len(tasks), func(task int) {
		counted := make([]int64, len(liveBytes))
		var members [fanout]member
		for lines := range slices.Chunk(tasks[task], fanout) {
			for _, at := range lines {
				text.Prefetch(new(c.from(at)).Take(usualListingBytes))
			}
			for i, at := range lines {
				l := c.listing(at)
				members[i].item = l.item
				a := l.label().address
				counted[c.lines[at].contents] += int64(a.newest().bytes)
				if a.isSupplemented() {
					c.countKept(counted, a.part)
				}
			}
			leaves[task] = gather(leaves[task], members[:len(lines)])
		}
		for i, bytes := range counted {
			if bytes != 0 {
				liveBytes[i].Add(bytes)
			}
		}
	})
	return rootOver(slices.Concat(leaves...))
}

// countKept counts a page into another segment than the one that lists it.
func (c *catalogue) countKept(counted []int64, kept part) {
	place, ok := c.places[kept.segment]
	if !ok {
		c.lacksSegment.Store(true)
	}
	counted[place] += int64(kept.bytes)
}
