package link

import (
	"bytes"
	"sync/atomic"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	"ledgerline/internal/core/wire"
)

// The numbers of the fields of wire.Message, wire.Replies and wire.Reply that a seat's answer has.
const (
	repliesBody = 35

	gatewayField   = 1
	replyField     = 2
	statementField = 70

	bundleField      = 1
	roundField       = 2
	roundHashField   = 3
	packedField      = 4
	callsDigestField = 840
)

const (
	// recentBundles is about a tenth of a second's at the rated load.
	recentBundles = 256
	// Together those hold 64 MiB at most, whatever a liar sends.
	maxRecentBytes = 256 << 10
)

// recentReplies lets the seats' replies to a bundle share their memory. Each seat sends a gateway
// the same bytes, which were half of all that it allocated. Only bytes that have been compared are
// shared, so a liar can at most cost it a copy. All the readers of a mesh use it at once.
type recentReplies [recentBundles]atomic.Pointer[[]byte]

// keep returns bytes that equal packed, and outlast it.
func (r *recentReplies) keep(bundle uint64, packed []byte) []byte {
	slot := &r[bundle%recentBundles]
	earlier := slot.Load()
	if earlier != nil && bytes.Equal(*earlier, packed) {
		return *earlier
	}
	own := bytes.Clone(packed)
	own = own[:len(own):len(own)]
	if len(own) <= maxRecentBytes {
		slot.Store(&own)
	}
	return own
}

// decode gives what proto.Unmarshal would for a frame of replies, or nil. It leaves all that is unusual to that.
func (r *recentReplies) decode(frame []byte) *wire.Message {
	number, body, rest := cutBytes(frame)
	if number != repliesBody || len(rest) > 0 {
		return nil
	}
	replies := new(wire.Replies)
	for len(body) > 0 {
		var value []byte
		number, value, body = cutBytes(body)
		switch {
		case number == replyField:
			reply := r.decodeReply(value)
			if reply == nil {
				return nil
			}
			replies.Replies = append(replies.Replies, reply)
		case number == gatewayField && utf8.Valid(value):
			replies.Gateway = string(value)
		case number == statementField && replies.Statement == nil:
			replies.Statement = new(wire.Statement)
			err := unmarshaling.Unmarshal(value, replies.Statement)
			if err != nil {
				return nil
			}
		default:
			return nil
		}
	}
	return &wire.Message{Body: &wire.Message_Replies{Replies: replies}}
}

func (r *recentReplies) decodeReply(fields []byte) *wire.Reply {
	reply := new(wire.Reply)
	reply.Bundle, fields = cutNumber(fields, bundleField)
	reply.Round, fields = cutNumber(fields, roundField)
	for len(fields) > 0 {
		number, value, rest := cutBytes(fields)
		switch number {
		case roundHashField:
			reply.RoundHash = bytes.Clone(value)
		case packedField:
			reply.Replies = r.keep(reply.Bundle, value)
		case callsDigestField:
			reply.CallsDigest = bytes.Clone(value)
		default:
			return nil
		}
		fields = rest
	}
	return reply
}

// cutBytes takes the first field, or gives the number 0 if that is not one of bytes.
func cutBytes(fields []byte) (_ protowire.Number, value, rest []byte) {
	number, encoding, tagBytes := protowire.ConsumeTag(fields)
	if tagBytes < 0 || encoding != protowire.BytesType {
		return 0, nil, nil
	}
	value, valueBytes := protowire.ConsumeBytes(fields[tagBytes:])
	if valueBytes < 0 {
		return 0, nil, nil
	}
	return number, value, fields[tagBytes+valueBytes:]
}

// cutNumber takes the first field only if it is the wanted one, and a varint.
func cutNumber(fields []byte, wanted protowire.Number) (value uint64, rest []byte) {
	number, encoding, tagBytes := protowire.ConsumeTag(fields)
	if number != wanted || encoding != protowire.VarintType {
		return 0, fields
	}
	value, valueBytes := protowire.ConsumeVarint(fields[tagBytes:])
	if valueBytes < 0 {
		return 0, fields
	}
	return value, fields[tagBytes+valueBytes:]
}
