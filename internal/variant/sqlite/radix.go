package sqlite

import (
	"math"
	"math/bits"
	"strings"
)

// group names a directory's entries or an inode's xattrs.
type group struct {
	table  byte
	number uint64
}

// unstoredNames keeps in order the names whose changes the store may still lack,
// in one binary radix tree for each group. Names have no NUL, so a name can be
// read as if NULs followed it without end.
type unstoredNames struct {
	roots map[group]slot
	nodes slab[radixNode]
	// history lists the changes, oldest first, until they are stored.
	history queue[nameChange]
}

// radixNode is a leaf if it has no children. Otherwise the names beneath it
// agree before bit, and that bit says which child has them.
type radixNode struct {
	children [2]slot
	bit      int

	name    string
	inode   uint64 // of an entry
	pin     uint64 // of the last change
	deleted bool
}

type nameChange struct {
	group group
	name  string
	pin   uint64
}

const sameName = math.MaxInt

func (n *radixNode) isLeaf() bool { return n.children[0] == 0 }

func byteAt(name string, i int) byte {
	if i < len(name) {
		return name[i]
	}
	return 0
}

func bitAt(name string, bit int) int { return int(byteAt(name, bit/8) >> (7 - bit%8) & 1) }

// firstDifference returns the first bit in which two names differ, or sameName.
func firstDifference(a, b string) int {
	for i := range max(len(a), len(b)) {
		if x := byteAt(a, i) ^ byteAt(b, i); x != 0 {
			return 8*i + bits.LeadingZeros8(x)
		}
	}
	return sameName
}

// nearest returns the leaf that shares the longest prefix with name.
func (u *unstoredNames) nearest(root slot, name string) *radixNode {
	n := u.nodes.at(root)
	for !n.isLeaf() {
		n = u.nodes.at(n.children[bitAt(name, n.bit)])
	}
	return n
}

// note records a change to a name.
func (u *unstoredNames) note(g group, name string, inode uint64, deleted bool, pin uint64) {
	leaf := radixNode{name: strings.Clone(name), inode: inode, pin: pin, deleted: deleted}
	u.history.push(nameChange{g, leaf.name, pin})
	root := u.roots[g]
	if root == 0 {
		u.roots[g] = u.nodes.add(leaf)
		return
	}
	near := u.nearest(root, name)
	bit := firstDifference(name, near.name)
	if bit == sameName {
		*near = leaf
		return
	}
	n := u.nodes.at(root)
	for !n.isLeaf() && n.bit < bit {
		n = u.nodes.at(n.children[bitAt(name, n.bit)])
	}
	fork, side := radixNode{bit: bit}, bitAt(name, bit)
	fork.children[side], fork.children[1-side] = u.nodes.add(leaf), u.nodes.add(*n)
	*n = fork
}

// forget drops up to limit changes that are stored.
func (u *unstoredNames) forget(stored uint64, limit int) {
	for ; limit > 0 && u.history.peek() != nil && u.history.peek().pin <= stored; limit-- {
		u.remove(u.history.pop())
	}
}

// remove takes out the leaf of c, unless a later change has replaced it.
func (u *unstoredNames) remove(c nameChange) {
	at := u.roots[c.group]
	if at == 0 {
		return
	}
	var parent *radixNode
	n := u.nodes.at(at)
	for !n.isLeaf() {
		parent, at = n, n.children[bitAt(c.name, n.bit)]
		n = u.nodes.at(at)
	}
	if n.pin != c.pin || n.name != c.name {
		return
	}
	u.nodes.remove(at)
	if parent == nil {
		delete(u.roots, c.group)
		return
	}
	sibling := parent.children[1-bitAt(c.name, parent.bit)]
	*parent = *u.nodes.at(sibling)
	u.nodes.remove(sibling)
}

// radixCursor gives the leaves of one tree in order.
type radixCursor struct {
	nodes *slab[radixNode]
	ahead []slot // the subtrees still to visit, the next one last
}

// seek points c at the names of g that are greater than after.
func (c *radixCursor) seek(u *unstoredNames, g group, after string) {
	c.nodes, c.ahead = &u.nodes, c.ahead[:0]
	at := u.roots[g]
	if at == 0 {
		return
	}
	bit := firstDifference(after, u.nearest(at, after).name)
	for n := u.nodes.at(at); !n.isLeaf() && n.bit < bit; n = u.nodes.at(at) {
		side := bitAt(after, n.bit)
		if side == 0 {
			c.ahead = append(c.ahead, n.children[1])
		}
		at = n.children[side]
	}
	if bit != sameName && bitAt(after, bit) == 0 {
		c.ahead = append(c.ahead, at)
	}
}

// next returns the next leaf, or nil.
func (c *radixCursor) next() *radixNode {
	last := len(c.ahead) - 1
	if last < 0 {
		return nil
	}
	n := c.nodes.at(c.ahead[last])
	for c.ahead = c.ahead[:last]; !n.isLeaf(); n = c.nodes.at(n.children[0]) {
		c.ahead = append(c.ahead, n.children[1])
	}
	return n
}
