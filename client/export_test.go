package client

import (
	"sync/atomic"
	"time"

	"ledgerline/meta"
)

var pretendedSuspension atomic.Int64

func init() {
	real := leaseClock
	leaseClock = func() time.Duration {
		if at := now(); at < 0 { // only a bench's pretended clock reads before the start
			return at
		}
		return real() + time.Duration(pretendedSuspension.Load())
	}
}

// Suspend does to the clocks what a suspension of the machine does. It is not for parallel tests.
func Suspend(d time.Duration) { pretendedSuspension.Add(int64(d)) }

// Learn tells a client of cells, as a gateway would.
func Learn(c *Client, cells []CellConfig) { c.learn(cells) }

// Readdress changes the address of a cell's first gateway.
func Readdress(c *Client, cell int, address string) {
	g := c.cells()[cell].gateways
	g.addresses.Store(new(append([]string{address}, g.all()[1:]...)))
}

// AllSent reports whether no call awaits its sending to the first cell.
func AllSent(c *Client) bool {
	first := c.cells()[0]
	first.mu.Lock()
	defer first.mu.Unlock()
	return first.unsent.len() == 0
}

// HasCall reports whether the first cell has a call of an operation.
func HasCall(c *Client, op meta.Op) bool {
	first := c.cells()[0]
	first.mu.Lock()
	defer first.mu.Unlock()
	for _, k := range first.calls {
		if k.op == op {
			return true
		}
	}
	return false
}

// AwaitEveryOffer has a client place volumes as if no cell were ever slow.
func AwaitEveryOffer(c *Client) { c.offerTime = c.patience }

// HasLink reports whether the first cell has a link to a gateway.
func HasLink(c *Client, gateway int) bool {
	first := c.cells()[0]
	first.mu.Lock()
	defer first.mu.Unlock()
	return first.links[gateway] != nil
}

// AskForSpare brings the first cell's upkeep forward, and reports whether it may still dial a gateway.
func AskForSpare(c *Client, gateway int) bool {
	first := c.cells()[0]
	first.upkeep()
	first.mu.Lock()
	defer first.mu.Unlock()
	return first.mayDialSpare(gateway)
}
