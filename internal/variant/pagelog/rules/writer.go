package rules

import (
	"slices"
	"sync/atomic"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/pagelog/roster"
	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// writer is the serial stage. Between writes, its indexes, census, ledgers, caching, watched, slots and hasJobs agree with the records.
type writer struct {
	reader
	indexes indexes
	census  census
	ledgers map[uint64]*ledger
	caching caching
	tallies tallies
	audit   auditLog
	watched map[uint64]classSet
	hasJobs bool
	slots   slotSet
	// globals run ahead of their record, which is put at the end of a round. The base is 0 before genesis.
	globals globals
	// purged is the key of the last handle that the purge deleted, for each session that it has begun.
	purged map[uint64]string
	// lastPurged is the latest of those. Plans read it.
	lastPurged atomic.Pointer[string]
	// trashFloor is at or below the key of every trash record. Plans read it too.
	trashFloor atomic.Pointer[string]
	// trashIsBehind says that the latest purge spent PurgeWork or more on lapsed records.
	trashIsBehind bool

	seed    [32]byte
	run     run
	post    post
	raising raising
	// prefetched is how many of the round's writes prefetchWrites has seen.
	prefetched int
}

// unread stands for the value of a record that exists. Such a record is only deleted, or is a large value or an arrival.
const unread = "?"

func entryOf(key, value string) shelf.Entry {
	return shelf.Entry{Key: key, Value: value, Deleted: value == ""}
}

// set changes a record whose value is never empty. An empty string stands for no record.
func (w *writer) set(key, before, after string) {
	w.change(entryOf(key, before), entryOf(key, after))
	if isIndexed[key[0]] {
		w.indexes.follow(&w.scribe, key, before, after)
		w.derive(key, before, after, func(key, value string) {
			// A derived entry only ever comes or goes.
			w.change(shelf.Entry{Key: key, Deleted: value != ""}, entryOf(key, value))
		})
	}
}

func (w *writer) eraseUnread(key string) { w.set(key, unread, "") }

// change is how every record is written. The caller has read the record, so it need not be looked up again.
func (w *writer) change(before, after shelf.Entry) {
	hash := w.cache.mixer.Key(after.Key)
	text.PrefetchAt(w.history.bucket(hash))
	w.touched.add(before, after, hash)
	if before.Deleted && isScanned[after.Key[0]] {
		w.history.births.note(after.Key, w.version)
		w.touched.born = append(w.touched.born, after.Key)
	}
}

// usualReplyBytes holds attributes with a digest, and a handle.
const usualReplyBytes = 80

// apply executes a round.
func (w *writer) apply(round *variant.Round, p *plan, out *variant.Results) {
	w.whole = w.version // the round before
	w.moment = moment{
		version: versionOf(round.Number), last: w.last, now: round.WallTime, leaseTime: round.LeaseTime, rules: round.Rules,
		leapNumber: w.globals.leap, moveCount: w.moveCount, arrivalCount: w.arrivalCount, switched: w.switched, switchedAt: w.switchedAt,
		recordsOpens: w.recordsOpens,
	}
	w.seed = round.Seed
	w.prefetched = 0
	w.disk.Waits = 0
	if w.globals.base == 0 {
		w.genesis()
	}
	if w.switched == 0 {
		w.switched = max(w.now, 1)
		w.setGauge(meta.GaugeSwitched, 0, w.switched)
		w.switchedAt = w.leaseTime
		w.setGauge(meta.GaugeSwitchedAt, 0, int64(w.switchedAt))
	}
	before, arrivedBefore := w.globals, w.arrivalCount
	for i, decision := range round.Decisions {
		if i%maxRun == 0 {
			w.prefetchDecisions(round.Decisions[i:min(i+maxRun, len(round.Decisions))])
		}
		effective := w.decide(decision)
		if !effective {
			out.Void = append(out.Void, i)
		}
	}
	if round.Purge {
		w.purge()
	}
	out.Replies = slices.Grow(out.Replies, usualReplyBytes*len(round.Writes))
	out.Ends = slices.Grow(out.Ends, len(round.Writes))
	for done := 0; done < len(round.Writes); {
		done += w.executeRun(round.Writes, done, p, out)
	}
	w.consult(nil)
	w.putAuditPages()
	w.recordGauges()
	w.recordArrivalCount(arrivedBefore)
	w.globals.base += uint64(len(round.Writes))
	if w.globals != before {
		w.set(startOf(globalTable), encode(&w.scribe, before), encode(&w.scribe, w.globals))
	}
	w.touched.report(&out.Changes)
	out.Fetches += w.disk.Waits
	w.publish()
}

// publish shows everybody the round's changes.
func (w *writer) publish() {
	w.history.births.endRound()
	w.last = w.history.publish(w.touched.rows, w.version)
	w.touched.reset()
}

func (w *writer) genesis() {
	root := node{kind: meta.TypeDirectory, inode: meta.Root, version: 1, ctime: w.now, mtime: w.now, atime: w.now}
	root.mode = sticky | 0o777
	w.globals = globals{base: 2, longestTermSeconds: meta.LongestTermSeconds}
	w.cache.alter(meta.Root, w.version)
	w.set(w.key(directories, 0), "", w.encodeNode(&root))
	w.set(w.key(accounts, meta.Root), "", encode(&w.scribe, account{}))
	w.set(startOf(globalTable), "", encode(&w.scribe, w.globals))
}

// decide ends the lease, session or cache record that has a timer, and returns false if none has.
func (w *writer) decide(timer variant.Timer) bool {
	listed := w.indexes.leases.Get(timer.ID)
	if listed.ID != 0 && w.indexes.timers.Deadline(listed.Timer) == timer.Deadline {
		w.expire(listed)
		return true
	}
	if timer.Deadline == 0 || w.session(timer.ID).deadline != timer.Deadline {
		return w.decideCache(timer)
	}
	w.indexes.timers.Decide(timer.ID)
	w.endSession(timer.ID)
	return true
}

// expire is deleteLease without the records of the lease and its session, so that a decision needs no plan.
func (w *writer) expire(l roster.Lease) {
	w.indexes.timers.Settle(l.Timer)
	w.indexes.leases.Remove(l.ID)
	key := w.key(leases, l.ID)
	w.change(entryOf(key, unread), entryOf(key, ""))
	if l.On == roster.Lock {
		w.eraseUnread(w.key(locks, l.Inode, l.ID))
	}
	w.census.countOut(l.Session, leaseQuota)
}

func (w *writer) deleteLease(id uint64, record, holder string) {
	w.set(w.key(leases, id), record, "")
	w.census.count(holder, leaseQuota, -1)
}

func (w *writer) amendSession(id uint64, amend func(*session)) {
	key := w.key(sessions, id)
	before := w.value(key)
	s := readSession(before)
	amend(&s)
	w.set(key, before, encode(&w.scribe, s))
}

func (w *writer) endSession(id uint64) {
	w.amendSession(id, func(s *session) {
		s.ttlMillis = 0
		s.deadline = 0
	})
}

func (w *writer) deadlineFor(ttlMillis uint64) uint64 {
	return w.leaseTime + ttlMillis + meta.GraceMillis
}

// listed returns at most limit entries of a table among the indexes.
func (w *writer) listed(start, end string, limit int) []shelf.Entry {
	return w.indexes.listed.Collect(nil, start, end, limit)
}
