package fault

import (
	"slices"

	"ledgerline/internal/node"
	"ledgerline/internal/wire"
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
	case *wire.Message_Replies:
		if n.in.strikes(WithholdReplies) {
			return nil
		}
	case *wire.Message_Statement:
		if n.in.strikes(WithholdDigests) {
			return nil
		}
	case *wire.Message_CheckpointPart:
		if part := body.CheckpointPart; len(part.Data) > 0 && n.servesCorrupt() {
			return &wire.Message{Body: &wire.Message_CheckpointPart{CheckpointPart: n.corruptPart(part)}}
		}
	case *wire.Message_Range:
		if r := body.Range; len(r.Records) > 0 && n.servesCorrupt() {
			return &wire.Message{Body: &wire.Message_Range{Range: n.corruptRange(r)}}
		}
	}
	return m
}

func (n *Node) servesCorrupt() bool { return n.in.strikes(ServeForged) || n.in.strikes(ServeDamaged) }

func (n *Node) corruptPart(part *wire.CheckpointPart) *wire.CheckpointPart {
	return &wire.CheckpointPart{
		Number: part.Number, Offset: part.Offset, Size: part.Size,
		Data: flipLastBit(part.Data), Statement: n.forge(part.Statement),
	}
}

func (n *Node) corruptRange(r *wire.Range) *wire.Range {
	return &wire.Range{Request: r.Request, Records: flipLastBit(r.Records), Next: r.Next, Statement: n.forge(r.Statement)}
}

// forge signs another digest than s does, if the node is to.
func (n *Node) forge(s *wire.Statement) *wire.Statement {
	if s == nil || n.in.find(ServeForged) == nil {
		return s
	}
	return node.State(n, s.Kind, s.Number, s.Subject, flipLastBit(s.Digests))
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
