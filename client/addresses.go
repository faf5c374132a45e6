package client

import "slices"

// follow takes a gateway's list of the cluster. One comes with each link, and again when gateways move.
func (c *Client) follow(listed []CellConfig, cutOff bool) {
	c.learn(listed)
	cells := c.cells()
	for i := range min(len(listed), len(cells)) {
		cells[i].followGateways(listed[i].Gateways, cutOff)
	}
}

func (c *cell) followGateways(listed []string, cutOff bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cutOff && c.listed != nil {
		return // that gateway may have been replaced long ago
	}
	addresses := revised(c.gateways.all(), c.listed, listed)
	c.leaveUnlisted(listed)
	c.listed = listed
	for len(c.links) < len(addresses) {
		c.links = append(c.links, nil)
		c.dialling = append(c.dialling, false)
	}
	c.gateways.addresses.Store(&addresses)
}

// leaveUnlisted sends new calls another way if the gateway in use is about to be stopped.
// A write without a session that is in flight then would have an unknown outcome.
func (c *cell) leaveUnlisted(listed []string) {
	goes := func(l *link) bool {
		address := c.gateways.address(l.gateway)
		return slices.Contains(c.listed, address) && !slices.Contains(listed, address)
	}
	stays := slices.IndexFunc(c.links, func(l *link) bool { return l != nil && !l.cutOff && !l.isSilent() && !goes(l) })
	if c.link != nil && goes(c.link) && stays >= 0 {
		c.use(c.links[stays])
	}
}

// revised returns a client's addresses once one list of a cell's gateways has followed another, which is nil
// at first. A new gateway takes the index of one that has gone, and no index is ever given up.
//
// An address that no list has had is the configuration's own, and remains. A client that was given only
// some of the gateways, or reaches them all by other names, gains none but in the place of one of its own.
func revised(known, old, now []string) []string {
	if old == nil {
		old = now
	}
	usesAll := len(known) >= len(old) && slices.ContainsFunc(known, func(address string) bool { return slices.Contains(old, address) })
	known = slices.Clone(known)
	for at, address := range now {
		replaced := -1
		if at < len(old) && !slices.Contains(now, old[at]) {
			replaced = slices.Index(known, old[at])
		}
		switch {
		case slices.Contains(known, address):
		case replaced >= 0:
			known[replaced] = address
		case usesAll:
			known = append(known, address)
		}
	}
	return known
}
