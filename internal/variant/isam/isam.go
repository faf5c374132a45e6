// Package isam is the variant whose store and rules are both tables. The store is its own:
// journal/variant-isam.md says why.
//
//	store    paged tables on disk, which hold every record
//	live     the small tables again, in memory, with their indexes
//	recent   rows that a machine has written and the store may not have yet
//	rules    a row of data for each operation, and the interpreter of those rows
//	field    the encoding of records
//	warm     waiting for many lines of memory at once
package isam

import (
	"errors"
	"sync"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/isam/field"
	"ledgerline/internal/variant/isam/live"
	"ledgerline/internal/variant/isam/rules"
	"ledgerline/internal/variant/isam/store"
)

// tableStore implements variant.Store.
//
// Unless they are lent to a machine, the live tables equal their records in the paged ones.
type tableStore struct {
	paged       *store.Tables
	memoryBytes int

	// mu orders a machine's Stop with a checkpoint that is being applied.
	mu   sync.Mutex
	live *live.Tables
	lent bool
	// failure is that of a Stop, which could not report it.
	failure error
}

// nodeColumns are the fields that every node begins with (spec/SPEC.md §2).
var nodeColumns = []store.Column{
	{Numbers: 2},             // type and parts
	{Numbers: 1, Near: true}, // inode
	{Numbers: 1},             // version
	{Numbers: 3},             // mode, uid and gid
	{Numbers: 1},             // size
	{Numbers: 1, Near: true}, // ctime
	{Numbers: 2},             // mtime and atime
}

// Open implements variant.Open.
func Open(options variant.Options) (variant.Store, error) {
	memoryBytes := int(options.MemoryBytes)
	paged, err := store.Open(options, store.Schema{
		Unfiltered: string([]byte{field.Events, field.Backlinks, field.Trash, field.AuditPages}),
		SeldomRead: string([]byte{field.Trash, field.AuditPages}),
		// No scan meets the deletions of audit pages, but they must soon free the disk.
		Ranged:   string([]byte{field.Directories, field.Entries, field.Jobs, field.Backlinks, field.Trash, field.LargeXattrs, field.LargeValues, field.AuditPages}),
		Churning: live.Letters,
		Packed:   string([]byte{field.Directories, field.Entries, field.Shared}),
		Columns:  nodeColumns,
		Resident: []store.Residence{
			{Tables: string(field.Directories), Bytes: memoryBytes / 16},
			{Tables: string(field.Parents), Bytes: memoryBytes / 128},
			// The purge reads these two in ways that are hard to plan.
			{Tables: string([]byte{field.Jobs, field.Orphans}), Bytes: memoryBytes / 256},
		},
	})
	if err != nil {
		return nil, err
	}
	s := &tableStore{paged: paged, memoryBytes: memoryBytes, live: live.New()}
	for _, table := range []byte(live.Letters) {
		err = s.loadLive(table)
		if err != nil {
			return nil, errors.Join(err, paged.Close())
		}
	}
	return s, nil
}

func (s *tableStore) loadLive(table byte) error {
	const batchBytes = 64 << 10
	var rows record.Batch
	err := s.paged.Scan([]byte{table}, []byte{table + 1}, func(key, value []byte) bool {
		rows.Put(key, value)
		if len(rows) >= batchBytes {
			s.live.Follow(rows)
			rows = rows[:0]
		}
		return true
	})
	s.live.Follow(rows)
	return err
}

func (s *tableStore) Marks() (oldest, newest uint64) { return s.paged.Marks() }

func (s *tableStore) Apply(checkpoint uint64, changes record.Batch) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := errors.Join(s.failure, s.paged.Append(checkpoint, changes))
	if err != nil || s.lent {
		return err
	}
	s.live.Follow(changes)
	return nil
}

func (s *tableStore) Load(records record.Batch) error { return s.Apply(0, records) }

func (s *tableStore) Scan(start, end []byte, yield func(key, value []byte) bool) error {
	return s.paged.Scan(start, end, yield)
}

func (s *tableStore) Flush() error { return s.paged.Flush() }

func (s *tableStore) Close() error { return s.paged.Close() }

func (s *tableStore) Start(leaseTime uint64, now time.Duration) (variant.Machine, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	engine, err := rules.NewEngine(s.paged, s.live, s.memoryBytes)
	err = errors.Join(s.failure, err)
	if err != nil {
		return nil, err
	}
	m := &machine{Engine: engine, store: s, purgedAt: now}
	m.timers = timers{deadlines: &s.live.Deadlines, leaseTime: leaseTime, appliedAt: now}
	s.live.OnTimer = m.timers.changed
	s.lent = true
	return m, nil
}

// takeBack sets every live row that a machine changed, and has not seen stored, to what the paged tables hold.
func (s *tableStore) takeBack() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lent = false
	for keys := s.live.Abandon(); len(keys) > 0 && s.failure == nil; {
		keys, s.failure = s.reloadSome(keys)
	}
}

func (s *tableStore) reloadSome(keys record.Batch) (rest record.Batch, err error) {
	const atOnce = 1024
	var query store.Query
	query.Begin(s.paged)
	defer query.End()
	query.Deferring = true
	rest = keys
	for n := 0; n < atOnce && len(rest) > 0; n++ {
		change, after, _ := rest.Next()
		query.Get(change.Key)
		rest = after
	}
	query.Fetch()
	query.Deferring = false
	var stored record.Batch
	for change := range keys[:len(keys)-len(rest)].All() {
		change.Value = query.Get(change.Key)
		change.Deleted = change.Value == nil
		stored.Add(change)
	}
	s.live.Follow(stored)
	return rest, query.Err
}
