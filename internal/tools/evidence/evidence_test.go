package evidence

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ledgerline/client"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/pki"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func executor(id, variant string) pki.Node {
	return pki.Node{Cell: "cell-0", ID: id, Kind: "executor", Variant: variant, Incarnation: 1}
}

// state signs one digest for each letter.
func state(c *pki.Credentials, kind wire.Statement_Kind, number uint64, subject, letters string) client.Evidence {
	n := must(pki.NodeOf(c.Certificate))
	s := &wire.Statement{Kind: kind, Executor: n.ID, Incarnation: n.Incarnation, Number: number, Subject: []byte(subject)}
	for _, letter := range []byte(letters) {
		s.Digests = append(s.Digests, bytes.Repeat([]byte{letter}, 32)...)
	}
	chain := c.Certificate.Raw
	for _, deputy := range c.Chain {
		chain = slices.Concat(chain, deputy.Raw)
	}
	return client.Evidence{
		Kind: strings.ToLower(kind.String()), Executor: n.ID, Incarnation: n.Incarnation, Number: number,
		Subject: s.Subject, Digests: s.Digests, Signature: ed25519.Sign(c.Key, s.Signed()), Certificate: chain,
	}
}

func TestOnlyASignedContradictionIsProof(t *testing.T) {
	const vote, span, audit = wire.Statement_VOTE, wire.Statement_RANGE, wire.Statement_AUDIT
	const reply = wire.Statement_REPLY
	authority, path := must(pki.NewAuthority()), filepath.Join(t.TempDir(), "deputy")
	if err := must(authority.IssueDeputy("machine", []pki.Node{executor("e3", "c")})).Write(path); err != nil {
		t.Fatal(err)
	}
	deputy, abroad := must(pki.ReadAuthority(path)), executor("e3", "c")
	abroad.Cell = "cell-1"
	e1, e2, e3 := must(authority.IssueNode(executor("e1", "a"))), must(authority.IssueNode(executor("e2", "b"))), must(deputy.IssueNode(executor("e3", "c")))
	lie, truth := state(e1, vote, 7, "", "pqX"), state(e2, vote, 8, "", "qrs")
	witness := func(c *pki.Credentials, err error) client.Evidence { return state(must(c, err), vote, 9, "", "r") }
	altered := state(e1, vote, 7, "", "pqr")
	altered.Digests = lie.Digests

	type items = []client.Evidence
	for _, c := range []struct {
		evidence items
		want     string
	}{
		{items{lie, truth, witness(e3, nil)}, "e1 (a) signed another vote on round 9 than e2 (b) and e3 (c)"},
		{items{state(e1, audit, 4, "x", "p"), state(e2, audit, 4, "y", "p"), state(e3, audit, 4, "y", "p")}, "another audit at checkpoint 4"},
		{items{state(e1, span, 4, "x", "p"), state(e2, span, 4, "y", "q"), state(e3, span, 4, "y", "q")}, "no contradiction"},
		{items{state(e1, vote, 7, "", "pqr"), truth, witness(e3, nil)}, "no contradiction"},
		{items{lie, truth, state(e3, vote, 10, "", "s")}, "no contradiction"},
		{items{lie, truth, state(e3, vote, 9, "", "Y")}, "no contradiction"},
		{items{lie, truth, state(e3, audit, 9, "", "r")}, "no contradiction"},
		{items{altered, truth, witness(e3, nil)}, "signature is false"},
		{items{truth, lie, witness(e3, nil)}, "not that of e1"},
		{items{lie, truth, witness(authority.IssueNode(executor("e5", "b")))}, "one variant"},
		{items{lie, truth, witness(authority.IssueNode(abroad))}, "cell-1"},
		{items{lie, truth, witness(deputy.IssueNode(executor("e4", "d")))}, "may not vouch"},
		{items{lie, truth, witness(must(pki.NewAuthority()).IssueNode(executor("e3", "c")))}, "unknown authority"},
		{items{state(e1, reply, 4, "", "paqX"), state(e2, reply, 5, "", "qb"), state(e3, reply, 3, "", "ocqb")}, "e1 (a) signed another reply than e2 (b) and e3 (c)"},
		{items{state(e1, reply, 4, "", "pX"), state(e2, reply, 4, "", "qb"), state(e3, reply, 4, "", "qb")}, "no contradiction"},
		{items{state(e1, reply, 4, "", "qb"), state(e2, reply, 4, "", "qb"), state(e3, reply, 4, "", "qb")}, "no contradiction"},
		{items{state(e1, reply, 4, "", "qX"), state(e2, reply, 4, "", "qb"), state(e3, reply, 4, "", "qc")}, "no contradiction"},
		{items{state(e1, reply, 4, "", "qX"), state(e2, reply, 4, "", "qb"), state(e3, vote, 4, "", "qb")}, "no contradiction"},
		{items{lie}, ErrUnproven.Error()},
		{items{{Kind: "reply", Executor: "e1"}}, ErrUnproven.Error()},
		{nil, ErrUnproven.Error()},
	} {
		proof, err := Check(e1.Trust, "cell-0", client.Ejection{Node: "e1", Variant: "a", Evidence: c.evidence})
		if got := fmt.Sprint(proof, err); !strings.Contains(got, c.want) || errors.Is(err, ErrUnproven) != (c.want == ErrUnproven.Error()) {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}
