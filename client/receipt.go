package client

import (
	"fmt"

	"ledgerline/api"
	"ledgerline/meta"
)

// ErrRolledBack is the kind of meta.NoMajority for a client that has seen rounds which its cell no longer has.
// Its inode numbers, leases and cursors may mean other things by now. A new client is served.
var ErrRolledBack = fmt.Errorf("%w: the cell has been rolled back, and lacks what this client has seen; restart the client to go on without that", meta.NoMajority)

// takeReceipt keeps the latest that any of the cell's gateways has sent. Only the holder of the cell's lock replaces it.
func (c *cell) takeReceipt(body []byte) {
	receipt, isHonoured := api.ParseReceipt(string(body))
	c.rolledBack = !isHonoured
	if isHonoured && receipt.Time > c.gateways.receipt.Load().Time {
		c.gateways.receipt.Store(&receipt)
	}
}
