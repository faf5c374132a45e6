// Package state is what the monitors replicate, and how a committed round
// changes it. It decides nothing: the leader's judge does that.
package state

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/revocation"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// maxEjections bounds the history that is kept. See leastTelling for what goes.
const maxEjections = 100

// State is the cell as of its last committed round. A seat, certificate, dissent or
// ejection is replaced and never changed, so messages may point to them.
type State struct {
	*wire.State
	revocations revocation.Index
}

// genesisRules govern no round. They never change, so that a blank monitor of any release begins as its peers did.
const genesisRules = uint32(meta.Rules4)

// Genesis is the state before round 1. Checkpoint 0 is the empty store.
func Genesis() *State {
	zero := make([]byte, sha256.Size)
	s := &wire.State{
		Hash:        zero,
		Rules:       genesisRules,
		Checkpoints: []*wire.Certificate{{Hash: zero, Chain: zero, Rules: genesisRules}},
		Counters:    &wire.Counters{Lateness: make([]uint64, wire.LatenessBuckets)},
	}
	for range wire.SeatCount + 1 {
		s.Seats = append(s.Seats, new(wire.Seat))
	}
	return &State{State: s}
}

// First is a cell's state before round 1: Genesis, unless its executors start on a backup.
func First(cell *node.Cell) *State {
	s := Genesis()
	if !cell.Imported {
		return s
	}
	s.Checkpoints[0].Number, s.Certified, s.Trimmed = node.ImportedCheckpoint, node.ImportedCheckpoint, node.ImportedCheckpoint
	s.LeaseTime = cell.FirstLeaseMillis
	s.Checkpoints[0].LeaseTime = cell.FirstLeaseMillis
	return s
}

// Revocations returns the index of Revoked.
func (s *State) Revocations() *revocation.Index { return s.revocations.Follow(s.Revoked) }

// StillRevoked leaves out the revocations that can be forgotten.
func (s *State) StillRevoked() []string {
	return s.Revocations().Forget(time.Unix(0, s.WallTime))
}

// Forgotten is the oldest checkpoint that an executor can still catch up from.
func (s *State) Forgotten() uint64 { return s.Checkpoints[0].Number }

// LastCut is the newest checkpoint, certified or not.
func (s *State) LastCut() uint64 { return s.Checkpoints[len(s.Checkpoints)-1].Number }

// Checkpoint returns a checkpoint from Forgotten to LastCut, and nil for others.
func (s *State) Checkpoint(number uint64) *wire.Certificate {
	if number < s.Forgotten() || number > s.LastCut() {
		return nil
	}
	return s.Checkpoints[number-s.Forgotten()]
}

// Confirms reports whether a DURABILITY statement, which may be nil, names one of this log's checkpoints.
func (s *State) Confirms(durability *wire.Statement) bool {
	if !durability.IsDurability() {
		return false
	}
	checkpoint := s.Checkpoint(durability.Number)
	return checkpoint != nil && checkpoint.Round == durability.HeldRound() && bytes.Equal(checkpoint.Hash, durability.Digests)
}

// SeatOf returns an executor's place, or -1. The places from wire.SeatCount on are the challengers'.
func (s *State) SeatOf(executor string) int {
	return slices.IndexFunc(s.Seats, func(seat *wire.Seat) bool { return seat.Executor == executor })
}

// Holds reports whether an executor holds a seat. A challenger does not.
func (s *State) Holds(executor string) bool {
	place := s.SeatOf(executor)
	return place >= 0 && place < wire.SeatCount
}

// DirectiveOf returns what has been decided against an executor, or nil.
func (s *State) DirectiveOf(executor string) *wire.Directive {
	for _, directive := range s.Directives {
		if directive.Id == executor {
			return directive
		}
	}
	return nil
}

// Apply moves the state past a committed round, whose encoding is data.
func (s *State) Apply(round *wire.Round, data []byte) {
	s.Round++
	s.Hash = wire.RoundHash(s.Hash, s.Round, data)
	s.WallTime, s.LeaseTime = round.WallTime, round.LeaseTime
	s.UnprovenMs = round.UnprovenMs
	s.Rules = round.Rules
	s.Cells = max(s.Cells, round.Cells)
	s.followLayout(round.Layout)
	if round.LeapAt != 0 && !round.LeapFounds {
		// A lost write may point at a blob of any earlier era, and "collect" spares those of eras that the cell does not know.
		s.Eras = nil
		s.LostBelow, s.LeaptAt = meta.MaxNumber, round.LeapAt
	}
	if round.LeapIsLossless {
		s.LosslessLeap = round.LeapAt
	}
	s.count(round)
	if round.Control != nil {
		s.control(s.inForce(round.Control))
	}
}

func (s *State) count(round *wire.Round) {
	s.Counters.Reads += round.PlacedReads
	for _, bundle := range round.Reads { // a log may reach back to rules 5
		s.Counters.Reads += uint64(bundle.Count)
	}
	for _, bundle := range round.Writes {
		s.Counters.Writes += uint64(bundle.Count)
	}
	for i := 1; i < len(round.Decisions); i += 2 {
		s.Counters.Decisions++
		s.Counters.Lateness[wire.LatenessBucket(round.LeaseTime-round.Decisions[i])]++
	}
	s.Counters.Voided += round.Voided
}

func (s *State) control(c *wire.Control) {
	if c.Certify != nil {
		s.Certified = c.Certify.Number
		s.Checkpoints[s.Certified-s.Forgotten()] = c.Certify
	}
	if c.ChangesSeats() {
		s.Epoch++
	}
	for _, ejection := range c.Ejections {
		s.eject(ejection)
	}
	if c.Cut {
		s.cut(c.Audit)
	}
	for _, seating := range c.Seatings {
		s.seat(seating)
	}
	for _, restoration := range c.Restorations {
		s.restore(restoration)
	}
	for _, strike := range c.Strikes {
		s.strike(strike)
	}
	s.RotateAt = cmp.Or(c.RotateAt, s.RotateAt)
	s.Trimmed = max(s.Trimmed, c.Trim)
	if c.Forget > s.Forgotten() {
		s.Checkpoints = s.Checkpoints[c.Forget-s.Forgotten():]
	}
	if c.Trusted != nil {
		s.Trusted = *c.Trusted
	}
	if c.Quarantined != nil {
		s.Quarantined, s.Pardoned = *c.Quarantined, s.LastSerial()
	}
	s.noteTies(c)
	if len(c.Revoke) > 0 {
		s.Revoked = s.StillRevoked()
	}
	s.Revoked = append(s.Revoked, c.Revoke...)
	if c.Retire != "" {
		s.retire(c)
	}
	for _, promotion := range c.Promotions {
		place := s.SeatOf(promotion.Executor)
		s.Seats[promotion.Seat] = s.Seats[place]
		s.Seats[place] = new(wire.Seat)
	}
	s.noteDissents(c)
	s.noteSuspects(c)
	s.noteOrders(c)
}

func (s *State) noteTies(c *wire.Control) {
	// After a recovery, the state may have the new tie already.
	s.Ties = slices.DeleteFunc(s.Ties, func(tie *wire.Tie) bool {
		return tie.Checkpoint == c.Untie || tie.Checkpoint == c.Tie.GetCheckpoint()
	})
	if c.Tie != nil {
		s.Ties = append(s.Ties, c.Tie)
	}
}

// LastSerial is that of the latest ejection, or 0.
func (s *State) LastSerial() uint64 {
	if len(s.Ejections) == 0 {
		return 0
	}
	return s.Ejections[len(s.Ejections)-1].Serial
}

func (s *State) eject(e *wire.Ejection) {
	e = proto.CloneOf(e)
	e.Serial, e.WallTime = s.LastSerial()+1, s.WallTime
	if i := s.SeatOf(e.Executor); i >= 0 {
		s.Seats[i], e.WasSeated = new(wire.Seat), i < wire.SeatCount
	}
	directive := s.remember(e.Executor)
	directive.Terminated = max(directive.Terminated, e.Instance)
	if e.Rebuild {
		s.decommission(directive, e.Incarnation, e.Reason)
	}
	s.Ejections = append(s.Ejections, e)
	if len(s.Ejections) > maxEjections {
		i := s.leastTelling()
		s.Ejections = slices.Concat(s.Ejections[:i], s.Ejections[i+1:])
	}
}

// liesKept is enough for the two that bring a quarantine.
const liesKept = 2

// leastTelling returns the place of the oldest ejection that is not among a variant's latest lies of their sort.
// A liar can have its standbys decommissioned at will, and must not push its strikes or the proof of them out that way.
func (s *State) leastTelling() (place int) {
	type sort struct {
		variant                          string
		seated, evidence, decommissioned bool
	}
	later := map[sort]int{}
	for i, e := range slices.Backward(s.Ejections) {
		of := sort{e.Variant, e.WasSeated, len(e.Evidence) > 0, e.Rebuild}
		if e.IsForALie() && later[of] < liesKept {
			later[of]++
		} else if i < len(s.Ejections)-1 {
			place = i
		}
	}
	return place
}

func (s *State) decommission(directive *wire.Directive, incarnation uint64, reason wire.Ejection_Reason) {
	if incarnation <= directive.Decommissioned {
		return
	}
	directive.Decommissioned = incarnation
	directive.Round = s.Round
	directive.WallTime = s.WallTime
	directive.Wrong = reason == wire.Ejection_WRONG || reason == wire.Ejection_EARLY
	directive.Useless = reason == wire.Ejection_DAMAGED || reason == wire.Ejection_STRANDED
}

func (s *State) remember(executor string) *wire.Directive {
	directive := s.DirectiveOf(executor)
	if directive == nil {
		directive = &wire.Directive{Id: executor}
		s.Directives = append(s.Directives, directive)
	}
	return directive
}

func (s *State) cut(audit *wire.Audit) {
	s.Checkpoints = append(s.Checkpoints, &wire.Certificate{
		Number: s.LastCut() + 1, Round: s.Round, Hash: s.Hash, PreviousHash: s.Checkpoint(s.LastCut()).Hash,
		WallTime: s.WallTime, LeaseTime: s.LeaseTime, Audit: audit, Rules: s.Rules,
	})
	if audit != nil && !audit.Ordered {
		s.AuditCursor = audit.Start
	}
}

func (s *State) seat(seating *wire.Seating) {
	seat := new(wire.Seat)
	if !seating.Seat.Empty() {
		seat = proto.CloneOf(seating.Seat)
		seat.Epoch, seat.AfterRound = s.Epoch, s.Checkpoint(seat.Base).Round
	}
	for len(s.Seats) <= int(seating.Index) {
		s.Seats = append(s.Seats, new(wire.Seat))
	}
	s.Seats[seating.Index] = seat
}

func (s *State) restore(r *wire.Restoration) {
	for i, ejection := range s.Ejections {
		if ejection.Serial == r.Serial {
			s.Ejections[i] = proto.CloneOf(ejection)
			s.Ejections[i].RestoredMs = new(r.RestoredMs)
			if r.Withdraws() {
				s.Ejections[i].RestoredMs = nil
			}
		}
	}
}

// strike has the record of a decommissioning name the lie that has been proved since.
func (s *State) strike(lie *wire.Ejection) {
	for i, ejection := range s.Ejections {
		if ejection.Serial == lie.Serial {
			e := proto.CloneOf(ejection)
			e.Reason, e.Detail, e.Evidence, e.WasSeated = lie.Reason, lie.Detail, lie.Evidence, true
			s.Ejections[i] = e
		}
	}
}

func (s *State) retire(c *wire.Control) {
	i := s.SeatOf(c.Retire)
	directive := s.remember(c.Retire)
	switch {
	case !c.Relief:
		s.decommission(directive, s.Seats[i].Incarnation, wire.Ejection_OPERATOR)
	case !c.KeepsProcess:
		directive.Terminated = max(directive.Terminated, s.Seats[i].Instance)
	}
	s.Seats[i] = new(wire.Seat)
	s.Counters.Rotations++
}
