package bolt

// The children of an item are two lines of the processor's cache. The root is at
// heapRoot, so that they begin at a multiple of heapArity, and lie in one page.
const (
	heapArity = 8
	heapRoot  = heapArity - 1
)

type heapItem struct {
	due uint64
	id  timerID
}

// timerHeap is a min-heap that keeps each slot's position up to date.
type timerHeap struct {
	items paged[heapItem]
	slots *paged[timerSlot]
}

func newTimerHeap(slots *paged[timerSlot]) timerHeap {
	h := timerHeap{slots: slots}
	for range heapRoot {
		h.items.grow()
	}
	return h
}

func (h *timerHeap) push(item heapItem) { h.siftUp(h.items.grow(), item) }

// popDue removes the earliest item, if it is due by limit.
func (h *timerHeap) popDue(limit uint64) (timerID, bool) {
	if h.items.length == heapRoot || h.items.at(heapRoot).due > limit {
		return 0, false
	}
	id := h.items.at(heapRoot).id
	h.remove(heapRoot)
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
		first := (hole - heapRoot + 1) * heapArity
		if first >= h.items.length {
			return hole
		}
		children := h.items.pages[first/pageItems][first%pageItems:][:min(heapArity, h.items.length-first)]
		least, leastDue := 0, children[0].due
		for i, child := range children {
			if child.due < leastDue {
				least, leastDue = i, child.due
			}
		}
		if leastDue >= due {
			return hole
		}
		h.set(hole, children[least])
		hole = first + least
	}
}

// siftUp moves a hole up to where item belongs, and puts it there.
func (h *timerHeap) siftUp(hole int, item heapItem) {
	for hole > heapRoot {
		parent := hole/heapArity + heapRoot - 1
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
