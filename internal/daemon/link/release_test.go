package link

import (
	"testing"

	"ledgerline/internal/core/wire"
)

// Small bursts are written by the loop, and large ones, or all while the peer lags, by the link's writer.
func TestOrderIsKeptWhoeverWrites(t *testing.T) {
	c := newCell(t)
	e := c.executor("e1")
	const count = 3000
	for serial := range count {
		size := 5000
		if serial%100 == 99 {
			size = 2 * maxAtOnceBytes
		}
		e.Hold()
		e.Send("m1", replies(serial, size))
		e.Release()
	}
	c.monitor.until(func() bool { return len(c.monitor.got["e1"]) == count })
	for serial, m := range c.monitor.got["e1"] {
		if got := m.GetReplies().Replies[0].Bundle; got != uint64(serial) {
			t.Fatalf("message %d came in place of %d", got, serial)
		}
	}
}

func TestReleaseNeverWaitsForAPeerThatDoesNotRead(t *testing.T) {
	c := newCell(t)
	c.rogue("e1", 1)
	const size = maxAtOnceBytes / 2
	m := &wire.Message{Body: &wire.Message_Deliveries{Deliveries: &wire.Deliveries{Deliveries: []*wire.Delivery{{Round: make([]byte, size)}}}}}
	for range 2 * maxOutboxBytes / size {
		c.monitor.Hold()
		c.monitor.Send("e1", m)
		c.monitor.Release()
	}
	if err := c.monitor.whyDown(); err != errOutboxFull {
		t.Errorf("the link went down because %v", err)
	}
}
