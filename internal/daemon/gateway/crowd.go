package gateway

import (
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// An allowance for each name does not bound many names. Together they can keep every seat busy, and the slowest
// then falls behind and loses its place. The leader's brake does not help, since each of them is light there,
// and a weight that is within the rating can be work that is far beyond it.
//
// So all users together have no more in flight than one who is alone. What is ordered cannot be taken back, and this
// keeps it small until a lag can be seen. And the users whose queues stand share a number of allowances, which grows
// while the holders keep up and halves when one lags. A liar that lags can hold it at leastShares, and lower only on a loan.
const (
	// modestPrice is what each user may have in flight, whatever the others have.
	modestPrice = 32
	// standstillTicks is far longer than a round takes, and shorter than an election.
	standstillTicks = 4 * node.Tenth
	// standingTicks is how long a user's queue must have been there for the user to be of the crowd.
	standingTicks = 2 * node.Tenth
	// leastShares come to the rated load. A cell whose two fastest seats cannot do that may go down to starvedShares.
	leastShares   = 1 / userShare
	starvedShares = leastShares / 256
	// shareGrowth is for each view, and doubles the shares in a third of a second.
	shareGrowth = 1.1
	// strainTime is a holder's lag, besides what distance takes. It is far short of what brings a challenger.
	strainTime = 100 * time.Millisecond

	// A holder that lags by dangerTime is half way to a challenger. The crowd may then go down to loanShares,
	// until it has lent loanTicks of the rated load. Time pays that back, at the rate of forgiven.
	dangerTime = 250 * time.Millisecond
	loanShares = leastShares / 16
	loanTicks  = float64(10 * node.Second)
	forgiven   = 0.1
	// The last view of a loan overdraws it. That must be paid back too, but not all of a long wait for a view.
	mostLent = loanTicks + float64(node.Second)
)

// crowd belongs to the actor. It binds nobody until it has seen a view.
type crowd struct {
	// inFlight is the price of the users' calls that are with the voter and needed room. It last grew at filledAt.
	inFlight meta.Weight
	filledAt node.Ticks
	// stoodStillAt is the last tick at which no room had been made for standstillTicks.
	stoodStillAt node.Ticks
	// size is the number of users at this gateway whose queues stand.
	size int
	// shares is the number of allowances that the crowds at all the gateways get together.
	shares float64
	// gateways is at least 1.
	gateways float64
	// credit is what the crowd here had left at creditAt. One call may overdraw it, and not one of each user's.
	credit   float64
	creditAt time.Duration
	// spare is the credit that is withheld below leastShares. Renewals and keepalives may still use it, or a liar could end leases.
	spare float64
	// starved is as in the last view.
	starved bool
	// lent is from 0 to mostLent, as of seenAt.
	lent   float64
	seenAt node.Ticks
}

func (c *crowd) see(view *wire.View, now node.Ticks) {
	var lag time.Duration
	var gateways float64
	for _, member := range view.Members {
		switch member.Role {
		case wire.Member_SERVING:
			gateways++
		case wire.Member_ACTIVE:
			lag = max(lag, time.Duration(member.LagMs)*time.Millisecond)
		}
	}
	lag -= 2 * time.Duration(view.DistanceMs) * time.Millisecond
	c.gateways = max(gateways, 1)
	c.starved = view.Starved
	c.reckonLoan(view.Starved, now)
	switch {
	case c.shares == 0:
		c.shares = leastShares
	case lag > dangerTime:
		c.shares /= 4
	case lag > strainTime && (c.shares < leastShares || view.Starved):
		c.shares /= 2
	case lag > strainTime:
		c.shares = max(c.shares/2, leastShares)
	default:
		// Shares that nobody uses are not saved up, so a new crowd begins with the least.
		enough := max(float64(c.size)*c.gateways, leastShares)
		c.shares = min(c.shares*shareGrowth, enough)
	}
	c.shares = max(c.shares, c.floor(view.Starved))
}

func (c *crowd) reckonLoan(starved bool, now node.Ticks) {
	var withheld float64
	if c.size > 0 && !starved {
		withheld = max(1-c.shares/leastShares, 0)
	}
	c.lent = min(max(c.lent+(withheld-forgiven)*float64(now-c.seenAt), 0), mostLent)
	c.seenAt = now
}

func (c *crowd) floor(starved bool) float64 {
	switch {
	case starved:
		return starvedShares
	case c.lent < loanTicks:
		return loanShares
	}
	return leastShares
}

// hasRoom goes by the votes of two seats, so a liar cannot take the room away.
func (c *crowd) hasRoom(allowed allowance) bool {
	return float64(c.inFlight)*c.gateways < allowed.inFlightAlone
}

func (c *crowd) noteStandstill(allowed allowance, now node.Ticks) {
	if c.inFlight > 0 && !c.hasRoom(allowed) && now-c.filledAt > standstillTicks {
		c.stoodStillAt = now
	}
}

// here is the number of allowances that the crowd gets at this gateway.
func (c *crowd) here() float64 { return c.shares / max(c.gateways, 1) }

func (c *crowd) earn(allowed allowance, now time.Duration) {
	earned := allowed.perSecond * (now - c.creditAt).Seconds()
	c.credit = min(c.credit+c.here()*earned, c.here()*allowed.burst)
	withheld := max(leastShares-c.shares, 0) / max(c.gateways, 1)
	if c.starved {
		// The seats cannot do the rating, and no liar can make it seem so.
		withheld = min(withheld, c.here())
	}
	c.spare = min(c.spare+withheld*earned, withheld*allowed.burst)
	c.creditAt = now
}

func (c *crowd) hasSavedUp(allowed allowance) bool { return c.credit >= c.here()*allowed.burst/2 }
