package judge

import (
	"bytes"
	"fmt"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// Checking signatures takes the time of the loop that closes rounds. So a node
	// is heard once every complaintTicks, and can save up for maxComplaints.
	complaintTicks = node.Tenth / 4
	maxComplaints  = 16
)

// admitComplaint charges a node for one complaint or dispute, and reports whether it could pay.
func (j *Judge) admitComplaint(from string) bool {
	heardUntil := max(j.complainedUntil[from], j.now) + complaintTicks
	if heardUntil > j.now+maxComplaints*complaintTicks {
		return false
	}
	j.complainedUntil[from] = heardUntil
	return true
}

// Complaint weighs the statements that one executor was given by others. The
// complainer may be the liar, so only signatures count.
func (j *Judge) Complaint(from string, complaint *wire.Complaint) {
	admitted := j.admitComplaint(from)
	if !admitted || len(complaint.Statements) > len(j.cell.Executors) {
		return
	}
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
