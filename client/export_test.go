package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"ledgerline/api"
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

// Sockets counts a client's links, by cell.
func Sockets(c *Client) (counts []int) {
	for _, cell := range c.cells() {
		cell.mu.Lock()
		counts = append(counts, len(slices.DeleteFunc(slices.Clone(cell.links), func(l *link) bool { return l == nil })))
		cell.mu.Unlock()
	}
	return counts
}

// HasUsed reports whether a client has ever begun to dial a cell.
func HasUsed(c *Client, index int) bool {
	cell := c.cells()[index]
	cell.mu.Lock()
	defer cell.mu.Unlock()
	return cell.uses > 0
}

// LeaveIdle makes a client's last use of each cell seem long ago.
func LeaveIdle(c *Client) {
	for _, cell := range c.cells() {
		cell.mu.Lock()
		cell.usedAt = now() - longIdle
		cell.mu.Unlock()
	}
}

// Demand reports whether a watch or an order is using a cell's link, and whether the next upkeep would close that.
func Demand(c *Client, index int) (isHeld, mayRest bool) {
	cell := c.cells()[index]
	cell.mu.Lock()
	defer cell.mu.Unlock()
	return cell.holds > 0, cell.isIdle()
}

// Receipt is where a cell's next handshake finds the one that it shows.
func Receipt(c *Client, index int) *atomic.Pointer[api.Receipt] {
	return c.cells()[index].gateways.receipt
}

// NeverHedge keeps a configuration's clients from taking a slow machine for a cell that is down. It comes before the first of them.
func NeverHedge(config *Config) {
	identity, err := config.credentials()
	if err != nil {
		panic(err)
	}
	siblingsIn(family{identity.Trust.Fingerprint(), config.Certificate}).headStart = time.Minute
}

// SetPatience changes that of a client which has no request under way.
func SetPatience(c *Client, patience time.Duration) {
	c.patience = patience
	for _, cell := range c.cells() {
		cell.mu.Lock()
		cell.patience = patience
		cell.mu.Unlock()
	}
}

// HasSearched reports whether it is a client's turn to look for a name in every cell.
func HasSearched(c *Client, name string) bool {
	c.siblings.mu.Lock()
	defer c.siblings.mu.Unlock()
	t := c.siblings.turns[errand{name, true}]
	return t != nil && t.client == c
}

// StatusTime is what one survey gives a gateway.
const StatusTime = statusTime

// CheckAnnounced is a step in the making of a volume in the second cell.
func CheckAnnounced(ctx context.Context, c *Client) error {
	return c.cells()[0].checkAnnounced(ctx, c.cells()[1])
}
