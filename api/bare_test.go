package api

import (
	"bytes"
	"errors"
	"io"
	"os"
	"testing"

	"ledgerline/meta"
)

// stutter gives a few bytes at a time, and times out between them.
type stutter struct {
	rest    []byte
	step    int
	stalled bool
}

func (s *stutter) Read(p []byte) (int, error) {
	if s.stalled = !s.stalled; s.stalled {
		return 0, os.ErrDeadlineExceeded
	} else if len(s.rest) == 0 {
		return 0, io.EOF
	}
	n := copy(p[:min(len(p), s.step)], s.rest)
	s.rest = s.rest[n:]
	return n, nil
}

// However a stream is cut up, its frames are exactly its bytes, none is above the
// limit, and the error tells the truth about what is left.
func FuzzBareReader(f *testing.F) {
	const limit = 300
	two := AppendBare(AppendBare(nil, KindCells, []byte("cell-0 a:1\n")), KindItems, nil)
	f.Add(two, uint8(0))
	f.Add(two[:len(two)-1], uint8(2))
	f.Add(two[:BareHeaderBytes], uint8(200))
	f.Add(AppendBare(two, KindCutOff, make([]byte, limit)), uint8(6))
	f.Add(AppendBare(two, 0xff, make([]byte, limit+1)), uint8(255))
	f.Fuzz(func(t *testing.T, stream []byte, step uint8) {
		frames := BareReader{From: &stutter{rest: stream, step: int(step) + 1}, MaxBodyBytes: limit}
		var read []byte
		var err error
		for err == nil || err == os.ErrDeadlineExceeded {
			var kind Kind
			var body []byte
			if kind, body, err = frames.Next(); len(body) > limit {
				t.Fatalf("a body of %d bytes", len(body))
			} else if err == nil {
				read = AppendBare(read, kind, body)
			}
		}
		rest, ok := bytes.CutPrefix(stream, read)
		if want := endOf(rest, limit); !ok || !errors.Is(err, want) {
			t.Fatalf("read %x and then %v; want %v", read, err, want)
		}
	})
}

// endOf returns the error for a stream that goes on so, or nil if a whole frame is next.
func endOf(rest []byte, limit int) error {
	if len(rest) == 0 {
		return io.EOF
	} else if len(rest) < BareHeaderBytes {
		return io.ErrUnexpectedEOF
	}
	switch size := int(rest[1])<<16 | int(rest[2])<<8 | int(rest[3]); {
	case size > limit:
		return meta.Invalid
	case size > len(rest)-BareHeaderBytes:
		return io.ErrUnexpectedEOF
	}
	return nil
}
