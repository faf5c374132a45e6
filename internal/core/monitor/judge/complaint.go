package judge

import (
	"bytes"
	"fmt"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// Checking signatures takes the time of the loop that closes rounds. So a node
	// is heard once every complaintTicks, and can save up for maxComplaints.
	complaintTicks = node.Tenth / 4
	maxComplaints  = 16
	// A complaint of a range is heard for staleCheckpoints, so that none can be saved for a time when witnesses are few.
	staleCheckpoints = 40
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
// complainer may be the liar, so only signatures count. It returns a range on which variants differ, if any, for all to be audited on.
func (j *Judge) Complaint(from string, complaint *wire.Complaint) (disputed *wire.RangeRequest) {
	admitted := j.admitComplaint(from)
	if !admitted || len(complaint.Statements) > len(j.cell.Executors) {
		return nil
	}
	j.weighAccusation(from, complaint.Belied)
	ranges := new(Statements)
	var question *wire.Statement
	for _, s := range complaint.Statements {
		if j.VariantOf(s.Executor) == "" {
			return nil
		}
		signer := j.census.Of(s.Executor).Peer
		if signer == nil || !signer.Signed(s) {
			continue
		}
		if s.Kind == wire.Statement_CHECKPOINT {
			j.CheckAgainstCertificate(s)
		}
		if s.Kind == wire.Statement_RANGE && question == nil {
			question = s
		}
		if s.Kind == wire.Statement_RANGE && s.Number == question.Number && bytes.Equal(s.Subject, question.Subject) {
			Enter(ranges, signer, s)
		}
	}
	if ranges.Unanimous() || ranges.Variants() < 2 || question.Number+staleCheckpoints < j.state.Certified {
		return nil
	}
	j.WeighStores(ranges, j.omitted(ranges, from), "range")
	if complaint.Range == nil || !bytes.Equal(complaint.Range.Subject(), question.Subject) {
		return nil
	}
	return complaint.Range
}

// omitted returns the variants of the copies that a complaint leaves out. The complainer
// chose whom to show, so any of those may contradict it, even one that is now away.
func (j *Judge) omitted(shown *Statements, complainer string) (variants []string) {
	for _, member := range j.cell.Executors {
		rebuilding := j.Present(member.ID) && j.census.Of(member.ID).Status.Phase == wire.Status_REBUILDING
		if member.ID != complainer && !rebuilding && !shown.Has(member.ID) {
			variants = append(variants, member.Variant)
		}
	}
	return variants
}

// Dispute weighs the three statements that a gateway shows on one reply. The
// gateway may be lying, so only signatures count.
func (j *Judge) Dispute(gateway string, d *wire.Dispute) {
	if len(d.Ballots) != wire.SeatCount || j.isConvicted(d.Ballots[0].Executor, d.Ballots[0].Incarnation) {
		return
	}
	admitted := j.admitComplaint(gateway)
	if !admitted {
		return
	}
	question := d.Question(gateway)
	var variants []string
	var answers [][]byte
	for i, s := range d.Ballots {
		variant := j.VariantOf(s.Executor)
		answer := s.AnswerTo(question)
		if variant == "" || slices.Contains(variants, variant) || answer == nil {
			return
		}
		// The accused may have been given a new key since. A witness that has is no longer believed.
		signer := j.census.SignerOf(s)
		if signer == nil || i > 0 && signer != j.census.Of(s.Executor).Peer {
			return
		}
		variants = append(variants, variant)
		answers = append(answers, answer)
	}
	if bytes.Equal(answers[0], answers[1]) || !bytes.Equal(answers[1], answers[2]) {
		return
	}
	read := len(d.CallsDigest) > 0
	said := &wire.Dissent{Round: d.Round, Question: question[:], Answer: answers[0], NeedsProof: !read, MayBeRead: read}
	j.outvote(fmt.Sprintf("%s saw its reply in round %d contradict %s and %s", gateway, d.Round, d.Ballots[1].Executor, d.Ballots[2].Executor),
		said, d.Ballots[0], d.Ballots[1:]...)
}

// CheckAgainstCertificate finds an executor wrong if its digest of a checkpoint is not the certified one.
func (j *Judge) CheckAgainstCertificate(s *wire.Statement, witnesses ...*wire.Statement) {
	certificate := j.state.Checkpoint(s.Number)
	if certificate == nil || s.Number > j.state.Certified || bytes.Equal(s.Digests, slices.Concat(certificate.Chain, certificate.Digest)) {
		return
	}
	j.outvote(fmt.Sprintf("its digest of checkpoint %d contradicts the certificate", s.Number), dissentAt(certificate, s, certificate.Chain), s, witnesses...)
}

// accusation is one executor's word that another sent it corrupt bytes.
type accusation struct {
	incarnation uint64
	by          string
}

// weighAccusation judges a sender of bytes that it did not sign. Nothing can prove
// that it sent them, but of two variants that say so, one is honest.
func (j *Judge) weighAccusation(by string, s *wire.Statement) {
	if s == nil || j.VariantOf(s.Executor) == "" {
		return
	}
	if signer := j.census.Of(s.Executor).Peer; signer == nil || !signer.Signed(s) {
		return
	}
	switch first, accused := j.accusations[s.Executor]; {
	case !accused || first.incarnation != s.Incarnation:
		j.accusations[s.Executor] = accusation{s.Incarnation, by}
	case j.VariantOf(first.by) != j.VariantOf(by):
		j.Decommission(s.Executor, s.Incarnation, wire.Ejection_WRONG, fmt.Sprintf("it sent both %s and %s other bytes than it signed", first.by, by))
	}
}
