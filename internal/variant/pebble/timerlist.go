package pebble

import (
	"time"

	"ledgerline/internal/variant"
)

const (
	timerChunk = 4096
	// timersAhead is how far a walk along a list reads ahead (see warm.go).
	timersAhead = 6
)

// timerRef names a timer, or a list by its head.
type timerRef uint32

type timer struct {
	variant.Timer
	repeatAt   time.Duration
	prev, next timerRef
	ahead      timerRef // a hint: what was pushed on its list timersAhead later
	hasFired   bool
	decided    bool // its session or lease is gone, and it ends when it fires
}

// timerLists keeps timers in circular lists. They live in chunks and link by
// number, so growth copies nothing and the collector has no pointers to follow.
type timerLists struct {
	chunks []*[timerChunk]timer
	used   timerRef
	vacant timerRef // a chain through next; 0, which is a list's head, ends it
	trails []trail  // by list
}

// trail is a ring of the last timers that were pushed on a list.
type trail struct {
	timers [timersAhead]timerRef
	oldest uint32
}

// init makes the empty lists 0 to count-1.
func (l *timerLists) init(count timerRef) {
	l.trails = make([]trail, count)
	for range count {
		head := l.allocate()
		*l.at(head) = timer{prev: head, next: head}
	}
}

func (l *timerLists) at(r timerRef) *timer { return &l.chunks[r/timerChunk][r%timerChunk] }

func (l *timerLists) allocate() timerRef {
	if r := l.vacant; r != 0 {
		l.vacant = l.at(r).next
		return r
	}
	if l.used%timerChunk == 0 {
		l.chunks = append(l.chunks, new([timerChunk]timer))
	}
	l.used++
	return l.used - 1
}

func (l *timerLists) free(r timerRef) { l.at(r).next, l.vacant = l.vacant, r }

func (l *timerLists) first(list timerRef) (timerRef, bool) {
	r := l.at(list).next
	hint(l.at(l.at(r).ahead))
	return r, r != list
}

func (l *timerLists) join(a, b timerRef) { l.at(a).next, l.at(b).prev = b, a }

func (l *timerLists) push(list, r timerRef) {
	l.join(l.at(list).prev, r)
	l.join(r, list)
	t := &l.trails[list]
	l.at(t.timers[t.oldest]).ahead = r
	t.timers[t.oldest], t.oldest = r, (t.oldest+1)%timersAhead
}

func (l *timerLists) unlink(r timerRef) { l.join(l.at(r).prev, l.at(r).next) }

// splice moves all timers of one list to the end of another.
func (l *timerLists) splice(to, from timerRef) {
	if first, ok := l.first(from); ok {
		l.join(l.at(to).prev, first)
		l.join(l.at(from).prev, to)
		l.join(from, from)
	}
}
