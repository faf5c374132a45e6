// Package lsm is the variant whose store is an LSM tree and whose execution is optimistic.
// journal/variant-lsm.md says why it has a tree of its own.
//
// Prepare runs all the writes of a round at once, each as a transaction that records what it read and what it
// would write. Those runs are the plan. Apply goes through them in order: it commits each whose reads still
// hold, and runs the others again from what their first run fetched. Reads are guessed and checked in the same way,
// but for listings, whose guesses only fetch.
//
//	layout  keys and values
//	live    the tables that stay in memory, and the timing wheel
//	lsm     the tree
//	store   four trees, and the caches of records
//	txn     transactions, and the history of rounds that they are checked against
//	rules   the specification
package lsm

import (
	"time"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/store"
)

// Open implements variant.Open.
func Open(options variant.Options) (variant.Store, error) {
	opened, err := store.Open(options)
	if err != nil {
		return nil, err
	}
	return startable{opened, options}, nil
}

type startable struct {
	*store.Store
	options variant.Options
}

func (s startable) Start(leaseTime uint64, now time.Duration) (variant.Machine, error) {
	return start(s.Store, s.options, leaseTime, now)
}
