package shelf

import (
	"encoding/binary"
	"strings"
	"sync/atomic"

	"ledgerline/internal/variant/pagelog/text"
)

const nodeSlots = 32

// head is a key's first 16 bytes, padded with zeros. Most comparisons need no more.
type head struct{ high, low uint64 }

func (h head) below(other head) bool {
	return h.high < other.high || h.high == other.high && h.low < other.low
}

// probe is a key with its head.
type probe struct {
	head
	key string
}

func probeFor(key string) probe {
	if len(key) >= 16 {
		return probe{head{text.Number(key), text.Number(key[8:])}, key}
	}
	var padded [16]byte
	copy(padded[:], key)
	return probe{head{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}, key}
}

// node is a leaf or a branch of a B+ tree. Once a reader can reach it, only its atomic fields change, and the
// slots and data beyond those in use. Any other change makes a new node, and a reader that has the old one reads on.
type node struct {
	// A branch's child i holds the keys from fence i up to fence i+1, and fence 0 is never consulted.
	children []atomic.Pointer[node] // nil in a leaf
	fences   []string

	// A leaf's data has its cells, and is only ever appended to, so strings that point into it stay valid.
	data []byte
	// shape has the number of a leaf's slots that are in use, and in its second byte how many of those ascend.
	// The others are in the order in which they came.
	shape atomic.Uint32

	// These are the writer's alone.
	usedBytes, filled int32

	heads [nodeSlots]head
	// offsets lead to each slot's latest cell, and have the bit vacated once the entry has been removed.
	offsets [nodeSlots]atomic.Uint32
}

const vacated = 1 << 31

func (n *node) key(i int) string {
	if n.children != nil {
		return n.fences[i]
	}
	return readCell(n.data[n.offsets[i].Load()&^vacated:]).Key
}

// compare compares the key of a slot with another.
func (n *node) compare(i int, p *probe) int {
	switch {
	case n.heads[i].below(p.head):
		return -1
	case n.heads[i] != p.head:
		return 1
	}
	return strings.Compare(n.key(i), p.key)
}

// search returns the first of some ascending slots whose key is at or above the one given, and whether it is equal.
func (n *node) search(low, high int, p *probe) (int, bool) {
	// Strides that do not depend on each other let the processor wait for several lines of memory at once.
	const stride = 4
	for low+stride <= high && n.heads[low+stride-1].below(p.head) {
		low += stride
	}
	if low+stride <= high && n.heads[low+stride-1] != p.head {
		high = low + stride - 1
	}
	for low < high {
		middle := int(uint(low+high) >> 1)
		switch order := n.compare(middle, p); {
		case order == 0:
			return middle, true
		case order < 0:
			low = middle + 1
		default:
			high = middle
		}
	}
	return low, false
}

// childFor returns the child of a branch that would hold a key.
func (n *node) childFor(p *probe) int {
	i, equal := n.search(1, len(n.children), p)
	if equal {
		return i
	}
	return i - 1
}

// subtree is a node, and the lowest key that it may hold.
type subtree struct {
	fence probe
	*node
}

func (n *node) appendChildren(dst []subtree, from, to int) []subtree {
	for i := from; i < to; i++ {
		dst = append(dst, subtree{probe{n.heads[i], n.fences[i]}, n.children[i].Load()})
	}
	return dst
}

func newBranch(children []subtree) subtree {
	n := &node{children: make([]atomic.Pointer[node], len(children)), fences: make([]string, len(children))}
	for i, child := range children {
		n.heads[i] = child.fence.head
		n.fences[i] = child.fence.key
		n.children[i].Store(child.node)
	}
	return subtree{children[0].fence, n}
}

// walker is the state of one walk.
type walker struct {
	start, end probe
	stopped    bool
	// last is the greatest key passed. A leaf may have gained lower ones, if the leaf before it has gone meanwhile.
	last string
}

// beneath reports whether the walk should go on.
func (w *walker) beneath(n *node, visit Yield) bool {
	if n.children != nil {
		more := true
		for i := n.childFor(&w.start); more && i < len(n.children); i++ {
			more = w.beneath(n.children[i].Load(), visit)
		}
		return more
	}
	var room [nodeSlots]uint8
	slots := n.ascending(&room)
	for len(slots) > 0 && (n.compare(int(slots[0]), &w.start) < 0 || w.last != "" && n.key(int(slots[0])) <= w.last) {
		slots = slots[1:]
	}
	for _, i := range slots {
		if n.compare(int(i), &w.end) >= 0 {
			return false
		}
		entry, ok := n.entry(int(i))
		if !ok {
			continue
		}
		w.last = entry.Key
		w.stopped = !visit(entry.Key, entry.Value)
		if w.stopped {
			return false
		}
	}
	return true
}
