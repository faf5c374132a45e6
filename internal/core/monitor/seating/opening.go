package seating

import (
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// One variant's store takes nearly three times as long to open as another's, and its executor must then catch up.
	openingFactor = 4
	// A store that opens within quickOpening is too small for that to matter. No holder has over mostOpeningGrace more than its challenger took.
	quickOpening     = 15 * node.Tenth
	mostOpeningGrace = 10 * node.Second
	// A challenger can lie about its time, so none of this outlasts longestStart.
	longestStart = 30 * node.Second
)

// stillStarting reports whether a holder is late only as far as the size of the stores explains: its warden has started it anew
// together with its challenger, whose store was slow to open too. A liar cannot bring that about, since a process that exits is ejected.
func (d *draft) stillStarting(holder, challenger *wire.Seat) bool {
	took := d.census.OpenedIn(challenger.Executor)
	if took < quickOpening || !d.judge.Present(holder.Executor) || d.census.Of(holder.Executor).Process.Instance <= holder.Instance {
		return false
	}
	running := max(d.census.Running(holder.Executor), d.census.Running(challenger.Executor))
	return running < min(openingFactor*took, took+mostOpeningGrace, longestStart)
}
