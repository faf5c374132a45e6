package sim

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// garbleOdds is how many of a garbling liar's messages pass for each that it alters.
const garbleOdds = 8

// garble stands for the lies that nobody thought of: it changes any one field of
// a message, at any depth, and signs the result.
func (p *process) garble(m *wire.Message) *wire.Message {
	if m.Body == nil || !p.w.oneIn(garbleOdds) {
		return m
	}
	m = proto.CloneOf(m)
	frame := m.ProtoReflect()
	p.w.alter(frame.Mutable(frame.WhichOneof(frame.Descriptor().Oneofs().Get(0))).Message())
	if r := m.GetReplies(); r.GetStatement() != nil && p.w.oneIn(2) {
		r.Statement.Digests = wire.ReplyDigests(r.Gateway, r.Replies)
	}
	for _, s := range statementsIn(m) {
		if s != nil {
			s.Signature = node.State(p, s.Kind, s.Number, s.Subject, s.Digests).Signature
		}
	}
	return m
}

// statementsIn lists the places where an executor's message bears its signature. Most are nil.
func statementsIn(m *wire.Message) []*wire.Statement {
	return []*wire.Statement{
		m.GetStatement(), m.GetVote().GetStatement(), m.GetCheckpointPart().GetStatement(), m.GetRange().GetStatement(),
		m.GetStatus().GetDurability(), m.GetReplies().GetStatement(),
	}
}

func (w *world) alter(m protoreflect.Message) {
	fields := m.Descriptor().Fields()
	field := fields.Get(w.random.IntN(fields.Len()))
	switch {
	case w.oneIn(8):
		m.Clear(field)
	case field.IsList():
		list := m.Mutable(field).List()
		if list.Len() == 0 || w.oneIn(4) {
			list.Append(list.NewElement())
		}
		i := w.random.IntN(list.Len())
		list.Set(i, w.altered(field, list.Get(i)))
	case field.Message() != nil:
		w.alter(m.Mutable(field).Message())
	default:
		m.Set(field, w.altered(field, m.Get(field)))
	}
}

func (w *world) altered(field protoreflect.FieldDescriptor, value protoreflect.Value) protoreflect.Value {
	switch v := value.Interface().(type) {
	case protoreflect.Message:
		w.alter(v)
	case bool:
		return protoreflect.ValueOf(!v)
	case uint32:
		return protoreflect.ValueOf(uint32(w.alteredNumber(uint64(v))))
	case uint64:
		return protoreflect.ValueOf(w.alteredNumber(v))
	case int64:
		return protoreflect.ValueOf(int64(w.alteredNumber(uint64(v))))
	case string:
		return protoreflect.ValueOf(pick(w, w.sites...).ID)
	case []byte:
		return protoreflect.ValueOf(w.alteredBytes(v))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(w.random.IntN(field.Enum().Values().Len() + 1)))
	}
	return value
}

func (w *world) alteredNumber(n uint64) uint64 {
	return pick(w, n+1, n-1, n+w.random.Uint64N(100), n-w.random.Uint64N(100), n/2, math.MaxUint64, math.MaxInt64, w.random.Uint64())
}

func (w *world) alteredBytes(b []byte) []byte {
	if len(b) == 0 {
		return []byte{byte(w.random.Uint32())}
	}
	flipped := slices.Clone(b)
	flipped[w.random.IntN(len(b))] ^= 1 << w.random.IntN(8)
	return pick(w, flipped, flipped, b[:len(b)/2], slices.Concat(b, b))
}
