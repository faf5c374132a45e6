package live

import (
	"slices"

	"ledgerline/internal/variant/isam/warm"
)

// queue is numbers in ascending order, of which most come and go near its ends. Its zero value is empty.
type queue struct {
	// room has the numbers after so many free places, so that neither end has to move all the others.
	room []uint64
	free int
}

func (q queue) all() []uint64 { return q.room[q.free:] }

func (q queue) warmEnds() {
	numbers := q.all()
	if len(numbers) > 0 {
		warm.Object(&numbers[0])
		warm.Object(&numbers[len(numbers)-1])
	}
}

// search returns where a number is or belongs. The ends are tried first, since only they have been warmed.
func (q queue) search(number uint64) int {
	numbers := q.all()
	switch {
	case len(numbers) == 0 || number > numbers[len(numbers)-1]:
		return len(numbers)
	case number <= numbers[0]:
		return 0
	}
	at, _ := slices.BinarySearch(numbers, number)
	return at
}

func (q *queue) add(number uint64) {
	numbers := q.all()
	at := q.search(number)
	if q.free > 0 && at < len(numbers)/2 {
		q.free--
		copy(q.all(), numbers[:at])
		q.all()[at] = number
		return
	}
	// Each number that this moves has been paid for by a removal.
	if len(q.room) == cap(q.room) && q.free >= len(numbers) {
		q.room = append(q.room[:0], numbers...)
		q.free = 0
	}
	q.room = slices.Insert(q.room, q.free+at, number)
}

// remove takes a number that is present.
func (q *queue) remove(number uint64) {
	numbers := q.all()
	at := q.search(number)
	if at < len(numbers)/2 {
		copy(numbers[1:], numbers[:at])
		q.free++
	} else {
		q.room = slices.Delete(q.room, q.free+at, q.free+at+1)
	}
	// No quota counts the room that a session once needed.
	const keptRoom = 32
	if cap(q.room) > max(keptRoom, 8*len(numbers)) {
		*q = queue{room: slices.Clone(q.all())}
	}
}
