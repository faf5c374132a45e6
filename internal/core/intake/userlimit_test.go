package intake

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/voter"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

func TestTheLimitOfEachUserFollowsTheDisks(t *testing.T) {
	const large = 1 << 30
	cell := model.New().NewMachine(0, 0)
	cell.Begin(&variant.Round{Rules: meta.NewestRules}, 0, new(variant.Results))
	u, sent := &userLimit{wanted: large}, 0
	submit := func(r voter.Request) {
		sent++
		var call meta.Call
		err := call.Decode(string(r.Call))
		if err != nil {
			t.Fatal(err)
		}
		answer := cell.Write
		if call.Op.IsRead() {
			answer = cell.Ask
		}
		r.To.Deliver(r.Tag, answer(&call))
	}
	expect := func(why string, ticks node.Ticks, requests int, gauge uint64) {
		t.Helper()
		sent = 0
		for range ticks {
			u.tick(submit)
		}
		var usage meta.Reply
		err := usage.Decode(string(cell.Ask(&meta.Call{Request: meta.Request{Op: meta.OpUsage, Flags: meta.WithDetails}})))
		if err != nil || sent != requests || usage.Gauges.Room != gauge {
			t.Errorf("%s: %d requests left the gauge at %d (%v), want %d and %d", why, sent, usage.Gauges.Room, err, requests, gauge)
		}
	}
	expect("idle", 2*rereadTicks, 0, 0)
	u.note(&voter.Request{Op: meta.OpCreate})
	expect("after a little", 2*rereadTicks, 1, 0)
	u.note(&voter.Request{Op: meta.OpSetXattr, Call: make([]byte, large/unwatchedParts)})
	expect("after more", 2, 2, large)
	u.wanted = large - large/100
	expect("with nearly the same room", 2*rereadTicks, 0, large)
	u.wanted = leastUserBytes
	expect("with full disks", 2, 2, leastUserBytes)
	u = &userLimit{wanted: large}
	u.note(&voter.Request{Op: meta.OpCreate})
	expect("after a restart on larger disks", 2*rereadTicks, 2, large)
}
