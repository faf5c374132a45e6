package checkpoint

import (
	"crypto/sha256"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
	"ledgerline/internal/variant"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

// Nothing is forgotten while too few copies are left to trim the log, which may be for any time.
func TestAStoreGoesOnHoweverManyCheckpointsAreKept(t *testing.T) {
	env := nodetest.New(t, nodetest.Peer("a1", node.Executor))
	k := New(env, new(node.Cell), func() (variant.Store, error) { return model.New(), nil })
	k.Applied = func(*wire.Certificate) {}
	settle := func() {
		for k.Flush(); env.RunJob(); {
			k.Flush()
		}
	}
	settle()
	k.See(new(wire.View))
	var changes record.Batch
	changes.Put([]byte("g"), []byte("value"))
	digest := sha256.Sum256(changes)
	for number := uint64(1); number <= maxCertificates+10; number++ {
		k.Make(number, []record.Batch{changes}, nil)
		k.certify([]*wire.Certificate{{Rules: uint32(meta.OldestRules), Number: number, Digest: digest[:]}})
		settle()
		if k.applied != number {
			t.Fatalf("the store has stopped at checkpoint %d", k.applied)
		}
		if kept := k.keptBytes(); kept != number*uint64(len(changes)) {
			t.Fatalf("%d checkpoints of %d bytes are said to take %d", number, len(changes), kept)
		}
	}
}

func TestAStoreThatIsBehindHoldsOnlySoManyCertificates(t *testing.T) {
	k := newBench().keeper
	for number := range uint64(2 * maxCertificates) {
		k.certify([]*wire.Certificate{{Rules: uint32(meta.OldestRules), Number: number}})
	}
	if len(k.certificates) > maxCertificates {
		t.Errorf("it holds %d", len(k.certificates))
	}
}
