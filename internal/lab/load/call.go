package load

import (
	"sync"
	"time"

	"ledgerline/internal/lab/report"
	"ledgerline/meta"
)

// A call is one operation of the load, from its arrival to its answer.
type call struct {
	pacer    *pacer
	intended time.Duration
	// sent is read before anything else that the call relies on.
	sent     tick
	session  *session
	request  meta.Request
	standsIn bool
	// expected is the error that the request asks for, if any.
	expected meta.Code

	// check judges a successful answer, and excuse a voted error.
	check  func(*meta.Reply) error
	excuse func(meta.Code) error
	// settle, if set, then takes any outcome into the namespace. It has a reply
	// only for OK.
	settle func(meta.Code, *meta.Reply)

	// callback is done, bound once.
	callback func(*meta.Reply, error)
}

var calls sync.Pool

func (p *pacer) newCall(intended time.Duration, s *session) *call {
	c, reused := calls.Get().(*call)
	if !reused {
		c = new(call)
		c.callback = c.done
	}
	c.pacer, c.intended, c.sent, c.session = p, intended, p.ns.now(), s
	return c
}

// about makes c a request for a file, by its full path.
func (c *call) about(op meta.Op, s subject) {
	ns := c.pacer.ns
	c.request = meta.Request{Op: op, Path: ns.path(s.place)}
	c.excuse = func(code meta.Code) error { return ns.checkFailure(s, code) }
}

// within makes c a request that only the rename of a directory could foil.
func (c *call) within(op meta.Op, path string, dirs ...dirID) {
	c.request = meta.Request{Op: op, Path: path}
	c.excuse = func(code meta.Code) error { return c.pacer.ns.checkPathFailure(code, c.sent, dirs...) }
}

func (c *call) send(label string) {
	p := c.pacer
	p.inFlight.Add(1)
	p.track.Sent(label, c.standsIn, c.request.Op.IsRead(), c.intended, time.Since(p.start))
	c.session.Go(&c.request, c.callback)
}

func (c *call) done(reply *meta.Reply, err error) {
	p, code := c.pacer, codeOf(err)
	p.track.Ended(c.outcome(code), c.request.Op.IsRead(), c.intended, time.Since(p.start))
	switch {
	case code == meta.OK && c.check != nil:
		p.ns.judge(&c.request, c.check(reply))
	case code == meta.OK:
		p.ns.judge(&c.request, nil)
	case voted(code):
		p.ns.judge(&c.request, c.excuse(code))
	}
	if c.settle != nil {
		c.settle(code, reply)
	}
	*c = call{callback: c.callback}
	calls.Put(c)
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
