// Package txn runs transactions optimistically over a store.
//
// A transaction runs against a snapshot, on any goroutine, and records what it read and what it would write. The serial stage then
// checks, in order, that its reads still hold, and commits it or runs it again. What commutes (spec/SPEC.md §18) is
// recorded as sums and not as reads and writes, so that neighbours in one directory, account or feed do not conflict.
package txn

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/live"
	"ledgerline/internal/variant/lsm/store"
	"ledgerline/internal/variant/lsm/warm"
)

// Tick counts the rounds that a machine has applied. At tick 0 the state is the store's, as the machine found it.
type Tick uint64

// Snapshot is the state at the end of a round.
type Snapshot struct {
	Tick Tick
	// Round is the host's number for it, or 0 at tick 0.
	Round uint64
	// Base is above every number in the state.
	Base uint64
	// Audit is the audit log's terms, for reads of this state and for the next round's writes.
	Audit layout.AuditTerms
}

// change is what one round did to one record. Only that round alters value.
type change struct {
	tick Tick
	// older is the next change of its bucket.
	older atomic.Pointer[change]
	effect
	// rise is for a touch, whose value is made when it commits.
	rise rise
	// forgotten belongs to the tidier.
	forgotten bool
}

// bucket holds the changes to the keys of one hash, newest first.
type bucket struct {
	// summary is the newest change's tick, above the fingerprints of the keys that came since the bucket was last empty. Most lookups end here.
	summary atomic.Uint64
	newest  atomic.Pointer[change]
}

const (
	buckets         = 1 << 18
	fingerprintBits = 16
	fingerprints    = 1<<fingerprintBits - 1
)

func fingerprint(hash uint64) uint64 { return 1 << (hash / buckets % fingerprintBits) }

// round is a snapshot with the changes that led to it.
type round struct {
	Snapshot
	changes []*change
}

// History is the changes that the store may lack, and those that a reader may still have to know of.
// The serial stage adds to it, a goroutine of its own forgets, and lookups take no lock.
//
// It has every change after the oldest pinned tick, and after stored. The store has every change through stored, and may have later ones.
type History struct {
	store   *store.Store
	live    *live.Tables
	buckets *[buckets]bucket
	order   *order
	latest  atomic.Pointer[Snapshot]
	// trashFront is a key that no trash record is below. Only the serial stage changes it.
	trashFront atomic.Pointer[layout.Key]
	// rises has what the open round adds to each gauge.
	rises map[layout.Gauge]int64
	// arrived has the open round's arrivals, in order.
	arrived []layout.Arrival
	// recorded has its events of the audit log.
	recorded auditEvents
	// expiries and recent belong to the serial stage.
	expiries     []live.Expiry
	recent       *recent
	reshaped     *reshaped
	foretellings foretellings
	trails       trails
	ranges       sharedRanges

	mu     sync.Mutex
	rounds []*round
	stored Snapshot
	pins   map[Tick]int

	// held counts the changes that have been published and not forgotten.
	held    atomic.Int64
	tidying sync.Mutex
	untidy  chan struct{}
	tidier  sync.WaitGroup
}

// NewHistory begins with the store's present checkpoint, and borrows its live tables until Close.
func NewHistory(s *store.Store, memoryBytes int64) (*History, error) {
	tables, err := s.Lend()
	if err != nil {
		return nil, err
	}
	h := &History{
		store:        s,
		live:         tables,
		buckets:      new([buckets]bucket),
		order:        new(order),
		rises:        map[layout.Gauge]int64{},
		recent:       new(recent),
		trails:       make(trails, memoryBytes/memoryForTrail+1),
		ranges:       newSharedRanges(memoryBytes),
		reshaped:     new(reshaped),
		foretellings: foretellings{expected: map[string]foretelling{}},
		stored:       Snapshot{Base: layout.ParseGlobals(tables.Get(layout.Globals.Of(0))).Base},
		pins:         map[Tick]int{},
		untidy:       make(chan struct{}, 1),
	}
	h.stored.Audit = h.auditLog().Terms()
	h.latest.Store(new(h.stored))
	h.trashFront.Store(new(layout.TrashFrom(0)))
	h.tidier.Go(h.tidy)
	return h, nil
}

// Close drops every round that the store lacks.
func (h *History) Close() {
	close(h.untidy)
	h.tidier.Wait()
	changed := map[string]layout.Key{}
	for _, r := range h.rounds {
		for _, c := range r.changes {
			if r.Tick > h.stored.Tick && c.key.Table.IsLive() && !c.key.Table.IsDerived() {
				changed[c.key.Encoded()] = c.key
			}
		}
	}
	h.store.Reclaim(maps.Values(changed))
}

// Live returns the live tables, which only the serial stage may use directly.
func (h *History) Live() *live.Tables { return h.live }

// Latest returns the state at the end of the last round.
func (h *History) Latest() Snapshot { return *h.latest.Load() }

// Pin keeps every change after a snapshot that the store has reached. So a record that has none
// of them can be read from the store, and what was read can be checked, for as long as the pin lasts.
type Pin struct {
	history *History
	stored  Snapshot
}

// Pin returns a pin, which must be released.
func (h *History) Pin() Pin {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.pins[h.stored.Tick]++
	return Pin{h, h.stored}
}

// Release lets the history forget.
func (p Pin) Release() {
	h := p.history
	h.mu.Lock()
	defer h.mu.Unlock()
	h.pins[p.stored.Tick]--
	if h.pins[p.stored.Tick] > 0 {
		return
	}
	delete(h.pins, p.stored.Tick)
	if p.stored.Tick < h.stored.Tick {
		h.wake()
	}
}

// Stored says that the store has every round through this one.
func (h *History) Stored(number uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, r := range h.rounds {
		if r.Round > number {
			break
		}
		if r.Tick > h.stored.Tick {
			h.stored = r.Snapshot
		}
	}
	h.wake()
}

func (h *History) bucketOf(hash uint64) *bucket { return &h.buckets[hash%buckets] }

// around returns a key's last change at or before a tick, and its first after it. Either may be nil.
func (h *History) around(key layout.Key, hash uint64, tick Tick) (last, next *change) {
	b := h.bucketOf(hash)
	if b.summary.Load()&fingerprint(hash) == 0 {
		return nil, nil
	}
	for c := b.newest.Load(); c != nil; c = c.older.Load() {
		switch {
		case c.hash != hash || !c.key.Equal(key):
		case c.tick <= tick:
			return c, next
		default:
			next = c
		}
	}
	return nil, next
}

// changedAfter reports whether a key has a change after a tick.
func (h *History) changedAfter(key layout.Key, hash uint64, tick Tick) bool {
	b := h.bucketOf(hash)
	if Tick(b.summary.Load()>>fingerprintBits) <= tick {
		return false
	}
	for c := b.newest.Load(); c != nil && c.tick > tick; c = c.older.Load() {
		if c.hash == hash && c.key.Equal(key) {
			return true
		}
	}
	return false
}

// changeAt returns a key's change in the round that is being applied, or nil.
func (h *History) changeAt(key layout.Key, hash uint64, open Tick) *change {
	if !h.recent.mayHaveChanged(hash, open-1) || !h.changedAfter(key, hash, open-1) {
		return nil
	}
	c, _ := h.around(key, hash, open)
	return c
}

func (h *History) push(c *change) {
	b := h.bucketOf(c.hash)
	h.recent.note(c.hash, c.tick)
	// The tidier may be emptying the bucket.
	for pushed := false; !pushed; {
		summary := uint64(c.tick)<<fingerprintBits | fingerprint(c.hash)
		older := b.newest.Load()
		if older != nil {
			summary |= b.summary.Load() & fingerprints
		}
		b.summary.Store(summary)
		c.older.Store(older)
		pushed = b.newest.CompareAndSwap(older, c)
	}
}

// publish makes a round the latest.
func (h *History) publish(r *round) {
	const roundsInBatch = 4
	h.held.Add(int64(len(r.changes)))
	h.order.enqueue(r)
	h.mu.Lock()
	h.rounds = append(h.rounds, r)
	h.mu.Unlock()
	h.latest.Store(&r.Snapshot)
	if r.Tick%roundsInBatch == 0 {
		h.wake()
	}
}

func (h *History) wake() {
	select {
	case h.untidy <- struct{}{}:
	default:
	}
}

// tidy does what would otherwise fall to the serial stage: it sorts new keys, and forgets old changes.
func (h *History) tidy() {
	for range h.untidy {
		h.tidying.Lock()
		forgettable := h.takeForgettable()
		h.order.catchUp(h.Latest().Tick)
		h.forgetRounds(forgettable)
		h.tidying.Unlock()
	}
}

func (h *History) forgetRounds(rounds []*round) {
	var tidied *shelf
	for _, r := range rounds {
		through := rounds[len(rounds)-1].Tick
		for i, c := range r.changes {
			h.warmForgetting(r.changes[i:])
			h.forget(c, through)
			if c.addsScannedKey() && c.shelf != tidied {
				c.shelf.forget(through)
				tidied = c.shelf
			}
		}
		h.held.Add(-int64(len(r.changes)))
	}
}

// warmForgetting asks for a change that is some way ahead, and for what a nearer one points to.
func (h *History) warmForgetting(coming []*change) {
	const near, far = 8, 16
	if len(coming) > far {
		warm.ObjectToWrite(coming[far])
	}
	if len(coming) > near {
		warm.ObjectToWrite(h.bucketOf(coming[near].hash))
	}
	if len(coming) > near && coming[near].addsScannedKey() {
		warm.ObjectToWrite(coming[near].shelf)
	}
}

// AwaitTidier holds up a planner while the history is overgrown and the tidier is at work. Otherwise a tidier that had
// fallen behind would never catch up, since long buckets slow it as much as everybody else.
func (h *History) AwaitTidier() {
	const overgrown = 8 * buckets
	if h.held.Load() > overgrown {
		h.tidying.Lock()
		defer h.tidying.Unlock()
	}
}

func (h *History) takeForgettable() []*round {
	h.mu.Lock()
	defer h.mu.Unlock()
	through := h.stored.Tick
	for pinned := range h.pins {
		through = min(through, pinned)
	}
	count := 0
	for count < len(h.rounds) && h.rounds[count].Tick <= through {
		count++
	}
	taken := slices.Clone(h.rounds[:count])
	h.rounds = slices.Delete(h.rounds, 0, count)
	return taken
}

// forget drops a change, and with it all of its bucket through a tick, so that a busy bucket is walked only once.
func (h *History) forget(c *change, through Tick) {
	for !c.forgotten {
		link := &h.bucketOf(c.hash).newest
		tail := link.Load()
		for tail.tick > through {
			link = &tail.older
			tail = link.Load()
		}
		// The serial stage may be pushing.
		isCut := link.CompareAndSwap(tail, nil)
		for ; isCut && tail != nil; tail = tail.older.Load() {
			tail.forgotten = true
		}
	}
}
