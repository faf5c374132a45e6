// Package obligation keeps the leader's account of the replies and timer reports that each
// holder and challenger owes. It gives the judge two marks for each: the last round
// through which the executor has delivered, and the last through which delivery is due.
//
// Something is due only once two variants have delivered it, so a liar can frame
// nobody. Every mark is cumulative, so a message that is lost needs no excuse.
package obligation

import (
	"slices"

	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// lapseTicks is how long a receipt stands. It is well under the time for which
// the judge lets an omission stand, so that a gateway which stops makes nobody late.
const lapseTicks = node.Second / 4

// Book is one leader's account. It is a state machine without I/O, and all of it is soft.
type Book struct {
	cell  *node.Cell
	state *state.State
	now   node.Ticks
	// began is the last round before this leader's. Nothing of it or earlier ones is owed.
	began uint64
	// accounts has each executor's latest tenure.
	accounts map[string]*account
	receipts map[string]receipt
	// samples are by round, and all from the time of the present holders.
	samples      []*sample
	nextSampleAt node.Ticks
	// recent counts decisions, and is halved each second.
	recent int
}

// account is one tenure's. It goes with the executor if that changes its place.
type account struct {
	epoch uint64
	// firstVote is where its machine began, which may be after its base. It is 0 until it has voted.
	firstVote uint64
	reported  uint64
	// marks are its three highest as a holder, descending.
	marks [3]uint64
	// forgotten are its reports that this leader's tally may lack, and lost those that a link may have lost.
	forgotten, lost gap
	// askedThrough is, for each gateway, the last round whose replies it was asked
	// for again, over its present link and the gateway's.
	askedThrough map[string]uint64
}

// receipt is a gateway's latest.
type receipt struct {
	omissions []*wire.Omission
	at        node.Ticks
}

// New returns the book of a leader that starts from the state as it is now.
func New(cell *node.Cell, s *state.State) *Book {
	return &Book{cell: cell, state: s, began: s.Round, accounts: map[string]*account{}, receipts: map[string]receipt{}}
}

// Tick ages the receipts and the samples.
func (b *Book) Tick() {
	b.now++
	if b.now%node.Second == 0 {
		b.recent /= 2
	}
}

func (b *Book) accountOf(seat *wire.Seat) *account {
	a := b.accounts[seat.Executor]
	if a == nil || a.epoch != seat.Epoch {
		a = &account{epoch: seat.Epoch, reported: max(b.began, seat.AfterRound), askedThrough: map[string]uint64{}}
		b.accounts[seat.Executor] = a
	}
	return a
}

// Voted notes the first round of a seat's vote.
func (b *Book) Voted(seat *wire.Seat, first uint64) {
	a := b.accountOf(seat)
	if a.firstVote == 0 {
		a.firstVote = min(first, b.state.Round)
	}
}

// Reported takes the mark in a seat's reports.
func (b *Book) Reported(seat *wire.Seat, reports *wire.Reports) {
	b.accountOf(seat).reported = max(min(reports.ReportedThrough, b.state.Round), b.began, seat.AfterRound)
}

// Reports returns a seat's marks for its timer reports. It is overdue while delivered is below due.
func (b *Book) Reports(seat *wire.Seat) (delivered, due uint64) {
	for i, first := range b.state.Seats {
		for _, second := range b.state.Seats[:i] {
			if !first.Empty() && !second.Empty() && first.Variant != second.Variant {
				due = max(due, min(b.accountOf(first).reported, b.accountOf(second).reported))
			}
		}
	}
	return b.believed(seat), due
}

// Replies returns a seat's marks at the gateway where its omission is oldest. Both are
// that gateway's, since another may be far ahead of it with every seat's replies.
func (b *Book) Replies(seat *wire.Seat) (delivered, due uint64) {
	delivered = b.state.Round
	for _, gateway := range b.cell.Gateways {
		omission := b.omission(gateway, seat)
		if omission != nil && omission.Delivered < delivered {
			delivered = omission.Delivered
			due = omission.Due
		}
	}
	return delivered, due
}

// Clogged reports whether a seat has replies queueing for a gateway, and no holder has owed that gateway one for longer.
func (b *Book) Clogged(seat *wire.Seat) bool {
	return slices.ContainsFunc(b.cell.Gateways, func(gateway string) bool {
		own := b.omission(gateway, seat)
		return own.GetQueued() && !slices.ContainsFunc(b.state.Seats[:wire.SeatCount], func(holder *wire.Seat) bool {
			other := b.omission(gateway, holder)
			return other != nil && other.Delivered < own.Delivered
		})
	})
}

// omission returns nil unless a receipt that stands says that a seat owes what it was sent.
func (b *Book) omission(gateway string, seat *wire.Seat) *wire.Omission {
	r := b.receipts[gateway]
	if b.now-r.at >= lapseTicks {
		return nil
	}
	for _, omission := range r.omissions {
		if omission.Executor == seat.Executor && omission.Epoch == seat.Epoch && omission.Delivered+1 >= b.accountOf(seat).firstVote {
			return omission
		}
	}
	return nil
}

// Request is for replies that an executor should send again.
type Request struct {
	Executor string
	*wire.Resend
}

// Receipt takes a gateway's receipt, and returns what to ask for again. That is
// nothing while an omission is being made good, so a slow link or gateway gets no second copy.
// The function voted gives the last round on which the seat in a place has voted.
func (b *Book) Receipt(gateway string, r *wire.Receipt, voted func(place int) uint64) (requests []Request) {
	earlier := make([]*wire.Omission, len(b.state.Seats))
	for place, seat := range b.state.Seats {
		earlier[place] = b.omission(gateway, seat)
	}
	b.file(gateway, r)
	for place, seat := range b.state.Seats {
		omission := b.omission(gateway, seat)
		if omission == nil || omission.Queued {
			continue
		}
		asked := b.accountOf(seat).askedThrough
		stuck := earlier[place] != nil && earlier[place].Delivered == omission.Delivered
		// Replies go out before the vote, so only those of rounds that it has voted on can be lost.
		resend := &wire.Resend{Gateway: gateway, FirstRound: max(omission.Delivered, asked[gateway]) + 1, LastRound: min(omission.Due, voted(place))}
		if (stuck || omission.Delivered < asked[gateway]) && resend.FirstRound <= resend.LastRound {
			asked[gateway] = resend.LastRound
			requests = append(requests, Request{Executor: seat.Executor, Resend: resend})
		}
	}
	return requests
}

// file keeps a receipt, unless it follows one that lapsed. The gateway has then
// been paused, and may have written it before reading the replies that were waiting.
func (b *Book) file(gateway string, r *wire.Receipt) {
	last := b.receipts[gateway]
	if len(last.omissions) > 0 && b.now-last.at >= lapseTicks {
		delete(b.receipts, gateway)
		return
	}
	b.receipts[gateway] = receipt{omissions: r.Omissions, at: b.now}
}

// Link says that the link to a gateway or an executor has come up or gone down.
// Requests and replies may have been lost with it, so they may be asked for again.
func (b *Book) Link(peer string) {
	delete(b.receipts, peer)
	for executor, a := range b.accounts {
		delete(a.askedThrough, peer)
		if executor == peer {
			clear(a.askedThrough)
			a.lost = gap{}
		}
	}
}
