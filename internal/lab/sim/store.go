package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/maphash"
	"slices"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/disk"
	"ledgerline/internal/variant"
	"ledgerline/internal/variant/model"
)

const (
	storeDir   = "store"
	storeFiles = 3
	// A file is flushed at one checkpoint in flushOdds, so a crash finds them apart.
	flushOdds = 5
)

// store gives the model's records the durability of a real engine: several
// files, each of which reaches the disk in its own time. It also holds the host
// to the rules of variant.Store.
type store struct {
	variant.Store
	p          *process
	files      [storeFiles]storeFile
	checkpoint uint64
	contents   contents
	// sums has the sum of the contents at each checkpoint since the store was opened.
	sums    map[uint64]uint64
	machine *storeMachine
}

// storeFile is a run of flushes, each a checksum, a mark and changes.
type storeFile struct {
	disk.File
	size    int64
	mark    uint64
	pending record.Batch
}

func (p *process) openStore(variant.Options) (variant.Store, error) {
	s := &store{Store: model.New(), p: p, sums: map[uint64]uint64{}}
	for i := range s.files {
		if err := s.read(p.site.disk, i); err != nil {
			return nil, err
		}
	}
	s.checkpoint, _ = s.Marks()
	s.sums[s.checkpoint] = s.contents.sum
	p.store = s
	p.w.sleep(p.w.about(20 * time.Millisecond))
	return s, nil
}

func (s *store) read(folder disk.FS, index int) error {
	f := &s.files[index]
	name := fmt.Sprintf("%s/%d", storeDir, index)
	data, err := disk.ReadFile(folder, name)
	if err != nil {
		return err
	}
	for flush := range wire.Items(data) {
		if len(flush) < 12 || binary.BigEndian.Uint32(flush) != crc32.ChecksumIEEE(flush[4:]) {
			break
		}
		f.mark, f.size = binary.BigEndian.Uint64(flush[4:]), f.size+int64(len(wire.AppendItem(nil, flush)))
		if err := s.take(flush[12:]); err != nil {
			return err
		}
	}
	if f.size != int64(len(data)) {
		return fmt.Errorf("%w: %s", variant.ErrCorrupt, name)
	}
	f.File, err = folder.Open(name)
	return err
}

func (s *store) take(changes record.Batch) error {
	s.contents.apply(changes)
	s.sums[s.checkpoint] = s.contents.sum
	return s.Store.Load(changes)
}

// write takes changes, and flushes some files. One that a crash left ahead of
// the others waits for them, since its mark may not fall.
func (s *store) write(changes record.Batch, odds int) (err error) {
	if err := changes.Check(); err != nil {
		s.p.w.violate(WellMannered, "%s gave its store a bad batch: %v", s.p.self.ID, err)
	}
	for c := range changes.All() {
		s.files[crc32.ChecksumIEEE(c.Key)%storeFiles].pending.Add(c)
	}
	for i := range s.files {
		if f := &s.files[i]; s.checkpoint >= f.mark && s.p.w.oneIn(odds) {
			err = errors.Join(err, f.flush(s.checkpoint))
		}
	}
	return errors.Join(err, s.take(changes))
}

func (f *storeFile) flush(mark uint64) error {
	body := slices.Concat(wire.Number(mark), f.pending)
	item := wire.AppendItem(nil, append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...))
	_, err := f.WriteAt(item, f.size)
	f.size, f.mark, f.pending = f.size+int64(len(item)), mark, nil
	return errors.Join(err, f.Sync())
}

func (s *store) Marks() (oldest, newest uint64) {
	oldest = s.files[0].mark
	for _, f := range s.files {
		oldest, newest = min(oldest, f.mark), max(newest, f.mark)
	}
	return oldest, newest
}

func (s *store) Apply(checkpoint uint64, changes record.Batch) error {
	w := s.p.w
	if stall := s.p.site.storeStallsUntil - w.now; stall > 0 {
		w.sleep(stall)
	}
	if checkpoint <= s.checkpoint || s.machine != nil && s.machine.round < w.oracle.checkpoints[checkpoint].round {
		w.violate(WellMannered, "%s moved its store from checkpoint %d to %d, backward or past its machine", s.p.self.ID, s.checkpoint, checkpoint)
	}
	s.checkpoint = checkpoint
	return s.write(changes, flushOdds)
}

func (s *store) Load(records record.Batch) error { return s.write(records, flushOdds) }

func (s *store) Flush() error { return s.write(nil, 1) }

func (s *store) Start(leaseTime uint64, now time.Duration) (variant.Machine, error) {
	if _, newest := s.Marks(); s.machine != nil || s.checkpoint < newest {
		s.p.w.violate(WellMannered, "%s started a second machine, or one on a torn store", s.p.self.ID)
	}
	m, err := s.Store.Start(leaseTime, now)
	s.machine = &storeMachine{Machine: m, store: s}
	return s.machine, err
}

// storeMachine tells its store how far it has come.
type storeMachine struct {
	variant.Machine
	store *store
	round uint64
}

func (m *storeMachine) Apply(round *variant.Round, out *variant.Results) error {
	m.round = round.Number
	return m.Machine.Apply(round, out)
}

func (m *storeMachine) Stop() {
	m.store.machine = nil
	m.Machine.Stop()
}

// contents follows a set of records with one number, so that whole states can be
// compared at every checkpoint.
type contents struct {
	hashes map[string]uint64
	sum    uint64
}

var contentSeed = maphash.MakeSeed()

func (c *contents) apply(changes record.Batch) {
	if c.hashes == nil {
		c.hashes = map[string]uint64{}
	}
	for r := range changes.All() {
		var hash uint64
		if !r.Deleted {
			hash = maphash.Bytes(contentSeed, bytes.Join([][]byte{r.Key, r.Value}, []byte{byte(len(r.Key))}))
		}
		c.sum += hash - c.hashes[string(r.Key)]
		c.hashes[string(r.Key)] = hash
	}
}
