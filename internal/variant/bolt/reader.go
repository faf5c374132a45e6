package bolt

import (
	"bytes"
	"cmp"
	"iter"

	"ledgerline/meta"
)

// A reader looks at the namespace for one call at a time, on one goroutine.
type reader struct {
	m    *machine
	call *meta.Call
	// prefetching is set if rounds may be applied meanwhile. The reader then
	// stays out of the overlay's trees, and what it sees may be out of date.
	prefetching bool
	// outdated is set once that may have happened during this call.
	outdated bool
	// err is the first failure of the store. Records read after it seem absent,
	// and whatever is computed from them must be discarded.
	err error

	// These are noted when the call begins, before anything is read.
	asOf         tick
	routeChanges uint64

	key    []byte
	values []byte // every value returned during this call

	batch      batch
	targets    []target  // of a prefetch
	descents   []descent // of a prefetch
	hintedPage *page
	listed     []listedEntry // of a List
	draft      []byte        // of a page

	start   []byte // the rest is for names
	merger  merger
	cursors []runCursor
}

// begin turns to a new call, and forgets the values of the last.
func (r *reader) begin(call *meta.Call) {
	r.call, r.values, r.outdated, r.hintedPage = call, r.values[:0], false, nil
	r.asOf, r.routeChanges = r.m.stamps.now(), r.m.routes.changes.Load()
}

func (r *reader) fail(err error) { r.err = cmp.Or(r.err, err) }

// get returns a record's value, which lasts until the next call.
func (r *reader) get(table byte, number uint64, name string) ([]byte, bool) {
	r.key = appendKey(r.key[:0], table, number, name)
	hash, start := hashKey(r.key), len(r.values)
	var found presence
	var ticket uint64
	if r.values, found, ticket = r.m.cache.get(r.values, r.key, hash); found == unknown {
		var current bool
		if found, current = r.fetch(hash); current {
			r.m.cache.fill(r.key, hash, r.values[start:], found, ticket)
		}
	}
	return r.values[start:len(r.values):len(r.values)], found == present
}

// getRecent looks for a key in the overlay. If it stays unknown, current says
// whether the store is sure to have the present value.
//
// This must come before the store is pinned: a change that has left the one is
// then sure to be in the other.
func (r *reader) getRecent(key []byte, hash uint64) (value []byte, found presence, current bool) {
	if !r.prefetching {
		value, found = r.m.overlay.get(key, hash)
		return value, found, true
	}
	current = !r.m.overlay.mayHold(hash)
	r.outdated = r.outdated || !current
	return nil, unknown, current
}

// fetch appends the value of r.key to r.values, from beneath the cache.
func (r *reader) fetch(hash uint64) (found presence, current bool) {
	value, found, current := r.getRecent(r.key, hash)
	if found != unknown {
		r.values = append(r.values, value...)
		return found, current
	}
	v := r.m.store.pin()
	value, found, err := v.get(r.key, hash, &r.batch.window)
	r.values = append(r.values, value...)
	r.m.store.unpin(v)
	if err != nil {
		r.fail(err)
		return absent, false
	}
	return found, current
}

// names yields, ascending, the names after the given one and their values among
// a directory's entries or an inode's xattrs. Both last for one step only.
//
// count is how many the inode says it has. Once all are seen, there is no need
// to wade through the deletions that may follow.
func (r *reader) names(table byte, number uint64, after string, count uint64) iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		if count == 0 {
			return
		}
		v := r.m.store.pin()
		defer r.m.store.unpin(v)
		r.start = append(appendKey(r.start[:0], table, number, after), 0)
		r.seek(v)
		for c := r.merger.next(); c != nil && bytes.HasPrefix(c.Key, r.start[:prefixBytes]); c = r.merger.next() {
			if c.Deleted {
				continue
			}
			if count--; !yield(c.Key[prefixBytes:], c.Value) || count == 0 {
				break
			}
		}
		r.fail(r.merger.err)
	}
}

// seek points the merger at r.start, in each layer that may hold its prefix.
func (r *reader) seek(v *view) {
	hash := hashKey(r.start[:prefixBytes])
	r.merger.reset()
	for _, g := range r.m.overlay.list() {
		if !r.prefetching && g.mayHold(hash) {
			r.merger.add(g.seek(r.start))
		}
	}
	if len(r.cursors) < len(v.namespace) {
		r.cursors = make([]runCursor, len(v.namespace))
	}
	for i, run := range v.namespace {
		body, err := run.candidate(r.start, hash)
		r.fail(err)
		if body != nil {
			r.cursors[i].seek(run, r.start)
			r.merger.add(&r.cursors[i])
		}
	}
}

// node returns an inode that may not exist.
func (r *reader) node(number uint64) (n node, ok bool) {
	value, ok := r.get(tableInode, number, "")
	if ok {
		n.parse(number, value)
	}
	return n, ok
}

// linkedNode returns an inode that an entry or a handle refers to.
func (r *reader) linkedNode(number uint64) (node, bool) {
	n, ok := r.node(number)
	if !ok && !r.prefetching {
		r.fail(corrupt("inode %d is referred to, but missing", number))
	}
	return n, ok
}

// child returns the inode of a directory's entry.
func (r *reader) child(dir uint64, name string) (node, bool) {
	entry, ok := r.get(tableEntry, dir, name)
	if !ok {
		return node{}, false
	}
	return r.linkedNode(entryInode(entry))
}

func entryInode(entry []byte) uint64 {
	d := decoder{data: entry}
	return d.uint()
}

// hold returns a copy of s that lasts until the next call.
func (r *reader) hold(s string) []byte {
	r.values = append(r.values, s...)
	return r.values[len(r.values)-len(s):]
}
