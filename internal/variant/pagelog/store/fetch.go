package store

import (
	"cmp"
	"slices"

	"ledgerline/internal/variant/pagelog/text"
)

// Lookup is a Get that is made with others.
type Lookup struct {
	Key, Value string

	at slot
	// address is that of the page, if the index cannot tell the value.
	address address
	cached  page
	// isSupplemented says that the page's supplement may have the key, and isKept that the page will be cached.
	isSupplemented, isKept bool
}

const (
	// stageLookups is how many lookups go through the stages together. What they load must stay in the processor's cache.
	stageLookups = 32
	// deltaIndexBytes holds the tags and offsets of a usual delta.
	deltaIndexBytes = 120
)

// Fetch makes some lookups, and brings into the cache the pages that hasty reads have missed. It reads the disk in one batch.
func (r *Reader) Fetch(lookups []Lookup) {
	r.Begin(lookups)
	r.Finish(lookups)
}

// Begin is the half of Fetch that does not read the disk.
func (r *Reader) Begin(lookups []Lookup) {
	for some := range slices.Chunk(lookups, stageLookups) {
		r.store.locate(some)
		r.lookInMemory(some)
	}
}

// NeedsDisk reports whether Begin has left a lookup without its value.
func (l *Lookup) NeedsDisk() bool { return l.address != address{} }

// Finish is the other half, for any lookups that were begun. Each gets a value that its record has had since then.
func (r *Reader) Finish(lookups []Lookup) {
	kept := len(r.wanted)
	for i := range lookups {
		l := &lookups[i]
		if !l.NeedsDisk() {
			continue
		}
		l.isKept = r.store.tables[l.Key[0]].cache.deserves(r.store.mixer.Number(l.address.position()))
		if !l.isKept && !l.isSupplemented {
			l.address.supplement = part{}
		}
		r.wanted = append(r.wanted, l.address)
	}
	if len(r.wanted) == 0 {
		return
	}
	r.Waits++
	loan := r.store.segments.newLoan()
	defer loan.end()
	pages, err := loan.read(r.wanted)
	r.Err = cmp.Or(r.Err, err)
	for i, p := range pages[:min(kept, len(pages))] {
		if p != "" {
			r.tables[i].keep(r.wanted[i], p)
		}
	}
	r.wanted = r.wanted[:0]
	r.tables = r.tables[:0]
	if err == nil {
		r.lookInLoan(lookups, pages[kept:])
	}
}

// locate takes all the lookups down one level of their indexes at a time.
func (s *Store) locate(lookups []Lookup) {
	for i := range lookups {
		l := &lookups[i]
		l.at = slot{s.tables[l.Key[0]].index.Load(), -1}
	}
	for descending := true; descending; {
		descending = false
		for i := range lookups {
			at := &lookups[i].at
			if at.i >= 0 {
				continue
			}
			next := at.leaf.search(lookups[i].Key)
			if at.leaf.children != nil {
				at.leaf = at.leaf.children[next]
				text.PrefetchAt(&at.leaf.directions)
				descending = true
				continue
			}
			at.i = next
			text.PrefetchAt(at.cell())
			text.PrefetchAt(&at.leaf.pages[next])
			text.Prefetch(string(at.leaf.item(next)))
		}
	}
}

// lookInMemory leaves an address in the lookups that need the disk.
func (r *Reader) lookInMemory(lookups []Lookup) {
	for i := range lookups {
		lookups[i].at.cell().Prefetch(deltaIndexBytes)
	}
	for i := range lookups {
		lookups[i].at.delta().prefetch(r.store.mixer, lookups[i].Key)
	}
	for i := range lookups {
		l := &lookups[i]
		l.Value, l.address, l.isSupplemented = r.lookBeside(l.at, l.Key)
		if l.address != (address{}) {
			l.at.leaf.pages[l.at.i].Prefetch(0)
		}
	}
	for i := range lookups {
		l := &lookups[i]
		if l.address != (address{}) && l.at.isCached() {
			l.cached = l.at.use()
		}
		if l.cached != "" {
			p, _ := l.address.split(l.cached)
			p.prefetchEnds()
		}
	}
	for i := range lookups {
		if lookups[i].cached != "" {
			p, _ := lookups[i].address.split(lookups[i].cached)
			p.prefetchRestarts()
		}
	}
	for i := range lookups {
		l := &lookups[i]
		if l.cached != "" {
			l.Value, _ = r.lookIn(l.cached, l.address, l.Key)
			l.address = address{}
		}
	}
}

// lookInLoan is given a page for each lookup that has an address.
func (r *Reader) lookInLoan(lookups []Lookup, pages []page) {
	hasty := r.Hasty
	r.Hasty = false
	for i := range lookups {
		l := &lookups[i]
		if l.address == (address{}) {
			continue
		}
		p := pages[0]
		pages = pages[1:]
		if p == "" {
			l.Value = r.Get(l.Key)
			continue
		}
		value, isBorrowed := r.lookIn(p, l.address, l.Key)
		if isBorrowed {
			value = r.values.Copy(value)
		}
		l.Value = value
		if l.isKept {
			r.store.tables[l.Key[0]].keep(l.address, p)
		}
	}
	r.Hasty = hasty
}
