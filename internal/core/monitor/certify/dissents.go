package certify

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/quorum"
	"ledgerline/internal/core/wire"
)

// Standbys that have not applied the rounds around a dissent execute them again. These hold (journal/rearguard.md):
//
//  1. A replay starts from a checkpoint that the outvoted executor agreed with, and is by another variant.
//  2. A dissent is tied only if a replay gave its answer. That is two variants on each side, which one liar cannot arrange.
//  3. One that needs proof ends only when a sound copy must be among those that reached the certified history, on an order,
//     or when an earlier store of its executor is kept in its stead.
//  4. The log reaches back to the base of each dissent that is being replayed, or is tied.
const (
	// A replay waits so many checkpoints for three seats to vote again, which is the 5 s that they may take.
	replayDelay = 20
	// It is given up after so many checkpoints or bytes of writes, since a full log stops the cell.
	maxReplayWait      = 120
	maxReplayWaitBytes = 256 << 20
	// Beyond maxDissents, only those that need proof are recorded. An executor has at most two of them.
	maxDissents = 32
)

// decideDissents adds to an entry, whose seatings are decided, the dissents that begin, change or end.
func (c *Certifier) decideDissents(entry *wire.Control) {
	if !c.state.HasRearguards() {
		return
	}
	// The third vote usually comes before the certificate, and then needs no entry of its own.
	agreed := c.judge.Agreed(max(c.state.Certified, entry.Certify.GetNumber()))
	if agreed > c.state.Agreed {
		entry.Agreed = agreed
	}
	for _, old := range c.state.Dissents {
		d := proto.CloneOf(old)
		for _, check := range d.Checks {
			if check.Pending() {
				check.Outcome = c.outcome(d, check)
			}
		}
		switch {
		case slices.Contains(entry.Closed, d.Serial):
		case c.state.Redundant(old), c.weighDissent(d):
			entry.Closed = append(entry.Closed, d.Serial)
		case !proto.Equal(d, old):
			entry.Dissents = append(entry.Dissents, d)
		}
	}
	maps.DeleteFunc(c.writtenBefore, func(serial, _ uint64) bool { return slices.Contains(entry.Closed, serial) })
	for i, e := range entry.Ejections {
		d := c.judge.DissentOf(e)
		if d == nil || !d.NeedsProof && len(c.state.Dissents) >= maxDissents {
			continue
		}
		d.Serial = c.state.LastSerial() + 1 + uint64(i)
		d.Through = c.state.LastCut() + 1
		d.Checks = c.chooseReplayers(d, entry)
		entry.Dissents = append(entry.Dissents, d)
	}
}

// chooseReplayers asks one standby of each other variant. One that is away will do if no other can, since it may be back in time.
func (c *Certifier) chooseReplayers(d *wire.Dissent, entry *wire.Control) (checks []*wire.Dissent_Check) {
	variants := []string{c.judge.VariantOf(d.Executor)}
	for _, present := range []bool{true, false} {
		for _, member := range slices.Backward(c.cell.Executors) {
			named := slices.ContainsFunc(entry.Seatings, func(s *wire.Seating) bool { return s.Seat.GetExecutor() == member.ID })
			if named || c.judge.Present(member.ID) != present || slices.Contains(variants, member.Variant) || slices.Contains(d.Witnesses, member.ID) {
				continue
			}
			check := &wire.Dissent_Check{Executor: member.ID, Incarnation: c.census.Of(member.ID).Process.GetIncarnation()}
			if c.canReplay(d, check) {
				checks = append(checks, check)
				variants = append(variants, member.Variant)
			}
		}
	}
	return checks
}

// canReplay is false only on evidence: an executor that is silent or starting may still hold the base.
func (c *Certifier) canReplay(d *wire.Dissent, check *wire.Dissent_Check) bool {
	s, status := c.state, c.census.Of(check.Executor).Status
	gone := check.Incarnation <= s.SentenceOf(check.Executor).GetCondemned() || status.GetPhase() == wire.Status_REBUILDING
	passed := status.GetApplied() > d.Base || s.SeatOf(check.Executor) >= 0
	cutOff := d.Base < s.Trimmed || status.GetPhase() == wire.Status_WHOLE && status.Applied < s.Forgotten()
	return !gone && !passed && !cutOff && !s.Frozen(check.Executor)
}

// outcome returns what has become of a check that was pending.
func (c *Certifier) outcome(d *wire.Dissent, check *wire.Dissent_Check) wire.Dissent_Check_Outcome {
	heard := c.census.Of(check.Executor)
	replayed, through := heard.Status.GetReplayed(), c.state.Checkpoint(d.Through)
	done := replayed.GetSerial() == d.Serial && heard.Peer.Incarnation == check.Incarnation &&
		through.GetChain() != nil && replayed.Round == through.Round
	switch {
	case done && bytes.Equal(replayed.Chain, through.Chain):
		return wire.Dissent_Check_AGREES
	case done && bytes.Equal(replayed.Answer, d.Answer):
		return wire.Dissent_Check_BACKS
	case done:
		return wire.Dissent_Check_DIFFERS
	case !c.canReplay(d, check) || c.overdue(d):
		return wire.Dissent_Check_LAPSED
	}
	return wire.Dissent_Check_PENDING
}

func (c *Certifier) overdue(d *wire.Dissent) bool {
	_, known := c.writtenBefore[d.Serial]
	if !known {
		c.writtenBefore[d.Serial] = c.judge.WriteBytes()
	}
	return c.state.Certified > d.Through+maxReplayWait || c.judge.WriteBytes()-c.writtenBefore[d.Serial] > maxReplayWaitBytes
}

// weighDissent draws the conclusions from a dissent's checks, and reports whether it ends.
func (c *Certifier) weighDissent(d *wire.Dissent) (ends bool) {
	d.NeedsProof = d.NeedsProof && !c.judge.Refuted(c.judge.VariantOf(d.Executor)) || slices.ContainsFunc(d.Checks, (*wire.Dissent_Check).Contradicts)
	// A liar may back a seat that has rotted. That must stop no write while other replays could outweigh the two.
	d.Tied = len(replayers(d, wire.Dissent_Check_BACKS)) > 0 && !c.corroborated(d, wire.Dissent_Check_AGREES, wire.Dissent_Check_PENDING)
	return c.corroborated(d, wire.Dissent_Check_AGREES) || !d.NeedsProof && !awaitsReplay(d)
}

// corroborated reports whether a sound copy is among a dissent's witnesses and the replayers with these outcomes.
func (c *Certifier) corroborated(d *wire.Dissent, outcomes ...wire.Dissent_Check_Outcome) bool {
	var variants []string
	for _, executor := range slices.Concat(d.Witnesses, replayers(d, outcomes...)) {
		variants = append(variants, c.judge.VariantOf(executor))
	}
	return quorum.Corroborated(variants, "")
}

func replayers(d *wire.Dissent, outcomes ...wire.Dissent_Check_Outcome) (executors []string) {
	for _, check := range d.Checks {
		if slices.Contains(outcomes, check.Outcome) {
			executors = append(executors, check.Executor)
		}
	}
	return executors
}

func awaitsReplay(d *wire.Dissent) bool {
	return slices.ContainsFunc(d.Checks, (*wire.Dissent_Check).Pending)
}

// AwaitsOperator reports whether only an order or a recovery can end a dissent.
func (c *Certifier) AwaitsOperator(d *wire.Dissent) bool {
	return d.Tied || d.NeedsProof && !awaitsReplay(d)
}

// replayableFrom returns the newest checkpoint at which the log may be trimmed, for the dissents' sake.
func (c *Certifier) replayableFrom(added ...*wire.Dissent) uint64 {
	from := c.state.Certified
	for _, d := range slices.Concat(c.state.Dissents, added) {
		if d.Tied || awaitsReplay(d) {
			from = min(from, d.Base)
		}
	}
	return from
}

// Replay returns the one that an executor is to make now, or nil. It leaves the processors to
// the outvoted seat's successor, unless that has been outvoted as well.
func (c *Certifier) Replay(executor string) *wire.Replay {
	s := c.state
	d := s.NextReplay(executor)
	if d == nil || d.Through > s.Certified || d.Through < s.Forgotten() {
		return nil
	}
	begun := c.census.Of(executor).Status.GetReplayed().GetSerial() == d.Serial
	if !begun && c.judge.Voting() < wire.SeatCount && d == s.Dissents[len(s.Dissents)-1] && s.Certified < d.Through+replayDelay {
		return nil
	}
	return &wire.Replay{Serial: d.Serial, Base: d.Base, Round: d.Round, Question: d.Question, LastRound: s.Checkpoint(d.Through).Round}
}

func (c *Certifier) dissentAlarms() (alarms []string) {
	for _, d := range c.state.Dissents {
		if !c.AwaitsOperator(d) {
			continue
		}
		finding := "too few standbys could replay it, so that store is kept"
		differing := replayers(d, wire.Dissent_Check_DIFFERS)
		switch {
		case d.Tied:
			finding = fmt.Sprintf("the replay by %s backs %s, so writes are refused and no store is deleted",
				strings.Join(replayers(d, wire.Dissent_Check_BACKS), " and "), d.Executor)
		case len(differing) > 0:
			finding = fmt.Sprintf("the replay by %s contradicts them, so those stores are kept", strings.Join(differing, " and "))
		}
		alarms = append(alarms, fmt.Sprintf("the dissent of %s is unresolved: %s outvoted it in round %d, and %s: see docs/OPERATIONS.md",
			d.Executor, cmp.Or(strings.Join(d.Witnesses, " and "), "two seats"), d.Round, finding))
	}
	return alarms
}
