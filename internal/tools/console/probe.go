package console

import (
	"sync"
	"time"
)

const (
	// A probe rests for leastRest after a reading, or for restPerRead times the reads that it took.
	// So it costs a cell ten reads a second at most, however many volumes there are.
	leastRest   = 10 * time.Second
	restPerRead = 100 * time.Millisecond
)

// reading is what a probe last read.
type reading[T any] struct {
	// Value is nil until a reading has succeeded. That one began at At.
	Value *T        `json:"value,omitempty"`
	At    time.Time `json:"at,omitzero"`
	// IsOld says that a later reading has failed or is overdue.
	IsOld bool `json:"is_old,omitempty"`
	// Error says why the last one failed.
	Error string `json:"error,omitempty"`
}

// probe reads something in the background, one reading at a time, so that one which hangs holds nothing else up.
type probe[T any] struct {
	mu        sync.Mutex
	last      reading[T]
	isReading bool
	// The next reading may begin at dueAt, and should have ended by overdueAt.
	dueAt, overdueAt time.Time
}

// refresh begins a reading if one is due. That tells how many reads it cost, even if it fails.
func (p *probe[T]) refresh(now time.Time, read func() (value T, reads int, err error)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isReading || now.Before(p.dueAt) {
		return
	}
	p.isReading = true
	go func() {
		began := time.Now()
		value, reads, err := read()
		took := time.Since(began)

		p.mu.Lock()
		defer p.mu.Unlock()
		p.isReading = false
		p.dueAt = now.Add(took + max(leastRest, time.Duration(reads)*restPerRead))
		if err != nil {
			p.last.Error = err.Error()
			return
		}
		p.last = reading[T]{Value: &value, At: now}
		p.overdueAt = p.dueAt.Add(2*took + freshFor)
	}()
}

// refuse says why nothing will be read.
func (p *probe[T]) refuse(why string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last.Error = why
}

func (p *probe[T]) at(now time.Time) reading[T] {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := p.last
	r.IsOld = r.Value != nil && (r.Error != "" || now.After(p.overdueAt))
	return r
}
