package rules

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/btree/sorted"
)

// A tick is a round's number plus one, so that 0 is the state in which the machine started.
type tick uint64

const (
	overlayShardBits = 12
	// trashShard has that table and no other, so its keys are in order across deadlines.
	trashShard = 1 << overlayShardBits
)

// The overlay has the tree's records that recent rounds have changed, in each version that a view may need.
// A key that it lacks as of some tick has not changed between the forgotten tick and that one.
//
// The records of one directory, or of one inode, share a shard and lie in order there. So a
// listing is a short walk, and writes to different directories seldom meet at a lock.
type overlay struct {
	shards    [trashShard + 1]overlayShard
	sieves    [trashShard + 1]sieve
	scatter   scatterer
	forgotten atomic.Uint64
}

type overlayShard struct {
	mu    sync.Mutex
	slots sorted.List[slot]
	// gaps is nil if there are none.
	gaps *gaps
	// warmth means nothing. It keeps the compiler from dropping the loads that warm the cache.
	warmth uint64
}

// A sieve rules out most keys that its shard lacks, with one cache line and no lock. It is changed under the shard's lock.
type sieve [8]atomic.Uint64

func (o *overlay) shardOf(k sortKey) uint64 {
	if k.lead>>56 == trashTable {
		return trashShard
	}
	return o.scatter.of(k.number+k.lead>>56<<48, overlayShardBits)
}

// sieveBits returns which word of a sieve stands for a key, and the bits in it.
func (o *overlay) sieveBits(k sortKey) (word, bits uint64) {
	hash := o.scatter.of(k.lead^o.scatter.first*k.number, 15)
	return hash >> 12, 1<<(hash&63) | 1<<(hash>>6&63)
}

// A slot is a key's versions. It repeats enough of the key that a search seldom follows the pointer.
type slot struct {
	sortKey
	newest *version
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
	return k.lead>>56 == group.lead>>56 && (k.number == group.number || k.lead>>56 == trashTable)
}

// A version has a nil value if the record is deleted.
type version struct {
	key, value []byte
	tick       tick
	older      *version
}

func (v *version) asOf(when tick) *version {
	for v != nil && v.tick > when {
		v = v.older
	}
	return v
}

// seek locks a key's shard, and returns the position that the key has or would have, and its slot if any.
func (o *overlay) seek(wanted sortKey, key []byte) (*overlayShard, sorted.Position, *slot) {
	shard := &o.shards[o.shardOf(wanted)]
	shard.mu.Lock()
	position := shard.slots.Seek(func(s *slot) bool {
		if s.number != wanted.number {
			return s.number < wanted.number
		}
		if s.lead != wanted.lead {
			return s.lead < wanted.lead
		}
		return bytes.Compare(s.newest.key, key) < 0
	})
	found := shard.slots.At(position)
	if found == nil || found.sortKey != wanted || !bytes.Equal(found.newest.key, key) {
		return shard, position, nil
	}
	return shard, position, found
}

// sieveWord returns the word that get will ask first about a key.
func (o *overlay) sieveWord(key []byte) *atomic.Uint64 {
	wanted := sortKeyOf(key)
	word, _ := o.sieveBits(wanted)
	return &o.sieves[o.shardOf(wanted)][word]
}

// get returns a record as of a tick, and the tick that changed it last, which is 0 if the overlay lacks it.
func (o *overlay) get(key []byte, when tick) (value []byte, changed tick) {
	wanted := sortKeyOf(key)
	word, bits := o.sieveBits(wanted)
	if o.sieves[o.shardOf(wanted)][word].Load()&bits != bits {
		return nil, 0
	}
	shard, _, found := o.seek(wanted, key)
	defer shard.mu.Unlock()
	if found == nil {
		return nil, 0
	}
	v := found.newest.asOf(when)
	if v == nil {
		return nil, 0
	}
	return v.value, v.tick
}

// add keeps both slices. The tick is later than that of any version that the key has.
func (o *overlay) add(key, value []byte, when tick) {
	made := &version{key: key, value: value, tick: when}
	wanted := sortKeyOf(key)
	shard, position, found := o.seek(wanted, key)
	defer shard.mu.Unlock()
	if shard.gaps != nil && value != nil {
		shard.gaps.carve(key, append(slices.Clip(key), 0))
	}
	if found == nil {
		shard.slots.Insert(position, slot{wanted, made})
		word, bits := o.sieveBits(wanted)
		o.sieves[o.shardOf(wanted)][word].Or(bits)
	} else {
		made.older = found.newest
		found.newest = made
	}
}

// between appends the changes, as of a tick, to the keys of one group from start up to but not including
// reached. That is end, unless there are so many that it stops short for the sake of the lock.
func (o *overlay) between(changes []record.Change, start, end []byte, when tick, limit int) (_ []record.Change, reached []byte) {
	group := sortKeyOf(start)
	shard, position, _ := o.seek(group, start)
	defer shard.mu.Unlock()
	// The versions and their bytes lie all over the heap, so they are gathered first, and then read together.
	newest := make([]*version, 0, maxChanges+1)
	for s := range shard.slots.From(position) {
		if !s.isOf(group) || len(newest) > limit {
			break
		}
		newest = append(newest, s.newest)
	}
	shard.warmth += warmVersions(newest)
	changes = slices.Grow(changes, len(newest))
	for i, v := range newest {
		if bytes.Compare(v.key, end) >= 0 {
			break
		}
		if i == limit {
			return changes, v.key
		}
		v = v.asOf(when)
		if v != nil {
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
	for i := range o.shards {
		shard := &o.shards[i]
		shard.mu.Lock()
		shard.forgetGaps(earlier)
		var kept [len(sieve{})]uint64
		shard.slots.DeleteFunc(func(s slot) bool {
			if s.newest.tick <= through {
				return true
			}
			v := s.newest
			for v.older != nil && v.older.tick > through {
				v = v.older
			}
			v.older = nil
			word, bits := o.sieveBits(s.sortKey)
			kept[word] |= bits
			return false
		})
		for word, bits := range kept {
			if o.sieves[i][word].Load() != bits {
				o.sieves[i][word].Store(bits)
			}
		}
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
