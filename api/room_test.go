package api_test

import (
	"bytes"
	"os"
	"testing"

	"ledgerline/api"
)

// halting gives some bytes at a time, and times out between them.
type halting struct {
	rest   []byte
	each   int
	halted bool
}

func (h *halting) Read(p []byte) (int, error) {
	h.halted = !h.halted
	if h.halted {
		return 0, os.ErrDeadlineExceeded
	}
	n := copy(p, h.rest[:min(h.each, len(h.rest))])
	h.rest = h.rest[n:]
	return n, nil
}

func TestAReaderKeepsNothingOfTheRoomThatItWasLent(t *testing.T) {
	bodies := [][]byte{[]byte("short"), {}, bytes.Repeat([]byte("long"), 9), []byte("and another")}
	var stream []byte
	for _, body := range bodies {
		stream = api.AppendBare(stream, api.KindItems, body)
	}
	for each := 1; each < len(stream); each++ {
		reader := api.BareReader{From: &halting{rest: stream, each: each}, MaxBodyBytes: 100}
		room := make([]byte, 16)
		for _, want := range bodies {
			_, got, err := reader.NextIn(room)
			for err == os.ErrDeadlineExceeded {
				clear(room)
				_, got, err = reader.NextIn(room)
			}
			if err != nil || !bytes.Equal(got, want) {
				t.Fatalf("%d bytes at a time: got %q (%v), want %q", each, got, err, want)
			}
		}
	}
}
