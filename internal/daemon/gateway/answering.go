package gateway

import (
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

const (
	// answerTicks is how long requests may go without any voted reply before the cell is said not to answer.
	answerTicks = 7 * node.Tenth
	// trialTicks is the least time between two trials, and idleTicks without a request ends a run of them.
	trialTicks = node.Tenth
	idleTicks  = 2 * trialTicks
	// retrialTicks is the time between the trials of a gateway that is not heard.
	retrialTicks = 3 * trialTicks
)

// trial is the request that a gateway makes for itself: the root's attributes.
var trial = (&meta.Request{Op: meta.OpStat, Path: "/"}).Append((&meta.Caller{Name: "gateway"}).Append(nil))

// answering knows whether requests get voted replies. A view cannot say: a leader
// that commits nothing, or hears no gateway, goes on sending views.
//
// It goes by the clients' requests. Without any, it makes trials while somebody wants to know.
type answering struct {
	// voted and unvoted are the voter's counts at the last tick.
	voted, unvoted uint64
	// The last voted reply came after votedAfter, which is the tick before the one that saw it.
	// These go by the clock, since a starved gateway misses ticks and its silence must still count.
	votedAfter, tickedAt time.Duration
	// askedFor is the time since that reply, up to now, in which there have been requests.
	askedFor node.Ticks
	// idleFor is the time since the last request, and untriedFor since the last trial.
	idleFor, untriedFor node.Ticks
	// unheardFor is how long requests have waited, in a cell that votes, since the last voted reply or refusal by a leader.
	unheardFor node.Ticks
	// inquiries await a verdict. None waits for longer than answerTicks and a trial's pause.
	inquiries []func(answers bool)
}

// Deliver implements voter.Recipient. The voter's counts already show a trial's outcome.
func (*answering) Deliver(uint64, []byte) {}

func (a *answering) tick(t voter.Traffic, now time.Duration) {
	var voted uint64
	for bucket := range t.Reads.Counts {
		voted += t.Reads.Counts[bucket] + t.Writes.Counts[bucket]
	}
	unvoted := t.NoMajority + t.Overloaded + t.OutcomeUnknown
	a.askedFor++
	a.idleFor++
	a.untriedFor++
	if t.Pending > 0 || unvoted != a.unvoted {
		a.idleFor = 0
	}
	if voted != a.voted {
		a.votedAfter = a.tickedAt
		a.unheardFor = 0
	}
	if voted != a.voted || a.idleFor > idleTicks {
		a.askedFor = 0
	}
	a.voted = voted
	a.unvoted = unvoted
	a.tickedAt = now
}

// answeredWithin reports whether there has surely been a voted reply so lately.
func (a *answering) answeredWithin(span node.Ticks, now time.Duration) bool {
	return a.voted > 0 && now-a.votedAfter < span.Duration()
}

func (g *gateway) makeTrial() {
	g.answering.untriedFor = 0
	g.Submit(voter.Request{Op: meta.OpStat, Weight: 1, Call: trial, To: &g.answering})
}

// tickUnheard reports whether the gateway gets nothing done although the cell votes. Its clients
// then leave, so only its own trials can clear it, and until then it must not draw them back.
func (g *gateway) tickUnheard(cellVotes bool) bool {
	a := &g.answering
	if !cellVotes {
		a.unheardFor = 0
	} else if g.Traffic().Pending > 0 {
		a.unheardFor++
	}
	unheard := a.unheardFor > cutOffTicks
	if unheard && a.untriedFor >= retrialTicks {
		g.makeTrial()
	}
	return unheard
}

// whenKnown calls back once it is known whether the cell answers.
func (g *gateway) whenKnown(verdict func(answers bool)) {
	g.answering.inquiries = append(g.answering.inquiries, verdict)
	g.settleInquiries()
}

func (g *gateway) settleInquiries() {
	a := &g.answering
	if len(a.inquiries) == 0 {
		return
	}
	possible := g.CellVotes()
	now := g.now()
	if possible && !a.answeredWithin(idleTicks, now) && a.untriedFor >= trialTicks {
		g.makeTrial()
	}
	answers := a.answeredWithin(answerTicks, now)
	if possible && !answers && a.askedFor < answerTicks {
		return
	}
	for _, verdict := range a.inquiries {
		verdict(answers)
	}
	a.inquiries = nil
}
