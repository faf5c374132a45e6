//go:build known

package test

import (
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// One gateway of three can hear the cell but cannot be heard by it. PROMISES.md: "A client
// moves to another gateway"; and partitions are "both ways or one".
func TestAClientLeavesAGatewayThatGetsNothingDone(t *testing.T) {
	c := startIdleCluster(t)
	dialled := c.dial(c.admin) // it prefers g1
	session, err := dialled.OpenSession(c.ctx, 10*time.Second)
	c.must(err)
	lease, err := session.Acquire(c.ctx, "/", meta.Exclusive, 10*time.Second)
	c.must(err)
	neighbour, err := client.Dial(c.ctx, c.admin, client.Options{Gateway: 1})
	c.must(err)
	defer neighbour.Close()

	c.ok(c.Inject(c.ctx, cell.On(fault.Mute, "g1").Lasting(time.Hour)))
	time.Sleep(time.Second)
	answered, failed := 0, 0
	var failure error
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		c.ok(neighbour.Stat(c.ctx, "/"))
		if _, err := dialled.Stat(c.ctx, "/"); err != nil {
			failed, failure = failed+1, err
		} else {
			answered++
		}
	}
	if failed > 1 || lease.Err() != nil {
		t.Errorf("with two healthy gateways, in 20 s the client had %d answers and %d errors (%v); of its lease it says: %v", answered, failed, failure, lease.Err())
	}
}
