package sqlite

import (
	"math"
	"math/bits"
	"strings"
)

// forest keeps names in order, in one binary radix tree for each group. It only
// grows, until it is cleared. Names have no NUL, so a name can be read as if NULs
// followed it without end.
type forest struct {
	roots  map[group]branch
	forks  slab[fork]
	leaves slab[leaf]
	text   strings.Builder // the memory of the latest names
}

// branch is the slot of a fork, or that of a leaf plus isLeaf. 0 is no branch.
type branch slot

const (
	isLeaf branch = 1 << 31

	textBytes = 64 << 10
	sameName  = math.MaxInt32
)

// fork divides names that agree before bit by their value of that bit.
type fork struct {
	children [2]branch
	bit      int32
}

// leaf is the last change to a name.
type leaf struct {
	name    string
	inode   uint64 // of an entry
	pin     uint64
	deleted bool
}

func byteAt(name string, i int) byte {
	if i < len(name) {
		return name[i]
	}
	return 0
}

func bitAt(name string, bit int32) byte { return byteAt(name, int(bit>>3)) >> (7 - bit&7) & 1 }

// firstDifference returns the first bit in which two names differ, or sameName.
func firstDifference(a, b string) int32 {
	for i := range max(len(a), len(b)) {
		if x := byteAt(a, i) ^ byteAt(b, i); x != 0 {
			return int32(8*i + bits.LeadingZeros8(x))
		}
	}
	return sameName
}

// forkBefore returns the fork that b is, if it is one and its bit is before limit.
func (f *forest) forkBefore(b branch, limit int32) *fork {
	if b < isLeaf && f.forks.at(slot(b)).bit < limit {
		return f.forks.at(slot(b))
	}
	return nil
}

// nearest returns the leaf that shares the longest prefix with name.
func (f *forest) nearest(b branch, name string) *leaf {
	for b < isLeaf {
		n := f.forks.at(slot(b))
		b = n.children[bitAt(name, n.bit)]
	}
	return f.leaves.at(slot(b - isLeaf))
}

// put adds a leaf, or replaces the one of that name.
func (f *forest) put(g group, l leaf) {
	root := f.roots[g]
	if root == 0 {
		f.roots[g] = f.newLeaf(l)
		return
	}
	near := f.nearest(root, l.name)
	bit := firstDifference(l.name, near.name)
	if bit == sameName {
		near.inode, near.pin, near.deleted = l.inode, l.pin, l.deleted
		return
	}
	link := &root
	for n := f.forkBefore(root, bit); n != nil; n = f.forkBefore(*link, bit) {
		link = &n.children[bitAt(l.name, n.bit)]
	}
	split, side := fork{bit: bit}, bitAt(l.name, bit)
	split.children[side], split.children[1-side] = f.newLeaf(l), *link
	if *link = branch(f.forks.add(split)); link == &root {
		f.roots[g] = root
	}
}

func (f *forest) newLeaf(l leaf) branch {
	if f.text.Len()+len(l.name) > f.text.Cap() {
		f.text.Reset()
		f.text.Grow(textBytes)
	}
	f.text.WriteString(l.name)
	l.name = f.text.String()[f.text.Len()-len(l.name):]
	return isLeaf + branch(f.leaves.add(l))
}

func (f *forest) clear() {
	f.roots = make(map[group]branch, len(f.roots))
	f.forks.clear()
	f.leaves.clear()
}

// treeCursor stands on a leaf of one tree, and moves through them in order.
type treeCursor struct {
	forest *forest
	leaf   *leaf    // nil at the end
	ahead  []branch // still to visit, the next one last
}

// seek moves c to the first name of g that is greater than after.
func (c *treeCursor) seek(f *forest, g group, after string) {
	c.forest, c.ahead = f, c.ahead[:0]
	if b := f.roots[g]; b != 0 {
		bit := firstDifference(after, f.nearest(b, after).name)
		for n := f.forkBefore(b, bit); n != nil; n = f.forkBefore(b, bit) {
			side := bitAt(after, n.bit)
			if b = n.children[side]; side == 0 {
				c.ahead = append(c.ahead, n.children[1])
			}
		}
		if bit != sameName && bitAt(after, bit) == 0 {
			c.ahead = append(c.ahead, b)
		}
	}
	c.advance()
}

func (c *treeCursor) advance() {
	last := len(c.ahead) - 1
	if last < 0 {
		c.leaf = nil
		return
	}
	b := c.ahead[last]
	for c.ahead = c.ahead[:last]; b < isLeaf; {
		n := c.forest.forks.at(slot(b))
		b, c.ahead = n.children[0], append(c.ahead, n.children[1])
	}
	c.leaf = c.forest.leaves.at(slot(b - isLeaf))
}
