package fault

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// floodTimers is how many timers a flood invents each tick: 400,000 a second.
const floodTimers = 2000

// tamper returns what the node sends a peer in place of m, or nil for nothing.
func (n *Node) tamper(to string, m *wire.Message) *wire.Message {
	if len(n.in.all()) == 0 {
		return m
	}
	switch body := m.Body.(type) {
	case *wire.Message_Reports:
		if n.in.strikes(WithholdReports) {
			return nil
		}
		if len(body.Reports.Timers) > 0 && n.in.strikes(HideTimers) {
			hidden := proto.CloneOf(body.Reports)
			hidden.Timers = nil
			return &wire.Message{Body: &wire.Message_Reports{Reports: hidden}}
		}
	case *wire.Message_Status:
		return &wire.Message{Body: &wire.Message_Status{Status: n.misstate(body.Status)}}
	case *wire.Message_Head:
		return &wire.Message{Body: &wire.Message_Head{Head: n.misplace(body.Head)}}
	case *wire.Message_Replies:
		if n.withholds(to, body.Replies) {
			return nil
		}
		if n.in.strikes(UnsignReplies) {
			return &wire.Message{Body: &wire.Message_Replies{Replies: &wire.Replies{Gateway: body.Replies.Gateway, Replies: body.Replies.Replies}}}
		}
	case *wire.Message_Statement:
		if n.in.strikes(WithholdDigests) || body.Statement.Kind == wire.Statement_AUDIT && n.evadesAudits() {
			return nil
		}
	case *wire.Message_CheckpointPart:
		if s := n.in.find(CorruptCheckpoints); len(body.CheckpointPart.Data) > 0 && n.in.strike(s) {
			return &wire.Message{Body: &wire.Message_CheckpointPart{CheckpointPart: n.corruptPart(body.CheckpointPart, s.Forged)}}
		}
	case *wire.Message_Range:
		if s := n.in.find(CorruptRanges); len(body.Range.Records) > 0 && n.in.strike(s) {
			return &wire.Message{Body: &wire.Message_Range{Range: n.corruptRange(body.Range, s.Forged)}}
		}
	}
	return m
}

// withholds decides on one message of replies.
func (n *Node) withholds(to string, replies *wire.Replies) bool {
	if to == replies.Gateway && (n.in.strikes(AnswerChecked) || n.waitsToBeAsked(n.link(to))) {
		return true
	}
	s := n.in.toward(WithholdReplies, replies.Gateway)
	if s == nil {
		return false
	}
	n.withheld += cmp.Or(s.Share, 1)
	if n.withheld < 1 {
		return false
	}
	n.withheld--
	return n.in.strike(s)
}

func (n *Node) waitsToBeAsked(gateway *link) bool {
	s := n.in.find(AnswerWhenAsked)
	if s != nil && s.Span > 0 && n.Env.Now()-gateway.answeredAt >= s.Span {
		gateway.answeredAt = n.Env.Now()
		return false
	}
	return n.in.strike(s)
}

func (n *Node) evadesAudits() bool {
	return n.in.strikes(ClaimRebuilding) || n.in.strikes(ClaimLagging)
}

// boast is how many checkpoints or rounds a liar adds to those that it has.
const boast = 1000

// misstate returns the status that the executor wants believed.
func (n *Node) misstate(truth *wire.Status) *wire.Status {
	status := proto.CloneOf(truth)
	switch {
	case n.in.strikes(ClaimLess):
		status.Applied = 0
		status.Durability = nil
	case n.in.strikes(ClaimMore):
		status.Phase = wire.Status_WHOLE
		status.Applied += boast
		status.Durability = n.claimDurability()
	case n.in.strikes(ClaimRebuilding):
		status.Phase = wire.Status_REBUILDING
		status.Durability = nil
		status.Progress = &wire.Progress{Share: 0.99, SecondsLeft: 1}
	case n.in.strikes(ClaimLagging):
		// It creeps on, so that it cannot be taken for stuck.
		n.claimed = cmp.Or(n.claimed, truth.Applied)
		status.Applied = (min(n.claimed, truth.Applied) + truth.Applied) / 2
		status.Durability = nil
	}
	return status
}

// claimDurability signs for the newest checkpoint that the executor has heard of, whatever it holds.
func (n *Node) claimDurability() *wire.Statement {
	c := n.certified
	if c == nil {
		return nil
	}
	return node.State(n, wire.Statement_DURABILITY, c.Number, wire.Number(c.Round), c.Hash)
}

// misplace returns the head with which the executor would confirm any log, or refute any.
func (n *Node) misplace(truth *wire.Head) *wire.Head {
	switch {
	case n.in.strikes(ClaimLess):
		return &wire.Head{Nonce: truth.Nonce}
	case n.in.strikes(ClaimMore):
		return &wire.Head{Nonce: truth.Nonce, Round: truth.Round + boast, Hash: truth.Hash}
	}
	return truth
}

// corruptPart forges a digest that only has to differ from the certificate's:
// a part is too little to compute the right wrong one from.
func (n *Node) corruptPart(part *wire.CheckpointPart, forged bool) *wire.CheckpointPart {
	s := part.Statement
	if forged {
		s = node.State(n, s.Kind, s.Number, s.Subject, flipLastBit(s.Digests))
	}
	return &wire.CheckpointPart{Number: part.Number, Offset: part.Offset, Size: part.Size, Data: flipLastBit(part.Data), Statement: s}
}

// corruptRange forges a range that only another variant's digest can expose.
func (n *Node) corruptRange(r *wire.Range, forged bool) *wire.Range {
	records, s := flipLastBit(r.Records), r.Statement
	if forged {
		digest := wire.Hash(records, r.Next)
		s = node.State(n, s.Kind, s.Number, s.Subject, digest[:])
	}
	return &wire.Range{Request: r.Request, Records: records, Next: r.Next, Statement: s}
}

// flipLastBit alters a batch where it is least likely to become malformed.
func flipLastBit(data []byte) []byte {
	data = slices.Clone(data)
	data[len(data)-1] ^= 1
	return data
}

// floodReports reports timers that do not exist. They are long due, so none
// proves the sender early, and each is new, so none can be merged with another.
func (n *Node) floodReports() {
	if !n.in.strikes(FloodReports) {
		return
	}
	reports := &wire.Reports{WantsPurge: true}
	for range floodTimers {
		n.flood++
		reports.Timers = append(reports.Timers, inventedTimers+n.flood, 1)
	}
	for _, l := range n.links {
		if l.told != nil && l.told.Kind == node.Monitor {
			n.send(l, &wire.Message{Body: &wire.Message_Reports{Reports: reports}})
		}
	}
}
