package node

import (
	"testing"

	"ledgerline/internal/core/wire"
)

func TestAStatusCarriesNoMoreOfAReplayThanItsDigests(t *testing.T) {
	for size, admitted := range map[int]bool{32: true, 33: false} {
		for _, replayed := range []*wire.Replayed{{Chain: make([]byte, size)}, {Answer: make([]byte, size)}} {
			err := Admit(&Peer{Kind: Executor}, Monitor, &wire.Message{Body: &wire.Message_Status{Status: &wire.Status{Replayed: replayed}}})
			if (err == nil) != admitted {
				t.Errorf("with %d bytes it gives %v", size, err)
			}
		}
	}
}
