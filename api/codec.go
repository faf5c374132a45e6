package api

import (
	"sync"

	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// Codec writes the same bytes as gRPC's protobuf codec, and handles frames more
// cheaply: that one clears a megabyte for each message above 32 KiB, and copies
// a received frame twice.
var Codec encoding.CodecV2 = codec{encoding.GetCodecV2(grpcproto.Name)}

// itemsTag leads Frame.items on the wire: field 1, of bytes.
const itemsTag = 1<<3 | byte(protowire.BytesType)

type codec struct{ encoding.CodecV2 }

func (c codec) Marshal(message any) (mem.BufferSlice, error) {
	frame, ok := message.(*Frame)
	if !ok || len(frame.Items) <= largeFrameBytes {
		return c.CodecV2.Marshal(message)
	}
	buffer := largeFrames.Get(0)
	encoded, err := proto.MarshalOptions{}.MarshalAppend(*buffer, frame)
	*buffer = encoded
	return mem.BufferSlice{mem.NewBuffer(buffer, largeFrames)}, err
}

// Unmarshal gives a frame items that nothing else refers to.
func (c codec) Unmarshal(data mem.BufferSlice, message any) error {
	frame, ok := message.(*Frame)
	if !ok {
		return c.CodecV2.Unmarshal(data, message)
	}
	rest := data.Materialize()
	var items []byte
	if len(rest) > 0 && rest[0] == itemsTag {
		if first, n := protowire.ConsumeBytes(rest[1:]); n > 0 {
			items, rest = first, rest[1+n:]
		}
	}
	frame.Reset()
	frame.Items = items
	return proto.UnmarshalOptions{Merge: true}.Unmarshal(rest, frame)
}

// largeFrameBytes is the most that fits gRPC's own 32 KiB buffers, with the envelope.
const largeFrameBytes = 32<<10 - 16

// bufferPool is a mem.BufferPool that does not clear its buffers.
type bufferPool struct{ pool sync.Pool }

var largeFrames = &bufferPool{sync.Pool{New: func() any { return new([]byte) }}}

func (p *bufferPool) Get(length int) *[]byte {
	buffer := p.pool.Get().(*[]byte)
	*buffer = append((*buffer)[:0], make([]byte, length)...)
	return buffer
}

func (p *bufferPool) Put(buffer *[]byte) { p.pool.Put(buffer) }
