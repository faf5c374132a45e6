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

const logDir = "checkpoints"

// A record in the checkpoint log is its kind, the checkpoint's number, and its body.
const (
	kindChanges     = 'c'
	kindCertificate = 'C'
	logHeader       = 1 + 8
)

// checkpointLog is the kept checkpoints on disk. Changes without a certificate were
// made in a seat, and count for nothing until one matches them.
type checkpointLog struct {
	log     *wal.Log
	changes map[uint64]wal.Location
}

// openCheckpointLog also returns the certificates that it holds.
func openCheckpointLog(fs disk.FS) (*checkpointLog, map[uint64]*wire.Certificate, error) {
	s := &checkpointLog{changes: map[uint64]wal.Location{}}
	certificates := map[uint64]*wire.Certificate{}
	var err error
	s.log, err = wal.Open(fs, logDir, func(at wal.Location, r []byte) error {
		number, certificate, _, err := parseLogged(r)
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
	return wal.Read(fs, logDir, func(_ wal.Location, r []byte) error {
		number, certificate, changes, err := parseLogged(r)
		if err != nil {
			return err
		}
		return visit(number, certificate, changes)
	})
}

func parseLogged(r []byte) (number uint64, certificate *wire.Certificate, changes record.Batch, err error) {
	if r[0] != kindChanges && r[0] != kindCertificate {
		// It has passed its checksum, so some program meant to write it.
		return 0, nil, nil, fmt.Errorf("%w: a record of kind %q among the checkpoints", node.ErrForeign, r[0])
	}
	if len(r) < logHeader {
		return 0, nil, nil, fmt.Errorf("%w: a short record among the checkpoints", node.ErrDamaged)
	}
	number = binary.BigEndian.Uint64(r[1:])
	if r[0] == kindChanges {
		return number, nil, r[logHeader:], nil
	}
	certificate = new(wire.Certificate)
	if proto.Unmarshal(r[logHeader:], certificate) != nil {
		return 0, nil, nil, fmt.Errorf("%w: an unreadable certificate for checkpoint %d", node.ErrDamaged, number)
	}
	return number, certificate, nil, nil
}

func (s *checkpointLog) putChanges(number uint64, changes record.Batch) (err error) {
	s.changes[number], err = s.log.Append([]byte{kindChanges}, wire.Number(number), changes)
	return err
}

func (s *checkpointLog) putCertificate(c *wire.Certificate) error {
	body, err := proto.Marshal(c)
	if err != nil {
		return err
	}
	_, err = s.log.Append([]byte{kindCertificate}, wire.Number(c.Number), body)
	return err
}

func (s *checkpointLog) sync() error { return s.log.Sync() }

// get returns a checkpoint's changes, or false if they are missing or damaged.
func (s *checkpointLog) get(number uint64) (record.Batch, bool) {
	at, ok := s.changes[number]
	if !ok {
		return nil, false
	}
	r, err := s.log.Record(at)
	if err != nil {
		return nil, false
	}
	return r[logHeader:], true
}

func (s *checkpointLog) forget(through uint64) error {
	maps.DeleteFunc(s.changes, func(number uint64, _ wal.Location) bool { return number <= through })
	keepFrom := uint64(math.MaxUint64)
	for _, at := range s.changes {
		keepFrom = min(keepFrom, at.Segment)
	}
	return s.log.Trim(keepFrom)
}
