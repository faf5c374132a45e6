package executor

import "ledgerline/internal/core/node"

// seatLateTicks is how much later than otherwise a seat with nothing to do may find that a timer has fired.
const seatLateTicks = 2

// NextWake implements node.Sleeper. A standby with nothing to do sleeps until its next status.
func (h *Host) NextWake() node.Wake {
	if h.chain == nil || h.surplus > 0 || h.seat != nil && !h.seat.isIdle() {
		return node.Wake{}
	}
	untilStatus := statusTicks - h.ticks%statusTicks
	late := min(untilStatus-1, h.manager.LateTicks())
	if h.seat != nil {
		late = min(late, seatLateTicks)
	}
	return node.Wake{LateTicks: late}
}

// isIdle reports that a tick would only poll a machine whose last poll found nothing.
func (s *seat) isIdle() bool {
	running := s.machine != nil && s.next != 0 && s.replay == nil
	return running && len(s.unvoted) == 0 && s.toExecute.jobs == 0 && !s.toExecute.foundTimers
}
