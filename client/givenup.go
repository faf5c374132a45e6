package client

import "ledgerline/meta"

// A cell frees a lease before it answers the request that gives it up, and the answer may be lost.
// So a Lease ends as such a request is queued, whichever method it came by.

// track has a lease renewed, and makes it known to giveUp. It returns the function that undoes that.
func (c *cell) track(l *Lease) (untrack func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leases[l.ID] = l
	// The third counts from when the grant was sent, which may have waited.
	l.renewals.start(l.renewals.vouchedUntil - 2*l.renewals.ttl/3 - leaseClock())
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.leases, l.ID)
		l.renewals.stop()
	}
}

// giveUp ends what a request may free. It needs the cell's lock, and the request in the
// cell's own numbers. The session is nil if the caller has numbered the request itself.
func (c *cell) giveUp(session *cellSession, r *meta.Request) {
	id := meta.InCell(c.index, r.Session)
	switch r.Op {
	case meta.OpRelease, meta.OpClose:
		l := c.leases[meta.InCell(c.index, r.Lease)]
		if l != nil && l.cellSession.id == id {
			l.end(errReleased)
		}
	case meta.OpCloseSession:
		if session == nil {
			session = c.sessionNumbered(id)
		}
		if session != nil {
			session.stopKeeping()
			session.session.loseIn(session)
		}
	}
}

// sessionNumbered returns nil unless the client keeps that session, or one of its leases, alive.
func (c *cell) sessionNumbered(id uint64) *cellSession {
	for session := range c.cellSessions {
		if session.id == id {
			return session
		}
	}
	for _, l := range c.leases {
		if l.cellSession.id == id {
			return l.cellSession
		}
	}
	return nil
}
