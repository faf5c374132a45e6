package api

import (
	"bytes"
	"testing"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// The codec must agree with protobuf on every input, and write what protobuf writes.
func FuzzCodec(f *testing.F) {
	for _, frame := range []*Frame{{}, {Items: []byte("ab"), CutOff: true}, {Items: make([]byte, largeFrameBytes+1)}} {
		encoded, _ := proto.Marshal(frame)
		f.Add(encoded)
		f.Add(append(encoded, itemsTag, 0))
	}
	f.Add([]byte{itemsTag, 9, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		got, want := &Frame{Items: []byte("stale"), CutOff: true}, new(Frame)
		gotErr, wantErr := Codec.Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, got), proto.Unmarshal(data, want)
		if (gotErr == nil) != (wantErr == nil) || wantErr == nil && !proto.Equal(got, want) {
			t.Fatalf("got %v (%v), want %v (%v)", got, gotErr, want, wantErr)
		}
		written, err := Codec.Marshal(want)
		defer written.Free()
		if encoded, _ := proto.Marshal(want); err != nil || !bytes.Equal(written.Materialize(), encoded) {
			t.Fatalf("%v was written differently (%v)", want, err)
		}
	})
}
