package badger

import (
	"bytes"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"ledgerline/internal/record"
)

const maxLeafPages = 128

// index lists the pages by their fences, and holds their patches. A page spans
// the keys from its fence up to the next. The empty key and the first byte of
// each table are permanent fences, so a page never mixes tables.
type index struct {
	// An editor holds editing throughout, and mu only to make a change, so that
	// readers do not wait while patches are merged.
	editing sync.Mutex
	builder runBuilder

	mu      sync.RWMutex
	leaves  []leaf   // ascending, none empty
	heads   []uint64 // the abbreviation of each leaf's first fence
	version uint64   // the engine's commit that the fences describe

	patchBytes atomic.Int64
}

// leaf is neighbouring pages. Its fences are packed, since there are millions.
type leaf struct {
	fences    []byte
	heads     []uint64 // their abbreviations
	ends      []uint16 // of each fence in fences
	patches   []run
	addresses []address // atomic, since readers correct them
}

func isPermanent(fence []byte) bool { return len(fence) <= 1 }

func newIndex(version uint64) *index {
	x := &index{version: version, leaves: make([]leaf, 1), heads: make([]uint64, 1)}
	x.leaves[0].insert(0, nil)
	for _, table := range []byte{eventTable, entryTable, globalsTable, handleTable, inodeTable, leaseTable, retryTable, sessionTable, xattrTable} {
		x.addFence([]byte{table}, 0)
	}
	return x
}

func (l *leaf) start(i int) int {
	if i == 0 {
		return 0
	}
	return int(l.ends[i-1])
}

func (l *leaf) fence(i int) []byte { return l.fences[l.start(i):l.ends[i]] }

func (l *leaf) insert(i int, fence []byte) {
	start := l.start(i)
	l.fences = slices.Insert(l.fences, start, fence...)
	l.ends = slices.Insert(l.ends, i, uint16(start))
	l.heads = slices.Insert(l.heads, i, abbreviate(fence))
	l.patches = slices.Insert(l.patches, i, nil)
	l.addresses = slices.Insert(l.addresses, i, 0)
	for ; i < len(l.ends); i++ {
		l.ends[i] += uint16(len(fence))
	}
}

func (l *leaf) remove(i int) {
	length := len(l.fence(i))
	l.fences = slices.Delete(l.fences, l.start(i), int(l.ends[i]))
	l.ends = slices.Delete(l.ends, i, i+1)
	l.heads = slices.Delete(l.heads, i, i+1)
	l.patches = slices.Delete(l.patches, i, i+1)
	l.addresses = slices.Delete(l.addresses, i, i+1)
	for ; i < len(l.ends); i++ {
		l.ends[i] -= uint16(length)
	}
}

// cut returns a copy of the pages from i up to j.
func (l *leaf) cut(i, j int) leaf {
	part := leaf{slices.Clone(l.fences[l.start(i):l.start(j)]), slices.Clone(l.heads[i:j]), slices.Clone(l.ends[i:j]), slices.Clone(l.patches[i:j]), slices.Clone(l.addresses[i:j])}
	for k := range part.ends {
		part.ends[k] -= uint16(l.start(i))
	}
	return part
}

// abbreviate returns a word that never falls as keys rise, and tells most apart:
// the table, and the number less its first byte, which is nearly always 0.
func abbreviate(key []byte) uint64 {
	var head [numberKeyBytes]byte
	copy(head[:], key)
	return uint64(head[0])<<56 | min(keyNumber(head[:]), 1<<56-1)
}

// locate returns the leaf and the place in it of the page that spans key.
func (x *index) locate(key []byte) (at, i int) {
	head := abbreviate(key)
	at = sort.Search(len(x.heads), func(at int) bool {
		return x.heads[at] > head || x.heads[at] == head && bytes.Compare(x.leaves[at].fence(0), key) > 0
	}) - 1
	return at, x.leaves[at].locate(key, head)
}

// locate counts the lower heads instead of bisecting them, first one in each line
// of the processor's cache, so that the misses overlap.
func (l *leaf) locate(key []byte, head uint64) int {
	const lineHeads = 8
	below := 0
	for i := lineHeads - 1; i < len(l.heads); i += lineHeads {
		_, borrow := bits.Sub64(l.heads[i], head, 0)
		below += int(borrow) * lineHeads
	}
	for below < len(l.heads) && l.heads[below] < head {
		below++
	}
	return below - 1 + sort.Search(len(l.heads)-below, func(i int) bool {
		return l.heads[below+i] > head || bytes.Compare(l.fence(below+i), key) > 0
	})
}

// end returns the fence after a page's, or nil.
func (x *index) end(at, i int) []byte {
	switch {
	case i+1 < len(x.leaves[at].ends):
		return x.leaves[at].fence(i + 1)
	case at+1 < len(x.leaves):
		return x.leaves[at+1].fence(0)
	}
	return nil
}

// addFence starts a page within one that has no patch, or gives one a new address.
func (x *index) addFence(fence []byte, a address) {
	at, i := x.locate(fence)
	l := &x.leaves[at]
	if !bytes.Equal(l.fence(i), fence) {
		i++
		l.insert(i, fence)
	}
	l.addresses[i] = a
	if n := len(l.ends); n > maxLeafPages {
		upper := l.cut(n/2, n)
		*l = l.cut(0, n/2)
		x.leaves = slices.Insert(x.leaves, at+1, upper)
		x.heads = slices.Insert(x.heads, at+1, upper.heads[0])
	}
}

func (x *index) removePage(at, i int) {
	if x.leaves[at].remove(i); len(x.leaves[at].ends) > 0 {
		x.heads[at] = x.leaves[at].heads[0]
	} else {
		x.leaves, x.heads = slices.Delete(x.leaves, at, at+1), slices.Delete(x.heads, at, at+1)
	}
}

func (x *index) setPatch(at, i int, patch run) {
	x.patchBytes.Add(int64(len(patch) - len(x.leaves[at].patches[i])))
	x.leaves[at].patches[i] = patch
}

// find sets the span, patch and address of p to those of the page that spans key, and
// returns the version at which to read its records.
func (x *index) find(p *page, key []byte) (version uint64) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	at, i := x.locate(key)
	l := &x.leaves[at]
	p.patch, p.address = l.patches[i], address(atomic.LoadUint64((*uint64)(&l.addresses[i])))
	p.fence = append(p.fence[:0], l.fence(i)...)
	p.end = append(p.end[:0], x.end(at, i)...)
	return x.version
}

// correct notes the address that a page had at a version, if that is still the index's.
func (x *index) correct(fence []byte, a address, version uint64) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if at, i := x.locate(fence); x.version == version {
		atomic.StoreUint64((*uint64)(&x.leaves[at].addresses[i]), uint64(a))
	}
}

// patch adds sorted changes to the patches. It returns the fences of the pages
// that it left with a patch of more than heavyBytes.
func (x *index) patch(changes record.Batch, heavyBytes int) (heavy []string) {
	x.editing.Lock()
	defer x.editing.Unlock()
	x.distribute(changes, func(at, i int, patch run) {
		x.mu.Lock()
		x.setPatch(at, i, patch)
		x.mu.Unlock()
		if len(patch) > heavyBytes {
			heavy = append(heavy, string(x.leaves[at].fence(i)))
		}
	})
	return heavy
}

// distribute calls set with the new patch of every page that changes touch.
func (x *index) distribute(changes record.Batch, set func(at, i int, patch run)) {
	for c, rest, ok := changes.Next(); ok; {
		at, i := x.locate(c.Key)
		later := changes
		for end := x.end(at, i); ok && (end == nil || bytes.Compare(c.Key, end) < 0); c, rest, ok = rest.Next() {
			later = rest
		}
		for _, encoded := range overlaid(x.leaves[at].patches[i].tail(0), changes[:len(changes)-len(later)]) {
			x.builder.add(encoded)
		}
		set(at, i, x.builder.finish())
		changes = later
	}
}

// install replaces pages with what they were folded into, at version.
func (x *index) install(folds []fold, version uint64) {
	x.editing.Lock()
	defer x.editing.Unlock()
	x.mu.Lock()
	defer x.mu.Unlock()
	x.version = version
	for _, f := range folds {
		at, i := x.locate(f.fence)
		patch := x.leaves[at].patches[i]
		x.setPatch(at, i, nil)
		for _, p := range f.pieces {
			x.addFence(p.fence, p.address)
		}
		if len(f.pieces) == 0 {
			x.removePage(at, i)
		}
		// A patch that grew meanwhile stays whole: folding a change twice is harmless.
		if !patch.is(f.patch) {
			x.distribute(patch.tail(0), x.setPatch)
		}
	}
}

// patched calls visit for about limit patched pages, from the one that spans
// start. It returns where to go on, nil at the end, and the share of the index
// that lies before that.
func (x *index) patched(start []byte, limit int, visit func(fence []byte, patch run)) (next []byte, progress float64) {
	x.editing.Lock()
	defer x.editing.Unlock()
	for at, i := x.locate(start); at < len(x.leaves); at, i = at+1, 0 {
		l := &x.leaves[at]
		if limit <= 0 {
			return bytes.Clone(l.fence(0)), float64(at) / float64(len(x.leaves))
		}
		for ; i < len(l.patches); i++ {
			if l.patches[i] != nil {
				visit(l.fence(i), l.patches[i])
				limit--
			}
		}
	}
	return nil, 1
}
