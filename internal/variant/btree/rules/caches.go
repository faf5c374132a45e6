package rules

import (
	"slices"

	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

// This file has cache leases, recalls and bans (§21).

type cacheKind byte

const (
	cacheLease cacheKind = iota + 1
	cacheRecall
	cacheBan
)

// A directorySet ascends, and is filled up with zeros.
type directorySet [4]uint64

func (s *directorySet) all() []uint64 {
	count := slices.Index(s[:], 0)
	if count < 0 {
		return s[:]
	}
	return s[:count]
}

func (s *directorySet) add(directory uint64) {
	position, found := slices.BinarySearch(s.all(), directory)
	if !found {
		copy(s[position+1:], s[position:])
		s[position] = directory
	}
}

// addCovering adds an inode's covering directory, if there is an inode and it has one.
func (s *directorySet) addCovering(i *inode) {
	switch {
	case i == nil || i.isOrphan():
	case i.isDirectory():
		s.add(i.number)
	case i.links <= 1:
		s.add(i.directory)
	}
}

// A cacheRecord exists exactly if it has a kind.
type cacheRecord struct {
	kind        cacheKind
	deadline    uint64
	name        string
	directories directorySet
}

// caching sums up the cache records that name one directory. Only during a resync can it be in two recalls.
type caching struct {
	leases, recalls int64
	recallDeadline  uint64
}

// setCache puts a cache record, or deletes it if that is zero.
func (l *Ledger) setCache(number uint64, latest cacheRecord) {
	old := l.caches.set(number, latest, latest.kind != 0)
	if latest.kind != 0 && (latest.kind != old.kind || latest.deadline != old.deadline) {
		l.timers.arm(variant.Timer{ID: number, Deadline: latest.deadline})
	}
	l.countCache(&latest, +1)
	l.countCache(&old, -1)
}

func (l *Ledger) countCache(r *cacheRecord, sign int64) {
	switch r.kind {
	case cacheLease:
		l.countByName(r.name, cacheQuota, sign)
	case cacheBan:
		l.bans[r.name] += sign
		if l.bans[r.name] == 0 {
			delete(l.bans, r.name)
		}
	}
	for _, directory := range r.directories.all() {
		hash := l.caching.hash(directory)
		sums := l.caching.getHashed(hash, directory)
		if r.kind == cacheLease {
			sums.leases += sign
		} else {
			sums.recalls += sign
			sums.recallDeadline += uint64(sign) * r.deadline
		}
		if sums == (caching{}) {
			l.caching.delete(hash, directory)
		} else {
			l.caching.put(hash, directory, sums)
		}
	}
}

// endCache ends a cache lease, or deletes a record of another kind.
func (l *Ledger) endCache(number, leaseTime uint64) {
	r := l.caches.rows.get(number)
	sums := l.caching.get(r.directories[0])
	isLate := sums.recalls > 0 && sums.recallDeadline <= leaseTime+meta.ContendedMillis-meta.RecallMillis
	if r.kind == cacheLease && isLate && !l.isBanned(r.name) {
		l.setCache(number, cacheRecord{kind: cacheBan, deadline: leaseTime + meta.BanMillis, name: r.name})
	} else {
		l.setCache(number, cacheRecord{})
	}
}

func (l *Ledger) isBanned(name string) bool { return l.bans[name] > 0 }

func (l *Ledger) isContended(directory uint64) bool { return l.caching.get(directory).recalls > 0 }

func (l *Ledger) isRenewable(number uint64, r *cacheRecord) bool {
	return !l.isContended(r.directories[0]) && !l.isBanned(r.name) && number >= l.globals.leap
}

func (t *task) ownCacheLease(number uint64) (r cacheRecord, isOwn bool) {
	r = t.ledger.caches.before(t.caches, number)
	return r, r.kind == cacheLease && r.name == t.Caller.Name
}

// awaitCaches meets the last of all refusals, and puts the recall.
func (t *task) awaitCaches() meta.Code {
	l := t.ledger
	if l.total[cacheQuota] == 0 {
		return meta.OK
	}
	given, givesUp := t.ownCacheLease(t.Cached)
	isLeased := func(directory uint64) bool {
		return l.caching.get(directory).leases > int64(bit(1, givesUp && given.directories[0] == directory))
	}
	disturbed := t.bill.disturbed.all()
	if !slices.ContainsFunc(disturbed, isLeased) {
		return meta.OK
	}
	recall := cacheRecord{kind: cacheRecall, deadline: t.leaseTime + meta.ContendedMillis}
	for _, directory := range disturbed {
		if !l.isContended(directory) {
			recall.directories.add(directory)
		}
	}
	if recall.directories != (directorySet{}) {
		l.setCache(t.number, recall)
	}
	return meta.Cached
}

// leasedDirectory returns it without its way, or nil if it is gone or an orphan.
func (t *task) leasedDirectory(r *cacheRecord) *inode {
	parent, name, exists := t.placeOfDirectory(r.directories[0])
	if !exists {
		return nil
	}
	return t.mustInodeAt(directoryTable, parent, name)
}

// onCached declares what giveUpCached will read.
func (f footprint) onCached() {
	f.slowTo(byItself)
	r, isOwn := f.ownCacheLease(f.Cached)
	if isOwn {
		f.leasedDirectory(&r)
	}
}

// giveUpCached ends a write that has succeeded.
func (t *task) giveUpCached() {
	r, isOwn := t.ownCacheLease(t.Cached)
	if !isOwn {
		return
	}
	wasRenewable := t.ledger.isRenewable(t.Cached, &r)
	t.ledger.endCache(t.Cached, t.leaseTime)
	if !wasRenewable {
		return
	}
	directory := t.leasedDirectory(&r)
	if directory != nil {
		t.grantCache(directory)
	}
}

func (t *task) grantCache(directory *inode) {
	name := t.ledger.client(t.Caller.Name).name
	t.ledger.setCache(t.number, cacheRecord{cacheLease, t.deadlineFor(uint64(t.TTL)), name, directorySet{directory.number}})
	t.reply = t.reply.byte(cacheSection).uint(t.number)
	t.replyInode(directory, nil)
}

type takeCache struct{ aloneOnSubject }

func (takeCache) run(t *task) meta.Code {
	i, code := t.subject()
	switch {
	case code != meta.OK:
		return code
	case !i.isDirectory():
		return meta.NotDirectory
	case i.isOrphan():
		return meta.NotFound
	case !t.may(&i.ownership, maySearch):
		return meta.AccessDenied
	case t.ledger.isContended(i.number):
		return meta.Conflict
	case t.ledger.isBanned(t.Caller.Name) || t.isOutOf(cacheQuota):
		return meta.NoSpace
	}
	t.grantCache(i)
	t.replyVault(i.wayInto())
	return meta.OK
}

type renewCache struct{ ofLedger }

func (renewCache) run(t *task) meta.Code {
	numbers := meta.NumbersIn(t.Value)
	t.reply = t.reply.byte(valueSection).uint(uint64(len(numbers)))
	for _, number := range numbers {
		r, isOwn := t.ownCacheLease(number)
		renews := isOwn && t.ledger.isRenewable(number, &r)
		if renews {
			r.deadline = max(r.deadline, t.deadlineFor(uint64(t.TTL)))
			t.ledger.setCache(number, r)
		}
		t.reply = t.reply.byte(byte(bit(1, renews)))
	}
	return meta.OK
}

type releaseCache struct{ ofLedger }

func (releaseCache) run(t *task) meta.Code {
	for _, number := range meta.NumbersIn(t.Value) {
		_, isOwn := t.ownCacheLease(number)
		if isOwn {
			t.ledger.endCache(number, t.leaseTime)
		}
	}
	return meta.OK
}
