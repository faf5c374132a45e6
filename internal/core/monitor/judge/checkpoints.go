package judge

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// cutTicks is the time between checkpoints.
	cutTicks = node.Second / 4
	// maxUncertified stops the cutting of checkpoints that nobody certifies.
	maxUncertified = 4
)

func (j *Judge) cutDue() bool {
	return j.now-j.cutAt >= cutTicks && j.state.LastCut()-j.state.Certified < maxUncertified
}

// Statement counts an executor's digest of a checkpoint or of an audit.
func (j *Judge) Statement(from *node.Peer, s *wire.Statement) {
	switch s.Kind {
	case wire.Statement_CHECKPOINT:
		j.attest(from, s)
	case wire.Statement_AUDIT:
		j.audited(from, s)
	}
}

func (j *Judge) attest(from *node.Peer, s *wire.Statement) {
	seat := j.SeatOf(from)
	if seat < 0 || j.state.Checkpoint(s.Number) == nil || len(s.Digests) != 2*sha256.Size || len(s.Subject) != len(wire.Number(0)) {
		return
	}
	j.tenures[seat].attested = max(j.tenures[seat].attested, s.Number)
	if s.Number <= j.state.Certified {
		j.checkAgainstCertificate(s)
	} else if seat != wire.Understudy {
		if j.attested[s.Number] == nil {
			j.attested[s.Number] = new(poll)
		}
		j.attested[s.Number].add(from.Variant, s)
		j.condemnDissent(j.attested[s.Number], "digest")
	}
}

func (j *Judge) checkAgainstCertificate(s *wire.Statement) {
	certificate := j.state.Checkpoint(s.Number)
	if certificate == nil || s.Number > j.state.Certified || bytes.Equal(s.Digests, slices.Concat(certificate.Chain, certificate.Digest)) {
		return
	}
	evidence := []*wire.Statement{s}
	if p := j.attested[s.Number]; p != nil {
		if first, second, found := p.majority(); found {
			evidence = append(evidence, first.Statement, second.Statement)
		}
	}
	j.condemn(s.Executor, s.Incarnation, wire.Ejection_WRONG,
		fmt.Sprintf("its digest of checkpoint %d contradicts the certificate", s.Number), evidence...)
}

// certificate returns the next checkpoint's, if two variants have attested it alike.
func (j *Judge) certificate() *wire.Certificate {
	p := j.attested[j.state.Certified+1]
	if p == nil {
		return nil
	}
	agreed, _, found := p.majority()
	if !found {
		return nil
	}
	maps.DeleteFunc(j.attested, func(number uint64, _ *poll) bool { return number+minKept < j.state.Certified })
	certificate := proto.CloneOf(j.state.Checkpoint(agreed.Number))
	certificate.Chain, certificate.Digest = agreed.Digests[:sha256.Size], agreed.Digests[sha256.Size:]
	certificate.Size = binary.BigEndian.Uint64(agreed.Subject)
	return certificate
}
