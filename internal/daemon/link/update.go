package link

import "errors"

var errMoved = errors.New("the layout has changed")

// Update takes a new list of addresses, in which nodes and wardens may have
// moved, come or gone. It belongs to the node's loop.
func (m *Mesh) Update(nodes []Address) {
	here := Address{ID: m.self.ID, Kind: m.self.Kind}
	listed := map[string]Address{}
	for _, there := range nodes {
		listed[there.ID] = there
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, there := range listed {
		switch {
		case m.peers[id] != nil:
		case dials(there, here):
			m.peers[id] = newPeer(there)
		case dials(here, there):
			m.peers[id] = newPeer(there)
			m.beginDialing(m.peers[id])
		}
	}
	for id, p := range m.peers {
		p.relocate(listed[id])
	}
}

func newPeer(at Address) *peer {
	return &peer{ID: at.ID, address: at, meters: metersFor(at.ID), ration: newRation()}
}

// relocate takes the peer's address, which is zero if it is no longer listed.
func (p *peer) relocate(to Address) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.address.Below = to.Below
	p.address.Pass = to.Pass // a new pass is no reason to end a link, which it never vouched for
	if to == p.address {
		return
	}
	if p.newest != nil {
		p.newest.close(errMoved)
	}
	p.address = to
	p.resident = ""
}

func (p *peer) at() Address {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.address
}

// peer looks a peer up for any goroutine but the loop's, which needs no lock.
func (m *Mesh) peer(id string) *peer {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.peers[id]
}
