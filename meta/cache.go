package meta

import "encoding/binary"

// The limits on cache leases (spec/SPEC.md §21).
const (
	MaxCacheMillis  = 400
	RecallMillis    = 200
	ContendedMillis = 1000
	BanMillis       = 10_000
	CacheBatch      = 64

	ShareCacheLeases = 1024
	UserCacheLeases  = 150_000
	MaxCacheLeases   = 200_000
)

// CacheLease is a granted cache lease, with its directory as it was then.
type CacheLease struct {
	ID        uint64
	Directory Attr
}

// IsCaching reports whether o takes, renews or releases cache leases. These writes have no session, and are safe to repeat.
func (o Op) IsCaching() bool { return o >= OpCache && o <= OpReleaseCache }

// TakesCached reports whether r may give up a cache lease, by its field Cached.
func (r *Request) TakesCached() bool {
	changes := r.Op >= OpCreate && r.Op <= OpRemoveXattr || r.Op == OpClose && r.Flags&AndSet != 0
	return changes && r.LeaseMode == 0
}

// NumberList encodes the leases in the Value of a RenewCache or ReleaseCache, or the directories in a recall.
// The numbers are as one cell knows them, and a client names that cell by At.
func NumberList(numbers ...uint64) string {
	list := make([]byte, 0, 8*len(numbers))
	for _, number := range numbers {
		list = binary.BigEndian.AppendUint64(list, number)
	}
	return string(list)
}

// NumbersIn undoes NumberList.
func NumbersIn(list string) (numbers []uint64) {
	for ; len(list) >= 8; list = list[8:] {
		numbers = append(numbers, binary.BigEndian.Uint64([]byte(list[:8])))
	}
	return numbers
}

func (r *Request) checkCaching() string {
	hasList := r.Op == OpRenewCache || r.Op == OpReleaseCache
	switch {
	case r.Cached != 0 && !r.TakesCached():
		return "this request cannot give up a cache lease"
	case r.Op.IsCaching() && r.Session != 0:
		return "a cache lease belongs to no session"
	case hasList && (r.Value == "" || len(r.Value)%8 != 0 || len(r.Value) > 8*CacheBatch):
		return "the list must hold 1 to 64 cache leases"
	case r.Op != OpReleaseCache && (r.TTL < MinTTLMillis || r.TTL > MaxCacheMillis):
		return "the TTL of a cache lease must lie between 10 and 400 ms"
	}
	return ""
}

func (r *reader) cacheLease() *CacheLease {
	lease := &CacheLease{ID: r.u64()}
	if lease.Directory.Decode(r.u64(), r.str()) != nil {
		r.fail()
	}
	return lease
}
