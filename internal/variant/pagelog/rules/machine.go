// Package rules executes spec/SPEC.md on top of a store.
//
// A round's writes are cut into runs in which none depends on an earlier one, and a run is executed in three
// passes over columns: run.go resolves, check.go checks and emit.go emits. Their changes go to a
// history, through which views read the store until a checkpoint brings them there.
package rules

import (
	"cmp"
	"io"
	"sync"
	"time"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/recent"
	"ledgerline/internal/variant/pagelog/store"
	"ledgerline/meta"
)

const (
	// horizon is how far the machine's own clock may carry lease time past the latest round's (§9).
	horizon = time.Second

	// The purge's schedule (§13).
	urgentPurge    = 9 * time.Millisecond
	crowdedPurge   = 35 * time.Millisecond
	idlePurge      = 400 * time.Millisecond
	crowdedRetries = 50_000

	// The recent records take this share of the memory, up to a size whose table is quick to make.
	recentShare     = 48
	mostRecentBytes = 128 << 20
)

// machine implements variant.Machine. Plans and views share its first five fields with the serial stage.
// Of the writer, a plan for a purge reads the indexes' shelf, lastPurged and trashFloor.
type machine struct {
	disk           *store.Store
	resident       *Resident
	history        *history
	cache          *directoryCache
	recent         *recent.Cache
	readers, plans sync.Pool

	writer  writer
	entropy io.Reader
	// appliedAt and purgedAt are readings of the executor's clock.
	appliedAt, purgedAt time.Duration
	wantsPurge          bool
}

// Start returns a machine whose state is the store's.
func Start(disk *store.Store, resident *Resident, leaseTime uint64, now time.Duration) (variant.Machine, error) {
	m := &machine{
		disk: disk, resident: resident, history: newHistory(resident.memoryBytes), cache: newDirectoryCache(resident.memoryBytes, disk.PagedRecords(directories)),
		entropy: keyed.NewStream(), appliedAt: now, purgedAt: now,
	}
	m.recent = recent.New(m.cache.mixer, min(resident.memoryBytes/recentShare, mostRecentBytes))
	resident.recent.Store(m.recent)
	w := &m.writer
	m.equip(&w.reader)
	w.touched = new(touched)
	w.accountless = map[uint64]bool{}
	w.leaseTime = leaseTime
	w.indexes, w.census = resident.handOver()
	w.globals = readGlobals(w.value(startOf(globalTable)))
	w.moveCount = w.moveRecord(0)
	w.audit.current = readAudit(w.value(startOf(auditTable)))
	w.audit.began = w.audit.current
	w.recordsOpens = w.audit.began.mode == meta.AuditOpens
	w.arrivalCount = w.recordedArrivals()
	w.switched = w.gauge(meta.GaugeSwitched, 0)
	w.switchedAt = uint64(w.gauge(meta.GaugeSwitchedAt, 0))
	w.ledgers = map[uint64]*ledger{}
	w.hasJobs = w.findsJob()
	w.tallies.known = map[gaugeID]*tally{}
	w.trashFloor.Store(new(w.key(trash, 0)))
	w.loadCaching()
	w.purged = map[uint64]string{}
	w.watched = map[uint64]classSet{}
	w.scan(startOf(watches), endOf(watches), meta.MaxWatches, func(key, value string) bool {
		w.slots.set(readWatch(value).slot, true)
		w.noteWatch(feedIn(key))
		return true
	})
	err := cmp.Or(w.disk.Err, resident.disk.Err)
	if err != nil {
		m.Stop()
		return nil, err
	}
	return m, nil
}

func (m *machine) equip(r *reader) {
	*r = reader{history: m.history, resident: m.resident, cache: m.cache, recent: m.recent, disk: m.disk.NewReader(&r.Arena)}
}

func (m *machine) borrowReader(at moment) *reader {
	r, ok := m.readers.Get().(*reader)
	if !ok {
		r = new(reader)
		m.equip(r)
	}
	r.moment = at
	r.whole = at.version
	return r
}

// returnReader ends the reader's strings, and returns the error that the reader has met, if any.
func (m *machine) returnReader(r *reader) error {
	if r.disk.Err != nil {
		return r.disk.Err
	}
	r.Reset()
	r.consult(nil)
	r.planning = false
	r.disk.Hasty = false
	m.readers.Put(r)
	return nil
}

func (m *machine) Prepare(round *variant.Round) (variant.Plan, error) {
	return m.makePlan(round.Rules, round.Writes, len(round.Writes)+1, func(r *reader, index int) {
		switch {
		case index < len(round.Writes):
			r.rehearseWrite(round, index)
		case round.Purge:
			r.rehearsePurge(&m.writer, round.LeaseTime)
		}
	})
}

func (m *machine) PrepareReads(calls []meta.Call) (variant.Plan, error) {
	var discarded []byte
	// The view's rules are not known yet, but a read needs the same of the disk under any.
	return m.makePlan(meta.NewestRules, calls, len(calls), func(r *reader, index int) {
		r.notes.onlyFinds = calls[index].Op == meta.OpStat
		discarded = r.answer(discarded[:0], &calls[index])
	})
}

func (m *machine) Apply(round *variant.Round, prepared variant.Plan, now time.Duration, out *variant.Results) (variant.View, error) {
	p, _ := prepared.(*plan)
	held := m.history.hold()
	m.writer.apply(round, p, out)
	if m.writer.disk.Err != nil {
		return nil, m.writer.disk.Err
	}
	m.appliedAt = now
	if round.Purge {
		m.purgedAt = now
		m.wantsPurge = false
	}
	v := &view{m, m.writer.moment, held}
	v.base = m.writer.globals.base
	return v, nil
}

func (m *machine) Stored(round uint64) { m.history.noteStored(versionOf(round)) }

func (m *machine) Fired(now time.Duration, limit int, dst []variant.Timer) []variant.Timer {
	elapsed := min(max(now-m.appliedAt, 0), horizon)
	return m.writer.indexes.timers.Fire(m.writer.leaseTime+uint64(elapsed.Milliseconds()), now, limit, dst)
}

func (m *machine) WantsPurge(now time.Duration) bool {
	waited := now - m.purgedAt
	m.wantsPurge = m.wantsPurge || waited >= urgentPurge && waited >= m.writer.purgeInterval()
	return m.wantsPurge
}

func (w *writer) purgeInterval() time.Duration {
	hasEndedSession := w.indexes.listed.First(startOf(endedSessions), endOf(endedSessions)).Key != ""
	switch {
	case hasEndedSession || w.hasJobs || w.trashIsBehind || w.first(startOf(endedFeeds), endOf(endedFeeds)).Key != "":
		return urgentPurge
	case w.census.total[retryQuota] > crowdedRetries:
		return crowdedPurge
	}
	return idlePurge
}

func (m *machine) Entropy(p []byte) { _, _ = io.ReadFull(m.entropy, p) }

func (m *machine) Stop() {
	m.history.births.stop()
	m.resident.recent.Store(nil)
	m.resident.running.Store(false)
}

// view implements variant.View.
type view struct {
	machine *machine
	moment
	held version
}

func (v *view) Read(call *meta.Call, prepared variant.Plan, index int, dst []byte) ([]byte, error) {
	p, _ := prepared.(*plan)
	r := v.machine.borrowReader(v.moment)
	r.consult(p.notesFor(index))
	dst = r.answer(dst, call)
	return dst, v.machine.returnReader(r)
}

func (v *view) Release() { v.machine.history.release(v.held) }
