package monitor

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
)

// When a fault of every disk ends, the leader may still be in a slow write.
func TestAFollowersPatienceOutlastsItsOwnSlowWriteUntilTheLeaderAdvances(t *testing.T) {
	actor, err := New(nodetest.New(t, nodetest.Peer("m1", node.Monitor)), &node.Cell{Monitors: []string{"m1", "m2", "m3"}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	r := actor.(*Monitor).replica
	patienceAfter := func(applied uint64, savedIn node.Ticks) node.Ticks {
		r.progress.hear(2, &wire.Headway{Term: r.term(), Applied: applied})
		r.savedIn = savedIn
		r.judgeLeader()
		return r.patience()
	}
	usual := patienceAfter(100, 0)
	slow := patienceAfter(100, 3*node.Tenth)
	if healed, advanced := patienceAfter(100, 0), patienceAfter(101, 0); slow <= usual || healed != slow || advanced != usual {
		t.Errorf("its patience is %d ticks, %d after a slow write, %d after a fast one, and %d once the leader has advanced", usual, slow, healed, advanced)
	}
}
