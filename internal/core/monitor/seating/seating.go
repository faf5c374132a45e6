// Package seating is the part of the monitor's leader that decides who executes. A live seat is never evicted, only
// overtaken by a challenger that has proved itself. A holder loses its seat otherwise only to a finding, or to a long silence.
//
// These hold after every entry:
//
//  1. The holders are of different variants, and no challenger is of a variant that holds another seat.
//  2. Only a challenger that is proved and not behind is seated, and its tenure runs on.
//  3. Lateness rebuilds nobody, ejects no challenger, and empties no seat whose holder has voted in silentTicks.
//
// It is a state machine without I/O or clock, and starts afresh with a new leader.
package seating

import (
	"fmt"
	"slices"

	"ledgerline/internal/core/monitor/census"
	"ledgerline/internal/core/monitor/judge"
	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// silentTicks is how long a holder that nobody challenges may deliver nothing.
	silentTicks = 5 * node.Second
	// headStartTicks is how long a challenger keeps those of less trusted variants from
	// its seat. Without it a liar's own copy would succeed it whenever that was quicker.
	headStartTicks = 25 * node.Tenth
	// trustedTicks is how long a proved challenger waits for the copy that the operator has trusted.
	trustedTicks = 5 * node.Second
	// A late holder that is catching up is spared until it has been owing for reprieveTicks, and no longer, since
	// a liar can catch up slowly too. If its challenger or another variant has lagged as well, it has recoveryTicks
	// from the end of that. It may stop gaining for up to falterTicks at a time.
	reprieveTicks = 4 * node.Second
	recoveryTicks = 10 * node.Second
	falterTicks   = node.Second
	// lingerTicks is how long challengers stay once their seat is in order, in case it lapses again.
	lingerTicks = 10 * node.Second
)

// Seating decides on one cell's places for one leader.
type Seating struct {
	cell   *node.Cell
	state  *state.State
	census *census.Census
	judge  *judge.Judge
	draw   func() uint64

	contests     [wire.SeatCount]contest
	orders       orders
	restorations []restoration
}

// contest is the search for one seat's next holder.
type contest struct {
	// endsAt is lingerTicks after the seat was last in trouble.
	endsAt node.Ticks
	// heldAt is when the seat last had a holder.
	heldAt node.Ticks
	// tried are the executors that have been named, and rivalAt is when another may be.
	tried   []string
	rivalAt node.Ticks
	// headStartUntil counts from the first of them, so that a liar cannot renew it by being named afresh.
	headStartUntil node.Ticks
}

// draft is a control entry in the making, with the places as they will be after it.
type draft struct {
	*Seating
	entry  *wire.Control
	places []*wire.Seat
	now    node.Ticks
}

// New returns the seating for the state as it is now. Draw spreads the rotations in time.
func New(cell *node.Cell, s *state.State, heard *census.Census, j *judge.Judge, draw func() uint64) *Seating {
	seating := &Seating{cell: cell, state: s, census: heard, judge: j, draw: draw}
	for seat := range seating.contests {
		seating.contests[seat].endsAt = lingerTicks // an earlier leader's challengers may be needed
	}
	return seating
}

func (s *Seating) draft(entry *wire.Control) *draft {
	return &draft{Seating: s, entry: entry, places: slices.Clone(s.state.Seats), now: s.judge.Now()}
}

// Decide adds to an entry what the findings, the standings and the orders call for.
func (s *Seating) Decide(entry *wire.Control) {
	d := s.draft(entry)
	for _, finding := range s.judge.Findings() {
		d.carryOut(finding)
	}
	for _, proof := range s.judge.TakeLateProofs() {
		d.strike(proof)
	}
	d.reviewOrders()
	for seat := range wire.SeatCount {
		if d.inTrouble(seat) {
			d.contests[seat].endsAt = d.now + lingerTicks
		}
		if !d.state.Seats[seat].Empty() {
			d.contests[seat].heldAt = d.now
		}
		d.changeHolder(seat)
	}
	d.reviewChallengers()
	for seat := range wire.SeatCount {
		d.challenge(seat)
	}
	d.noteRestored()
}

// inTrouble reports whether a seat is vacant, or its holder is behind or holds up the cell.
func (d *draft) inTrouble(seat int) bool {
	holder := d.places[seat]
	return holder.Empty() || d.judge.Standing(holder).Lapses() || d.holdsUp(holder) || holder == d.state.Seats[seat] && d.judge.Blocks(seat)
}

// changeHolder applies the first row that fits a seat.
func (d *draft) changeHolder(seat int) {
	holder := d.places[seat]
	standing := d.judge.Standing(holder)
	replacement := d.replacement(seat)
	switch {
	case holder.Empty() && replacement != nil:
		d.promote(seat, replacement)
	case standing.Late() && replacement != nil && d.outdoes(replacement, standing):
		d.overtake(seat, replacement, "owed "+standing.Owes)
	case d.holdsUp(holder) && replacement != nil && d.frees(replacement, holder):
		d.overtake(seat, replacement, "held the cell up from a slow machine")
	case replacement != nil && d.orders.concerns(holder) && d.orders.purpose == race && d.judge.Starved() && d.succeeds(seat, replacement):
		d.overtake(seat, replacement, "trailed in a starved cell")
	case replacement != nil && d.entry.Retire == "" && d.succeeds(seat, replacement):
		d.retire(holder)
		d.promote(seat, replacement)
	case standing.Silence >= silentTicks && len(d.heardChallengers(seat)) == 0 && d.othersSettle(seat) && !d.census.Opening(holder.Executor):
		d.eject(d.lateness(holder, wire.Ejection_SILENT,
			fmt.Sprintf("delivered nothing for %v while the other two settled rounds", silentTicks.Duration())))
	}
}

func (d *draft) overtake(seat int, replacement *wire.Seat, fault string) {
	holder := d.places[seat]
	late := d.lateness(holder, wire.Ejection_LATE, fmt.Sprintf("%s, and %s overtook it", fault, replacement.Executor))
	if standing := d.judge.Standing(holder); !standing.Stuck() && d.census.Hears(holder.Executor) || standing.Reopens {
		late.Instance = 0 // a restart would mend nothing, and cost it its cache
	}
	d.eject(late)
	d.promote(seat, replacement)
}

// outdoes reports whether a ready challenger has shown that it is better than a late holder.
func (d *draft) outdoes(challenger *wire.Seat, holder judge.Standing) bool {
	standing := d.judge.Standing(challenger)
	if holder.Hung() {
		// One that has only just been proved has not had the time to fall behind with anything.
		return d.now-standing.ProvedAt >= judge.BehindTicks
	}
	// The load is lowered when two variants lag, so a rival that keeps the pace afterwards has shown little.
	hasTime := d.now-holder.OwingSince < reprieveTicks || d.judge.Within(recoveryTicks, max(standing.LaggedAt, holder.TwoLaggedAt))
	return standing.KeepsPace && !(hasTime && d.judge.Within(falterTicks, holder.GainedAt))
}

// isPromising reports whether a challenger is ready, and has not failed its trial against a late holder that still votes.
func (d *draft) isPromising(challenger *wire.Seat, seat int) bool {
	holder := d.judge.Standing(d.places[seat])
	return d.ready(challenger) && (!holder.Late() || holder.Hung() || !d.judge.Standing(challenger).Lags)
}

// replacement returns the challenger that may take a seat now, or nil. One that
// another seat no longer needs will do as well as the seat's own.
func (d *draft) replacement(seat int) (replacement *wire.Seat) {
	for _, challenger := range d.places[wire.SeatCount:] {
		if !d.isPromising(challenger, seat) || !d.judge.Present(challenger.Executor) || !d.allows(seat, challenger.Variant) {
			continue
		}
		own := int(challenger.Challenges)
		if (own == seat || !d.wants(own)) && (replacement == nil || d.distrust(seat, challenger.Variant) < d.distrust(seat, replacement.Variant)) {
			replacement = challenger
		}
	}
	if replacement == nil {
		return nil
	}
	for _, other := range d.heardChallengers(seat) {
		if d.distrust(seat, other.Variant) < d.distrust(seat, replacement.Variant) && d.now < d.contests[seat].headStartUntil {
			return nil
		}
	}
	return d.putTrustedFirst(seat, replacement)
}

// putTrustedFirst keeps a vacant seat, for a while, for the copy that the operator has trusted. Its rivals are
// only copies of it, and it is no further than they are, since it has had to wait for them at a recovery's leap.
func (d *draft) putTrustedFirst(seat int, replacement *wire.Seat) *wire.Seat {
	for _, other := range d.heardChallengers(seat) {
		switch {
		case other.Executor != d.state.Trusted || !d.places[seat].Empty() || !d.allows(seat, other.Variant):
		case d.distrust(seat, other.Variant) > d.distrust(seat, replacement.Variant):
		case d.ready(other):
			return other
		case d.now-d.judge.Standing(replacement).ProvedAt < trustedTicks:
			return nil
		}
	}
	return replacement
}

// allows reports whether a variant may hold a seat.
func (d *draft) allows(seat int, variant string) bool {
	for other, holder := range d.places[:wire.SeatCount] {
		if other != seat && holder.Variant == variant {
			return false
		}
	}
	return variant != d.state.Quarantined && variant != d.entry.GetQuarantined()
}

// othersSettle reports whether the two other holders are staying, and are settling rounds.
func (d *draft) othersSettle(seat int) bool {
	for other, holder := range d.places[:wire.SeatCount] {
		if other != seat && (holder.Empty() || holder != d.state.Seats[other] || holder.Base > d.state.Certified) {
			return false
		}
	}
	return d.judge.Stalled() < judge.BehindTicks
}

// replaceable reports whether the cell would have a majority, now or soon, without an executor.
func (d *draft) replaceable(executor string) bool {
	seat := d.state.SeatOf(executor)
	return !d.state.Holds(executor) || d.othersSettle(seat) || d.replacement(seat) != nil || d.bestStandby(seat, anyone) != nil
}

// carryOut turns a finding into an ejection, unless it is out of date.
func (d *draft) carryOut(e *wire.Ejection) {
	place := d.state.SeatOf(e.Executor)
	switch {
	case e.Rebuild && e.Incarnation <= d.state.DirectiveOf(e.Executor).GetDecommissioned(), !e.Rebuild && place < 0:
		// It was dealt with while the finding waited.
	case place >= 0 && e.Incarnation < d.state.Seats[place].Incarnation:
		// It is against a key that is no longer in use.
	case e.Reason == wire.Ejection_OPERATOR && (!d.replaceable(e.Executor) || e.Rebuild && !d.judge.CanSpare(e.Executor)):
		// The order was checked when it was given, but a standby has gone since.
	default:
		e.WasSeated = place < 0 && d.liedBeforeLeaving(e)
		d.eject(e)
		d.considerQuarantine(e)
	}
}

func (d *draft) eject(e *wire.Ejection) {
	d.entry.Ejections = append(d.entry.Ejections, e)
	place := d.state.SeatOf(e.Executor)
	if place >= 0 {
		d.places[place] = new(wire.Seat)
	}
}

// promote seats a challenger. Its rival lingers, in case it only pretended.
func (d *draft) promote(seat int, replacement *wire.Seat) {
	d.contests[seat] = contest{endsAt: d.contests[seat].endsAt}
	d.entry.Promotions = append(d.entry.Promotions, &wire.Promotion{Seat: uint32(seat), Executor: replacement.Executor})
	d.move(replacement, seat)
}

func (d *draft) move(replacement *wire.Seat, seat int) {
	d.places[slices.Index(d.places, replacement)] = new(wire.Seat)
	d.places[seat] = replacement
}

// Alarms names the seats that no standby can help.
func (s *Seating) Alarms() (alarms []string) {
	d := s.draft(nil)
	hopeless := false
	for seat, holder := range d.places[:wire.SeatCount] {
		standing := d.judge.Standing(holder)
		if standing.Behind && d.now-standing.OwingSince >= silentTicks {
			alarms = append(alarms, fmt.Sprintf("%s owes %s, and no standby does better", holder.Executor, standing.Owes))
		}
		hopeless = hopeless || holder.Empty() && len(d.heardChallengers(seat)) == 0
	}
	if hopeless {
		alarms = append(alarms, fmt.Sprintf("%d of 3 seats are filled: no standby is ready", d.judge.Seated()))
	}
	return append(alarms, d.machineAlarms()...)
}
