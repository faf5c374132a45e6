// Package evidence checks an ejection, or the receipt for a deposit, with nothing but the authority's
// certificate. It takes nobody's word, not even the monitor's, and so shares no
// logic with the judge.
package evidence

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"

	"ledgerline/client"
	"ledgerline/internal/core/quorum"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/pki"
)

// ErrUnproven says that an ejection rests on a trusted node's word. Any other
// error of Check's says that its evidence is false.
var ErrUnproven = errors.New("not provable")

// testimony is a statement whose signer is certain.
type testimony struct {
	*wire.Statement
	signer pki.Node
}

// Check says what an ejection's evidence proves: that the ejected executor
// signed one answer, and executors of two different variants another. Keys that
// have since been retired still count.
func Check(trust pki.Trust, cell string, e client.Ejection) (proof string, err error) {
	switch {
	case len(e.Evidence) == 0:
		return "", fmt.Errorf("%w: it rests on the monitor's word", ErrUnproven)
	case slices.ContainsFunc(e.Evidence, func(item client.Evidence) bool { return len(item.Certificate) == 0 }):
		return "", fmt.Errorf("%w: the monitor no longer had a signer's certificate", ErrUnproven)
	}
	var heard []testimony
	for _, item := range e.Evidence {
		t, err := hear(trust.Ever(), cell, item)
		if err != nil {
			return "", fmt.Errorf("the statement of %s: %w", item.Executor, err)
		}
		heard = append(heard, t)
	}
	if heard[0].signer.ID != e.Node || heard[0].signer.Variant != e.Variant {
		return "", fmt.Errorf("the accused statement is not that of %s (%s)", e.Node, e.Variant)
	}
	if len(heard) < wire.SeatCount {
		return "", fmt.Errorf("%w: the monitor no longer had the statements that contradict it", ErrUnproven)
	}
	return weigh(heard[0], heard[1], heard[2])
}

func hear(trust pki.Trust, cell string, item client.Evidence) (t testimony, err error) {
	kind, known := wire.Statement_Kind_value[strings.ToUpper(item.Kind)]
	if !known {
		return t, errFalseSignature
	}
	t, err = hearSigned(trust, &wire.Evidence{Certificate: item.Certificate, Statement: &wire.Statement{
		Kind: wire.Statement_Kind(kind), Executor: item.Executor, Incarnation: item.Incarnation,
		Number: item.Number, Subject: item.Subject, Digests: item.Digests, Signature: item.Signature,
	}})
	if err == nil && t.signer.Cell != cell {
		err = fmt.Errorf("the certificate is that of %+v", t.signer)
	}
	return t, err
}

var errFalseSignature = errors.New("the signature is false")

// hearSigned checks a statement of any cell's executor.
func hearSigned(trust pki.Trust, item *wire.Evidence) (t testimony, err error) {
	t.Statement = item.Statement
	chain, err := x509.ParseCertificates(item.Certificate)
	if err != nil {
		return t, err
	}
	if err := trust.Verify(chain); err != nil {
		return t, err
	}
	if t.signer, err = pki.NodeOf(chain[0]); err != nil {
		return t, err
	}
	if n := t.signer; n.Variant == "" || n.ID != t.GetExecutor() || n.Incarnation != t.GetIncarnation() {
		return t, fmt.Errorf("the certificate is that of %+v", n)
	}
	if key, ok := chain[0].PublicKey.(ed25519.PublicKey); !ok || !ed25519.Verify(key, t.Signed(), t.Signature) {
		return t, errFalseSignature
	}
	return t, nil
}

func weigh(accused, first, second testimony) (proof string, err error) {
	if quorum.SameVariant(first.signer.Variant, second.signer.Variant) {
		return "", errors.New("both witnesses are of one variant")
	}
	if accused.Kind == wire.Statement_REPLY {
		return weighReplies(accused, first, second)
	}
	for number := accused.Number; accused.answerTo(accused, number) != nil; number++ {
		agreed := first.answerTo(accused, number)
		if agreed != nil && bytes.Equal(agreed, second.answerTo(accused, number)) && !bytes.Equal(agreed, accused.answerTo(accused, number)) {
			return fmt.Sprintf("%s signed another %s %d than %s and %s", accused.name(), questions[accused.Kind], number, first.name(), second.name()), nil
		}
	}
	return "", errors.New("the statements show no contradiction")
}

// weighReplies tries every question of the accused's message, which answers many.
func weighReplies(accused, first, second testimony) (proof string, err error) {
	for pair := range slices.Chunk(accused.Digests, 2*sha256.Size) {
		if len(pair) < 2*sha256.Size {
			break
		}
		question := wire.Digest(pair)
		agreed := first.AnswerTo(question)
		if agreed != nil && bytes.Equal(agreed, second.AnswerTo(question)) && !bytes.Equal(agreed, accused.AnswerTo(question)) {
			return fmt.Sprintf("%s signed another reply than %s and %s, in round %d or soon after", accused.name(), first.name(), second.name(), accused.Number), nil
		}
	}
	return "", errors.New("the statements show no contradiction")
}

var questions = map[wire.Statement_Kind]string{
	wire.Statement_VOTE:       "vote on round",
	wire.Statement_CHECKPOINT: "digest of checkpoint",
	wire.Statement_AUDIT:      "audit at checkpoint",
	wire.Statement_RANGE:      "range at checkpoint",
}

// answerTo returns what t says on the question that another was asked about a
// round or checkpoint, or nil if it says nothing on that.
func (t testimony) answerTo(asked testimony, number uint64) []byte {
	switch {
	case t.Kind != asked.Kind || t.Kind == wire.Statement_RANGE && !bytes.Equal(t.Subject, asked.Subject):
	case t.Kind != wire.Statement_VOTE && number == t.Number:
		sum := wire.Hash(t.Subject, t.Digests)
		return sum[:]
	case t.Kind == wire.Statement_VOTE && number >= t.Number && number-t.Number < uint64(len(t.Digests)/sha256.Size):
		return t.Digests[(number-t.Number)*sha256.Size:][:sha256.Size]
	}
	return nil
}

func (t testimony) name() string { return fmt.Sprintf("%s (%s)", t.signer.ID, t.signer.Variant) }
