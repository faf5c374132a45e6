package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/maphash"
	"slices"
	"sync/atomic"
	"time"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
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
	if checkpoint <= s.checkpoint || s.machine != nil && s.machine.reached() < w.oracle.checkpoints[checkpoint].round {
		w.violate(WellMannered, "%s moved its store from checkpoint %d to %d, backward or past its machine", s.p.self.ID, s.checkpoint, checkpoint)
	}
	if w.hasCosts() {
		w.compute(w.costs.storing * w.oracle.writesBetween(s.checkpoint, checkpoint))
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

// storeMachine tells its store how far it has come, and holds the host to the rules of plans and views.
type storeMachine struct {
	variant.Machine
	store *store
	round uint64
	// views has the rounds of those that are alive, ascending.
	views []uint64
	// plans counts those that are alive. They are made on several goroutines.
	plans atomic.Int64
}

type storePlan struct {
	of *storeMachine
	// round is nil for reads.
	round    *variant.Round
	released bool
}

func (m *storeMachine) Prepare(round *variant.Round) (variant.Plan, error) {
	m.plans.Add(1)
	return &storePlan{of: m, round: round}, nil
}

func (m *storeMachine) PrepareReads([]meta.Call) (variant.Plan, error) { return m.Prepare(nil) }

func (p *storePlan) Release() {
	p.of.require(!p.released, "released a plan twice")
	p.released = true
	p.of.plans.Add(-1)
}

func (m *storeMachine) Apply(round *variant.Round, plan variant.Plan, now time.Duration, out *variant.Results) (variant.View, error) {
	own, _ := plan.(*storePlan)
	m.require(plan == nil || own.round == round && !own.released, "applied a round with a plan that is released, or another's")
	m.require(len(m.views) < variant.MaxViews, "has too many views")
	m.store.p.w.compute(m.store.p.w.costs.write * time.Duration(len(round.Writes)))
	m.round = round.Number
	m.views = append(m.views, round.Number)
	view, err := m.Machine.Apply(round, nil, now, out)
	return storeView{View: view, of: m, round: round.Number}, err
}

func (m *storeMachine) Stop() {
	m.require(len(m.views) == 0 && m.plans.Load() == 0, "stopped a machine that has plans or views")
	m.store.machine = nil
	m.Machine.Stop()
}

// reached is the last round that the store may hold.
func (m *storeMachine) reached() uint64 {
	if len(m.views) > 0 {
		return m.views[0]
	}
	return m.round
}

func (m *storeMachine) require(kept bool, otherwise string) {
	if !kept {
		m.store.p.w.violate(WellMannered, "%s %s", m.store.p.self.ID, otherwise)
	}
}

type storeView struct {
	variant.View
	of    *storeMachine
	round uint64
}

func (v storeView) Read(call *meta.Call, plan variant.Plan, index int, dst []byte) ([]byte, error) {
	v.of.store.p.w.reads.Add(1)
	return v.View.Read(call, plan, index, dst)
}

func (v storeView) Release() {
	v.of.require(slices.Contains(v.of.views, v.round), "released a view twice")
	v.of.views = slices.DeleteFunc(v.of.views, func(round uint64) bool { return round == v.round })
	v.View.Release()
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
