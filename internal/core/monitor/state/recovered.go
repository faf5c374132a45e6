package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/monitor/clock"
	"ledgerline/internal/core/wire"
)

// Copy returns what executors keep of the state: all but its bulky parts.
func (s *State) Copy() *wire.State {
	// There may be thousands of checkpoints, which are not worth cloning to be dropped.
	checkpoints := s.Checkpoints
	s.Checkpoints = nil
	kept := proto.CloneOf(s.State)
	s.Checkpoints = checkpoints
	kept.Eras = nil
	kept.Layout = nil
	for _, ejection := range kept.Ejections {
		ejection.Evidence = nil
	}
	return kept
}

// Recovered returns the state with which a log that is made anew begins: that at
// the last of some consecutive certificates, with all that a kept copy adds, and
// with empty seats. The log goes on with the old one's rounds, through the given one.
func Recovered(kept *wire.State, certificates []*wire.Certificate, through, recoveredAt uint64) *State {
	last := certificates[len(certificates)-1]
	s := &State{State: proto.CloneOf(kept)}
	s.Round = last.Round
	s.Hash = last.Hash
	s.WallTime = last.WallTime
	s.LeaseTime = last.LeaseTime
	s.UnprovenMs = clock.MaxUnprovenMillis // a certificate does not say
	s.Rules = last.Rules
	s.Checkpoints = slices.Clone(certificates)
	s.Certified = last.Number
	s.Trimmed = last.Number
	s.Seats = Genesis().Seats
	s.Trusted = ""
	s.RotateAt = 0
	s.Agreed = min(s.Agreed, last.Number)
	// The new seats execute these dissents' rounds afresh, and vote on them again.
	s.Dissents = slices.DeleteFunc(s.Dissents, func(d *wire.Dissent) bool { return d.Round > last.Round || d.Base >= last.Number })
	s.Eras = nil // they may take in rounds that are lost
	// No store is deleted on the word of a copy from before the recovery.
	for _, directive := range s.Directives {
		directive.Round = through
	}
	s.Layout = nil
	s.Membership = nil // every monitor is a voter again
	s.RecoveredAt = recoveredAt
	s.RecoveredThrough = through
	return s
}

// EndsWithRecovery reports whether the last round is the last that a recovery took over.
func (s *State) EndsWithRecovery() bool { return s.RecoveredAt != 0 && s.Round == s.RecoveredThrough }

// EndsWithLosslessRecovery is EndsWithRecovery, for one whose folders showed that it lost nothing.
func (s *State) EndsWithLosslessRecovery() bool {
	return s.EndsWithRecovery() && s.LosslessRecovery == s.RecoveredAt
}

// inForce returns the part of this round's control entry that takes effect. A round
// that a recovery took over speaks of seats and of checkpoints that the new log
// does not have, and what it revokes may be in the kept copy already.
func (s *State) inForce(c *wire.Control) *wire.Control {
	if s.Round > s.RecoveredThrough {
		return c
	}
	c = proto.CloneOf(c)
	c.Certify = nil
	c.Ejections = nil
	c.RotateAt = 0
	c.Strikes = nil
	c.Audited = nil
	c.Orders = nil
	c.Seatings = nil
	c.Promotions = nil
	c.Agreed = 0
	c.Dissents = nil
	c.Trim = 0
	c.Forget = 0
	c.Trusted = nil
	c.Retire = ""
	c.Revoke = slices.DeleteFunc(c.Revoke, s.Revocations().Has)
	return c
}
