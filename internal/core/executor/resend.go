package executor

import (
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// Replies are kept for as long as it takes a gateway to miss them and the leader to ask.
const (
	keepSentTicks = node.Second
	maxSentBytes  = 32 << 20
)

// sentReplies holds the latest messages to the gateways, oldest first, as they were signed.
type sentReplies struct {
	messages []sentMessage
	// bytes is the sum of their sizes. It is at most maxSentBytes after each tick.
	bytes int
}

type sentMessage struct {
	*wire.Replies
	at    node.Ticks
	bytes int
	// missed is set once the leader has asked for it again.
	missed bool
}

func (s *sentReplies) add(m *wire.Replies, now node.Ticks) {
	bytes := m.Size()
	s.messages = append(s.messages, sentMessage{Replies: m, at: now, bytes: bytes})
	s.bytes += bytes
}

func (s *sentReplies) tick(now node.Ticks) {
	for len(s.messages) > 0 && (now-s.messages[0].at > keepSentTicks || s.bytes > maxSentBytes) {
		s.bytes -= s.messages[0].bytes
		s.messages[0] = sentMessage{}
		s.messages = s.messages[1:]
	}
}

// resend sends a gateway's replies through the leader, so that clients are answered though the link
// that lost them may still be cut, and on that link, since only that makes good the omission.
func (s *seat) resend(asked *wire.Resend) {
	for i := range s.sent.messages {
		m := &s.sent.messages[i]
		replies := m.Replies.Replies
		if m.Gateway == asked.Gateway && replies[0].Round <= asked.LastRound && replies[len(replies)-1].Round >= asked.FirstRound {
			m.missed = true
			s.tellLeader(m.message())
			s.env.Send(m.Gateway, m.message())
		}
	}
}

// greetGateway repeats on a new link what was asked for while it was down.
func (s *seat) greetGateway(gateway string) {
	for _, m := range s.sent.messages {
		if m.missed && m.Gateway == gateway {
			s.env.Send(gateway, m.message())
		}
	}
}

func (m *sentMessage) message() *wire.Message {
	return &wire.Message{Body: &wire.Message_Replies{Replies: m.Replies}}
}
