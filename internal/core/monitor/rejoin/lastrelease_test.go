package rejoin

// In the models, any monitor may act as the last release does at any move. That covers
// every mixture of the two in an upgrade, and every log that the last one leaves behind.

// marker is what the last release proposes once a demotion has been committed.
const marker = Demotion + 1

// lastReleasesNext is its Roster.Next, for a leader that finds one peer or Nobody absent.
func lastReleasesNext(r Roster, monitors int, absent ID, met Generations) (change Change, due bool) {
	demoted := r.Demoted()
	if r.Pending {
		withdraws := r.Last.Step == Demotion && r.Last.Succeeded == Nobody && absent != demoted
		return Change{Step: Promotion, Monitor: Nobody, Generations: r.Last.Generations}, withdraws
	}
	change = Change{Step: r.Last.Step, Monitor: demoted, Generations: r.Last.Generations}
	for id, generation := range met {
		if generation > change.Generations[id] && (demoted == Nobody || demoted == ID(id)) {
			change.Succeeded = ID(id)
			change.Generations[id] = generation
			return change, true
		}
	}
	switch {
	case monitors != 3:
		return Change{}, false
	case demoted == Nobody:
		change.Step = Demotion
		change.Monitor = absent
		return change, absent != Nobody
	case demoted != absent:
		change.Step = Promotion
		return change, true
	}
	change.Step = marker
	return change, r.Last.Step == Demotion
}

// hasMarkerFrom reports whether a peer's answer ends with the marker of the third monitor.
func (m *monitor) hasMarkerFrom(peer ID) bool {
	change := m.gate.answers[peer].Roster.Last
	return change.Step == marker && change.Monitor != m.id && change.Monitor != peer && m.gate.Member(peer, m.standing())
}

// inquireOfOne asks such a peer for the second time, and takes its word alone.
func (c *cell) inquireOfOne(asker, peer *monitor) {
	c.inquire(asker, peer)
	if asker.hasMarkerFrom(peer.id) {
		asker.join(asker.gate.admit(asker.standing()))
	}
}
