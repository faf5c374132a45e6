package node

import "time"

// Ticks is time as a node counts it: in calls of its Tick, which skip its own
// stalls. Every deadline that could count against another node is kept in ticks.
type Ticks int64

// The units in which deadlines are written.
const (
	Second = Ticks(time.Second / Tick)
	Tenth  = Second / 10
)

// Duration converts t to real time.
func (t Ticks) Duration() time.Duration { return time.Duration(t) * Tick }
