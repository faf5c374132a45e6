package fault

import "ledgerline/internal/core/node"

// NextWake implements node.Sleeper. What a fault holds back is passed on at a tick, which must then come on time.
func (e events) NextWake() node.Wake {
	if e.hung() || len(e.parked) > 0 {
		return node.Wake{}
	}
	wake := node.NextWake(e.actor)
	for _, l := range e.links {
		if !l.in.clear() || !l.out.clear() {
			wake.LateTicks = 0
		}
	}
	return wake
}
