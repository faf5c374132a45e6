package executor

import (
	"slices"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

func TestRecentRepliesAreSentAgainThroughTheLeader(t *testing.T) {
	r := newRig(t)
	for range 4 {
		r.execute(usualResults())
	}
	ask := func(gateway string) (rounds []uint64) {
		resend := &wire.Resend{Gateway: gateway, FirstRound: 2, LastRound: 3}
		for _, letter := range r.tell(&wire.Message{Body: &wire.Message_Deliveries{Deliveries: &wire.Deliveries{Resend: resend}}}) {
			if letter.GetReplies() != nil && letter.To == "m1" && node.Admit(r.env.Self(), node.Monitor, letter.Message) == nil {
				rounds = append(rounds, letter.GetReplies().Replies[0].Round)
			}
		}
		return rounds
	}
	if rounds := ask("g1"); !slices.Equal(rounds, []uint64{2, 3}) {
		t.Errorf("asked for rounds 2 and 3, it sent %v", rounds)
	}
	if rounds := ask("g2"); rounds != nil {
		t.Errorf("asked for another gateway's replies, it sent %v", rounds)
	}
	for range keepSentTicks {
		r.host.Tick()
	}
	if rounds := ask("g1"); rounds != nil {
		t.Errorf("much later it still holds %v", rounds)
	}
}
