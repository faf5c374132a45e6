package monitor_test

import (
	"slices"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
)

const (
	bytesPerTick = 256 << 10
	missedTicks  = 3 * node.Tenth
	missedBytes  = int(missedTicks) * bytesPerTick
)

// busyCell commits a large round in every tick, and has a follower that has just returned from missing some.
type busyCell struct {
	*cell
	returned, other string
	bundles         uint64
}

func newBusyCell(t *testing.T) *busyCell {
	c := &busyCell{cell: newCell(t)}
	followers := slices.DeleteFunc(slices.Clone(c.layout.Monitors), func(id string) bool { return id == c.view.Leader })
	c.returned, c.other = followers[0], followers[1]
	c.cutOff = c.returned
	for range missedTicks {
		c.write()
	}
	c.cutOff = ""
	return c
}

// write runs one tick, and returns the bytes that Raft sent in it to the follower that has returned.
func (c *busyCell) write() (sent int) {
	c.monitor(c.view.Leader).env.OnSend = func(letter nodetest.Letter) {
		if letter.To == c.returned {
			sent += len(letter.GetRaft())
		}
	}
	c.bundles++
	bundle := &wire.Bundle{Gateway: gateway.ID, Id: c.bundles, Cost: 1, Count: 1, Calls: make([]byte, bytesPerTick)}
	c.tellLeader(&wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Bundles: []*wire.Bundle{bundle}}}})
	c.run(1)
	return sent
}

func TestAFollowerThatReturnsCatchesUpALittleInEachTick(t *testing.T) {
	c := newBusyCell(t)
	gained := 0
	for range node.Second {
		sent := c.write()
		if sent > 2<<20 {
			t.Fatalf("it was sent %d KiB in one tick", sent>>10)
		}
		gained += sent - bytesPerTick
	}
	if gained < missedBytes {
		t.Errorf("it has been sent %d KiB of the %d that it missed", gained>>10, missedBytes>>10)
	}
}

func TestAFollowerThatIsNeededCatchesUpAtOnce(t *testing.T) {
	c := newBusyCell(t)
	c.cutOff = c.other
	sent := 0
	for range node.Tenth {
		sent += c.write()
	}
	if sent < missedBytes {
		t.Errorf("it has been sent %d KiB of the %d that it missed", sent>>10, missedBytes>>10)
	}
}
