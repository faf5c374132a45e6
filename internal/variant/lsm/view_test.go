package lsm

import (
	"encoding/binary"
	"testing"
	"time"

	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

// viewAfter applies a round of the superuser's writes, which must succeed, and keeps its view to the end of the test.
func (b *bench) viewAfter(rules meta.Rules, requests ...meta.Request) (variant.View, *variant.Results) {
	b.Helper()
	round := b.nextRound(rules, requests)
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

// read guesses a read against the latest round, and answers it from a view.
func (b *bench) read(view variant.View, call meta.Call) (reply meta.Reply) {
	b.Helper()
	calls := []meta.Call{call}
	plan, err := b.machine.PrepareReads(calls)
	b.check(err)
	defer plan.Release()
	encoded, err := view.Read(&calls[0], plan, 0, nil)
	b.check(err)
	b.check(reply.Decode(string(encoded)))
	return reply
}

func (b *bench) expectRead(view variant.View, call meta.Call, want meta.Code) {
	b.Helper()
	got := b.read(view, call).Code
	if got != want {
		b.Errorf("%v, want %v", got, want)
	}
}

func TestAReadFollowsTheClockOfItsView(t *testing.T) {
	const second = int64(time.Second)
	b := newBench(t)
	b.viewAfter(meta.Rules8,
		meta.Request{Op: meta.OpMkdir, Path: "/vault"},
		meta.Request{Op: meta.OpMakeVault, Path: "/vault", RetainMode: meta.Compliance, Period: 99, TTL: 1000},
		meta.Request{Op: meta.OpCreate, Path: "/vault/file", Mode: 0o644},
	)
	// The file settles after an outage, in which only wall time has passed.
	b.leaseTime = 1000
	b.wallTime = 50 * second
	before, _ := b.viewAfter(meta.Rules8)
	b.wallTime = 200 * second
	after, _ := b.viewAfter(meta.Rules8)
	call := meta.Call{Request: meta.Request{Op: meta.OpStat, Path: "/vault/file"}}
	for view, want := range map[variant.View]int64{before: 100 * second, after: 299 * second} {
		got := b.read(view, call).Attr.RetainUntil
		if got != want {
			t.Errorf("retained until %d, want %d", got, want)
		}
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

func TestAFileIsSealedByTheRulesOfItsView(t *testing.T) {
	const owner = 1
	b := newBench(t)
	before, _ := b.viewAfter(meta.Rules8,
		meta.Request{Op: meta.OpCreate, Path: "/file", Size: 1, Digest: meta.Digest{1}},
		meta.Request{Op: meta.OpSetAttr, Path: "/file", Set: meta.SetUID, UID: owner},
		meta.Request{Op: meta.OpHold, Path: "/file", Name: "case"},
	)
	after, _ := b.viewAfter(meta.Rules9)
	call := meta.Call{Caller: meta.Caller{User: meta.User{UID: owner}}, Request: meta.Request{Op: meta.OpStat, Path: "/file"}}
	for view, want := range map[variant.View]meta.Digest{before: {1}, after: meta.HiddenDigest} {
		got := b.read(view, call).Attr.Digest
		if got != want {
			t.Errorf("digest %x, want %x", got, want)
		}
	}
}

func TestAStatTellsOfATouchByTheRulesOfItsView(t *testing.T) {
	b := newBench(t)
	before, _ := b.viewAfter(meta.Rules8, meta.Request{Op: meta.OpCreate, Path: "/file"})
	after, _ := b.viewAfter(meta.Rules9)
	call := meta.Call{Request: meta.Request{Op: meta.OpStat, Path: "/file", Flags: meta.WithHistory}}
	if b.read(before, call).Touched != nil || b.read(after, call).Touched == nil {
		t.Error("want the section under rules 9, and only then")
	}
}
