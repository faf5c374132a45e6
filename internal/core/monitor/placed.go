package monitor

import (
	"slices"
	"sort"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// Reads are not in the log. The leader places each bundle in the seats' streams just after its last committed round,
// and confirms that to the gateway once a majority has shown that it still leads (journal/reads-outside-the-log.md).

const (
	// keepReadsTicks outlasts a gateway's interest in a bundle: 2 s for its majority, and 1.5 s for the rest.
	keepReadsTicks = 4 * node.Second
	// One batch of reads in checkedOneIn is spared nobody, so that a liar cannot escape them by lagging.
	checkedOneIn = 16
	// Reads go on for up to frozenTicks after the last commit. Longer, and they would make a cell seem well
	// in which no write succeeds, and whose time stands still, so that no certificate expires.
	frozenTicks = 2 * node.Second
)

// placements holds this leader's latest. If it falls they are lost, and their gateways send them again.
//
// A seat that lags is spared the reads that have been answered. It catches up
// sooner without them, and one that dawdles cannot make the leader hoard them.
type placements struct {
	// kept are in the order of their rounds. The first has the number first, and the others follow it.
	kept  []*placement
	first uint64
	// Those before confirmed have been confirmed or refused, and those before settled precede a round on which two holders agree.
	confirmed, settled uint64
	// unanswered has each gateway's, oldest first.
	unanswered map[string][]*placement
	// cost is that of all so far, and owed that of those which are not done.
	cost, owed uint64
	// These count the calls since the last round was proposed, and their cost.
	callsSince, costSince uint64
	// lastAt is when the last batch was placed, on the monotonic clock.
	lastAt time.Duration
	// leap is this leader's leap, if it made one.
	leap uint64
}

type placement struct {
	// Placement is nil once no seat will be sent it.
	*wire.Placement
	gateway    string
	id, round  uint64
	hash       []byte
	at         node.Ticks
	costBefore uint64
	// owed is its cost until it is done: until its gateway has answered it, or two holders have voted on a later round.
	owed uint64
	// check is the nonce of the first check of the lead that follows it.
	check   uint64
	checked bool
	// answered is its gateway's word. Votes do not show that, since a liar may vote and withhold its replies.
	answered bool
}

func (p *placements) end() uint64 { return p.first + uint64(len(p.kept)) }

// from returns those that are kept, from a number on.
func (p *placements) from(number uint64) []*placement { return p.kept[max(number, p.first)-p.first:] }

// firstAfter returns the number of the first that follows a round, or a later one.
func (p *placements) firstAfter(round uint64) uint64 {
	return p.first + uint64(sort.Search(len(p.kept), func(i int) bool { return p.kept[i].round >= round }))
}

func (p *placements) add(placed *placement) {
	cost := uint64(placed.Bundle.Cost)
	placed.costBefore = p.cost
	placed.owed = cost
	p.cost += cost
	p.owed += cost
	p.callsSince += uint64(placed.Bundle.Count)
	p.costSince += cost
	p.kept = append(p.kept, placed)
	p.unanswered[placed.gateway] = append(p.unanswered[placed.gateway], placed)
}

func (p *placements) finish(placed *placement) {
	p.owed -= placed.owed
	placed.owed = 0
}

// answer takes a gateway's word that it needs no more ballots on its bundles below an ID.
func (p *placements) answer(gateway string, below uint64) {
	waiting := p.unanswered[gateway]
	for len(waiting) > 0 && waiting[0].id < below {
		placed := waiting[0]
		p.finish(placed)
		placed.answered = true
		if !placed.checked {
			placed.Placement = nil
		}
		waiting = waiting[1:]
		p.unanswered[gateway] = waiting
	}
}

// tick takes the last round on which two holders agree, and lets go of what no gateway remembers.
func (p *placements) tick(now node.Ticks, settled uint64) {
	for _, placed := range p.from(p.settled) {
		if placed.round >= settled {
			break
		}
		p.finish(placed)
		p.settled++
	}
	for len(p.kept) > 0 && now-p.kept[0].at > keepReadsTicks {
		oldest := p.kept[0]
		if !oldest.answered {
			p.finish(oldest)
			p.unanswered[oldest.gateway] = p.unanswered[oldest.gateway][1:]
		}
		oldest.Placement = nil
		p.kept[0] = nil
		p.kept = p.kept[1:]
		p.first++
	}
	p.settled = max(p.settled, p.first)
	p.confirmed = max(p.confirmed, p.first)
}

// costFrom is that of the placements from a number on.
func (p *placements) costFrom(number uint64) uint64 {
	rest := p.from(number)
	if len(rest) == 0 {
		return 0
	}
	return p.cost - rest[0].costBefore
}

// readsOwed returns the cost of the reads that the second-fastest holder has yet to do, and an executor that has voted up to a round.
func (l *leader) readsOwed(voted uint64) (second, slowest uint64) {
	p := &l.placed
	trailing := min(l.judge.Settled(), voted)
	return p.owed, p.owed + p.costFrom(p.firstAfter(trailing)) - p.costFrom(p.firstAfter(l.judge.Settled()))
}

// placeBeforeCommit ends the gap for the reads that are waiting as a round is committed. No seat has been told of that
// commit, so none of its writes has been acknowledged. Placed after it, they would wait for the seats to execute it.
func (l *leader) placeBeforeCommit() {
	if l.check.Passed() && l.gate.HoldsReads() && l.seatsHaveView() {
		l.placeReads()
	}
}

// placeReads places those that may go now, and has the lead checked. The log has passed its check.
func (l *leader) placeReads() {
	p := &l.placed
	now := l.env.Now()
	var checked bool
	for first := true; ; first = false {
		bundle := l.gate.NextRead(l.backlogs())
		if bundle == nil || l.lacksMajority() {
			break
		}
		if !l.seatsHaveView() {
			l.roundDue = l.roundDue || len(l.inFlight) == 0
			break
		}
		l.gate.Order(bundle)
		l.gate.Release([]*wire.Bundle{bundle})
		if l.ticks-l.committedAt > frozenTicks {
			l.refuse(wire.Refusal_NO_MAJORITY, []*wire.Bundle{bundle})
			continue
		}
		if first {
			checked = node.Draw(l.env)%checkedOneIn == 0
			p.lastAt = now
		}
		l.past.readBytes += uint64(len(bundle.Calls))
		p.add(&placement{
			Placement: &wire.Placement{Round: l.state.Round, Bundle: bundle},
			gateway:   bundle.Gateway, id: bundle.Id, round: l.state.Round, hash: l.state.Hash,
			at: l.ticks, check: l.checks.want(), checked: checked,
		})
	}
	// Only votes show which seat trails, so rounds must not be far apart in work.
	l.roundDue = l.roundDue || p.costSince >= uint64(meta.RoundWeight)
	l.checkLead()
}

// countCalls returns the number of calls that have been placed since the last round, for the next.
func (p *placements) countCalls() uint64 {
	calls := p.callsSince
	p.callsSince = 0
	p.costSince = 0
	return calls
}

// seatsHaveView reports whether the last round is this leader's own, and leaves every holder a view.
// A machine has none of the round from which it starts, and every machine starts anew after a leap.
func (l *leader) seatsHaveView() bool {
	startsThere := func(seat *wire.Seat) bool { return !seat.Empty() && seat.AfterRound >= l.state.Round }
	return l.copied && l.placed.leap != l.state.Round && !slices.ContainsFunc(l.state.Seats[:wire.SeatCount], startsThere)
}

// confirmReads tells the gateways of the placements that precede a check which a majority has answered.
func (l *leader) confirmReads(check uint64) {
	p := &l.placed
	rest := p.from(p.confirmed)
	due := rest[:sort.Search(len(rest), func(i int) bool { return rest[i].check > check })]
	p.confirmed += uint64(len(due))
	for _, gateway := range l.cell.Gateways {
		var confirmations []*wire.Confirmation
		var last *wire.Confirmation
		for _, placed := range due {
			if placed.gateway != gateway {
				continue
			}
			if last.GetRound() != placed.round {
				last = &wire.Confirmation{Round: placed.round, RoundHash: placed.hash}
				confirmations = append(confirmations, last)
			}
			last.Bundles = append(last.Bundles, placed.id)
		}
		for _, confirmation := range confirmations {
			l.env.Send(gateway, &wire.Message{Body: &wire.Message_Confirmation{Confirmation: confirmation}})
		}
	}
}

// abandonUnconfirmed returns the bundles that have been placed and not confirmed, and now never will be.
func (p *placements) abandonUnconfirmed() (bundles []*wire.Bundle) {
	for _, placed := range p.from(p.confirmed) {
		bundles = append(bundles, &wire.Bundle{Gateway: placed.gateway, Id: placed.id})
	}
	p.confirmed = p.end()
	return bundles
}

// pick adds the placements that precede a feed's next round, and reports whether that may follow. It holds
// one back for up to patience, to see whether it gets answered without this executor, which is busy anyway.
func (p *placements) pick(f *feed, to *shipment, patience, now node.Ticks) (done bool) {
	f.placement = max(f.placement, p.first)
	for _, placed := range p.from(f.placement) {
		switch {
		case placed.round >= f.next:
			return true
		case placed.Placement == nil:
			to.spared = append(to.spared, &wire.Bundle{Gateway: placed.gateway, Id: placed.id})
		case !placed.checked && now-placed.at < patience, to.bytes >= maxDeliveryBytes:
			return false
		default:
			to.placements = append(to.placements, placed.Placement)
			to.bytes += len(placed.Bundle.Calls)
		}
		f.placement++
	}
	return true
}
