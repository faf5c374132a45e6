package flow

// fifo is a queue, oldest first. It lets go of its memory whenever it has been emptied.
type fifo[T any] []T

func (q fifo[T]) empty() bool { return len(q) == 0 }

func (q fifo[T]) first() *T { return &q[0] }

func (q *fifo[T]) push(item T) { *q = append(*q, item) }

func (q *fifo[T]) pop() T {
	var none T
	item := (*q)[0]
	(*q)[0] = none
	*q = (*q)[1:]
	if len(*q) == 0 {
		*q = nil
	}
	return item
}
