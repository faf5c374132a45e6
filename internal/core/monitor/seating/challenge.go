package seating

import (
	"math"
	"math/bits"
	"slices"

	"ledgerline/internal/core/monitor/judge"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// maxChallengers is the most that one seat has, so that a cell short of processor time keeps most of its standbys idle.
	maxChallengers = wire.MaxPlaces/wire.SeatCount - 1
	// rivalTicks is how long a seat's first challenger has before it gets a rival. The wait doubles with each, up to maxDoublings times.
	rivalTicks   = node.Second
	maxDoublings = 5
	// fetchTicks is how long a challenger's store may stand still on the way to its base.
	fetchTicks = node.Second
	// stuckTicks is how long a challenger may stay behind. It may then be named afresh, since some omissions cannot be made good.
	stuckTicks = 30 * node.Second
	// heardTicks is how lately a standby must have been heard to be named: its machine may be the one just lost.
	heardTicks = node.Second / 4
)

func (d *draft) wants(seat int) bool {
	holder := d.places[seat]
	return d.inTrouble(seat) || d.orders.concerns(holder) || d.state.Doubts(holder.Executor)
}

func (d *draft) ready(challenger *wire.Seat) bool { return d.judge.Standing(challenger).Ready() }

func (d *draft) challengers(seat int) (challengers []*wire.Seat) {
	for _, challenger := range d.places[wire.SeatCount:] {
		if !challenger.Empty() && int(challenger.Challenges) == seat {
			challengers = append(challengers, challenger)
		}
	}
	return challengers
}

func (d *draft) heardChallengers(seat int) []*wire.Seat {
	return slices.DeleteFunc(d.challengers(seat), func(challenger *wire.Seat) bool { return !d.judge.Present(challenger.Executor) })
}

// reviewChallengers sends back those that have no use. One that cannot get the checkpoint
// that it was to start from replays from its own instead, which also breaks a tie.
func (d *draft) reviewChallengers() {
	for place, named := range d.places {
		if place < wire.SeatCount || named.Empty() || d.state.SeatOf(named.Executor) != place {
			continue
		}
		seat := int(named.Challenges)
		needed := d.now < d.contests[seat].endsAt || d.relieves(seat, named.Executor)
		standing := d.judge.Standing(named)
		stuck := standing.Started && standing.Behind && d.now-standing.OwingSince >= stuckTicks
		if !needed || stuck || !d.allows(seat, named.Variant) || d.judge.Ended(named) {
			d.put(place, new(wire.Seat))
			continue
		}
		if d.places[seat].Empty() && d.gainsByBeginningAgain(place, standing) && d.othersSettle(seat) && len(d.entry.Promotions) == 0 {
			if afresh := d.candidate(named.Executor, seat); afresh != nil {
				d.begin(place, afresh)
			}
			continue
		}
		fetching := !d.judge.Deadlocked() && min(d.now-standing.Since, d.census.Standstill(named.Executor)) < fetchTicks
		if standing.Started || fetching {
			continue
		}
		own := d.candidate(named.Executor, seat)
		if own != nil && own.Base < named.Base {
			d.put(place, own)
		}
	}
	for seat := range d.contests {
		if d.now >= d.contests[seat].endsAt && !d.wants(seat) {
			d.contests[seat] = contest{}
		}
	}
}

// gainsByBeginningAgain reports whether a vacant seat is better filled from a fresh checkpoint than by waiting for a challenger
// to work off its backlog. One that was named for the vacancy must have lost ground since it started, or it might never get further.
func (d *draft) gainsByBeginningAgain(place int, standing judge.Standing) bool {
	namedEarlier := standing.Since < d.contests[d.places[place].Challenges].heldAt
	lostGround := standing.Proved && d.judge.Behind(place) >= standing.ProvedAt-standing.Since+judge.BehindTicks
	return standing.Started && standing.Behind && (namedEarlier || lostGround)
}

// challenge names a challenger for a seat that wants one and has none, or a rival for one that is not ready in time.
func (d *draft) challenge(seat int) {
	// The state frees the place of a promoted challenger only after this entry's seatings.
	if !d.wants(seat) || len(d.entry.Promotions) > 0 || d.entry.Retire != "" {
		return
	}
	c := &d.contests[seat]
	heard := d.heardChallengers(seat)
	promising := func(challenger *wire.Seat) bool { return d.isPromising(challenger, seat) }
	if slices.ContainsFunc(heard, promising) || len(heard) > 0 && d.now < c.rivalAt {
		return
	}
	standby := d.bestStandby(seat, func(member node.Member) bool {
		// A tenure would take it past the rounds that only it can check. While the cell serves, it replays those first.
		if d.judge.IsRecalled(member.ID) && d.othersSettle(seat) {
			return false
		}
		return d.inTrouble(seat) || d.relieves(seat, member.ID) && !d.state.StoreWaitsFor(member.ID)
	})
	place := d.room(seat)
	if standby == nil || place < 0 {
		return
	}
	if len(c.tried) == 0 {
		c.headStartUntil = d.now + headStartTicks
	}
	c.rivalAt = d.now + rivalTicks<<min(len(c.tried), maxDoublings)
	if !slices.Contains(c.tried, standby.Executor) {
		c.tried = append(c.tried, standby.Executor)
	}
	d.begin(place, standby)
}

// room returns the place for a seat's next challenger, or -1.
func (d *draft) room(seat int) int {
	challengers := d.challengers(seat)
	if len(challengers) >= maxChallengers {
		return d.givesWay(challengers)
	}
	place := wire.SeatCount
	for place < len(d.places) && !d.places[place].Empty() {
		place++
	}
	return place
}

// givesWay returns the place of a challenger that is not heard, or else of the newest, so
// that the oldest has all the time it needs. In a deadlock none that is heard gives
// way, since the round may be a slow one that would then reach every standby.
func (d *draft) givesWay(challengers []*wire.Seat) int {
	newest := challengers[0]
	for _, challenger := range challengers {
		if !d.judge.Present(challenger.Executor) {
			return slices.Index(d.places, challenger)
		}
		if challenger.Epoch > newest.Epoch {
			newest = challenger
		}
	}
	if d.judge.Deadlocked() {
		return -1
	}
	return slices.Index(d.places, newest)
}

// begin starts a tenure from a checkpoint cut in this very round, so that the executor never
// meets the request that felled the holder. If nobody is left to certify one soon, it replays from its own.
func (d *draft) begin(place int, standby *wire.Seat) {
	if d.othersSettle(int(standby.Challenges)) && !slices.ContainsFunc(d.places[:wire.SeatCount], d.holdsUp) {
		d.entry.Cut = true
		standby.Base = d.state.LastCut() + 1
	}
	d.put(place, standby)
}

func (d *draft) put(place int, named *wire.Seat) {
	if place == len(d.places) {
		d.places = append(d.places, nil)
	}
	d.places[place] = named
	d.entry.Seatings = slices.DeleteFunc(d.entry.Seatings, func(earlier *wire.Seating) bool { return int(earlier.Index) == place })
	d.entry.Seatings = append(d.entry.Seatings, &wire.Seating{Index: uint32(place), Seat: named})
}

func anyone(node.Member) bool { return true }

// bestStandby returns the tenure that the best of some standbys would begin for a seat, or nil.
func (d *draft) bestStandby(seat int, among func(node.Member) bool) (best *wire.Seat) {
	for _, member := range d.cell.Executors {
		if !among(member) || !d.eligible(seat, member) {
			continue
		}
		candidate := d.candidate(member.ID, seat)
		if candidate != nil && (best == nil || slices.Compare(d.drawbacks(candidate), d.drawbacks(best)) < 0) {
			best = candidate
		}
	}
	return best
}

// eligible keeps each variant to one seat's contest, and in a deadlock to one challenger that is heard.
func (d *draft) eligible(seat int, member node.Member) bool {
	for place, named := range d.places {
		if named.Executor == member.ID {
			return false
		}
		if place < wire.SeatCount || named.Variant != member.Variant || !d.judge.Present(named.Executor) {
			continue
		}
		// One that only lingers for another seat, and could not take this one, keeps no better copy from it.
		own := int(named.Challenges)
		if own != seat && (d.wants(own) || d.isPromising(named, seat)) || d.judge.Deadlocked() {
			return false
		}
	}
	return d.allows(seat, member.Variant) && d.state.SeatOf(member.ID) < 0 && !d.judge.Accused(member.ID) && !d.state.Frozen(member.ID)
}

// candidate returns the tenure that an executor could begin from the checkpoint that it holds, or nil if the log cannot bring it forward.
func (d *draft) candidate(executor string, seat int) *wire.Seat {
	if !d.judge.Replayable(executor) || d.census.Silence(executor) >= heardTicks {
		return nil
	}
	heard := d.census.Of(executor)
	if heard.Status.Applied > d.state.Certified {
		return nil // after a recovery, it cannot start until others have made its checkpoints again
	}
	return &wire.Seat{
		Executor: executor, Variant: heard.Peer.Variant, Incarnation: heard.Peer.Incarnation, Instance: heard.Process.Instance,
		Base: heard.Status.Applied, Challenges: uint32(seat),
	}
}

// drawbacks ranks a candidate. The first that differs decides, and the lower is better.
func (d *draft) drawbacks(candidate *wire.Seat) []uint64 {
	seat := int(candidate.Challenges)
	// Those that have come and gone count too, or a liar's copies could use up the time one after another.
	named := slices.Clone(d.contests[seat].tried)
	for _, challenger := range d.heardChallengers(seat) {
		named = append(named, challenger.Executor)
	}
	sameVariant := func(executor string) bool { return d.judge.VariantOf(executor) == candidate.Variant }
	machine, exposure := d.machineOf(candidate.Executor), d.exposure(candidate.Executor, d.likelyHolders(), seat)
	// A machine that was too slow, and whose standby has now been tried in vain, is very likely slow still.
	avoidedMachine := avoided(d.tooSlowOn(machine))
	sameMachine := func(executor string) bool { return avoidedMachine && d.machineOf(executor) == machine }
	return []uint64{
		oneIf(slices.Contains(d.contests[seat].tried, candidate.Executor)),
		oneIf(!d.judge.Current(candidate.Executor)),
		oneIf(d.onSlowMachine(candidate.Executor)),
		oneIf(slices.ContainsFunc(named, sameMachine)),
		oneIf(slices.ContainsFunc(named, sameVariant)),
		d.distrust(seat, candidate.Variant),
		oneIf(d.state.Doubts(candidate.Executor)),
		oneIf(d.lagsBeside(candidate.Executor, d.machineOf)),
		oneIf(avoidedMachine || exposure >= everySeat),
		oneIf(exposure >= wire.SeatCount),
		oneIf(d.lagsBeside(candidate.Executor, d.siteOf)),
		uint64(exposure),
		uint64(bits.Len64(uint64(d.census.MachineDelay(candidate.Executor) / node.Tick))),
		d.state.Certified - candidate.Base,
	}
}

// likelyHolders returns the holders, with a challenger for each seat in trouble that has one.
func (d *draft) likelyHolders() []*wire.Seat {
	holders := slices.Clone(d.places[:wire.SeatCount])
	for _, challenger := range d.places[wire.SeatCount:] {
		if seat := int(challenger.Challenges); !challenger.Empty() && holders[seat] == d.places[seat] && d.inTrouble(seat) {
			holders[seat] = challenger
		}
	}
	return holders
}

func oneIf(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}

// unblemished is the distrust of a variant that neither holds the seat nor has had a finding.
// Next comes one that has only been late on a machine which is measured slow, since that says nothing against it.
const (
	unblemished = 1
	misplaced   = unblemished + 1
)

// distrust ranks a variant for a seat by how lately it had a finding. The trouble of the
// seat's holder counts as the newest, but a holder that is in order has its own variant first.
func (d *draft) distrust(seat int, variant string) uint64 {
	of := func(e *wire.Ejection) bool { return e.Variant == variant }
	against := func(e *wire.Ejection) bool {
		return of(e) && !(e.Reason == wire.Ejection_LATE && d.onSlowMachine(e.Executor))
	}
	holds := d.places[seat].Variant == variant
	switch {
	case holds && d.inTrouble(seat) && !d.onSlowMachine(d.places[seat].Executor), slices.ContainsFunc(d.entry.GetEjections(), against):
		return math.MaxUint64
	case holds && !d.inTrouble(seat):
		return 0
	}
	for _, e := range slices.Backward(d.state.Ejections) {
		if against(e) {
			return misplaced + e.Serial
		}
	}
	if holds || slices.ContainsFunc(d.entry.GetEjections(), of) || slices.ContainsFunc(d.state.Ejections, of) {
		return misplaced
	}
	return unblemished
}
