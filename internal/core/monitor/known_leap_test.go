//go:build known

package monitor_test

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/numbering"
)

// An import by a clock that was a month fast left the base above the line. Only executors know the base,
// so a fix that has them report it must have this cell's stand-ins do so too.
func TestLostBelowCoversWritesThatWereAboveTheLine(t *testing.T) {
	c := newCell(t)
	now := c.monitor("m2").env.Wall()
	lostVersion := numbering.LineAt(now.AddDate(0, 1, 0)) + 1
	c.recoverAsOf(now.UnixNano(), c.monitors...)
	c.openMonitors()
	c.run(node.Second)
	c.expectOneLeap(1)
	if c.view.LostBelow <= lostVersion {
		t.Errorf("the lost version %d is not below lost_below, %d", lostVersion, c.view.LostBelow)
	}
}
