package flow

import "ledgerline/internal/core/node"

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

// Nothing tells a crowd of such users from a hostile one, and a dead client's leases hold up others until they end.
// So while some renewals get through, lease time stands still for respiteTicks, and then runs for
// spellTicks after each restTicks (journal/one-flow-controller.md).
const (
	respiteTicks = 30 * node.Second
	restTicks    = 4 * spellTicks
	// A spell outlasts a cache lease and a round trip between monitors, before which no lease time is proven.
	spellTicks = node.Second
)

// respite bounds how long renewals that find no room stop lease time.
type respite struct {
	// used grows while they do, and shrinks while lease time runs, so that a pause in a flood earns no more than a spell does.
	used node.Ticks
	// Renewals count as getting through until renewingUntil. Lease time runs in spite of the others until spellUntil.
	renewingUntil, spellUntil node.Ticks
}

func (g *Gate) followRespite() {
	r := &g.respite
	switch {
	case g.AdmitsRenewals():
		r.used = max(r.used-restTicks/spellTicks, 0)
	case g.now >= r.renewingUntil:
		// Nobody can renew. An outage costs no lease, however long it is.
	case r.used < respiteTicks:
		r.used++
	default:
		r.spellUntil = g.now + spellTicks
	}
}

// AdmitsRenewals reports whether lease time may run: renewals and keepalives are
// getting through, here and at every gateway, or those that are not have had their respite.
func (g *Gate) AdmitsRenewals() bool {
	delayed := g.urgent.waited(g.clock) >= hurtTicks
	return !delayed && g.now >= g.owedUntil || g.now < g.respite.spellUntil
}
