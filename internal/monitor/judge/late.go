package judge

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"ledgerline/internal/node"
	"ledgerline/internal/wire"
)

const (
	// storeLateTicks is how long a seat's store may stay behind its peers'. It is
	// generous, because every engine stalls; but the audit waits for the store.
	storeLateTicks = 60 * node.Second
	// coldTicks is how long a seat may recover when the whole cell has restarted.
	coldTicks = 60 * node.Second
	maxProbes = 10_000
)

// tenure is what this leader has seen of a seat's present holder.
type tenure struct {
	*wire.Seat
	seatedAt node.Ticks
	// advancedAt is when it last voted, or could not be expected to.
	advancedAt node.Ticks
	voted      uint64
	matched    uint64
	attested   uint64
	caughtUp   bool
	pace       pace
	// probes are the bundles that it must answer through the monitor, by round. Those
	// through the round excused are not owed, but an answer still counts until it has voted.
	probes  []probe
	excused uint64
	evasion streak

	owesVote, owesDigest, owesReport, owesReply, owesStore debt
}

type probe struct {
	round, bundle uint64
	gateway       string
	calls         int
}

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

// seated yields the index and tenure of each occupied seat whose votes count.
func (j *Judge) seated() iter.Seq2[int, *tenure] {
	return func(yield func(int, *tenure) bool) {
		for i, t := range j.tenures[:wire.SeatCount] {
			if t != nil && !yield(i, t) {
				return
			}
		}
	}
}

// followSeats makes the tenures match the committed seats.
func (j *Judge) followSeats() {
	old := j.tenures
	for i, seat := range j.state.Seats {
		was := slices.IndexFunc(old[:], func(t *tenure) bool { return t != nil && t.Seat == seat })
		switch {
		case seat.Empty():
			j.tenures[i] = nil
		case was >= 0:
			j.tenures[i] = old[was]
		default:
			j.tenures[i] = &tenure{Seat: seat, seatedAt: j.now, advancedAt: j.now, voted: seat.AfterRound, attested: seat.Base}
		}
	}
	if j.tenures != old {
		for seat := range wire.SeatCount {
			j.timers.Excuse(seat, j.state.LeaseTime)
		}
	}
}

func (j *Judge) expectProbes(round *wire.Round) {
	for _, bundles := range [][]*wire.Bundle{round.Reads, round.Writes} {
		for _, bundle := range bundles {
			for _, t := range j.seated() {
				if bundle.Probe && t.caughtUp && len(t.probes) < maxProbes {
					t.probes = append(t.probes, probe{j.state.Round, bundle.Id, bundle.Gateway, int(bundle.Count)})
					t.evasion.ask(j.state.Round, t.voted)
				}
			}
		}
	}
}

// Probed notes a seat's replies, and returns those that answer a probe. One that
// its gateway would never weigh, being misdirected or too large, answers nothing.
func (j *Judge) Probed(seat int, replies *wire.Replies) (asked []*wire.Reply) {
	t := j.tenures[seat]
	for _, reply := range replies.Replies {
		i, _ := slices.BinarySearchFunc(t.probes, reply.Round, func(p probe, round uint64) int { return cmp.Compare(p.round, round) })
		for ; i < len(t.probes) && t.probes[i].round == reply.Round; i++ {
			if p := t.probes[i]; p.bundle == reply.Bundle && p.gateway == replies.Gateway && reply.Fits(p.calls) {
				t.probes, asked = slices.Delete(t.probes, i, i+1), append(asked, reply)
				t.evasion = streak{}
				break
			}
		}
	}
	return asked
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
		t.pace.follow(j.Behind(seat), j.now)
		silent := j.now-t.advancedAt >= lateTicks/2
		if owed := j.owed(seat, t); owed != "" {
			limit := lateTicks
			if owed == "an audit digest" {
				limit = storeLateTicks
			}
			detail := fmt.Sprintf("owed %s for %v after its peers delivered theirs", owed, limit.Duration())
			slow := owed == "a vote" && !silent
			j.find(finding{Ejection: j.ejection(t.Executor, wire.Ejection_LATE, detail), mild: true, slow: slow})
		} else if t.evasion.tooLong() {
			detail := fmt.Sprintf("passed %d probes in a row without a reply", maxMissed)
			j.find(finding{Ejection: j.ejection(t.Executor, wire.Ejection_LATE, detail), mild: true})
		} else if j.Stalled() >= lateTicks && j.now-t.advancedAt >= lateTicks && !j.unreached(t) {
			detail := fmt.Sprintf("was silent for %v while no round had a majority", lateTicks.Duration())
			j.find(finding{Ejection: j.ejection(t.Executor, wire.Ejection_LATE, detail), mild: true})
		}
	}
}

// owed names what a seat is late with, if anything. One peer cannot start a
// clock while the other has yet to deliver, so a liar can frame nobody.
func (j *Judge) owed(seat int, t *tenure) (what string) {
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
		what = "an audit digest"
	}
	if t.owesReply.age(replied, min(everyone, replied+1), j.now) >= lateTicks {
		what = "a reply"
	}
	if t.owesReport.age(reported, min(everyone, reported+1), j.now) >= lateTicks {
		what = "a timer report"
	}
	if t.owesDigest.age(t.attested, attested, j.now) >= lateTicks {
		what = "a checkpoint digest"
	}
	if t.owesVote.age(t.voted, voted, j.now) >= lateTicks {
		what = "a vote"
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

// unreached reports whether a seat has lately said that it lacks a round which it
// has long owed a vote on. The fault may be this leader's, so that is no silence.
func (j *Judge) unreached(t *tenure) bool {
	e := j.census.Of(t.Executor)
	wanted := e.Status.GetWantedRound()
	return j.census.ticks-e.heardAt < heardTicks && j.now-t.advancedAt >= lateTicks/2 &&
		wanted > j.state.Checkpoint(j.state.Trimmed).Round && wanted <= min(max(t.voted, j.votes.settled)+1, j.state.Round)
}
