package monitor

import (
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// A client that has lost its gateways tries ever more rarely. So it gets twice the length of the outage to come
	// back, up to returnTicks. Much more, and a write that waits for a dead client's cache lease would be refused.
	returnTicks = node.Second
	// Clients that come back in a crowd queue for their handshakes. They get that time too, up to crowdTicks.
	crowdTicks = 15 * node.Second
	// Outages that follow each other closely must not stop lease time for good. So each tick that clients get
	// is owed, until lease time has run for returnCost ticks. They can have two full returns in a row.
	returnCost = 4
)

// doors follows whether clients have a way into the cell. Every monitor keeps it, so that a new leader knows.
// It goes by what the gateways say, since a link can stay up while nothing passes.
type doors struct {
	// heard is set once any gateway has spoken, and quietFor counts from when one last did.
	heard    bool
	quietFor node.Ticks
	// returning is the time that clients get after an outage, and queueing that for their handshakes.
	returning, queueing stay
	// For expectedFor, a queue is taken for the clients of a gateway that was lost. Any other may be one user's flood.
	expectedFor node.Ticks
	// closed has the gateways whose last echo said so. They still speak, for the answers that they owe.
	closed map[string]bool
	// flooded has those whose queue was there before anybody was expected.
	flooded map[string]bool
}

// stay is a time for which lease time stands still.
type stay struct {
	left node.Ticks
	// owed is how long lease time must run to make up for the earlier ones.
	owed node.Ticks
}

// extend lets it last so much longer, as far as no more than a time in all is owed for.
func (s *stay) extend(left, most node.Ticks) {
	s.left = min(left, most-(s.owed+returnCost-1)/returnCost)
}

func (s *stay) tick() {
	if s.left > 0 {
		s.left--
		s.owed += returnCost
	} else {
		s.owed = max(s.owed-1, 0)
	}
}

func (d *doors) hear(from *node.Peer, message *wire.Message) {
	if from.Kind != node.Gateway {
		return
	}
	echo := message.GetEcho()
	if echo != nil {
		if d.closed == nil {
			d.closed, d.flooded = map[string]bool{}, map[string]bool{}
		}
		d.closed[from.ID] = echo.Closed
	}
	if d.closed[from.ID] {
		return
	}
	if !d.heard {
		d.returning.left = returnTicks // the whole cell may have been down
		d.expectCrowd()
	}
	d.heard = true
	d.quietFor = 0
	if echo != nil {
		d.flooded[from.ID] = echo.Queueing && (d.flooded[from.ID] || d.expectedFor == 0)
	}
	if echo.GetQueueing() && !d.flooded[from.ID] {
		d.queueing.extend(returnTicks/2, crowdTicks)
		if d.queueing.left == returnTicks/2 {
			d.expectCrowd()
		}
	}
}

// expectCrowd follows the loss of a gateway.
func (d *doors) expectCrowd() { d.expectedFor = 2 * returnTicks }

func (d *doors) tick() {
	d.quietFor++
	if d.isQuiet() {
		d.returning.extend(min(d.returning.left+2, returnTicks), 2*returnTicks)
		d.expectCrowd()
		return
	}
	d.expectedFor = max(d.expectedFor-1, 0)
	d.returning.tick()
	d.queueing.tick()
}

// expectNobody is for a new cell, which has had no clients.
func (d *doors) expectNobody() { *d = doors{heard: true} }

func (d *doors) isQuiet() bool { return d.quietFor > outageTicks }

func (d *doors) areOpen() bool {
	return d.heard && !d.isQuiet() && d.returning.left <= 0 && d.queueing.left <= 0
}
