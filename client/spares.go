package client

import (
	"errors"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"
)

// A spare is any link that the client can do without. It must never keep out another client's only link,
// whether descriptors are short in a gateway or in this process (journal/many-connections.md).

// refusedFor is the least time for which a gateway that has refused a spare is not asked for another.
const refusedFor = 2 * time.Minute

// openLinks counts the links of all the process's clients.
var openLinks atomic.Int64

// isProcessCrowded leaves a quarter of the descriptors to the links that are needed, and to the program.
func isProcessCrowded() bool { return uint64(openLinks.Load()) >= mostOpenFiles()/4*3 }

// isServed reports whether the link in use is in touch with its cell, so that any other is a spare.
func (c *cell) isServed() bool { return c.link != nil && !c.link.cutOff && !c.link.isSilent() }

func (c *cell) mayDialSpare(gateway int) bool {
	until, refused := c.refusedUntil[gateway]
	return (!refused || now() >= until) && !isProcessCrowded()
}

// noteRefusal learns from a handshake's error. A gateway that is down sends no alert, and is soon tried again.
func (c *cell) noteRefusal(gateway int, err error) {
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "remote error" {
		c.refusedUntil[gateway] = now() + refusedFor + rand.N(refusedFor)
	}
}

// giveBackSpares ends the idle spares at gateways that have said that they are crowded.
func (c *cell) giveBackSpares() {
	for _, l := range c.links {
		if l != nil && l.crowded && l != c.link && l.inFlight == 0 && c.isServed() {
			l.cancel()
		}
	}
}
