package certify

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/quorum"
	"ledgerline/internal/core/wire"
)

// Standbys execute again the rounds that lack a third matching vote, whether the third seat
// was outvoted, has left without voting, is late or is vacant. These hold (journal/rearguard.md):
//
//  1. A replay starts from a checkpoint that the third seat agreed with. A copy of that seat's variant
//     replays only if the seat was not outvoted, and only once another replay has contradicted the certificate.
//  2. A dissent is tied only if two variants contradict the seats, which one liar cannot arrange.
//  3. One that needs proof ends only when a sound copy must be among those that reached the certified history, on an order,
//     when its variant is discredited, or when an earlier store of its executor is kept in its stead.
//  4. The log reaches back to the base of each dissent that is being replayed, or is tied.
//     While it has room, it also reaches back to each that needs proof (room.go).
//  5. The entry that lets the rearguards pass a round without a third vote, or an earlier one, asks them to replay it first.
const (
	// A replay waits so many checkpoints for three seats to vote again, which is the 5 s that they may take.
	replayDelay = 20
	// It is given up after so many checkpoints or bytes of writes, since a full log stops the cell. See recall.go for what follows.
	maxReplayWait      = 120
	maxReplayWaitBytes = 256 << 20
	// Beyond maxDissents, only those that need proof are recorded. An executor has at most two of them.
	maxDissents = 32
	// A dissent's serial is its entry's round, followed by so many bits for its place in that entry.
	serialBits = 16
)

// replayWait has the judge's time, and its count of written bytes, when this leader began to wait for a dissent's replays.
type replayWait struct {
	since   node.Ticks
	written uint64
	// absent has the replayers that have been away for some of that time.
	absent []string
}

// decideDissents adds to an entry, whose seatings are decided, the dissents that begin, change or end.
func (c *Certifier) decideDissents(entry *wire.Control) {
	// The third vote usually comes before the certificate, and then needs no entry of its own.
	agreed := c.judge.Agreed(max(c.state.Certified, entry.Certify.GetNumber()))
	if agreed > c.state.Agreed {
		entry.Agreed = agreed
	}
	c.completeUnchecked(entry)
	var begun []*wire.Dissent
	for _, old := range c.state.Dissents {
		c.noteWait(old)
		d := proto.CloneOf(old)
		for _, check := range d.Checks {
			if check.Pending() {
				c.followLeap(d, check)
				check.Outcome = c.outcome(d, check, entry)
			}
		}
		c.recall(d, entry)
		switch {
		case slices.Contains(entry.Closed, d.Serial):
		case c.state.Redundant(old), c.weighDissent(d):
			entry.Closed = append(entry.Closed, d.Serial)
			c.noteUnchecked(entry, d)
			c.noteRefuted(d)
		case c.isLeftToReplayers(d):
			entry.Closed = append(entry.Closed, d.Serial)
			c.noteUnchecked(entry, d)
			begun = append(begun, replayersDissents(d)...)
		case !proto.Equal(d, old):
			entry.Dissents = append(entry.Dissents, d)
		}
	}
	maps.DeleteFunc(c.waits, func(serial uint64, _ replayWait) bool { return slices.Contains(entry.Closed, serial) })
	for _, d := range c.newDissents(entry) {
		if !c.passFoundingLeap(d) {
			continue
		}
		d.Checks = c.chooseReplayers(d, entry)
		if d.NeedsProof || len(c.state.Dissents) < maxDissents && (d.Outvoted() || c.awaitsReplay(d)) {
			begun = append(begun, d)
		} else {
			c.noteUnchecked(entry, d)
		}
	}
	for i, d := range begun {
		d.Serial = (c.state.Round+1)<<serialBits + uint64(i)
	}
	entry.Dissents = append(entry.Dissents, begun...)
}

// passFoundingLeap has a dissent without an answer begin after the leap with which a cell of an imported cluster
// begins, since that holds no request to check. It reports whether the dissent has any rounds left.
func (c *Certifier) passFoundingLeap(d *wire.Dissent) bool {
	base := c.state.Checkpoint(d.Base)
	if c.cell.ImportedAt == 0 || d.Outvoted() || base == nil || base.Round > 0 {
		return true
	}
	d.Base, d.Round = d.Base+1, max(d.Round, 2)
	return d.Through > d.Base
}

// newDissents returns those that begin with an entry.
func (c *Certifier) newDissents(entry *wire.Control) []*wire.Dissent {
	// Each round through this checkpoint has a third vote, or has had a dissent, if only under an earlier leader.
	covered := max(c.state.Agreed, entry.Agreed, c.judge.OldestHeld(), c.asked)
	dissents := slices.Concat(c.outvotedBy(entry), c.judge.Unvoted(entry, covered))
	for _, d := range dissents {
		if c.judge.OldestHeld() <= d.Base && d.Base <= covered {
			c.asked = max(c.asked, d.Through)
		}
	}
	covered = max(covered, c.asked)
	through := c.judge.WaitEnds(entry, covered)
	if through == 0 {
		return dissents
	}
	c.asked = through
	absent := c.absentee()
	return append(dissents, &wire.Dissent{
		Executor: absent, Incarnation: c.census.Of(absent).Process.GetIncarnation(),
		Round: c.state.Checkpoint(covered).GetRound() + 1, Base: covered, Through: through,
	})
}

// absentee returns the executor whose vote is missing: the slowest holder or, if a seat is vacant, the
// last that was ejected of a variant without a seat. It is "" if the seat has never had a holder.
func (c *Certifier) absentee() string {
	holders := c.state.Seats[:wire.SeatCount]
	if c.judge.Seated() == wire.SeatCount {
		return slices.MinFunc(holders, func(a, b *wire.Seat) int { return cmp.Compare(c.attested[a.Executor], c.attested[b.Executor]) }).Executor
	}
	for _, e := range slices.Backward(c.state.Ejections) {
		if !slices.ContainsFunc(holders, func(holder *wire.Seat) bool { return holder.Variant == e.Variant }) {
			return e.Executor
		}
	}
	return ""
}

// outvotedBy returns the dissents of those that an entry ejects.
func (c *Certifier) outvotedBy(entry *wire.Control) (dissents []*wire.Dissent) {
	for _, e := range entry.Ejections {
		d := c.judge.DissentOf(e)
		if d != nil {
			d.Through = c.state.LastCut() + 1
			dissents = append(dissents, d)
		}
	}
	return dissents
}

// chooseReplayers names one standby of each variant but an outvoted one. One that is away will do if no other can, since it may be back in time.
// The executor whose vote is missing is named as well, since its variant's standbys may be needed for the seat.
func (c *Certifier) chooseReplayers(d *wire.Dissent, entry *wire.Control) (checks []*wire.Dissent_Check) {
	checkBy := func(executor string) *wire.Dissent_Check {
		return &wire.Dissent_Check{Executor: executor, Incarnation: c.census.Of(executor).Process.GetIncarnation()}
	}
	var variants []string
	if d.Outvoted() {
		variants = append(variants, c.judge.VariantOf(d.Executor))
	} else if d.Executor != "" && c.canReplay(d, checkBy(d.Executor), entry) {
		checks = append(checks, checkBy(d.Executor))
	}
	for _, present := range []bool{true, false} {
		for _, member := range slices.Backward(c.cell.Executors) {
			named := slices.ContainsFunc(entry.Seatings, func(s *wire.Seating) bool { return s.Seat.GetExecutor() == member.ID })
			if named || member.ID == d.Executor || c.judge.Present(member.ID) != present || slices.Contains(variants, member.Variant) || slices.Contains(d.Witnesses, member.ID) {
				continue
			}
			check := checkBy(member.ID)
			if c.canReplay(d, check, entry) {
				checks = append(checks, check)
				variants = append(variants, member.Variant)
			}
		}
	}
	return checks
}

// canReplay is false only on evidence: an executor that is silent or starting may still hold the base.
// But while nobody has contradicted the seats, none that is away is waited for. The replay may be what ended it.
func (c *Certifier) canReplay(d *wire.Dissent, check *wire.Dissent_Check, entry *wire.Control) bool {
	s, status := c.state, c.census.Of(check.Executor).Status
	gone := check.Incarnation <= s.DirectiveOf(check.Executor).GetDecommissioned() || status.GetPhase() == wire.Status_REBUILDING
	ejected := slices.IndexFunc(entry.Ejections, func(e *wire.Ejection) bool { return e.Executor == check.Executor })
	gone = gone || ejected >= 0 && entry.Ejections[ejected].Rebuild
	passed := status.GetApplied() > d.BaseOf(check.Executor) || s.SeatOf(check.Executor) >= 0 && check.Executor != d.Executor
	// A store that a crash has torn is whole again only at the newest checkpoint that any of its files had reached.
	passed = passed || c.isBack(check.Executor) && status.Phase == wire.Status_RECOVERING && status.Applied == d.BaseOf(check.Executor)
	away := len(d.Dissenters()) == 0 && !c.judge.Present(check.Executor) && !c.isSpared(d, check)
	cutOff := d.Base < s.Trimmed || status.GetPhase() == wire.Status_WHOLE && status.Applied < s.Forgotten()
	return !gone && !passed && !away && !cutOff && !s.Frozen(check.Executor)
}

// isSpared reports whether a replayer only waits at the base. The rounds may hold a request that
// fells its variant, so it executes them only if its word is needed against another replay's.
func (c *Certifier) isSpared(d *wire.Dissent, check *wire.Dissent_Check) bool {
	return len(d.Dissenters()) == 0 && c.judge.VariantOf(check.Executor) == c.judge.VariantOf(d.Executor)
}

// result returns what a replayer has come to, and at which certified checkpoint: the dissent's last, or a leap's on the way. Both are nil until then.
func (c *Certifier) result(d *wire.Dissent, check *wire.Dissent_Check) (*wire.Replayed, *wire.Certificate) {
	heard := c.census.Of(check.Executor)
	replayed := heard.Status.GetReplayed()
	if replayed.GetSerial() != d.Serial || heard.Peer.Incarnation != check.Incarnation {
		return nil, nil
	}
	for number := d.BaseOf(check.Executor) + 1; number <= d.Through; number++ {
		at := c.state.Checkpoint(number)
		if at.GetChain() != nil && at.Round == replayed.Round && (number == d.Through || replayed.AtLeap) {
			return replayed, at
		}
	}
	return nil, nil
}

// followLeap lets a replayer that has agreed as far as a leap take that checkpoint, which it has then borne out itself.
func (c *Certifier) followLeap(d *wire.Dissent, check *wire.Dissent_Check) {
	replayed, at := c.result(d, check)
	if at != nil && at.Number < d.Through && bytes.Equal(replayed.Chain, at.Chain) {
		check.Reached = at.Number
	}
}

// outcome returns what has become of a check that was pending.
func (c *Certifier) outcome(d *wire.Dissent, check *wire.Dissent_Check, entry *wire.Control) wire.Dissent_Check_Outcome {
	replayed, at := c.result(d, check)
	done := at != nil
	switch {
	case done && bytes.Equal(replayed.Chain, at.Chain):
		return wire.Dissent_Check_AGREES
	case done && d.Outvoted() && bytes.Equal(replayed.Answer, d.Answer):
		return wire.Dissent_Check_BACKS
	case done:
		return wire.Dissent_Check_DIFFERS
	case c.canReplay(d, check, entry) && !c.overdue(d):
		return wire.Dissent_Check_PENDING
	case slices.Contains(c.waits[d.Serial].absent, check.Executor) && check.Recalls < maxRecalls:
		return wire.Dissent_Check_AWAY
	}
	return wire.Dissent_Check_LAPSED
}

// noteWait starts a dissent's time. That of one which needs proof runs only once its replays can be made.
func (c *Certifier) noteWait(d *wire.Dissent) {
	wait, known := c.waits[d.Serial]
	if !known {
		wait.written = c.judge.WriteBytes()
	}
	if !known || d.NeedsProof && d.Through > c.state.Certified {
		wait.since = c.judge.Now()
	}
	for _, executor := range replayers(d, wire.Dissent_Check_PENDING) {
		if !c.isBack(executor) && !slices.Contains(wait.absent, executor) {
			wait.absent = append(wait.absent, executor)
		}
	}
	c.waits[d.Serial] = wait
}

// hasWaited reports whether so many checkpoints have followed a dissent's and its last recall, or the time for them has passed.
// The count outlasts an election, and the time passes in a cell that has stopped.
func (c *Certifier) hasWaited(d *wire.Dissent, checkpoints uint64) bool {
	wait, known := c.waits[d.Serial]
	since := d.Through
	for _, check := range d.Checks {
		since = max(since, check.RecalledAt)
	}
	return c.state.Certified >= since+checkpoints || known && c.judge.Now()-wait.since >= node.Ticks(checkpoints)*cutTicks
}

func (c *Certifier) overdue(d *wire.Dissent) bool {
	return c.hasWaited(d, maxReplayWait) || c.judge.WriteBytes()-c.waits[d.Serial].written > maxReplayWaitBytes
}

// weighDissent draws the conclusions from a dissent's checks, and reports whether it ends.
func (c *Certifier) weighDissent(d *wire.Dissent) (ends bool) {
	for _, voter := range c.judge.Voters(d) {
		// Two challengers may match each other against the certificate, which only their digests show.
		if !d.Outvoted() && c.attested[voter] >= d.Through && !slices.Contains(d.Witnesses, voter) {
			d.Witnesses = append(d.Witnesses, voter)
		}
	}
	d.NeedsProof = (d.NeedsProof || slices.ContainsFunc(d.Checks, (*wire.Dissent_Check).Contradicts)) && !c.isDiscredited(d)
	agreeing := agreeing(d)
	// A liar may back a copy that has rotted. That must stop no write while replays that are under way could outweigh the two.
	// But once writes have stopped, a copy that is recalled must finish first: they would otherwise build on the damage, and stop again.
	underWay := slices.DeleteFunc(replayers(d, wire.Dissent_Check_PENDING), func(executor string) bool { return !c.judge.Present(executor) })
	d.Tied = len(c.against(d)) >= 2 && (d.Tied || !c.corroborated(slices.Concat(agreeing, underWay)))
	return c.corroborated(agreeing) || !d.NeedsProof && !c.awaitsReplay(d)
}

// against lists the variants that contradict the seats on a dissent's rounds.
func (c *Certifier) against(d *wire.Dissent) []string {
	return slices.Compact(c.variantsOf(slices.Concat(d.Dissenters(), c.outvotedWithin(d))))
}

// agreeing lists those that have reached the certified history.
func agreeing(d *wire.Dissent) []string {
	return slices.Concat(d.Witnesses, replayers(d, wire.Dissent_Check_AGREES))
}

// outvotedWithin lists those whose late answers have contradicted the seats on the rounds of a dissent that a replay has contradicted too.
func (c *Certifier) outvotedWithin(d *wire.Dissent) (executors []string) {
	if d.Outvoted() || len(d.Dissenters()) == 0 || d.Base < c.state.Trimmed {
		return nil
	}
	for _, other := range c.state.Dissents {
		if other.Outvoted() && d.Round <= other.Round && other.Round <= c.state.Checkpoint(d.Through).GetRound() {
			executors = append(executors, other.Executor)
		}
	}
	return executors
}

// corroborated reports whether a sound copy must be among executors that agree. One may have both voted and replayed.
func (c *Certifier) corroborated(executors []string) bool {
	variants := c.variantsOf(slices.Compact(slices.Sorted(slices.Values(executors))))
	return quorum.Corroborated(variants, "")
}

// variantsOf returns one for each executor, sorted. One that a layout has removed has none, and must not pass for a further variant.
func (c *Certifier) variantsOf(executors []string) (variants []string) {
	for _, executor := range executors {
		variants = append(variants, c.judge.VariantOf(executor))
	}
	slices.Sort(variants)
	return slices.DeleteFunc(variants, func(variant string) bool { return variant == "" })
}

func replayers(d *wire.Dissent, outcome wire.Dissent_Check_Outcome) (executors []string) {
	for _, check := range d.Checks {
		if check.Outcome == outcome {
			executors = append(executors, check.Executor)
		}
	}
	return executors
}

func (c *Certifier) awaitsReplay(d *wire.Dissent) bool {
	return slices.ContainsFunc(d.Checks, func(check *wire.Dissent_Check) bool { return check.Pending() && !c.isSpared(d, check) })
}

// AwaitsOperator reports whether only an order or a recovery can end a dissent.
func (c *Certifier) AwaitsOperator(d *wire.Dissent) bool {
	return d.Tied || d.NeedsProof && !c.awaitsReplay(d)
}

// replayableFrom returns the newest checkpoint at which the log may be trimmed, for the dissents' sake.
func (c *Certifier) replayableFrom(added ...*wire.Dissent) uint64 {
	from := c.state.Certified
	for _, d := range slices.Concat(c.state.Dissents, added) {
		if d.Tied || c.awaitsReplay(d) {
			from = min(from, d.Base)
		}
	}
	return from
}

// Replay returns the one that an executor is to make now, or nil. It leaves the processors to
// the third seat's successor, if it has one and that has not been outvoted as well, for the first 5 s that a vote is missing.
// A successor may vote at once, but is still cold, so in a busy cell it has a second in any case.
func (c *Certifier) Replay(executor string) *wire.Replay {
	s := c.state
	d := s.NextReplay(executor)
	if d == nil || d.Through > s.Certified || d.Through < s.Forgotten() || c.isSpared(d, d.CheckOf(executor)) {
		return nil
	}
	begun := c.census.Of(executor).Status.GetReplayed().GetSerial() == d.Serial
	challenged := slices.ContainsFunc(s.Seats[wire.SeatCount:], func(seat *wire.Seat) bool { return !seat.Empty() })
	outvotedSince := slices.ContainsFunc(s.Dissents, func(later *wire.Dissent) bool { return later.Serial > d.Serial && later.Outvoted() })
	waited := d.CheckOf(executor).Recalls > 0 || c.hasWaited(d, replayDelay) || s.Certified >= s.Agreed+replayDelay
	// Rounds that are in dispute must not lose any of the time in which they can be replayed.
	yields := c.judge.Voting() < wire.SeatCount && challenged || c.judge.SuccessorFirst() && !d.NeedsProof && !d.Outvoted()
	if !begun && yields && !outvotedSince && !waited {
		return nil
	}
	return &wire.Replay{Serial: d.Serial, Base: d.BaseOf(executor), Round: d.Round, Question: d.Question, LastRound: s.Checkpoint(d.Through).Round}
}

func (c *Certifier) dissentAlarms() (alarms []string) {
	for _, d := range c.state.Dissents {
		if !c.AwaitsOperator(d) {
			continue
		}
		event := fmt.Sprintf("outvoted it in round %d", d.Round)
		switch {
		case d.ByReplay:
			event = fmt.Sprintf("agreed from round %d on without a third seat", d.Round)
		case !d.Outvoted():
			event = fmt.Sprintf("agreed from round %d on without %s", d.Round, cmp.Or(d.Executor, "a third seat"))
		}
		alarms = append(alarms, fmt.Sprintf("the dissent of %s is unresolved: %s %s, and %s: see docs/operating/ALERTS.md",
			d.Dissenters()[0], cmp.Or(strings.Join(d.Witnesses, " and "), "two seats"), event, describeReplays(d)))
	}
	return alarms
}

func describeReplays(d *wire.Dissent) string {
	backing := strings.Join(replayers(d, wire.Dissent_Check_BACKS), " and ")
	differing := strings.Join(replayers(d, wire.Dissent_Check_DIFFERS), " and ")
	if d.ByReplay {
		differing = strings.Join(d.Dissenters(), " and ")
	}
	switch {
	case d.Tied && backing != "":
		return fmt.Sprintf("the replay by %s backs %s, so writes are refused and no store is deleted", backing, d.Executor)
	case d.Tied:
		return fmt.Sprintf("the replay by %s contradicts them, so writes are refused and no store is deleted", differing)
	case differing != "":
		return fmt.Sprintf("the replay by %s contradicts them, so that store is kept", differing)
	}
	return "too few standbys could replay it, so that store is kept"
}
