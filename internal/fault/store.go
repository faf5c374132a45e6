package fault

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

// corruptRecords is how many inodes CorruptState draws. Several, because a
// later write to one repairs it.
const corruptRecords = 16

// Variant decorates the stores that open returns, and their machines.
func (in *Injector) Variant(open variant.Open) variant.Open {
	return func(options variant.Options) (variant.Store, error) {
		for in.strikes(StallOpen) {
			in.Sleep(stallFor)
		}
		s, err := open(options)
		if err != nil {
			return nil, err
		}
		return store{s, in, new(uint64)}, nil
	}
}

type store struct {
	variant.Store
	in *Injector
	// loaded counts the records that Load has been given.
	loaded *uint64
}

// stallFor is how long a stalled store sleeps before it looks at its faults again.
const stallFor = 10 * time.Millisecond

func (s store) Load(records record.Batch) error {
	for s.stalled() {
		s.in.Sleep(stallFor)
	}
	for range records.All() {
		*s.loaded++
	}
	return s.Store.Load(records)
}

func (s store) stalled() bool {
	setting := s.in.find(StallResync)
	return setting != nil && *s.loaded >= setting.Records && s.in.strike(setting)
}

func (s store) Start(leaseTime uint64, now time.Duration) (variant.Machine, error) {
	m, err := s.Store.Start(leaseTime, now)
	if err != nil {
		return nil, err
	}
	return &machine{Machine: m, in: s.in, own: map[uint64]bool{}}, nil
}

// Switched implements variant.Converter, which the decoration would otherwise hide.
func (s store) Switched(rules meta.Rules) error {
	if converter, ok := s.Store.(variant.Converter); ok {
		return converter.Switched(rules)
	}
	return nil
}

func (s store) Apply(checkpoint uint64, changes record.Batch) error {
	if len(changes) > 0 && s.in.strikes(FullDisk) {
		return os.NewSyscallError("write", syscall.ENOSPC)
	}
	for _, setting := range s.in.all() {
		if setting.Kind != CorruptState || s.in.hasStruck(&setting) {
			continue
		}
		altered, err := s.alter(&setting, changes)
		if err != nil {
			return err
		}
		if len(altered) > 0 {
			// The rot has had its effect only once the store shows it.
			defer s.in.strike(&setting)
			changes = record.Merge(altered, changes)
		}
	}
	return s.Store.Apply(checkpoint, changes)
}

// alter returns wrong values for stored nodes that changes leave alone.
func (s store) alter(setting *Setting, changes record.Batch) (record.Batch, error) {
	starts, err := s.victims(setting)
	if err != nil {
		return nil, err
	}
	var altered record.Batch
	for _, start := range starts {
		err = s.Scan(start, []byte{orphanTable + 1}, func(key, value []byte) bool {
			inode, modeAt, isNode := nodeIn(record.Change{Key: key, Value: value})
			found := isNode && (setting.Inode == 0 || inode == setting.Inode)
			if found && !touches(changes, key) {
				value = bytes.Clone(value)
				value[modeAt] ^= anybodyWrites
				altered.Put(key, value)
			}
			return !found
		})
		if err != nil {
			return nil, err
		}
	}
	return altered.Sorted(), nil
}

// victims returns keys, each of which stands for the first fitting node at or after it.
// An inode that is named has to be searched for, since nodes are kept by their places.
func (s store) victims(setting *Setting) (starts [][]byte, err error) {
	if setting.Inode != 0 {
		return [][]byte{{directoryTable}}, nil
	}
	var base uint64
	err = s.Scan([]byte{globalsTable}, []byte{globalsTable + 1}, func(_, globals []byte) bool {
		base, _ = binary.Uvarint(globals)
		return false
	})
	random := rand.New(rand.NewPCG(setting.Seed, 0))
	for i := 0; i < corruptRecords && err == nil; i += 2 {
		starts = append(starts, binary.BigEndian.AppendUint64([]byte{directoryTable}, random.Uint64N(max(base, 1))))
		// Few numbers are directories', so a file is drawn by its own, and its backlink gives its place.
		number := binary.BigEndian.AppendUint64([]byte{backlinkTable}, random.Uint64N(max(base, 1)))
		start := []byte{directoryTable}
		err = s.Scan(number, []byte{backlinkTable + 1}, func(backlink, _ []byte) bool {
			start = append([]byte{entryTable}, bytes.TrimSuffix(backlink[len(number):], []byte("/"))...)
			return false
		})
		starts = append(starts, start)
	}
	return starts, err
}

func touches(changes record.Batch, key []byte) bool {
	for c := range changes.All() {
		if bytes.Equal(c.Key, key) {
			return true
		}
	}
	return false
}
