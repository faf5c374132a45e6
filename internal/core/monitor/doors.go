package monitor

import "ledgerline/internal/core/node"

const (
	// gatewayQuietTicks is half as much again as the time between a gateway's echoes. It is all that an outage of the gateways costs a lease.
	gatewayQuietTicks = 3 * node.Tenth / 2
	// A client that has lost its gateways tries ever more rarely. So it gets twice the length of the outage to come
	// back, up to returnTicks. Much more, and a write that waits for a dead client's cache lease would be refused.
	returnTicks = node.Second
)

// doors follows whether clients have a way into the cell. Every monitor keeps it, so that a new leader knows.
// It goes by what the gateways say, since a link can stay up while nothing passes.
type doors struct {
	// heard is set once any gateway has spoken, and quietFor counts from when one last did.
	heard    bool
	quietFor node.Ticks
	// returnIn is what is left of the time that clients get after an outage.
	returnIn node.Ticks
}

func (d *doors) hear(from *node.Peer) {
	if from.Kind != node.Gateway {
		return
	}
	if !d.heard {
		d.returnIn = returnTicks // the whole cell may have been down
	}
	d.heard = true
	d.quietFor = 0
}

func (d *doors) tick() {
	d.quietFor++
	if d.quietFor > gatewayQuietTicks {
		d.returnIn = min(d.returnIn+2, returnTicks)
	} else {
		d.returnIn = max(d.returnIn-1, 0)
	}
}

// expectNobody is for a new cell, which has had no clients.
func (d *doors) expectNobody() { *d = doors{heard: true} }

func (d *doors) areOpen() bool { return d.heard && d.returnIn == 0 }
