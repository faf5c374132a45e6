package sqlite

// slot names a value in a slab. Slot 0 is never used, and means none.
type slot uint32

const slotsPerChunk = 1024

// slab holds many small values in a few large allocations. Values never move,
// growing copies nothing, and the garbage collector has little to trace.
type slab[T any] struct {
	chunks []*[slotsPerChunk]T
	last   slot
	free   []slot
}

func (s *slab[T]) at(i slot) *T { return &s.chunks[i/slotsPerChunk][i%slotsPerChunk] }

func (s *slab[T]) add(value T) (i slot) {
	if n := len(s.free); n > 0 {
		i, s.free = s.free[n-1], s.free[:n-1]
	} else {
		s.last++
		if i = s.last; int(i/slotsPerChunk) == len(s.chunks) {
			s.chunks = append(s.chunks, new([slotsPerChunk]T))
		}
	}
	*s.at(i) = value
	return i
}

// remove zeroes a value, and lets its slot be used again.
func (s *slab[T]) remove(i slot) {
	var zero T
	*s.at(i) = zero
	s.free = append(s.free, i)
}

// clear removes every value. It keeps only as much memory as they needed.
func (s *slab[T]) clear() {
	used := min(int(s.last/slotsPerChunk)+1, len(s.chunks))
	clear(s.chunks[used:])
	*s = slab[T]{chunks: s.chunks[:used]}
}

// queue is a first-in, first-out queue that grows without copying.
type queue[T any] struct {
	cells       slab[queueCell[T]]
	first, last slot
}

type queueCell[T any] struct {
	value T
	next  slot
}

func (q *queue[T]) push(value T) {
	i := q.cells.add(queueCell[T]{value: value})
	if q.first == 0 {
		q.first = i
	} else {
		q.cells.at(q.last).next = i
	}
	q.last = i
}

// peek returns the oldest value, or nil.
func (q *queue[T]) peek() *T {
	if q.first == 0 {
		return nil
	}
	return &q.cells.at(q.first).value
}

func (q *queue[T]) pop() T {
	cell := *q.cells.at(q.first)
	q.cells.remove(q.first)
	q.first = cell.next
	return cell.value
}
