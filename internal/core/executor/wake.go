package executor

import "ledgerline/internal/core/node"

// NextWake implements node.Sleeper. A standby with nothing to do sleeps until its next status.
func (h *Host) NextWake() node.Wake {
	if h.seat != nil || h.chain == nil || h.surplus > 0 {
		return node.Wake{}
	}
	untilStatus := statusTicks - h.ticks%statusTicks
	return node.Wake{LateTicks: min(untilStatus-1, h.manager.LateTicks())}
}
