package checkpoint

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// The executor of catchUp has missed so many checkpoints, each of so many parts.
const missedCheckpoints, missedParts = 30, 2

// catchUp returns how long that takes over one link that carries a part in some ticks, if some peers never answer. It gives up at a limit.
func catchUp(partTicks, limit node.Ticks, silent ...string) node.Ticks {
	b := newBench("a1", "a2", "b1", "b2", "c1", "c2")
	mgr := b.manager
	changes := bytes.Repeat([]byte{1}, missedParts*mgr.partBytes)
	digest := sha256.Sum256(changes)
	for number := range uint64(missedCheckpoints) {
		mgr.certificates[number+1] = &wire.Certificate{Number: number + 1, Digest: digest[:], Size: uint64(len(changes))}
	}
	var link []letter
	for ; mgr.logged < missedCheckpoints && mgr.ticks < limit; mgr.ticks++ {
		mgr.fetch()
		link = append(link, slices.DeleteFunc(b.sent, func(l letter) bool { return slices.Contains(silent, l.to) })...)
		b.sent = nil
		if len(link) > 0 && (mgr.ticks+1)%partTicks == 0 {
			asked := link[0].GetCheckpointRequest()
			mgr.receivePart(link[0].to, &wire.CheckpointPart{
				Number: asked.Number, Offset: asked.Offset, Size: uint64(len(changes)),
				Data: bytes.Clone(changes[asked.Offset:][:mgr.partBytes]), Statement: &wire.Statement{Digests: digest[:]},
			})
			link = link[1:]
		}
		for mgr.held[mgr.logged+1] != nil {
			mgr.logged++
		}
	}
	return mgr.ticks
}

func TestAnExecutorCatchesUpOverASlowLinkAndWastesLittleOfIt(t *testing.T) {
	for _, partTicks := range []node.Ticks{node.Tenth, node.Second, 5 * node.Second} {
		needed := missedCheckpoints * missedParts * partTicks
		if took := catchUp(partTicks, 2*needed); took > needed*7/4 {
			t.Errorf("it took %v or more over a link that needs %v", took.Duration(), needed.Duration())
		}
	}
}

func TestASilentMachineCostsAnExecutorThatCatchesUpLittleTime(t *testing.T) {
	if took := catchUp(1, lateTicks, "a1", "b1", "c1"); took > 2*node.Second {
		t.Errorf("it took %v", took.Duration())
	}
}
