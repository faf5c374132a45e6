package sqlite

import (
	"fmt"

	"ledgerline/meta"
)

// arenaBytes is enough for most calls. A longer one starts further arenas.
const arenaBytes = 16 << 10

// reader serves one call at a time, on one goroutine. What it returns is valid
// until it begins the next call.
type reader struct {
	*machine
	call     *meta.Call
	caller   *meta.Caller
	reply    encoder
	view     view
	viewedAt uint64 // the pin that was stored when the view was taken

	// Scratch memory.
	arena    []byte
	key      encoder
	shortcut shortcut
	scout    scout
	search   search

	// Scratch memory for listings.
	merger              merger
	unstored            unstoredCursor
	nameList            nameList
	shownPage           page
	oldPage, pageInodes []byte
	newPage, sections   encoder
}

func newReader(m *machine) *reader {
	return &reader{machine: m, arena: make([]byte, 0, arenaBytes), merger: merger{cached: true}}
}

func (r *reader) begin(call *meta.Call) {
	r.call, r.caller, r.arena = call, &call.Caller, r.arena[:0]
}

// storeFailure is the panic that carries an error out of the logic of a call. The
// error is fatal, so there is nothing for that logic to undo.
type storeFailure struct{ error }

// catchFailure, deferred, turns a storeFailure back into an error.
func catchFailure(err *error) {
	switch p := recover().(type) {
	case nil:
	case storeFailure:
		*err = p.error
	default:
		panic(p)
	}
}

// storeView returns a view that has all that the cache may have evicted by now.
// The reader keeps it until rest, since taking one needs a shared lock.
func (r *reader) storeView() view {
	if stored := r.cache.stored.Load(); r.view.layout == nil || r.viewedAt != stored {
		r.rest()
		r.view, r.viewedAt = r.store.acquire(), stored
	}
	return r.view
}

// rest must follow the last of a series of calls.
func (r *reader) rest() {
	if r.view.layout != nil {
		r.view.release()
		r.view = view{}
	}
}

// reuse says whether a record that is read will soon be wanted again.
type reuse bool

const once, again reuse = false, true

// appendValue appends the latest value of a record that is not resident.
func (r *reader) appendValue(dst, key []byte, wanted reuse) (_ []byte, exists bool) {
	stored := r.cache.stored.Load()
	dst, exists, known := r.cache.get(key, dst)
	if known {
		return dst, exists
	}
	longer, exists, err := r.storeView().get(dst, key, &r.search)
	if err != nil {
		panic(storeFailure{err})
	}
	if wanted == again || r.search.uncached {
		r.cache.fill(key, longer[len(dst):], exists, stored)
	}
	return longer, exists
}

// glance returns a value that is valid only until the next read.
func (r *reader) glance(table byte, number uint64, name string) (value []byte, exists bool) {
	r.key = r.key[:0].key(table, number, name)
	return r.appendValue(r.room(), r.key, again)
}

// room returns the unused end of the arena. Whoever appends to it calls keep.
func (r *reader) room() []byte {
	if cap(r.arena)-len(r.arena) < arenaBytes/16 {
		r.arena = make([]byte, 0, arenaBytes)
	}
	return r.arena[len(r.arena):]
}

func (r *reader) keep(b []byte) []byte {
	if len(r.arena)+len(b) <= cap(r.arena) { // otherwise append has moved b elsewhere
		r.arena = r.arena[:len(r.arena)+len(b)]
	}
	return b
}

func (r *reader) get(table byte, number uint64, name string) (value []byte, exists bool) {
	value, exists = r.glance(table, number, name)
	return r.keep(value), exists
}

// find returns an inode that may not exist.
func (r *reader) find(number uint64) node {
	if value, exists := r.get(tableInode, number, ""); exists {
		return decodeNode(number, value)
	}
	return node{}
}

// load returns an inode that an entry or a handle refers to.
func (r *reader) load(number uint64) node {
	n := r.find(number)
	if !n.exists() {
		panic(missing(tableInode, number))
	}
	return n
}

func missing(table byte, number uint64) storeFailure {
	return storeFailure{damaged(fmt.Sprintf("record %c %d", table, number), "it is referred to but missing")}
}

// lookup returns the inode of an entry, if there is one.
func (r *reader) lookup(directory uint64, name string) node {
	value, exists := r.get(tableEntry, directory, name)
	if !exists {
		return node{}
	}
	d := decoder(value)
	return r.load(d.uint())
}
