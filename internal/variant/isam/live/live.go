// Package live holds in memory the tables that quotas and bounds keep small, with the indexes and counts that follow from them.
//
// There is one copy. A standby has it follow the checkpoints. A machine borrows it and changes it
// directly, so starting one costs nothing, and the rows that were not stored are set back when it stops.
package live

import (
	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/isam/field"
)

// Letters lists the live tables.
const Letters = "abghiklmrsuvwz"

// Tables has one writer at a time. Others may only call Table.At, Holders and Upcoming.
//
// Indexes and counts are always those of the rows, even where these break the specification's invariants.
type Tables struct {
	Globals    Table[struct{}, Globals]
	Audit      Table[struct{}, Audit]
	Accounts   Table[uint64, Account]
	Gauges     Table[GaugeKey, int64]
	Caches     Table[uint64, Cache]
	Sessions   Table[uint64, Session]
	Handles    Table[HandleKey, Handle]
	Leases     Table[uint64, Lease]
	Moves      Table[uint64, uint64]
	Arrivals   Table[uint64, Arrival]
	Retries    Table[RetryKey, Retry]
	Shares     Table[string, uint64]
	Watches    Table[WatchKey, Watch]
	EndedFeeds Table[uint64, EndedFeed]

	// These are derived, by inode. They are tables because views read them.
	Openers  Table[uint64, Openers]
	Locks    Table[uint64, Numbers]
	holdings Table[holdingKey, holding]

	indexes
	cacheIndexes
	census

	// OnTimer, unless nil, is told of each pair that enters or leaves Deadlines.
	OnTimer func(timer Pair, started bool)

	latch    latch
	recorded []anyTable
	byLetter [256]anyTable
	scratch  field.Writer
}

// New returns empty tables.
func New() *Tables {
	t := &Tables{census: census{names: map[string]*tenant{}}}
	define(t, &t.Globals, globalsForm, nil)
	define(t, &t.Audit, auditForm, nil)
	define(t, &t.Accounts, accountForm, nil)
	define(t, &t.Gauges, gaugeForm, nil)
	define(t, &t.Caches, cacheForm, t.cacheChanged)
	define(t, &t.Sessions, sessionForm, t.sessionChanged)
	define(t, &t.Handles, handleForm, t.handleChanged)
	define(t, &t.Leases, leaseForm, t.leaseChanged)
	define(t, &t.Moves, moveForm, nil)
	define(t, &t.Arrivals, arrivalForm, nil)
	define(t, &t.Retries, retryForm, t.retryChanged)
	define(t, &t.Shares, sharesForm, nil)
	define(t, &t.Watches, watchForm, t.watchChanged)
	define(t, &t.EndedFeeds, endedFeedForm, t.endedFeedChanged)
	t.Openers.latch = &t.latch
	t.Locks.latch = &t.latch
	t.holdings.latch = &t.latch
	return t
}

func define[K, V comparable](t *Tables, table *Table[K, V], f form[K, V], changed func(K, V, V)) {
	*table = Table[K, V]{latch: &t.latch, form: f, changed: changed}
	t.recorded = append(t.recorded, table)
	t.byLetter[f.table] = table
}

// Follow sets rows from their records. It ignores other tables' records. Nobody else uses the tables meanwhile.
func (t *Tables) Follow(changes record.Batch) {
	some := make([]record.Change, 0, WarmAtOnce)
	for change := range changes.All() {
		if t.byLetter[change.Key[0]] != nil {
			some = append(some, change)
		}
		if len(some) == WarmAtOnce {
			t.followSome(some)
			some = some[:0]
		}
	}
	t.followSome(some)
}

func (t *Tables) followSome(changes []record.Change) {
	t.warmChanges(changes)
	for _, change := range changes {
		t.byLetter[change.Key[0]].follow(change)
	}
}

// BeginRound has the changes from now on remembered under an epoch.
func (t *Tables) BeginRound(epoch Epoch) { t.latch.epoch = epoch }

// AppendChanges adds the records that the present round has changed.
func (t *Tables) AppendChanges(changes *record.Batch) {
	for _, table := range t.recorded {
		table.appendChanges(changes, &t.scratch)
	}
}

// Forget drops the history of the rounds through an epoch.
func (t *Tables) Forget(through Epoch) {
	t.latch.Lock()
	defer t.latch.Unlock()
	for _, table := range t.recorded {
		table.forget(through)
	}
	t.Openers.forget(through)
	t.Locks.forget(through)
	t.holdings.forget(through)
}

// Abandon ends the keeping of history. It returns, as a sorted batch of
// deletions, the keys that were changed by the rounds that were not forgotten.
func (t *Tables) Abandon() record.Batch {
	var keys record.Batch
	for _, table := range t.recorded {
		table.appendChangedKeys(&keys)
	}
	t.Forget(Head)
	t.latch.epoch = 0
	t.OnTimer = nil
	return keys.Sorted()
}

// Upcoming guesses which handles the next purges will close, and returns at most so many.
func (t *Tables) Upcoming(most int) (handles []Handle) {
	t.latch.Lock()
	defer t.latch.Unlock()
	session := t.Globals.Get(struct{}{}).SessionCursor
	first := t.EndedSessions.Next(session)
	for turn := range most {
		session = t.EndedSessions.Next(session)
		if session == 0 || turn > 0 && session == first {
			break
		}
		for handle := range t.HandlesBySession.Under(session) {
			handles = append(handles, t.Handles.Get(HandleKey{session, handle}))
			if len(handles) == most {
				return handles
			}
		}
	}
	return handles
}
