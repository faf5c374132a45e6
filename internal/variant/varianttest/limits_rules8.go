package varianttest

import (
	"fmt"
	"strings"
	"time"

	"ledgerline/meta"
)

// This file reaches the limits that rules 8 added.

// testReach grows the reach of a file a step at a time past both limits. A second place in a parent adds nothing.
func testReach(r *rig) {
	d := r.chain(meta.Root, meta.MaxSteps-1)
	file := r.expect(meta.OK, alice, meta.Request{Op: meta.OpCreate, Path: "f"}).Attr.Inode
	links := 0
	link := func(length int) {
		links++
		r.expect(meta.OK, root, meta.Request{Op: meta.OpLink, Path: "f", ToAt: d[length-1], ToPath: fmt.Sprint(links), Flags: meta.Heavy})
	}
	expectMove := func(code meta.Code) {
		r.t.Helper()
		r.expect(code, root, meta.Request{Op: meta.OpRename, Path: "d", ToPath: "e"})
		if code == meta.OK {
			r.expect(code, root, meta.Request{Op: meta.OpRename, Path: "e", ToPath: "d"})
		}
	}
	// lock expects each lock to protect every path at once, or else to be refused.
	lock := func(code meta.Code, flags meta.Flags) {
		r.t.Helper()
		for _, op := range []meta.Op{meta.OpHold, meta.OpRetain} {
			if r.expect(code, root, meta.Request{Op: op, Path: "f", Name: "h", RetainMode: meta.Compliance, Until: r.next.WallTime + 1, Flags: flags}).More {
				r.t.Errorf("%v left paths to protect", op)
			}
			if code == meta.OK {
				expectMove(meta.Retained)
				r.restart()
			}
			if code == meta.OK && op == meta.OpHold {
				r.expect(meta.OK, root, meta.Request{Op: meta.OpUnhold, Path: "f", Name: "h", Flags: flags})
			}
			r.wait(2 * time.Second)
			expectMove(meta.OK)
		}
	}
	link(meta.LightAnchors + 1)
	link(meta.LightAnchors + 1)
	link(meta.LightAnchors)
	link(meta.LightSteps - 2*meta.LightAnchors - 2)
	lock(meta.OK, 0)
	r.expect(meta.OK, root, meta.Request{Op: meta.OpRename, At: d[meta.LightSteps-2*meta.LightAnchors-3], Path: "4", ToAt: d[meta.LightSteps-2*meta.LightAnchors-2], ToPath: "4"})
	lock(meta.NeedsHeavy, 0)
	link(meta.MaxSteps)
	link(meta.MaxSpread - meta.MaxSteps - meta.LightSteps - 1)
	lock(meta.OK, meta.Heavy|meta.Stepwise)
	r.expect(meta.OK, root, meta.Request{Op: meta.OpRename, At: d[meta.LightSteps-2*meta.LightAnchors-2], Path: "4", ToAt: d[meta.LightSteps-2*meta.LightAnchors-1], ToPath: "4"})
	lock(meta.NeedsHeavy, meta.Stepwise)
	lock(meta.TooManyLinks, meta.Heavy)
	r.refuse(meta.TooManyLinks, alice, meta.Request{Op: meta.OpRetain, Path: "f", RetainMode: meta.Governance, Until: r.next.WallTime + 1, Flags: meta.Heavy | meta.Stepwise})
	r.expect(meta.OK, alice, meta.Request{Op: meta.OpRetain, Path: "f"})

	// In steps, each of the six parents takes one Unhold. They share an ID.
	reply := r.expect(meta.OK, root, meta.Request{Op: meta.OpHold, Path: "f", Name: "h", Flags: meta.Heavy | meta.Stepwise})
	expectMove(meta.OK)
	for reply.More {
		reply = r.expect(meta.OK, root, meta.Request{Op: meta.OpPin, At: file, Cursor: reply.Cursor})
	}
	expectMove(meta.Retained)
	unhold := meta.Request{Op: meta.OpUnhold, Path: "f", Name: "h", Session: r.openSessions(root, 1), ID: 1}
	r.expect(meta.NeedsHeavy, root, unhold)
	unhold.Flags = meta.Heavy
	for step := range 6 {
		unhold.Unanswered = unhold.ID
		reply = r.expect(meta.OK, root, unhold)
		if reply.More != (step < 5) {
			r.t.Fatalf("after step %d, more is %v", step, reply.More)
		}
		unhold.Cursor = reply.Cursor
	}
	expectMove(meta.OK)
}

// testRetainedAnchors has a Rename with AndRetain raise one directory more than a light request may, and then just as many.
func testRetainedAnchors(r *rig) {
	d := r.chain(meta.Root, meta.LightAnchors+1)
	r.expect(meta.OK, alice, meta.Request{Op: meta.OpCreate, Path: "f"})
	move := meta.Request{Op: meta.OpRename, Path: "f", ToAt: d[meta.LightAnchors+1], ToPath: "f", Flags: meta.AndRetain, RetainMode: meta.Compliance, Until: r.next.WallTime + 1}
	r.expect(meta.NeedsHeavy, alice, move)
	move.ToAt = d[meta.LightAnchors]
	r.expect(meta.OK, alice, move)
	r.expect(meta.Retained, root, meta.Request{Op: meta.OpRename, Path: "d", ToPath: "e"})
}

func testKeptArrivals(r *rig) {
	a := r.expect(meta.OK, alice, meta.Request{Op: meta.OpCreate, Path: "a"}).Attr.Inode
	r.expect(meta.OK, alice, meta.Request{Op: meta.OpCreate, Path: "b"})
	swap := func(int) meta.Request {
		return meta.Request{Op: meta.OpRename, Path: "a", ToPath: "b", Flags: meta.Exchange}
	}
	expectListed := func(cursor uint64, want int) {
		r.t.Helper()
		got := len(r.expect(meta.OK, bob, meta.Request{Op: meta.OpMoves, Flags: meta.Arrivals, Cursor: cursor}).Moves.Arrivals)
		if got != want {
			r.t.Errorf("%d arrivals follow %d, want %d", got, cursor, want)
		}
	}
	r.repeat(meta.OK, alice, meta.KeptArrivals/2, swap)
	expectListed(0, meta.MaxList)
	r.expect(meta.OK, alice, meta.Request{Op: meta.OpLink, At: a, ToPath: "c"})
	r.restart()
	expectListed(0, 0)
	expectListed(1, meta.MaxList)
	expectListed(meta.KeptArrivals-2, 3)
	// The old view must still show what has since been replaced.
	r.hosts[0].behind = 3
	expectListed(1, meta.MaxList)
	r.repeat(meta.OK, alice, 3000, swap)
	expectListed(meta.KeptArrivals-10, meta.MaxList)
}

// useRetryUnits has a caller take so many, in new sessions, with replies of five units and then of one.
func (r *rig) useRetryUnits(caller meta.Caller, units int) {
	path := "large-" + caller.Name
	r.expect(meta.OK, caller, meta.Request{Op: meta.OpCreate, Path: path, Value: strings.Repeat("l", meta.MaxLocator)})
	first := r.openSessions(caller, units/5/meta.RetrySlots+1)
	r.repeat(meta.OK, caller, units/5, spread(meta.Request{Op: meta.OpSetAttr, Path: path}, first, 0))
	r.repeat(meta.OK, caller, units%5, spread(meta.Request{Op: meta.OpNonce}, r.openSessions(caller, 1), 0))
}

func withoutSpareRetries(test func(*rig)) func(*rig) {
	return func(r *rig) {
		r.useRetryUnits(root, meta.SpareRetries)
		test(r)
	}
}

// testSpareRetries has one name take far more than its share, up to the last spare unit. Then it frees its own.
func testSpareRetries(r *rig) {
	const kept = meta.FreeRetries + 2
	r.useRetryUnits(alice, meta.SpareRetries-kept)
	session := r.openSessions(alice, 1)
	nonce := func(id, unanswered uint64) meta.Request {
		return meta.Request{Op: meta.OpNonce, Session: session, ID: id, Unanswered: unanswered}
	}
	r.repeat(meta.OK, alice, kept, func(i int) meta.Request { return nonce(uint64(1+i), 0) })
	r.refuse(meta.Overloaded, alice, nonce(kept+1, 1))
	r.expect(meta.Overloaded, alice, nonce(1+meta.RetrySlots, 0))
	r.expect(meta.OK, alice, nonce(kept+1, 2))
	r.refuse(meta.Overloaded, alice, nonce(kept+2, 2))

	// Others have their shares. What a refused write has freed stays so.
	r.expect(meta.OK, bob, meta.Request{Op: meta.OpNonce, Session: r.openSessions(bob, 1), ID: 1})
	r.expect(meta.Overloaded, alice, nonce(kept+2, 3))
	r.restart()
	r.expect(meta.StaleRequest, alice, nonce(2, 0))
	r.expect(meta.OK, alice, nonce(kept+2, kept+2))
	r.expect(meta.OK, alice, nonce(kept+1, 0))
	r.expect(meta.StaleRequest, alice, nonce(kept, 0))
}

// testPurgeFollows puts records between purges that have more lapsed ones than they may drop.
func testPurgeFollows(r *rig) {
	r.expect(meta.OK, root, meta.Request{Op: meta.OpSetGauge, Mode: meta.GaugeSpan, Size: 100})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpCreate, Path: "f", Value: "first"})
	var size uint64
	put := func(records int) {
		r.repeat(meta.OK, root, records, func(int) meta.Request {
			size++
			return meta.Request{Op: meta.OpSetAttr, Path: "f", Set: meta.SetSize, Size: size}
		})
	}
	var lapsed uint64
	expectDropped := func(followed uint64) {
		r.t.Helper()
		r.purge()
		lapsed += meta.PurgeWork + 2*followed
		got := r.expect(meta.OK, root, meta.Request{Op: meta.OpUsage, Flags: meta.WithDetails}).Gauges.Lapsed
		if uint64(got) != lapsed {
			r.t.Fatalf("%d records have been dropped, want %d", got, lapsed)
		}
	}
	put(5*meta.PurgeWork + 4*meta.PurgeFollows + 300)
	r.purge()
	r.wait((2*meta.PeriodSpans + 1) * 100 * time.Millisecond)
	for _, records := range []int{0, 7, meta.PurgeFollows, meta.PurgeFollows + 1} {
		put(records)
		r.restart()
		expectDropped(uint64(min(records, meta.PurgeFollows)))
	}
	// Fewer records than the last purge left take nothing from the next.
	r.expect(meta.OK, root, *r.ask(meta.Request{Op: meta.OpTrash, Limit: 1}).Trash[0].Request(meta.OpDropTrash))
	expectDropped(0)

	// A purge that spent PurgeWork asks for the next one soon, though it was allowed more.
	put(meta.PurgeFollows)
	r.wait((2*meta.PeriodSpans + 1) * 100 * time.Millisecond)
	r.purge()
	put(meta.PurgeFollows)
	r.purge()
	checkPurgeWanted(r, 5*time.Millisecond, 20*time.Millisecond)
}
