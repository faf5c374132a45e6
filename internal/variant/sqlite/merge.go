package sqlite

import (
	"bytes"

	"ledgerline/internal/core/record"
)

// cursor gives changes in ascending order. A change is valid until the next.
type cursor interface {
	next(*record.Change) (ok bool, err error)
}

// batchCursor gives what remains of a sorted batch.
type batchCursor struct{ rest record.Batch }

func (b *batchCursor) next(c *record.Change) (ok bool, err error) {
	*c, b.rest, ok = b.rest.Next()
	return ok, nil
}

// merger is a cursor over several sources, which are added newest first. Of
// several changes to one key it gives only the newest.
type merger struct {
	sources []source
	// order lists the sources that are not exhausted, by key and then by age.
	// One source usually supplies many keys in a row, which makes a sorted list
	// cheaper than a heap.
	order   []int
	started bool
	// cached lets the merger read runs through the block cache.
	cached bool

	// The cursors themselves are kept from one merge to the next.
	batches reusable[batchCursor]
	runs    reusable[runCursor]
}

type source struct {
	cursor
	head record.Change
}

// reusable hands out the same values again after each reset.
type reusable[T any] struct {
	values []*T
	used   int
}

func (r *reusable[T]) take() *T {
	if r.used == len(r.values) {
		r.values = append(r.values, new(T))
	}
	r.used++
	return r.values[r.used-1]
}

func (m *merger) reset() {
	for _, b := range m.batches.values[:m.batches.used] {
		b.rest = nil
	}
	clear(m.sources)
	m.sources, m.order, m.started = m.sources[:0], m.order[:0], false
	m.batches.used, m.runs.used = 0, 0
}

func (m *merger) addBatch(b record.Batch) {
	if len(b) > 0 {
		c := m.batches.take()
		c.rest = b
		m.sources = append(m.sources, source{cursor: c})
	}
}

func (m *merger) addRun(r *run, start []byte) {
	c := m.runs.take()
	c.seek(r, start, m.cached)
	m.sources = append(m.sources, source{cursor: c})
}

// next returns the next change, or nil at the end.
func (m *merger) next() (*record.Change, error) {
	step := m.skipKey
	if !m.started {
		step, m.started = m.start, true
	}
	if err := step(); err != nil || len(m.order) == 0 {
		return nil, err
	}
	return m.head(0), nil
}

func (m *merger) head(rank int) *record.Change { return &m.sources[m.order[rank]].head }

func (m *merger) start() error {
	for i := range m.sources {
		m.order = append(m.order, i)
	}
	for rank := len(m.order) - 1; rank >= 0; rank-- {
		if err := m.advance(rank); err != nil {
			return err
		}
	}
	return nil
}

// skipKey moves every source past the key that was last given.
func (m *merger) skipKey() error {
	for len(m.order) > 1 && bytes.Equal(m.head(1).Key, m.head(0).Key) {
		if err := m.advance(1); err != nil {
			return err
		}
	}
	return m.advance(0)
}

// advance steps one source, and moves it down to its place among those after it.
func (m *merger) advance(rank int) error {
	i := m.order[rank]
	s := &m.sources[i]
	if ok, err := s.next(&s.head); !ok {
		m.order = append(m.order[:rank], m.order[rank+1:]...)
		return err
	}
	for ; rank+1 < len(m.order); rank++ {
		j := m.order[rank+1]
		if order := bytes.Compare(s.head.Key, m.sources[j].head.Key); order < 0 || order == 0 && i < j {
			break
		}
		m.order[rank] = j
	}
	m.order[rank] = i
	return nil
}
