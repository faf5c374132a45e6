package rules

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

const (
	versionBucketBits = 18
	sheetVersions     = 256
	// markBits is how many of a bucket's low bits stand for the keys in its chain.
	markBits = 12
)

// A version has a nil value if the record is deleted. It never changes.
type version struct {
	key, value []byte
	hash       uint64
	tick       tick
	// These are the serial numbers of the next in its chain, and of the next with another key.
	older, other uint64
}

// versions has the overlay's in the order in which they came, in a chain for each hash. A chain is linked by serial
// numbers, and ends at the first that has been dropped. So forgetting visits no version, and reading takes no lock.
type versions struct {
	// A bucket has the serial number of the newest in its chain, and below that a mark for each key.
	buckets [1 << versionBucketBits]atomic.Uint64
	// resizing is held by whoever replaces kept.
	kept     atomic.Pointer[sheets]
	resizing sync.Mutex
	// next belongs to whoever adds, and has a cache line of its own.
	_    [64]byte
	next uint64
}

// sheets have the versions from a serial number on, which is above 0.
type sheets struct {
	first uint64
	all   []*[sheetVersions]version
}

// at returns nil for one that has been dropped.
func (s *sheets) at(serial uint64) *version {
	if serial < s.first {
		return nil
	}
	return &s.all[(serial-s.first)/sheetVersions][serial%sheetVersions]
}

func (vs *versions) open() {
	vs.next = sheetVersions
	vs.kept.Store(&sheets{first: vs.next})
}

func (vs *versions) bucket(hash uint64) *atomic.Uint64 {
	return &vs.buckets[hash>>(64-versionBucketBits)]
}

func markOf(hash uint64) uint64 { return 1 << (uint32(hash) % markBits) }

func (v *version) isOf(hash uint64, key []byte) bool {
	return v.hash == hash && bytes.Equal(v.key, key)
}

// chain returns where that of a hash begins, or 0 if no key in it has the hash.
func (vs *versions) chain(hash uint64) (serial uint64) {
	bucket := vs.bucket(hash).Load()
	if bucket&markOf(hash) == 0 {
		return 0
	}
	return bucket >> markBits
}

// find returns a key's latest version as of a tick, from some point of its chain on, or nil.
func (vs *versions) find(serial, hash uint64, key []byte, when tick) *version {
	// These are taken after the serial number, so they reach that far.
	kept := vs.kept.Load()
	v := kept.at(serial)
	for v != nil {
		switch {
		case !v.isOf(hash, key):
			v = kept.at(v.other)
		case v.tick > when:
			v = kept.at(v.older)
		default:
			return v
		}
	}
	return nil
}

// asOf returns a version, or an older one of its key if it is later than a tick, or nil.
func (vs *versions) asOf(v *version, when tick) *version {
	if v.tick <= when {
		return v
	}
	return vs.find(v.older, v.hash, v.key, when)
}

// add is called by one goroutine at a time, with ticks that never fall.
func (vs *versions) add(hash uint64, key, value []byte, when tick) *version {
	if vs.next%sheetVersions == 0 {
		vs.addSheet()
	}
	kept := vs.kept.Load()
	bucket := vs.bucket(hash).Load()
	marks := bucket & (1<<markBits - 1)
	made := kept.at(vs.next)
	*made = version{key: key, value: value, hash: hash, tick: when, older: bucket >> markBits, other: bucket >> markBits}
	newest := kept.at(made.older)
	if newest == nil {
		marks = 0
	} else if marks&markOf(hash) != 0 && newest.isOf(hash, key) {
		made.other = newest.other
	}
	vs.bucket(hash).Store(vs.next<<markBits | marks | markOf(hash))
	vs.next++
	return made
}

func (vs *versions) addSheet() {
	vs.resizing.Lock()
	defer vs.resizing.Unlock()
	old := vs.kept.Load()
	vs.kept.Store(&sheets{old.first, append(old.all, new([sheetVersions]version))})
}

// forget drops the versions through a tick, but for the latest few.
func (vs *versions) forget(through tick) {
	vs.resizing.Lock()
	defer vs.resizing.Unlock()
	old := vs.kept.Load()
	// The last sheet may be being filled.
	dropped := sort.Search(max(len(old.all)-1, 0), func(i int) bool { return old.all[i][sheetVersions-1].tick > through })
	vs.kept.Store(&sheets{old.first + uint64(dropped)*sheetVersions, slices.Clone(old.all[dropped:])})
}
