package report

import (
	"maps"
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

// Recorder measures a load second by second. Its times count from the start of
// warm-up. It is safe for concurrent use.
type Recorder struct {
	mu       sync.Mutex
	timeline Timeline
	total    time.Duration
	sent     map[string]int64
	standIns int64

	lastAnswer time.Duration
	// waitingSince is the first arrival after lastAnswer, if waiting.
	waitingSince time.Duration
	waiting      bool
}

// NewRecorder returns a recorder for a load of a given length.
func NewRecorder(total time.Duration) *Recorder {
	return &Recorder{timeline: make(Timeline, wholeSeconds(total)), total: total, sent: map[string]int64{}}
}

func wholeSeconds(d time.Duration) int { return int((d + time.Second - 1) / time.Second) }

func (r *Recorder) second(at time.Duration) *Second {
	return &r.timeline[min(int(at/time.Second), len(r.timeline)-1)]
}

// Sent records a request. Its wait is infinite unless Ended says otherwise.
func (r *Recorder) Sent(op string, standsIn, read bool, intended, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.second(intended)
	s.waits(read).Count++
	s.Lag.Count++
	s.Lag.record(min(now-intended, Timeout))
	r.sent[op]++
	if standsIn {
		r.standIns++
	}
	if !r.waiting {
		r.waitingSince, r.waiting = intended, true
	}
}

// Shed records a request that the generator had no room for.
func (r *Recorder) Shed(read bool, intended time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.second(intended).waits(read).Count++
	r.second(intended).Refused++
}

// Ended records the outcome of a request that was sent.
func (r *Recorder) Ended(outcome Outcome, read bool, intended, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.second(intended)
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
	if now < r.total {
		r.second(now).Answered++
	}
	r.endGap(intended, now)
}

// endGap notes how long no answer came although one was owed.
func (r *Recorder) endGap(owedSince, now time.Duration) {
	if r.waiting {
		owedSince = min(owedSince, r.waitingSince)
	}
	s := r.second(now)
	s.Gap = max(s.Gap, now-max(owedSince, r.lastAnswer))
	r.lastAnswer, r.waiting = max(r.lastAnswer, now), false
}

// Point returns the figures of one second so far.
func (r *Recorder) Point(second int) Point {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.timeline[second].point(second)
}

// Finish puts the measurements of a load that ran for some time into a report.
func (r *Recorder) Finish(report *Report, ran time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ran = min(ran, r.total)
	if r.waiting {
		r.endGap(r.waitingSince, ran)
	}
	report.Sent, report.StandIns = maps.Clone(r.sent), r.standIns
	report.Seconds = ran.Seconds()
	report.Timeline = make(Timeline, wholeSeconds(ran))
	report.Timeline.add(r.timeline[:len(report.Timeline)])
	report.summarize()
}
