package archive

import (
	"cmp"
	"context"
	"slices"

	"ledgerline/client"
	"ledgerline/meta"
)

// A name may have any number of records. This file holds a few that stand for them all, and reads the others again when they are wanted.

// heldRecords is how many records a name may have in memory before they are thinned. Reading so many again is worth a request.
const heldRecords = 64

// likeness is the same for records that differ only in their age, as far as the reader cares.
type likeness struct {
	in     *generation
	cell   int
	traits traits
}

// stretch is a name's records, but for those of directories, that one query gives oldest first.
// A name has several only if it was in several directories or cells, or the period was shortened.
type stretch struct {
	query client.TrashQuery
	first trashed
	last  meta.TrashKey
}

// add takes the records of each query in the order of their keys.
func (p *past) add(q client.TrashQuery, t trashed, traitsOf func(*trashed) traits) {
	p.records = append(p.records, t)
	if isDirectory(&t.Attr) {
		return
	}
	last := len(p.stretches) - 1
	if last < 0 || p.stretches[last].first.in != t.in || p.stretches[last].query.Cell != q.Cell || p.stretches[last].last.Version > t.Version {
		q.Name = t.Name
		p.stretches, last = append(p.stretches, stretch{query: q, first: t}), last+1
	}
	p.stretches[last].last = t.TrashKey
	if len(p.records) > max(heldRecords, 2*p.leftByThinning) {
		p.thin(traitsOf)
	}
}

// thin keeps the records of directories, and among others that are alike the first and the last two.
func (p *past) thin(traitsOf func(*trashed) traits) {
	p.sorted()
	likenessOf := func(t *trashed) likeness { return likeness{t.in, meta.CellOf(t.Attr.Inode), traitsOf(t)} }
	total, met := map[likeness]int{}, map[likeness]int{}
	for i := range p.records {
		total[likenessOf(&p.records[i])]++
	}
	var kept []trashed
	for i, t := range p.records {
		like := likenessOf(&p.records[i])
		met[like]++
		if isDirectory(&t.Attr) || met[like] == 1 || met[like] > total[like]-2 {
			kept = append(kept, t)
		}
	}
	p.isThinned = p.isThinned || len(kept) < len(p.records)
	p.records, p.leftByThinning = kept, len(kept)
}

// order goes by versions, which no clock can confuse. Those of several directories or cells tell nothing, so there it goes by time.
func (p *past) order() func(a, b trashed) int {
	isScattered := slices.ContainsFunc(p.records, func(t trashed) bool {
		return t.in != p.records[0].in || meta.CellOf(t.Attr.Inode) != meta.CellOf(p.records[0].Attr.Inode)
	})
	return func(a, b trashed) int {
		if isScattered && a.Time != b.Time {
			return cmp.Compare(a.Time, b.Time)
		}
		return cmp.Compare(a.Version, b.Version)
	}
}

func (p *past) sorted() *past {
	slices.SortFunc(p.records, p.order())
	return p
}

// unread is what is left of a stretch: some records in hand, and the position of the rest, unless that is nil.
type unread struct {
	stretch
	inHand []trashed
	next   *meta.TrashKey
}

// each visits all the records of a name, oldest first.
func (r *pastReader) each(ctx context.Context, p *past, visit func(trashed) error) error {
	order := p.order()
	byNext := func(a, b *unread) int { return order(a.inHand[0], b.inHand[0]) }
	open := p.unread()
	slices.SortFunc(open, byNext)
	for len(open) > 0 {
		oldest := open[0]
		err := visit(oldest.inHand[0])
		oldest.inHand = oldest.inHand[1:]
		for err == nil && len(oldest.inHand) == 0 && oldest.next != nil {
			err = r.readOn(ctx, oldest)
		}
		if err != nil {
			return err
		}
		if len(oldest.inHand) == 0 {
			open[0], open = nil, open[1:]
			continue
		}
		for i := 1; i < len(open) && byNext(open[i], oldest) < 0; i++ {
			open[i-1], open[i] = open[i], oldest
		}
	}
	return nil
}

func (p *past) unread() (all []*unread) {
	held := p.records
	if p.isThinned {
		held = slices.DeleteFunc(slices.Clone(held), func(t trashed) bool { return !isDirectory(&t.Attr) })
		for _, s := range p.stretches {
			all = append(all, &unread{s, []trashed{s.first}, new(s.first.Next())})
		}
	}
	if len(held) > 0 {
		all = append(all, &unread{inHand: held})
	}
	return all
}

func (r *pastReader) readOn(ctx context.Context, u *unread) error {
	if u.next.Compare(u.last) > 0 {
		u.next = nil
		return nil
	}
	records, next, err := r.bulk.TrashPage(ctx, u.query, *u.next)
	u.next = next
	for i := range records {
		t := &records[i]
		if t.Compare(u.last) <= 0 && !isDirectory(&t.Attr) && !isForward(t) {
			u.inHand = append(u.inHand, trashed{Trashed: t, in: u.first.in})
		}
	}
	return err
}
