package client

import (
	"fmt"
	"time"

	"ledgerline/meta"
)

// A gateway that is short of processor time may read far more slowly than it is sent to. A write that lies in the sockets
// until its patience is over has an unknown outcome, though the gateway would have refused it. So a link carries no more
// than its gateway has lately answered. The other calls stay here, where they can still be refused (journal/bugs/J86-a-starved-gateway.md).

const (
	// A link may be owed as many replies as it has had in one to two intakeSpans, and at least leastOwed.
	leastOwed  = 1024
	intakeSpan = time.Second
	// longestHeld is how long a call waits for that, which is as long as it would in a gateway's queue. It is by the service clock.
	longestHeld = time.Second
	// longestLull is the most that the service clock runs on after an answer.
	longestLull = longestHeld / 2
)

var errSwamped = fmt.Errorf("%w: the gateway is too far behind with this client's requests", meta.Overloaded)

// intake counts a link's replies since a time, and in the span before. It moves on only when some come, so a stall does not shrink it.
type intake struct {
	since            time.Duration
	replies, earlier int
}

func (i *intake) count(at time.Duration) {
	switch age := at - i.since; {
	case age >= 2*intakeSpan:
		i.since, i.replies, i.earlier = at, 0, 0
	case age >= intakeSpan:
		i.since, i.replies, i.earlier = at, 0, i.replies
	}
	i.replies++
}

// serviceClock stands still while the cell answers nothing. So the calls that gather in an outage have time to be sent after it.
type serviceClock struct {
	// answeredAt is when a reply last showed that the cell is at work, and reading is what the clock showed then.
	answeredAt, reading time.Duration
}

func (s *serviceClock) read(at time.Duration) time.Duration {
	return s.reading + min(at-s.answeredAt, longestLull)
}

func (s *serviceClock) noteAnswer(at time.Duration) {
	s.reading = s.read(at)
	s.answeredAt = at
}

// holdsBack reports whether a call, which may be nil, must wait for replies. One that may have taken effect has nothing to gain by that,
// and one that must share a frame goes if the first of its group has.
func (l *link) holdsBack(k *call) bool {
	if k == nil || k.unresolved || k.group != 0 && k.group == l.group {
		return false
	}
	return l.inFlight+l.givenUp >= max(leastOwed, l.intake.replies+l.intake.earlier)
}

// resume sends the calls that replies have made room for.
func (c *cell) resume(l *link) {
	if l == c.link && c.unsent.others.len() > 0 {
		c.dispatch()
	}
}

// refuseHeldBack is part of each sweep. While the cell answers nothing it is not overloaded, and the calls keep their patience.
func (c *cell) refuseHeldBack(at time.Duration) {
	if c.link == nil || at-c.service.answeredAt > longestLull {
		return
	}
	for {
		k := c.unsent.others.first(c.calls)
		if !c.link.holdsBack(k) || c.service.read(at)-k.serviceAtStart < longestHeld {
			return
		}
		c.fail(k, errSwamped)
	}
}
