package link

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// credulous takes any signature, so that the fuzzer gets past them.
type credulous struct{}

func (credulous) Verify(_, _ []byte) bool { return true }

// FuzzFrames reads a link's bytes between any two kinds of node.
func FuzzFrames(f *testing.F) {
	kinds := []node.Kind{node.Executor, node.Monitor, node.Gateway, node.Warden}
	for i := range bodies.Len() {
		frame := field(bodies.Get(i).Number(), nil)
		f.Add(byte(i), slices.Concat(ping, []byte{0, 0, 0, byte(len(frame))}, frame))
	}
	vote := &wire.Vote{Statement: &wire.Statement{Executor: "e1", Digests: make([]byte, 32)}}
	f.Add(byte(1), must(appendFrame(must(appendFrame(nil, replies(1, 10))), &wire.Message{Body: &wire.Message_Vote{Vote: vote}})))

	f.Fuzz(func(t *testing.T, route byte, stream []byte) {
		from, to := &node.Peer{ID: "e1", Kind: kinds[route/4%4], Key: credulous{}}, kinds[route%4]
		recent := new(recentReplies)
		reader := frameReader{from: bytes.NewReader(stream)}
		for frame, err := reader.next(); err == nil; frame, err = reader.next() {
			got, err := decode(frame, from, to, recent)
			if err != nil {
				return
			}
			before := proto.CloneOf(got.message)
			if clear(frame); !proto.Equal(got.message, before) {
				t.Fatalf("%v shares memory with its frame", before)
			}
			again, err := decode(must(appendFrame(nil, before))[headerBytes:], from, to, recent)
			if err != nil || !proto.Equal(again.message, before) {
				t.Fatalf("%v was admitted once, and then became %v: %v", before, again.message, err)
			}
		}
	})
}
