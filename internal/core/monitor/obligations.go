package monitor

import (
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// An executor's replies are relayed at up to relayBytesPerTick, after a first relayBurstBytes.
// That is several times what the rated load needs, and keeps a liar from filling the link to a gateway.
// No message is larger than the burst, so each fits a frame, and those of a variant's three places fit the link's queue.
const (
	relayBytesPerTick = 256 << 10
	relayBurstBytes   = 16 << 20
)

// relayAllowance is what one executor has had relayed beyond its pace, as of some time.
type relayAllowance struct {
	overBytes int
	at        node.Ticks
}

// spend reports whether so many bytes may be relayed now, and if so notes that they were.
func (a *relayAllowance) spend(bytes int, now node.Ticks) bool {
	a.overBytes = max(a.overBytes-int(now-a.at)*relayBytesPerTick, 0)
	a.at = now
	if a.overBytes+bytes > relayBurstBytes {
		return false
	}
	a.overBytes += bytes
	return true
}

// relay passes a holder's or a challenger's signed replies on to their gateway.
func (l *leader) relay(from *node.Peer, replies *wire.Replies) {
	if l.judge.SeatOf(from) < 0 || replies.Statement == nil || !slices.Contains(l.cell.Gateways, replies.Gateway) {
		return
	}
	allowed := l.relayed[from.ID].spend(replies.Size(), l.ticks)
	if !allowed {
		return
	}
	relay := &wire.Relay{Executor: from.ID, Incarnation: from.Incarnation, Replies: replies.Replies, Statement: replies.Statement}
	l.env.Send(replies.Gateway, &wire.Message{Body: &wire.Message_Relay{Relay: relay}})
}

// takeReceipt notes what a gateway has answered and what it lacks, and asks for the latter again.
func (l *leader) takeReceipt(gateway string, submission *wire.Submission) {
	l.answeredBelow[gateway] = submission.AnsweredBelow
	l.placed.answer(gateway, submission.AnsweredBelow)
	if submission.Receipt == nil {
		return
	}
	// The reads after a round are sure to have been answered only once the next has been voted on.
	answered := func(place int) uint64 { return max(l.judge.Voted(place), 1) - 1 }
	for _, request := range l.obligations.Receipt(gateway, submission.Receipt, answered) {
		l.sendRounds(request.Executor, &wire.Deliveries{Resend: request.Resend})
	}
}

func (l *leader) voted(from *node.Peer, vote *wire.Vote) {
	place := l.judge.SeatOf(from)
	if place < 0 {
		return
	}
	l.obligations.Voted(l.state.Seats[place], vote.Statement.Number)
	if place < wire.SeatCount {
		l.voids += uint64(len(vote.Void) / 2)
		l.obligations.HolderVoted(place, vote)
	}
	l.judge.Vote(from, vote.Statement)
}

// reported counts a holder's reports. A challenger's decide nothing, but show that its timers work.
func (l *leader) reported(from *node.Peer, reports *wire.Reports) {
	place := l.judge.SeatOf(from)
	if place < 0 {
		return
	}
	l.obligations.Reported(l.state.Seats[place], reports)
	if place >= wire.SeatCount {
		return
	}
	early := l.timers.Report(place, reports.Timers, l.clock.LeaseTime())
	l.obligations.HolderReported(place, reports.Timers, l.clock.LeaseTime())
	if l.timers.Dropped() {
		l.obligations.Dropped(l.state.Seats[place])
	}
	if early != 0 {
		l.judge.Early(from, early, l.clock.LeaseTime())
	}
	l.wantsPurge[place] = reports.WantsPurge
	l.entropy[place] = reports.Entropy[:min(len(reports.Entropy), maxEntropyBytes)]
}

// followHolders starts the tally afresh when a seat has changed hands.
func (l *leader) followHolders() {
	holders := [wire.SeatCount]*wire.Seat(l.state.Seats)
	if holders != l.holders {
		l.holders = holders
		l.timers.Reseat()
		l.obligations.Reseat()
	}
}
