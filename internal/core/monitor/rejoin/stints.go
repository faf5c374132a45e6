package rejoin

// Stint names one admission of a monitor by its peers, and lasts as long as its warden vouches for it.
// No disk or folder holds it, so a second machine cannot have the same, whatever it was given a copy of.
type Stint struct {
	// Rank orders a monitor's stints. It is 0 if none is known.
	Rank uint64
	// Draw tells apart two that took one rank.
	Draw Nonce
}

// Before orders the stints of one monitor.
func (s Stint) Before(t Stint) bool {
	if s.Rank != t.Rank {
		return s.Rank < t.Rank
	}
	return s.Draw < t.Draw
}

// Stints has a monitor's own stint, and the latest that it knows of each peer, by their IDs.
//
// A Gate is safe if all earlier instances of the monitor are dead when it first asks. On a machine
// that has been replaced, one may run on. So all that a monitor sends carries its Stints, and it heeds
// only a peer's latest. Every majority with the old copy has one of the peers that admitted the
// new one, and whoever counts that peer's word has learned from it not to count the old copy's.
type Stints [MaxMonitors + 1]Stint

// Learn takes the stints that came with a message, before anything else of it is looked at.
// It reports whether there was news, which must be saved before any inquiry is answered.
func (s *Stints) Learn(told Stints, g *Gate) (news bool) {
	for id, stint := range told {
		if ID(id) == g.self || !s[id].Before(stint) {
			continue
		}
		s[id] = stint
		news = true
		if !g.Settled() {
			// The copy that answered knows nothing of what the later one has helped to commit.
			g.Forget(ID(id))
		}
	}
	return news
}

// Heeds reports whether a message is from the latest stint of its sender.
func (s *Stints) Heeds(sender ID, told Stints) bool { return !told[sender].Before(s[sender]) }
