package monitor

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/revocation"
	"ledgerline/internal/core/wire"
)

// Only gateways know who calls. So the leader admits no bundle whose gateway went by
// another list of revocations than the log's, and sends back those that wait when the list changes.

// wasJudgedByOldList is false for a gateway that names no list.
func (l *leader) wasJudgedByOldList(submission *wire.Submission) bool {
	return submission.Revocations != 0 && submission.Revocations != revocation.Edition(l.state.Revoked)
}

// recallWaiting follows a committed round, of which the gateways have been told.
func (l *leader) recallWaiting(round *wire.Round) {
	if len(round.Control.GetRevoke()) > 0 {
		l.refuse(wire.Refusal_REVOCATIONS, append(l.gate.Drain(), l.drainUndated()...))
	}
}

// bars reports whether this monitor objects to the certificate with which an order was given.
// Unless it leads, its own log may lack a revocation, so it heeds those of its peers too.
func (m *Monitor) bars(command *wire.Command) bool {
	expired := command.IssuerExpires != 0 && time.Unix(0, m.state.WallTime).After(time.Unix(command.IssuerExpires, 0))
	if command.Issuer == "" {
		return expired // the order is a gateway's own
	}
	var revoked revocation.List
	revoked.Add(m.state.Revoked...)
	revoked.Add(m.owed...)
	if m.leader == nil {
		revoked.Add(m.loggedRevocations()...)
	}
	// A leader that waits for an admission may have an old log as well.
	if command.Kind == wire.Command_ADMIT {
		for _, peer := range m.joiner.peers {
			revoked.Add(peer.revoked...)
		}
	}
	return expired || revoked.Bars(revocation.Bearer{Serial: command.Issuer, Name: command.IssuerName, Issued: command.IssuerIssued})
}

// loggedRevocations include those that are not applied: a power cut can come before a follower hears that they were committed.
func (m *Monitor) loggedRevocations() []string {
	revoked := slices.Clip(m.state.Revoked)
	for _, encoded := range roundsAfter(m.replica.storage, m.applied.Index) {
		round := new(wire.Round)
		err := proto.Unmarshal(encoded, round)
		if err == nil {
			revoked = append(revoked, round.Control.GetRevoke()...)
		}
	}
	return revoked
}

// revocationsFor returns what a Standing tells of them.
func (m *Monitor) revocationsFor(inquiry *wire.Inquiry) []string {
	revoked := m.loggedRevocations()
	if inquiry.Revocations == 0 || inquiry.Revocations == revocation.Edition(revoked) {
		return nil
	}
	return revoked
}
