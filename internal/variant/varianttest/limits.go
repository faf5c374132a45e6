package varianttest

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"ledgerline/meta"
)

var millions = flag.Bool("millions", false, "also test the limits that take a million records or more to reach")

// testLimits reaches the limits that are too large for cases and random rounds.
func testLimits(t *testing.T, v Variant) {
	run := func(name string, test func(*rig)) {
		t.Run(name, func(t *testing.T) { test(newRig(t, v)) })
	}
	run("depth", testDepth)
	run("page", testPageLimits)
	run("feed", testFeedLimits)
	run("purge", testPurgeLimits)
	run("collision", testHandleCollision)
	if !raceDetector {
		run("links", testMaxLinks)
		run("session", testMaxPerSession)
		run("sessions", testMaxSessions)
	}
	if v.newestRules() >= meta.Rules2 {
		run("locks", testMaxLocks)
		run("deep parent", testDeepParent)
		if !raceDetector {
			run("locks are leases", testLocksAreLeases)
		}
	}
	if *millions {
		run("retries", testMaxRetries)
		run("grants", testMaxGrants)
		run("events", testMaxEvents)
	}
}

// repeat makes n writes as root, in large rounds, all of which must get the code.
func (r *rig) repeat(code meta.Code, n int, request func(i int) meta.Request) {
	r.t.Helper()
	const perRound, storeEvery = 2000, 8
	for i := 0; i < n; {
		var calls []meta.Call
		for ; i < n && len(calls) < perRound; i++ {
			calls = append(calls, meta.Call{Caller: root, Request: request(i)})
		}
		s := r.round(calls...)
		for j, reply := range s.replies() {
			if got := meta.Code(reply[0]); got != code {
				r.t.Fatalf("%s: the model answers %v, want %v", describeCall(&calls[j]), got, code)
			}
		}
		for _, h := range r.hosts {
			if s.round.Number%storeEvery == 0 {
				h.storeAll()
			}
		}
	}
}

// refuse expects an error before and after a restart, which must count afresh.
func (r *rig) refuse(code meta.Code, request meta.Request) {
	r.t.Helper()
	r.expect(code, root, request)
	r.restart()
	request.ID++
	r.expect(code, root, request)
}

// openSessions returns the first of n sessions with consecutive numbers.
func (r *rig) openSessions(n int) uint64 {
	request := meta.Request{Op: meta.OpOpenSession, TTL: meta.MaxTTLMillis}
	first := r.expect(meta.OK, root, request).Session
	r.repeat(meta.OK, n-1, func(int) meta.Request { return request })
	return first
}

func (r *rig) purge() {
	r.next.Purge = true
	r.round()
}

func testDepth(r *rig) {
	// The directory at depth d is inode d+1.
	r.repeat(meta.OK, meta.MaxDepth+1, func(i int) meta.Request {
		return meta.Request{Op: meta.OpMkdir, At: uint64(i + 1), Path: "d", Mode: 0o777}
	})
	r.expect(meta.OK, alice, meta.Request{Op: meta.OpStat, At: meta.MaxDepth + 1})
	r.expect(meta.Loop, alice, meta.Request{Op: meta.OpStat, At: meta.MaxDepth + 2})
	r.expect(meta.OK, admin, meta.Request{Op: meta.OpStat, At: meta.MaxDepth + 2})
	r.expect(meta.OK, alice, meta.Request{Op: meta.OpStat, Path: strings.Repeat("d/", meta.MaxDepth+1)})

	r.expect(meta.OK, root, meta.Request{Op: meta.OpMkdir, Path: "e"})
	r.expect(meta.Loop, root, meta.Request{Op: meta.OpRename, Path: "e", ToAt: meta.MaxDepth + 1, ToPath: "e"})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpRename, Path: "e", ToAt: meta.MaxDepth, ToPath: "e"})
	r.expect(meta.Invalid, root, meta.Request{Op: meta.OpRename, Path: "d", ToAt: meta.MaxDepth + 1, ToPath: "e"})
	r.expect(meta.Loop, root, meta.Request{Op: meta.OpRename, Path: "d", ToAt: meta.MaxDepth + 2, ToPath: "e"})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpMkdir, At: meta.MaxDepth + 2, Path: "e"})
	r.expect(meta.Loop, root, meta.Request{Op: meta.OpRename, At: meta.MaxDepth + 2, Path: "e", ToAt: meta.MaxDepth + 1, ToPath: "d"})

	r.expect(meta.OK, root, meta.Request{Op: meta.OpWatch})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpCreate, At: meta.FeedDepth, Path: "seen"})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpCreate, At: meta.FeedDepth + 1, Path: "unseen"})
	if events := r.expect(meta.OK, root, meta.Request{Op: meta.OpChanges, Cursor: 1}).Events; len(events) != 1 {
		r.t.Errorf("the model recorded %d events at the limit of depth, want 1", len(events))
	}

	// Link i leads to the root through i+1 links.
	r.repeat(meta.OK, meta.MaxSymlinks+1, func(i int) meta.Request {
		target := fmt.Sprint(i - 1)
		if i == 0 {
			target = strings.Repeat("./", meta.MaxPath/2)
		}
		return meta.Request{Op: meta.OpSymlink, Path: fmt.Sprint(i), Value: target}
	})
	r.expect(meta.OK, alice, meta.Request{Op: meta.OpStat, Path: fmt.Sprint(meta.MaxSymlinks - 1), Flags: meta.Follow})
	r.expect(meta.Loop, alice, meta.Request{Op: meta.OpStat, Path: fmt.Sprint(meta.MaxSymlinks), Flags: meta.Follow})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpRename, Path: "39/0", ToPath: "39/0"})
}

func testPageLimits(r *rig) {
	r.repeat(meta.OK, meta.MaxList+1, func(i int) meta.Request {
		return meta.Request{Op: meta.OpCreate, Path: fmt.Sprint("f", i)}
	})
	if reply := r.expect(meta.OK, root, meta.Request{Op: meta.OpList}); reply.Page.Len != meta.MaxList || !reply.More {
		r.t.Errorf("the model lists %d entries, want %d and more", reply.Page.Len, meta.MaxList)
	}
	// The first entry grows a byte at a time, so that some page ends exactly at PageBytes.
	r.repeat(meta.OK, 600, func(i int) meta.Request {
		return meta.Request{Op: meta.OpSymlink, Path: fmt.Sprint("b", i), Value: strings.Repeat("t", 100)}
	})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpCreate, Path: "a"})
	for n := range 140 {
		r.round(
			meta.Call{Caller: root, Request: meta.Request{Op: meta.OpSetAttr, Path: "a", Set: meta.SetContent, Value: strings.Repeat("l", 200+n)}},
			meta.Call{Caller: root, Request: meta.Request{Op: meta.OpList}},
		)
	}
}

func testFeedLimits(r *rig) {
	for _, path := range []string{"quiet", "busy"} {
		r.expect(meta.OK, root, meta.Request{Op: meta.OpMkdir, Path: path})
		r.expect(meta.OK, root, meta.Request{Op: meta.OpWatch, Path: path})
	}
	r.repeat(meta.OK, meta.PurgeRecords+300, func(i int) meta.Request {
		return meta.Request{Op: meta.OpCreate, Path: fmt.Sprint("busy/", strings.Repeat("n", i/meta.FeedScan*250), i)}
	})
	for range 2 {
		r.expect(meta.OK, root, meta.Request{Op: meta.OpChanges, Path: "quiet", Cursor: 1})
		r.expect(meta.OK, root, meta.Request{Op: meta.OpChanges, Path: "busy", Cursor: 1})
		r.expect(meta.OK, root, meta.Request{Op: meta.OpChanges, Path: "busy", Cursor: meta.FeedScan})
		r.restart()
	}
	r.next.WallTime += meta.FeedKeepNanos
	r.purge()
	r.expect(meta.CursorExpired, root, meta.Request{Op: meta.OpChanges, Path: "busy", Cursor: meta.PurgeRecords})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpChanges, Path: "busy", Cursor: meta.PurgeRecords + 1})
	r.purge()
	r.finish()
}

// testPurgeLimits has purges that stop for the records that they delete (just
// enough, and more), for the sessions that they visit, and at the last session.
func testPurgeLimits(r *rig) {
	first := r.openSessions(2 * meta.PurgeSessions)
	for n, records := range []int{meta.PurgeRecords / 2, meta.PurgeRecords / 2, 1000, 1000, 1000, 1000} {
		r.repeat(meta.OK, records, func(i int) meta.Request {
			return meta.Request{Op: meta.OpNonce, Session: first + uint64(3*n), ID: uint64(1 + i)}
		})
	}
	r.wait(meta.RetryKeepMillis * time.Millisecond)
	for i := range 8 {
		if r.purge(); i%3 == 0 {
			r.restart()
		}
	}
	r.finish()
}

// testHandleCollision repeats a seed, so that each Open first draws the handles
// of those before it. Only the session's own count as taken.
func testHandleCollision(r *rig) {
	first := r.openSessions(2)
	r.next.Seed = [32]byte{1}
	for id := range uint64(6) {
		r.expect(meta.OK, root, meta.Request{Op: meta.OpOpen, Session: first + id%2, ID: id + 1})
		if id == 3 {
			r.restart()
		}
	}
}

func testMaxLinks(r *rig) {
	r.expect(meta.OK, root, meta.Request{Op: meta.OpCreate, Path: "f"})
	r.repeat(meta.OK, meta.MaxLinks-1, func(i int) meta.Request {
		return meta.Request{Op: meta.OpLink, Path: "f", ToPath: fmt.Sprint(i)}
	})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpHold, Path: "f", Name: "checked later"})
	r.refuse(meta.TooManyLinks, meta.Request{Op: meta.OpLink, Path: "f", ToPath: "g"})
	r.finish()
}

func testMaxPerSession(r *rig) {
	session := r.openSessions(1)
	open := func(i int) meta.Request {
		return meta.Request{Op: meta.OpOpen, Session: session, ID: uint64(i + 1), LeaseMode: meta.Shared, TTL: 1000}
	}
	r.repeat(meta.OK, meta.MaxPerSession, open)
	r.refuse(meta.NoSpace, meta.Request{Op: meta.OpOpen, Session: session, ID: 100_000})
	r.expect(meta.NoSpace, root, meta.Request{Op: meta.OpAcquire, Session: session, ID: 100_002, LeaseMode: meta.Shared, TTL: 1000})
	r.expect(meta.Conflict, root, meta.Request{Op: meta.OpAcquire, Session: session, ID: 100_003, LeaseMode: meta.Exclusive, TTL: 1000})
	r.expect(meta.NoSpace, root, meta.Request{Op: meta.OpOpen, Session: session, ID: 100_004, LeaseMode: meta.Exclusive, TTL: 1000})
	r.expect(meta.IsDirectory, root, meta.Request{Op: meta.OpOpen, Session: session, ID: 100_005, Access: meta.Write})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpCloseSession, Session: session})
	r.finish()
}

func testMaxSessions(r *rig) {
	first := r.openSessions(meta.MaxSessions)
	r.refuse(meta.NoSpace, meta.Request{Op: meta.OpOpenSession, TTL: 1000})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpCloseSession, Session: first})
	r.openSessions(1)
}

func testMaxRetries(r *rig) {
	first := r.openSessions(1001)
	r.repeat(meta.LeaseLost, meta.MaxRetries, func(i int) meta.Request {
		return meta.Request{Op: meta.OpRelease, Session: first + uint64(i/1000), ID: uint64(1 + i%1000)}
	})
	r.refuse(meta.Overloaded, meta.Request{Op: meta.OpNonce, Session: first + 1000, ID: 1})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpNonce, Session: first, ID: 1 + meta.RetrySlots})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpCloseSession, Session: first})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpNonce, Session: first + 1000, ID: 1})
}

func testMaxGrants(r *rig) {
	const sessions = 40
	first, lastID := r.openSessions(sessions), uint64(0)
	grant := func(op meta.Op) func(int) meta.Request {
		return func(i int) meta.Request {
			lastID += 2 // refuse uses the next as well
			return meta.Request{Op: op, Session: first + uint64(i%sessions), ID: lastID, LeaseMode: meta.Shared, TTL: 1000}
		}
	}
	r.repeat(meta.OK, meta.MaxHandles, grant(meta.OpOpen))
	r.refuse(meta.NoSpace, grant(meta.OpOpen)(0))
	r.repeat(meta.OK, meta.MaxLeases-meta.MaxHandles, grant(meta.OpAcquire))
	r.refuse(meta.NoSpace, grant(meta.OpAcquire)(0))
}

func testMaxEvents(r *rig) {
	r.expect(meta.OK, root, meta.Request{Op: meta.OpWatch})
	r.repeat(meta.OK, meta.FeedEvents+meta.PurgeRecords+5, func(int) meta.Request { return meta.Request{Op: meta.OpSetAttr} })
	for range 3 {
		r.purge()
	}
	r.expect(meta.CursorExpired, root, meta.Request{Op: meta.OpChanges, Cursor: meta.PurgeRecords + 5})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpChanges, Cursor: meta.PurgeRecords + 6})
}
