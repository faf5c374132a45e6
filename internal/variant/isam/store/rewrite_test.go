package store

import (
	"fmt"
	"testing"

	"ledgerline/internal/core/record"
)

func TestPassIsAskedForExactlyWhenItHasWork(t *testing.T) {
	value := make([]byte, 1000)
	for reason, change := range map[string]func(batch *record.Batch, n int){
		"a full section": func(batch *record.Batch, n int) { batch.Put(fmt.Appendf(nil, "e%05d", n), value) },
		"deletions":      func(batch *record.Batch, n int) { batch.Delete(fmt.Appendf(nil, "e%05d", n)) },
		"short memory":   func(batch *record.Batch, n int) { batch.Put(fmt.Appendf(nil, "%c%05d", 'a'+n%26, n), value) },
	} {
		t.Run(reason, func(t *testing.T) {
			tables := &Tables{schema: testSchema, memoryBytes: 2 << 20, sectionBytes: 32 << 10}
			e := editionOf(newLayout())
			for n, hasWork := 0, false; !hasWork; n++ {
				if n > mostDeletions {
					t.Fatal("no pass ever had work")
				}
				var batch record.Batch
				change(&batch, n)
				needsPass := tables.add(e, batch, moment{})
				hasWork = len(tables.chooseRewrites(e, moment{})) > 0
				if needsPass != hasWork {
					t.Fatalf("after %d changes a pass has work: %v, but needsPass says otherwise", n+1, hasWork)
				}
			}
		})
	}
}

func TestASectionIsLitteredThoughMostOfItsDeletionsWereSpilled(t *testing.T) {
	s := section{low: []byte("e1"), primary: &area{rows: 1000}}
	s.pile(&area{rows: 700})
	s.pending.deletions = 1
	if s.isLittered() {
		t.Error("one deletion calls for a rewrite")
	}
	s.pending.deletions = 300
	if !s.isLittered() {
		t.Error("a section may stay though all its rows are deleted")
	}
}
