package checkpoint

import (
	"crypto/sha256"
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
	// unclaimed are the certificates that have been read, but for those that claimThrough has returned.
	unclaimed map[uint64]*wire.Certificate
	// lowestRead is the number of the oldest of all that have been read.
	lowestRead uint64
}

const (
	// recentSegments are read at the start. A log that keeps nothing for an absent peer seldom has more.
	recentSegments = 8
	// disorder is by how many checkpoints a seat may write changes ahead of the certificates, with room to spare.
	disorder = 128
)

// openCheckpointLog reads the end of the log, back to its newest certificate at least.
func openCheckpointLog(fs disk.FS) (s *checkpointLog, err error) {
	s = &checkpointLog{changes: map[uint64]wal.Location{}, unclaimed: map[uint64]*wire.Certificate{}, lowestRead: math.MaxUint64}
	err = s.index(func(visit func(wal.Location, []byte) error) (err error) {
		s.log, err = wal.OpenRecent(disk.Paced{FS: fs}, logDir, recentSegments, visit)
		return err
	})
	for err == nil && len(s.unclaimed) == 0 && s.log.Unread() > 0 {
		err = s.readOlder()
	}
	return s, err
}

// index notes records that are older than all that it knows. Of two for one checkpoint, the later counts.
func (s *checkpointLog) index(read func(visit func(wal.Location, []byte) error) error) error {
	changes, certificates := map[uint64]wal.Location{}, map[uint64]*wire.Certificate{}
	err := read(func(at wal.Location, r []byte) error {
		number, certificate, _, err := parseLogged(r)
		_, known := s.changes[number]
		switch {
		case certificate != nil && s.unclaimed[number] == nil:
			certificates[number] = certificate
			s.lowestRead = min(s.lowestRead, number)
		case certificate == nil && !known:
			changes[number] = at
		}
		return err
	})
	maps.Copy(s.changes, changes)
	maps.Copy(s.unclaimed, certificates)
	return err
}

func (s *checkpointLog) readOlder() error { return s.index(s.log.ReadOlder) }

// isReadBackTo reports whether the unread segments are too old to hold anything of a checkpoint.
func (s *checkpointLog) isReadBackTo(number uint64) bool {
	return s.log.Unread() == 0 || s.lowestRead < number-min(number, disorder)
}

// keptCheckpoint is one whose changes are checked against its certificate only when they are served.
type keptCheckpoint struct {
	*wire.Certificate
	held *held
}

// claimThrough returns the unbroken run of checkpoints that have been read, from the given one back.
func (s *checkpointLog) claimThrough(number uint64) (run []keptCheckpoint) {
	for ; number > 0; number-- {
		at, ok := s.changes[number]
		c := s.unclaimed[number]
		if !ok || len(c.GetDigest()) != sha256.Size {
			break
		}
		delete(s.unclaimed, number)
		run = append(run, keptCheckpoint{c, &held{digest: wire.Digest(c.Digest), size: at.Size() - logHeader, inLog: true}})
	}
	return run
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

// Bounds on what LastCertificates takes from a liar's folder.
const (
	maxSalvagedBytes    = 8 << 30
	maxCertificateBytes = 64 << 10
)

// LastCertificates returns the last few that an executor's folder holds, of those that can be read. It reads only the end of
// the log. The error says why some of that could not be read.
func LastCertificates(fs disk.FS, count int) (last []*wire.Certificate, err error) {
	var ofSegment []*wire.Certificate
	take := func() {
		last, ofSegment = append(ofSegment[max(len(ofSegment)+len(last)-count, 0):], last...), nil
	}
	err = wal.Salvage(fs, logDir, maxSalvagedBytes, func(r []byte) {
		if len(r) == 0 || len(r) > maxCertificateBytes {
			return
		}
		_, c, _, _ := parseLogged(r) // what is no certificate proves nothing
		if c != nil {
			ofSegment = append(ofSegment[max(len(ofSegment)+1-count, 0):], c)
		}
	}, func() bool {
		take()
		return len(last) < count
	})
	take()
	return last, err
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
	clear(s.unclaimed)
	keepFrom := uint64(math.MaxUint64)
	for _, at := range s.changes {
		keepFrom = min(keepFrom, at.Segment)
	}
	return s.log.Trim(keepFrom)
}
