package monitor

import (
	"ledgerline/internal/core/monitor/rejoin"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// `begin` is run on each machine apart, so it is the monitors that make the new life, once each has heard all the others.
// They enter the highest term that any was told to begin in, and the term of round 1 then names the life.

// membersOf returns the generations of the layout that a monitor was started from.
func membersOf(cell *node.Cell) (members rejoin.Change) {
	for i, id := range cell.Monitors {
		members.Generations[i+1] = rejoin.Generation(cell.MonitorMoves[id])
	}
	return members
}

func (j *joiner) founding() *wire.Founding {
	return &wire.Founding{BeginsAt: j.m.cell.BeginsAt, Founders: encodeChange(membersOf(j.m.cell))}
}

// newLife returns the least term of the life that the monitors are about to begin, or 0, and those whose layouts differ from this one's.
// With a monitor of an earlier release among them they begin as that release does, since it would not record the life.
// That monitor counts as differing if a life is known to have committed, which would end one without a number at once.
func (j *joiner) newLife() (term uint64, differing []rejoin.ID) {
	if j.m.replica.standing().Used {
		return 0, nil
	}
	term = j.m.cell.BeginsAt
	for _, name := range j.m.peers() {
		peer := j.m.idOf(name)
		standing := j.peers[peer].standing
		if !j.gate.Heard(peer) || standing.Used || standing.Founding == nil && j.m.life == 0 {
			return 0, nil
		}
		term = max(term, standing.Founding.GetBeginsAt())
		if standing.Founding == nil || decodeChange(standing.Founding.Founders) != membersOf(j.m.cell) {
			differing = append(differing, peer)
		}
	}
	if term == 0 {
		return 0, nil
	}
	return term, differing
}

// beginLife must follow each answer. A monitor stands for the first entry only once all have answered, and so only after this.
func (j *joiner) beginLife() {
	term, _ := j.newLife()
	if term == 0 {
		return
	}
	j.founders = new(membersOf(j.m.cell))
	if r := j.m.replica; r.raft != nil && r.term() < term {
		r.enterTerm(term)
	}
}

// lacksFounders reports whether the log of a new life has yet to name its monitors, some of which have moved. Its leader then does that first.
func (r *replica) lacksFounders() bool {
	founders := r.m.joiner.founders
	if founders == nil || r.m.state.Round > 0 {
		return false
	}
	return *founders != rejoin.Change{} && r.tail.roster(r.m.applied.Index).Last == rejoin.Change{}
}

// awaitedNotes returns the monitors whose wardens have yet to note that the cell has begun, for as long as those that
// have are no majority. The first round waits for that, or empty disks could begin the cell again after a confirmed write.
func (l *leader) awaitedNotes() (awaited []rejoin.ID) {
	if l.state.Round > 0 || !l.cell.NotesFounding {
		return nil
	}
	for _, id := range l.cell.Monitors {
		process := l.census.Of(id).Process
		if process == nil || process.FoundingUnnoted {
			awaited = append(awaited, l.idOf(id))
		}
	}
	if 2*len(awaited) < len(l.cell.Monitors) {
		return nil
	}
	return awaited
}
