// Package live keeps in memory the tables that quotas bound, with their indexes, counts and timers.
//
// There is one copy. A standby's store keeps it at the last checkpoint, and lends it to a machine,
// which keeps it at the last round. So a promotion builds nothing.
package live

import (
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

// Tables is the live records. Everything else in it follows from them, whatever the order in which they
// were set, and even while they break the specification's invariants, as they do during a resync.
//
// One goroutine at a time is the writer, and may call any method. A machine holds the tables' lock while it applies a
// round, and others who hold it for reading may use what the writer does. Fetch and Settings need no such lock, and are all that a usual
// request needs. The wheel is the writer's alone.
type Tables struct {
	sync.RWMutex
	Wheel Wheel

	stripes [stripes]stripe
	// stripeLocks lie apart from the stripes, so that a reader does not take those from the writer's cache.
	stripeLocks [stripes]sync.Mutex
	settings    atomic.Pointer[Settings]

	// locks has each inode's locks, ascending by number.
	locks    map[uint64][]lock
	holdings holdings
	names    map[string]*name
	total    use
	cache    cacheIndex
	// arrivals has the records by slot, each under the lock of its stripe. Writes take the slots in turn, so they seldom wait for memory.
	arrivals *[1 + meta.KeptArrivals][]byte

	allSessions, endedSessions, endedFeeds btree.Set[uint64]
	// Jobs can be large, so only their numbers are here.
	jobs btree.Set[uint64]
}

// stripe holds the records of some major numbers. The writer locks it to change them, and Fetch to read them.
type stripe struct {
	sessions numbered[*session]
	leases   numbered[lease]
	// plain holds the globals, the audit record, accounts, gauges, moves, cache records, watch records and ended feeds, and an empty value for each orphan.
	plain map[plainKey][]byte
	// tenants needs no lock, since Fetch does not read it by the stripe's.
	tenants numbered[tenants]
	// plainCounts counts the plain records of each class, and so spares the map most lookups of those that are absent. It fills the rest of two cache lines.
	plainCounts [6]int32
}

const stripes = 256

func (t *Tables) stripe(major uint64) *stripe { return &t.stripes[major%stripes] }

func (t *Tables) lockOf(major uint64) *sync.Mutex { return &t.stripeLocks[major%stripes] }

type plainKey struct{ table, major, minor uint64 }

func plainKeyOf(key layout.Key) plainKey { return plainKey{uint64(key.Table), key.Major, key.Minor} }

// New returns empty tables.
func New() *Tables {
	t := &Tables{Wheel: newWheel(), locks: map[uint64][]lock{}, holdings: newHoldings(), names: map[string]*name{}}
	for i := range t.stripes {
		t.stripes[i] = stripe{plain: map[plainKey][]byte{}}
	}
	t.arrivals = new([1 + meta.KeptArrivals][]byte)
	t.cache.bans = map[string]int{}
	t.settings.Store(newSettings())
	return t
}

// HoldsValues reports whether Get gives the values of a live table. If not, it only says which records exist.
func HoldsValues(table layout.Table) bool { return table != layout.Orphans && table != layout.Jobs }

func emptyIf(exists bool) []byte {
	if exists {
		return []byte{}
	}
	return nil
}

// Fetch is Get for any goroutine. It may see part of a round.
func (t *Tables) Fetch(key layout.Key) []byte {
	lock := sync.Locker(t.lockOf(key.Major))
	if key.Table.IsDerived() || key.Table == layout.Jobs || key.Table == layout.Shares {
		lock = t.RLocker()
	}
	lock.Lock()
	defer lock.Unlock()
	return t.Get(key)
}

// Get returns the value of a live record.
func (t *Tables) Get(key layout.Key) []byte {
	switch key.Table {
	case layout.Sessions:
		return t.sessionOrBlank(key.Major).record
	case layout.Handles:
		return t.sessionOrBlank(key.Major).handles.get(key.Minor)
	case layout.Retries:
		return t.sessionOrBlank(key.Major).retries.find(key.Minor).value
	case layout.Leases:
		return t.leaseOf(key.Major).record
	case layout.Shares:
		return t.nameOrBlank(key.Name()).shares
	case layout.Jobs:
		return emptyIf(t.jobs.Contains(key.Major))
	case layout.AnyJob:
		return emptyIf(t.HasJobs())
	case layout.Writers:
		return emptyIf(t.tenantsOf(key.Major).writers > 0)
	case layout.Holders:
		return t.holderLink(key.Major, key.Minor)
	case layout.Locks:
		numbers := slices.Grow([]byte(nil), 8*len(t.locks[key.Major]))
		for _, held := range t.locks[key.Major] {
			numbers = binary.BigEndian.AppendUint64(numbers, held.number)
		}
		return numbers
	}
	if isArrivalSlot(key) {
		return t.arrivals[key.Major]
	}
	return t.stripe(key.Major).getPlain(key)
}

// isArrivalSlot leaves a key beyond the last slot to the plain records, since a store keeps whatever it is given.
func isArrivalSlot(key layout.Key) bool {
	return key.Table == layout.Arrivals && key.Major <= meta.KeptArrivals
}

// Set puts a live record, or with nil deletes it. It keeps the value.
func (t *Tables) Set(key layout.Key, value []byte) {
	switch key.Table {
	case layout.Leases:
		t.setLease(key.Major, value)
	case layout.Jobs:
		include(&t.jobs, key.Major, value != nil)
	case layout.Shares:
		n := t.name(strings.Clone(key.Name()))
		n.shares = value
		t.dropIfIdle(n)
	default:
		t.setInStripe(key, value)
	}
}

func (t *Tables) setInStripe(key layout.Key, value []byte) {
	s := t.stripe(key.Major)
	t.lockOf(key.Major).Lock()
	defer t.lockOf(key.Major).Unlock()
	if isArrivalSlot(key) {
		t.arrivals[key.Major] = value
		return
	}
	switch key.Table {
	case layout.Sessions:
		t.setSession(key.Major, value)
	case layout.Handles:
		t.setHandle(key.Major, key.Minor, value)
	case layout.Retries:
		t.setRetry(key.Major, key.Minor, value)
	case layout.Orphans:
		s.setPlain(key, emptyIf(value != nil))
	default:
		t.follow(key, s.getPlain(key), value)
		s.setPlain(key, value)
	}
}

func (s *stripe) plainCount(key layout.Key) *int32 {
	return &s.plainCounts[(key.Major/stripes+key.Minor+uint64(key.Table))%uint64(len(s.plainCounts))]
}

func (s *stripe) getPlain(key layout.Key) []byte {
	if *s.plainCount(key) == 0 {
		return nil
	}
	return s.plain[plainKeyOf(key)]
}

func (s *stripe) setPlain(key layout.Key, value []byte) {
	before := len(s.plain)
	if value == nil {
		delete(s.plain, plainKeyOf(key))
	} else {
		s.plain[plainKeyOf(key)] = value
	}
	*s.plainCount(key) += int32(len(s.plain) - before)
}

// MostDerived is the most keys that AppendDerived appends.
const MostDerived = 3

// AppendDerived appends the derived records that making or deleting a record with this value may change.
//
// It leaves out the holders of an inode that has a place. Whoever reads an orphan's misses nothing by that, since it stays one until its last handle has gone.
func (t *Tables) AppendDerived(derived []layout.Key, key layout.Key, value []byte) []layout.Key {
	switch key.Table {
	case layout.Handles:
		inode, access := layout.ParseHandleHead(value)
		if access&meta.Write != 0 {
			derived = append(derived, layout.Writers.Of(inode))
		}
		if t.Get(layout.Orphans.Of(inode)) != nil {
			derived = append(derived, layout.Holders.Pair(inode, key.Major), layout.Holders.Pair(inode, t.holderBefore(inode, key.Major)))
		}
	case layout.Jobs:
		derived = append(derived, layout.AnyJob.Of(0))
	case layout.Leases:
		lease := layout.ParseLease(value)
		if lease.Space != 0 {
			derived = append(derived, layout.Locks.Of(lease.Inode))
		}
	}
	return derived
}

// Next returns the lowest ended session, ended feed or job above a cursor, or else the lowest of all, or else 0 (§13).
func (t *Tables) Next(table layout.Table, cursor uint64) uint64 {
	set := &t.endedSessions
	switch table {
	case layout.EndedFeeds:
		set = &t.endedFeeds
	case layout.Jobs:
		set = &t.jobs
	}
	for number := range ascending(set, cursor+1) {
		return number
	}
	lowest, _ := set.Min()
	return lowest
}

// HasJobs reports whether there is any job.
func (t *Tables) HasJobs() bool { return t.jobs.Len() > 0 }

// HasBacklog reports whether there is an ended session, an ended feed or a job.
func (t *Tables) HasBacklog() bool {
	return t.endedSessions.Len()+t.endedFeeds.Len()+t.jobs.Len() > 0
}

// Decided says that a session, lease or cache record is about to be ended by the decision for its timer.
func (t *Tables) Decided(owner layout.Key) {
	switch owner.Table {
	case layout.Leases:
		t.Wheel.owe(t.leaseOf(owner.Major).timer)
	case layout.CacheRecords:
		t.Wheel.owe(t.cache.timers.get(owner.Major))
	default:
		t.Wheel.owe(t.sessionOrBlank(owner.Major).timer)
	}
}
