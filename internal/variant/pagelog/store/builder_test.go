package store

import (
	"math/rand/v2"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
)

func TestMostPagesLieWithinOneBlock(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	s := mustOpen(t, newMemoryDisk())
	var records record.Batch
	for n := range keysInTable {
		records.Put([]byte(keyOf('e', n)), make([]byte, 50+random.IntN(80)))
	}
	must(t, s.Load(records))
	pages, within := 0, 0
	s.tables['e'].index.Load().each("", func(at slot) bool {
		_, l := at.read()
		pages++
		if l.offset%variant.BlockBytes+l.bytes <= variant.BlockBytes {
			within++
		}
		return true
	})
	must(t, s.Close())
	if within < pages*9/10 || pages > len(records)/variant.BlockBytes*11/10 {
		t.Errorf("%d bytes took %d pages, of which %d lie within one block", len(records), pages, within)
	}
}
