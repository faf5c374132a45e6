package voter

import (
	"bytes"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/revocation"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
	"ledgerline/meta"
)

type user struct {
	barred  bool
	replies int
}

func (u *user) IsBarred() bool         { return u.barred }
func (u *user) Deliver(uint64, []byte) { u.replies++ }

func TestCallsThatWaitThroughARevocationAreJudgedAgain(t *testing.T) {
	for _, sentBack := range []bool{false, true} {
		env := nodetest.New(t, nodetest.Peer("g1", node.Gateway))
		v, leader := New(env), nodetest.Peer("m1", node.Monitor)
		announce := func(revoked ...string) {
			v.Receive(leader, &wire.Message{Body: &wire.Message_History{History: &wire.History{Revoked: revoked}}})
			v.Receive(leader, &wire.Message{Body: &wire.Message_View{View: &wire.View{Term: 1, Leader: "m1"}}})
		}
		if sentBack {
			announce()
		}
		var mallory, ada user
		v.Submit(Request{Op: meta.OpCreate, Call: []byte("mallory's"), To: &mallory, Caller: &mallory})
		v.Submit(Request{Op: meta.OpCreate, Call: []byte("ada's"), To: &ada, Caller: &ada})
		v.Submit(Request{Op: meta.OpStat, Call: []byte("mallory's"), To: &mallory, Caller: &mallory})
		v.Flush()
		env.TakeSent()

		announce("mallory")
		mallory.barred = true
		refusal := &wire.Refusal{Reason: wire.Refusal_REVOCATIONS, Bundles: []uint64{v.nextID - 1, v.nextID}}
		v.Receive(leader, &wire.Message{Body: &wire.Message_Refusal{Refusal: refusal}})
		v.Flush()
		sent := env.TakeSent()[0].GetSubmission()
		if len(sent.Bundles) != 1 || !bytes.Equal(sent.Bundles[0].Calls, wire.AppendItem(nil, []byte("ada's"))) || sent.Bundles[0].Count != 1 {
			t.Errorf("the gateway sends %v", sent)
		}
		if sent.Revocations != revocation.Edition([]string{"mallory"}) || mallory.replies != 2 || ada.replies != 0 || v.pendingCalls != 1 {
			t.Errorf("the edition is %d; mallory has %d replies and ada %d; %d calls wait", sent.Revocations, mallory.replies, ada.replies, v.pendingCalls)
		}
	}
}
