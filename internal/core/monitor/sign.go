package monitor

import (
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// This file is what the leader leaves with the executors, under its signature,
// so that a log can be made anew from their folders (docs/operating/RECOVERY.md).

// signDelivery returns a copy of a round's delivery that bears this monitor's signature, and no contents yet.
func (l *leader) signDelivery(round *pastRound) *wire.Delivery {
	if round.signature == nil {
		round.signature = wire.SignRound(l.env.Sign, l.state.RecoveredAt, round.Number, round.Hash)
	}
	return &wire.Delivery{
		Number: round.Number, PreviousHash: round.PreviousHash, Hash: round.Hash, Position: round.Position, Cuts: round.Cuts,
		Signature: round.signature,
	}
}

// signCertificate signs one that is about to be proposed, if any. What it says is
// true even if it is never committed: two variants attested a committed cut.
func (l *leader) signCertificate(c *wire.Certificate) {
	if c != nil {
		c.Signature = l.env.Sign(c.Signed())
	}
}

// changesStateCopy reports whether a control entry does more than move checkpoints along and revoke.
func changesStateCopy(c *wire.Control) bool {
	routine := &wire.Control{Certify: c.GetCertify(), Cut: c.GetCut(), Audit: c.GetAudit(), Trim: c.GetTrim(), Forget: c.GetForget(), Agreed: c.GetAgreed(), Audited: c.GetAudited()}
	routine.Revoke = c.GetRevoke()
	return c != nil && proto.Size(c) > proto.Size(routine)
}

// settings are what a recovery takes from a copy of the state, and a round changes without a control entry.
type settings struct {
	rules, cells uint32
	leaptAt      int64
}

func (l *leader) settings() settings {
	return settings{l.state.Rules, l.state.Cells, l.state.LeaptAt}
}

func (l *leader) sendStateCopy(to ...node.Member) {
	encoded, err := proto.Marshal(l.state.Copy())
	if err != nil {
		l.env.Fail(err)
		return
	}
	stateCopy := &wire.StateCopy{State: encoded}
	stateCopy.Signature = l.env.Sign(stateCopy.Signed())
	for _, executor := range to {
		l.env.Send(executor.ID, &wire.Message{Body: &wire.Message_StateCopy{StateCopy: stateCopy}})
	}
}
