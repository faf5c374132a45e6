package checkpoint

import (
	"math"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// Executors take up a checkpoint in turn, spread over most of the time until the
// next. At once, nine would crowd a shared disk, and the three seats' machines
// would be held up together. One at a time, the other two outvote the delay.
const allTurns = 2 * node.Tenth

// turnOf steps by the golden ratio, which keeps the first three far apart, and any number evenly spread.
func turnOf(executor string, cell *node.Cell) node.Ticks {
	i := slices.IndexFunc(cell.Executors, func(m node.Member) bool { return m.ID == executor })
	_, share := math.Modf(float64(max(i, 0)) * math.Phi)
	return node.Ticks(share * float64(allTurns))
}

// waitsForTurn reports whether a checkpoint is too fresh to take up. Nobody waits
// who is behind, or who has been given a seat and needs a checkpoint to start from.
func (mgr *Manager) waitsForTurn(number uint64) bool {
	seated := slices.ContainsFunc(mgr.view.GetSeats(), func(s *wire.Seat) bool { return s.Executor == mgr.env.Self().ID })
	return number == mgr.certified && mgr.ticks-mgr.certifiedAt < mgr.turn && (mgr.executing || !seated)
}
