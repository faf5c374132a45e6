package gateway

import "ledgerline/meta"

// dropUnanswered takes the lowest unanswered ID out of a request, unless the cell is known to follow rules that have it,
// and reports whether it did. The cell then only keeps replies for longer. One above the request's ID stays, to be refused under any rules.
func (g *gateway) dropUnanswered(r *meta.Request) bool {
	if r.Unanswered == 0 || r.Unanswered > r.ID || meta.Rules(g.rules.Load()) >= meta.Rules8 {
		return false
	}
	r.Unanswered = 0
	return true
}
