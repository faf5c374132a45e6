package checkpoint

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/wal/waltest"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/disk"
	"ledgerline/internal/lab/simdisk"
	"ledgerline/internal/variant"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

func TestTheWorkOfALaterReleaseIsForeignAndNotDamaged(t *testing.T) {
	failures := map[string]error{
		"a store":       Blame(fmt.Errorf("opening: %w", variant.ErrForeignFormat)),
		"a certificate": checkRules(map[uint64]*wire.Certificate{1: {}, 2: {Rules: uint32(meta.NewestRules + 1)}}),
	}
	_, _, failures["a shelved record"] = openShelf(waltest.Write(t, shelfDir, waltest.Pack([]byte("?"))), 1)

	folder := simdisk.New(0)
	list := []byte(laterFormat + "\x02")
	digest := wire.Hash(list)
	if err := disk.Replace(folder, missingFile, append(digest[:], list...)); err != nil {
		t.Fatal(err)
	}
	_, failures["a resync's progress"] = readMissing(folder)

	for what, err := range failures {
		if !errors.Is(err, node.ErrForeign) || errors.Is(err, node.ErrDamaged) {
			t.Errorf("%s: %v", what, err)
		}
	}
}

// An audit's digest is compared among executors of two releases, so it is as fixed as a rule.
func TestTheAuditIsThatOfTheLastRelease(t *testing.T) {
	const released = "97c8002fb0c2a084cebec404"
	var records record.Batch
	records.Put([]byte{globalsTable}, binary.AppendUvarint(nil, 30_000))
	for _, table := range []byte{entryTable, inodeTable, xattrTable} {
		for number := range uint64(30_000) {
			records.Put(numberedKey(table, number), make([]byte, number%50))
		}
	}
	k := &Keeper{env: signer{}, store: model.New()}
	if err := k.store.Load(records.Sorted()); err != nil {
		t.Fatal(err)
	}
	sum := sha256.New()
	var start []byte
	for seed := range uint64(6) {
		statement, err := k.audit(&wire.Certificate{Audit: &wire.Audit{Start: start, Seed: seed * 10_001}})
		if err != nil {
			t.Fatal(err)
		}
		sum.Write(statement.Signed())
		start = statement.Subject
	}
	if got := fmt.Sprintf("%x", sum.Sum(nil)[:12]); got != released {
		t.Errorf("the audits have the fingerprint %q, and were released with %q", got, released)
	}
}

type signer struct{ node.Env }

func (signer) Self() *node.Peer   { return &node.Peer{ID: "e1"} }
func (signer) Sign([]byte) []byte { return nil }
