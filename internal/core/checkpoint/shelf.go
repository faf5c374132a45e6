package checkpoint

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/wal"
	"ledgerline/internal/core/wire"
)

const shelfDir = "checkpoints"

// A record on the shelf is its kind, the checkpoint's number, and its body.
const (
	kindChanges     = 'c'
	kindCertificate = 'C'
	shelfHeader     = 1 + 8
)

// shelf is the kept checkpoints on disk. Changes without a certificate were
// made in a seat, and count for nothing until one matches them.
type shelf struct {
	log     *wal.Log
	changes map[uint64]wal.Location
}

// openShelf also returns the certificates that it holds.
func openShelf(fs disk.FS) (*shelf, map[uint64]*wire.Certificate, error) {
	s := &shelf{changes: map[uint64]wal.Location{}}
	certificates := map[uint64]*wire.Certificate{}
	var err error
	s.log, err = wal.Open(fs, shelfDir, func(at wal.Location, r []byte) error {
		number, certificate, _, err := parseShelved(r)
		if certificate != nil {
			certificates[number] = certificate
		} else {
			s.changes[number] = at
		}
		return err
	})
	return s, certificates, err
}

// Read visits the certificates and changes kept in an executor's folder, in
// the order written. Each call has one or the other, valid during the call.
func Read(fs disk.FS, visit func(number uint64, certificate *wire.Certificate, changes record.Batch) error) error {
	return wal.Read(fs, shelfDir, func(_ wal.Location, r []byte) error {
		number, certificate, changes, err := parseShelved(r)
		if err != nil {
			return err
		}
		return visit(number, certificate, changes)
	})
}

func parseShelved(r []byte) (number uint64, certificate *wire.Certificate, changes record.Batch, err error) {
	if r[0] != kindChanges && r[0] != kindCertificate {
		// It has passed its checksum, so some program meant to write it.
		return 0, nil, nil, fmt.Errorf("%w: a record of kind %q among the checkpoints", node.ErrForeign, r[0])
	}
	if len(r) < shelfHeader {
		return 0, nil, nil, fmt.Errorf("%w: a short record among the checkpoints", node.ErrDamaged)
	}
	number = binary.BigEndian.Uint64(r[1:])
	if r[0] == kindChanges {
		return number, nil, r[shelfHeader:], nil
	}
	certificate = new(wire.Certificate)
	if proto.Unmarshal(r[shelfHeader:], certificate) != nil {
		return 0, nil, nil, fmt.Errorf("%w: an unreadable certificate for checkpoint %d", node.ErrDamaged, number)
	}
	return number, certificate, nil, nil
}

func (s *shelf) putChanges(number uint64, changes record.Batch) (err error) {
	s.changes[number], err = s.log.Append([]byte{kindChanges}, wire.Number(number), changes)
	return err
}

// putCertificate also syncs.
func (s *shelf) putCertificate(c *wire.Certificate) error {
	body, err := proto.Marshal(c)
	if err != nil {
		return err
	}
	if _, err := s.log.Append([]byte{kindCertificate}, wire.Number(c.Number), body); err != nil {
		return err
	}
	return s.sync()
}

func (s *shelf) sync() error { return s.log.Sync() }

// get returns a checkpoint's changes, or false if they are missing or damaged.
func (s *shelf) get(number uint64) (record.Batch, bool) {
	at, ok := s.changes[number]
	if !ok {
		return nil, false
	}
	r, err := s.log.Record(at)
	if err != nil {
		return nil, false
	}
	return r[shelfHeader:], true
}

func (s *shelf) forget(through uint64) error {
	maps.DeleteFunc(s.changes, func(number uint64, _ wal.Location) bool { return number <= through })
	keepFrom := uint64(math.MaxUint64)
	for _, at := range s.changes {
		keepFrom = min(keepFrom, at.Segment)
	}
	return s.log.Trim(keepFrom)
}
