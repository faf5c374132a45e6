package sqlite

import (
	"math"
	"math/bits"
)

const (
	mapPartBits    = 6
	fewestMapCells = 8
)

// numberMap maps numbers other than 0 to values; a number that it lacks has the
// zero value. Unlike a built-in map it can say where a number's cell lies, so
// that the cell can be expected. Its parts grow one at a time, to keep pauses short.
type numberMap[V any] struct {
	parts [1 << mapPartBits]mapPart[V]
	count int
}

// mapPart is open-addressed, and at most five eighths full.
type mapPart[V any] struct {
	cells []mapCell[V] // their number is a power of two
	count int
}

type mapCell[V any] struct {
	number uint64
	value  V
}

func scatter(number uint64) uint64 {
	high, low := bits.Mul64(number, 0x9e3779b97f4a7c15)
	return (high ^ low) * 0xd6e8feb86659fd93
}

// reserve must come first. It makes room for about n numbers.
func (m *numberMap[V]) reserve(n int) {
	for i := range m.parts {
		m.parts[i].cells = make([]mapCell[V], max(powerOfTwoBelow(4*n/len(m.parts)), fewestMapCells))
		clear(m.parts[i].cells) // a fresh page that is read before it is written faults twice
	}
}

func (m *numberMap[V]) partOf(number uint64) *mapPart[V] {
	return &m.parts[scatter(number)>>(64-mapPartBits)]
}

func (p *mapPart[V]) home(number uint64) int { return int(scatter(number)>>24) & (len(p.cells) - 1) }

// find returns the cell that has a number, or else the empty one where it belongs.
func (p *mapPart[V]) find(number uint64) int {
	i := p.home(number)
	for p.cells[i].number != number && p.cells[i].number != 0 {
		i = (i + 1) & (len(p.cells) - 1)
	}
	return i
}

func (m *numberMap[V]) expect(number uint64) {
	p := m.partOf(number)
	expect(&p.cells[p.home(number)])
}

func (m *numberMap[V]) get(number uint64) V {
	p := m.partOf(number)
	return p.cells[p.find(number)].value
}

// at adds a number if it is new, and returns its value's place until the next change.
func (m *numberMap[V]) at(number uint64) *V {
	p := m.partOf(number)
	if 8*(p.count+1) > 5*len(p.cells) {
		p.grow()
	}
	cell := &p.cells[p.find(number)]
	if cell.number == 0 {
		cell.number = number
		p.count++
		m.count++
	}
	return &cell.value
}

// lowest returns the lowest number, or the greatest there can be if there is none.
func (m *numberMap[V]) lowest() uint64 {
	lowest := uint64(math.MaxUint64)
	for i := range m.parts {
		for _, cell := range m.parts[i].cells {
			if cell.number != 0 {
				lowest = min(lowest, cell.number)
			}
		}
	}
	return lowest
}

func (p *mapPart[V]) grow() {
	old := p.cells
	p.cells = make([]mapCell[V], 2*len(old))
	for _, cell := range old {
		if cell.number != 0 {
			p.cells[p.find(cell.number)] = cell
		}
	}
}

// delete removes a number that is present, and closes the gap so that no search
// stops short.
func (m *numberMap[V]) delete(number uint64) {
	p := m.partOf(number)
	gap, mask := p.find(number), len(p.cells)-1
	for i := (gap + 1) & mask; p.cells[i].number != 0; i = (i + 1) & mask {
		if (i-p.home(p.cells[i].number))&mask >= (i-gap)&mask {
			p.cells[gap], gap = p.cells[i], i
		}
	}
	p.cells[gap] = mapCell[V]{}
	p.count--
	m.count--
}
