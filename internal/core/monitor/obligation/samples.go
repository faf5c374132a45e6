package obligation

import (
	"crypto/sha256"
	"slices"

	"ledgerline/internal/core/monitor/timers"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// A sample is taken within sampleGapTicks of the last, if anything is decided. The latest maxSamples are kept.
	sampleGapTicks = node.Tenth
	maxSamples     = 64
	// doubtTicks is for how long a report that may be lost for good is owed. That is too
	// short to put a holder behind, unless the reports of later samples are missing too.
	doubtTicks = 4 * node.Tenth
	// crowd is a tenth of the reports that a host sends again on a new link.
	crowd = 200
	// maxScanned is the most timers of one message that are compared with the samples. No honest report has as many.
	maxScanned = 4096
)

// sample is a decided timer whose report the leader looks for from the holder that had not sent it.
// A mark is only its sender's word, and no holder can tell which decisions are samples.
type sample struct {
	round, id, deadline uint64
	reported            [wire.SeatCount]bool
	// voted has the holders whose vote on the round has come, and upheld those of them that did not list the decision as void.
	voted, upheld [wire.SeatCount]bool
	// crowded is set if it is among so many decisions that a host might not send its report again.
	crowded bool
	// owed is set, at owedAt, when the missing report falls due.
	owed   bool
	owedAt node.Ticks
}

// gap is a time from which reports may be missing through no fault of their sender. A zero gap has not ended.
type gap struct {
	ended bool
	// through is the latest deadline that can have been reported by its end.
	through uint64
}

func (g *gap) end(leaseTime uint64) {
	if !g.ended {
		*g = gap{ended: true, through: leaseTime + timers.EarlyMillis}
	}
}

func (g gap) covers(s *sample) bool { return !g.ended || s.deadline <= g.through }

// upheldByOthers takes the word of both other holders, so that a liar can neither frame a holder nor excuse itself.
func (s *sample) upheldByOthers(place int) bool {
	for other, upheld := range s.upheld {
		if other != place && !upheld {
			return false
		}
	}
	return true
}

// Decided may take a sample from the decisions of a round. The function
// reporters gives the holders that reported a timer.
func (b *Book) Decided(round uint64, pairs []uint64, reporters func(id, deadline uint64) [wire.SeatCount]bool, draw func() uint64) {
	b.recent += len(pairs) / 2
	if len(pairs) == 0 || b.now < b.nextSampleAt {
		return
	}
	b.nextSampleAt = b.now + 1 + node.Ticks(draw()%uint64(sampleGapTicks))
	i := int(draw() % uint64(len(pairs)/2))
	if len(b.samples) == maxSamples {
		b.samples = slices.Delete(b.samples, 0, 1)
	}
	b.samples = append(b.samples, &sample{round: round, id: pairs[2*i], deadline: pairs[2*i+1], reported: reporters(pairs[2*i], pairs[2*i+1]), crowded: b.recent > crowd})
}

// Reseat says that a seat has changed hands, and that the tally has forgotten all reports.
func (b *Book) Reseat() {
	b.samples = nil
	for _, a := range b.accounts {
		a.forgotten = gap{}
	}
}

// Dropped says that the tally did not keep some of a holder's reports.
func (b *Book) Dropped(seat *wire.Seat) { b.accountOf(seat).forgotten = gap{} }

// HolderVoted notes which samples a holder's vote upholds.
func (b *Book) HolderVoted(place int, vote *wire.Vote) {
	first := vote.Statement.Number
	count := uint64(len(vote.Statement.Digests) / sha256.Size)
	for _, s := range b.samples {
		if !s.voted[place] && s.round >= first && s.round-first < count {
			s.voted[place] = true
			s.upheld[place] = len(vote.Void) <= 2*maxScanned && !s.isIn(vote.Void)
		}
	}
}

func (s *sample) isIn(pairs []uint64) bool {
	for i := 1; i < min(len(pairs), 2*maxScanned); i += 2 {
		if pairs[i-1] == s.id && pairs[i] == s.deadline {
			return true
		}
	}
	return false
}

// HolderReported looks for the samples among a holder's fired timers. It follows Reported.
func (b *Book) HolderReported(place int, pairs []uint64, leaseTime uint64) {
	a := b.accountOf(b.state.Seats[place])
	a.forgotten.end(leaseTime)
	a.lost.end(leaseTime)
	// A host's mark may pass a round before its next poll, which a slow round holds up.
	// By the time that the mark has risen twice more, it has polled.
	if a.reported > a.marks[0] {
		a.marks = [...]uint64{a.reported, a.marks[0], a.marks[1]}
	}
	for _, s := range b.since(place) {
		s.reported[place] = s.isIn(pairs)
		executed := a.firstVote != 0 && a.firstVote <= s.round && s.round <= a.marks[2]
		if !s.owed && !s.reported[place] && executed && s.upheldByOthers(place) {
			s.owed = true
			s.owedAt = b.now
		}
	}
}

// since returns the samples after the last that a holder has reported. So one report
// makes up for all earlier ones.
func (b *Book) since(place int) []*sample {
	for i, s := range slices.Backward(b.samples) {
		if s.reported[place] {
			return b.samples[i+1:]
		}
	}
	return b.samples
}

// believed returns a seat's mark, or less if it is a holder and the samples belie it.
func (b *Book) believed(seat *wire.Seat) uint64 {
	a := b.accountOf(seat)
	place := slices.Index(b.state.Seats[:wire.SeatCount], seat)
	if place < 0 {
		return a.reported
	}
	delivered := a.reported
	stands := false
	for _, s := range b.since(place) {
		if s.owed {
			delivered = min(delivered, s.round-1)
			payable := !a.forgotten.covers(s) && (!a.lost.covers(s) || !s.crowded)
			stands = stands || payable || b.now-s.owedAt < doubtTicks
		}
	}
	if !stands {
		return a.reported
	}
	return delivered
}
