package voter

import "time"

// While busyCalls await answers, submissions are paceGap apart on average, since each costs the leader and
// every seat more than the calls in it. Up to paceCredit of unused time is kept, so clients that send in
// frames seldom wait, even if two frames come close together. See journal/where-a-request-waits.md.
const (
	busyCalls  = 64
	paceGap    = 300 * time.Microsecond
	paceCredit = 3 * paceGap
)

// pace spaces a voter's submissions.
type pace struct{ sentAt, nextAt time.Duration }

// left is how long the next submission must wait. A clock that stands still or goes back holds nothing up.
func (p *pace) left(now time.Duration) time.Duration {
	if now <= p.sentAt {
		return 0
	}
	return max(p.nextAt-now, 0)
}

// sent notes a submission. Those that did not have to wait run up no debt.
func (p *pace) sent(now time.Duration) {
	p.sentAt = now
	p.nextAt = min(max(p.nextAt, now-paceCredit), now) + paceGap
}
