package store

import (
	"bytes"
	"fmt"
	"testing"

	"ledgerline/internal/core/record"
)

func TestShelfStaysWithinItsRoom(t *testing.T) {
	roomPages := 64
	s := newShelf(func() int { return roomPages * blockBytes })
	for _, roomPages = range []int{64, 8} {
		for area := range areaID(50) {
			for page := range 10 {
				id := pageID{area, page}
				body := fmt.Append(nil, id)
				s.offer(id, body)
				s.offer(id, body)
			}
		}
		kept := 0
		for area := range areaID(50) {
			for page := range 10 {
				id := pageID{area, page}
				body := s.get(id)
				if body == nil {
					continue
				}
				kept++
				if string(body) != fmt.Sprint(id) {
					t.Fatalf("page %v is %s", id, body)
				}
			}
		}
		if kept != roomPages {
			t.Errorf("%d pages are kept in room for %d", kept, roomPages)
		}
	}
}

func TestBusyPagesAreKeptUntilTheirRowsAreRewritten(t *testing.T) {
	rowsOf := func(version byte) (batch record.Batch) {
		for i := range 60 {
			batch.Put(fmt.Appendf(nil, "e%02d", i), bytes.Repeat([]byte{version}, 100))
		}
		return batch
	}
	tables, err := Open(filled(t, []record.Batch{rowsOf(1)}), testSchema)
	check(t, err)
	list := func(version byte) (fetches int) {
		var query Query
		query.Begin(tables)
		defer query.End()
		var rows Cursor
		var got record.Batch
		for query.Open(&rows, []byte("e"), []byte("f"), 60); rows.Next(); {
			got.Put(rows.Key, rows.Value)
		}
		if !bytes.Equal(got, rowsOf(version)) {
			t.Fatalf("version %d is listed as %.40q (%v)", version, got, query.Err)
		}
		return query.Fetches
	}
	for version := byte(1); version <= 3; version++ {
		fetches := [...]int{list(version), list(version), list(version)}
		if fetches != [...]int{1, 1, 0} {
			t.Errorf("three listings of version %d made %v fetches", version, fetches)
		}
		// No pass of the store's own may come between these two.
		tables.alone(func() error {
			check(t, tables.Append(uint64(version+1), rowsOf(version+1)))
			e, now := tables.snapshot()
			section := e.sections[e.sections.find([]byte("e"))]
			return tables.carryOut(pass{begun: now, rewrites: []rewrite{tables.planRewrite(section)}})
		})
	}
	check(t, tables.Close())
}
