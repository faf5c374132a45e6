package judge

import (
	"fmt"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// lateTicks is how long a seat may owe what both its peers have delivered.
	lateTicks = 2 * node.Second
	// storeLateTicks is how long a seat's store may stay behind its peers'. It is
	// generous, because every engine stalls; but the audit waits for the store.
	storeLateTicks = 60 * node.Second
	// coldTicks is how long a seat may recover when the whole cell has restarted.
	coldTicks = 60 * node.Second
)

// duty is something that a seat can be late with, as an ejection's detail words it.
type duty string

const (
	dutyVote   duty = "a vote"
	dutyDigest duty = "a checkpoint digest"
	dutyReport duty = "a timer report"
	dutyReply  duty = "a reply"
	dutyAudit  duty = "an " + wire.AuditDigest
)

// debt times how long a seat takes to reach a point that its peers have passed.
type debt struct {
	target uint64
	since  node.Ticks
}

// age returns for how long progress has been short of the target, which is set
// to due whenever nothing is owed.
func (d *debt) age(progress, due uint64, now node.Ticks) node.Ticks {
	if progress >= d.target || progress >= due {
		*d = debt{target: due, since: now}
	}
	return now - d.since
}

// findLate looks for seats that owe something that their peers have delivered,
// and, when no round finds a majority, for those that are silent.
func (j *Judge) findLate() {
	if j.Unsettled().Age >= strainTicks && j.Stalled() < strainTicks {
		j.Strained()
	}
	for seat, t := range j.seated() {
		for len(t.probes) > 0 && t.probes[0].round <= min(t.excused, t.voted) {
			t.probes = t.probes[1:]
		}
		if t.Base > j.state.Certified || j.coldStarting(t) {
			t.advancedAt, t.owesVote, t.owesDigest = j.now, debt{}, debt{}
			continue
		}
		if t.voted == j.state.Round {
			t.advancedAt = j.now
		}
		t.pace.follow(j.Behind(seat), j.arrears(t), j.now)
		if detail, slow := j.lateness(seat, t); detail != "" {
			j.find(finding{Ejection: j.ejection(t.Executor, wire.Ejection_LATE, detail), mild: true, slow: slow})
		}
	}
}

// lateness says how a seat is late, if it is, and whether it is merely slow.
func (j *Judge) lateness(seat int, t *tenure) (detail string, slow bool) {
	silence := j.now - t.advancedAt
	switch owed := j.owed(seat, t); {
	case owed != "":
		limit := lateTicks
		if owed == dutyAudit {
			limit = storeLateTicks
		}
		return fmt.Sprintf("owed %s for %v after its peers delivered theirs", owed, limit.Duration()), owed == dutyVote && silence < lateTicks/2
	case t.evasion.tooLong():
		return fmt.Sprintf("passed %d probes in a row without a reply", maxMissed), false
	case j.Stalled() >= lateTicks && silence >= lateTicks && !j.unreached(t):
		return fmt.Sprintf("was silent for %v while no round had a majority", lateTicks.Duration()), false
	}
	return "", false
}

// owed names what a seat is late with, if anything. One peer cannot start a
// clock while the other has yet to deliver, so a liar can frame nobody.
func (j *Judge) owed(seat int, t *tenure) (what duty) {
	voted, attested, applied, peers := j.state.Round, j.state.LastCut(), j.state.Certified, 0
	for _, peer := range j.seated() {
		if peer != t {
			voted, attested = min(voted, peer.voted), min(attested, peer.attested)
			applied = min(applied, j.census.Of(peer.Executor).Status.GetApplied())
			peers++
		}
	}
	if peers == 0 {
		return ""
	}
	// The rest is owed only for rounds that the seat has voted on: being slow is one offence, not four.
	for attested > j.state.Forgotten() && j.state.Checkpoint(attested).Round > t.voted {
		attested--
	}
	everyone := min(voted, t.voted)
	reported, replied := everyone, everyone
	if round := j.timers.OldestDebt(seat); round != 0 {
		reported = round - 1
	}
	if len(t.probes) > 0 {
		replied = t.probes[0].round - 1
	}
	if t.owesStore.age(j.census.Of(t.Executor).Status.GetApplied(), applied, j.now) >= storeLateTicks {
		what = dutyAudit
	}
	if t.owesReply.age(replied, min(everyone, replied+1), j.now) >= lateTicks {
		what = dutyReply
	}
	if t.owesReport.age(reported, min(everyone, reported+1), j.now) >= lateTicks {
		what = dutyReport
	}
	if t.owesDigest.age(t.attested, attested, j.now) >= lateTicks {
		what = dutyDigest
	}
	if t.owesVote.age(t.voted, voted, j.now) >= lateTicks {
		what = dutyVote
	}
	return what
}

// coldStarting reports whether a seat is still opening its store after the
// whole cell restarted. Its standbys are doing the same, and would do no better.
func (j *Judge) coldStarting(t *tenure) bool {
	for _, peer := range j.seated() {
		if process := j.census.Of(peer.Executor).Process; process != nil && process.Life <= peer.Life {
			return false
		}
	}
	e := j.census.Of(t.Executor)
	return t.matched == 0 && e.Status.GetPhase() == wire.Status_RECOVERING && j.census.ticks-e.bornAt < coldTicks
}

// CutOff reports whether this leader, rather than the seats, may be the reason
// that rounds find no majority: it is out of touch with two of them that another
// monitor hears. One is not enough, or a liar could unseat every leader in turn
// before any had replaced a seat that is truly silent.
func (j *Judge) CutOff(otherHears []string) bool {
	lost := 0
	for _, t := range j.seated() {
		if slices.Contains(otherHears, t.Executor) && (!j.census.Hears(t.Executor) || j.unreached(t)) {
			lost++
		}
	}
	return j.Stalled() >= lateTicks*3/4 && lost >= 2
}

// unreached reports whether a seat that has long owed a vote has lately said that it
// lacks that round, or hears no leader at all. The fault may be this leader's, so that is no silence.
func (j *Judge) unreached(t *tenure) bool {
	e := j.census.Of(t.Executor)
	wanted := e.Status.GetWantedRound()
	lacksRound := wanted > j.state.Checkpoint(j.state.Trimmed).Round && wanted <= min(max(t.voted, j.votes.settled)+1, j.state.Round)
	return j.census.ticks-e.heardAt < heardTicks && j.now-t.advancedAt >= lateTicks/2 && (lacksRound || e.Status.GetOutOfTouch())
}
