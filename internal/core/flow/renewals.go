package flow

// Lease time stops while the cell has no room for the renewals or keepalives of a name that asks for a reasonable number.
// For an administrator that is any number. For a user it is no more than its pace, and no more than mostRenewals at once.

// mostRenewals is what a gateway keeps free for them in a user's quota of calls.
const mostRenewals = 4096

// followRenewals tells the leader to stop lease time for a name's sake. It comes before any of its calls is refused.
func (q *Queue[Call]) followRenewals(n *Name[Call]) {
	renewals := &n.calls[0]
	heldUp := q.crowded && !renewals.empty() && q.now-renewals.first().since > hurtTicks
	if heldUp && q.isReasonable(n) {
		// This lasts until one that is refused has been sent again, and is held up again.
		n.owedUntil = q.now + patienceTicks
	}
	if q.now < n.owedUntil {
		q.news().RefusesRenewals = true
	}
}

// isReasonable goes by what a user asked for when it was first held up, since its retries soon look like a flood.
func (q *Queue[Call]) isReasonable(n *Name[Call]) bool {
	getsItsPace := n.served*n.spread() >= q.allowed.perSecond*calmTicks.Duration().Seconds()
	return n.admin || !getsItsPace && (q.now < n.owedUntil || len(n.calls[0]) <= mostRenewals)
}
