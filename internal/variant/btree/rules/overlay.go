package rules

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/btree/prefetch"
	"ledgerline/internal/variant/btree/sorted"
)

// A tick is a round's number plus one, so that 0 is the state in which the machine started.
type tick uint64

const (
	overlayShardBits = 12
	// These have one table each and no other, so its keys are in order across their numbers.
	trashShard = 1 << overlayShardBits
	pageShard  = trashShard + 1
)

// The overlay has the tree's records that recent rounds have changed, in each version that a view may need.
// A key that it lacks as of some tick has not changed between the forgotten tick and that one.
//
// A single record is found by its hash. The records of one directory, or of one inode, also
// share a shard, where they are put in order once somebody lists them.
type overlay struct {
	versions  versions
	shards    [pageShard + 1]overlayShard
	scatter   scatterer
	hash      func(key []byte) uint64
	forgotten atomic.Uint64
}

// maxUnsorted bounds what a listing must first put in order.
const maxUnsorted = 64

type overlayShard struct {
	mu sync.Mutex
	// unsorted has the versions that are not in slots yet, oldest first.
	unsorted []slot
	slots    sorted.List[slot]
	// gaps is nil if there are none.
	gaps *gaps
}

func (o *overlay) shardOf(k sortKey) *overlayShard {
	switch k.lead >> 56 {
	case trashTable:
		return &o.shards[trashShard]
	case pageTable:
		return &o.shards[pageShard]
	}
	return &o.shards[o.scatter.of(k.number+k.lead>>56<<48, overlayShardBits)]
}

// A slot is a key's versions. It repeats enough of the key that a search seldom follows the pointer.
type slot struct {
	sortKey
	newest *version
	tick   tick
}

// A sortKey orders the keys of one group as their bytes do, as far as it goes.
type sortKey struct {
	number uint64
	// lead is the table, and the seven bytes after the number.
	lead uint64
}

func sortKeyOf(key []byte) sortKey {
	var lead [8]byte
	lead[0] = key[0]
	copy(lead[1:], key[stemBytes:])
	return sortKey{binary.BigEndian.Uint64(key[1:]), binary.BigEndian.Uint64(lead[:])}
}

func (k sortKey) isOf(group sortKey) bool {
	return k.lead>>56 == group.lead>>56 && (k.number == group.number || isOneGroup(byte(k.lead>>56)))
}

// seek locks a key's shard, and returns the position that the key has or would have.
func (o *overlay) seek(wanted sortKey, key []byte) (*overlayShard, sorted.Position) {
	shard := o.shardOf(wanted)
	shard.mu.Lock()
	// A shard is shared with other groups, which may never be listed.
	if slices.ContainsFunc(shard.unsorted, func(s slot) bool { return s.isOf(wanted) }) {
		shard.sort()
	}
	return shard, shard.seek(wanted, &key)
}

// seek looks at the key only if it must, since that may be a cache miss.
func (shard *overlayShard) seek(wanted sortKey, key *[]byte) sorted.Position {
	return shard.slots.Seek(func(s *slot) bool {
		if s.number != wanted.number {
			return s.number < wanted.number
		}
		if s.lead != wanted.lead {
			return s.lead < wanted.lead
		}
		return bytes.Compare(s.newest.key, *key) < 0
	})
}

func (shard *overlayShard) sort() {
	for _, s := range shard.unsorted {
		position := shard.seek(s.sortKey, &s.newest.key)
		found := shard.slots.At(position)
		if found != nil && found.sortKey == s.sortKey && bytes.Equal(found.newest.key, s.newest.key) {
			*found = s
		} else {
			shard.slots.Insert(position, s)
		}
	}
	clear(shard.unsorted)
	shard.unsorted = shard.unsorted[:0]
}

// get returns a record as of a tick, and the tick that changed it last, which is 0 if the overlay lacks it.
func (o *overlay) get(hash uint64, key []byte, when tick) (value []byte, changed tick) {
	v := o.versions.find(o.versions.chain(hash), hash, key, when)
	if v == nil {
		return nil, 0
	}
	return v.value, v.tick
}

// add keeps the keys and values of a round's edits. It is called by one goroutine at a time, for one round after another.
func (o *overlay) add(edits []*edit) {
	var hashes [warmBatch]uint64
	var keys [warmBatch]sortKey
	for some := range slices.Chunk(edits, warmBatch) {
		for i, e := range some {
			hashes[i] = o.hash(e.key)
			keys[i] = sortKeyOf(e.key)
			prefetch.Value(o.versions.bucket(hashes[i]))
			prefetch.Value(o.shardOf(keys[i]))
		}
		for i, e := range some {
			made := o.versions.add(hashes[i], e.key, e.value, e.tick)
			o.shardOf(keys[i]).add(slot{keys[i], made, e.tick})
		}
	}
}

func (shard *overlayShard) add(s slot) {
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if s.newest.value != nil {
		shard.gaps.fill(s.newest.key)
	}
	shard.unsorted = append(shard.unsorted, s)
	if len(shard.unsorted) == maxUnsorted {
		shard.sort()
	}
}

// between appends the changes, as of a tick, to the keys of one group from start up to but not including
// reached. That is end, unless there are so many that it stops short for the sake of the lock.
func (o *overlay) between(changes []record.Change, start, end []byte, when tick, limit int) (_ []record.Change, reached []byte) {
	group := sortKeyOf(start)
	shard, position := o.seek(group, start)
	defer shard.mu.Unlock()
	// The slots alone mostly tell where the range ends.
	last := sortKey{lead: math.MaxUint64}
	if len(end) >= stemBytes && end[0] == start[0] {
		last = sortKeyOf(end)
	}
	// The versions and their bytes lie all over the heap, so they are gathered first, and then read together.
	newest := make([]*version, 0, maxChanges+1)
	for s := range shard.slots.From(position) {
		if !s.isOf(group) || len(newest) > limit || s.number == last.number && s.lead > last.lead {
			break
		}
		prefetch.Value(s.newest)
		newest = append(newest, s.newest)
	}
	for _, v := range newest {
		prefetch.Slice(v.key)
	}
	changes = slices.Grow(changes, len(newest))
	for i, v := range newest {
		if bytes.Compare(v.key, end) >= 0 {
			break
		}
		if i == limit {
			return changes, v.key
		}
		v = o.versions.asOf(v, when)
		if v != nil {
			prefetch.Slice(v.value[:min(len(v.value), 128)])
			changes = append(changes, record.Change{Key: v.key, Value: v.value, Deleted: v.value == nil})
		}
	}
	return changes, end
}

// knowsSince reports whether every change after a tick was still in the overlay during the calls before this one.
func (o *overlay) knowsSince(stored tick) bool { return uint64(stored) >= o.forgotten.Load() }

// forget drops the versions through a tick, which the store has.
func (o *overlay) forget(through tick) {
	// Gaps stay for one more turn, in which the store drains their deletions.
	earlier := tick(o.forgotten.Swap(uint64(through)))
	o.versions.forget(through)
	isStored := func(s slot) bool { return s.tick <= through }
	for i := range o.shards {
		shard := &o.shards[i]
		shard.mu.Lock()
		shard.gaps = shard.gaps.notedSince(earlier + 1)
		shard.unsorted = slices.DeleteFunc(shard.unsorted, isStored)
		shard.slots.DeleteFunc(isStored)
		shard.mu.Unlock()
	}
}

// An epoch is the time between two calls of Stored.
type epoch struct {
	stored tick
	// plans counts those made in it that have not been released.
	plans atomic.Int64
}

// maxEpochs bounds what a plan that is never used can make the overlay keep.
const maxEpochs = 16

// A sweeper has the overlay forget what is stored, off the serial stage. It lags behind the plans that
// are alive, since a plan is good only while the overlay has every change that the plan may have missed.
type sweeper struct {
	overlay *overlay
	current atomic.Pointer[epoch]
	// recent ends with the current epoch.
	recent []*epoch
	// wanted holds the latest tick to forget, until the goroutine takes it.
	wanted chan tick
	done   chan struct{}
}

func newSweeper(o *overlay) *sweeper {
	s := &sweeper{overlay: o, recent: []*epoch{{}}, wanted: make(chan tick, 1), done: make(chan struct{})}
	s.current.Store(s.recent[0])
	go func() {
		defer close(s.done)
		for through := range s.wanted {
			o.forget(through)
		}
	}()
	return s
}

func (s *sweeper) stored(through tick) {
	begun := &epoch{stored: through}
	s.current.Store(begun)
	s.recent = append(s.recent, begun)
	for len(s.recent) > maxEpochs || len(s.recent) > 1 && s.recent[0].plans.Load() == 0 {
		s.recent = slices.Delete(s.recent, 0, 1)
	}
	select {
	case <-s.wanted:
	default:
	}
	s.wanted <- s.recent[0].stored
}

func (s *sweeper) stop() {
	close(s.wanted)
	<-s.done
}
