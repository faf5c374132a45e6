package bolt

// heapArity puts the children of an item in about one line of the processor's cache.
const heapArity = 4

type heapItem struct {
	due uint64
	id  timerID
}

// timerHeap is a min-heap that keeps each slot's position up to date.
type timerHeap struct {
	items paged[heapItem]
	slots *paged[timerSlot]
}

func (h *timerHeap) push(item heapItem) { h.siftUp(h.items.grow(), item) }

// popDue removes the earliest item, if it is due by limit.
func (h *timerHeap) popDue(limit uint64) (timerID, bool) {
	if h.items.length == 0 || h.items.at(0).due > limit {
		return 0, false
	}
	id := h.items.at(0).id
	h.remove(0)
	return id, true
}

func (h *timerHeap) remove(i int) {
	h.items.length--
	if last := *h.items.at(h.items.length); i < h.items.length {
		h.siftUp(h.siftDown(i, last.due), last)
	}
}

// siftDown moves a hole down past all items before due, and returns where it ends.
func (h *timerHeap) siftDown(hole int, due uint64) int {
	for {
		least, leastDue := hole, due
		first := hole*heapArity + 1
		for child := first; child < min(first+heapArity, h.items.length); child++ {
			if childDue := h.items.at(child).due; childDue < leastDue {
				least, leastDue = child, childDue
			}
		}
		if least == hole {
			return hole
		}
		h.set(hole, *h.items.at(least))
		hole = least
	}
}

// siftUp moves a hole up to where item belongs, and puts it there.
func (h *timerHeap) siftUp(hole int, item heapItem) {
	for hole > 0 {
		parent := (hole - 1) / heapArity
		if h.items.at(parent).due <= item.due {
			break
		}
		h.set(hole, *h.items.at(parent))
		hole = parent
	}
	h.set(hole, item)
}

func (h *timerHeap) set(i int, item heapItem) {
	*h.items.at(i) = item
	h.slots.at(int(item.id)).position = uint32(i)
}

const pageItems = 4096

// paged is an array that grows without copying, and so without a pause.
type paged[T any] struct {
	pages  []*[pageItems]T
	length int
}

func (p *paged[T]) at(i int) *T { return &p.pages[uint(i)/pageItems][uint(i)%pageItems] }

// grow adds an item, of any value, and returns its index.
func (p *paged[T]) grow() int {
	if p.length == len(p.pages)*pageItems {
		p.pages = append(p.pages, new([pageItems]T))
	}
	p.length++
	return p.length - 1
}
