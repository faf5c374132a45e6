package executor

import (
	"crypto/sha256"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// maxRepliesBytes is where the replies under one signature end, and so those of one message.
const maxRepliesBytes = 2 << 20

// answer is a bundle with its reply.
type answer struct {
	to    *wire.Bundle
	reply *wire.Reply
}

// signedReplies is a message that is ready to be sent.
type signedReplies struct {
	*wire.Replies
	// toLeader says that it repeats the replies to bundles that ask for a relay.
	toLeader bool
}

// signReplies packs replies into messages. It runs on a worker.
func (s *seat) signReplies(answers []answer) (messages []signedReplies) {
	for len(answers) > 0 {
		count := 0
		for size := 0; count < min(len(answers), wire.MaxReplies) && size < maxRepliesBytes; count++ {
			size += len(answers[count].reply.Replies)
		}
		messages = s.signTogether(messages, answers[:count])
		answers = answers[count:]
	}
	return messages
}

// signTogether appends a message for each gateway, all with one statement. Clients wait for the
// signature, and a statement may cover more than its message, since each question names its gateway.
func (s *seat) signTogether(messages []signedReplies, answers []answer) []signedReplies {
	digests := make([]byte, 0, 2*sha256.Size*len(answers))
	// The bundles name the gateways, which may have been added since this node started.
	gateways := make([]string, 0, 8)
	for _, a := range answers {
		digests = a.reply.AppendDigests(digests, a.to.Gateway)
		if !slices.Contains(gateways, a.to.Gateway) {
			gateways = append(gateways, a.to.Gateway)
		}
	}
	slices.Sort(gateways)
	statement := node.State(s.env, wire.Statement_REPLY, answers[0].reply.Round, nil, digests)
	for _, gateway := range gateways {
		for _, toLeader := range []bool{false, true} {
			replies := repliesFor(answers, gateway, toLeader)
			if replies != nil {
				messages = append(messages, signedReplies{&wire.Replies{Gateway: gateway, Replies: replies, Statement: statement}, toLeader})
			}
		}
	}
	return messages
}

func repliesFor(answers []answer, gateway string, onlyRelayed bool) (replies []*wire.Reply) {
	for _, a := range answers {
		if a.to.Gateway == gateway && (a.to.Relay || !onlyRelayed) {
			replies = append(replies, a.reply)
		}
	}
	return replies
}
