package mount

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"ledgerline/meta"
)

// furtherBit marks a node ID that is no inode number. Only a file with several views needs one.
const furtherBit = 1 << 63

// nodes holds each view for as long as the kernel does, and each node while it has a view. That bounds their number.
type nodes struct {
	// mu is held before any node's.
	mu      sync.Mutex
	byInode map[uint64]*node
	byID    map[uint64]*view
	// further counts the node IDs with furtherBit that have been given out.
	further uint64
	// generation is in every file handle that Linux gives out, as to an NFS server. It is this mount's own and never 0,
	// since another mount on the directory may give a node ID to another file.
	generation uint64
	// forgotten has the times of the latest nodes to go, where those differed from the cell's.
	forgotten notes[uint64, ownTimes]
	clock     clock
	alias     alias
}

func newNodes() *nodes {
	return &nodes{byInode: map[uint64]*node{}, byID: map[uint64]*view{}, generation: 1 + rand.Uint64N(math.MaxUint32)}
}

// remember returns the view to which an inode's names lead now. It counts one more lookup, which the kernel will forget.
// Apart asks for a view that nobody has open, unless the file is being written here.
func (t *nodes) remember(attr *meta.Attr, apart bool) *view {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.byInode[attr.Inode]
	if n == nil {
		n = &node{inode: attr.Inode, clock: &t.clock, alias: &t.alias}
		n.times, _ = t.forgotten.take(n.inode)
		t.byInode[n.inode] = n
	}
	n.observe(attr)
	n.mu.Lock()
	defer n.mu.Unlock()
	v := n.viewForNames()
	if v == nil || apart && !slices.ContainsFunc(n.handles, (*handle).writes) {
		v = &view{node: n, isApart: apart, id: n.inode, kernelSize: math.MaxUint64} // until the first reply shows it
		if t.byID[v.id] != nil {
			t.further++
			v.id = furtherBit | t.further
		}
		t.byID[v.id] = v
		n.views = append(n.views, v)
	}
	v.lookups++
	return v
}

// retain keeps a view until one more lookup is forgotten, unless the kernel has forgotten it already.
func (t *nodes) retain(v *view) (isKnown bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byID[v.id] != v {
		return false
	}
	v.lookups++
	return true
}

func (t *nodes) view(id uint64) *view {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byID[id]
}

// get takes a node ID or an inode number.
func (t *nodes) get(id uint64) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	if id&furtherBit != 0 {
		return t.byID[id].node
	}
	return t.byInode[id]
}

func (t *nodes) all() []*node {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Values(t.byInode))
}

func (fs *filesystem) Forget(id, lookups uint64) {
	t := fs.nodes
	t.mu.Lock()
	defer t.mu.Unlock()
	v := t.byID[id]
	if v == nil || id == meta.Root {
		return
	}
	v.lookups -= lookups
	if v.lookups > 0 {
		return
	}
	delete(t.byID, id)
	n := v.node
	n.mu.Lock()
	defer n.mu.Unlock()
	n.views = slices.DeleteFunc(n.views, func(other *view) bool { return other == v })
	if len(n.views) > 0 {
		return
	}
	delete(t.byInode, n.inode)
	fs.tree.forget(n.inode)
	if n.times.ctime != n.attr.Ctime {
		t.forgotten.put(n.inode, n.times)
	}
}
