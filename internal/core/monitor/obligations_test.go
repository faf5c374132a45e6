package monitor_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
)

func TestOnlyASeatsSignedRepliesAreRelayedAndOnlySoFast(t *testing.T) {
	const mebibyte = 1 << 20
	c := newCell(t)
	leader := c.monitor(c.view.Leader)
	payload := []*wire.Reply{{Replies: make([]byte, mebibyte)}}
	relayed := func(from *executor, to string, statement *wire.Statement) (mebibytes int) {
		leader.env.OnSend = func(letter nodetest.Letter) {
			if letter.GetRelay() != nil {
				mebibytes++
			}
		}
		for range 100 {
			leader.Receive(from.env.Self(), &wire.Message{Body: &wire.Message_Replies{Replies: &wire.Replies{Gateway: to, Replies: payload, Statement: statement}}})
		}
		leader.env.OnSend = nil
		return mebibytes
	}
	signed := new(wire.Statement) // the link has checked it
	if n := relayed(c.seat(0), gateway.ID, nil) + relayed(c.seat(0), "m2", signed) + relayed(c.executor("a2"), gateway.ID, signed); n > 0 {
		t.Errorf("%d MiB were relayed unsigned, to a monitor, or from a standby", n)
	}
	if n := relayed(c.seat(0), gateway.ID, signed); n < 1 || n > 20 {
		t.Errorf("%d MiB of a flood were relayed at once", n)
	}
	if relayed(c.seat(1), gateway.ID, signed) == 0 {
		t.Error("one seat's flood shut out another")
	}
	c.run(node.Tenth)
	if n := relayed(c.seat(0), gateway.ID, signed); n < 1 || n > 6 {
		t.Errorf("%d MiB more were relayed after 100 ms", n)
	}
}

// A link goes down over a message that is too large, and its gateway then gives up on every bundle in flight.
func TestNoRelayIsTooLargeForTheLinkToAGateway(t *testing.T) {
	c := newCell(t)
	leader := c.monitor(c.view.Leader)
	reply := &wire.Reply{Replies: make([]byte, wire.MaxMessageBytes)}
	replies := &wire.Replies{Gateway: gateway.ID, Replies: []*wire.Reply{reply}, Statement: new(wire.Statement)}
	largest := &wire.Message{Body: &wire.Message_Replies{Replies: replies}}
	reply.Replies = reply.Replies[proto.Size(largest)-wire.MaxMessageBytes:]

	leader.env.OnSend = func(letter nodetest.Letter) {
		size := proto.Size(letter.Message)
		if size > wire.MaxMessageBytes {
			t.Errorf("a message of %d bytes was relayed as one of %d", proto.Size(largest), size)
		}
	}
	leader.Receive(c.seat(0).env.Self(), largest)
}
