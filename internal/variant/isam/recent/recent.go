// Package recent holds the versions of rows that a machine has written and the store may not have yet.
// There is one writer, which only hashes. Putting rows in order is left to whoever first scans them.
package recent

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"
	"sync/atomic"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/internal/variant/isam/live"
	"ledgerline/internal/variant/isam/warm"
)

const (
	leastBuckets = 256
	// touchChains is about the most rows that a round writes.
	touchChains = 1 << 13
	// publishAtOnce is few enough that what is warmed for them stays in the processor's caches.
	publishAtOnce = 128
)

// seed keys every hash of the package.
var seed = maphash.MakeSeed()

// Hash is that of a key.
type Hash uint64

// HashOf lets a caller hash a key once for several uses.
func HashOf(key []byte) Hash { return Hash(maphash.Bytes(seed, key)) }

// Rows is the writer's side. Versions are kept in generations, which are dropped whole.
type Rows struct {
	// Gaps may be used by anybody.
	Gaps Gaps

	oldest atomic.Pointer[Generation]
	// kept runs from oldest to the generation that is being written. It is never empty.
	kept  Stack
	epoch live.Epoch
	// touched has each row that the present round has written. Each is in one of chains, by its hash.
	touched []touch
	chains  [touchChains]touchNumber
	// unpublished lists the touches whose values the generation lacks.
	unpublished []touchNumber

	rows     slab[row]
	versions slab[version]
	text     slab[byte]
}

// Generation holds the versions of some consecutive rounds. Whoever has one also has all later ones.
//
// Each row is in one chain of buckets, by its key, and in one of families, by its table and first number.
type Generation struct {
	buckets  []atomic.Pointer[row]
	families []family
	// filter has a few bits of one word for each row. Most searches end there, and it is far smaller than buckets.
	filter []atomic.Uint64
	newer  atomic.Pointer[Generation]
	// These are the writer's.
	rows int
	last live.Epoch
}

// row has its first version within it, since most have no other.
type row struct {
	hash     Hash
	inBucket *row
	// later is the newest version, unless that is the first.
	later    atomic.Pointer[version]
	key      []byte
	inFamily *row
	first    version
}

// version has a nil value for a deletion. Only one of the present round changes, and no reader looks at its value.
type version struct {
	epoch live.Epoch
	older *version
	value []byte
}

// touchNumber is a position in touched, from 1.
type touchNumber int32

type touch struct {
	Change
	hash        Hash
	inChain     touchNumber
	unpublished bool
}

// slab saves the allocator many small requests.
type slab[T any] []T

func (s *slab[T]) take(count, atOnce int) []T {
	if len(*s) < count || *s == nil {
		*s = make([]T, max(count, atOnce))
	}
	taken := (*s)[:count:count]
	*s = (*s)[count:]
	return taken
}

// New returns no rows.
func New() *Rows {
	r := &Rows{Gaps: Gaps{surveys: map[string]*survey{}}}
	r.beginGeneration(0)
	r.oldest.Store(r.kept[0])
	return r
}

// Current is the generation that is being written. It is for the writer.
func (r *Rows) Current() *Generation { return r.kept[len(r.kept)-1] }

func (r *Rows) beginGeneration(expectedRows int) {
	size := 1 << bits.Len(uint(max(2*expectedRows, leastBuckets-1)))
	g := &Generation{buckets: make([]atomic.Pointer[row], size), families: make([]family, size/4), filter: make([]atomic.Uint64, size/8)}
	if len(r.kept) > 0 {
		r.Current().newer.Store(g)
	}
	r.kept = append(r.kept, g)
	// A slab that two generations shared would keep the older alive.
	r.rows = nil
	r.versions = nil
}

// Oldest may be called by anybody. All that has been forgotten before it is in the store by then.
func (r *Rows) Oldest() *Generation { return r.oldest.Load() }

// BeginRound has the versions from now on belong to an epoch.
func (r *Rows) BeginRound(epoch live.Epoch) {
	for i := range r.touched {
		r.chains[r.touched[i].hash%touchChains] = 0
	}
	clear(r.touched)
	r.touched = r.touched[:0]
	r.epoch = epoch
	g := r.Current()
	if g.rows > len(g.buckets) {
		r.beginGeneration(2 * g.rows)
	}
}

// Forget drops the generations that hold no round after an epoch.
func (r *Rows) Forget(through live.Epoch) {
	r.Gaps.forget(through)
	if r.Current().rows > 0 {
		most := 0
		for _, g := range r.kept {
			most = max(most, g.rows)
		}
		r.beginGeneration(most)
	}
	for len(r.kept) > 1 && r.kept[0].last <= through {
		r.kept[0] = nil
		r.kept = r.kept[1:]
	}
	r.oldest.Store(r.kept[0])
}

// Write copies a row's new value. The value that it had must stay as it is until the round ends. Either is nil if absent.
func (r *Rows) Write(key, before, after []byte) {
	hash := HashOf(key)
	number := r.findTouch(key, hash)
	if number == 0 {
		chain := &r.chains[hash%touchChains]
		r.touched = append(r.touched, touch{Change: Change{Key: r.clone(key), Before: before}, hash: hash, inChain: *chain})
		number = touchNumber(len(r.touched))
		*chain = number
	}
	t := &r.touched[number-1]
	t.After = nil
	if after != nil {
		t.After = r.clone(after)
	}
	if !t.unpublished {
		t.unpublished = true
		r.unpublished = append(r.unpublished, number)
	}
}

// findTouch returns 0 if the present round has not written the row.
func (r *Rows) findTouch(key []byte, hash Hash) touchNumber {
	number := r.chains[hash%touchChains]
	for number != 0 && (r.touched[number-1].hash != hash || !bytes.Equal(r.touched[number-1].Key, key)) {
		number = r.touched[number-1].inChain
	}
	return number
}

// Warm makes Get and Write quicker for a while.
func (r *Rows) Warm(hashes []Hash) {
	for _, hash := range hashes {
		warm.Object(&r.chains[hash%touchChains])
	}
}

// Get returns a row's value, if the present round has written it.
func (r *Rows) Get(key []byte, hash Hash) (value []byte, known bool) {
	number := r.findTouch(key, hash)
	if number == 0 {
		return nil, false
	}
	return r.touched[number-1].After, true
}

// Publish puts what has been written into the current generation. Doing that for many rows together lets them wait for memory together.
func (r *Rows) Publish() {
	r.Gaps.admit(r.touched, r.unpublished, r.epoch)
	g := r.Current()
	for numbers := range slices.Chunk(r.unpublished, publishAtOnce) {
		var families [publishAtOnce]*family
		var owners [publishAtOnce]uint64
		for i, number := range numbers {
			t := &r.touched[number-1]
			families[i], owners[i] = g.family(t.Key)
			warm.Object(families[i])
			warm.Object(g.bucket(t.hash))
			g.warmFilter(t.hash)
		}
		for _, number := range numbers {
			g.warmRow(r.touched[number-1].hash)
		}
		for i, number := range numbers {
			r.publish(g, &r.touched[number-1], families[i], owners[i])
		}
	}
	r.unpublished = r.unpublished[:0]
}

func (r *Rows) publish(g *Generation, t *touch, relatives *family, owner uint64) {
	t.unpublished = false
	g.last = r.epoch
	written := g.find(t.Key, t.hash)
	switch {
	case written == nil:
		written = &r.rows.take(1, 256)[0]
		written.hash = t.hash
		written.key = t.Key
		written.first = version{r.epoch, nil, t.After}
		written.inFamily = relatives.youngest.Load()
		written.inBucket = g.bucket(t.hash).Load()
		word, bits := g.filterBits(t.hash)
		word.Or(bits)
		relatives.owners.Or(owner)
		relatives.youngest.Store(written)
		g.bucket(t.hash).Store(written)
		g.rows++
	case written.newest().epoch != r.epoch:
		v := &r.versions.take(1, 256)[0]
		*v = version{r.epoch, written.newest(), t.After}
		written.later.Store(v)
	default:
		written.newest().value = t.After
	}
}

func (r *Rows) clone(b []byte) []byte {
	cloned := r.text.take(len(b), 32<<10)
	copy(cloned, b)
	return cloned
}

// Change is a row that a round has written. Its values may be equal.
type Change struct{ Key, Before, After []byte }

// Changes yields each row that the present round has written.
func (r *Rows) Changes() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for i := range r.touched {
			if !yield(r.touched[i].Change) {
				return
			}
		}
	}
}

func (g *Generation) bucket(hash Hash) *atomic.Pointer[row] {
	return &g.buckets[hash&Hash(len(g.buckets)-1)]
}

// family also returns the bit of the key's owner.
func (g *Generation) family(key []byte) (f *family, owner uint64) {
	hash := HashOf(field.OwnerOf(key))
	return &g.families[hash&Hash(len(g.families)-1)], 1 << (hash >> 58)
}

func (g *Generation) filterBits(hash Hash) (word *atomic.Uint64, bits uint64) {
	return &g.filter[hash&Hash(len(g.filter)-1)], 1<<(hash>>58) | 1<<(hash>>52%64) | 1<<(hash>>46%64)
}

func (g *Generation) mayHave(hash Hash) bool {
	word, bits := g.filterBits(hash)
	return word.Load()&bits == bits
}

func (g *Generation) warmFilter(hash Hash) {
	word, _ := g.filterBits(hash)
	warm.Object(word)
}

func (g *Generation) warmRow(hash Hash) {
	if g.mayHave(hash) {
		warm.Object(g.bucket(hash).Load())
	}
}

func (g *Generation) find(key []byte, hash Hash) *row {
	if !g.mayHave(hash) {
		return nil
	}
	r := g.bucket(hash).Load()
	for r != nil && (r.hash != hash || !bytes.Equal(r.key, key)) {
		r = r.inBucket
	}
	return r
}

func (r *row) newest() *version { return cmp.Or(r.later.Load(), &r.first) }

func (r *row) at(epoch live.Epoch) *version {
	v := r.newest()
	for v != nil && v.epoch > epoch {
		v = v.older
	}
	return v
}
