package sim

import "time"

// epoch is the true time of day at which every run begins.
var epoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// schedule is true time, and a heap of all that is yet to happen.
type schedule struct {
	now    time.Duration
	serial uint64
	events []event
}

// event belongs to a process, and then waits out its pauses and dies with it,
// or else to the world.
type event struct {
	at      time.Duration
	serial  uint64
	process *process
	run     func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.serial < other.serial
}

func (s *schedule) after(delay time.Duration, run func()) { s.push(delay, nil, run) }

func (s *schedule) push(delay time.Duration, p *process, run func()) {
	s.serial++
	e := event{s.now + delay, s.serial, p, run}
	s.events = append(s.events, e)
	i := len(s.events) - 1
	for ; i > 0 && e.before(&s.events[(i-1)/2]); i = (i - 1) / 2 {
		s.events[i] = s.events[(i-1)/2]
	}
	s.events[i] = e
}

// pop moves time to the next event. It does without container/heap, which would
// allocate for each of a run's half a million.
func (s *schedule) pop() event {
	next, n := s.events[0], len(s.events)-1
	last, i := s.events[n], 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && s.events[child+1].before(&s.events[child]) {
			child++
		}
		if last.before(&s.events[child]) {
			break
		}
		s.events[i], i = s.events[child], child
	}
	s.events[i] = last
	s.events, s.now = s.events[:n], next.at
	return next
}
