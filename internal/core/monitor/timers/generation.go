package timers

import "ledgerline/internal/core/wire"

// tableCount keeps each table small, since the leader stands still while one grows.
const tableCount = 256

// generation holds who has reported each timer. A timer that nobody mentions
// for two generations was renewed in time, and is forgotten.
type generation struct {
	tables [tableCount]table
	lone   [wire.SeatCount]int
	// latest is the latest deadline that it has held. New timers are past the old generation's, and need no look there.
	latest uint64
}

func newGeneration() *generation {
	g := new(generation)
	for i := range g.tables {
		g.tables[i] = newTable()
	}
	return g
}

func (g *generation) find(k key) (*table, int) {
	t := &g.tables[k.hash%tableCount]
	return t, t.find(k)
}

func (g *generation) get(k key) seats {
	t, i := g.find(k)
	return t.slots[i].by
}

func (g *generation) put(k key, by seats) {
	t, i := g.find(k)
	before := t.slots[i].by
	g.countLone(before, -1)
	g.countLone(by, 1)
	if before != 0 {
		t.slots[i].by = by
		return
	}
	t.insert(i, k, by)
	g.latest = max(g.latest, k.deadline)
}

func (g *generation) take(k key) seats {
	if k.deadline > g.latest {
		return 0
	}
	t, i := g.find(k)
	by := t.slots[i].by
	if by != 0 {
		t.remove(i)
		g.countLone(by, -1)
	}
	return by
}

func (g *generation) countLone(by seats, change int) {
	if by.count() == 1 {
		g.lone[by.first()] += change
	}
}

func (g *generation) size() (timers int) {
	for _, t := range g.tables {
		timers += t.used
	}
	return timers
}

// empty forgets all, and keeps room for about so many timers.
func (g *generation) empty(expected int) {
	*g = generation{tables: g.tables}
	for i := range g.tables {
		g.tables[i] = g.tables[i].emptied(expected / tableCount)
	}
}
