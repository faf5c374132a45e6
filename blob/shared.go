package blob

import (
	"context"
	"sync"
)

// askingAtOnce is how many askings of one question may be under way. A caller beyond them waits, and shares the next.
const askingAtOnce = 2

// question is something that every save must ask, which many saves at once can ask together.
// An answer is always from an asking that began after the call, so it is as fresh as the caller's own would be.
type question[T any] struct {
	mu     sync.Mutex
	asking int
	next   *answer[T]
}

type answer[T any] struct {
	value T
	err   error
	given chan struct{}
}

// ask may use another caller's function, which must end by itself.
func (q *question[T]) ask(ctx context.Context, put func(context.Context) (T, error)) (none T, err error) {
	q.mu.Lock()
	a := q.next
	if a == nil {
		a = &answer[T]{given: make(chan struct{})}
		q.next = a
	}
	if q.asking < askingAtOnce {
		q.asking++
		q.next = nil
		go q.serve(context.WithoutCancel(ctx), a, put)
	}
	q.mu.Unlock()
	select {
	case <-a.given:
		return a.value, a.err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func (q *question[T]) serve(ctx context.Context, a *answer[T], put func(context.Context) (T, error)) {
	for a != nil {
		a.value, a.err = put(ctx)
		close(a.given)
		q.mu.Lock()
		a, q.next = q.next, nil
		if a == nil {
			q.asking--
		}
		q.mu.Unlock()
	}
}

// cellQuestions are those that a save asks of its file's cell.
type cellQuestions struct {
	assignment question[assignment]
	present    question[trace]
}

func (s *Store) questionsFor(cell int) *cellQuestions {
	found, known := s.questions.Load(cell)
	if !known {
		found, _ = s.questions.LoadOrStore(cell, new(cellQuestions))
	}
	return found.(*cellQuestions)
}
