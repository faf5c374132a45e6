package client

import (
	"time"

	"ledgerline/meta"
)

const (
	// renewalGrid lets the renewals of many holders share a frame, but is too fine to make a burst of them.
	renewalGrid = 2 * time.Millisecond
	// During an outage a holder tries about triesPerTTL times in its TTL, since lease time runs again as soon as the cell does.
	triesPerTTL = 10
)

// renewer keeps one session or lease alive. It sends its request at each third of the TTL, whether or
// not the last was answered, and soon after one has failed. The cell's lock guards it.
type renewer struct {
	session *cellSession
	op      meta.Op
	// lease is 0 for a session.
	lease uint64
	ttl   time.Duration
	// answered hears how each request ended, with the cell's lock.
	answered func(sentAt time.Duration, err error)
	// vouchedUntil is the TTL after the last request that succeeded was sent, by leaseClock.
	vouchedUntil time.Duration
	// timer fires at dueAt. It is nil once the renewer has stopped.
	timer *time.Timer
	dueAt time.Duration
}

func (r *renewer) start(wait time.Duration) {
	r.dueAt = now() + wait
	r.timer = time.AfterFunc(wait, r.renew)
	r.session.cell.ttls.add(r.ttl, 1)
}

func (r *renewer) stop() {
	if r.timer != nil {
		r.timer.Stop()
		r.timer = nil
		r.session.cell.ttls.add(r.ttl, -1)
	}
}

// renew sends the request now. It takes the cell's lock.
func (r *renewer) renew() {
	c, sentAt := r.session.cell, leaseClock()
	c.mu.Lock()
	if r.session.isLost() || r.session.session.abandoned.Load() {
		r.session.stopKeeping()
	}
	stopped := r.timer == nil
	r.renewIn(r.ttl / 3)
	c.mu.Unlock()
	if stopped {
		return
	}
	request := meta.Request{Op: r.op}
	if r.lease != 0 {
		request.Lease, request.TTL = r.lease, millis(r.ttl)
	}
	c.start(r.session, &request, func(_ *meta.Reply, err error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if err == nil {
			r.vouchedUntil = max(r.vouchedUntil, sentAt+r.ttl)
		} else if r.dueAt > now()+longestRest {
			r.renewIn(longestRest)
		}
		r.answered(sentAt, err)
	})
}

func (r *renewer) renewIn(wait time.Duration) {
	if r.timer != nil {
		at := now()
		r.dueAt = (at + wait).Round(min(renewalGrid, wait/8))
		r.timer.Reset(r.dueAt - at)
	}
}

// ttls counts a cell's renewers by the pause that each can afford, in steps of firstPause up to longestPause.
type ttls [longestPause / firstPause]int

func (t *ttls) add(ttl time.Duration, count int) {
	steps := int(min(ttl/triesPerTTL, longestPause) / firstPause)
	t[max(steps-1, 0)] += count
}

// longestPause is how long the client may wait between two tries during an outage.
func (t *ttls) longestPause() time.Duration {
	for i, count := range t {
		if count > 0 {
			return time.Duration(i+1) * firstPause
		}
	}
	return longestPause
}
