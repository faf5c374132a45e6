package report

import (
	"sync"
	"time"
)

// Timeout is the longest wait that is not counted as infinite.
const Timeout = 10 * time.Second

// Outcome is how a request ended.
type Outcome uint8

// The outcomes. Only the first two have a finite wait.
const (
	Answered      Outcome = iota
	AnsweredError         // voted, but an error that the request did not ask for
	Refused
	Unknown
)

// Recorder measures a load second by second. It has a track for each sender, so
// that they do not contend for one lock.
type Recorder []*Track

// Track records one sender's requests. Its times count from the start of
// warm-up. It is safe for concurrent use.
type Track struct {
	mu       sync.Mutex
	timeline Timeline
	total    time.Duration
	sent     map[string]int64
	standIns int64
}

// NewRecorder returns a recorder for a load of a given length.
func NewRecorder(tracks int, total time.Duration) Recorder {
	r := make(Recorder, tracks)
	for i := range r {
		r[i] = &Track{timeline: make(Timeline, wholeSeconds(total)), total: total, sent: map[string]int64{}}
	}
	return r
}

func wholeSeconds(d time.Duration) int { return int((d + time.Second - 1) / time.Second) }

func (t *Track) second(at time.Duration) *Second { return &t.timeline[at/time.Second] }

// Sent records a request that was meant to be sent before the load's end. Its
// wait is infinite unless Ended says otherwise.
func (t *Track) Sent(op string, standsIn, read bool, intended, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.second(intended)
	s.waits(read).Count++
	s.Lag.Add(min(now-intended, Timeout))
	s.Arrivals.mark(intended)
	t.sent[op]++
	if standsIn {
		t.standIns++
	}
}

// Unsent records a request that the generator gave up. Its wait is infinite, and
// it is no refusal: the service never saw it.
func (t *Track) Unsent(read bool, intended, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.second(intended)
	s.waits(read).Count++
	s.Lag.Add(min(now-intended, Timeout))
	s.Unsent++
}

// Ended records the outcome of a request that was sent.
func (t *Track) Ended(outcome Outcome, read bool, intended, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.second(intended)
	switch {
	case outcome == Refused:
		s.Refused++
		return
	case outcome == Unknown:
		return
	case now-intended <= Timeout:
		s.waits(read).record(now - intended)
		if outcome == AnsweredError {
			s.Errors++
		}
	}
	if now < t.total {
		t.second(now).Answered++
		t.second(now).Answers.mark(now)
	}
}

// Point returns the figures of one second so far.
func (r Recorder) Point(second int) Point {
	var sum Second
	for _, t := range r {
		t.mu.Lock()
		sum.add(&t.timeline[second])
		t.mu.Unlock()
	}
	return sum.point(second)
}

// Finish puts the measurements of a load that ran for some time into a report.
func (r Recorder) Finish(report *Report, ran time.Duration) {
	ran = min(ran, r[0].total)
	report.Seconds = ran.Seconds()
	report.Timeline, report.Sent = make(Timeline, wholeSeconds(ran)), map[string]int64{}
	for _, t := range r {
		t.mu.Lock()
		report.addLoad(t.timeline[:len(report.Timeline)], t.sent, t.standIns)
		t.mu.Unlock()
	}
	report.summarize()
}

func (r *Report) addLoad(timeline Timeline, sent map[string]int64, standIns int64) {
	for i := range timeline {
		r.Timeline[i].add(&timeline[i])
	}
	for op, count := range sent {
		r.Sent[op] += count
	}
	r.StandIns += standIns
}
