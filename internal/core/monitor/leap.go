package monitor

import (
	"maps"
	"slices"
	"time"

	"ledgerline/internal/core/revocation"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// A log may lack rounds that clients were answered from, if it was recovered or if the cell went on
// at an operator's word. Its next round is then a leap (package numbering), so that no inode,
// version, fencing token or cursor of those rounds is given out again.

// skippedTerms is how many terms a monitor skips when it takes an operator's word. The gap tells every
// leader that this monitor helps to elect, whatever restarts meanwhile, until one has committed a round.
//
// A monitor skips only after it has waited alarmTicks in vain. So even five of them add no more than a term
// a millisecond, and the terms of a later recovery, which are its time, stay above theirs.
const skippedTerms = 200

// owesLeap reports whether this leader's next round must be a leap. Only its first can be.
func (l *leader) owesLeap() bool { return len(l.inFlight) == 0 && (l.mayLackRounds() || l.founds()) }

// founds reports whether the cell is about to begin in an imported cluster. The backup may lack it, its seeds may have
// been used before, and one clock dated them. So it leaps too, past all that an earlier cell of its name can have drawn.
func (l *leader) founds() bool { return l.state.Round == 0 && l.cell.ImportedAt != 0 }

// unmendedLeap is as in wire.View.
func (l *leader) unmendedLeap() int64 {
	if l.mayLackRounds() {
		return wire.LeapIsOwed
	}
	if l.lastLeapIsMended() {
		return 0
	}
	return l.state.LeaptAt
}

func (l *leader) lastLeapIsMended() bool {
	return l.state.LeaptAt == 0 || l.state.Revocations().Has(revocation.ForwardsMended(l.cell.Name, l.state.LeaptAt))
}

// leapIsLossless is as in wire.Round, for the leap that is owed.
func (l *leader) leapIsLossless() bool {
	s := l.state
	if l.electedOnAWord || l.check.RestsOnAWord() || !l.lastLeapIsMended() && s.LosslessLeap != s.LeaptAt {
		return false
	}
	return s.EndsWithLosslessRecovery()
}

// seededMillis of the line are more than the numbers that an import draws for its forwards.
const seededMillis = 250

// lostBelow is as in wire.View. Only executors know the numbers, so the monitors can name no lower bound that is sure.
func (l *leader) lostBelow() uint64 {
	if l.mayLackRounds() || l.state.LostBelow != 0 {
		return meta.MaxNumber
	}
	return 0
}

func (l *leader) mayLackRounds() bool {
	if l.copied {
		return false
	}
	// Half the gap will do, since the log may end in a later term than the monitor that skipped knew of.
	skipped := l.term-l.state.Era().GetTerm() > skippedTerms/2 && !l.state.BeginsIn(l.term)
	return l.state.EndsWithRecovery() || skipped || l.electedOnAWord || l.check.RestsOnAWord()
}

// awaitsClocks reports whether a leap is owed, and cannot be dated yet.
func (l *leader) awaitsClocks() bool {
	if !l.owesLeap() {
		return false
	}
	_, agreed := l.dating.agreed()
	return !agreed
}

// mayMeetLostCacheLease reports whether a client may still hold a cache lease that a lost round granted. No write would wait
// for it. A recovery stops every monitor, and an admission follows alarmTicks without a leader, so only a young monitor can meet one.
func (l *leader) mayMeetLostCacheLease() bool {
	return l.joiner.ticks.Duration() <= meta.MaxCacheMillis*time.Millisecond
}

// leap proposes the leap once it can be dated. That round has no requests, timers or purge.
func (l *leader) leap() {
	now, agreed := l.dating.agreed()
	if !agreed || l.mayMeetLostCacheLease() || !l.clock.Ready() || l.replica.handingOver() {
		return
	}
	l.control.Cut()
	round := &wire.Round{LeaseTime: l.clock.LeaseTime(), Control: l.control.Decide()}
	l.stamp(round)
	// Package numbering takes the state's age from the round's wall time, so that stays just after the last round's.
	if l.state.WallTime != 0 {
		round.WallTime = l.state.WallTime + int64(time.Microsecond)
	}
	round.LeapAt = max(time.Unix(0, now).UnixMilli(), 0) + 1
	round.LeapIsLossless = l.leapIsLossless()
	if l.founds() {
		round.LeapFounds = !l.mayLackRounds()
		// Package numbering would take a date before the round's or the seeds' for a wrong clock, and skip a day.
		round.LeapAt = max(round.LeapAt, time.Unix(0, round.WallTime).UnixMilli()+1, 1000*l.cell.ImportedAt+seededMillis)
	}
	l.env.Log().Info("leaping past the numbers of any rounds that were lost", "to", time.UnixMilli(round.LeapAt))
	l.placed.leap = l.nextRound()
	err := l.submit(round)
	if err != nil {
		l.env.Fail(err)
	}
}

// eraTerm returns the term to whose era a round belongs. A leap has the old history's wall time, so it counts for the
// term before its own. Its leader's era then begins after every lost one, which "collect" needs to reclaim its blobs.
func eraTerm(round *wire.Round, term uint64) uint64 {
	if round.LeapAt != 0 {
		return term - 1
	}
	return term
}

// dating finds a time that is later than every lost round, and that has truly come, although one clock may be
// wrong. An earlier one would have numbers drawn again, and a later one would do that to the next leap.
//
// Of any two clocks one is right. So the later of two readings is not too early, and once two clocks have
// reached it, it has come. Three clocks agree at once. Two take as long as they are apart, or until one is set or named.
type dating struct {
	// These have each monitor's readings since this leader's election.
	earliest, latest map[string]int64
	// named is the monitor whose clock an operator has said is right, if any.
	named string
}

func newDating() dating { return dating{earliest: map[string]int64{}, latest: map[string]int64{}} }

func (d dating) read(monitor string, wall int64) {
	earliest, known := d.earliest[monitor]
	if !known || wall < earliest {
		d.earliest[monitor] = wall
	}
	d.latest[monitor] = wall
}

// name lets one monitor's next reading decide. Its last may be from before the operator set that clock.
func (d *dating) name(monitor string) {
	d.named = monitor
	delete(d.latest, monitor)
}

func (d dating) agreed() (wall int64, found bool) {
	wall, found = d.latest[d.named]
	if found {
		return wall, true
	}
	if len(d.latest) < 2 {
		return 0, false
	}
	notTooEarly := slices.Sorted(maps.Values(d.earliest))[1]
	reached := slices.Sorted(maps.Values(d.latest))[len(d.latest)-2]
	return reached, reached >= notTooEarly
}
