package admission

import "ledgerline/internal/core/wire"

func pausable(bundle *wire.Bundle) bool { return !bundle.Reads && !bundle.Urgent }

// PauseWrites has Next pass over all writes but renewals and keepalives. The caller keeps the
// pause shorter than a gateway waits for an answer, so the gateways' own limits bound what gathers.
func (g *Gate) PauseWrites() {
	g.paused = true
	for _, q := range []*queue{&g.others, &g.heavy} {
		all := q.waiting
		q.waiting, q.cost = nil, 0
		for _, w := range all {
			if pausable(w.Bundle) {
				q.aside = append(q.aside, w.Bundle)
			} else {
				q.push(w.Bundle, w.since)
			}
		}
	}
}

// ResumeWrites queues the writes that have waited, as if they had just been admitted.
func (g *Gate) ResumeWrites() {
	g.paused = false
	for _, q := range []*queue{&g.others, &g.heavy} {
		for _, bundle := range q.aside {
			q.push(bundle, g.now)
		}
		q.aside = nil
	}
}

// Paused reports whether writes are paused.
func (g *Gate) Paused() bool { return g.paused }
