package rejoin

// Gate admits one instance of one monitor.
//
// Until it is admitted, the monitor takes no part in Raft. From then on it votes in no
// term in which an earlier instance may have voted, and helps to elect no log that lacks an
// entry which an earlier instance may have helped to commit. Waive keeps this only if the
// monitor's disk was not rolled back unnoticed.
type Gate struct {
	self     ID
	monitors int
	admitted bool
	// floor stands in for the end of the log that this monitor may have lost. It never
	// rises after admission, and is zero once the monitor's own log has reached it.
	floor Position
	// answers has each peer's latest, all given after this instance began.
	answers [MaxMonitors + 1]answer
	// met has this monitor's generation, and the latest of each peer that this instance has met.
	met Generations
	// recovery is the least term of the log that the last known recovery began.
	recovery Term
}

type answer struct {
	// heard is set by any answer, and repeated by one that was asked for while Repeats held.
	heard, repeated bool
	Standing
}

// NewGate returns the gate of a monitor that has just started.
func NewGate(self ID, generation Generation, monitors int) Gate {
	g := Gate{self: self, monitors: monitors}
	g.met[self] = generation
	return g
}

// KnowOfRecovery says that a new log was begun, in a term above those of all earlier ones.
// No operator's word then admits a monitor among logs that are all older.
func (g *Gate) KnowOfRecovery(term Term) { g.recovery = term }

func (g *Gate) superseded(s Standing) bool { return s.Last.Term < g.recovery }

// Meet must come before anything else from a copy of a peer, which must be ignored unless it is
// current. If it succeeds another, a leader that has counted that one's word must start over.
func (g *Gate) Meet(peer ID, generation Generation) (current, succeeds bool) {
	if generation <= g.met[peer] {
		return generation == g.met[peer], false
	}
	g.met[peer] = generation
	g.Forget(peer)
	return true, true
}

// Met returns the generations of this monitor and of the copies that it deals with.
func (g *Gate) Met() Generations { return g.met }

// Counts reports whether a peer's votes and acknowledgements count, and it may be sent entries.
func (g *Gate) Counts(peer ID, roster Roster) bool {
	return roster.Lists(peer, g.met[peer])
}

// Listed reports whether this copy is the monitor, by its own log. Otherwise it must not stand.
func (g *Gate) Listed(roster Roster) bool { return roster.Lists(g.self, g.met[g.self]) }

// Member reports whether a copy is the monitor by all the logs that are known: one has committed
// its generation, and none has a later one. An old copy knows nothing of what its successor has
// helped to commit, and a successor that has yet to join knows nothing of what the old copy has.
func (g *Gate) Member(id ID, own Standing) bool {
	generation := g.met[id]
	listed := own.Roster.Lists(id, generation)
	latest := own.Roster.Last.Generations[id]
	for i := range g.answers {
		if g.answers[i].heard {
			roster := &g.answers[i].Roster
			listed = listed || roster.Lists(id, generation)
			latest = max(latest, roster.Last.Generations[id])
		}
	}
	return listed && latest == generation
}

// Admitted reports whether the monitor may take part in Raft.
func (g *Gate) Admitted() bool { return g.admitted }

// Settled reports whether the monitor is admitted and has nothing left to make up.
func (g *Gate) Settled() bool { return g.admitted && g.floor == Position{} }

// Heard reports whether a peer has answered. Raft's messages from one that has not must
// be dropped: it may be a leader that counts on entries which this monitor has lost.
func (g *Gate) Heard(peer ID) bool { return g.answers[peer].heard }

// Floor returns the end of the oldest log that the monitor may help to elect.
func (g *Gate) Floor() Position { return g.floor }

// Fit reports whether the monitor may help to elect a log that ends at last.
func (g *Gate) Fit(last Position) bool { return !last.Before(g.floor) }

// MayStand reports whether the monitor may be a candidate with a log that ends at last.
// A cell's first entry waits until no disk is blank, so that a blank one always means a loss.
func (g *Gate) MayStand(last Position) bool {
	founders := 1
	for _, a := range g.answers {
		if a.heard && !a.Blank {
			founders++
		}
	}
	return g.Fit(last) && (last.Index > GenesisIndex || founders == g.monitors)
}

// Asks reports whether an answer of a peer's may still be needed, by a monitor whose log ends at last.
func (g *Gate) Asks(peer ID, last Position) bool {
	return !g.Heard(peer) || !g.Settled() || !g.MayStand(last)
}

// Vouch admits the monitor if its folder holds all that an earlier instance noted. It has
// then forgotten nothing, and keeps its term and its vote.
func (g *Gate) Vouch(note Note, folder Folder) bool {
	noted := note.Folder
	sameVote := noted.Vote == Nobody || folder.Vote == noted.Vote
	keptVote := folder.Term > noted.Term || folder.Term == noted.Term && sameVote
	if !keptVote || folder.Last.Before(noted.Last) {
		return false
	}
	g.admitted = true
	g.floor = note.Floor
	return true
}

// Saved takes what is now on the monitor's disk. It returns the note that the warden
// must have before any of that is acknowledged.
func (g *Gate) Saved(folder Folder) Note {
	if g.Fit(folder.Last) {
		g.floor = Position{}
	}
	return Note{Folder: folder, Floor: g.floor}
}

// Repeats reports whether the peers are now being asked for the second time.
//
// The first answers only see to it that no leader goes on counting what was forgotten. Until
// the last of them, a leader could commit an entry with a peer that had already answered,
// and then crash before the entry was on its own disk.
func (g *Gate) Repeats(own Standing) bool {
	return g.enough(own, func(a answer) bool { return a.heard })
}

// Hear takes a peer's answer, and what Repeats said when the question was sent.
func (g *Gate) Hear(peer ID, standing Standing, repeated bool) {
	g.answers[peer] = answer{heard: true, repeated: repeated, Standing: standing}
}

// Decide admits the monitor if the answers are enough. It then returns true, and the last
// term in which the monitor must give no vote.
//
// Later answers may lower the floor. The first may have shown entries that were never
// committed and that no log holds any longer.
func (g *Gate) Decide(own Standing) (through Term, admits bool) {
	if !g.enough(own, func(a answer) bool { return a.repeated }) {
		return 0, false
	}
	return g.admit(own)
}

// enough reports whether every vote and entry that the monitor may have forgotten is
// known to a peer whose answer counts.
func (g *Gate) enough(own Standing, counts func(answer) bool) bool {
	heard := 0
	witnesses := 0
	// fellows are members that may have lost some of their log, as this monitor may, unless both logs are empty.
	fellows := 0
	used := own.Used
	for peer, a := range g.answers {
		if !counts(a) {
			continue
		}
		heard++
		used = used || a.Used
		// Two disks that are known to have lost something may have been the only two with an entry. That an earlier
		// instance was admitted shows nothing, since the floor which stood in for its log has gone with it.
		bothLost := own.Refilling && a.Refilling
		switch {
		case !g.Member(ID(peer), own):
		case !bothLost:
			witnesses++
		case own.Last.Index > GenesisIndex || a.Last.Index > GenesisIndex:
			fellows++
		}
	}
	// With nobody left to wait for, the newest log that there is goes before the executors, who may refute it.
	if witnesses+fellows == g.monitors-1 {
		witnesses += fellows
	}
	isNew := heard == g.monitors-1 && !used
	// A majority that this monitor was part of has one more member among so many peers.
	needed := g.monitors - majority(g.monitors) + 1
	return isNew || witnesses >= needed
}

// furthest returns the highest term and the newest log of a member that are known.
func (g *Gate) furthest(own Standing) (term Term, last Position) {
	term = own.Term
	for peer, a := range g.answers {
		term = max(term, a.Term)
		if last.Before(a.Last) && g.Member(ID(peer), own) {
			last = a.Last
		}
	}
	return term, last
}

// Forget drops the answer of a peer that is gone, before a Waive.
func (g *Gate) Forget(peer ID) { g.answers[peer] = answer{} }

// Hindrance is a reason why not even an operator's word lets monitors go on without those that are absent.
type Hindrance uint8

// The hindrances, the gravest first.
const (
	NoHindrance Hindrance = iota
	// Minority is that too few members have answered.
	Minority
	// Superseded is that every log at hand is from before a recovery.
	Superseded
	// Loss is that a disk is known to have lost what only an absent monitor may still hold.
	Loss
)

// Hindrance returns what forbids a Waive with the answers that there are.
func (g *Gate) Hindrance(own Standing) Hindrance {
	present := 1
	newest := own
	for peer, a := range g.answers {
		if !a.heard || !g.Member(ID(peer), own) {
			continue
		}
		present++
		if newest.Last.Before(a.Last) || newest.Last == a.Last && !a.Roster.Pending {
			newest = a.Standing
		}
	}
	switch {
	case present >= majority(g.monitors) && g.superseded(newest):
		return Superseded
	case present == g.monitors && !g.Repeats(own):
		return NoHindrance // two disks are blank, and there is nobody left to wait for
	case present < majority(g.monitors):
		return Minority
	case g.KnowsOfLoss(own):
		return Loss
	}
	return NoHindrance
}

// Waive makes do with the answers that there are, on an operator's word that this monitor's disk was
// not rolled back. That is what a warden's word says too, so it changes nothing about who counts.
// It returns as Decide does, and the highest known term even if it only lowers the floor.
func (g *Gate) Waive(own Standing) (through Term, admits bool) {
	if g.Hindrance(own) != NoHindrance {
		return 0, false
	}
	return g.admit(own)
}

func (g *Gate) admit(own Standing) (through Term, admits bool) {
	through, last := g.furthest(own)
	if g.admitted {
		if last.Before(g.floor) {
			g.floor = last
		}
		return through, false
	}
	g.admitted = true
	g.floor = last
	return through, true
}

// KnowsOfLoss reports whether this monitor or a member that has answered is refilling.
func (g *Gate) KnowsOfLoss(own Standing) bool {
	for peer, a := range g.answers {
		if a.Refilling && g.Member(ID(peer), own) {
			return true
		}
	}
	return own.Refilling
}
