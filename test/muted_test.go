package test

import (
	"strings"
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
	c := start(t, noStandbys)
	c.abandon()
	ctx := c.patiently()
	dialled := c.dial(c.config) // it prefers g1
	session, err := dialled.OpenSession(ctx, 10*time.Second)
	c.must(err)
	lease, err := session.Acquire(ctx, "/", meta.Exclusive, 10*time.Second)
	c.must(err)
	neighbour, err := client.Dial(ctx, c.config, client.Options{Gateway: 1})
	c.must(err)
	defer neighbour.Close()

	muting := c.inject(cell.On(fault.Mute, "g1").Lasting(untilHealed))
	defer c.heal(muting)
	c.awaitEffect(muting)
	time.Sleep(time.Second)
	answered, failed := 0, 0
	var failure error
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		_, err := neighbour.Stat(ctx, "/")
		c.must(err)
		if _, err := dialled.Stat(ctx, "/"); err != nil {
			failed, failure = failed+1, err
		} else {
			answered++
		}
	}
	if failed > 1 || lease.Err() != nil {
		t.Errorf("with two healthy gateways, in 20 s the client had %d answers and %d errors (%v); of its lease it says: %v", answered, failed, failure, lease.Err())
	}
}

// The leader's machine is cut off from the other two, though not from the administrator, while those
// restart. The other two monitors are a majority, and wait for "ledgerline admit".
func TestAdmitReachesTheMonitorsThatWait(t *testing.T) {
	r := start(t, setup{machines: 3})
	r.awaitWhole()
	r.abandon()
	monitors := r.monitors()
	off := r.switchOff(cell.Kill, monitors[1:]...)
	r.awaitEffect(r.inject(cell.OnMachine(cell.Partition, monitors[0].Machine).Lasting(untilHealed)))
	time.Sleep(time.Second)
	r.heal(off...)
	time.Sleep(5 * time.Second)
	r.await("status to say what the majority waits for", func(cell.Status) bool {
		shown, _ := r.command("status")
		return strings.Contains(shown, "`ledgerline admit`")
	})
	var printed string
	var err error
	for range 10 {
		if printed, err = r.tryAdmit(); err == nil {
			return
		}
		time.Sleep(time.Second)
	}
	t.Errorf("admit was refused ten times: %s", printed)
}
