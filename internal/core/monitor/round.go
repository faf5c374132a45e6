package monitor

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

const (
	// maxInFlight is how many rounds may await their commit. Requests that arrive
	// meanwhile gather, so rounds grow with the load and a lone request never waits.
	maxInFlight = 8
	// A full round gains nothing by waiting. So many carry the rated load through syncs of 150 ms.
	maxFullInFlight = 64
	// These and meta.RoundWeight bound one round, so that neither a burst nor a cliff of expiries makes a long one.
	maxRoundBytes     = 2 << 20
	maxRoundDecisions = 512

	// purgeTicks is the least time between two agreements on a purge.
	purgeTicks = 4
	// Seats ask again within pressingTicks only if work is waiting (spec/SPEC.md §13).
	pressingTicks = node.Tenth
	// One purge can drop the trash records of writesPerPurge writes, and some more.
	writesPerPurge = 2 * meta.PurgeFollows
)

// proposal is a round that awaits its commit.
type proposal struct {
	at node.Ticks
}

// flush closes rounds while there is work and room, and feeds the seats.
func (l *leader) flush() {
	l.flushIn = 0
	l.roundTimes.settle(l.nextRound()-1-l.judge.Settled(), l.env.Now())
	if !l.check.Passed() {
		return
	}
	if l.awaitedNotes() != nil {
		return
	}
	if !l.spacesReads() {
		l.placeReads()
	}
	l.deliver()
	if l.owesLeap() {
		l.leap()
		return
	}
	l.resolve()
	for l.hasRoom() && l.clock.Ready() && !l.spacesRound() && !l.awaitsLine() && !l.replica.handingOver() && !l.awaitsTick() {
		round := &wire.Round{LeaseTime: l.clock.LeaseTime(), Control: l.control.Decide(), Purge: l.purgeAgreed()}
		if round.Control == nil && !round.Purge && l.gate.NextWrite(l.backlogs()) == nil && !l.timers.Due(l.clock.Decidable()) && !l.roundDue {
			return
		}
		l.roundDue = false
		if err := l.propose(round); err != nil {
			l.env.Fail(err)
			return
		}
	}
}

// hasRoom allows for the rounds that are only on their way to distant followers and back.
func (l *leader) hasRoom() bool {
	travelling := int(l.fitness.Distance().Majority.Duration() / roundSpacing.busy.length)
	return len(l.inFlight) < maxInFlight+travelling || l.gate.HasFullRound() && len(l.inFlight) < maxFullInFlight
}

func (l *leader) purgeAgreed() bool {
	if l.gate.Paused() {
		return false
	}
	asking := 0
	for _, wants := range l.wantsPurge {
		if wants {
			asking++
		}
	}
	// Reports sent before the last purge arrived must not order another.
	if asking < 2 || l.ticks-l.purgedAt < purgeTicks || l.judge.Stalled() > node.Tenth {
		return false
	}
	l.purgePresses = l.ticks-l.purgedAt < pressingTicks
	l.wantsPurge, l.purgedAt = [wire.SeatCount]bool{}, l.ticks
	return true
}

// pacePurge lets an agreement stand for further purges while the seats press for them, since
// writes can come faster than the seats can ask. A round's purge runs before its writes.
func (l *leader) pacePurge(round *wire.Round) {
	var writes uint64
	for _, bundle := range round.Writes {
		writes += uint64(bundle.Count)
	}
	l.unpurged += writes
	stands := l.purgePresses && l.ticks-l.purgedAt < pressingTicks && !l.gate.Paused()
	if round.Purge || stands && l.unpurged > writesPerPurge {
		round.Purge, l.unpurged = true, writes
	}
}

func (l *leader) nextRound() uint64 { return l.state.Round + uint64(len(l.inFlight)) + 1 }

// stamp adds what every round has.
func (l *leader) stamp(round *wire.Round) {
	round.WallTime, round.Seed = l.clock.Stamp(), l.seed()
	round.UnprovenMs = uint32(round.LeaseTime - l.clock.Decidable())
	round.Rules = uint32(l.rules)
	round.Cells = l.cells
}

func (l *leader) propose(round *wire.Round) error {
	l.stamp(round)
	round.Decisions = l.timers.Decide(l.clock.Decidable(), maxRoundDecisions)
	l.obligations.Decided(l.nextRound(), round.Decisions, l.timers.Reporters, func() uint64 { return node.Draw(l.env) })
	if seats := uint64(l.judge.Seated()); seats > 0 {
		round.Voided, l.voids = l.voids/seats, l.voids%seats
	}
	round.Layout = l.takeOffer()
	round.PlacedReads = l.placed.countCalls()
	l.fill(round)
	l.pacePurge(round)
	return l.submit(round)
}

// submit hands a round to Raft, and shows it to the seats.
func (l *leader) submit(round *wire.Round) error {
	number := l.nextRound()
	l.signCertificate(round.Control.GetCertify())
	l.pauseAfter(number, round)
	l.drawing.count(round, l.env.Now())
	data, err := proto.Marshal(round)
	if err != nil {
		return err
	}
	l.inFlight, l.proposedAt, l.closedAt = append(l.inFlight, proposal{at: l.ticks}), l.ticks, l.env.Now()
	l.roundTimes.closedAt = append(l.roundTimes.closedAt, l.closedAt)
	l.preview(&wire.Preview{Number: number, Round: data})
	return l.replica.raft.Propose(data)
}

// fill moves waiting bundles of writes into a round.
func (l *leader) fill(round *wire.Round) {
	var size int
	var weight meta.Weight
	for weight < meta.RoundWeight && size < maxRoundBytes {
		bundle := l.gate.NextWrite(l.backlogs())
		if bundle == nil {
			break
		}
		// Two bundles of one name in a round would make honest seats sign two answers to one question.
		repeats := func(b *wire.Bundle) bool { return b.Id == bundle.Id && b.Gateway == bundle.Gateway }
		if slices.ContainsFunc(round.Writes, repeats) {
			break
		}
		l.gate.Order(bundle)
		weight += meta.Weight(bundle.Cost)
		size += len(bundle.Calls)
		round.Writes = append(round.Writes, bundle)
	}
	l.lastFull = weight >= meta.RoundWeight || size >= maxRoundBytes
}

// seed hashes the seats' entropy with the leader's own, which no executor can
// know in advance, and so none can steer the result.
func (l *leader) seed() []byte {
	var own [32]byte
	l.env.Random(own[:])
	sum := wire.Hash(own[:], l.entropy[0], l.entropy[1], l.entropy[2])
	return sum[:]
}
