package judge

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/node"
	"ledgerline/internal/wire"
)

const (
	// maxUncertified stops the cutting of checkpoints that nobody certifies.
	maxUncertified = 4
	// The log is kept for a seat that lags, up to so many checkpoints and bytes.
	// A full log stops the cell, and a dawdler must not be able to fill it.
	maxSeatLag      = 240
	maxSeatLagBytes = 512 << 20
	// Checkpoints are kept for a straggler up to both bounds, and for anyone at
	// least minKept.
	minKept      = 40
	maxKept      = 2400
	maxKeptBytes = 512 << 20

	// Checking signatures takes the time of the loop that closes rounds. So an executor
	// is heard once every complaintTicks, and can save up for maxComplaints.
	complaintTicks = node.Tenth / 4
	maxComplaints  = 16
)

// poll gathers statements on one question, the first from each executor.
type poll struct {
	claims []claim
}

type claim struct {
	*wire.Statement
	variant string
}

func (c claim) agrees(other claim) bool {
	return bytes.Equal(c.Digests, other.Digests) && bytes.Equal(c.Subject, other.Subject)
}

func (p *poll) has(executor string) bool {
	return slices.ContainsFunc(p.claims, func(c claim) bool { return c.Executor == executor })
}

func (p *poll) add(variant string, s *wire.Statement) {
	if !p.has(s.Executor) {
		p.claims = append(p.claims, claim{s, variant})
	}
}

// majority returns the first two claims that agree and are from different variants.
func (p *poll) majority() (first, second claim, found bool) {
	for i, a := range p.claims {
		for _, b := range p.claims[:i] {
			if a.variant != b.variant && a.agrees(b) {
				return b, a, true
			}
		}
	}
	return claim{}, claim{}, false
}

// condemnDissent finds wrong every claim that two other variants contradict.
func (j *Judge) condemnDissent(p *poll, what string) {
	first, second, found := p.majority()
	for _, c := range p.claims {
		if found && !c.agrees(first) {
			j.condemn(c.Executor, c.Incarnation, wire.Ejection_WRONG,
				fmt.Sprintf("its %s at checkpoint %d contradicts %s and %s", what, c.Number, first.Executor, second.Executor),
				c.Statement, first.Statement, second.Statement)
		}
	}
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

// Complaint weighs the statements that one executor was given by others. The
// complainer may be the liar, so only signatures count.
func (j *Judge) Complaint(from string, complaint *wire.Complaint) {
	heardUntil := max(j.complainedUntil[from], j.now) + complaintTicks
	if len(complaint.Statements) > len(j.cell.Executors) || heardUntil > j.now+maxComplaints*complaintTicks {
		return
	}
	j.complainedUntil[from] = heardUntil
	j.weighAccusation(from, complaint.Belied)
	ranges := new(poll)
	var question *wire.Statement
	for _, s := range complaint.Statements {
		if j.variantOf(s.Executor) == "" {
			return
		}
		signer := j.census.Of(s.Executor).Peer
		if signer == nil || !signer.Signed(s) {
			continue
		}
		if s.Kind == wire.Statement_CHECKPOINT {
			j.checkAgainstCertificate(s)
		}
		if s.Kind == wire.Statement_RANGE && question == nil {
			question = s
		}
		if s.Kind == wire.Statement_RANGE && s.Number == question.Number && bytes.Equal(s.Subject, question.Subject) {
			ranges.add(signer.Variant, s)
		}
	}
	j.condemnDissent(ranges, "range")
}

// accusation is one executor's word that another sent it corrupt bytes.
type accusation struct {
	incarnation uint64
	by          string
}

// weighAccusation judges a sender of bytes that it did not sign. Nothing can prove
// that it sent them, but of two variants that say so, one is honest.
func (j *Judge) weighAccusation(by string, s *wire.Statement) {
	if s == nil || j.variantOf(s.Executor) == "" {
		return
	}
	if signer := j.census.Of(s.Executor).Peer; signer == nil || !signer.Signed(s) {
		return
	}
	switch first, accused := j.accusations[s.Executor]; {
	case !accused || first.incarnation != s.Incarnation:
		j.accusations[s.Executor] = accusation{s.Incarnation, by}
	case j.variantOf(first.by) != j.variantOf(by):
		j.condemn(s.Executor, s.Incarnation, wire.Ejection_WRONG, fmt.Sprintf("it sent both %s and %s other bytes than it signed", first.by, by))
	}
}

// trim lets the log and the kept checkpoints go as far as is safe.
func (j *Judge) trim(c *wire.Control) {
	behind := func(n uint64) uint64 { return j.state.Certified - min(n, j.state.Certified) }
	trim := min(j.survivingCheckpoint(), behind(currentCheckpoints))
	for _, t := range j.tenures {
		if t == nil || j.votes.backlogAfter(t.voted, j.now).WriteBytes > maxSeatLagBytes {
			continue
		}
		for trim > max(j.state.Trimmed, behind(maxSeatLag)) && j.state.Checkpoint(trim).Round > t.voted {
			trim--
		}
	}
	c.Trim = max(trim, j.state.Trimmed)

	limit := min(c.Trim, behind(minKept))
	needed, straggler := j.oldestNeeded()
	c.Forget = min(needed, limit)
	if needed < limit && (needed < behind(maxKept) || j.keptBytes() > maxKeptBytes) {
		c.Forget = needed + 1
		j.alarms.straggler, j.alarms.stragglerUntil = straggler, j.now+slowTicks
	}
}

// survivingCheckpoint is the newest that is still on some disk if any one
// variant is lying about holding it, and one more disk is lost.
func (j *Judge) survivingCheckpoint() uint64 {
	surviving := j.state.Certified
	for _, liar := range j.cell.Executors {
		var held []uint64
		for _, member := range j.cell.Executors {
			status := j.census.Of(member.ID).Status
			if member.Variant != liar.Variant && j.present(member.ID) && !j.accused(member.ID) && status.Secured {
				held = append(held, status.Applied)
			}
		}
		if len(held) < 2 {
			return 0
		}
		slices.Sort(held)
		surviving = min(surviving, held[len(held)-2])
	}
	return surviving
}

// oldestNeeded returns the lowest checkpoint that an executor may yet want to
// catch up from. One that is already beyond help holds nothing back.
func (j *Judge) oldestNeeded() (oldest uint64, by string) {
	oldest = j.state.Certified
	for _, member := range j.cell.Executors {
		applied := j.state.Forgotten()
		if status := j.census.Of(member.ID).Status; status != nil && (status.Phase != wire.Status_RECOVERING || status.Applied > 0) {
			applied = status.Applied
		}
		if applied >= j.state.Forgotten() && applied < oldest {
			oldest, by = applied, member.ID
		}
	}
	return oldest, by
}

// keptBytes is the second-highest of the seats' figures, which a liar cannot inflate.
func (j *Judge) keptBytes() uint64 {
	sizes := []uint64{0, 0}
	for _, t := range j.seated() {
		sizes = append(sizes, j.census.Of(t.Executor).Status.GetKeptBytes())
	}
	slices.Sort(sizes)
	return sizes[len(sizes)-2]
}

// StoreLags returns how many checkpoints the second-fastest seat's store is
// behind, and the slowest store of all that are not rebuilding.
func (j *Judge) StoreLags() (second, slowest uint64) {
	var lags []uint64
	for _, member := range j.cell.Executors {
		status := j.census.Of(member.ID).Status
		if !j.census.Hears(member.ID) || status.Phase != wire.Status_WHOLE {
			continue
		}
		lag := j.state.Certified - min(status.Applied, j.state.Certified)
		slowest = max(slowest, lag)
		if j.state.SeatOf(member.ID) >= 0 {
			lags = append(lags, lag)
		}
	}
	if slices.Sort(lags); len(lags) >= 2 {
		second = lags[1]
	}
	return second, slowest
}
