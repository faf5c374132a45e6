package monitor

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// maxInFlight is how many rounds may await their commit. Requests that arrive
	// meanwhile gather, so rounds grow with the load and a lone request never waits.
	maxInFlight = 8
	// While busyRounds are in flight, or the seats have busyCost of work in hand, rounds
	// are at least paceGap apart: each costs six syncs, however little it holds.
	busyRounds = 2
	busyCost   = 128
	paceGap    = 1400 * time.Microsecond
	// These bound one round, so that neither a burst nor a cliff of expiries makes a long one.
	maxRoundCalls     = 1024
	maxRoundBytes     = 2 << 20
	maxRoundDecisions = 512

	// purgeTicks is the least time between purges.
	purgeTicks = 4
)

// proposal is a round that awaits its commit.
type proposal struct {
	at node.Ticks
	// reads are the calls of the round's read bundles, which the log does not hold.
	reads [][]byte
}

// flush closes rounds while there is work and room, and feeds the seats.
func (l *leader) flush() {
	if !l.check.Passed() {
		return
	}
	l.deliver()
	for len(l.inFlight) < maxInFlight && l.clock.Ready() && !l.pacing() && l.replica.raft.BasicStatus().LeadTransferee == 0 {
		round := &wire.Round{LeaseTime: l.clock.LeaseTime(), Control: l.judge.Decide(), Purge: l.purgeAgreed()}
		if round.Control == nil && !round.Purge && len(l.waiting) == 0 && !l.timers.Due(round.LeaseTime) && !l.roundDue {
			return
		}
		l.roundDue = false
		if err := l.propose(round); err != nil {
			l.env.Fail(err)
			return
		}
	}
}

func (l *leader) pacing() bool {
	gap := l.env.Now() - l.closedAt
	return gap > 0 && gap < paceGap && (len(l.inFlight) >= busyRounds || l.judge.Unsettled().Cost >= busyCost)
}

func (l *leader) purgeAgreed() bool {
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
	l.wantsPurge, l.purgedAt = [wire.SeatCount]bool{}, l.ticks
	return true
}

func (l *leader) propose(round *wire.Round) error {
	number := l.state.Round + uint64(len(l.inFlight)) + 1
	round.WallTime, round.Seed = l.clock.Stamp(), l.seed()
	round.Rules = uint32(l.rules)
	round.Decisions = l.timers.Decide(number, round.LeaseTime, maxRoundDecisions)
	if seats := uint64(l.judge.Seated()); seats > 0 {
		round.Voided, l.voids = l.voids/seats, l.voids%seats
	}
	l.signCertificate(round.Control.GetCertify())
	proposed := proposal{at: l.ticks, reads: l.fill(round)}
	data, err := proto.Marshal(round)
	if err != nil {
		return err
	}
	l.inFlight, l.proposedAt, l.closedAt = append(l.inFlight, proposed), l.ticks, l.env.Now()
	l.preview(&wire.Preview{Number: number, Round: data, Reads: proposed.reads})
	return l.replica.raft.Propose(data)
}

// fill moves waiting bundles into a round, and returns the calls of the reads.
func (l *leader) fill(round *wire.Round) (reads [][]byte) {
	taken, calls, size := 0, 0, 0
	for i, bundle := range l.waiting {
		// Two bundles of one name in a round would make honest seats sign two answers to one question.
		repeated := slices.ContainsFunc(l.waiting[:i], func(b *wire.Bundle) bool { return b.Id == bundle.Id && b.Gateway == bundle.Gateway })
		if calls >= maxRoundCalls || size >= maxRoundBytes || repeated {
			break
		}
		taken, calls, size = taken+1, calls+int(bundle.Count), size+len(bundle.Calls)
		if !bundle.Reads {
			round.Writes = append(round.Writes, bundle)
			continue
		}
		digest := wire.Hash(bundle.Calls)
		reads = append(reads, bundle.Calls)
		round.Reads = append(round.Reads, &wire.Bundle{
			Gateway: bundle.Gateway, Id: bundle.Id, Digest: digest[:], Reads: true,
			Probe: bundle.Probe, Cost: bundle.Cost, Count: bundle.Count,
		})
	}
	l.waiting = slices.Delete(l.waiting, 0, taken)
	return reads
}

// seed hashes the seats' entropy with the leader's own, which no executor can
// know in advance, and so none can steer the result.
func (l *leader) seed() []byte {
	var own [32]byte
	l.env.Random(own[:])
	sum := wire.Hash(own[:], l.entropy[0], l.entropy[1], l.entropy[2])
	return sum[:]
}
