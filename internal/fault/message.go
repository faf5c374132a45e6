package fault

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// floodTimers is how many timers a flood invents each tick: 400,000 a second.
const floodTimers = 2000

// tamper returns what the node sends in place of m, or nil for nothing.
func (n *Node) tamper(m *wire.Message) *wire.Message {
	if len(n.in.all()) == 0 {
		return m
	}
	switch body := m.Body.(type) {
	case *wire.Message_Reports:
		if n.in.strikes(WithholdReports) {
			return nil
		}
	case *wire.Message_Status:
		return &wire.Message{Body: &wire.Message_Status{Status: n.misstate(body.Status)}}
	case *wire.Message_Head:
		return &wire.Message{Body: &wire.Message_Head{Head: n.misplace(body.Head)}}
	case *wire.Message_Replies:
		if n.in.strikes(WithholdReplies) {
			return nil
		}
	case *wire.Message_Statement:
		if n.in.strikes(WithholdDigests) {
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

// boast is how many checkpoints or rounds a liar adds to those that it has.
const boast = 1000

// misstate returns the status that the executor wants believed.
func (n *Node) misstate(truth *wire.Status) *wire.Status {
	status := proto.CloneOf(truth)
	switch {
	case n.in.strikes(ClaimLess):
		status.Applied = 0
		status.Holding = nil
	case n.in.strikes(ClaimMore):
		status.Phase = wire.Status_WHOLE
		status.Applied += boast
		status.Holding = n.claimHolding()
	}
	return status
}

// claimHolding signs for the newest checkpoint that the executor has heard of, whatever it holds.
func (n *Node) claimHolding() *wire.Statement {
	c := n.certified
	if c == nil {
		return nil
	}
	return node.State(n, wire.Statement_HOLDING, c.Number, wire.Number(c.Round), c.Hash)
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
		reports.Timers = append(reports.Timers, 1<<48+n.flood, 1)
	}
	for _, l := range n.links {
		if l.told != nil && l.told.Kind == node.Monitor {
			n.send(l, &wire.Message{Body: &wire.Message_Reports{Reports: reports}})
		}
	}
}
