package rules

import (
	"math"
	"slices"

	"ledgerline/internal/variant"
)

// binMillis is the span of the deadlines in one bin.
const binMillis = 32

// An agenda has timers by their deadlines, as a heap of bins, of which each is a heap too. Taking the earliest
// from one heap of millions would wait for memory at every level, and growing it would stop the serial stage.
type agenda struct {
	// order has the number of each bin as a deadline. No bin is empty.
	order heap
	bins  map[uint64]*heap
	// fresh has timers that are in no bin yet, of which none is due before freshDue. Bins
	// are cold by the next round, so it pays to bring many timers to each at once.
	fresh    []variant.Timer
	freshDue uint64
	count    int
	// The sweep has come to this position in order, and this one in that bin.
	sweptBin, swept int
}

func (a *agenda) push(timer variant.Timer) {
	const maxFresh = 2048
	if len(a.fresh) == 0 || timer.Deadline < a.freshDue {
		a.freshDue = timer.Deadline
	}
	a.fresh = append(a.fresh, timer)
	a.count++
	if len(a.fresh) == maxFresh {
		a.binFresh()
	}
}

func (a *agenda) binFresh() {
	for _, timer := range a.fresh {
		number := timer.Deadline / binMillis
		bin := a.bins[number]
		if bin == nil {
			bin = new(heap)
			a.bins[number] = bin
			a.order.push(variant.Timer{Deadline: number})
		}
		bin.push(timer)
	}
	a.fresh = a.fresh[:0]
}

func (a *agenda) bin(position int) *heap { return a.bins[a.order.deadlines[position]] }

// dropIfEmpty is given a position in order.
func (a *agenda) dropIfEmpty(position int) {
	if a.bin(position).len() == 0 {
		delete(a.bins, a.order.deadlines[position])
		a.order.remove(position)
	}
}

// takeDue moves the earliest timers to due, until that is full or no more are due at a lease time.
func (a *agenda) takeDue(due []variant.Timer, leaseTime uint64) []variant.Timer {
	if a.freshDue <= leaseTime {
		a.binFresh()
	}
	for len(due) < cap(due) && a.order.len() > 0 && a.bin(0).hasDue(leaseTime) {
		for first := a.bin(0); len(due) < cap(due) && first.hasDue(leaseTime); a.count-- {
			due = append(due, first.at(0))
			first.remove(0)
		}
		a.dropIfEmpty(0)
	}
	return due
}

// sweep comes to another timer each time, and removes it unless it is wanted. The agenda is not empty.
func (a *agenda) sweep(isWanted func(variant.Timer) bool) {
	a.binFresh()
	// It goes backwards through a bin, so that one which keeps growing does not hold it.
	if a.swept == 0 || a.sweptBin >= a.order.len() {
		a.sweptBin = (a.sweptBin + 1) % a.order.len()
		a.swept = math.MaxInt
	}
	bin := a.bin(a.sweptBin)
	a.swept = min(a.swept, bin.len()) - 1
	if !isWanted(bin.at(a.swept)) {
		bin.remove(a.swept)
		a.count--
		a.dropIfEmpty(a.sweptBin)
	}
}

// A heap has the earliest deadline first. Each timer has eight children, whose deadlines take one cache line or two.
type heap struct{ deadlines, ids []uint64 }

const heapArity = 8

func (h *heap) len() int { return len(h.ids) }

func (h *heap) at(i int) variant.Timer { return variant.Timer{ID: h.ids[i], Deadline: h.deadlines[i]} }

func (h *heap) set(i int, timer variant.Timer) {
	h.ids[i] = timer.ID
	h.deadlines[i] = timer.Deadline
}

func (h *heap) hasDue(leaseTime uint64) bool { return h.len() > 0 && h.deadlines[0] <= leaseTime }

func (h *heap) push(timer variant.Timer) {
	h.ids = append(h.ids, 0)
	h.deadlines = append(h.deadlines, 0)
	h.set(h.rise(h.len()-1, timer.Deadline), timer)
}

func (h *heap) remove(i int) {
	last := h.len() - 1
	moved := h.at(last)
	h.ids = h.ids[:last]
	h.deadlines = h.deadlines[:last]
	if i < last {
		h.set(h.rise(h.sink(i, moved.Deadline), moved.Deadline), moved)
	}
	// A sweep may leave one timer in each of many bins.
	if last > 0 && last < cap(h.ids)/4 {
		h.ids = slices.Clone(h.ids)
		h.deadlines = slices.Clone(h.deadlines)
	}
}

// rise moves a vacant position up as far as a deadline belongs, and returns it.
func (h *heap) rise(i int, deadline uint64) int {
	for i > 0 && h.deadlines[(i-1)/heapArity] > deadline {
		parent := (i - 1) / heapArity
		h.set(i, h.at(parent))
		i = parent
	}
	return i
}

// sink is rise, but down. It finds the earliest child without a branch, which the processor would often guess wrong.
func (h *heap) sink(i int, deadline uint64) int {
	for first := heapArity*i + 1; first < h.len(); first = heapArity*i + 1 {
		earliest := uint64(math.MaxUint64)
		for child, due := range h.deadlines[first:min(first+heapArity, h.len())] {
			earliest = min(earliest, min(due, math.MaxUint64/heapArity)*heapArity+uint64(child))
		}
		child := first + int(earliest%heapArity)
		if h.deadlines[child] >= deadline {
			break
		}
		h.set(i, h.at(child))
		i = child
	}
	return i
}
