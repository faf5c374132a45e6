// Package pagelog is the variant of row 4: a log with its index apart, rounds executed in passes
// over columns, a calendar queue for timers, and keyed BLAKE3. It has the name of its row but a
// store of its own, for the reasons in journal/variant-pagelog.md.
package pagelog

import (
	"errors"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/pagelog/rules"
	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/internal/variant/pagelog/store"
	"ledgerline/internal/variant/pagelog/text"
)

// standby is the records on disk, and what a machine needs of them in memory. Both are always at the same checkpoint.
type standby struct {
	disk     *store.Store
	resident *rules.Resident
}

// Open implements variant.Open.
func Open(options variant.Options) (variant.Store, error) {
	disk, err := store.Open(store.Options{
		Disk:        store.Folder(options.Dir, options.Writer),
		Phase:       options.Phase,
		Reader:      options.Reader,
		MemoryBytes: options.MemoryBytes,
		Filtered:    rules.FilteredTables,
		Favoured:    rules.FavouredTables,
		Pinned:      rules.PinnedTables,
		Packed:      rules.NodeTables,
	})
	if err != nil {
		return nil, err
	}
	resident, err := rules.LoadResident(disk, options.MemoryBytes)
	if err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	return &standby{disk, resident}, nil
}

func (s *standby) Marks() (oldest, newest uint64) { return s.disk.Marks() }

func (s *standby) Apply(checkpoint uint64, changes record.Batch) error {
	err := s.resident.Follow(changes)
	if err != nil {
		return err
	}
	defer s.resident.Applied(changes)
	return s.disk.Apply(checkpoint, changes)
}

func (s *standby) Load(records record.Batch) error {
	err := s.resident.Follow(records)
	if err != nil {
		return err
	}
	return s.disk.Load(records)
}

func (s *standby) Scan(start, end []byte, yield func(key, value []byte) bool) error {
	stop := string(end)
	if end == nil {
		stop = shelf.Top
	}
	return s.disk.Scan(string(start), stop, func(key, value string) bool { return yield(text.Bytes(key), text.Bytes(value)) })
}

func (s *standby) Flush() error { return s.disk.Flush() }

func (s *standby) Start(leaseTime uint64, now time.Duration) (variant.Machine, error) {
	return rules.Start(s.disk, s.resident, leaseTime, now)
}

func (s *standby) Close() error { return s.disk.Close() }
