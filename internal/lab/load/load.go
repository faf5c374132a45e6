// Package load fills a namespace and offers a workload's operations to it, open
// loop, checking every answer against what it knows. docs/developing/WORKLOADS.md says how each
// operation is chosen and what is checked.
//
// Names and contents are functions of the seed, so the generator remembers only
// where each file is and which write reached it last. No name is ever given to
// two files. An answer is checked exactly unless a write to the same file was
// in flight with it, and then against the states that the race allows. A write
// of unknown outcome counts as in flight for ever.
package load

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/lab/report"
	"ledgerline/meta"
)

// Sender sends a request without blocking, and later calls done once, which may
// send in its turn. The request stays untouched until then, and the reply is
// valid only during the call. Errors match a meta.Code; one that does not counts
// as an unknown outcome.
type Sender interface {
	Go(request *meta.Request, done func(*meta.Reply, error))
}

// Conn is one connection to the service under load. It is all that the
// generator knows of that service.
type Conn interface {
	Sender
	OpenSession(ctx context.Context, ttl time.Duration) (Session, error)
}

// gatherer is a Conn that can send a burst of requests together, as client.Client does.
type gatherer interface {
	Gather() (first bool)
	Flush()
}

// Session is a session that keeps itself alive, and fills in the session and
// the ID of the requests that it sends.
type Session interface {
	Sender
	// Close ends the session, and Abandon leaves it to expire.
	Close(ctx context.Context) error
	Abandon()
	// Lost is closed once the session is known to have ended.
	Lost() <-chan struct{}
}

// codeOf reduces a request's error to its code.
func codeOf(err error) meta.Code {
	if err == nil {
		return meta.OK
	}
	if code, ok := errors.AsType[meta.Code](err); ok {
		return code
	}
	return meta.OutcomeUnknown
}

// voted reports whether code is an answer, and not a refusal or a shrug.
func voted(code meta.Code) bool { return !code.Refused() && code != meta.OutcomeUnknown }

// maxViolations bounds the list: one bug usually breaks thousands of answers.
const maxViolations = 50

// Findings collects the verdicts on answers. It is safe for concurrent use.
type Findings struct {
	checked atomic.Uint64

	mu         sync.Mutex
	violations []string
	omitted    int

	// Misses are the requests of the load that got no voted answer.
	Misses report.Misses
}

// Checked is the number of replies checked.
func (f *Findings) Checked() uint64 { return f.checked.Load() }

// Violations describes the wrong answers.
func (f *Findings) Violations() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	list := append([]string{}, f.violations...)
	if f.omitted > 0 {
		list = append(list, fmt.Sprintf("and %d more wrong answers", f.omitted))
	}
	return list
}

// judge records the verdict on the answer to a request. A nil problem passes it.
func (f *Findings) judge(request *meta.Request, problem error) {
	f.checked.Add(1)
	if problem == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.violations) == maxViolations {
		f.omitted++
		return
	}
	f.violations = append(f.violations, fmt.Sprintf("%s %s %s: %v",
		time.Now().UTC().Format("15:04:05.000"), request.Op, request.Path, problem))
}

// unexpected is the problem with an answer that nothing excuses.
func unexpected(code meta.Code) error { return fmt.Errorf("answered %s", code) }
