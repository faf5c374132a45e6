package warden

import (
	"bytes"
	"crypto/x509"
	"log/slog"
	"os"
	"slices"
	"testing"

	"ledgerline/internal/daemon/pki"
)

func TestADamagedKeyIsReplacedAndAnotherClustersIsNot(t *testing.T) {
	check := (&machine{t: t}).check
	authority, err := pki.NewAuthority()
	check(err)
	w := &Warden{dir: t.TempDir(), log: slog.New(slog.DiscardHandler)}
	w.authority.Store(authority)
	n := spreadCell.Nodes[3].Identity(spreadCell.Name)
	first, _, err := w.keyOf(n)
	check(err)
	sound, err := os.ReadFile(w.keyPath(n))
	check(err)
	again, _, err := w.keyOf(n)
	if err != nil || !again.Key.Equal(first.Key) {
		t.Fatalf("a sound key was not kept (%v)", err)
	}

	damaged := [][]byte{nil, make([]byte, len(sound)), sound[:len(sound)/2]}
	for at := 0; at < len(sound); at += 29 {
		flipped := bytes.Clone(sound)
		flipped[at] ^= 1
		damaged = append(damaged, flipped)
	}
	for i, text := range damaged {
		check(os.WriteFile(w.keyPath(n), text, 0o600))
		key, incarnation, err := w.keyOf(n)
		if err == nil {
			err = authority.Trust().Verify(slices.Concat([]*x509.Certificate{key.Certificate}, key.Chain))
		}
		if err != nil || incarnation != n.Incarnation {
			t.Errorf("damage %d gives incarnation %d: %v", i, incarnation, err)
		}
	}

	other, err := pki.NewAuthority()
	check(err)
	foreign, err := other.IssueNode(n)
	check(err)
	check(foreign.Write(w.keyPath(n)))
	_, _, err = w.keyOf(n)
	if err == nil {
		t.Error("another cluster's key was taken, or replaced")
	}
}
