package rules

import (
	"cmp"
	"slices"
	"strings"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// Cache leases (§21). All but the refusals of Cache is worked out when a write is emitted, so they cut no run of other writes.

type cacheKind byte

const (
	cacheLease cacheKind = iota + 1
	cacheRecall
	cacheBan
)

// maxDisturbed is the most directories that one write disturbs.
const maxDisturbed = 4

// cacheRecord is zero if there is none.
type cacheRecord struct {
	kind     cacheKind
	deadline uint64
	name     string
	// directories has count of them, ascending.
	directories [maxDisturbed]uint64
	count       int
}

func readCacheRecord(value string) cacheRecord {
	f := text.Fields(value)
	k := cacheRecord{kind: cacheKind(f.Byte()), deadline: f.Uint(), name: f.Text()}
	for f != "" && k.count < maxDisturbed {
		k.add(f.Uint())
	}
	return k
}

func (k *cacheRecord) add(directory uint64) {
	k.directories[k.count] = directory
	k.count++
}

// directory is that of a lease.
func (k cacheRecord) directory() uint64 { return k.directories[0] }

func (s *scribe) cacheValue(k cacheRecord) string {
	if k.kind == 0 {
		return ""
	}
	value := text.AppendString(text.AppendUint(append(s.Begin(), byte(k.kind)), k.deadline), k.name)
	return s.End(appendUints(value, k.directories[:k.count]...))
}

func (r *reader) cacheRecord(id uint64) cacheRecord {
	return readCacheRecord(r.value(r.key(cacheRecords, id)))
}

// caching is the serial stage's index of the cache records. They are few enough for a machine to make it when it starts.
type caching struct {
	// leased counts the leases of each directory, and contended has the deadline of its recall.
	leased    keyed.Table
	contended map[uint64]uint64
	banned    map[string]bool
	// blocking is the directories that the write in hand disturbs, if one is leased, and is otherwise empty.
	blocking []uint64
}

func (w *writer) loadCaching() {
	w.caching = caching{leased: keyed.NewTable(w.cache.mixer), contended: map[uint64]uint64{}, banned: map[string]bool{}}
	w.resident.scan(cacheRecords, func(key, value string) { w.indexCache(numberIn(key, 0), readCacheRecord(value)) })
}

func (w *writer) indexCache(id uint64, k cacheRecord) {
	w.indexes.timers.Arm(variant.Timer{ID: id, Deadline: k.deadline})
	switch k.kind {
	case cacheLease:
		w.caching.leased.Add(k.directory(), 1)
		w.census.count(k.name, cacheQuota, 1)
	case cacheRecall:
		for _, directory := range k.directories[:k.count] {
			w.caching.contended[directory] = k.deadline
		}
	case cacheBan:
		w.caching.banned[strings.Clone(k.name)] = true
	}
}

func (w *writer) unindexCache(id uint64, k cacheRecord) {
	w.indexes.timers.Cancel(id)
	switch k.kind {
	case cacheLease:
		w.caching.leased.Add(k.directory(), -1)
		w.census.count(k.name, cacheQuota, -1)
	case cacheRecall:
		for _, directory := range k.directories[:k.count] {
			delete(w.caching.contended, directory)
		}
	case cacheBan:
		delete(w.caching.banned, k.name)
	}
}

func (w *writer) setCache(id uint64, before, after cacheRecord) {
	if before == after {
		return
	}
	w.set(w.key(cacheRecords, id), w.cacheValue(before), w.cacheValue(after))
	if before.kind != 0 {
		w.unindexCache(id, before)
	}
	if after.kind != 0 {
		w.indexCache(id, after)
	}
}

func (w *writer) isContended(directory uint64) bool {
	_, contended := w.caching.contended[directory]
	return contended
}

func (w *writer) isRenewable(id uint64, k cacheRecord) bool {
	return !w.isContended(k.directory()) && !w.caching.banned[k.name] && id >= w.globals.leap
}

func (r *reader) callersCacheLease(c *meta.Call, id uint64) (cacheRecord, bool) {
	k := r.cacheRecord(id)
	return k, k.kind == cacheLease && k.name == c.Caller.Name
}

func (w *writer) endCacheLease(id uint64, k cacheRecord) {
	var ban cacheRecord
	deadline, contended := w.caching.contended[k.directory()]
	if contended && deadline <= w.leaseTime+meta.ContendedMillis-meta.RecallMillis && !w.caching.banned[k.name] {
		ban = cacheRecord{kind: cacheBan, deadline: w.leaseTime + meta.BanMillis, name: k.name}
	}
	w.setCache(id, k, ban)
}

// decideCache returns false if no cache record has a timer.
func (w *writer) decideCache(timer variant.Timer) bool {
	k := w.cacheRecord(timer.ID)
	if k.kind == 0 || k.deadline != timer.Deadline {
		return false
	}
	w.indexes.timers.Decide(timer.ID)
	if k.kind == cacheLease {
		w.endCacheLease(timer.ID, k)
	} else {
		w.setCache(timer.ID, k, cacheRecord{})
	}
	return true
}

func (w *writer) checkCache(c *meta.Call, f *found, a *allowance) meta.Code {
	return cmp.Or(
		refuse(!f.isDirectory(), meta.NotDirectory),
		refuse(f.isOrphan(), meta.NotFound),
		refuse(!f.allow(&c.Caller.User, maySearch), meta.AccessDenied),
		refuse(w.isContended(f.inode), meta.Conflict),
		refuse(w.caching.banned[c.Caller.Name] || a.outOf(cacheQuota), meta.NoSpace))
}

// grantCache puts a lease on a directory, and appends its section.
func (w *writer) grantCache(dst []byte, c *meta.Call, f *found, number uint64) []byte {
	k := cacheRecord{kind: cacheLease, deadline: w.deadlineFor(uint64(c.TTL)), name: c.Caller.Name}
	k.add(f.inode)
	w.setCache(number, cacheRecord{}, k)
	return w.appendInode(appendNumber(dst, tagCache, number), c, f)
}

func (w *writer) emitRenewCache(dst []byte, c *meta.Call) []byte {
	dst = appendNumber(dst, tagValue, uint64(len(c.Value)/8))
	for list := c.Value; list != ""; list = list[8:] {
		id := text.Number(list)
		k, ok := w.callersCacheLease(c, id)
		ok = ok && w.isRenewable(id, k)
		if ok {
			renewed := k
			renewed.deadline = max(k.deadline, w.deadlineFor(uint64(c.TTL)))
			w.setCache(id, k, renewed)
		}
		dst = append(dst, byte(bit(1, ok)))
	}
	return dst
}

func (w *writer) emitReleaseCache(c *meta.Call) {
	for list := c.Value; list != ""; list = list[8:] {
		id := text.Number(list)
		k, ok := w.callersCacheLease(c, id)
		if ok {
			w.endCacheLease(id, k)
		}
	}
}

// covering returns an inode's covering directory, or 0.
func (f *found) covering() uint64 {
	switch {
	case !f.exists() || f.isOrphan():
		return 0
	case f.isDirectory():
		return f.inode
	}
	return bit(f.place.directory, f.nlink() == 1)
}

// disturbedBy returns the directories that a write disturbs, among zeros and repeats.
func disturbedBy(c *meta.Call, f, to *found) (disturbed [maxDisturbed]uint64) {
	switch c.Op {
	case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink, meta.OpUnlink, meta.OpRmdir:
		return [maxDisturbed]uint64{f.place.directory, f.covering()}
	case meta.OpLink:
		return [maxDisturbed]uint64{to.place.directory, f.covering()}
	case meta.OpRename:
		if f.inode != to.inode {
			return [maxDisturbed]uint64{f.place.directory, to.place.directory, f.covering(), to.covering()}
		}
	case meta.OpSetAttr:
		disturbed[0] = bit(f.covering(), c.Set != 0)
	case meta.OpClose:
		disturbed[0] = bit(f.covering(), c.Flags&meta.AndSet != 0)
	case meta.OpSetXattr, meta.OpRemoveXattr, meta.OpRetain, meta.OpHold, meta.OpUnhold, meta.OpMakeVault:
		disturbed[0] = f.covering()
	}
	return disturbed
}

// findBlocking comes before a write is emitted, which changes what it has found.
func (w *writer) findBlocking(c *meta.Call, f, to *found) {
	w.caching.blocking = w.caching.blocking[:0]
	if w.census.total[cacheQuota] == 0 {
		return
	}
	var givenUp uint64
	if c.Cached != 0 {
		k, ok := w.callersCacheLease(c, c.Cached)
		givenUp = bit(k.directory(), ok)
	}
	disturbed := disturbedBy(c, f, to)
	for _, directory := range disturbed {
		if directory != 0 && uint64(w.caching.leased.Get(directory)) > bit(1, directory == givenUp) {
			w.caching.blocking = append(w.caching.blocking, disturbed[:]...)
			return
		}
	}
}

// putRecall is the effect of the refusal CACHED.
func (w *writer) putRecall(number uint64) {
	recall := cacheRecord{kind: cacheRecall, deadline: w.leaseTime + meta.ContendedMillis}
	slices.Sort(w.caching.blocking)
	for _, directory := range slices.Compact(w.caching.blocking) {
		if directory != 0 && !w.isContended(directory) {
			recall.add(directory)
		}
	}
	if recall.count > 0 {
		w.setCache(number, cacheRecord{}, recall)
	}
}

// giveUpCache follows a write that has succeeded, and appends the section of the lease's successor if it has one.
func (w *writer) giveUpCache(dst []byte, c *meta.Call, number uint64) []byte {
	k, ok := w.callersCacheLease(c, c.Cached)
	if !ok {
		return dst
	}
	renewable := w.isRenewable(c.Cached, k)
	w.endCacheLease(c.Cached, k)
	var f found
	if renewable && w.loadLeased(&f, k) {
		return w.grantCache(dst, c, &f, number)
	}
	return dst
}

// loadLeased fills in a lease's directory, without its way, if that has a place.
func (r *reader) loadLeased(f *found, k cacheRecord) bool {
	d := r.directoryNumbered(k.directory())
	return d != nil && r.loadDirectory(f, d.place)
}

func (r *reader) rehearseGivingUp(c *meta.Call) {
	k, ok := r.callersCacheLease(c, c.Cached)
	if ok {
		r.loadLeased(new(found), k)
	}
}
