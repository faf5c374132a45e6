package backup

import (
	"ledgerline/api"
	"ledgerline/internal/core/record"
)

// tally counts what the ranges have brought, to estimate a copy's progress.
type tally struct {
	records, entries, inodes uint64
	// covered is how many of the counter's numbers the inodes' ranges have passed.
	covered, counter uint64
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
	case inodeTable:
		end := t.counter
		if len(reply.Next) > 0 {
			end = min(end, keyNumber(reply.Next))
		} else if asked.end[0] == inodeTable {
			end = min(end, keyNumber(asked.end))
		}
		t.inodes, t.covered = t.inodes+records, t.covered+end-min(keyNumber(asked.start), end)
	}
}

// share takes the entries to be as many as the inodes, since nobody knows the state's size.
func (t *tally) share() float64 {
	inodes := float64(t.covered) / float64(max(t.counter, 1))
	entries := min(inodes*float64(t.entries)/float64(max(t.inodes, 1)), 1)
	return min((inodes+entries)/2, 0.99)
}
