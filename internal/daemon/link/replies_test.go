package link

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/wire"
)

func seatsAnswer(packed []byte) *wire.Message {
	hash := bytes.Repeat([]byte{7}, 32)
	return &wire.Message{Body: &wire.Message_Replies{Replies: &wire.Replies{
		Gateway: "g1",
		Replies: []*wire.Reply{
			{Bundle: 1 << 60, Round: 9, RoundHash: hash, Replies: packed, CallsDigest: hash},
			{Bundle: 1<<60 + 1, Round: 9, RoundHash: hash, Replies: packed},
		},
		Statement: &wire.Statement{Kind: wire.Statement_REPLY, Executor: "e1", Digests: hash, Signature: hash},
	}}}
}

func TestOnlyRepliesThatAreAlikeShareMemory(t *testing.T) {
	// A field that is added to either must be added to seatsAnswer too, or no answer might take the short way.
	if new(wire.Reply).ProtoReflect().Descriptor().Fields().Len() != 5 || new(wire.Replies).ProtoReflect().Descriptor().Fields().Len() != 3 {
		t.Fatal("a reply has other fields than this test knows")
	}
	recent := new(recentReplies)
	receive := func(packed []byte) []byte {
		sent := seatsAnswer(packed)
		frame := must(proto.Marshal(sent))
		got := recent.decode(frame)
		clear(frame)
		if !proto.Equal(got, sent) {
			t.Fatalf("replies of %d bytes have changed on the way", len(packed))
		}
		return got.GetReplies().Replies[0].Replies
	}
	first, second := receive([]byte("truth")), receive([]byte("truth"))
	if &first[0] != &second[0] {
		t.Error("the second seat's were copied")
	}
	receive([]byte("trash"))
	receive([]byte("truth"))
	if string(first) != "truth" {
		t.Errorf("a lie has made the first %q", first)
	}
	large := make([]byte, maxRecentBytes+1)
	if once, again := receive(large), receive(large); &once[0] == &again[0] {
		t.Error("large ones are remembered")
	}
}

func FuzzRepliesDecodeAsProtobufWould(f *testing.F) {
	whole := must(proto.Marshal(seatsAnswer([]byte("truth"))))
	f.Add(whole)
	f.Add(slices.Concat(whole, whole))
	f.Add(field(repliesBody, field(gatewayField, []byte{0xff})))
	f.Add(field(repliesBody, slices.Concat(field(statementField, []byte{8, 1}), field(statementField, []byte{24, 1}))))
	f.Add(field(repliesBody, field(replyField, []byte{16, 1, 8, 2})))
	for i := range whole {
		f.Add(slices.Concat(whole[:i], []byte{whole[i] ^ 2}, whole[i+1:]))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		got := new(recentReplies).decode(frame)
		if got == nil {
			return
		}
		want := new(wire.Message)
		err := unmarshaling.Unmarshal(frame, want)
		if err != nil || !proto.Equal(got, want) {
			t.Fatalf("got %v, want %v (%v)", got, want, err)
		}
	})
}

// BenchmarkThreeSeatsReplies decodes what a gateway gets for two bundles.
func BenchmarkThreeSeatsReplies(b *testing.B) {
	var frames [][]byte
	for i := range byte(2) {
		frames = append(frames, must(proto.Marshal(seatsAnswer(bytes.Repeat([]byte{i}, 8<<10)))))
	}
	for name, decode := range map[string]func([]byte){
		"shared":   func(recent *recentReplies) func([]byte) { return func(frame []byte) { recent.decode(frame) } }(new(recentReplies)),
		"protobuf": func(frame []byte) { _ = unmarshaling.Unmarshal(frame, new(wire.Message)) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				for range wire.SeatCount {
					decode(frames[i%2])
				}
			}
		})
	}
}
