package store

import (
	"fmt"
	"testing"

	"ledgerline/internal/core/record"
)

func deletionsOf(count int) (batch record.Batch) {
	for i := range count {
		batch.Delete(fmt.Appendf(nil, "%c%08d", trashTable, i))
	}
	return batch
}

func TestAWhollyDeletedBranchIsHollowHoweverFewItsRecords(t *testing.T) {
	for _, count := range []int{1, 160, 1000, 5000} {
		c := contents{buffer: adopt(deletionsOf(count))}
		c.push(&extent{records: count})
		if !c.isHollow() {
			t.Errorf("a branch of %d records, all deleted, waits for its drain", count)
		}
		c.stack[0].records *= 2
		if c.isHollow() {
			t.Errorf("a branch of %d records, half deleted, is drained at once", 2*count)
		}
	}
}

func TestTrimmedAuditPagesDoNotKeepTheirRoom(t *testing.T) {
	const pages = 24
	var trimmed record.Batch
	for sequence := range byte(pages) {
		trimmed.Delete([]byte{pageTable, 0, 0, 0, 0, 0, 0, 0, sequence})
	}
	c := contents{buffer: adopt(trimmed)}
	c.push(&extent{records: pages, leafBlocks: 3 * pages})
	if !c.isSwollen() {
		t.Errorf("a branch of trimmed pages waits for a load, and has only %.2f", c.load())
	}
}

func TestAQueryPassesFewOfTheDeletionsThatWaitForADrain(t *testing.T) {
	const deletions, few = 5000, 300
	tree := new(Tree)
	b := new(branch)
	b.contents.Store(&contents{buffer: adopt(deletionsOf(deletions))})
	tree.level.Store(newLevel([]*branch{b}))
	passed := 0
	for start := []byte{trashTable}; start[0] == trashTable; {
		q := &Query{Key: start, End: []byte{trashTable + 1}, Limit: 1}
		check(t, tree.Fetch([]*Query{q}))
		if q.Count != 0 || q.Passed > few {
			t.Fatalf("a query finds %d records, and passes %d deletions", q.Count, q.Passed)
		}
		passed += q.Passed
		start = q.Reached
	}
	if passed != deletions {
		t.Errorf("the queries have passed %d deletions, want %d", passed, deletions)
	}
}
