package link

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// A frame is a length, in four bytes big-endian, and a wire.Message that long.
// An empty one is a ping.
const headerBytes = 4

var ping = make([]byte, headerBytes)

// An executor's frames are hostile input, and decoding can turn two bytes into
// a struct. So only the messages that carry bulk may be large, and their parts
// are counted first.
const (
	maxSmallBytes = 1 << 20
	maxParts      = wire.MaxReplies + 2 // and their gateway and statement
)

var (
	bodies = new(wire.Message).ProtoReflect().Descriptor().Fields()
	bulky  = map[protowire.Number]bool{
		bodies.ByName("replies").Number():         true,
		bodies.ByName("checkpoint_part").Number(): true,
		bodies.ByName("range").Number():           true,
	}
)

func appendFrame(dst []byte, m *wire.Message) ([]byte, error) {
	start := len(dst)
	dst, err := proto.MarshalOptions{}.MarshalAppend(append(dst, ping...), m)
	if err != nil {
		return nil, err
	}
	size := len(dst) - start - headerBytes
	if size > wire.MaxMessageBytes {
		return nil, fmt.Errorf("a %T of %d bytes is too large to send", m.Body, size)
	}
	binary.BigEndian.PutUint32(dst[start:], uint32(size))
	return dst, nil
}

// frameReader reuses one buffer for all but the largest frames.
type frameReader struct {
	from   io.Reader
	header [headerBytes]byte
	buffer []byte
}

const maxKeptBytes = 4 << 20

// next skips pings. Its result is valid until the next call.
func (r *frameReader) next() ([]byte, error) {
	var size uint32
	for size == 0 {
		if _, err := io.ReadFull(r.from, r.header[:]); err != nil {
			return nil, err
		}
		size = binary.BigEndian.Uint32(r.header[:])
	}
	if size > wire.MaxMessageBytes {
		return nil, fmt.Errorf("a frame of %d bytes is too large", size)
	}
	frame := r.buffer
	if int(size) > len(frame) {
		if frame = make([]byte, size); size <= maxKeptBytes {
			r.buffer = frame
		}
	}
	_, err := io.ReadFull(r.from, frame[:size])
	return frame[:size], err
}

var unmarshaling = proto.UnmarshalOptions{DiscardUnknown: true}

// decode returns a message that has passed node.Admit and shares no memory with the frame.
func decode(frame []byte, from *node.Peer, to node.Kind, recent *recentReplies) (_ queued, err error) {
	var parts int
	if from.Kind == node.Executor {
		if parts, err = screen(frame); err != nil {
			return queued{}, err
		}
	}
	var m *wire.Message
	if from.Kind == node.Executor && to == node.Gateway {
		m = recent.decode(frame)
	}
	if m == nil {
		m = new(wire.Message)
		err = unmarshaling.Unmarshal(frame, m)
	}
	if err != nil {
		return queued{}, err
	}
	return queued{m, int64(len(frame) + (1+parts)*structBytes)}, node.Admit(from, to, m)
}

// screen bounds what decoding an executor's frame will allocate.
func screen(frame []byte) (parts int, err error) {
	kind, encoding, tagBytes := protowire.ConsumeTag(frame)
	if tagBytes < 0 || encoding != protowire.BytesType {
		return 0, errors.New("a frame without a body")
	}
	body, bodyBytes := protowire.ConsumeBytes(frame[tagBytes:])
	if tagBytes+bodyBytes != len(frame) {
		return 0, errors.New("a frame that is not exactly one body")
	}
	if len(frame) > maxSmallBytes && !bulky[kind] {
		return 0, fmt.Errorf("%d bytes are too many for a message of kind %d", len(frame), kind)
	}
	for ; len(body) > 0; parts++ {
		_, _, n := protowire.ConsumeField(body)
		if n < 0 {
			return 0, protowire.ParseError(n)
		}
		if parts == maxParts {
			return 0, fmt.Errorf("a message of more than %d parts", maxParts)
		}
		body = body[n:]
	}
	return parts, nil
}
