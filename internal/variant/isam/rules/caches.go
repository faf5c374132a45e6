package rules

import (
	"slices"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/internal/variant/isam/live"
	"ledgerline/meta"
)

// Cache leases (§21).

func (r *request) contended(directory uint64) bool {
	_, contended := r.live.RecallOf(directory)
	return contended
}

func isContended(r *request, f *found) bool    { return r.contended(f.inode) }
func callerIsBanned(r *request, _ *found) bool { return r.live.Banned(r.call.Caller.Name) }

// ownCacheLease returns a record, and whether it is the caller's cache lease.
func (r *request) ownCacheLease(number uint64) (live.Cache, bool) {
	lease := r.live.Caches.At(r.epoch, number)
	return lease, lease.Kind == live.CacheLease && lease.Name == r.call.Caller.Name
}

func (r *request) isRenewable(number uint64, lease live.Cache) bool {
	return number >= r.leap && !r.contended(lease.Directories[0]) && !r.live.Banned(lease.Name)
}

func (r *request) putCacheLease(directory uint64) {
	lease := live.Cache{Kind: live.CacheLease, Deadline: r.deadlineFor(uint64(r.call.TTL)), Name: r.live.Intern(r.call.Caller.Name)}
	lease.Directories[0] = directory
	r.live.Caches.Set(r.number, lease)
}

// endCacheRecord deletes one, unless it is a late lease that becomes a ban.
func (r *request) endCacheRecord(number uint64, c live.Cache) {
	recall, contended := r.live.RecallOf(c.Directories[0])
	isLate := c.Kind == live.CacheLease && contended && recall.Deadline+meta.RecallMillis <= r.leaseTime+meta.ContendedMillis
	if isLate && !r.live.Banned(c.Name) {
		r.live.Caches.Set(number, live.Cache{Kind: live.Ban, Deadline: r.leaseTime + meta.BanMillis, Name: c.Name})
	} else {
		r.live.Caches.Delete(number)
	}
}

func grantCacheLease(r *request) { r.putCacheLease(r.subject.inode) }

func renewCacheLeases(r *request) {
	from := len(r.arena)
	for _, number := range meta.NumbersIn(r.call.Value) {
		lease, isOwn := r.ownCacheLease(number)
		renews := isOwn && r.isRenewable(number, lease)
		if renews {
			lease.Deadline = max(lease.Deadline, r.deadlineFor(uint64(r.call.TTL)))
			r.live.Caches.Set(number, lease)
		}
		r.arena.Byte(byte(bit(1, renews)))
	}
	r.draft.renewed = r.arena[from:]
}

func releaseCacheLeases(r *request) {
	for _, number := range meta.NumbersIn(r.call.Value) {
		lease, isOwn := r.ownCacheLease(number)
		if isOwn {
			r.endCacheRecord(number, lease)
		}
	}
}

func renewedSection(r *request) { r.section(valueTag).Bytes(r.draft.renewed) }
func cacheSection(r *request)   { r.cacheSectionOf(&r.subject) }

func (r *request) cacheSectionOf(d *found) {
	r.section(cacheTag, r.number, d.inode).Bytes(r.attributes(d, nil))
}

// directories lists the ways to name those that a write disturbs. Each gives 0 if it names none.
type directories []func(*request) uint64

func ofThePlace(r *request) uint64        { return r.subject.parent }
func ofTheTargetsPlace(r *request) uint64 { return r.target.parent }
func coveringSubject(r *request) uint64   { return r.subject.covering() }
func coveringTarget(r *request) uint64    { return r.target.covering() }

func (f *found) covering() uint64 {
	switch {
	case !f.exists() || f.isOrphan() || f.links > 1:
		return 0
	case f.isDirectory():
		return f.inode
	}
	return f.parent
}

// recall is the last refusal, and the only one with an effect. No draft changes what it looks at.
func (r *request) recall(disturbed directories) meta.Code {
	givenUp, givesUp := r.ownCacheLease(r.call.Cached)
	isLeased := func(name func(*request) uint64) bool {
		directory := name(r)
		return r.live.CacheLeasesOn(directory) > int(bit(1, givesUp && givenUp.Directories[0] == directory))
	}
	if !slices.ContainsFunc(disturbed, isLeased) {
		return carryOn
	}
	recall := live.Cache{Kind: live.Recall, Deadline: r.leaseTime + meta.ContendedMillis}
	listed := recall.Directories[:0]
	for _, name := range disturbed {
		directory := name(r)
		if directory != 0 && !r.contended(directory) && !slices.Contains(listed, directory) {
			listed = append(listed, directory)
		}
	}
	slices.Sort(listed)
	if len(listed) > 0 {
		r.live.Caches.Set(r.number, recall)
	}
	return meta.Cached
}

// giveUpCacheLease follows the reply of a write that has succeeded.
func (r *request) giveUpCacheLease() {
	lease, isOwn := r.ownCacheLease(r.call.Cached)
	if !isOwn {
		return
	}
	renewable := r.isRenewable(r.call.Cached, lease)
	r.endCacheRecord(r.call.Cached, lease)
	if renewable && r.readLeased(&r.spare, lease) {
		r.putCacheLease(r.spare.inode)
		r.cacheSectionOf(&r.spare)
	}
}

// readLeased reports whether a lease's directory has a place. It does not look for the way, which may be too long.
func (r *request) readLeased(f *found, lease live.Cache) bool {
	if lease.Directories[0] == meta.Root {
		return r.readAt(f, field.Directories, place{})
	}
	at, _ := r.placeOf(lease.Directories[0])
	return at.parent != 0 && r.readAt(f, field.Directories, at)
}

func (r *request) fetchLeased() {
	lease, isOwn := r.ownCacheLease(r.call.Cached)
	if isOwn {
		r.readLeased(new(found), lease)
	}
}
