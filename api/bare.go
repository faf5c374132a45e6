package api

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"ledgerline/meta"
)

// BareProtocol is the name, in TLS's ALPN, of a pipeline without gRPC. It has
// the same port, certificates, items and limits as Metadata.Pipeline, at a
// fraction of the memory and time for each connection. Its numbers are the cell's own,
// so a client of several cells must translate them (meta.Reply.Globalize).
//
// The connection is the one stream. Each frame is a header and a body: the
// header is a byte for the Kind and three for the body's length, big-endian. A
// client sends only KindItems. If it closes its side, it still gets its replies.
//
// The client must offer a Receipt after this name, or its only frame is of KindFailure.
// A gateway's own OVERLOADED goes on with its cause and a wait (meta.Refusal).
const BareProtocol = "ledgerline/2"

// SpareMark is offered after the protocols by a client that can do without the connection. It is never chosen.
// A gateway that is short of connections refuses such a hello, before it has cost any cryptography.
const SpareMark = "ledgerline/spare"

// OpensMark is offered in the same way by a client that knows meta.WithheldLocator. While a cell records opens,
// its gateways refuse a user's client that lacks it, as those of 0.7.0 and earlier do.
const OpensMark = "ledgerline/opens"

// BareHeaderBytes is the length of a bare frame's header.
const BareHeaderBytes = 4

// MaxReplyFrameBytes allows for the reply, with its tag and length, that passes MaxFrameBytes.
const MaxReplyFrameBytes = MaxFrameBytes + meta.MaxReplyBytes + 2*binary.MaxVarintLen64

// Kind says what the body of a bare frame is.
type Kind uint8

// The kinds of bare frame.
const (
	// KindItems holds requests or replies. A gateway answers an empty one, which is a ping.
	KindItems Kind = iota
	// KindCutOff is KindItems from a gateway that sets Frame.CutOff.
	KindCutOff
	// KindCells comes first, and again whenever a gateway is moved, added or removed. It holds the values of CellsHeader, each ended by a newline.
	KindCells
	// KindProbe asks a client that has been silent to send something, or be hung up on.
	KindProbe
	// KindFailure comes last, and says in words what was wrong with the client's hello or frame.
	KindFailure
	// KindCrowded asks the client to close the connection if it can do without it, now or later.
	KindCrowded
	// KindReceipt goes only to a client that has shown a Receipt, and holds a later one.
	// It is empty if the cell lacks the round that was shown. The gateway then refuses that client's requests.
	KindReceipt
	// KindFarewell comes last from a gateway that is ending. No request that it has left unanswered has any effect.
	KindFarewell
)

// SealBare fills in the header for which a frame has left room before its body.
func SealBare(frame []byte, kind Kind) []byte {
	binary.BigEndian.PutUint32(frame, uint32(kind)<<24|uint32(len(frame)-BareHeaderBytes))
	return frame
}

// AppendBare appends a bare frame.
func AppendBare(dst []byte, kind Kind, body []byte) []byte {
	start := len(dst)
	dst = append(append(dst, make([]byte, BareHeaderBytes)...), body...)
	SealBare(dst[start:], kind)
	return dst
}

// BareReader reads bare frames. It holds no buffer between them, and keeps its
// place when a read fails, so that one that timed out can be tried again.
type BareReader struct {
	From         io.Reader
	MaxBodyBytes int

	header [BareHeaderBytes]byte
	body   []byte
	read   int // of the header and the body together
}

// Next returns a frame, whose body is the caller's to keep. The error is io.EOF
// only between frames, and wraps meta.Invalid if the frame is too large.
func (r *BareReader) Next() (kind Kind, body []byte, err error) { return r.NextIn(nil) }

// NextIn is Next, but the body may lie in room, which the reader does not keep.
func (r *BareReader) NextIn(room []byte) (kind Kind, body []byte, err error) {
	if err := r.fill(r.header[:], 0); err != nil {
		return 0, nil, err
	}
	size := int(binary.BigEndian.Uint32(r.header[:]) & (1<<24 - 1))
	if size > r.MaxBodyBytes {
		return 0, nil, fmt.Errorf("%w: a frame holds at most %d bytes", meta.Invalid, r.MaxBodyBytes)
	}
	borrowed := r.body == nil && size < len(room)
	if borrowed {
		r.body = room[:size]
	} else if r.body == nil {
		r.body = make([]byte, size)
	}
	if err := r.fill(r.body, BareHeaderBytes); err != nil {
		if borrowed {
			r.body = slices.Clone(r.body)
		}
		return 0, nil, err
	}
	body, r.body, r.read = r.body, nil, 0
	return Kind(r.header[0]), body, nil
}

// fill reads what is missing of the part of the frame that begins at offset.
func (r *BareReader) fill(part []byte, offset int) error {
	for r.read < offset+len(part) {
		n, err := r.From.Read(part[r.read-offset:])
		r.read += n
		switch {
		case err == nil, r.read == offset+len(part):
		case err == io.EOF && r.read > 0:
			return io.ErrUnexpectedEOF
		default:
			return err
		}
	}
	return nil
}
