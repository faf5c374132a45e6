package sqlite

import (
	"crypto/rand"
	"sync"
	"time"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// machine implements variant.Machine.
type machine struct {
	// Prefetch uses only these.
	store   *store
	cache   *cache
	readers sync.Pool

	writer        writer
	unstoredNames unstoredNames
	globals       globals
	sessions      sessions
	leases        leases
	timers        timers
	// openHandles counts the handles on each inode that has any.
	openHandles map[uint64]int
	purgedAt    time.Duration
	purgeWanted bool
}

// globals is the globals record. Before genesis it is zero.
type globals struct {
	counter, purgeCursor, watches, firstEvent, nextEvent uint64
}

// Start decodes the resident tables. It reads nothing from disk.
func (s *store) Start(leaseTime uint64, now time.Duration) (variant.Machine, error) {
	m := &machine{
		store:         s,
		cache:         newCache(s.memoryBytes / cacheShare),
		unstoredNames: unstoredNames{roots: map[group]slot{}},
		timers:        timers{index: map[uint64]slot{}, sweep: leaseTime, leaseTime: leaseTime, roundAt: now},
		openHandles:   map[uint64]int{},
		purgedAt:      now,
	}
	m.readers.New = func() any { return newReader(m) }
	m.writer.reader = newReader(m)
	return m, m.restore(&s.residents)
}

func (m *machine) restore(from *residents) (err error) {
	defer catchFailure(&err)
	for c := range from.table(tableGlobals).All() {
		d := decoder(c.Value)
		m.globals = globals{d.uint(), d.uint(), d.uint(), d.uint(), d.uint()}
	}
	m.restoreSessions(from.table(tableSession))
	m.restoreRetries(from.table(tableRetry))
	m.restoreHandles(from.table(tableHandle))
	m.restoreLeases(from.table(tableLease))
	return nil
}

func (m *machine) Apply(round *variant.Round, out *variant.Results) (err error) {
	defer catchFailure(&err)
	m.timers.leaseTime, m.timers.roundAt = round.LeaseTime, round.Now
	m.writer.apply(round, out)
	// Forgetting a whole checkpoint's names at once would be a pause, so each
	// round forgets somewhat more than it can have added.
	m.unstoredNames.forget(m.cache.stored.Load(), 64+2*len(round.Writes))
	return nil
}

func (m *machine) Read(call *meta.Call, dst []byte) (reply []byte, err error) {
	defer catchFailure(&err)
	r := m.readers.Get().(*reader)
	defer m.readers.Put(r)
	r.begin(call)
	return r.answer(dst, func() meta.Code { return r.read(len(dst)) }), nil
}

// pinOf returns the pin of a round's changes. Pin 0 never holds.
func pinOf(round uint64) uint64 { return round + 1 }

func (m *machine) Stored(round uint64) { m.cache.stored.Store(pinOf(round)) }

func (m *machine) Fired(now time.Duration, limit int, dst []variant.Timer) []variant.Timer {
	return m.timers.fire(now, limit, dst)
}

// Entropy reads the kernel's generator, which cannot fail.
func (m *machine) Entropy(p []byte) { rand.Read(p) }

// Stop has nothing to release: the machine holds a view only during a call.
func (m *machine) Stop() {}
