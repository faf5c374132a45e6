package lsm

import (
	"encoding/binary"
	"testing"

	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

// viewAfter applies a round of the superuser's writes, which must succeed, and keeps its view to the end of the test.
func (b *bench) viewAfter(rules meta.Rules, requests ...meta.Request) (variant.View, *variant.Results) {
	b.Helper()
	b.rounds++
	round := &variant.Round{Number: b.rounds, Rules: rules}
	for _, request := range requests {
		round.Writes = append(round.Writes, meta.Call{Caller: meta.Caller{Name: "root", Admin: true}, Request: request})
	}
	out := new(variant.Results)
	view, err := b.machine.Apply(round, nil, 0, out)
	b.check(err)
	b.Cleanup(view.Release)
	for i := range requests {
		if meta.Code(out.Reply(i)[0]) != meta.OK {
			b.Fatalf("write %d of round %d: %v", i, b.rounds, meta.Code(out.Reply(i)[0]))
		}
	}
	return view, out
}

// expectRead guesses a read against the latest round, and answers it from a view.
func (b *bench) expectRead(view variant.View, call meta.Call, want meta.Code) {
	b.Helper()
	calls := []meta.Call{call}
	plan, err := b.machine.PrepareReads(calls)
	b.check(err)
	defer plan.Release()
	reply, err := view.Read(&calls[0], plan, 0, nil)
	b.check(err)
	if meta.Code(reply[0]) != want {
		b.Errorf("%v, want %v", meta.Code(reply[0]), want)
	}
}

func TestAViewKeepsAnOrphansHolders(t *testing.T) {
	const first, second, file = 2, 3, 4
	b := newBench(t)
	session := meta.Request{Op: meta.OpOpenSession, TTL: 1000}
	b.viewAfter(meta.NewestRules, session, session,
		meta.Request{Op: meta.OpCreate, Path: "/file"},
		meta.Request{Op: meta.OpOpen, At: file, Session: first, ID: 1},
		meta.Request{Op: meta.OpUnlink, Path: "/file"},
	)
	held, out := b.viewAfter(meta.NewestRules,
		meta.Request{Op: meta.OpOpen, At: file, Session: second, ID: 1},
		meta.Request{Op: meta.OpCloseSession, Session: first},
	)
	// The reply to Open ends with the handle.
	opened := out.Reply(0)
	handle := binary.BigEndian.Uint64(opened[len(opened)-8:])
	unheld, _ := b.viewAfter(meta.NewestRules, meta.Request{Op: meta.OpClose, Session: second, ID: 2, Handle: handle})
	call := meta.Call{Caller: meta.Caller{Name: "root"}, Request: meta.Request{Op: meta.OpStat, At: file}}
	b.expectRead(held, call, meta.OK)
	b.expectRead(unheld, call, meta.NotFound)
}
