package store

import "ledgerline/internal/variant/isam/warm"

// Warmer has the processor load, for many keys at once, most of what a query will look at in memory for them.
// Each of its passes follows what the one before has asked for. It has no effect but on speed. Its zero value is empty.
type Warmer struct {
	probes []probe
	visits []visit
	looks  []look
	// searches has one for each look, and then one for each visit.
	searches []warm.Search
}

// probe is a key on its way through the passes.
type probe struct {
	key     []byte
	hash    uint64
	section *section
	// likely says that some part of the section may have the key.
	likely bool
}

// look is an order of pending rows that a probe will have to search.
type look struct {
	*probe
	order *order
	// tied has the first few rows that their heads do not tell from the key.
	tied []uint32
}

// visit is an area that a probe will have to search.
type visit struct {
	*probe
	area *area
	page int
}

// Add takes a key that the query will get. It must stay as it is until Run returns.
func (w *Warmer) Add(q *Query, key []byte) {
	p := probe{key: key, hash: q.tables.secret.hash(key), section: q.sectionOf(key)}
	warm.Object(p.section)
	w.probes = append(w.probes, p)
}

// Run makes the passes and empties the warmer. It appends the keys of the rows that are probably missing.
func (w *Warmer) Run(q *Query, missing [][]byte) [][]byte {
	w.warmFilters()
	w.askFilters(q.tables.rowCache)
	w.searchHeads(q.tables.rowCache)
	w.warmRows()
	for i := range w.probes {
		if !w.probes[i].likely {
			missing = append(missing, w.probes[i].key)
		}
	}
	clear(w.probes)
	clear(w.visits)
	clear(w.looks)
	*w = Warmer{w.probes[:0], w.visits[:0], w.looks[:0], w.searches[:0]}
	return missing
}

func (w *Warmer) warmFilters() {
	for i := range w.probes {
		p := &w.probes[i]
		warm.Object(p.section.pending.sieve.word(p.hash))
		for a := range p.section.searched() {
			warm.Object(a)
		}
	}
	for i := range w.probes {
		p := &w.probes[i]
		for a := range p.section.searched() {
			if len(a.filter) > 0 {
				line, _ := a.filter.line(p.hash)
				warm.Object(line)
			}
		}
	}
}

func (w *Warmer) askFilters(rows *cache) {
	for i := range w.probes {
		p := &w.probes[i]
		p.likely = p.section.pending.mayHave(p.hash)
		if p.likely {
			for _, o := range p.section.pending.orders() {
				w.looks = append(w.looks, look{probe: p, order: o})
			}
		}
		for a := range p.section.searched() {
			if !a.filter.admits(p.hash) {
				continue
			}
			p.likely = true
			w.visits = append(w.visits, visit{probe: p, area: a})
			if a.resident == nil {
				rows.warmSet(a.id, p.hash)
			}
		}
	}
}

func (w *Warmer) searchHeads(rows *cache) {
	for _, l := range w.looks {
		w.searches = append(w.searches, l.order.search(l.key))
	}
	for _, v := range w.visits {
		w.searches = append(w.searches, v.area.guide.search(v.key))
	}
	warm.Finish(w.searches)
	for i := range w.looks {
		const few = 4
		l := &w.looks[i]
		rank := w.searches[i].Rank
		l.tied = l.order.offsets[rank:][:l.order.ties(rank, l.key, few)]
		warm.Slice(l.tied)
	}
	for i := range w.visits {
		v := &w.visits[i]
		v.page = max(w.searches[len(w.looks)+i].Rank-1, 0)
		warm.Slice(v.area.marks[v.page*markBytes:][:2*markBytes])
		if v.area.resident == nil {
			warm.Slice(v.area.extents)
			rows.warmEntry(v.area.id, v.hash)
		}
	}
}

func (w *Warmer) warmRows() {
	for _, l := range w.looks {
		for _, offset := range l.tied {
			l.section.pending.warm(offset)
		}
	}
	for _, v := range w.visits {
		// The processor follows by itself, once it sees a page being read in order.
		if v.area.resident != nil {
			warm.Slice(v.area.resident[v.area.firstBlock(v.page)*blockBytes:][:blockBytes/4])
		}
	}
}

// warmRange has the searches for where a range begins wait for memory together.
func (s *section) warmRange(start []byte) {
	searches := [4]warm.Search{s.pending.fresh.search(start), s.pending.settled.search(start)}
	for i, a := range [...]*area{s.overflows[0], s.primary} {
		if a != nil {
			searches[2+i] = a.guide.search(start)
		}
	}
	warm.Finish(searches[:])
}
