package judge

import (
	"cmp"
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// tieBreakTicks is how long a successor waits for its checkpoint's certificate.
const tieBreakTicks = node.Second

// reseat turns the findings into ejections, and names a successor for every
// seat that is then empty.
func (j *Judge) reseat(c *wire.Control) {
	// seats is the seating as it will be once c is committed.
	seats := slices.Clone(j.state.Seats)
	for _, mild := range []bool{false, true} {
		for _, f := range j.findings {
			if f.mild == mild {
				j.eject(c, seats, f)
			}
		}
	}
	for i, seat := range seats[:wire.SeatCount] {
		switch {
		case seat.Empty():
			if successor := j.successor(c, seats, i, ""); successor != nil {
				j.seat(c, seats, i, successor)
			}
		case seat == j.state.Seats[i] && seat.Base > j.state.Certified && c.Certify.GetNumber() < seat.Base &&
			j.now-j.tenures[i].seatedAt >= tieBreakTicks:
			j.breakTie(c, seats, i)
		}
	}
	j.findings = j.findings[:0]
}

func (j *Judge) eject(c *wire.Control, seats []*wire.Seat, f finding) {
	i := j.state.SeatOf(f.Executor)
	sentence := j.state.SentenceOf(f.Executor)
	if f.Rebuild && f.Incarnation <= sentence.GetCondemned() || !f.Rebuild && i < 0 {
		return // dealt with while the finding waited
	}
	if i >= 0 && f.Incarnation < seats[i].Incarnation {
		return // against a key that is no longer in use
	}
	// An operator's order was checked when it was given, but a standby may have gone since.
	optional := f.mild || f.Reason == wire.Ejection_OPERATOR
	if optional && f.Rebuild && !j.canSpare(f.Executor) {
		return
	}
	var successor *wire.Seat
	if optional && i >= 0 && i < wire.SeatCount {
		only := ""
		if f.slow {
			j.alarms.slow, j.alarms.slowUntil = f.Executor, j.now+slowTicks
			if j.bearsWith(j.tenures[i]) {
				return
			}
			only = f.Variant
		}
		successor = j.successor(c, seats, i, only)
		if successor == nil && (f.slow || !j.othersVote(seats, i)) {
			return // a late executor keeps its seat rather than leave the cell without a majority
		}
		if f.slow {
			j.slowReplacedAt[f.Variant] = j.now
		}
	}
	c.Ejections = append(c.Ejections, f.Ejection)
	j.considerQuarantine(c, f.Ejection)
	if i >= 0 {
		seats[i] = new(wire.Seat)
	}
	if successor != nil {
		j.seat(c, seats, i, successor)
	}
}

// othersVote reports whether the two seats other than this one are staying,
// and are settling rounds. Then they can certify a checkpoint for a successor.
func (j *Judge) othersVote(seats []*wire.Seat, index int) bool {
	for i, t := range j.tenures[:wire.SeatCount] {
		if i != index && (t == nil || t.Seat != seats[i] || t.Base > j.state.Certified) {
			return false
		}
	}
	return j.Stalled() < tieBreakTicks
}

// seat names a successor. It starts from a checkpoint cut in this very round,
// so that it never executes the request that felled its predecessor, unless
// nobody is left to certify one. Then it replays from the checkpoint it holds.
func (j *Judge) seat(c *wire.Control, seats []*wire.Seat, i int, successor *wire.Seat) {
	if j.othersVote(seats, i) {
		c.Cut, successor.Base = true, j.state.LastCut()+1
	}
	seats[i] = successor
	c.Seatings = append(c.Seatings, &wire.Seating{Index: uint32(i), Seat: successor})
}

// breakTie stops a successor waiting for a certificate that is not coming. It,
// or else another standby, replays from the checkpoint that it holds, and its
// votes settle the rounds since.
func (j *Judge) breakTie(c *wire.Control, seats []*wire.Seat, i int) {
	successor := j.candidate(seats[i].Executor)
	if successor == nil {
		successor = j.successor(c, seats, i, "")
	}
	if successor != nil {
		seats[i] = successor
		c.Seatings = append(c.Seatings, &wire.Seating{Index: uint32(i), Seat: successor})
	}
}

// successor picks the best standby for seat i, or nil. The seats always hold
// three different variants. Among those allowed it prefers the variant that has
// gone longest without an ejection, then a machine and a site that hold no other
// seat, and then the most current copy.
func (j *Judge) successor(c *wire.Control, seats []*wire.Seat, i int, onlyVariant string) (best *wire.Seat) {
	for _, member := range j.cell.Executors {
		taken := slices.IndexFunc(seats[:wire.SeatCount], func(s *wire.Seat) bool { return s.Variant == member.Variant })
		if taken >= 0 && taken != i || onlyVariant != "" && member.Variant != onlyVariant ||
			member.Variant == j.state.Quarantined || member.Variant == c.GetQuarantined() ||
			j.state.SeatOf(member.ID) >= 0 || j.accused(member.ID) {
			continue
		}
		candidate := j.candidate(member.ID)
		if candidate != nil && (best == nil || cmp.Or(
			cmp.Compare(j.lastEjected(best.Variant), j.lastEjected(candidate.Variant)),
			cmp.Compare(j.exposure(best.Executor, seats, i), j.exposure(candidate.Executor, seats, i)),
			cmp.Compare(candidate.Base, best.Base)) > 0) {
			best = candidate
		}
	}
	return best
}

func (j *Judge) lastEjected(variant string) (serial uint64) {
	if slices.ContainsFunc(j.findings, func(f finding) bool { return f.Variant == variant }) {
		return ^uint64(0)
	}
	for _, e := range j.state.Ejections {
		if e.Variant == variant {
			serial = e.Serial
		}
	}
	return serial
}

// candidate returns the seat that an executor could take from the checkpoint
// that it holds, or nil if it is not current. When too few are, the later
// checkpoints may be lost, and any copy will do that the log can bring forward.
func (j *Judge) candidate(executor string) *wire.Seat {
	if !j.replayable(executor) || !j.current(executor) && len(j.attestingVariants("")) >= 2 {
		return nil
	}
	e := j.census.Of(executor)
	return &wire.Seat{
		Executor: executor, Variant: e.Peer.Variant, Incarnation: e.Peer.Incarnation, Life: e.Process.Life,
		Base: min(e.Status.Applied, j.state.Certified),
	}
}

// considerQuarantine bars a variant that is wrong in a seat for the second
// time, if the cell has a fourth to take its place.
func (j *Judge) considerQuarantine(c *wire.Control, e *wire.Ejection) {
	lied := func(e *wire.Ejection) bool { return e.Reason == wire.Ejection_WRONG || e.Reason == wire.Ejection_EARLY }
	variants := map[string]bool{}
	for _, member := range j.cell.Executors {
		variants[member.Variant] = true
	}
	if !lied(e) || j.state.SeatOf(e.Executor) < 0 || len(variants) <= wire.SeatCount || j.state.Quarantined != "" || c.Quarantined != nil {
		return
	}
	for _, earlier := range j.state.Ejections {
		if earlier.Variant == e.Variant && earlier.WasSeated && lied(earlier) && earlier.Serial > j.state.Pardoned {
			c.Quarantined = new(e.Variant)
		}
	}
}

// noteRestored records how long three-way voting took to return.
func (j *Judge) noteRestored(c *wire.Control) {
	if len(c.Ejections) > 0 || j.voting() < wire.SeatCount {
		return
	}
	for _, e := range j.state.Ejections {
		if e.WasSeated && e.RestoredMs == nil {
			took := time.Duration(j.state.WallTime-e.WallTime) + node.Tick
			c.Restorations = append(c.Restorations, &wire.Restoration{Serial: e.Serial, RestoredMs: uint32(took.Milliseconds())})
		}
	}
	if j.state.Trusted != "" {
		c.Trusted = new("")
	}
}
