package badger

const queueBlockItems = 512

// queue is first in, first out. It grows by blocks, so that it never stops to
// copy itself. The zero value is empty.
type queue[T any] struct {
	first, last *queueBlock[T]
	taken, put  int // the items taken from first, and put in last
}

type queueBlock[T any] struct {
	next  *queueBlock[T]
	items [queueBlockItems]T
}

func (q *queue[T]) push(item T) {
	if q.last == nil {
		q.last = new(queueBlock[T])
		q.first = q.last
	}
	q.last.items[q.put] = item
	if q.put++; q.put == queueBlockItems {
		q.last.next = new(queueBlock[T])
		q.last, q.put = q.last.next, 0
	}
}

// front returns the oldest item, or nil.
func (q *queue[T]) front() *T {
	if q.first == q.last && q.taken == q.put {
		return nil
	}
	return &q.first.items[q.taken]
}

// pop drops the oldest item.
func (q *queue[T]) pop() {
	if q.taken++; q.taken == queueBlockItems {
		q.first, q.taken = q.first.next, 0
	}
}

// next returns some of the oldest items, at most limit.
func (q *queue[T]) next(limit int) []T {
	if q.first == nil {
		return nil
	}
	end := queueBlockItems
	if q.first == q.last {
		end = q.put
	}
	return q.first.items[q.taken:min(end, q.taken+limit)]
}
