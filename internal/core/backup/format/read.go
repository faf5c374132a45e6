package format

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"

	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// Every error that is about a file's contents wraps one of these.
var (
	ErrDamaged = errors.New("not a sound backup")
	ErrForeign = errors.New("a backup for a later release")
)

type reader struct {
	from   io.Reader
	sum    hash.Hash
	offset int64
	// cell is the one being read, and lastKey its last key so far.
	cell    *Cell
	lastKey []byte
}

// Read gives visit each batch of records, which it may keep, once that has passed
// its checksum. A cell has one batch or more, all with the same pointer. Only the
// absence of an error says that the file was complete. The digest is its SHA-256.
func Read(from io.Reader, visit func(*Cell, record.Batch) error) (digest string, err error) {
	r := &reader{from: from, sum: sha256.New()}
	for err = r.heading(); err == nil; {
		kind, body, err := r.frame()
		switch {
		case err != nil:
		case kind == recordsFrame && r.cell != nil:
			if err = r.admit(body); err == nil {
				err = visit(r.cell, body)
			}
		case kind == cellFrame && (r.cell == nil || r.lastKey != nil):
			if r.cell, r.lastKey = new(Cell), nil; json.Unmarshal(body, r.cell) != nil {
				err = r.damaged("a cell's description is unreadable")
			} else if r.cell.Rules > meta.NewestRules {
				err = fmt.Errorf("%w: it has rules %d, and this program has up to %d", ErrForeign, r.cell.Rules, meta.NewestRules)
			}
		case kind == endFrame && r.lastKey != nil && len(body) == 0:
			return hex.EncodeToString(r.sum.Sum(nil)), r.end()
		default:
			err = r.damaged("a frame is out of place")
		}
		if err != nil {
			return "", err
		}
	}
	return "", err
}

func (r *reader) damaged(what string) error {
	return fmt.Errorf("%w: %s (at byte %d)", ErrDamaged, what, r.offset)
}

func (r *reader) take(size int) ([]byte, error) {
	data := make([]byte, size)
	n, err := io.ReadFull(r.from, data)
	r.sum.Write(data)
	if r.offset += int64(n); err == io.EOF || err == io.ErrUnexpectedEOF {
		err = r.damaged("it is cut short")
	}
	return data, err
}

func (r *reader) heading() error {
	heading, err := r.take(len(magic) + 4)
	if err != nil {
		return err
	}
	if !bytes.HasPrefix(heading, []byte(magic)) {
		return r.damaged("it does not begin as one does")
	}
	if version := binary.BigEndian.Uint32(heading[len(magic):]); version != Version {
		// Every version keeps the form of a frame, whose checksum covers the heading.
		if _, _, err := r.frame(); err != nil {
			return fmt.Errorf("%w; it claims version %d", err, version)
		}
		return fmt.Errorf("%w: it has version %d, and this program reads version %d", ErrForeign, version, Version)
	}
	return nil
}

func (r *reader) frame() (kind byte, body []byte, err error) {
	head, err := r.take(frameHeadBytes)
	if err != nil {
		return 0, nil, err
	}
	size := binary.BigEndian.Uint32(head[1:])
	if size > maxFrameBytes {
		return 0, nil, r.damaged("a frame is too long")
	}
	if body, err = r.take(int(size)); err != nil {
		return 0, nil, err
	}
	want := r.sum.Sum(nil)
	got, err := r.take(sha256.Size)
	if err == nil && !bytes.Equal(got, want) {
		err = r.damaged("a checksum does not match")
	}
	return head[0], body, err
}

// admit checks what a store takes for granted in a batch that it loads.
func (r *reader) admit(records record.Batch) error {
	if len(records) == 0 || records.Check() != nil {
		return r.damaged("records are malformed")
	}
	last := r.lastKey
	for c := range records.All() {
		if c.Deleted || bytes.Compare(c.Key, last) <= 0 {
			return r.damaged("a record is out of place")
		}
		last = c.Key
	}
	r.lastKey = bytes.Clone(last)
	return nil
}

func (r *reader) end() error {
	switch _, err := io.ReadFull(r.from, make([]byte, 1)); err {
	case io.EOF:
		return nil
	case nil:
		return r.damaged("something follows its end")
	default:
		return err
	}
}
