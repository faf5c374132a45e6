package gateway

import (
	"container/heap"

	"ledgerline/meta"
)

// line orders the users that wait for what they share, so that each gets the same in price. A cheap call
// therefore goes before the costly ones of a hundred others. This is self-clocked fair queueing.
type line struct {
	// front is the furthest place that has been served. A user joins there, so that being away earns nothing.
	front float64
	// turns is empty between two flushes.
	turns turns
}

// join is for a user that has a call waiting.
func (l *line) join(p *pace) { heap.Push(&l.turns, p) }

// take returns the user whose turn it is, or nil.
func (l *line) take() *pace {
	if len(l.turns) == 0 {
		return nil
	}
	return heap.Pop(&l.turns).(*pace)
}

// serve is for a user that has just been taken. One whose own allowance
// has kept it back may make up for the costly call that went ahead of it, and no more.
func (l *line) serve(p *pace, price float64) {
	l.front = max(l.front, p.place+price)
	p.place = max(p.place+price, l.front-float64(meta.HeavyWeight))
}

// turns implements heap.Interface.
type turns []*pace

func (t turns) due(i int) float64  { return t[i].place + t[i].next().peek().price() }
func (t turns) Len() int           { return len(t) }
func (t turns) Less(i, j int) bool { return t.due(i) < t.due(j) }
func (t turns) Swap(i, j int)      { t[i], t[j] = t[j], t[i] }
func (t *turns) Push(p any)        { *t = append(*t, p.(*pace)) }

func (t *turns) Pop() any {
	last := (*t)[len(*t)-1]
	*t = (*t)[:len(*t)-1]
	return last
}
