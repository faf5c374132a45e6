package load

import (
	"sync"
	"time"

	"ledgerline/internal/lab/report"
	"ledgerline/meta"
)

// maxSpareCalls bounds the calls that a pacer keeps for reuse, so that those of
// a backlog do not outlast it.
const maxSpareCalls = 4096

// A call is one operation of the load, from its arrival to its answer. Calls are
// reused, so that the common operations allocate little: a pacer that allocates
// is made to help the garbage collector, and sends late.
type call struct {
	expectation
	request meta.Request
	// callback is done, bound once.
	callback func(*meta.Reply, error)
}

// An expectation is all that the answer to a call is judged by.
type expectation struct {
	*pacer
	intended time.Duration
	session  *session
	// subject.sent is read before anything else that the call relies on. The rest
	// of the subject, and the lease, are there if the request has such a thing.
	subject subject
	lease   *lease

	isRead, standsIn bool
	// expected is the error that the request asks for, if any.
	expected meta.Code

	// check judges a successful answer, and excuse a voted error.
	check  func(*call, *meta.Reply) error
	excuse func(*call, meta.Code) error
	// settle, if set, then takes any outcome into the namespace. It has a reply
	// only for OK.
	settle func(*call, meta.Code, *meta.Reply)
}

func (c *call) sent() tick { return c.subject.sent }

// spareCalls passes ended calls back to their pacer, which takes all at once.
type spareCalls struct {
	taken []*call // the pacer's own

	mu    sync.Mutex
	ended []*call
}

func (s *spareCalls) put(c *call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.ended) < maxSpareCalls {
		s.ended = append(s.ended, c)
	}
}

func (s *spareCalls) get() (c *call) {
	if len(s.taken) == 0 {
		s.mu.Lock()
		s.taken, s.ended = s.ended, s.taken
		s.mu.Unlock()
	}
	last := len(s.taken) - 1
	if last < 0 {
		c = new(call)
		c.callback = c.done
		return c
	}
	prefetch(s.taken[max(last-2, 0)])
	c, s.taken = s.taken[last], s.taken[:last]
	return c
}

func (p *pacer) newCall(intended time.Duration, s *session) *call {
	c := p.spare.get()
	c.expectation = expectation{pacer: p, intended: intended, session: s, subject: subject{sent: p.ns.now()}}
	return c
}

// about makes c a request for a file, by its full path.
func (c *call) about(op meta.Op, s subject) {
	c.subject, c.request = s, meta.Request{Op: op, Path: c.path(s.place)}
	c.excuse = func(c *call, code meta.Code) error { return c.ns.checkFailure(c.subject, code) }
}

// within makes c a request that only the rename of a directory, or of one above it, could foil.
func (c *call) within(op meta.Op, path string, dir dirID) {
	c.subject.dir, c.request = dir, meta.Request{Op: op, Path: path}
	c.excuse = func(c *call, code meta.Code) error { return c.ns.checkPathFailure(code, c.sent(), c.subject.dir) }
}

func (c *call) send(label string) {
	c.isRead = c.request.Op.IsRead()
	c.inFlight.Add(1)
	c.track.Sent(label, c.standsIn, c.isRead, c.intended, time.Since(c.start))
	c.gather(c.session)
	c.session.Go(&c.request, c.callback)
}

func (c *call) done(reply *meta.Reply, err error) {
	prefetch(&c.expectation)
	p, code := c.pacer, codeOf(err)
	p.ns.prefetchFile(c.subject.id)
	prefetch(p.ns.dir(c.subject.dir))
	if c.lease != nil {
		prefetch(c.lease)
		prefetch(c.session)
	}
	p.track.Ended(c.outcome(code), c.isRead, c.intended, time.Since(p.start))
	switch {
	case code == meta.OK && c.check != nil:
		p.ns.judge(&c.request, c.check(c, reply))
	case code == meta.OK:
		p.ns.judge(&c.request, nil)
	case voted(code):
		p.ns.judge(&c.request, c.excuse(c, code))
	default:
		p.ns.Misses.Add(c.request.Op, time.Since(p.start)-c.intended, err)
	}
	if c.settle != nil {
		c.settle(c, code, reply)
	}
	p.spare.put(c)
	p.inFlight.Add(-1)
}

func (c *call) outcome(code meta.Code) report.Outcome {
	switch {
	case code == meta.OK || code == c.expected:
		return report.Answered
	case code.Refused():
		return report.Refused
	case code == meta.OutcomeUnknown:
		return report.Unknown
	}
	return report.AnsweredError
}
