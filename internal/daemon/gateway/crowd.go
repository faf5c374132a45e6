package gateway

import (
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// An allowance for each name does not bound many names. Together they can keep every seat busy, and the slowest
// then falls behind and loses its place. So the users whose queues stand share a number of allowances, which
// grows while the holders keep up and halves when one lags. A liar that lags can hold it at leastShares, and no lower.
const (
	// standingTicks is how long a user's queue must have been there for the user to be of the crowd.
	standingTicks = 2 * node.Tenth
	// leastShares come to the rated load. A cell whose two fastest seats cannot do that may go down to starvedShares.
	leastShares   = 1 / userShare
	starvedShares = leastShares / 256
	// shareGrowth is for each view, and doubles the shares in a third of a second.
	shareGrowth = 1.1
	// strainTime is a holder's lag, besides what distance takes. It is far short of what brings a challenger.
	strainTime = 100 * time.Millisecond
)

// crowd belongs to the actor. Its zero value binds nobody.
type crowd struct {
	// size is the number of users at this gateway whose queues stand.
	size int
	// shares is the number of allowances that the crowds at all the gateways get together.
	shares   float64
	gateways int
}

func (c *crowd) see(view *wire.View) {
	var lag time.Duration
	c.gateways = 0
	for _, member := range view.Members {
		switch member.Role {
		case wire.Member_SERVING:
			c.gateways++
		case wire.Member_ACTIVE:
			lag = max(lag, time.Duration(member.LagMs)*time.Millisecond)
		}
	}
	least := leastShares
	if view.Starved {
		least = starvedShares
	}
	if lag > strainTime+2*time.Duration(view.DistanceMs)*time.Millisecond {
		c.shares = max(c.shares/2, least)
		return
	}
	// Shares that nobody uses are not saved up, so a new crowd begins with the least.
	enough := max(float64(c.size*c.gateways), leastShares)
	c.shares = max(min(c.shares*shareGrowth, enough), least)
}

// parts is the number by which the allowance of each of the crowd is divided here.
func (c *crowd) parts() float64 {
	if c.shares == 0 {
		return 1
	}
	return float64(c.size*c.gateways) / c.shares
}
