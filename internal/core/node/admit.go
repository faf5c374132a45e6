package node

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/wire"
)

// Admit decides whether a node of the given kind may receive m from a peer. It
// runs on the link's own goroutine, so that checking one peer's signatures
// delays no other's messages. A link that carries a bad message is closed.
func Admit(from *Peer, to Kind, m *wire.Message) error {
	if !allowed(from.Kind, to, m) {
		return fmt.Errorf("a %s may not send %T to a %s", from.Kind, m.Body, to)
	}
	var statement *wire.Statement
	switch body := m.Body.(type) {
	case *wire.Message_Vote:
		if statement = body.Vote.GetStatement(); statement == nil || statement.Kind != wire.Statement_VOTE {
			return errors.New("a vote without its statement")
		}
	case *wire.Message_Statement:
		statement = body.Statement
	case *wire.Message_Status:
		statement = body.Status.GetDurability()
		if statement != nil && !statement.IsDurability() {
			return errors.New("a status with another statement than that of its durability")
		}
		// Every view repeats the status to every node.
		replayed := body.Status.GetReplayed()
		if max(len(replayed.GetChain()), len(replayed.GetAnswer())) > sha256.Size {
			return errors.New("a status with more than the digests of a replay")
		}
	case *wire.Message_Replies:
		if proto.Size(body.Replies.GetStatement()) > maxStatementBytes {
			return errors.New("replies with a statement that is too large")
		}
		// A gateway checks replies only when they differ. Those that a monitor
		// relays must be provable, since the gateway takes its word for the signature.
		if to != Monitor {
			break
		}
		statement = body.Replies.GetStatement()
		if statement != nil && !statement.Covers(body.Replies.GetGateway(), body.Replies.GetReplies()...) {
			return errors.New("replies that their statement does not cover")
		}
	case *wire.Message_Notice:
		if len(body.Notice.GetDirectories()) > wire.MaxNoticed {
			return errors.New("a notice of too many directories")
		}
	case *wire.Message_Recalls:
		if len(body.Recalls.GetDirectories()) > wire.MaxNoticed {
			return errors.New("a recall of too many directories")
		}
	case *wire.Message_CheckpointPart:
		statement = body.CheckpointPart.GetStatement()
	case *wire.Message_Range:
		statement = body.Range.GetStatement()
	}
	if statement != nil && !from.Signed(statement) {
		return errors.New("a statement that its sender did not sign")
	}
	return nil
}

func allowed(from, to Kind, m *wire.Message) bool {
	switch m.Body.(type) {
	case *wire.Message_Raft, *wire.Message_ClockProbe, *wire.Message_Reading, *wire.Message_Inquiry, *wire.Message_Standing:
		return from == Monitor && to == Monitor
	case *wire.Message_LeadCheck, *wire.Message_LeadAnswer:
		return from == Monitor && to == Monitor
	case *wire.Message_Confirmation:
		return from == Monitor && to == Gateway
	case *wire.Message_Submission, *wire.Message_Dispute, *wire.Message_Command:
		return from == Gateway && to == Monitor
	case *wire.Message_View:
		return from == Monitor
	case *wire.Message_Alarm, *wire.Message_History, *wire.Message_Refusal, *wire.Message_Relay, *wire.Message_Spared, *wire.Message_Outcome:
		return from == Monitor && to == Gateway
	case *wire.Message_Deliveries, *wire.Message_Certificates, *wire.Message_StateCopy, *wire.Message_HeadRequest:
		return from == Monitor && to == Executor
	case *wire.Message_Status, *wire.Message_Vote, *wire.Message_Statement, *wire.Message_Reports, *wire.Message_Complaint, *wire.Message_Head:
		return from == Executor && to == Monitor
	case *wire.Message_Replies:
		return from == Executor && (to == Gateway || to == Monitor)
	case *wire.Message_Notice, *wire.Message_Recalls:
		return from == Executor && to == Gateway
	case *wire.Message_CheckpointRequest, *wire.Message_RangeRequest:
		return (from == Executor || from == Gateway) && to == Executor
	case *wire.Message_CheckpointPart, *wire.Message_Range:
		return from == Executor && (to == Executor || to == Gateway)
	case *wire.Message_Ping:
		return from == Monitor && to != Warden
	case *wire.Message_Echo:
		return from != Warden && to == Monitor
	case *wire.Message_Processes:
		return from == Warden && to == Monitor
	case *wire.Message_DisposalReport:
		return from == Monitor && to == Warden
	}
	return false
}

// Signed reports whether s is well formed and bears this peer's signature.
func (p *Peer) Signed(s *wire.Statement) bool {
	return s.Executor == p.ID && s.Incarnation == p.Incarnation &&
		len(s.Digests) > 0 && len(s.Digests)%sha256.Size == 0 && len(s.Digests) <= maxDigests*sha256.Size &&
		len(s.Subject) <= maxSubjectBytes &&
		p.Key != nil && p.Key.Verify(s.Signed(), s.Signature)
}

// Statements are kept as evidence, so they must stay small.
const (
	maxDigests      = 256
	maxSubjectBytes = 512
	// maxStatementBytes leaves room for the other fields. It bounds one whose signature is not checked.
	maxStatementBytes = 2 * maxDigests * sha256.Size
)

// State makes a signed statement in the name of env's node.
func State(env Env, kind wire.Statement_Kind, number uint64, subject, digests []byte) *wire.Statement {
	s := &wire.Statement{
		Kind: kind, Executor: env.Self().ID, Incarnation: env.Self().Incarnation,
		Number: number, Subject: subject, Digests: digests,
	}
	s.Signature = env.Sign(s.Signed())
	return s
}
