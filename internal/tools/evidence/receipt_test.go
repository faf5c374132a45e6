package evidence

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/pki"
)

// savedReceipt is of format 1. Once a release has that, it must never be made again.
func savedReceipt(t *testing.T) (pki.Trust, []byte) {
	trust, err := pki.ReadTrust("testdata/authority.pem")
	if err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile("testdata/format-1.receipt")
	if err != nil {
		t.Fatal(err)
	}
	return trust, text
}

func isAccepted(trust pki.Trust, text []byte) bool {
	return CheckReceipt(trust, bytes.NewReader(text), func(*Deposited) {}) == nil
}

func TestASavedReceiptIsAcceptedUnderItsOwnAuthorityAlone(t *testing.T) {
	trust, text := savedReceipt(t)
	var paths []string
	err := CheckReceipt(trust, bytes.NewReader(text), func(d *Deposited) { paths = append(paths, d.Path+" "+d.RetainMode) })
	if err != nil || !slices.Equal(paths, []string{"/deeds/1871 ", "/deeds/1871/deed.txt compliance"}) {
		t.Fatalf("it proves %q: %v", paths, err)
	}
	other, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	later := pki.Trust{Authorities: other.Trust().Authorities, Retired: trust.Authorities, Series: pki.Series{Newest: 3, Oldest: 3}}
	if !isAccepted(later, text) || isAccepted(other.Trust(), text) {
		t.Error("it must be accepted after a rotation, and by no other cluster")
	}
}

func TestNoByteOfAReceiptCanBeChanged(t *testing.T) {
	trust, text := savedReceipt(t)
	lines := slices.Collect(bytes.Lines(text))
	var last receiptLine
	if err := json.Unmarshal(lines[len(lines)-1], &last); err != nil {
		t.Fatal(err)
	}
	for i := range last.Proof {
		changed := slices.Clone(last.Proof)
		changed[i] ^= 1 << (i % 8)
		if _, err := checkProof(trust, changed); err == nil {
			t.Errorf("byte %d of a proof can be changed", i)
		}
	}
	for i := range bytes.Index(lines[0], []byte(`"proof":"`)) + 20 {
		changed := slices.Clone(text)
		changed[i] ^= 1 << (i % 8)
		if isAccepted(trust, changed) {
			t.Errorf("byte %d can be changed", i)
		}
	}
	for name, changed := range map[string][]byte{
		"its first line": lines[0], "its last line": lines[3], "no newline": text[:len(text)-1],
		"a line twice": slices.Concat(text, lines[3]), "its lines swapped": slices.Concat(lines[0], lines[2], lines[1], lines[3]),
		"no last line": slices.Concat(lines[:3]...), "no line of the directory above": slices.Concat(lines[0], lines[2], lines[3]),
	} {
		if isAccepted(trust, changed) {
			t.Errorf("it is accepted with %s", name)
		}
	}

	var oneSigner []byte
	parts := slices.Collect(wire.Items(last.Proof))
	for _, part := range append(parts[:4], parts[3]) {
		oneSigner = wire.AppendItem(oneSigner, part)
	}
	if _, err := checkProof(trust, oneSigner); err == nil {
		t.Error("one variant can sign twice")
	}
}
