package bolt

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/tidwall/btree"

	"ledgerline/internal/record"
)

const (
	generationChanges     = 64 << 10
	generationFilterWords = 16 << 10
	chunkBytes            = 128 << 10
)

// overlay holds the machine's changes to the namespace that the store may not
// have yet. They are kept in generations, so that forgetting costs nothing.
//
// Prefetch runs during Apply, and so may use only the filters and forgotten.
type overlay struct {
	// generations is newest first. Only the first is written to.
	generations atomic.Pointer[[]*generation]
	lastDropped atomic.Uint64     // a tick
	open        *generation       // nil if the next change starts a new one
	spare       map[uint64][]byte // a forgotten generation's inodes, already grown
}

// A generation holds the last change to each key during some consecutive rounds.
type generation struct {
	inodes    map[uint64][]byte          // most of the changes, which need no order; nil if deleted
	tree      *btree.BTreeG[overlayItem] // all others
	chunk     []byte                     // where the next items' bytes go
	lastRound uint64
	lastTick  tick
	filter    [generationFilterWords]atomic.Uint64 // of the keys and their prefixes
}

type overlayItem struct {
	head    head
	data    []byte // the key, then the value
	keyLen  uint16
	deleted bool
}

func searchItem(key []byte) overlayItem {
	return overlayItem{head: headOf(key), data: key, keyLen: uint16(len(key))}
}

func (a overlayItem) less(b overlayItem) bool {
	if a.head != b.head {
		return a.head.less(b.head)
	}
	return bytes.Compare(a.data[:a.keyLen], b.data[:b.keyLen]) < 0
}

func (o *overlay) list() []*generation {
	if list := o.generations.Load(); list != nil {
		return *list
	}
	return nil
}

func (o *overlay) put(round uint64, now tick, key []byte, hash uint64, value []byte, found presence) {
	if o.open == nil || o.open.tree.Len()+len(o.open.inodes) >= generationChanges {
		o.beginGeneration()
	}
	g := o.open
	g.lastRound, g.lastTick = round, now
	g.note(hash)
	if len(key) > prefixBytes {
		g.note(hashKey(key[:prefixBytes]))
	}
	if size := len(key) + len(value); size > cap(g.chunk) {
		g.chunk = make([]byte, 0, max(size, chunkBytes))
	}
	data := append(append(g.chunk, key...), value...)
	g.chunk = data[len(data):]
	switch {
	case key[0] != tableInode:
		g.tree.Set(overlayItem{head: headOf(key), data: data, keyLen: uint16(len(key)), deleted: found == absent})
	case found == present:
		g.inodes[keyNumber(key)] = data[len(key):]
	default:
		g.inodes[keyNumber(key)] = nil
	}
}

func (o *overlay) beginGeneration() {
	o.open = &generation{inodes: o.spare, tree: btree.NewBTreeGOptions(overlayItem.less, btree.Options{Degree: 12, NoLocks: true})}
	if o.spare = nil; o.open.inodes == nil {
		o.open.inodes = make(map[uint64][]byte)
	}
	clear(o.open.inodes)
	list := append([]*generation{o.open}, o.list()...)
	o.generations.Store(&list)
}

func (o *overlay) get(key []byte, hash uint64) ([]byte, presence) {
	for _, g := range o.list() {
		if !g.mayHold(hash) {
			continue
		}
		if value, deleted, ok := g.get(key); deleted {
			return nil, absent
		} else if ok {
			return value, present
		}
	}
	return nil, unknown
}

func (g *generation) get(key []byte) (value []byte, deleted, ok bool) {
	if key[0] == tableInode {
		value, ok = g.inodes[keyNumber(key)]
		return value, ok && value == nil, ok
	}
	item, ok := g.tree.Get(searchItem(key))
	return item.data[item.keyLen:], item.deleted, ok
}

func (o *overlay) mayHold(hash uint64) bool {
	return slices.ContainsFunc(o.list(), func(g *generation) bool { return g.mayHold(hash) })
}

// holdsNames reports whether there is a change to a key from start on that has
// the same prefix, and a name up to last unless that is nil.
func (o *overlay) holdsNames(start, last []byte) (holds bool) {
	prefix := start[:prefixBytes]
	hash := hashKey(prefix)
	for _, g := range o.list() {
		if holds || !g.mayHold(hash) {
			continue
		}
		g.tree.Ascend(searchItem(start), func(item overlayItem) bool {
			name, beneath := bytes.CutPrefix(item.data[:item.keyLen], prefix)
			holds = beneath && (last == nil || bytes.Compare(name, last) <= 0)
			return false
		})
	}
	return holds
}

// forgotten returns a tick up to which the store has all changes, and after which
// the overlay does.
func (o *overlay) forgotten() tick { return tick(o.lastDropped.Load()) }

// forget drops the generations that hold nothing after round, and closes the
// open one so that a later call can drop it.
func (o *overlay) forget(round uint64) {
	var list []*generation
	for _, g := range o.list() {
		if g.lastRound > round {
			list = append(list, g)
		} else {
			o.spare = g.inodes
			o.lastDropped.Store(uint64(max(o.forgotten(), g.lastTick)))
		}
	}
	o.generations.Store(&list)
	o.open = nil
}

func (g *generation) note(hash uint64) {
	word, mask := filterBits(hash, generationFilterWords)
	if g.filter[word].Load()&mask != mask {
		g.filter[word].Or(mask)
	}
}

func (g *generation) touch(hash uint64) {
	word, _ := filterBits(hash, generationFilterWords)
	g.filter[word].Load()
}

func (g *generation) mayHold(hash uint64) bool {
	word, mask := filterBits(hash, generationFilterWords)
	return g.filter[word].Load()&mask == mask
}

// generationCursor is a cursor on a generation.
type generationCursor struct {
	iter   btree.IterG[overlayItem]
	valid  bool // whether iter is at an item not yet returned
	change record.Change
}

func (g *generation) seek(start []byte) *generationCursor {
	c := &generationCursor{iter: g.tree.Iter()}
	c.valid = c.iter.Seek(searchItem(start))
	return c
}

func (c *generationCursor) next() (*record.Change, error) {
	if !c.valid {
		return nil, nil
	}
	item := c.iter.Item()
	c.change = record.Change{Key: item.data[:item.keyLen], Value: item.data[item.keyLen:], Deleted: item.deleted}
	c.valid = c.iter.Next()
	return &c.change, nil
}
