package shelf

// maxUnsorted is how many slots of a leaf may be out of order.
const maxUnsorted = 16

func (n *node) slots() (sorted, count int) {
	shape := n.shape.Load()
	return int(shape >> 8), int(shape & 0xff)
}

// find returns the slot of a leaf that has a key, or had it.
func (n *node) find(p *probe) (int, bool) {
	sorted, count := n.slots()
	for i := sorted; i < count; i++ {
		if n.heads[i] == p.head && n.key(i) == p.key {
			return i, true
		}
	}
	return n.search(0, sorted, p)
}

func (n *node) entry(i int) (Entry, bool) {
	offset := n.offsets[i].Load()
	if offset&vacated != 0 {
		return Entry{}, false
	}
	return readCell(n.data[offset:]), true
}

// ascending returns the slots that have entries, in the order of their keys.
func (n *node) ascending(room *[nodeSlots]uint8) []uint8 {
	sorted, count := n.slots()
	order := room[:0]
	for i := range count {
		if n.offsets[i].Load()&vacated != 0 {
			continue
		}
		position := len(order)
		order = order[:position+1]
		for i >= sorted && position > 0 && n.precedes(i, int(order[position-1])) {
			order[position] = order[position-1]
			position--
		}
		order[position] = uint8(i)
	}
	return order
}

func (n *node) precedes(i, j int) bool {
	return n.heads[i].below(n.heads[j]) || n.heads[i] == n.heads[j] && n.key(i) < n.key(j)
}

// takes reports whether a leaf has room for a cell, which may be for a slot that it has.
func (n *node) takes(c *Entry, hasSlot bool) bool {
	sorted, count := n.slots()
	return len(n.data)-int(n.usedBytes) >= c.size() && (hasSlot || count < nodeSlots && count-sorted < maxUnsorted)
}

func (n *node) write(c *Entry) (offset uint32) {
	offset = uint32(n.usedBytes)
	n.usedBytes = int32(len(c.appendTo(n.data[:offset])))
	return offset
}

// add gives a cell a new slot.
func (n *node) add(c *Entry, p *probe) {
	sorted, count := n.slots()
	if sorted == count && (count == 0 || n.compare(count-1, p) < 0) {
		sorted++
	}
	n.heads[count] = p.head
	n.offsets[count].Store(n.write(c))
	n.filled++
	n.shape.Store(uint32(sorted<<8 | (count + 1)))
}

// revise gives a slot a new cell.
func (n *node) revise(i int, c *Entry) {
	_, had := n.entry(i)
	if !had {
		n.filled++
	}
	n.offsets[i].Store(n.write(c))
}

func (n *node) vacate(i int) {
	n.offsets[i].Store(n.offsets[i].Load() | vacated)
	n.filled--
}

// part is some slots of a leaf, ascending.
type part struct {
	leaf  *node
	slots []uint8
}

func (p part) bytes() (total int) {
	for _, i := range p.slots {
		entry, _ := p.leaf.entry(int(i))
		total += entry.size()
	}
	return total
}

// newLeaf copies entries into a new leaf, whose data has so many bytes.
func newLeaf(dataBytes int, parts ...part) *node {
	n := new(node)
	data := append([]byte(nil), make([]byte, dataBytes)...)[:0] // which takes whatever the allocator rounds it up to
	for _, p := range parts {
		for _, i := range p.slots {
			entry, _ := p.leaf.entry(int(i))
			offset := uint32(len(data))
			data = entry.appendTo(data)
			n.heads[n.filled] = p.leaf.heads[i]
			n.offsets[n.filled].Store(offset)
			n.filled++
		}
	}
	n.data = data[:cap(data)]
	n.usedBytes = int32(len(data))
	n.shape.Store(uint32(n.filled<<8 | n.filled))
	return n
}
