package rules

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/dchest/siphash"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/btree/sorted"
	"ledgerline/meta"
)

// A Ledger has in memory the tables whose size is bounded by quotas, with their indexes. A standby keeps it
// level with the store. A machine takes it over and runs it ahead, which is why starting one copies nothing.
//
// Rows are changed only by the methods here, which keep the indexes, the timers and each name's use true.
// Any of them may be called in any order, since a resync brings a lease before its session.
type Ledger struct {
	globals    globals
	audit      auditRecord
	sessions   table[uint64, session]
	handles    table[handleKey, handle]
	leases     table[uint64, lease]
	watches    table[uint64, feeds]
	endedFeeds table[uint64, endedFeed]
	accounts   table[uint64, account]
	shares     table[string, uint64]
	gauges     table[gaugeKey, int64]
	caches     table[uint64, cacheRecord]
	// These two are nil once a machine has made its histories from them.
	moveRecords    moveRecords
	arrivalRecords *arrivalRecords

	// These are by inode. A slice of locks ascends by number, and is replaced rather than changed.
	openings table[uint64, openings]
	locks    table[uint64, []uint64]
	orphans  table[uint64, bool]
	claims   claims
	holders  table[holderKey, holder]
	caching  hashMap[uint64, caching]

	timers  *timers
	clients map[string]*client
	total   use
	// bans counts those of each name. During a resync it may have two.
	bans map[string]int64
	// slotUse counts the watch records in each slot that Watch can give. During a resync two may share one.
	slotUse [meta.MaxWatches + 1]int32
	// allSessions and feedsToPurge have the keys of sessions and endedFeeds in order.
	allSessions, feedsToPurge sorted.Numbers

	// backlog guards changes to these two, and to each session's handles, from whoever prepares a purge.
	backlog             sync.Mutex
	endedSessions, jobs sorted.Numbers

	announced announced
}

// globals has base 0 before genesis.
type globals struct {
	base, longestTermSeconds   uint64
	sessionCursor, retryCursor uint64
	retryTime                  uint64
	feedCursor, jobCursor      uint64
	// leap is 0 unless the state has leapt (§16).
	leap uint64
}

// A session has a record exactly if it has a client. It has holdings if it has a record or any is held.
type session struct {
	client               *client
	ttl, deadline, floor uint64
	holdings             *holdings
}

func (s session) isLive() bool { return s.ttl != 0 }

func (s session) hasTimer() bool { return s.ttl != 0 || s.deadline != 0 }

// holdings are the records that belong to a session.
type holdings struct {
	use             use
	leases, handles sorted.Numbers
	retries         retries
}

type handleKey struct{ session, number uint64 }

const (
	// inVault joins the access of a handle that writes a file in a vault.
	inVault meta.Access = 4
	// fromCreate joins that of a handle which Create gave.
	fromCreate meta.Access = 8
)

type handle struct {
	inode     uint64
	access    meta.Access
	directory uint64
	name      string
}

// openings counts an inode's handles, those of them that have write access, and the sessions that have any.
type openings struct {
	handles, writers, holders int32
	// firstHolder is the session at the head of the inode's list of holders.
	firstHolder uint64
}

type lease struct {
	inode, session, deadline uint64
	start, length            uint64
	mode                     meta.LeaseMode
	space                    meta.LockSpace
}

// The classes of feed.
const (
	superuserClass = iota
	ownerClass
	classes
)

// feeds are a directory's watch records, by class.
type feeds [classes]watch

// A watch exists exactly if it has a watcher.
type watch struct {
	feed, first, next uint64
	numbering
	*watcher
}

type watcher struct {
	name string
	user meta.User
}

type endedFeed struct {
	exists      bool
	first, next uint64
	name        string
}

type account struct {
	exists               bool
	files, bytes         int64
	fileLimit, byteLimit uint64
}

// A client is a caller's name. It is in the ledger for as long as it has a session, a watch or a cache lease.
type client struct {
	name          string
	use           use
	live, revoked sorted.Numbers
}

// NewLedger returns the ledger of an empty state.
func NewLedger() *Ledger {
	g := newGenerator()
	secret := [2]uint64{g.word(), g.word()}
	scatter := g.scatterer()
	byNumber := func(number uint64) uint64 { return scatter.of(number, 64) }
	l := &Ledger{clients: map[string]*client{}, bans: map[string]int64{}, moveRecords: moveRecords{}, arrivalRecords: new(arrivalRecords)}
	l.sessions.rows.hash = byNumber
	l.leases.rows.hash = byNumber
	l.watches.rows.hash = byNumber
	l.endedFeeds.rows.hash = byNumber
	l.accounts.rows.hash = byNumber
	l.openings.rows.hash = byNumber
	l.locks.rows.hash = byNumber
	l.orphans.rows.hash = byNumber
	l.claims.rows.hash = byNumber
	l.caches.rows.hash = byNumber
	l.caching.hash = byNumber
	l.gauges.rows.hash = func(key gaugeKey) uint64 { return scatter.of(key.number<<4^key.kind, 64) }
	l.handles.rows.hash = func(key handleKey) uint64 { return byNumber(byNumber(key.session) ^ key.number) }
	l.holders.rows.hash = func(key holderKey) uint64 { return byNumber(byNumber(key.inode) ^ key.session) }
	l.shares.rows.hash = func(name string) uint64 { return siphash.Hash(secret[0], secret[1], []byte(name)) }
	l.timers = newTimers(l)
	return l
}

func (l *Ledger) client(name string) *client {
	c := l.clients[name]
	if c == nil {
		c = &client{name: strings.Clone(name)}
		l.clients[c.name] = c
	}
	return c
}

func (l *Ledger) dropIfIdle(c *client) {
	if c.use == (use{}) {
		delete(l.clients, c.name)
	}
}

// setSession puts a session's record, or deletes it if s has no client. Its holdings stay as they are.
func (l *Ledger) setSession(number uint64, s session) {
	old := l.sessions.rows.get(number)
	s.holdings = old.holdings
	if s.holdings == nil {
		s.holdings = new(holdings)
	}
	l.sessions.set(number, s, s.client != nil || s.holdings.use != use{})
	if s.hasTimer() && (!old.hasTimer() || s.deadline != old.deadline) {
		l.timers.arm(variant.Timer{ID: number, Deadline: s.deadline})
	}
	if s.client == old.client && s.isLive() && old.isLive() {
		return
	}
	l.countSession(number, old, -1)
	l.countSession(number, s, +1)
	if old.client != nil {
		l.dropIfIdle(old.client)
	}
}

// countSession adds a session to the indexes and to its name's use, or with the sign -1 takes it out.
func (l *Ledger) countSession(number uint64, s session, sign int64) {
	if s.client == nil {
		return
	}
	l.total[sessionQuota] += sign
	s.client.use[sessionQuota] += sign
	for q, count := range s.holdings.use {
		s.client.use[q] += sign * count
	}
	l.allSessions.Set(number, sign > 0)
	switch {
	case s.isLive():
		s.client.live.Set(number, sign > 0)
	case s.hasTimer():
		s.client.revoked.Set(number, sign > 0)
	default:
		l.backlog.Lock()
		l.endedSessions.Set(number, sign > 0)
		l.backlog.Unlock()
	}
}

// hold counts so many more records as a session's, and returns its holdings.
func (l *Ledger) hold(number uint64, q quota, count int64) *holdings {
	s := l.sessions.rows.get(number)
	if s.holdings == nil {
		s.holdings = new(holdings)
		l.sessions.set(number, s, true)
	}
	s.holdings.use[q] += count
	l.total[q] += count
	if s.client != nil {
		s.client.use[q] += count
	} else if s.holdings.use == (use{}) {
		l.sessions.set(number, session{}, false)
	}
	return s.holdings
}

// setHandle puts a handle's record, or deletes it if h is zero.
func (l *Ledger) setHandle(key handleKey, h handle) {
	old := l.handles.set(key, h, h.inode != 0)
	l.countHandle(key, old, -1)
	l.countHandle(key, h, +1)
}

func (l *Ledger) countHandle(key handleKey, h handle, sign int32) {
	if h.inode == 0 {
		return
	}
	counts := l.openings.rows.get(h.inode)
	counts.handles += sign
	if h.access&meta.Write != 0 {
		counts.writers += sign
	}
	l.countHolder(holderKey{h.inode, key.session}, &counts, sign)
	l.openings.set(h.inode, counts, counts.handles > 0)
	held := l.hold(key.session, handleQuota, int64(sign))
	l.backlog.Lock()
	held.handles.Set(key.number, sign > 0)
	l.backlog.Unlock()
}

// setLease puts a lease's record, or deletes it if that is zero.
func (l *Ledger) setLease(number uint64, latest lease) {
	old := l.leases.set(number, latest, latest.mode != 0)
	if latest.mode != 0 && (old.mode == 0 || latest.deadline != old.deadline) {
		l.timers.arm(variant.Timer{ID: number, Deadline: latest.deadline})
	}
	old.deadline = latest.deadline
	if old != latest {
		l.countLease(number, old, -1)
		l.countLease(number, latest, +1)
	}
}

func (l *Ledger) countLease(number uint64, counted lease, sign int64) {
	if counted.mode == 0 {
		return
	}
	l.hold(counted.session, leaseQuota, sign).leases.Set(number, sign > 0)
	if counted.space == 0 {
		l.claims.set(counted.inode, counted.mode, number, sign > 0)
		return
	}
	locks := l.locks.rows.get(counted.inode)
	position, _ := slices.BinarySearch(locks, number)
	if sign > 0 {
		locks = slices.Concat(locks[:position], []uint64{number}, locks[position:])
	} else {
		locks = slices.Concat(locks[:position], locks[position+1:])
	}
	l.locks.set(counted.inode, locks, len(locks) > 0)
}

// setWatch puts a watch record, or deletes it if w is zero.
func (l *Ledger) setWatch(directory uint64, class int, w watch) {
	both := l.watches.rows.get(directory)
	old := both[class]
	both[class] = w
	l.watches.set(directory, both, both != feeds{})
	l.countSlot(old.slot, -1)
	l.countSlot(w.slot, +1)
	if old.watcher == w.watcher {
		return
	}
	if w.watcher != nil {
		l.countByName(w.name, watchQuota, +1)
	}
	if old.watcher != nil {
		l.countByName(old.name, watchQuota, -1)
	}
}

type watchKey struct {
	directory uint64
	class     int
}

// findWatches returns, in order, the keys of the watch records that meet a condition.
func (l *Ledger) findWatches(condition func(watch) bool) (keys []watchKey) {
	for directory, both := range l.watches.rows.all() {
		for class, w := range both {
			if w.watcher != nil && condition(w) {
				keys = append(keys, watchKey{directory, class})
			}
		}
	}
	slices.SortFunc(keys, func(a, b watchKey) int { return cmp.Or(cmp.Compare(a.directory, b.directory), a.class-b.class) })
	return keys
}

// setEndedFeed puts an ended feed, or deletes it if that is zero.
func (l *Ledger) setEndedFeed(feed uint64, ended endedFeed) {
	old := l.endedFeeds.set(feed, ended, ended.exists)
	l.feedsToPurge.Set(feed, ended.exists)
	if ended.exists {
		l.countByName(ended.name, watchQuota, +1)
	}
	if old.exists {
		l.countByName(old.name, watchQuota, -1)
	}
}

func (l *Ledger) countByName(name string, q quota, sign int64) {
	c := l.client(name)
	c.use[q] += sign
	l.total[q] += sign
	l.dropIfIdle(c)
}

func (l *Ledger) setAccount(directory uint64, a account) { l.accounts.set(directory, a, a.exists) }

// setJob and setOrphan only note which records exist. The records themselves are in the tree.
func (l *Ledger) setJob(file uint64, exists bool) {
	l.backlog.Lock()
	defer l.backlog.Unlock()
	l.jobs.Set(file, exists)
}

func (l *Ledger) setOrphan(inode uint64, exists bool) { l.orphans.set(inode, exists, exists) }

// history is what a view needs in order to read the ledger as of its round. The zero value reads the latest.
type history struct {
	sessions *undo[uint64, session]
	handles  *undo[handleKey, handle]
	leases   *undo[uint64, lease]
	watches  *undo[uint64, feeds]
	accounts *undo[uint64, account]
	openings *undo[uint64, openings]
	locks    *undo[uint64, []uint64]
	orphans  *undo[uint64, bool]
	holders  *undo[holderKey, holder]
	gauges   *undo[gaugeKey, int64]
	caches   *undo[uint64, cacheRecord]
}

func (l *Ledger) endRound() history {
	l.endedFeeds.endRound()
	l.shares.endRound()
	return history{
		sessions: l.sessions.endRound(),
		handles:  l.handles.endRound(),
		leases:   l.leases.endRound(),
		watches:  l.watches.endRound(),
		accounts: l.accounts.endRound(),
		openings: l.openings.endRound(),
		locks:    l.locks.endRound(),
		orphans:  l.orphans.endRound(),
		holders:  l.holders.endRound(),
		gauges:   l.gauges.endRound(),
		caches:   l.caches.endRound(),
	}
}
