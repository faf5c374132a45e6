package store

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/internal/variant/pagelog/text"
)

const (
	fanout         = 32
	maxPrefixBytes = 22
)

// node is part of a table's index, which is a B+ tree of pages under their upper bounds. A page's upper bound is the next
// one's lower bound, and the last is shelf.Top. Only a leaf's deltas and cached pages ever change: any other edit makes new nodes up to
// the root. So a reader takes no lock, and finds a page together with the changes that it lacks.
type node struct {
	directions
	deltas, pages [fanout]text.Atomic
	// uses has two bits for each cached page, which are set in turn.
	uses atomic.Uint64
}

// directions are what a search reads of a node.
type directions struct {
	count int
	// children is nil in a leaf.
	children []*node
	// items has for each child or page its bound as a string, and for a page its label. They end at ends.
	items string
	// prefix begins every bound but the last, and heads has the eight bytes that follow it, padded with zeros.
	prefixBytes uint8
	prefix      [maxPrefixBytes]byte
	heads       [fanout]uint64
	ends        [fanout]uint32
}

// slot is a page's place in a leaf.
type slot struct {
	leaf *node
	i    int
}

func (n *node) item(i int) text.Fields {
	start := uint32(0)
	if i > 0 {
		start = n.ends[i-1]
	}
	return text.Fields(n.items[start:n.ends[i]])
}

func upperOf(item text.Fields) string { return item.Text() }

func (s slot) read() (upper string, l label) {
	item := s.leaf.item(s.i)
	upper = item.Text()
	return upper, readLabel(item)
}

func (s slot) cell() *text.Atomic { return &s.leaf.deltas[s.i] }

func (s slot) delta() delta { return delta(s.cell().Load()) }

func headOf(s string) uint64 {
	if len(s) >= 8 {
		return text.Number(s)
	}
	var padded [8]byte
	copy(padded[:], s)
	return binary.BigEndian.Uint64(padded[:])
}

// search returns the first item whose bound is above a key. The last one's is.
func (n *node) search(key string) int {
	last := n.count - 1
	prefix := text.Of(n.prefix[:n.prefixBytes])
	start := key[:min(len(key), len(prefix))]
	if start != prefix {
		if start < prefix {
			return 0
		}
		return last
	}
	head := headOf(key[len(start):])
	// No load waits for another, and there is no branch to guess.
	var below uint64
	for _, other := range n.heads[:last] {
		_, borrow := bits.Sub64(other, head, 0)
		below += borrow
	}
	low := int(below)
	high := low
	for high < last && n.heads[high] == head {
		high++
	}
	for low < high {
		middle := (low + high) / 2
		if key < upperOf(n.item(middle)) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// find returns the page whose span holds a key.
func (n *node) find(key string) slot {
	for n.children != nil {
		n = n.children[n.search(key)]
	}
	return slot{n, n.search(key)}
}

// lowerOf returns the lower bound of the page whose span holds a key.
func (n *node) lowerOf(key string) (lower string) {
	for {
		i := n.search(key)
		if i > 0 {
			lower = upperOf(n.item(i - 1))
		}
		if n.children == nil {
			return lower
		}
		n = n.children[i]
	}
}

// each visits the pages from the one that holds a key on, until visit returns false.
func (n *node) each(key string, visit func(slot) bool) bool {
	more := true
	for i := n.search(key); more && i < n.count; i++ {
		if n.children == nil {
			more = visit(slot{n, i})
		} else {
			more = n.children[i].each(key, visit)
		}
	}
	return more
}

// member is an item on its way into a new node.
type member struct {
	item        text.Fields
	child       *node
	delta, page *text.Atomic // or nil
}

func (n *node) member(i int) member {
	if n.children != nil {
		return member{item: n.item(i), child: n.children[i]}
	}
	return member{item: n.item(i), delta: &n.deltas[i], page: &n.pages[i]}
}

func newNode(members []member) *node {
	n := new(node)
	n.count = len(members)
	bytes := 0
	for _, m := range members {
		bytes += len(m.item)
	}
	items := make([]byte, 0, bytes)
	for i, m := range members {
		items = append(items, m.item...)
		n.ends[i] = uint32(len(items))
		if m.child != nil {
			n.children = append(n.children, m.child)
		}
		if m.delta != nil {
			n.deltas[i].Share(m.delta)
		}
		if m.page != nil {
			n.pages[i].Share(m.page)
		}
	}
	n.items = text.Of(items)
	first := upperOf(n.item(0))
	shared := text.SharedPrefix(first, upperOf(n.item(max(n.count-2, 0))))
	n.prefixBytes = uint8(copy(n.prefix[:], first[:shared]))
	for i := range n.count - 1 {
		n.heads[i] = headOf(upperOf(n.item(i))[n.prefixBytes:])
	}
	return n
}

// gather shares out members evenly among as few nodes as will hold them, and appends those to the level above.
func gather(above, members []member) []member {
	for nodes := (len(members) + fanout - 1) / fanout; nodes > 0; nodes-- {
		count := len(members) / nodes
		n := newNode(members[:count])
		last := n.item(count - 1)
		label := last
		label.Text()
		above = append(above, member{item: last[:len(last)-len(label)], child: n})
		members = members[count:]
	}
	return above
}

func rootOver(members []member) *node {
	for len(members) > 1 || members[0].child == nil {
		members = gather(nil, members)
	}
	return members[0].child
}

// emptyIndex has one page, with no records and no address.
func emptyIndex() *node {
	return rootOver([]member{{item: text.Fields(new(label).appendTo(text.AppendString(nil, shelf.Top)))}})
}

// splice returns the root of an index that has some pages, whose spans ascend, in place of
// those whose upper bounds lie in these spans. It visits the pages that it leaves out.
func (n *node) splice(fresh []listing, dropped func(slot)) *node {
	return rootOver(n.appendSpliced(nil, fresh, dropped))
}

// appendSpliced appends what a node's members become. The first and last spans may reach into its neighbours.
func (n *node) appendSpliced(dst []member, fresh []listing, dropped func(slot)) []member {
	var loose []member
	for i := range n.count {
		upper := upperOf(n.item(i))
		begun := 0
		for begun < len(fresh) && fresh[begun].lower < upper {
			begun++
		}
		ended := begun
		if begun > 0 && fresh[begun-1].upper > upper {
			ended--
		}
		switch {
		case begun == 0:
			dst = append(gather(dst, loose), n.member(i))
			loose = loose[:0]
		case n.children != nil:
			loose = n.children[i].appendSpliced(loose, fresh[:begun], dropped)
		default:
			for _, l := range fresh[:ended] {
				dst = append(dst, member{item: l.item, page: l.cached})
			}
			if fresh[begun-1].upper < upper {
				dst = append(dst, n.member(i))
			} else {
				dropped(slot{n, i})
			}
		}
		fresh = fresh[ended:]
	}
	return gather(dst, loose)
}
