package recent

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// levels of a skip list, each with a quarter of the rows of the one below.
const levels = 8

// family is the rows whose tables and first numbers hash alike.
type family struct {
	youngest atomic.Pointer[row]
	// owners has a bit for the table and first number of each row, so that few scans sort only the rows of others.
	owners atomic.Uint64
	// order is nil until somebody scans the family.
	order atomic.Pointer[order]
}

// order is a skip list of a family's rows, from its oldest through upTo. It is read without mu.
type order struct {
	mu   sync.Mutex
	upTo atomic.Pointer[row]
	head [levels]link
}

type link = atomic.Pointer[rung]

type rung struct {
	key  []byte
	row  *row
	next []link
	// low is next for all but the few rungs that are high.
	low [2]link
}

// seek returns the rung of the first row that is not below a key, among all that have been written so far.
// It may return nil instead if no row has the key's owner, whose bit it is given.
func (f *family) seek(key []byte, owner uint64) *rung {
	if f.owners.Load()&owner == 0 {
		return nil
	}
	if f.order.Load() == nil {
		f.order.CompareAndSwap(nil, new(order))
	}
	o := f.order.Load()
	if o.upTo.Load() != f.youngest.Load() {
		o.catchUp(f)
	}
	var path [levels]*link
	return o.seek(key, &path)
}

func (o *order) catchUp(f *family) {
	o.mu.Lock()
	defer o.mu.Unlock()
	youngest := f.youngest.Load()
	for r := youngest; r != o.upTo.Load(); r = r.inFamily {
		o.insert(r)
	}
	o.upTo.Store(youngest)
}

func (o *order) insert(r *row) {
	var path [levels]*link
	o.seek(r.key, &path)
	made := &rung{key: r.key, row: r}
	made.next = made.low[:]
	height := min(1+bits.TrailingZeros64(rand.Uint64())/2, levels)
	if height > len(made.low) {
		made.next = make([]link, height)
	}
	for level := range height {
		made.next[level].Store(path[level].Load())
		path[level].Store(made)
	}
}

// seek also notes, at each level, the link that would lead to the key.
func (o *order) seek(key []byte, path *[levels]*link) (at *rung) {
	links := o.head[:]
	var notBelow *rung
	for level := levels - 1; level >= 0; level-- {
		at = links[level].Load()
		for at != nil && at != notBelow && bytes.Compare(at.key, key) < 0 {
			links = at.next
			at = links[level].Load()
		}
		notBelow = at
		path[level] = &links[level]
	}
	return at
}
