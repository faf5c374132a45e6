package sqlite

import (
	"crypto/rand"
	"hash/maphash"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

const (
	// A cache's index has a cell for about half of a typical item.
	bytesPerRecordCell = 40
	bytesPerPageCell   = 512
	// A shard must hold many of the longest pages, or a page that was prefetched would
	// often be gone before it was read.
	recordShards, pageShards = 256, 16

	// disturbanceCells must not exceed what the 16 bits of a way can tell apart.
	disturbanceCells = 1 << 15
	// fewestFindings makes them fill whole sheets of the region.
	fewestFindings = 1 << 10
	// readsAhead is how far ahead Read expects findings.
	readsAhead = 2
)

// machine implements variant.Machine.
type machine struct {
	// Prefetch uses only the fields of this paragraph.
	store *store
	cache *cache // records and shortcuts
	// Pages have a cache of their own, or they would soon push the records out.
	pages                *cache
	findings             findings
	pathSeeds            [2]maphash.Seed
	readers, prefetchers sync.Pool
	// applied is the pin of the last round that is wholly applied.
	applied atomic.Uint64
	// touches has every change to an inode, and disturbances those that end
	// shortcuts.
	touches, disturbances changeLog

	region *region
	warmer warmer

	writer        writer
	unstoredNames unstoredNames
	globals       globals
	sessions      sessions
	leases        leases
	timers        timers
	// openInodes has each inode that has handles.
	openInodes  numberMap[openInode]
	purgedAt    time.Duration
	purgeWanted bool
}

// globals is the globals record. Before genesis it is zero.
type globals struct {
	counter, purgeCursor, watches, firstEvent, nextEvent uint64
}

// Start decodes the resident tables. It reads nothing from disk.
func (s *store) Start(leaseTime uint64, now time.Duration) (variant.Machine, error) {
	share := func(divisor int) int { return max(s.memoryBytes/divisor, smallestCacheBytes) }
	touchCells := max(powerOfTwoBelow(s.memoryBytes/8/touchShare), disturbanceCells)
	findingCells := max(powerOfTwoBelow(s.memoryBytes/findingShare/findingBytes), fewestFindings)
	logBytes := 8 * (touchCells + disturbanceCells + 2*coarseCells)
	r, err := mapRegion(logBytes + findingCells*findingBytes + share(cacheShare) + share(pageShare))
	if err != nil {
		return nil, err
	}
	m := &machine{
		store:         s,
		region:        r,
		findings:      takeFindings(r, findingCells),
		cache:         newCache(r, share(cacheShare), recordShards, bytesPerRecordCell),
		pages:         newCache(r, share(pageShare), pageShards, bytesPerPageCell),
		pathSeeds:     [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()},
		unstoredNames: newUnstoredNames(),
		leases:        leases{locks: locks{}},
		timers:        timers{sweep: leaseTime, leaseTime: leaseTime, roundAt: now},
		purgedAt:      now,
	}
	m.touches.take(r, touchCells)
	m.disturbances.take(r, disturbanceCells)
	m.timers.index.reserve(0)
	m.warmer.machine = m
	m.readers.New = func() any { return newReader(m) }
	m.prefetchers.New = func() any { return &prefetcher{reader: newReader(m)} }
	m.writer.reader = newReader(m)
	if err := m.restore(&s.residents); err != nil {
		m.Stop()
		return nil, err
	}
	return m, nil
}

func (m *machine) Apply(round *variant.Round, out *variant.Results) (err error) {
	defer catchFailure(&err)
	defer m.writer.rest()
	m.timers.leaseTime, m.timers.roundAt = round.LeaseTime, round.Now
	m.writer.apply(round, out)
	m.applied.Store(pinOf(round.Number))
	return nil
}

func (m *machine) Read(call *meta.Call, dst []byte) (reply []byte, err error) {
	defer catchFailure(&err)
	r := m.readers.Get().(*reader)
	defer m.readers.Put(r)
	defer r.rest()
	expect(m.findings.after(call, readsAhead))
	r.begin(call)
	return r.answer(dst, func() meta.Code { return r.read(len(dst)) }), nil
}

// pinOf returns the pin of a round's changes. Pin 0 never holds.
func pinOf(round uint64) uint64 { return round + 1 }

func (m *machine) Stored(round uint64) {
	m.cache.stored.Store(pinOf(round))
	m.unstoredNames.forget(pinOf(round), m.applied.Load())
}

func (m *machine) Fired(now time.Duration, limit int, dst []variant.Timer) []variant.Timer {
	return m.timers.fire(now, limit, dst)
}

// Entropy reads the kernel's generator, which cannot fail.
func (m *machine) Entropy(p []byte) { rand.Read(p) }

func (m *machine) Stop() { m.region.unmap() }

// powerOfTwoBelow returns the greatest power of two that is at most n, or 1.
func powerOfTwoBelow(n int) int { return 1 << (bits.Len(uint(n|1)) - 1) }
