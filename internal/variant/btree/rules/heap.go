package rules

import (
	"math"
	"slices"

	"ledgerline/internal/core/variant"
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

func (a *agenda) bin(position int) *heap { return a.bins[a.order.timers[position].Deadline] }

// dropIfEmpty is given a position in order.
func (a *agenda) dropIfEmpty(position int) {
	if a.bin(position).len() == 0 {
		delete(a.bins, a.order.timers[position].Deadline)
		a.order.remove(position)
	}
}

// takeDue moves the earliest timers to due, until that is full or no more are due at a lease time.
func (a *agenda) takeDue(due []variant.Timer, leaseTime uint64) []variant.Timer {
	if a.freshDue <= leaseTime {
		a.binFresh()
	}
	for len(due) < cap(due) && a.order.hasDue(leaseTime/binMillis) && a.bin(0).hasDue(leaseTime) {
		for first := a.bin(0); len(due) < cap(due) && first.hasDue(leaseTime); a.count-- {
			due = append(due, first.timers[0])
			first.remove(0)
		}
		a.dropIfEmpty(0)
	}
	return due
}

// takeEarly moves some timers of the earliest bin to an empty slice, without putting that bin in order. The agenda is not empty.
func (a *agenda) takeEarly(early []variant.Timer) []variant.Timer {
	a.binFresh()
	a.order.settle()
	first := a.bin(0)
	for ; len(early) < cap(early) && first.len() > 0; a.count-- {
		early = append(early, first.timers[first.len()-1])
		first.cutLast()
	}
	a.dropIfEmpty(0)
	return early
}

// sweep comes to another timer each time, and removes it unless it is wanted. The agenda is not empty.
func (a *agenda) sweep(isWanted func(variant.Timer) bool) {
	if a.order.len() == 0 {
		a.binFresh()
	}
	// It goes backwards through a bin, so that one which keeps growing does not hold it.
	if a.swept == 0 || a.sweptBin >= a.order.len() {
		a.sweptBin = (a.sweptBin + 1) % a.order.len()
		a.swept = math.MaxInt
	}
	bin := a.bin(a.sweptBin)
	a.swept = min(a.swept, bin.len()) - 1
	if !isWanted(bin.timers[a.swept]) {
		bin.remove(a.swept)
		bin.trim()
		a.count--
		a.dropIfEmpty(a.sweptBin)
	}
}

// A heap has the earliest deadline first, once it is settled. Until then a timer is only appended, which waits for no memory.
type heap struct {
	timers []variant.Timer
	// settled counts those at the front that are in order.
	settled int
}

const heapArity = 4

func (h *heap) len() int { return len(h.timers) }

func (h *heap) push(timer variant.Timer) { h.timers = append(h.timers, timer) }

func (h *heap) settle() {
	for ; h.settled < h.len(); h.settled++ {
		timer := h.timers[h.settled]
		h.timers[h.rise(h.settled, timer.Deadline)] = timer
	}
}

// hasDue settles the heap.
func (h *heap) hasDue(leaseTime uint64) bool {
	h.settle()
	return h.len() > 0 && h.timers[0].Deadline <= leaseTime
}

func (h *heap) cutLast() {
	h.timers = h.timers[:h.len()-1]
	h.settled = min(h.settled, h.len())
}

func (h *heap) remove(i int) {
	last := h.len() - 1
	moved := h.timers[last]
	h.cutLast()
	if i < h.settled {
		i = h.rise(h.sink(i, moved.Deadline), moved.Deadline)
	}
	if i < last {
		h.timers[i] = moved
	}
}

// trim gives back memory, since a sweep may leave one timer in each of many bins.
func (h *heap) trim() {
	if h.len() < cap(h.timers)/4 {
		h.timers = slices.Clone(h.timers)
	}
}

// rise moves a vacant position up as far as a deadline belongs, and returns it.
func (h *heap) rise(i int, deadline uint64) int {
	for i > 0 && h.timers[(i-1)/heapArity].Deadline > deadline {
		parent := (i - 1) / heapArity
		h.timers[i] = h.timers[parent]
		i = parent
	}
	return i
}

// sink is rise, but down. It finds the earliest child without a branch, which the processor would often guess wrong.
func (h *heap) sink(i int, deadline uint64) int {
	for first := heapArity*i + 1; first < h.settled; first = heapArity*i + 1 {
		earliest := uint64(math.MaxUint64)
		for child, timer := range h.timers[first:min(first+heapArity, h.settled)] {
			earliest = min(earliest, min(timer.Deadline, math.MaxUint64/heapArity)*heapArity+uint64(child))
		}
		child := first + int(earliest%heapArity)
		if h.timers[child].Deadline >= deadline {
			break
		}
		h.timers[i] = h.timers[child]
		i = child
	}
	return i
}
