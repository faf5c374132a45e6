package store

import (
	"cmp"
	"slices"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/isam/warm"
)

// slabBlocks is the size of the buffers that queries share, and the most that one reads ahead.
const slabBlocks = 32

// What the cache of rows knows of a key in an area is one of these, and then the value.
const (
	rowMissing = iota
	rowDeleted
	rowPresent
)

// Query reads the tables as they were when it began. One goroutine uses it at a time, and
// what it returns is valid until End. Its zero value is ready to begin, as it is after End.
//
// It waits for the disk whenever it must, unless it is Deferring. Then it notes the pages that
// it lacks and answers as if they were empty, so that one Fetch can read those of many requests.
type Query struct {
	Deferring bool
	// Lacks counts the answers that may be wrong because a page was not there. It only rises.
	Lacks int
	// Fetches counts the runs of pages that were read from the disk.
	Fetches int
	// Err is the first failure. Answers mean nothing after it.
	Err error

	tables  *Tables
	edition *edition
	// Either trunk is the query that this one branched from, or era keeps the sections' extents from being reused.
	trunk *Query
	era   era

	// pages has a nil body for each page in wanted.
	pages  map[pageID][]byte
	wanted []run
	reads  []variant.Read
	// copies holds what came from the cache, and what was unpacked.
	copies []byte
	slabs  []*[]byte
	spare  []byte
	// skimmer, unless nil, reads the pages that the query does not have.
	skimmer *sweep
}

// Begin starts a query of the tables as they are now.
func (q *Query) Begin(t *Tables) {
	q.tables = t
	q.era = t.file.space.enter()
	q.edition = t.edition.Load()
}

// Branch starts a query that has what another has read. The other is not used until its branches have ended.
func (q *Query) Branch(trunk *Query) {
	q.tables = trunk.tables
	q.trunk = trunk
	q.edition = trunk.edition
}

// End gives the query's memory back.
func (q *Query) End() {
	if q.trunk == nil {
		q.tables.file.space.leave(q.era)
	}
	for _, slab := range q.slabs {
		q.tables.slabs.Put(slab)
	}
	clear(q.slabs)
	clear(q.pages)
	*q = Query{pages: q.pages, wanted: q.wanted[:0], reads: q.reads, copies: q.copies[:0], slabs: q.slabs[:0]}
}

func (q *Query) sectionOf(key []byte) *section { return q.edition.from(key)[0] }

// Get returns a row's value, or nil if there is none.
func (q *Query) Get(key []byte) []byte {
	s := q.sectionOf(key)
	hash := q.tables.secret.hash(key)
	value, found := s.pending.find(key, hash)
	if found {
		return value
	}
	for a := range s.searched() {
		if !a.filter.admits(hash) {
			continue
		}
		value, settled := q.search(a, key, hash)
		if settled {
			return value
		}
	}
	return nil
}

// search is not settled if the area is known to say nothing of the key.
func (q *Query) search(a *area, key []byte, hash uint64) (value []byte, settled bool) {
	if a.resident == nil {
		known := q.recall(a.id, key, hash)
		if known != nil && known[0] == rowPresent {
			return known[1:], true
		}
		if known != nil {
			return nil, known[0] == rowDeleted
		}
	}
	page := a.pageOf(key)
	if page < 0 {
		return nil, false
	}
	body := q.page(a, page, page, 0)
	if body == nil {
		return nil, true
	}
	warm.Slice(body)
	if a.filtered {
		value, settled = findRow(body, key)
	} else {
		value, settled = spellUpTo(body, key)
	}
	from := len(q.copies)
	switch {
	case value != nil:
		q.copies = appendValue(append(q.copies, rowPresent), &a.form, body, value)
		value = slices.Clip(q.copies[from+1:])
	case settled:
		q.copies = append(q.copies, rowDeleted)
	default:
		q.copies = append(q.copies, rowMissing)
	}
	if a.resident == nil {
		q.tables.rowCache.put(a.id, key, hash, q.copies[from:])
	}
	return value, settled
}

func (q *Query) recall(id areaID, key []byte, hash uint64) []byte {
	from := len(q.copies)
	copies, found := q.tables.rowCache.get(q.copies, id, key, hash)
	if !found {
		return nil
	}
	q.copies = copies
	return slices.Clip(copies[from:])
}

// Open sets a cursor before the rows from start up to but not including end, of which about so many will be visited.
// The cursor keeps end, and shows deletions too, with a nil Value.
func (q *Query) Open(c *Cursor, start, end []byte, expectedRows int) {
	c.withDeletions = true
	c.open(q, q.edition.from(start), start, end, expectedRows)
}

// Expect asks for the pages that such a cursor will probably want, without looking at their rows.
func (q *Query) Expect(start, end []byte, expectedRows int) {
	s := q.sectionOf(start)
	for a := range s.searched() {
		if a.resident != nil {
			continue
		}
		first, last, blocks := a.pagesOf(start, end, s.shareOf(a, expectedRows))
		if first > last {
			continue
		}
		// The first page that is lacking asks for the rest of the run.
		last = a.runFrom(first, last, min(blocks, slabBlocks)).last
		for first <= last && q.page(a, first, last, blocks) != nil {
			first++
		}
	}
}

// BeginSkimming has one cursor read its pages at once, each over an earlier one, until EndSkimming. Nothing else uses the query meanwhile.
func (q *Query) BeginSkimming() { q.skimmer = &sweep{file: q.tables.file} }

// EndSkimming reports whether a page was read so. The cursor must then be opened again, for its values to last.
func (q *Query) EndSkimming() (lostPages bool) {
	lostPages = q.skimmer.hasRead
	if lostPages {
		q.Fetches++
	}
	q.Err = cmp.Or(q.Err, q.skimmer.err)
	q.skimmer = nil
	return lostPages
}

// page implements pager.
func (q *Query) page(a *area, page, last, blocks int) []byte {
	if a.resident != nil {
		return pageBody(a.resident[a.firstBlock(page)*blockBytes:])
	}
	id := pageID{a.id, page}
	if q.trunk != nil {
		if body := q.trunk.pages[id]; body != nil {
			return body
		}
	}
	if q.pages == nil {
		q.pages = map[pageID][]byte{}
	}
	body, asked := q.pages[id]
	if body != nil {
		return body
	}
	if kept := q.tables.shelf.get(id); kept != nil {
		// The shelf may let it go before the query ends.
		q.pages[id] = kept
		return kept
	}
	if q.skimmer != nil {
		return q.skimmer.page(a, page, last, blocks)
	}
	if !asked {
		q.pages[id] = nil
		q.want(a.runFrom(page, last, min(blocks, slabBlocks)))
	}
	if !q.Deferring {
		q.Fetch()
		body = q.pages[id]
	}
	if body == nil {
		q.Lacks++
	}
	return body
}

func (q *Query) want(r run) {
	r.buffer = q.buffer(r.blocks())
	q.wanted = append(q.wanted, r)
}

func (q *Query) buffer(blocks int) []byte {
	if blocks > slabBlocks {
		return q.tables.file.reader.Buffer(blocks)
	}
	if len(q.spare) < blocks*blockBytes {
		slab := q.tables.slabs.Get().(*[]byte)
		q.slabs = append(q.slabs, slab)
		q.spare = *slab
	}
	buffer := q.spare[:blocks*blockBytes]
	q.spare = q.spare[len(buffer):]
	return buffer
}

// Fetch reads every page that the query has lacked, in one batch.
func (q *Query) Fetch() {
	if q.Err == nil && len(q.wanted) > 0 {
		q.Err = q.fetch()
	}
	clear(q.wanted)
	clear(q.reads)
	q.wanted = q.wanted[:0]
	q.reads = q.reads[:0]
}

func (q *Query) fetch() error {
	file := q.tables.file
	for _, r := range q.wanted {
		q.reads = file.appendReads(q.reads, r.area, r.area.firstBlock(r.first), r.buffer)
	}
	q.Fetches += len(q.wanted)
	err := file.read(q.reads)
	if err != nil {
		return err
	}
	for _, r := range q.wanted {
		for page := r.first; page <= r.last; page++ {
			body, err := r.verify(page)
			if err != nil {
				return err
			}
			id := pageID{r.area.id, page}
			q.pages[id] = body
			q.tables.shelf.offer(id, body)
		}
	}
	return nil
}
