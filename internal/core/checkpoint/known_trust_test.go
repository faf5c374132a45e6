//go:build known

package checkpoint

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// Variant c claims the state and serves nothing. TestATrustedCopyServesAloneUntilThreeVariantsCan is the same with `trust`.
func TestARebuildFromTheLastHonestVariantNeedsNoOperator(t *testing.T) {
	b := newBench("a1", "a2", "c1", "c2")
	mgr := b.manager
	mgr.resync = newResync(wholeSpans(), 0, false)
	for !mgr.resync.copied && mgr.ticks < 120*node.Second {
		b.passCheckpoint(func(*node.Peer, *wire.Range) *wire.Range { return nil })
	}
	if !mgr.resync.copied {
		t.Error("the resync waits for the liar")
	}
}
