// Package shelf is an ordered map in memory that gives the garbage collector little to do:
// entries are packed in runs of bytes, a few dozen to a pointer.
package shelf

import (
	"strings"
	"sync"
	"sync/atomic"
)

// Entry is a record, or a note that it is deleted. A shelf holds only records.
type Entry struct {
	Key, Value string
	Deleted    bool
}

// Yield is given one record of a scan, and returns false to stop it.
type Yield func(key, value string) bool

// Top is greater than every key.
const Top = "\xff"

const (
	// A leaf is split rather than rebuilt once it has so many entries, or more than one and so many bytes.
	crowdedSlots = nodeSlots - 3
	crowdedBytes = 32 << 10
	// A leaf of sparseSlots entries is joined to one of twice as many.
	sparseSlots = nodeSlots / 4
)

// Shelf is a set of entries. Its zero value is empty, and any number of goroutines may use it.
// It copies what it is given, and the strings that it returns stay valid for good.
//
// Reading takes no lock. It sees each entry as it was at some moment during the call, but not all at the same one.
type Shelf struct {
	root atomic.Pointer[node] // nil if it is empty
	// The writer's fields keep out of the readers' line of the processor's cache.
	_ [56]byte

	mu sync.Mutex
	// path leads to the leaf that descend returned last.
	path []turn
}

type turn struct {
	branch *node
	child  int
}

// IsEmpty reports whether there is no entry.
func (s *Shelf) IsEmpty() bool { return s.root.Load() == nil }

// Get returns the value of a key, or the empty string.
func (s *Shelf) Get(key string) string {
	n := s.root.Load()
	if n == nil {
		return ""
	}
	p := probeFor(key)
	for n.children != nil {
		n = n.children[n.childFor(&p)].Load()
	}
	i, found := n.find(&p)
	if !found {
		return ""
	}
	entry, _ := n.entry(i)
	return entry.Value
}

// Scan yields the records from start up to but not including end. It returns false if it was stopped.
func (s *Shelf) Scan(start, end string, yield Yield) bool {
	root := s.root.Load()
	if root == nil {
		return true
	}
	w := walker{start: probeFor(start), end: probeFor(end)}
	w.beneath(root, yield)
	return !w.stopped
}

// Collect appends at most limit entries from start up to but not including end. The limit is not 0.
func (s *Shelf) Collect(dst []Entry, start, end string, limit int) []Entry {
	s.Scan(start, end, func(key, value string) bool {
		dst = append(dst, Entry{Key: key, Value: value})
		limit--
		return limit > 0
	})
	return dst
}

// First returns the first entry from start up to but not including end, whose key is empty if there is none.
func (s *Shelf) First(start, end string) Entry {
	var room [1]Entry
	s.Collect(room[:0], start, end, 1)
	return room[0]
}

// Put stores a record.
func (s *Shelf) Put(key, value string) {
	e := Entry{Key: key, Value: value}
	p := probeFor(key)
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		leaf := s.descend(&p)
		i, hasSlot := leaf.find(&p)
		switch {
		case !leaf.takes(&e, hasSlot):
			s.makeRoom(leaf, &e, &p, hasSlot)
		case hasSlot:
			leaf.revise(i, &e)
			return
		default:
			leaf.add(&e, &p)
			return
		}
	}
}

// Remove takes away the record with a key.
func (s *Shelf) Remove(key string) {
	p := probeFor(key)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.IsEmpty() {
		return
	}
	leaf := s.descend(&p)
	i, found := leaf.find(&p)
	if !found {
		return
	}
	_, ok := leaf.entry(i)
	if ok {
		leaf.vacate(i)
		s.shrink(leaf)
	}
}

// RemoveWhere takes away the records with some values. It keeps out other writers for one leaf at a time.
func (s *Shelf) RemoveWhere(unwanted func(value string) bool) {
	for from := ""; from != Top && s.root.Load() != nil; {
		from = s.removeInLeaf(from, unwanted)
	}
}

// removeInLeaf returns the fence of the next leaf.
func (s *Shelf) removeInLeaf(key string, unwanted func(value string) bool) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	leaf := s.descend(new(probeFor(key)))
	next := Top
	for _, t := range s.path {
		if t.child+1 < len(t.branch.fences) {
			next = t.branch.fences[t.child+1]
		}
	}
	_, count := leaf.slots()
	for i := range count {
		entry, ok := leaf.entry(i)
		if ok && unwanted(entry.Value) {
			leaf.vacate(i)
		}
	}
	s.shrink(leaf)
	return next
}

// descend returns the leaf for a key.
func (s *Shelf) descend(p *probe) *node {
	s.path = s.path[:0]
	n := s.root.Load()
	if n == nil {
		n = new(node)
		s.root.Store(n)
	}
	for n.children != nil {
		i := n.childFor(p)
		s.path = append(s.path, turn{n, i})
		n = n.children[i].Load()
	}
	return n
}

// makeRoom replaces the leaf at the end of the path by one or two that have room for a cell.
func (s *Shelf) makeRoom(leaf *node, c *Entry, p *probe, hasSlot bool) {
	var room [nodeSlots]uint8
	whole := part{leaf, leaf.ascending(&room)}
	count := len(whole.slots)
	bytes := whole.bytes()
	roomy := func(p part, bytes int) *node {
		return newLeaf(bytes+c.size()+max(bytes/2, min((nodeSlots-len(p.slots))*c.size(), 1024)), p)
	}
	switch {
	case (hasSlot || count < crowdedSlots) && (bytes <= crowdedBytes || count == 1):
		s.splice(0, subtree{node: roomy(whole, bytes)})
	case leaf.compare(int(whole.slots[count-1]), p) < 0:
		// Keys that come in order leave full leaves behind, and the next will be about as large.
		full := newLeaf(bytes, whole)
		empty := newLeaf(min(bytes, crowdedBytes) + 3*c.size())
		s.splice(0, subtree{node: full}, subtree{probeFor(strings.Clone(c.Key)), empty})
	default:
		left, right := part{leaf, whole.slots[:count/2]}, part{leaf, whole.slots[count/2:]}
		leftBytes := left.bytes()
		fence := probeFor(strings.Clone(leaf.key(int(right.slots[0]))))
		s.splice(0, subtree{node: roomy(left, leftBytes)}, subtree{fence, roomy(right, bytes-leftBytes)})
	}
}

// shrink drops the leaf at the end of the path if it is empty, or joins it to the one before if both are sparse.
func (s *Shelf) shrink(leaf *node) {
	if leaf.filled == 0 {
		s.splice(0)
		return
	}
	if leaf.filled > sparseSlots || len(s.path) == 0 || s.path[len(s.path)-1].child == 0 {
		return
	}
	t := s.path[len(s.path)-1]
	before := t.branch.children[t.child-1].Load()
	if before.filled > 2*sparseSlots || before.usedBytes+leaf.usedBytes > 2*crowdedBytes {
		return
	}
	var leftRoom, rightRoom [nodeSlots]uint8
	left, right := part{before, before.ascending(&leftRoom)}, part{leaf, leaf.ascending(&rightRoom)}
	s.splice(1, subtree{node: newLeaf((left.bytes()+right.bytes())*3/2, left, right)})
}

// splice puts some nodes in place of the one at the end of the path, and of so many before it. The first keeps the old fence.
func (s *Shelf) splice(earlier int, nodes ...subtree) {
	var room [nodeSlots + 1]subtree
	var halves [2]subtree
	for level := len(s.path) - 1; level >= 0; level-- {
		branch, child := s.path[level].branch, s.path[level].child
		if earlier == 0 && len(nodes) == 1 {
			branch.children[child].Store(nodes[0].node)
			return
		}
		children := branch.appendChildren(room[:0], 0, child-earlier)
		if len(nodes) > 0 {
			nodes[0].fence = probe{branch.heads[child-earlier], branch.fences[child-earlier]}
		}
		children = branch.appendChildren(append(children, nodes...), child+1, len(branch.children))
		earlier = 0
		nodes = halves[:0]
		if len(children) > nodeSlots {
			nodes = append(nodes, newBranch(children[:nodeSlots/2]))
			children = children[nodeSlots/2:]
		}
		if len(children) > 0 {
			nodes = append(nodes, newBranch(children))
		}
	}
	switch len(nodes) {
	case 0:
		s.root.Store(nil)
	case 1:
		s.root.Store(nodes[0].node)
	default:
		s.root.Store(newBranch(nodes).node)
	}
}
