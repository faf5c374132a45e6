package voter

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// repliesOf returns those that two ballots agree on, or else the proof that the box's one request has asked for (spec/SPEC.md §17).
func (b *box) repliesOf(first, second ballot) []byte {
	if len(b.waiting) != 1 || !b.waiting[0].proves {
		return first.Replies
	}
	for reply := range wire.Items(first.Replies) {
		if !bytes.HasPrefix(reply, meta.OK.Reply()) {
			return first.Replies
		}
	}
	proof := wire.AppendItem(wire.AppendItem(nil, []byte(b.gateway)), b.calls)
	for _, part := range []proto.Message{first.Reply, first.evidence(), second.evidence()} {
		encoded, _ := proto.Marshal(part) // each has just been unmarshalled
		proof = wire.AppendItem(proof, encoded)
	}
	answer := meta.ProofReply(proof)
	if len(answer) > meta.MaxReplyBytes { // a liar has padded its ballot
		answer = meta.NoMajority.Reply()
	}
	return wire.AppendItem(nil, answer)
}

func (b ballot) evidence() *wire.Evidence {
	return &wire.Evidence{Statement: b.statement, Certificate: b.from.Certificate}
}
