package bolt

import (
	"cmp"
	"slices"

	"ledgerline/meta"
)

// A reader looks at the namespace for one call at a time, on one goroutine.
type reader struct {
	m    *machine
	call *meta.Call
	hint *hint // nil if there is none
	asOf tick  // when the call began
	// prefetching is set if rounds may be applied meanwhile. Each record is then as
	// it was at asOf or some time since, so two of them need not agree.
	prefetching bool
	// err is the first failure of the store. Records read after it seem absent,
	// and whatever is computed from them must be discarded.
	err error

	key    []byte
	values []byte // what was returned during this call

	search search
	single [1]lookup
	router router
	lister lister
	ahead  lookahead

	listed [][]byte // the names of a List, or the records of a page
	inodes []lookup // of those
	draft  []byte   // of a page
}

// begin turns to a new call, and forgets the values of the last.
func (r *reader) begin(call *meta.Call, h *hint) {
	r.call, r.hint, r.asOf, r.values = call, h, r.m.stamps.now(), r.values[:0]
}

func (r *reader) fail(err error) { r.err = cmp.Or(r.err, err) }

// get returns a record's value, which lasts until the next call.
func (r *reader) get(table byte, number uint64, name string) ([]byte, bool) {
	k := recordKey{table, number, name}
	if value, found := r.recall(k); found != unknown {
		return value, found == present
	}
	r.fetch(r.want(r.single[:0], k))
	l := &r.single[0]
	if r.prefetching && r.hint != nil {
		r.hint.learn(l)
	}
	return l.value, l.found == present
}

// want appends a lookup for fetch.
func (r *reader) want(lookups []lookup, k recordKey) []lookup {
	hash := k.secretHash()
	r.m.stamps.warm(hash)
	return append(lookups, lookup{recordKey: k, hash: hash})
}

// fetch finds many records together. Their values last until the next call.
func (r *reader) fetch(lookups []lookup) {
	layers := r.m.overlay.layers.Load()
	for i := range lookups {
		l := &lookups[i]
		if l.value, l.found = layers.get(l.recordKey, l.hash, r.m.stamps.of(l.hash)); l.found == unknown {
			r.search.add(l, r.m.store.recency)
		}
	}
	if len(r.search.probes) > 0 {
		var err error
		r.values, err = r.search.run(r.m.store, r.values)
		r.fail(err)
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
	if !ok {
		r.missLinked(number)
	}
	return n, ok
}

func (r *reader) missLinked(inode uint64) {
	if !r.prefetching {
		r.fail(corrupt("inode %d is referred to, but missing", inode))
	}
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

// keep returns a copy of b that lasts until the next call.
func (r *reader) keep(b []byte) []byte {
	r.values = append(r.values, b...)
	return slices.Clip(r.values[len(r.values)-len(b):])
}
