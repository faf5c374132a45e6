package backup

import (
	"ledgerline/api"
	"ledgerline/internal/core/record"
)

// tally counts what the ranges have brought, to estimate a copy's progress.
type tally struct {
	records, entries, backlinks uint64
	// covered is how many of the numbers below the base the backlinks' ranges have passed.
	covered, base uint64
}

func (t *tally) count(asked span, reply *api.CopyRangeReply) {
	var records uint64
	for range record.Batch(reply.Records).All() {
		records++
	}
	t.records += records
	switch asked.start[0] {
	case entryTable:
		t.entries += records
	case backlinkTable:
		end := t.base
		if len(reply.Next) > 0 {
			end = min(end, keyNumber(reply.Next))
		} else if asked.end[0] == backlinkTable {
			end = min(end, keyNumber(asked.end))
		}
		t.backlinks, t.covered = t.backlinks+records, t.covered+end-min(keyNumber(asked.start), end)
	}
}

// share takes the entries to be as many as the backlinks, since nobody knows the state's size.
func (t *tally) share() float64 {
	backlinks := float64(t.covered) / float64(max(t.base, 1))
	entries := min(backlinks*float64(t.entries)/float64(max(t.backlinks, 1)), 1)
	return min((backlinks+entries)/2, 0.99)
}
