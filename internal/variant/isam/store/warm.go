package store

import "ledgerline/internal/variant/isam/warm"

// Warmer has the processor load, for many keys at once, most of what a query will look at in memory for them.
// Each of its passes follows what the one before has asked for. It has no effect but on speed. Its zero value is empty.
type Warmer struct {
	probes []probe
	visits []visit
	// searches has one for each probe, and later for each visit.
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

// visit is an area that a probe will have to search.
type visit struct {
	*probe
	area *area
}

// Add takes a key that the query will get. It must stay as it is until Run returns.
func (w *Warmer) Add(q *Query, key []byte) {
	p := probe{key: key, hash: q.tables.secret.hash(key), section: q.sectionOf(key)}
	warm.Object(p.section)
	w.probes = append(w.probes, p)
}

// Run makes the passes and empties the warmer. It appends the keys of the rows that are probably missing.
func (w *Warmer) Run(q *Query, missing [][]byte) [][]byte {
	w.searchPending()
	w.askFilters(q.tables.rowCache)
	w.findPages(q.tables.rowCache)
	for i := range w.probes {
		if !w.probes[i].likely {
			missing = append(missing, w.probes[i].key)
		}
	}
	clear(w.probes)
	clear(w.visits)
	*w = Warmer{w.probes[:0], w.visits[:0], w.searches[:0]}
	return missing
}

func (w *Warmer) searchPending() {
	for i := range w.probes {
		p := &w.probes[i]
		w.searches = append(w.searches, p.section.pending.guide.search(p.key))
		warm.Object(p.section.overflow)
		warm.Object(p.section.primary)
	}
	warm.Finish(w.searches)
	for i := range w.probes {
		p := &w.probes[i]
		warm.Slice(p.tiedRows(w.searches[i].Rank))
		for _, a := range [...]*area{p.section.overflow, p.section.primary} {
			if a != nil && len(a.filter) > 0 {
				line, _ := a.filter.line(p.hash)
				warm.Object(line)
			}
		}
	}
}

// tiedRows returns the offsets of the first few pending rows that their heads do not tell from the key.
func (p *probe) tiedRows(rank int) []uint32 {
	const few = 4
	rows := &p.section.pending
	return rows.order[rank:][:rows.guide.ties(rank, p.key, few)]
}

func (w *Warmer) askFilters(rows *cache) {
	for i := range w.probes {
		p := &w.probes[i]
		for _, offset := range p.tiedRows(w.searches[i].Rank) {
			p.section.pending.warm(offset)
			p.likely = true
		}
		for _, a := range [...]*area{p.section.overflow, p.section.primary} {
			if a == nil || !a.filter.admits(p.hash) {
				continue
			}
			p.likely = true
			w.visits = append(w.visits, visit{p, a})
			if a.resident == nil {
				rows.warmSet(a.id, p.hash)
			}
		}
	}
}

func (w *Warmer) findPages(rows *cache) {
	w.searches = w.searches[:0]
	for _, v := range w.visits {
		w.searches = append(w.searches, v.area.guide.search(v.key))
	}
	warm.Finish(w.searches)
	for i, v := range w.visits {
		page := max(w.searches[i].Rank-1, 0)
		warm.Slice(v.area.marks[page*markBytes:][:2*markBytes])
		if v.area.resident == nil {
			warm.Slice(v.area.extents)
			rows.warmEntry(v.area.id, v.hash)
		}
	}
	for i, v := range w.visits {
		if v.area.resident != nil {
			page := max(w.searches[i].Rank-1, 0)
			warm.Slice(v.area.resident[v.area.firstBlock(page)*blockBytes:][:blockBytes/4])
		}
	}
}
