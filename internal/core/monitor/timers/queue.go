package timers

import (
	"container/heap"
	"slices"
)

// queue holds the timers that two seats have reported. It orders their deadlines, of which there
// are at most a thousand a second, and sorts the timers of one only as it gives them out.
type queue struct {
	groups     byDeadline
	byDeadline map[uint64]*group
}

// group is never empty.
type group struct {
	deadline uint64
	ids      []uint64
}

func (q *queue) push(t timer) {
	g := q.byDeadline[t.deadline]
	if g == nil {
		g = &group{deadline: t.deadline}
		q.byDeadline[t.deadline] = g
		heap.Push(&q.groups, g)
	}
	g.ids = append(g.ids, t.id)
}

func (q *queue) empty() bool { return len(q.groups) == 0 }

func (q *queue) earliest() uint64 { return q.groups[0].deadline }

// pop removes at most limit timers of the earliest deadline, and returns their numbers, ascending.
func (q *queue) pop(limit int) (deadline uint64, ids []uint64) {
	g := q.groups[0]
	ids = g.ids[:min(limit, len(g.ids))]
	g.ids = g.ids[len(ids):]
	if len(g.ids) == 0 {
		delete(q.byDeadline, g.deadline)
		heap.Pop(&q.groups)
	}
	slices.Sort(ids)
	return g.deadline, ids
}

// byDeadline is a heap.
type byDeadline []*group

func (h byDeadline) Len() int           { return len(h) }
func (h byDeadline) Less(i, j int) bool { return h[i].deadline < h[j].deadline }
func (h byDeadline) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byDeadline) Push(x any)        { *h = append(*h, x.(*group)) }

// Pop returns nothing, since pop has read the top already.
func (h *byDeadline) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}
