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

// tellHistory sends the gateways only the new revocations, if they have had the others and can add to them.
func (l *leader) tellHistory(gateways []string) {
	told := l.toldRevoked
	l.toldRevoked = append(slices.Clip(l.state.Revoked), l.owed...)
	extends := len(told) > 0 && revocation.Extends(l.toldRevoked, told)
	ejections, eras := slices.Clone(l.state.Ejections), slices.Clone(l.state.Eras)
	for _, gateway := range gateways {
		history := &wire.History{Ejections: ejections, Eras: eras, Revoked: slices.Clip(l.toldRevoked)}
		// Only 0.7.0 has LastRules, and it cannot.
		if known := l.census.Of(gateway); extends && known.Linked && known.Peer.LastRules == 0 {
			history.Revoked, history.AddedTo = history.Revoked[len(told):], revocation.Edition(told)
		}
		l.env.Send(gateway, &wire.Message{Body: &wire.Message_History{History: history}})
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
	revoked.Add(m.owed...)
	if m.leader == nil {
		revoked.Add(m.unappliedRevocations()...)
	}
	// A leader that waits for an admission may have an old log as well.
	if command.Kind == wire.Command_ADMIT {
		for _, peer := range m.joiner.peers {
			revoked.Add(peer.revoked...)
		}
	}
	issuer := revocation.Bearer{Serial: command.Issuer, Name: command.IssuerName, Issued: command.IssuerIssued}
	return expired || revoked.Bars(issuer) || m.state.Revocations().Bars(issuer)
}

// unappliedRevocations count too: a power cut can come before a follower hears that they were committed.
func (m *Monitor) unappliedRevocations() (revoked []string) {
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
	revoked := append(slices.Clip(m.state.Revoked), m.unappliedRevocations()...)
	if inquiry.Revocations == 0 || inquiry.Revocations == revocation.Edition(revoked) {
		return nil
	}
	return revoked
}
