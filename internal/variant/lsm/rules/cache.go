package rules

import (
	"slices"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/live"
	"ledgerline/internal/variant/lsm/txn"
	"ledgerline/meta"
)

// disturbCovering notes that the write disturbs an inode's covering directory, if it has one (§21). Its links must be as before the write.
func (r *request) disturbCovering(i *inode) {
	switch {
	case i.IsOrphan():
	case i.IsDirectory():
		r.disturbed.Add(i.Inode)
	case i.Nlink() == 1:
		r.disturbed.Add(i.way.directory())
	}
}

// heedCacheLeases is the last refusal of a write, and then its last effect.
func (r *request) heedCacheLeases() {
	var lease layout.CacheRecord
	var givesUp bool
	if r.Cached != 0 {
		lease, givesUp = r.ownCacheLease(r.Cached)
	}
	if givesUp {
		r.disturbed.GivenUp = lease.Directory()
	}
	r.refuse(meta.Cached, r.IsBlocked(&r.disturbed))
	if r.refused() || !givesUp {
		return
	}
	r.Put(layout.CacheRecords.Of(r.Cached), endedCacheLease(r.Tx, r.Clock, lease))
	if !r.isRenewable(r.Cached, lease) {
		return
	}
	directory := r.directoryAfter(lease.Directory())
	if directory != nil {
		r.grantCacheLease(lease.Name, directory)
	}
}

// directoryAfter returns a directory as the write leaves it, or nil if it has no place. Its way is only the number of its parent.
func (r *request) directoryAfter(number uint64) *inode {
	var at place
	if number != meta.Root {
		value := r.Get(layout.Parents.Of(number))
		if value == nil {
			return nil
		}
		parent := layout.ParsePlace(value)
		at = place{make(way, 1), parent.Name}
		at.way[0].Inode = parent.Directory
	}
	key := layout.Directories.Named(at.way.directory(), at.name)
	directory := r.newInode(r.Must(key), at)
	r.ShowTouches(key, &directory.Node, r.number(), r.Now)
	return directory
}

// recall is the effect of the refusal CACHED.
func (r *request) recall() {
	fresh := txn.Survey(r.Tx, func(t *live.Tables) []uint64 {
		return slices.DeleteFunc(r.disturbed.Directories[:], func(directory uint64) bool { return directory == 0 || t.IsContended(directory) })
	})
	if len(fresh) == 0 {
		return
	}
	slices.Sort(fresh)
	record := layout.CacheRecord{Kind: layout.Recall, Deadline: r.LeaseTime + meta.ContendedMillis}
	copy(record.Directories[:], fresh)
	r.Put(layout.CacheRecords.Of(r.number()), record.Encode())
}

func (r *request) ownCacheLease(number uint64) (lease layout.CacheRecord, isOwn bool) {
	lease = layout.ParseCacheRecord(r.Get(layout.CacheRecords.Of(number)))
	isOwn = lease.Kind == layout.CacheLease && string(lease.Name) == r.Caller.Name
	return lease, isOwn
}

func (r *request) isRenewable(number uint64, lease layout.CacheRecord) bool {
	return number >= r.Settings().Leap && !r.Unusually(func(t *live.Tables) bool { return t.IsContended(lease.Directory()) || t.IsBanned(lease.Name) })
}

// endedCacheLease returns the ban that a cache lease becomes when it is ended, or nil.
func endedCacheLease(tx *txn.Tx, clock Clock, lease layout.CacheRecord) []byte {
	earnsBan := tx.Unusually(func(t *live.Tables) bool {
		return t.IsLate(lease.Directory(), clock.LeaseTime) && !t.IsBanned(lease.Name)
	})
	if !earnsBan {
		return nil
	}
	return layout.CacheRecord{Kind: layout.Ban, Deadline: clock.LeaseTime + meta.BanMillis, Name: lease.Name}.Encode()
}

func (r *request) cache() {
	subject := r.subject()
	if subject == nil {
		return
	}
	number := subject.Inode
	name := []byte(r.Caller.Name)
	r.refuse(meta.NotDirectory, !subject.IsDirectory())
	r.refuse(meta.NotFound, subject.IsOrphan())
	r.refuse(meta.AccessDenied, !r.may(toSearch, subject.Access))
	r.refuse(meta.Conflict, r.Unusually(func(t *live.Tables) bool { return t.IsContended(number) }))
	r.refuse(meta.NoSpace, r.Unusually(func(t *live.Tables) bool { return t.IsBanned(name) }) || r.isOutOf(live.CacheLeases))
	if !r.refused() {
		r.grantCacheLease(name, subject)
		r.replyVault(subject.into())
	}
}

func (r *request) grantCacheLease(name []byte, directory *inode) {
	lease := layout.CacheRecord{Kind: layout.CacheLease, Deadline: r.deadlineFor(uint64(r.TTL)), Name: name}
	lease.Directories[0] = directory.Inode
	r.Put(layout.CacheRecords.Of(r.number()), lease.Encode())
	r.replyNumber(cacheTag, r.number())
	r.appendAttributes(directory)
}

func (r *request) renewCache() {
	numbers := meta.NumbersIn(r.Value)
	renewed := make([]byte, len(numbers))
	for i, number := range numbers {
		lease, isOwn := r.ownCacheLease(number)
		if isOwn && r.isRenewable(number, lease) {
			lease.Deadline = max(lease.Deadline, r.deadlineFor(uint64(r.TTL)))
			r.Put(layout.CacheRecords.Of(number), lease.Encode())
			renewed[i] = 1
		}
	}
	r.replyValue(renewed)
}

func (r *request) releaseCache() {
	// The live tables do not show a ban that this write has put.
	isBanned := false
	for _, number := range meta.NumbersIn(r.Value) {
		lease, isOwn := r.ownCacheLease(number)
		if !isOwn {
			continue
		}
		var ban []byte
		if !isBanned {
			ban = endedCacheLease(r.Tx, r.Clock, lease)
			isBanned = ban != nil
		}
		r.Put(layout.CacheRecords.Of(number), ban)
	}
}
