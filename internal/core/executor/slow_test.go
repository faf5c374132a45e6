package executor

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
	"ledgerline/meta"
)

// dwelling is a machine that calls a function in the middle of one round.
type dwelling struct {
	variant.Machine
	round     uint64
	meanwhile func()
}

func (m *dwelling) Apply(round *variant.Round, plan variant.Plan, now time.Duration, out *variant.Results) (variant.View, error) {
	if round.Number == m.round {
		m.meanwhile()
	}
	return m.Machine.Apply(round, plan, now, out)
}

// A challenger may be given the same rounds in other batches. It must have no vote to show that the holder lacks.
func TestASlowRoundHoldsUpNoVoteOnTheRoundsBeforeIt(t *testing.T) {
	const rounds = 3
	r := newRig(t)
	voted := 0
	runFor := func(ticks node.Ticks) {
		for range ticks {
			for _, letter := range r.settle() {
				voted += len(letter.GetVote().GetStatement().GetDigests()) / len(r.hash)
			}
		}
	}
	seat := r.host.(*Host).seat
	seat.machine = &dwelling{Machine: seat.machine, round: rounds, meanwhile: func() {
		runFor(node.Second / 5) // each settling is two ticks, so this is less than puts a seat behind
		if voted != rounds-1 {
			t.Errorf("during round %d it has voted on %d rounds", rounds, voted)
		}
	}}

	encoded, err := proto.Marshal(&wire.Round{Rules: uint32(meta.OldestRules)})
	if err != nil {
		t.Fatal(err)
	}
	deliveries := &wire.Deliveries{Subscription: r.subscription}
	for number := uint64(1); number <= rounds; number++ {
		delivery := &wire.Delivery{Number: number, PreviousHash: r.hash, Round: encoded, Hash: wire.RoundHash(r.hash, number, encoded)}
		deliveries.Deliveries = append(deliveries.Deliveries, delivery)
		r.hash = delivery.Hash
	}
	r.host.Receive(nodetest.Peer("m1", node.Monitor), &wire.Message{Body: &wire.Message_Deliveries{Deliveries: deliveries}})
	runFor(2)
	if voted != rounds {
		t.Errorf("it has voted on %d rounds of %d", voted, rounds)
	}
}
