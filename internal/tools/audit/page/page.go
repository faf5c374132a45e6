// Package page reads the pages of a cell's audit log (spec/SPEC.md §22).
package page

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"

	"ledgerline/meta"
)

// Page is the value of an audit page.
type Page string

// Event is one event of a page. Its numbers are the cell's own, and its strings share the page's memory.
type Event struct {
	Kind  meta.EventKind
	Op    meta.Op // 0 for the purge
	Code  meta.Code
	Flags meta.Flags
	// Number is the write's, and so the version of a file that it stamped.
	Number uint64
	Time   int64
	Caller string
	UID    uint32

	Detail uint64
	Term   int64
	Text   string

	Inode         uint64
	FormerVersion uint64
	Directory     uint64
	Path          string
	Image         Image // zero for the kinds that have none
}

// Image is what an event shows of an inode.
type Image struct {
	Type        meta.Type
	Mode        uint32
	UID, GID    uint32
	Size        uint64
	Mtime       int64 // 0 for a directory
	RetainMode  meta.RetainMode
	RetainUntil int64
	Digest      meta.Digest
	// Replaced says that the write changed the digest, from FormerDigest.
	Replaced     bool
	FormerDigest meta.Digest
}

// Head returns the log's head after this page.
func (p Page) Head() meta.Digest { return sha256.Sum256([]byte(p)) }

// FormerHead returns the log's head before this page.
func (p Page) FormerHead() (head meta.Digest) {
	copy(head[:], p)
	return head
}

// Time returns the wall time of all the page's events.
func (p Page) Time() int64 {
	r := reader{rest: string(p)}
	r.take(sha256.Size)
	return r.int()
}

// Events yields the events in order, each valid until the next. A malformed page ends with an error.
func (p Page) Events() iter.Seq2[*Event, error] {
	return func(yield func(*Event, error) bool) {
		r := reader{rest: string(p)}
		r.take(sha256.Size)
		now := r.int()
		for e := new(Event); ; {
			r.event(e, now)
			if r.failed {
				yield(nil, meta.ErrMalformed)
				return
			}
			if !yield(e, nil) || r.rest == "" {
				return
			}
		}
	}
}

type reader struct {
	rest   string
	failed bool
}

func (r *reader) event(e *Event, now int64) {
	*e = Event{
		Kind: meta.EventKind(r.byte()), Op: meta.Op(r.byte()), Code: meta.Code(r.byte()), Flags: meta.Flags(r.uint()),
		Number: r.uint(), Time: now, Caller: r.bytes(), UID: uint32(r.uint()),
		Detail: r.uint(), Term: r.int(), Text: r.bytes(),
		Inode: r.uint(), FormerVersion: r.uint(), Directory: r.uint(), Path: r.bytes(),
	}
	if e.Kind == meta.EventMovedFrom || e.Kind > meta.EventOpened {
		return
	}
	e.Image = Image{
		Type: meta.Type(r.byte()), Mode: uint32(r.uint()), UID: uint32(r.uint()), GID: uint32(r.uint()),
		Size: r.uint(), Mtime: now + r.int(), RetainMode: meta.RetainMode(r.byte()), RetainUntil: r.int(),
	}
	copy(e.Image.Digest[:], r.bytes())
	e.Image.Replaced = copy(e.Image.FormerDigest[:], r.bytes()) > 0
	if e.Image.Type == meta.TypeDirectory {
		e.Image.Mtime = 0
	}
}

func (r *reader) take(n uint64) string {
	if n > uint64(len(r.rest)) {
		*r = reader{failed: true}
		return ""
	}
	taken := r.rest[:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *reader) byte() byte {
	taken := r.take(1)
	if taken == "" {
		return 0
	}
	return taken[0]
}

func (r *reader) uint() uint64 {
	value, size := binary.Uvarint([]byte(r.rest[:min(len(r.rest), binary.MaxVarintLen64)]))
	if size <= 0 {
		*r = reader{failed: true}
		return 0
	}
	r.rest = r.rest[size:]
	return value
}

func (r *reader) int() int64 {
	value := r.uint()
	return int64(value>>1) ^ -int64(value&1)
}

func (r *reader) bytes() string { return r.take(r.uint()) }
