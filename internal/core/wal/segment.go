package wal

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"path"
	"slices"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
)

// Format is the version of a segment and of the records in it, whichever log it is part
// of. Every format keeps the header as it is, so that a later one is never taken for a
// torn file, and overwritten.
const Format = 4

// The earlier formats are only read.
const (
	maskedFormat = 3 // does not compress its records
	plainFormat  = 2 // does not mask them either
	crcFormat    = 1 // checks them with a salted CRC
)

// A segment is a header and then records, each framed by its length and checksum.
const (
	magic       = "LLWAL"
	headerBytes = int64(len(magic) + 1 + 3*8 + 4)
	frameBytes  = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type header struct {
	number uint64 // from 1; 0 in a file without a valid header
	salt   uint64
	// previousSize tells a damaged segment from one that simply ends.
	previousSize int64
	// mac checks the records. It is nil in crcFormat.
	mac cipher.AEAD
	// mask hides them. It is nil in the earlier formats.
	mask cipher.Block
	// isPacked is set in Format alone.
	isPacked bool
}

// keyed returns the header of a segment in plainFormat.
func (h header) keyed() header {
	key := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, h.salt), h.number))
	// Neither can fail with a key of this size.
	block, _ := aes.NewCipher(key[:])
	h.mac, _ = cipher.NewGCM(block)
	return h
}

// inFormat turns a header of crcFormat into one of any.
func (h header) inFormat(format byte) header {
	if format >= plainFormat {
		h = h.keyed()
	}
	if format >= maskedFormat {
		h = h.masked()
	}
	h.isPacked = format == Format
	return h
}

func (h header) format() byte {
	switch {
	case h.mac == nil:
		return crcFormat
	case h.mask == nil:
		return plainFormat
	case !h.isPacked:
		return maskedFormat
	}
	return Format
}

type segment struct {
	header
	name string
	file disk.File
	size int64
	// filled is the size of the file, once it has been scanned or begun.
	filled int64
	// empty says that the file was found too short to hold any record.
	empty bool
	// held says that the file has the blocks for a whole segment.
	held bool
}

func (h header) append(dst []byte) []byte {
	start := len(dst)
	dst = append(append(dst, magic...), h.format())
	dst = binary.BigEndian.AppendUint64(dst, h.number)
	dst = binary.BigEndian.AppendUint64(dst, h.salt)
	dst = binary.BigEndian.AppendUint64(dst, uint64(h.previousSize))
	return binary.BigEndian.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli))
}

func (s *segment) readHeader() error {
	size, err := s.file.Size()
	s.empty = size < headerBytes
	if err != nil || s.empty {
		return err
	}
	b := make([]byte, headerBytes)
	if _, err := s.file.ReadAt(b, 0); err != nil {
		return err
	}
	body, sum := b[:headerBytes-4], binary.BigEndian.Uint32(b[headerBytes-4:])
	if string(body[:len(magic)]) != magic || crc32.Checksum(body, castagnoli) != sum {
		return nil
	}
	found := body[len(magic)]
	if found < crcFormat || found > Format {
		return fmt.Errorf("%w: %s has format version %d, but this program reads version %d", node.ErrForeign, s.name, found, Format)
	}
	fields := body[len(magic)+1:]
	s.number, s.salt = binary.BigEndian.Uint64(fields), binary.BigEndian.Uint64(fields[8:])
	s.previousSize = int64(binary.BigEndian.Uint64(fields[16:]))
	s.header = s.inFormat(found)
	return nil
}

// checksum binds a record to its place, in this use of the file. A CRC would not do,
// whatever its salt: anybody can choose two records with the same one, and a torn write mixes a
// new record with old bytes. The tag is hashed because a part of it alone is weak for long records.
func (h header) checksum(offset int64, record []byte) uint32 {
	if h.mac == nil {
		return h.crc(offset, record)
	}
	var nonce [12]byte
	binary.BigEndian.PutUint64(nonce[:], uint64(offset))
	sum := sha256.Sum256(h.mac.Seal(nil, nonce[:], nil, record))
	return binary.BigEndian.Uint32(sum[:])
}

func (h header) crc(offset int64, record []byte) uint32 {
	place := (h.salt*0x9e3779b97f4a7c15+h.number)*0x9e3779b97f4a7c15 + uint64(offset)
	return crc32.Update(uint32(place>>32)^uint32(place), castagnoli, record)
}

// unframe returns a record as it is stored.
func (h header) unframe(offset int64, framed []byte) (stored []byte, ok bool) {
	if len(framed) < frameBytes {
		return nil, false
	}
	size := int64(binary.BigEndian.Uint32(framed))
	if size == 0 || size > int64(len(framed)-frameBytes) {
		return nil, false
	}
	stored = framed[frameBytes : frameBytes+size]
	return stored, h.checksum(offset, stored) == binary.BigEndian.Uint32(framed[4:])
}

// decode returns what was appended.
func (h header) decode(offset int64, stored []byte) ([]byte, error) {
	if h.mask == nil {
		return stored, nil
	}
	record := slices.Clone(stored) // the file's own bytes may be written again
	h.applyMask(offset, record)
	if h.isPacked {
		return unpack(record)
	}
	return record, nil
}

// scan visits the valid records that begin before limit, and sets the segment's size.
// It returns the segment's bytes up to there. Visit may be nil.
func (s *segment) scan(limit int64, visit func(Location, []byte) error) ([]byte, error) {
	size, err := s.file.Size()
	if err != nil {
		return nil, err
	}
	s.filled = size
	data := make([]byte, max(size, headerBytes))
	if _, err := s.file.ReadAt(data, 0); err != nil {
		return nil, err
	}
	// Pages that were never written may leave the cache at any time, the header's among them.
	if !bytes.HasPrefix(data, s.header.append(nil)) {
		return nil, s.changed()
	}
	for s.size = headerBytes; s.size < limit; {
		stored, ok := s.unframe(s.size, data[s.size:])
		if !ok {
			break
		}
		if err := s.show(stored, visit); err != nil {
			return nil, err
		}
		s.size += int64(frameBytes + len(stored))
	}
	return data[:s.size], nil
}

// show visits the record that a scan has come to.
func (s *segment) show(stored []byte, visit func(Location, []byte) error) error {
	if visit == nil {
		return nil
	}
	record, err := s.decode(s.size, stored)
	if err != nil {
		return fmt.Errorf("%s: %w", s.name, err)
	}
	return visit(Location{Segment: s.number, offset: s.size, size: len(stored), length: len(record)}, record)
}

func (s *segment) changed() error { return fmt.Errorf("%s changed while it was read", s.name) }

// load finds the longest unbroken run of segments that ends with the newest,
// and visits the records of the last few, up to most. All other files become spares. It returns the bytes of the newest.
func (l *Log) load(most int, visit func(Location, []byte) error) (tail []byte, err error) {
	if err := l.openFiles(); err != nil {
		return nil, err
	}
	for limit := int64(1 << 62); len(l.spares) > 0; {
		s := l.spares[len(l.spares)-1]
		newest := len(l.segments) == 0
		if s.number == 0 || !newest && s.number+1 != l.segments[0].number {
			break
		}
		if len(l.segments) >= most {
			l.unread++
		} else if _, err := s.scan(limit, nil); err != nil {
			return nil, err
		} else if !newest && s.size != limit {
			break
		}
		l.spares, l.segments = l.spares[:len(l.spares)-1], slices.Insert(l.segments, 0, s)
		limit = s.previousSize
	}
	for _, s := range l.segments[l.unread:] {
		if tail, err = s.scan(s.size, visit); err != nil {
			return nil, err
		}
	}
	return tail, nil
}

func (l *Log) openFiles() error {
	names, err := l.fs.List(l.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		s := &segment{name: path.Join(l.dir, name)}
		if s.file, err = l.fs.Open(s.name); err != nil {
			return err
		}
		l.spares = append(l.spares, s)
		if err := s.readHeader(); err != nil {
			return err
		}
	}
	slices.SortStableFunc(l.spares, func(a, b *segment) int { return cmp.Compare(a.number, b.number) })
	return nil
}
