//go:build known

package monitor_test

import "testing"

// The gateway is on the leader's machine, so the write meets only clocks that stood still.
func TestAPauseThatNoClockOnAWritesWayShowsMisdatesNoWrite(t *testing.T) {
	c := newCell(t)
	now := c.pauseBesideAStillLeader()
	c.expectAWriteDated(c.monitor(c.view.Leader).env.Wall(), now)
}
