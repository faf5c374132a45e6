package monitor

import (
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// gatewayQuietTicks is half as much again as the time between a gateway's echoes. It is all that an outage of the gateways costs a lease.
	gatewayQuietTicks = 3 * node.Tenth / 2
	// A client that has lost its gateways tries ever more rarely. So it gets twice the length of the outage to come
	// back, up to returnTicks. Much more, and a write that waits for a dead client's cache lease would be refused.
	returnTicks = node.Second
	// Outages that follow each other closely must not stop lease time for good. So each tick that clients get
	// is owed, until lease time has run for returnCost ticks. They can have two full returns in a row.
	returnCost = 4
	mostOwed   = 2 * returnTicks * returnCost
)

// doors follows whether clients have a way into the cell. Every monitor keeps it, so that a new leader knows.
// It goes by what the gateways say, since a link can stay up while nothing passes.
type doors struct {
	// heard is set once any gateway has spoken, and quietFor counts from when one last did.
	heard    bool
	quietFor node.Ticks
	// returnIn is what is left of the time that clients get after an outage.
	returnIn node.Ticks
	// owed is how long lease time must run to make up for the earlier returns.
	owed node.Ticks
	// closed has the gateways whose last echo said so. They still speak, for the answers that they owe.
	closed map[string]bool
}

func (d *doors) hear(from *node.Peer, message *wire.Message) {
	if from.Kind != node.Gateway {
		return
	}
	if echo := message.GetEcho(); echo != nil {
		if d.closed == nil {
			d.closed = map[string]bool{}
		}
		d.closed[from.ID] = echo.Closed
	}
	if d.closed[from.ID] {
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
	switch {
	case d.isQuiet():
		d.returnIn = min(d.returnIn+2, returnTicks, (mostOwed-d.owed)/returnCost)
	case d.returnIn > 0:
		d.returnIn--
		d.owed += returnCost
	case d.owed > 0:
		d.owed--
	}
}

// expectNobody is for a new cell, which has had no clients.
func (d *doors) expectNobody() { *d = doors{heard: true} }

func (d *doors) isQuiet() bool { return d.quietFor > gatewayQuietTicks }

func (d *doors) areOpen() bool { return d.heard && !d.isQuiet() && d.returnIn == 0 }
