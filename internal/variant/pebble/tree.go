package pebble

import (
	"fmt"
	"strings"
	"sync/atomic"

	"ledgerline/meta"
)

// tree is the machine's view of the durable tables: the store, as changed by the
// rounds that it has not been given yet. Point reads are safe at any time, though
// they may see half a write during Apply. All reads throw if the engine fails.
type tree struct {
	store       *durableTier
	cache       *cache
	routes      *memo // by path
	pages       *memo // of listings, by directory and cursor
	resolutions *memo // by path
	bookmarks   bookmarks
	revisions   revisions
	rules       atomic.Uint32 // the meta.Rules of the latest round

	// pending outlasts the storing of its names by one checkpoint, so that a page
	// which was prefetched just before is still of use. It lacks no entry that a
	// write after forgottenCounter changed.
	pending          pendingNames
	forgottenCounter uint64
	// removals are where a List met many pending names whose entries were gone.
	removals gaps

	storedCounter atomic.Uint64 // the counter after the last stored round
	startCounter  uint64        // greater inodes are this machine's making
	// newNames has every entry and xattr that was put under such an inode. It shows
	// most new names to be free without a visit to the store, which is what filling
	// a tree would otherwise spend its time on.
	newNames     keyFilter
	disturbances disturbances
}

// filtered reports whether newNames knows if k was ever put.
func (t *tree) filtered(k key) bool { return k.name != "" && k.number > t.startCounter }

// known returns k's entry if that takes no visit to the store.
func (t *tree) known(k key) (entry, bool) {
	e, ok := t.cache.get(k)
	return e, ok || t.filtered(k) && !t.newNames.mayHave(t.cache.hash(k))
}

func (t *tree) get(k key) entry {
	if e, ok := t.known(k); ok {
		return e
	}
	return t.fetch(k)
}

func (t *tree) fetch(k key) (e entry) {
	released := t.cache.released.Load()
	t.store.getAll([]key{k}, func(_ int, stored entry) { e = t.cache.fill(k, stored, released) })
	return e
}

// glimpse calls use with k's value if it has one, which is valid only during the call.
// Only an absence enters the cache.
func (t *tree) glimpse(k key, use func(value string)) bool {
	e, ok := t.known(k)
	if ok && e.exists {
		use(e.value)
	} else if !ok {
		released := t.cache.released.Load()
		t.store.getAll([]key{k}, func(_ int, stored entry) {
			if e.exists = stored.exists; e.exists {
				use(stored.value)
			} else {
				t.cache.fill(k, stored, released)
			}
		})
	}
	return e.exists
}

func (t *tree) change(k key, e entry, round uint64) {
	if k.table == tableInode {
		t.revisions.note(k.number, round)
	}
	if e.exists && t.filtered(k) {
		t.newNames.add(t.cache.hash(k))
	}
	if t.cache.change(k, e, round); k.name != "" {
		t.pending.add(k, round)
	}
}

// scan is scanOwner with the pending changes merged in. It must not run during
// another goroutine's Apply.
func (t *tree) scan(after key, yield func(name, value string) bool) {
	queue := t.pending.after(after)
	pending := queue.pop()
	yieldPending := func() bool {
		name := pending
		pending = queue.pop()
		e := t.get(key{after.table, after.number, name})
		return !e.exists || yield(name, e.value)
	}
	more := true
	t.store.scanOwner(after, func(name, value string) bool {
		for more && pending != "" && pending < name {
			more = yieldPending()
		}
		if pending == name {
			more = more && yieldPending()
		} else {
			more = more && yield(name, value)
		}
		return more
	})
	for more && pending != "" {
		more = yieldPending()
	}
}

// node returns an inode that may not exist.
func (t *tree) node(number uint64) (node, bool) {
	e := t.get(key{table: tableInode, number: number})
	if !e.exists {
		return node{}, false
	}
	return nodeOf(number, e.value), true
}

// linkedNode returns an inode that an entry or a handle refers to.
func (t *tree) linkedNode(number uint64) node {
	n, ok := t.node(number)
	if !ok {
		throw(fmt.Errorf("inode %d is referred to, but missing", number))
	}
	return n
}

// child returns the inode that a name in a directory refers to, if any.
func (t *tree) child(directory uint64, name string) (node, bool) {
	e := t.get(key{tableEntry, directory, name})
	if !e.exists {
		return node{}, false
	}
	return t.linkedNode(inodeKeyOf(e.value).number), true
}

// inodeKeyOf returns the key of the inode that an entry's value refers to.
func inodeKeyOf(value string) key {
	d := decoder{value}
	return key{table: tableInode, number: d.uint()}
}

// xattr returns an extended attribute. The inode's count often spares the search.
func (t *tree) xattr(in *inode, name string) entry {
	if in.xattrs == 0 {
		return entry{}
	}
	return t.get(key{tableXattr, in.number, name})
}

// xattrNames returns the names of an inode's extended attributes, ascending.
func (t *tree) xattrNames(in *inode) []string {
	if in.xattrs == 0 {
		return nil
	}
	names := make([]string, 0, min(in.xattrs, meta.MaxXattrs))
	// The parents record sorts before every name, so starting after it skips it.
	t.scan(parentsKey(in.number), func(name, _ string) bool {
		names = append(names, strings.Clone(name))
		return uint64(len(names)) < in.xattrs
	})
	return names
}
