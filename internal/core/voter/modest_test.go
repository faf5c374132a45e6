package voter

import (
	"bytes"
	"testing"

	"ledgerline/internal/core/flow"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
	"ledgerline/meta"
)

type outlet struct{ *Voter }

func (o outlet) Pass(r Request)       { o.Submit(r) }
func (outlet) Refuse(Request, []byte) {}

func TestAModestNamesCallGetsASecondTryAtAFullLeader(t *testing.T) {
	for _, op := range []meta.Op{meta.OpCreate, meta.OpStat} {
		env := nodetest.New(t, nodetest.Peer("g1", node.Gateway))
		v, leader := New(env), nodetest.Peer("m1", node.Monitor)
		v.Receive(leader, &wire.Message{Body: &wire.Message_View{View: &wire.View{Term: 1, Leader: "m1"}}})
		queue, cost := flow.NewQueue(outlet{v}, env.Now), flow.CostOf(op, 1, 0)
		var heavy, modest flow.Name[Request]
		var toHeavy, toModest refusals
		if !queue.Passes(&heavy, cost) || !queue.Passes(&modest, cost) {
			t.Fatal("an empty queue holds calls back")
		}
		queue.See(&wire.View{Budget: &wire.Budget{Window: 1}}, "g1")
		queue.Hold(&heavy, cost, Request{})
		for range node.Second + 1 {
			modest.Answered(0, false, true)
			queue.Tick()
		}
		v.Submit(Request{Op: op, Weight: 1, Call: []byte("heavy"), To: &toHeavy, Account: &heavy.Account})
		v.Submit(Request{Op: op, Weight: 1, Call: []byte("modest"), To: &toModest, Account: &modest.Account})
		v.Flush()
		refuse := func() {
			for range flow.MaxWait {
				v.Tick()
			}
			env.TakeSent()
			refusal := &wire.Refusal{Reason: wire.Refusal_OVERLOADED, Bundles: []uint64{v.nextID}}
			v.Receive(leader, &wire.Message{Body: &wire.Message_Refusal{Refusal: refusal}})
			v.Flush()
		}

		refuse()
		if toHeavy != 1 || toModest != 0 {
			t.Fatalf("the heavy name has %d refusals of a %v, and the modest one %d", toHeavy, op, toModest)
		}
		sent := env.TakeSent()[0].GetSubmission().Bundles
		if len(sent) != 1 || !sent[0].Light || !bytes.Equal(sent[0].Calls, wire.AppendItem(nil, []byte("modest"))) {
			t.Errorf("the gateway sends %v", sent)
		}
		refuse()
		if toHeavy != 1 || toModest != 1 || v.pendingCalls != 0 || v.pendingBytes != 0 {
			t.Errorf("in the end they have %d and %d, and %d calls of %d bytes wait", toHeavy, toModest, v.pendingCalls, v.pendingBytes)
		}
	}
}
