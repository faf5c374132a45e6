package admission

import "ledgerline/internal/core/node"

const (
	// Every fadeTicks a gateway multiplies each charge by fade, which about halves it in a second.
	fadeTicks = node.Tenth
	fade      = 0.93
	// A charge is at most maxAsks times what its name has just asked for, which is more than a steady
	// load comes to. A flood that has ended would otherwise make the next look light for seconds.
	maxAsks = 20
)

// isHeavy reports whether a charge is among the highest. A name that is refused is not
// charged, so the heaviest falls until others are heavy too, and those share what is left.
func isHeavy(charge, heaviest float64) bool { return 2*charge >= heaviest }

// Charges is the cost of each name's recent requests at one gateway. It forgets a name
// that has been quiet for a second or two. The zero value is ready for use.
type Charges struct {
	ticks  node.Ticks
	byName map[string]*tab
	// heaviest is at least every charge, and exactly the highest after a fading.
	heaviest float64
}

// tab is one name's. Asked includes what was refused, and is halved at each fading.
type tab struct{ charge, asked float64 }

// Add charges a name, and returns its charge and whether that is among the highest here.
func (c *Charges) Add(name string, cost uint32) (charge uint32, heavy bool) {
	if c.byName == nil {
		c.byName = map[string]*tab{}
	}
	t := c.byName[name]
	if t == nil {
		t = new(tab)
		c.byName[name] = t
	}
	t.charge += float64(cost)
	t.asked += float64(cost)
	c.heaviest = max(c.heaviest, t.charge)
	return uint32(t.charge), isHeavy(t.charge, c.heaviest)
}

// Refund takes back the charge for a request that was refused, and so cost the seats nothing.
func (c *Charges) Refund(name string, cost uint32) {
	t := c.byName[name]
	if t != nil {
		t.charge = max(t.charge-float64(cost), 0)
	}
}

// Tick advances the charges' time.
func (c *Charges) Tick() {
	c.ticks++
	if c.ticks%fadeTicks != 0 {
		return
	}
	c.heaviest = 0
	for name, t := range c.byName {
		t.asked /= 2
		t.charge = min(t.charge*fade, maxAsks*t.asked)
		c.heaviest = max(c.heaviest, t.charge)
		if t.charge < 0.5 && t.asked < 0.5 {
			delete(c.byName, name)
		}
	}
}
