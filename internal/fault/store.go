package fault

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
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
			s.in.strike(&setting)
			changes = record.Merge(altered, changes)
		}
	}
	return s.Store.Apply(checkpoint, changes)
}

// alter returns wrong values for stored inodes that changes leave alone.
func (s store) alter(setting *Setting, changes record.Batch) (record.Batch, error) {
	inodes, err := s.victims(setting)
	var altered record.Batch
	for _, inode := range inodes {
		if err != nil {
			break
		}
		start := binary.BigEndian.AppendUint64([]byte{inodeTable}, inode)
		err = s.Scan(start, []byte{inodeTable + 1}, func(key, value []byte) bool {
			if (setting.Inode == 0 || bytes.Equal(key, start)) && !touches(changes, key) {
				value = bytes.Clone(value)
				falsifyInode(value)
				altered.Put(key, value)
			}
			return false
		})
	}
	return altered.Sorted(), err
}

// victims draws numbers up to the state's counter. Each stands for the first
// inode at or after it.
func (s store) victims(setting *Setting) (inodes []uint64, err error) {
	if setting.Inode != 0 {
		return []uint64{setting.Inode}, nil
	}
	random := rand.New(rand.NewPCG(setting.Seed, 0))
	err = s.Scan([]byte{globalsTable}, []byte{globalsTable + 1}, func(_, globals []byte) bool {
		counter, _ := binary.Uvarint(globals)
		for range corruptRecords {
			inodes = append(inodes, meta.Root+random.Uint64N(max(counter, 1)))
		}
		return false
	})
	return inodes, err
}

func touches(changes record.Batch, key []byte) bool {
	for c := range changes.All() {
		if bytes.Equal(c.Key, key) {
			return true
		}
	}
	return false
}
