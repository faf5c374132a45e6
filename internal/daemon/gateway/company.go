package gateway

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync/atomic"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// presentTicks is how long a name counts as at work after a request. Renewals and keepalives count only if they are a flood.
	presentTicks = 5 * node.Second
	// Every tellTicks a gateway tells the others of up to mostTold names, the busiest first.
	tellTicks = node.Tenth
	mostTold  = 16
	// spreadTicks is how long a name counts as using another gateway after that has told of it.
	spreadTicks = node.Second
)

// company knows which names are at work in the cell. It belongs to the actor, but for
// hasOthers. Its zero value is ready for use.
type company struct {
	// present has each name that is at work, here or elsewhere, by its hash.
	present map[uint64]*presence
	// sole is the hash of the only present name, or else nobody or several.
	sole atomic.Uint64
	// untold are the paces whose weight is above 0, and queued those that have a call waiting.
	untold, queued []*pace
	// allowance is what a user gets in the whole cell while it has company. It is zero until a view has come.
	allowance allowance
	crowd     crowd
	line      line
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

func hashOf(name string) uint64 {
	sum := wire.Hash([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// work notes a request that makes its name present.
func (c *company) work(p *pace, weight uint64, now node.Ticks) {
	if p.weight == 0 {
		c.untold = append(c.untold, p)
		c.meet(p.hash, now)
	}
	p.weight += weight
}

func (c *company) meet(hash uint64, now node.Ticks) *presence {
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

// hasOthers reports whether any name but this one is at work.
func (c *company) hasOthers(p *pace) bool {
	sole := c.sole.Load()
	return sole != nobody && sole != p.hash
}

func (c *company) count() {
	switch len(c.present) {
	case 0:
		c.sole.Store(nobody)
	case 1:
		for hash := range c.present {
			c.sole.Store(hash)
		}
	default:
		c.sole.Store(several)
	}
}

func (c *company) see(view *wire.View, self string, now node.Ticks) {
	c.allowance = allowanceIn(view)
	c.crowd.see(view, now)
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

// gatewaysOf counts the gateways among which a name's allowance is divided.
func (c *company) gatewaysOf(p *pace, now node.Ticks) int {
	count := 1
	name := c.present[p.hash]
	if name == nil {
		return count
	}
	for _, toldAt := range name.toldAt {
		if now-toldAt < spreadTicks {
			count++
		}
	}
	return count
}

func (g *gateway) tickCompany() {
	c := &g.company
	if g.ticks%tellTicks != 0 {
		return
	}
	slices.SortFunc(c.untold, func(a, b *pace) int { return cmp.Compare(b.weight, a.weight) })
	var names []uint64
	for _, p := range c.untold {
		if len(names) < mostTold {
			names = append(names, p.hash)
		}
		p.weight = 0
		p.gateways = c.gatewaysOf(p, g.ticks)
	}
	clear(c.untold)
	c.untold = c.untold[:0]
	if len(names) > 0 {
		g.TellCallers(names)
	}
	if g.ticks%node.Second == 0 {
		maps.DeleteFunc(c.present, func(_ uint64, name *presence) bool { return g.ticks-name.seenAt > presentTicks })
		c.count()
	}
}
