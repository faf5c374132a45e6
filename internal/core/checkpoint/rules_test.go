package checkpoint

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/simdisk"
	"ledgerline/internal/lab/waltest"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

func TestTheWorkOfALaterReleaseIsForeignAndNotDamaged(t *testing.T) {
	failures := map[string]error{
		"a store":            Blame(fmt.Errorf("opening: %w", variant.ErrForeignFormat)),
		"a certificate":      checkRules(map[uint64]*wire.Certificate{1: {Number: 1, Rules: uint32(meta.NewestRules)}, 2: {Number: 2, Rules: uint32(meta.NewestRules + 1)}}),
		"an old certificate": checkRules(map[uint64]*wire.Certificate{1: {Number: 1, Rules: uint32(meta.Rules4 - 1)}}),
	}
	_, failures["a logged record"] = openCheckpointLog(waltest.Write(t, logDir, waltest.Pack([]byte("?"))))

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
	const released = "6159fb6f0b478e667ccc1100"
	var records record.Batch
	records.Put([]byte{globalsTable}, binary.AppendUvarint(nil, 30_000))
	for _, table := range largeTables {
		for number := range uint64(30_000) {
			records.Put(numberedKey(table, number), make([]byte, number%50))
		}
	}
	mgr := &Manager{env: signer{}, store: model.New()}
	if err := mgr.store.Load(records.Sorted()); err != nil {
		t.Fatal(err)
	}
	sum := sha256.New()
	var start []byte
	for seed := range uint64(20) {
		statement, err := mgr.audit(&wire.Certificate{Audit: &wire.Audit{Start: start, Seed: seed * 10_001}})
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

// Numbers alone lead only to the first entries of each directory.
func TestASpotCheckReachesTheEndOfAHugeDirectory(t *testing.T) {
	const files = 20_000
	var records record.Batch
	records.Put([]byte{globalsTable}, binary.AppendUvarint(nil, files))
	var last []byte
	for number := range uint64(files) {
		place := fmt.Appendf(wire.Number(meta.Root), "file-%08d", number)
		last = append([]byte{entryTable}, place...)
		records.Put(last, make([]byte, 60))
		records.Put(append(numberedKey(backlinkTable, number), place...), nil)
	}
	var altered record.Batch
	altered.Put(last, []byte("altered"))
	var managers []*Manager
	for _, state := range []record.Batch{records.Sorted(), record.Merge(records.Sorted(), altered)} {
		mgr := &Manager{env: signer{}, store: model.New()}
		if err := mgr.store.Load(state); err != nil {
			t.Fatal(err)
		}
		managers = append(managers, mgr)
	}
	for seed := range uint64(1000) {
		c := &wire.Certificate{Audit: &wire.Audit{Start: []byte{largeValueTable}, Seed: seed * 10_001}}
		honest, _ := managers[0].audit(c)
		other, _ := managers[1].audit(c)
		if !bytes.Equal(honest.Digests, other.Digests) {
			return
		}
	}
	t.Error("no spot check found the altered entry")
}

type signer struct{ node.Env }

func (signer) Self() *node.Peer   { return &node.Peer{ID: "e1"} }
func (signer) Sign([]byte) []byte { return nil }
