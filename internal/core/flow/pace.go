package flow

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// Fair turns share a full cell, but a full cell is slower for everybody. So while other names are at
// work, one user cannot fill it. An administrator, who may stand for a whole site, has no such pace.
const (
	// A user's pace is this much price a second for each rated operation, which is about a tenth of the cell.
	userShare = 0.25
	// It may save up burstTime of that, and have flightTime of it unanswered, besides what two commits and the seats' stalls take.
	// The second bound is for requests that cost far more than they weigh.
	burstTime  = 12 * time.Millisecond
	flightTime = 16 * time.Millisecond

	// A change to the tree can make an event in each of several feeds, and a rename four.
	changePrice = 2
	renamePrice = 11
	// What it writes goes to every disk of the cell, and costs 1 for each priceBytes.
	priceBytes = 256

	// presentTicks is how long a name counts as at work after a request. Renewals and keepalives count only if they are a flood.
	presentTicks = 5 * node.Second
	// Every namesTicks a gateway tells the others of up to mostTold names, the busiest first.
	namesTicks = 2 * tellTicks
	mostTold   = 16
	// spreadTicks is how long a name counts as using another gateway after that has told of it.
	spreadTicks = node.Second
)

// CostOf prices a call at its weight, and more for what a weight leaves out: the records that a write changes in every store.
func CostOf(op meta.Op, weight meta.Weight, bytes int) Cost {
	// Urgent calls take turns one for one, so a renewal that is padded to weigh more must wait like any other call.
	cost := Cost{Weight: weight, Price: max(weight, 1), Urgent: op.IsUrgent() && weight <= 1, Polls: op == meta.OpAudit}
	switch {
	case op == meta.OpRename:
		cost.Price += renamePrice
	case op.ChangesTree():
		cost.Price += changePrice + meta.Weight(bytes/priceBytes)
	}
	return cost
}

// Pace is what one name may still send.
type Pace struct {
	hash  uint64
	admin bool
	// untold is the weight of its requests since the gateway last told of its callers.
	untold uint64
	// elsewhere counts the other gateways that share its pace.
	elsewhere int
	// credit is what it had left at creditAt. The last call may overdraw it, so that any call can be sent.
	credit   float64
	creditAt time.Duration
}

// NewPace returns that of a name which has sent nothing.
func NewPace(name string, admin bool) Pace { return Pace{hash: HashOf(name), admin: admin} }

// HashOf is how gateways tell each other of a name.
func HashOf(name string) uint64 {
	sum := wire.Hash([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

func (p *Pace) spread() float64 { return float64(1 + p.elsewhere) }

// Company knows which names are at work in the cell, and what each user may have meanwhile.
type Company struct {
	// present has each name that is at work, here or elsewhere, by its hash.
	present map[uint64]*presence
	// sole is the hash of the only present name, or else nobody or several.
	sole atomic.Uint64
	// untold are the paces whose field of that name is above 0.
	untold []*Pace
	// allowed is for the whole cell. It is zero until a view has come.
	allowed struct{ perSecond, burst, inFlight float64 }
}

// No name has one of these hashes, but by a chance that is too small to matter.
const (
	nobody  = 0
	several = 1
)

type presence struct {
	seenAt node.Ticks
	// toldAt is when each other gateway last told of the name.
	toldAt map[string]node.Ticks
}

// HasOthers reports whether any name but this one is at work. Any goroutine may call it.
func (c *Company) HasOthers(p *Pace) bool {
	sole := c.sole.Load()
	return sole != nobody && sole != p.hash
}

func (c *Company) binds(p *Pace) bool { return !p.admin && c.allowed.perSecond > 0 && c.HasOthers(p) }

func (c *Company) earn(p *Pace, now time.Duration) {
	earned := c.allowed.perSecond * (now - p.creditAt).Seconds()
	p.credit = min(p.credit+earned/p.spread(), c.allowed.burst/p.spread())
	p.creditAt = now
}

func (c *Company) noteWork(p *Pace, weight meta.Weight, now node.Ticks) {
	if p.untold == 0 {
		c.untold = append(c.untold, p)
		c.meet(p.hash, now)
	}
	p.untold += uint64(max(weight, 1))
}

func (c *Company) meet(hash uint64, now node.Ticks) *presence {
	name := c.present[hash]
	if name == nil {
		name = new(presence)
		if c.present == nil {
			c.present = map[uint64]*presence{}
		}
		c.present[hash] = name
		c.count()
	}
	name.seenAt = now
	return name
}

func (c *Company) count() {
	if len(c.present) > 1 {
		c.sole.Store(several)
		return
	}
	sole := uint64(nobody)
	for hash := range c.present {
		sole = hash
	}
	c.sole.Store(sole)
}

func (c *Company) see(view *wire.View, self string, now node.Ticks) {
	commit := time.Duration(max(view.Budget.GetCommitMs(), view.DistanceMs)) * time.Millisecond
	delay := time.Duration(view.Budget.GetDelayMs()) * time.Millisecond
	c.allowed.perSecond = userShare * float64(view.RatedLoad)
	c.allowed.burst = c.allowed.perSecond * burstTime.Seconds()
	c.allowed.inFlight = c.allowed.perSecond * (flightTime + 2*commit + delay).Seconds()
	for _, callers := range view.Callers {
		if callers.Gateway == self {
			continue
		}
		for _, hash := range callers.Names {
			name := c.meet(hash, now)
			if name.toldAt == nil {
				name.toldAt = map[string]node.Ticks{}
			}
			name.toldAt[callers.Gateway] = now
		}
	}
}

// tell returns the names to tell the other gateways of, or nil.
func (c *Company) tell(now node.Ticks) *wire.Callers {
	if now%node.Second == 0 {
		maps.DeleteFunc(c.present, func(_ uint64, name *presence) bool { return now-name.seenAt > presentTicks })
		c.count()
	}
	if now%namesTicks != 0 || len(c.untold) == 0 {
		return nil
	}
	slices.SortFunc(c.untold, func(a, b *Pace) int { return cmp.Compare(b.untold, a.untold) })
	callers := new(wire.Callers)
	for _, p := range c.untold {
		if len(callers.Names) < mostTold {
			callers.Names = append(callers.Names, p.hash)
		}
		p.untold = 0
		p.elsewhere = 0
		for _, toldAt := range c.meet(p.hash, now).toldAt {
			if now-toldAt < spreadTicks {
				p.elsewhere++
			}
		}
	}
	clear(c.untold)
	c.untold = c.untold[:0]
	return callers
}
