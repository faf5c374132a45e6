package rejoin

import (
	"bytes"
	"slices"
)

// code is a state with all left out that can no longer matter, so that the search
// takes more states for one. Every number in the model fits a byte.
type code []byte

func (b code) flag(set bool) code {
	if set {
		return append(b, 1)
	}
	return append(b, 0)
}

func (b code) position(p Position) code { return append(b, byte(p.Term), byte(p.Index)) }

// naming gives each monitor another ID.
type naming [MaxMonitors + 1]ID

func (b code) change(c Change, names *naming) code {
	// One monitor moves at most, and once.
	return b.flag(c.Succeeded != Nobody).flag(c.Generations != Generations{})
}

func (b code) log(l *log, names *naming) code {
	b = append(b, l.length)
	for _, e := range l.entries[:l.length] {
		b = append(b, e.term, byte(e.kind)).change(e.change, names)
	}
	return b
}

// disk has the commit index only as far as the roster depends on it.
func (b code) disk(d *disk, names *naming) code {
	var committedChanges byte
	for _, e := range d.log.entries[:d.committed] {
		if e.kind == membership {
			committedChanges++
		}
	}
	return append(b, committedChanges, byte(d.term), byte(names[d.vote])).log(&d.log, names)
}

// own encodes what a monitor has, but for what it keeps about each peer.
func (c *cell) own(b code, m *monitor, names *naming) code {
	b = append(b, byte(m.role), byte(m.instance), byte(m.stints[m.id].Rank)).disk(&m.disk, names).flag(m.unsaved)
	b = b.flag(m.gate.admitted).position(m.gate.floor)
	b = b.flag(m.refilling)
	if m.role == leader {
		b = append(b, m.committed)
	}
	if m.forgets() && c.left.rollbacks > 0 || !m.forgets() && c.left.crashes > 0 {
		noted := m.note.Folder
		b = append(b, byte(noted.Term), byte(names[noted.Vote])).position(noted.Last).position(m.note.Floor)
	}
	return b
}

// about encodes what a monitor keeps about a peer.
func (c *cell) about(b code, m, peer *monitor, names *naming) code {
	a := m.gate.answers[peer.id]
	b = append(b, m.matched[peer.id], m.votes>>peer.id&1, byte(m.starts.answered[peer.id])).flag(a.heard)
	b = b.flag(a.Blank && m.log.length == 0).flag(a.Refilling && m.refilling).flag(a.Refilling && m.refilling && a.Last.Index > GenesisIndex)
	b = append(b, byte(m.gate.met[peer.id]), byte(m.stints[peer.id].Rank))
	if (c.left.admissions > 0 || c.moved()) && !m.gate.Settled() {
		b = b.flag(a.Refilling).flag(a.Roster.Pending)
	}
	switch {
	case !m.gate.admitted:
		b = append(b, byte(a.Term)).flag(a.repeated).position(a.Last).change(a.Roster.Last, names).flag(a.Used)
	case !m.gate.Settled():
		// Only an answer below the floor can lower it.
		if m.gate.Fit(a.Last) {
			a.Last = m.gate.floor
		}
		b = b.flag(a.repeated).position(a.Last).change(a.Roster.Last, names).flag(a.Used)
	}
	// The instances that a monitor was told of matter only if it can still lead.
	if m.starts.Relays() && (m.role != follower || c.left.elections > 0) {
		for instance := peer.instance/100*100 + 1; instance <= peer.instance; instance++ {
			b = b.flag(m.starts.knows(peer.id, instance))
		}
	}
	return b
}

// encode numbers the monitors that keep their disks by how they look, since their IDs make no difference.
func (c *cell) encode(b code) code {
	var unnamed naming
	var looks [MaxMonitors + 1]code
	var room [MaxMonitors + 1][128]byte
	order := append(make([]*monitor, 0, MaxMonitors+1), c.monitors[1:c.size+1]...)
	for _, m := range order[1:] {
		looks[m.id] = c.about(c.own(room[m.id][:0], m, &unnamed), order[0], m, &unnamed)
		for _, peer := range order {
			if peer.role != follower {
				looks[m.id] = append(looks[m.id], peer.matched[m.id], peer.votes>>m.id&1)
			}
		}
		looks[m.id] = c.about(looks[m.id], m, order[0], &unnamed)
	}
	slices.SortFunc(order[1:], func(a, b *monitor) int { return bytes.Compare(looks[a.id], looks[b.id]) })
	var names naming
	for i, m := range order {
		names[m.id] = ID(i + 1)
	}
	if c.moved() {
		successor := c.monitors[c.size+1]
		order = append(order, successor)
		b = append(b, byte(names[successor.id]))
	}

	for _, m := range order {
		b = c.own(b, m, &names)
		for _, peer := range order {
			if peer != m {
				b = c.about(b, m, peer, &names)
			}
		}
	}
	b = append(b, c.left.elections, c.left.writes, c.left.changes, c.left.rollbacks, c.left.crashes, c.left.admissions)
	if c.left.rollbacks > 0 {
		b = append(b, c.left.backups)
		for i := range c.backups {
			b = b.disk(&c.backups[i], &names)
		}
	}
	b = append(b.log(&c.chosen, &names), c.chosenIn[:c.chosen.length]...)
	return append(b, byte(c.led), byte(c.led>>8), byte(c.led>>16))
}
