package checkpoint

import (
	"crypto/sha256"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

// Nothing is forgotten while too few copies are left to trim the log, which may be for any time.
func TestAStoreGoesOnHoweverManyCheckpointsAreKept(t *testing.T) {
	env := nodetest.New(t, nodetest.Peer("a1", node.Executor))
	mgr := New(env, new(node.Cell), func() (variant.Store, error) { return model.New(), nil })
	mgr.Applied = func(*wire.Certificate) {}
	settle := func() {
		for mgr.Flush(); env.RunJob(); {
			mgr.Flush()
		}
	}
	settle()
	mgr.See(new(wire.View))
	var changes record.Batch
	changes.Put([]byte("g"), []byte("value"))
	digest := sha256.Sum256(changes)
	for number := uint64(1); number <= maxCertificates+10; number++ {
		mgr.Make(number, []record.Batch{changes}, nil)
		mgr.certify([]*wire.Certificate{{Rules: uint32(meta.OldestRules), Number: number, Digest: digest[:]}})
		settle()
		if mgr.applied != number {
			t.Fatalf("the store has stopped at checkpoint %d", mgr.applied)
		}
		if kept := mgr.keptBytes(); kept != number*uint64(len(changes)) {
			t.Fatalf("%d checkpoints of %d bytes are said to take %d", number, len(changes), kept)
		}
	}
}

func TestAStoreThatIsBehindHoldsOnlySoManyCertificates(t *testing.T) {
	mgr := newBench().manager
	for number := range uint64(2 * maxCertificates) {
		mgr.certify([]*wire.Certificate{{Rules: uint32(meta.OldestRules), Number: number}})
	}
	if len(mgr.certificates) > maxCertificates {
		t.Errorf("it holds %d", len(mgr.certificates))
	}
}
