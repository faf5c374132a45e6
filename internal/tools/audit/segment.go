package audit

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"ledgerline/internal/tools/audit/page"
	"ledgerline/meta"
)

const (
	segmentFormat = 1
	// segmentBytes is where a segment ends, before compression. That is a second of the rated load, and takes a search 40 ms.
	segmentBytes = 16 << 20
)

// segment is a run of pages. Its file is compressed with Zstandard, and holds the header as a line
// of JSON, and then each page after its length as a varint.
type segment struct {
	header
	pages []page.Page
}

// header says where a segment belongs. Its file has it as an xattr too, so the chain can go on after contents are lost.
type header struct {
	Format int    `json:"format"`
	Chain  string `json:"chain"`
	Number uint64 `json:"number"`
	// Previous is the digest of the file before it.
	Previous digest `json:"previous"`

	// It has the pages from First up to Next, which were read under a Leap. Head is the log's after them.
	First uint64 `json:"first,omitempty"`
	Next  uint64 `json:"next,omitempty"`
	Leap  uint64 `json:"leap,omitempty"`
	Head  digest `json:"head,omitzero"`
	// Break says why its first page may not follow on from the segment before, and Noticed when that was found.
	Break   breakKind `json:"break,omitempty"`
	Noticed int64     `json:"noticed,omitempty"`
	// Mode is the log's after these pages, and Resumed the number of the latest segment in which it began, or went on after a gap.
	Mode    meta.AuditMode `json:"mode,omitempty"`
	Resumed uint64         `json:"resumed,omitempty"`
	// ResumedBy is the number of the write that started it there, or 0 after a break.
	ResumedBy uint64 `json:"resumed_by,omitempty"`

	// An inventory runs from the segment Began to the one that IsLast. For is each cell's Resumed when it began.
	Began  uint64            `json:"began,omitempty"`
	IsLast bool              `json:"last,omitempty"`
	For    map[string]uint64 `json:"for,omitempty"`
}

type breakKind string

const (
	// The cell has leapt, but its log goes on from the last page that was archived.
	recovered breakKind = "recovered"
	// It lacks pages that were archived. The segment begins with its oldest, which may repeat some.
	forked breakKind = "forked"
	// It has deleted pages that the archive lacks.
	missing breakKind = "missing"
)

var breakTexts = map[breakKind]string{
	recovered: "the cell was recovered or restored, so its last events before this may be missing",
	forked:    "the cell was rolled back, so the last events before this were undone, and others may be missing",
	missing:   "events are missing: the cell has deleted them, and the archive lacks them",
}

type digest meta.Digest

func (d digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

func (d *digest) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	copy(d[:], decoded)
	return err
}

var errMalformed = errors.New("it is not a segment of the audit log")

// Neither fails with these options.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(4*segmentBytes))
		return d
	})
)

func (h *header) encode() []byte {
	line, _ := json.Marshal(h) // it has no value that JSON lacks
	return line
}

func decodeHeader(line []byte) (h header, err error) {
	err = json.Unmarshal(line, &h)
	switch {
	case err != nil:
		return h, fmt.Errorf("%w: %v", errMalformed, err)
	case h.Format != segmentFormat:
		return h, fmt.Errorf("%w that this release can read: its format is %d", errMalformed, h.Format)
	}
	return h, nil
}

func (s *segment) encode() []byte {
	size := 0
	for _, p := range s.pages {
		size += binary.MaxVarintLen32 + len(p)
	}
	line := append(s.header.encode(), '\n')
	plain := append(make([]byte, 0, len(line)+size), line...)
	for _, p := range s.pages {
		plain = append(binary.AppendUvarint(plain, uint64(len(p))), p...)
	}
	return compressor().EncodeAll(plain, nil)
}

func decodeSegment(file []byte) (s *segment, err error) {
	plain, err := decompressor().DecodeAll(file, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %v", errMalformed, err)
	}
	line, body, _ := bytes.Cut(plain, []byte{'\n'})
	s = new(segment)
	s.header, err = decodeHeader(line)
	if err != nil {
		return nil, err
	}
	for len(body) > 0 {
		length, size := binary.Uvarint(body)
		if size <= 0 || length > uint64(len(body)-size) {
			return nil, errMalformed
		}
		end := size + int(length)
		s.pages = append(s.pages, page.Page(body[size:end]))
		body = body[end:]
	}
	return s, nil
}

// eachEvent visits the events in order, each with its page. They are valid during the call.
func (s *segment) eachEvent(visit func(page.Page, *page.Event)) error {
	for _, p := range s.pages {
		for e, err := range p.Events() {
			if err != nil {
				return errMalformed
			}
			visit(p, e)
		}
	}
	return nil
}
