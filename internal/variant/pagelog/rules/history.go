package rules

import (
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/internal/variant/pagelog/text"
)

// version orders the states of a machine. Version 0 is the one from which it started.
type version uint64

// newest sees every change that has been published.
const newest version = math.MaxUint64

// versionOf returns the version that a round leaves.
func versionOf(round uint64) version { return version(round + 1) }

// sequence numbers a machine's changes, from 1.
type sequence uint64

const (
	chunkChanges = 512
	tagBits      = 16
	// memoryPerBucket leaves most buckets empty, with the changes of a second or two at the rated load.
	memoryPerBucket = 8 << 10
	maxBuckets      = 1 << 19
)

// change is what one round made of one record.
type change struct {
	shelf.Entry
	hash    uint64
	version version
	// older is the change before it in the same bucket.
	older sequence
}

// stretch is the changes that are kept: those after dropped. It is replaced, and never changed but for the chunks' unused ends.
type stretch struct {
	dropped sequence
	chunks  []*[chunkChanges]change
}

func (s *stretch) at(number sequence) *change {
	offset := number - s.dropped - 1
	return &s.chunks[offset/chunkChanges][offset%chunkChanges]
}

// history is a log of the changes that the store may lack, with hash chains through it. The
// serial stage appends to it at the end of each round, and any goroutine reads it without a lock.
//
// It forgets a change only when the store has it, and no plan or view is alive that began before the store
// had it. So a record that is not here is in the store, and still has the value that any of those found there.
type history struct {
	// buckets have the number of their latest change, and beneath it a bit for the hash of each change in the chain.
	buckets []atomic.Uint64
	kept    atomic.Pointer[stretch]
	// last is the last change that has been published, and whole the version of its round.
	last, whole atomic.Uint64
	births      *births
	gaps        gaps

	mu     sync.Mutex
	stored version
	// holds counts the plans and views by what was stored when they began, ascending. The first has at least one.
	holds []hold
}

type hold struct {
	stored  version
	holders int
}

func newHistory(memoryBytes int64) *history {
	h := &history{buckets: make([]atomic.Uint64, min(1<<bits.Len64(uint64(max(memoryBytes-1, 0))/memoryPerBucket), maxBuckets)), births: newBirths()}
	h.kept.Store(new(stretch))
	return h
}

func (h *history) bucket(hash uint64) *atomic.Uint64 {
	return &h.buckets[hash&uint64(len(h.buckets)-1)]
}

func tagOf(hash uint64) uint64 { return 1 << (hash >> 48 % tagBits) }

// latest returns the start of the chain that could have a hash, or 0.
func (h *history) latest(hash uint64) sequence {
	bucket := h.bucket(hash).Load()
	if bucket&tagOf(hash) == 0 {
		return 0
	}
	return sequence(bucket >> tagBits)
}

// prefetchLatest is for the change that find will look at first.
func (h *history) prefetchLatest(hash uint64) {
	number := h.latest(hash)
	kept := h.kept.Load()
	if number > kept.dropped {
		text.PrefetchAt(kept.at(number))
	}
}

// find returns the last change to a key that is no later than a version, if that came after another change.
func (h *history) find(key string, hash uint64, through version, after sequence) *change {
	number := h.latest(hash)
	kept := h.kept.Load()
	for number > max(after, kept.dropped) {
		c := kept.at(number)
		if c.hash == hash && c.version <= through && c.Key == key {
			return c
		}
		number = c.older
	}
	return nil
}

// publish appends the changes of a round, and returns the number of the last.
func (h *history) publish(touched []touch, round version) sequence {
	last := sequence(h.last.Load())
	kept := h.makeRoom(last + sequence(len(touched)))
	for i := range touched {
		t := &touched[i]
		if !t.isChange() && !t.revived {
			continue
		}
		last++
		bucket := h.bucket(t.hash)
		old := bucket.Load()
		older := sequence(old >> tagBits)
		tags := tagOf(t.hash)
		if older > kept.dropped {
			tags |= old % (1 << tagBits)
		}
		*kept.at(last) = change{t.after, t.hash, round, older}
		bucket.Store(uint64(last)<<tagBits | tags)
	}
	h.last.Store(uint64(last))
	h.whole.Store(uint64(round))
	return last
}

// makeRoom drops the chunks that can be forgotten, and adds enough to hold a change.
func (h *history) makeRoom(last sequence) *stretch {
	through := h.forgettable()
	h.births.forget(through)
	kept := h.kept.Load()
	next := *kept
	for next.dropped+chunkChanges <= sequence(h.last.Load()) && next.chunks[0][chunkChanges-1].version <= through {
		next.dropped += chunkChanges
		next.chunks = next.chunks[1:]
	}
	if next.dropped != kept.dropped {
		next.chunks = slices.Clone(next.chunks) // or the old slice would keep them alive
	}
	for next.dropped+sequence(len(next.chunks))*chunkChanges < last {
		next.chunks = append(next.chunks, new([chunkChanges]change))
	}
	if next.dropped == kept.dropped && len(next.chunks) == len(kept.chunks) {
		return kept
	}
	kept = new(next)
	h.kept.Store(kept)
	return kept
}

func (h *history) forgettable() version {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.holds) == 0 {
		return h.stored
	}
	return h.holds[0].stored
}

func (h *history) noteStored(stored version) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stored = max(h.stored, stored)
}

// hold keeps every change that the store is not yet known to have, until release is given what it returns.
func (h *history) hold() version {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.holds) == 0 || h.holds[len(h.holds)-1].stored != h.stored {
		h.holds = append(h.holds, hold{stored: h.stored})
	}
	h.holds[len(h.holds)-1].holders++
	return h.stored
}

func (h *history) release(held version) {
	h.mu.Lock()
	defer h.mu.Unlock()
	i := slices.IndexFunc(h.holds, func(other hold) bool { return other.stored == held })
	h.holds[i].holders--
	for len(h.holds) > 0 && h.holds[0].holders == 0 {
		h.holds = h.holds[1:]
	}
}
