package varianttest

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"ledgerline/meta"
)

var millions = flag.Bool("millions", false, "also test the limits that take a million records to reach")

// testLimits reaches the limits that are too large for cases and random rounds.
func testLimits(t *testing.T, v Variant) {
	run := func(name string, test func(*rig)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, v)
			test(r)
			r.finish()
		})
	}
	run("cache leases", testCacheQuota)
	run("depth", testDepth)
	run("deep feed", testDeepFeed)
	run("pages", testPageLimits)
	run("stubs", testStubs)
	run("events", testEventLimits)
	run("locks", testMaxLocks)
	run("readers' locks", testReaderLocks)
	run("holders", testHolders)
	run("holders beyond a search", testHeavyHolders)
	run("spread", testSpread)
	run("sunken feed", testSunkenFeed)
	run("feeds far above a link", testFeedsFarAbove)
	run("stretches", testStretches)
	run("collision", testHandleCollision)
	run("purge of sessions", testPurgeWork)
	run("purge of retries", testPurgeRetries)
	run("purge of jobs", testPurgeJobs)
	run("pins of deep links", testDeepPins)
	run("anchors of a move", testMovedAnchors)
	run("reach", testReach)
	run("anchors of a Rename that retains", testRetainedAnchors)
	run("purge of trash", testPurgeFollows)
	run("watches", testWatchQuota)
	if !raceDetector {
		run("links", testMaxLinks)
		run("owner's ring", func(r *rig) { testRing(r, alice, meta.OwnerEvents) })
		run("arrivals", testKeptArrivals)
		run("spare retry units", testSpareRetries)
		run("retry units", withoutSpareRetries(testRetryUnits))
		run("renewals beyond the retry units", withoutSpareRetries(testRenewalsBeyondRetryUnits))
		run("moves", testKeptMoves)
		run("share of sessions", func(r *rig) { testShare(r, meta.OpOpenSession, meta.ShareSessions) })
		run("share of handles", func(r *rig) { testShare(r, meta.OpOpen, meta.ShareHandles) })
		run("share of leases", func(r *rig) { testShare(r, meta.OpAcquire, meta.ShareLeases) })
		run("all sessions", func(r *rig) { testTotal(r, meta.OpOpenSession, meta.UserSessions, meta.MaxSessions) })
	}
	if *millions {
		run("superuser's ring", func(r *rig) { testRing(r, root, meta.SuperuserEvents) })
		run("all handles", func(r *rig) { testTotal(r, meta.OpOpen, meta.UserHandles, meta.MaxHandles) })
		run("all leases", func(r *rig) { testTotal(r, meta.OpAcquire, meta.UserLeases, meta.MaxLeases) })
		run("all retry units", testAllRetryUnits)
	}
}

// refuse expects an error before and after a restart, which must count afresh.
func (r *rig) refuse(code meta.Code, caller meta.Caller, request meta.Request) {
	r.t.Helper()
	r.expect(code, caller, request)
	r.restart()
	request.ID += meta.RetrySlots
	r.expect(code, caller, request)
}

// chain makes n nested directories called d beneath one. It returns them by their distance from that.
func (r *rig) chain(top uint64, n int) []uint64 {
	chain := []uint64{top}
	r.begin()
	for range n {
		request := meta.Request{Op: meta.OpMkdir, At: chain[len(chain)-1], Path: "d", Mode: 0o777, Flags: meta.Heavy}
		chain = append(chain, r.decode(r.add(meta.Call{Caller: root, Request: request})).Attr.Inode)
	}
	r.end()
	return chain
}

func testDepth(r *rig) {
	d := r.chain(meta.Root, meta.MaxSteps)
	stat := func(code meta.Code, at uint64, path string, flags meta.Flags) {
		r.t.Helper()
		r.expect(code, alice, meta.Request{Op: meta.OpStat, At: at, Path: path, Flags: flags})
	}
	stat(meta.OK, d[meta.LightSteps], "d/d", 0)
	stat(meta.NeedsHeavy, d[meta.LightSteps+1], "", 0)
	stat(meta.NeedsHeavy, d[meta.LightSteps+1], "d", 0)
	stat(meta.OK, 0, strings.Repeat("d/", meta.MaxSteps), 0)
	stat(meta.NeedsHeavy, 0, strings.Repeat("./", meta.MaxSteps+1), 0)
	stat(meta.OK, d[meta.MaxSteps], "", meta.Heavy)
	stat(meta.Loop, d[meta.MaxSteps], "..", meta.Heavy)
	r.expect(meta.Loop, root, meta.Request{Op: meta.OpMkdir, At: d[meta.MaxSteps], Path: "d", Flags: meta.Heavy})

	// A target's components count, and the path's own only raise the limit.
	for i, code := range []meta.Code{meta.OK, meta.NeedsHeavy} {
		r.expect(meta.OK, root, meta.Request{Op: meta.OpSymlink, Path: fmt.Sprint(i), Value: strings.Repeat("d/", meta.LightSteps+i)})
		stat(code, 0, fmt.Sprint(i), meta.Follow)
	}

	// A rename above pushes an open directory out of reach, and another brings it back.
	session := r.openSessions(root, 1)
	handle := r.expect(meta.OK, root, meta.Request{Op: meta.OpOpen, At: d[meta.MaxSteps], Session: session, ID: 1, Flags: meta.Heavy}).Handle
	byHandle := meta.Request{Op: meta.OpStat, Session: session, Handle: handle}
	r.expect(meta.NeedsHeavy, root, byHandle)
	byHandle.Flags = meta.Heavy
	r.expect(meta.OK, root, meta.Request{Op: meta.OpMkdir, Path: "e"})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpRename, Path: "d", ToPath: "e/d"})
	r.refuse(meta.Loop, root, byHandle)
	r.expect(meta.OK, root, meta.Request{Op: meta.OpRename, Path: "e/d", ToPath: "d"})
	r.expect(meta.OK, root, byHandle)
	r.expect(meta.Invalid, root, meta.Request{Op: meta.OpRename, Path: "d", ToAt: d[meta.MaxSteps-1], ToPath: "e", Flags: meta.Heavy})
	// Closing counts no steps.
	r.expect(meta.OK, root, meta.Request{Op: meta.OpClose, Session: session, ID: 2, Handle: handle})
}

// testDeepFeed has a change at the greatest depth, and none beyond it, where the feed could not follow.
func testDeepFeed(r *rig) {
	d := r.chain(meta.Root, meta.MaxSteps-1)
	r.expect(meta.OK, root, meta.Request{Op: meta.OpMkdir, Path: "e", Mode: 0o777})
	cursor := r.expect(meta.OK, root, meta.Request{Op: meta.OpWatch}).Cursor
	create := meta.Request{Op: meta.OpCreate, At: d[meta.MaxSteps-1], Path: "f", Flags: meta.Heavy}
	made := r.expect(meta.OK, alice, create).Attr.Inode
	events := r.expect(meta.OK, root, meta.Request{Op: meta.OpChanges, Cursor: cursor}).Events
	if len(events) != 1 || events[0].Inode != made {
		r.t.Errorf("the feed has %v; want the creation of inode %d", events, made)
	}
	r.expect(meta.OK, root, meta.Request{Op: meta.OpRename, Path: "d", ToPath: "e/d"})
	create.Path = "g"
	r.expect(meta.Loop, alice, create)
}

func testPageLimits(r *rig) {
	r.repeat(meta.OK, root, meta.MaxList+1, func(i int) meta.Request { return meta.Request{Op: meta.OpCreate, Path: fmt.Sprint("f", i)} })
	reply := r.expect(meta.OK, root, meta.Request{Op: meta.OpList})
	if reply.Page.Len != meta.MaxList || !reply.More {
		r.t.Errorf("the model lists %d entries, want %d and more", reply.Page.Len, meta.MaxList)
	}
	// The first entry grows a byte at a time, so that some page ends exactly at PageBytes.
	r.repeat(meta.OK, root, 1200, func(i int) meta.Request {
		op := []meta.Op{meta.OpSymlink, meta.OpSetXattr}[i%2]
		return meta.Request{Op: op, Path: fmt.Sprint("b", i/2), Name: "x", Value: strings.Repeat("t", 100-i%2*90)}
	})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpCreate, Path: "a"})
	for n := range 150 {
		r.round(
			meta.Call{Caller: root, Request: meta.Request{Op: meta.OpSetAttr, Path: "a", Set: meta.SetContent, Value: strings.Repeat("l", 200+n)}},
			meta.Call{Caller: root, Request: meta.Request{Op: meta.OpList}},
			meta.Call{Caller: root, Request: meta.Request{Op: meta.OpList, Flags: meta.WithXattrs}},
		)
	}
}

// testStubs has just MaxStubs and MaxPlaces links, and then one more. Plain entries lie between them.
func testStubs(r *rig) {
	file := r.expect(meta.OK, root, meta.Request{Op: meta.OpCreate, Path: "000"}).Attr.Inode
	for links := 2; links <= max(meta.MaxStubs, meta.MaxPlaces)+1; links++ {
		r.round(
			meta.Call{Caller: root, Request: meta.Request{Op: meta.OpLink, Path: "000", ToPath: fmt.Sprintf("%03d", links)}},
			meta.Call{Caller: root, Request: meta.Request{Op: meta.OpCreate, Path: fmt.Sprintf("%03d+", links)}},
			meta.Call{Caller: root, Request: meta.Request{Op: meta.OpList}},
			meta.Call{Caller: root, Request: meta.Request{Op: meta.OpPlaces, At: file}},
		)
	}
}

// testEventLimits grows events a byte at a time past MaxEventPath and LightEventBytes, and then a page of them past PageBytes.
func testEventLimits(r *rig) {
	long := strings.Repeat("n", 250)
	path := "a/b"
	for _, made := range []string{"a", "a/b"} {
		r.expect(meta.OK, alice, meta.Request{Op: meta.OpMkdir, Path: made, Mode: 0o700})
		r.expect(meta.OK, alice, meta.Request{Op: meta.OpWatch, Path: made})
		r.expect(meta.OK, root, meta.Request{Op: meta.OpWatch, Path: made})
	}
	cursor := r.expect(meta.OK, alice, meta.Request{Op: meta.OpWatch, Path: "a"}).Cursor
	for range 3 {
		path += "/" + long
		r.expect(meta.OK, alice, meta.Request{Op: meta.OpMkdir, Path: path, Mode: 0o700})
	}
	answers := map[meta.Code]int{}
	for n := 1; n <= meta.MaxName; n++ {
		call := meta.Call{Caller: alice, Request: meta.Request{Op: meta.OpSetXattr, Path: path, Name: strings.Repeat("x", n)}}
		remove := call
		remove.Op = meta.OpRemoveXattr
		answers[meta.Code(r.round(call, remove).results.Reply(0)[0])]++
	}
	if answers[meta.OK] == 0 || answers[meta.NeedsHeavy] == 0 {
		r.t.Errorf("the events never passed LightEventBytes: %v", answers)
	}
	r.expect(meta.OK, alice, meta.Request{Op: meta.OpMkdir, Path: path + "/" + long, Mode: 0o700, Flags: meta.Heavy})
	r.repeat(meta.OK, alice, 30, func(i int) meta.Request {
		return meta.Request{Op: meta.OpCreate, Path: path + "/" + long + "/" + strings.Repeat("f", 1+i), Flags: meta.Heavy}
	})
	for more := true; more; {
		page := r.expect(meta.OK, alice, meta.Request{Op: meta.OpChanges, Path: "a", Cursor: cursor, Flags: meta.WithDetails})
		cursor = page.Cursor
		more = page.More
	}
}

func testRing(r *rig, caller meta.Caller, capacity int) {
	r.expect(meta.OK, caller, meta.Request{Op: meta.OpMkdir, Path: "d", Mode: 0o700})
	changes := meta.Request{Op: meta.OpChanges, Path: "d"}
	changes.Cursor = r.expect(meta.OK, caller, meta.Request{Op: meta.OpWatch, Path: "d"}).Cursor
	touch := func(int) meta.Request { return meta.Request{Op: meta.OpSetAttr, Path: "d", Set: meta.SetAtime} }
	r.repeat(meta.OK, caller, capacity, touch)
	r.expect(meta.OK, caller, changes)
	r.repeat(meta.OK, caller, 1, touch)
	r.refuse(meta.CursorExpired, caller, changes)
	changes.Cursor++
	r.expect(meta.OK, caller, changes)
	// The old view must still show what the ring has since dropped.
	r.hosts[0].behind = 3
	r.expect(meta.OK, caller, changes)
	r.repeat(meta.OK, caller, 3000, touch)
	r.expect(meta.OK, caller, meta.Request{Op: meta.OpUnwatch, Path: "d"})
	for range meta.OwnerEvents / meta.PurgeEvents {
		r.purge()
	}
}

func testKeptMoves(r *rig) {
	for _, path := range []string{"a", "a/d", "b", "b/d"} {
		r.expect(meta.OK, alice, meta.Request{Op: meta.OpMkdir, Path: path, Mode: 0o700})
	}
	swap := func(int) meta.Request {
		return meta.Request{Op: meta.OpRename, Path: "a/d", ToPath: "b/d", Flags: meta.Exchange}
	}
	expectListed := func(cursor uint64, want int) {
		r.t.Helper()
		got := len(r.expect(meta.OK, bob, meta.Request{Op: meta.OpMoves, Cursor: cursor}).Moves.Directories)
		if got != want {
			r.t.Errorf("%d moves follow %d, want %d", got, cursor, want)
		}
	}
	r.repeat(meta.OK, alice, meta.KeptMoves/2, swap)
	expectListed(0, meta.MaxList)
	r.repeat(meta.OK, alice, 1, swap)
	r.restart()
	expectListed(1, 0)
	expectListed(2, meta.MaxList)
	expectListed(meta.KeptMoves, 2)
	// The old view must still show what has since been deleted.
	r.hosts[0].behind = 3
	expectListed(2, meta.MaxList)
	r.repeat(meta.OK, alice, 3000, swap)
}

// testMovedAnchors has a rename raise one directory more than a light request may, and then just as many.
func testMovedAnchors(r *rig) {
	d := r.chain(meta.Root, meta.LightAnchors+1)
	r.expect(meta.OK, root, meta.Request{Op: meta.OpCreate, Path: "f"})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpRetain, Path: "f", RetainMode: meta.Governance, Until: r.next.WallTime + int64(time.Hour)})
	move := meta.Request{Op: meta.OpRename, Path: "f", ToAt: d[meta.LightAnchors+1], ToPath: "f", Flags: meta.Override}
	r.expect(meta.NeedsHeavy, root, move)
	move.ToAt = d[meta.LightAnchors]
	r.expect(meta.OK, root, move)
}

func testMaxLocks(r *rig) {
	first := r.openSessions(root, 2)
	lock := func(session uint64) func(int) meta.Request {
		handle := r.expect(meta.OK, root, meta.Request{Op: meta.OpOpen, Session: session, ID: 1, Access: meta.Read}).Handle
		return func(i int) meta.Request {
			space := []meta.LockSpace{meta.Flock, meta.Fcntl}[i%2]
			return meta.Request{Op: meta.OpAcquire, Session: session, ID: uint64(2 + i), Handle: handle, Space: space, LeaseMode: meta.Shared, TTL: 1000}
		}
	}
	r.repeat(meta.OK, root, meta.MaxLocks, lock(first))
	other := lock(first + 1)
	r.refuse(meta.NoSpace, root, other(0))
	r.expect(meta.OK, root, meta.Request{Op: meta.OpAcquire, Session: first + 1, ID: 500, LeaseMode: meta.Exclusive, TTL: 1000})
	// Dead locks count until the purge takes them.
	r.expect(meta.OK, root, meta.Request{Op: meta.OpCloseSession, Session: first})
	r.refuse(meta.NoSpace, root, other(1))
	r.purge()
	r.expect(meta.OK, root, other(2))
}

// testHandleCollision repeats a seed, so that each Open first draws the handles
// of those before it. Only the session's own count as taken.
func testHandleCollision(r *rig) {
	first := r.openSessions(root, 2)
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
	r.repeat(meta.OK, root, meta.MaxLinks-1, func(i int) meta.Request {
		return meta.Request{Op: meta.OpLink, Path: "f", ToPath: fmt.Sprint(i)}
	})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpHold, Path: "f", Name: "checked later"})
	r.refuse(meta.TooManyLinks, root, meta.Request{Op: meta.OpLink, Path: "f", ToPath: "g"})
}

// drain purges until nothing but the globals changes, with a restart now and then.
func (r *rig) drain() {
	for i := 0; ; i++ {
		changes := r.purge().results.Changes
		first, rest, _ := changes.Next()
		if len(changes) == 0 || string(first.Key) == "g" && len(rest) == 0 {
			return
		}
		if i%4 == 1 {
			r.restart()
		}
	}
}

// testPurgeWork ends sessions whose records have every cost, so that purges stop among all kinds.
func testPurgeWork(r *rig) {
	const sessions = 6
	first := r.openSessions(root, sessions)
	r.expect(meta.OK, root, meta.Request{Op: meta.OpMkdir, Path: "vault"})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpMakeVault, Path: "vault", TTL: 1000})
	r.repeat(meta.OK, root, 3000, func(i int) meta.Request {
		file := i / 5
		request := meta.Request{Session: first + uint64(file*file%sessions), ID: uint64(1 + i), Path: fmt.Sprint([]string{"f", "vault/f"}[file%2], file)}
		request.Op = []meta.Op{meta.OpCreate, meta.OpSetXattr, meta.OpOpen, meta.OpAcquire, meta.OpUnlink}[i%5]
		if request.Op == meta.OpUnlink && file%3 != 0 {
			request.Op = meta.OpNonce
		}
		request.Access = meta.Access(file / 2 % 4)
		request.Size = uint64(file % 7 % 2)
		request.Name = "x"
		request.Value = strings.Repeat("v", file%5*100)
		request.LeaseMode = meta.Shared
		request.TTL = 1000
		return request
	})
	r.repeat(meta.OK, root, sessions, func(i int) meta.Request { return meta.Request{Op: meta.OpCloseSession, Session: first + uint64(i)} })
	r.drain()

	// The work runs out just before a session's own record, and then just after it.
	for _, records := range []int{meta.PurgeWork, meta.PurgeWork - 1} {
		first = r.openSessions(root, 2)
		r.repeat(meta.OK, root, records, func(i int) meta.Request { return meta.Request{Op: meta.OpNonce, Session: first, ID: uint64(1 + i)} })
		r.expect(meta.OK, root, meta.Request{Op: meta.OpRevoke, Name: root.Name})
		r.drain()
	}
}

// testPurgeRetries has purges that stop for the records that they visit (just
// enough, and more), for the sessions that they visit, and at the last session.
func testPurgeRetries(r *rig) {
	first := r.openSessions(root, 2*meta.PurgeSessions+13)
	for n, records := range []int{meta.PurgeRetries / 2, meta.PurgeRetries / 2, 1000, 1000, 1000, 1000} {
		r.repeat(meta.OK, root, records, func(i int) meta.Request {
			return meta.Request{Op: meta.OpNonce, Session: first + uint64(3*n), ID: uint64(1 + i)}
		})
	}
	for i := range 12 {
		r.wait(meta.PurgeRetryMillis * time.Millisecond)
		if i == 5 {
			r.wait(meta.RetryKeepMillis * time.Millisecond)
		}
		r.purge()
		if i%3 == 0 {
			r.restart()
		}
	}
}

// testPurgeJobs has jobs whose places lie at many depths, some beyond MaxSteps, and are changed in mid-pass.
func testPurgeJobs(r *rig) {
	d := r.chain(meta.Root, meta.MaxSteps-1)
	r.expect(meta.OK, root, meta.Request{Op: meta.OpWatch})
	depths := []int{0, 0, 0, 0, 1, 6, meta.PurgeSteps/2 - 2, meta.PurgeSteps/2 - 2, meta.PurgeSteps - 2, meta.MaxSteps - 2, meta.MaxSteps - 1}
	change := func(i int) meta.Request {
		return meta.Request{Op: meta.OpSetAttr, Path: fmt.Sprint("f", i), Set: meta.SetAtime, Flags: meta.Heavy}
	}
	r.repeat(meta.OK, root, 3, func(i int) meta.Request { return meta.Request{Op: meta.OpCreate, Path: fmt.Sprint("f", i)} })
	r.repeat(meta.OK, root, 9*len(depths), func(i int) meta.Request {
		return meta.Request{Op: meta.OpLink, Path: fmt.Sprint("f", i%3), ToAt: d[depths[i%len(depths)]], ToPath: fmt.Sprint(i), Flags: meta.Heavy}
	})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpMkdir, Path: "e"})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpRename, Path: "d", ToPath: "e/d"})
	r.repeat(meta.OK, root, 3, change)
	r.purge()
	r.repeat(meta.OK, root, 2, change)
	r.drain()
}

// grants returns requests that each take one more of a table. They share one slot, and so one retry record.
func grants(r *rig, caller meta.Caller, op meta.Op) func(int) meta.Request {
	request := meta.Request{Op: op, TTL: meta.MaxTTLMillis}
	if op != meta.OpOpenSession {
		request.Session = r.openSessions(caller, 1)
	}
	if op == meta.OpAcquire {
		request.LeaseMode = meta.Shared
	}
	return func(int) meta.Request {
		request.ID += 2 * meta.RetrySlots // refuse uses the next as well
		return request
	}
}

func testShare(r *rig, op meta.Op, share int) {
	one := grants(r, alice, op)
	last := r.repeat(meta.OK, alice, share, one)
	r.refuse(meta.NoSpace, alice, one(0))
	r.expect(meta.OK, bob, grants(r, bob, op)(0))
	if op != meta.OpOpenSession {
		create := one(0)
		create.Op = meta.OpCreate
		create.Path = "f"
		create.Flags = meta.AndOpen
		r.expect(meta.NoSpace, alice, create)
	}
	if op == meta.OpAcquire {
		open := one(0)
		open.Op = meta.OpOpen
		open.Access = meta.Read
		r.expect(meta.NoSpace, alice, open)
		open.ID++
		open.LeaseMode = 0
		lock := one(0)
		lock.Space = meta.Flock
		lock.Handle = r.expect(meta.OK, alice, open).Handle
		r.expect(meta.NoSpace, alice, lock)
	}
	// The name is the same, and the shares are an administrator's.
	r.expect(meta.OK, meta.Caller{Name: alice.Name, Admin: true, User: alice.User}, one(0))
	r.expect(meta.OK, root, meta.Request{Op: meta.OpSetShares, Name: alice.Name, Limit: 2})
	r.expect(meta.OK, alice, one(0))
	r.expect(meta.OK, root, meta.Request{Op: meta.OpSetShares, Name: alice.Name})
	// What an ended session has counts until the purge deletes it.
	ended := max(one(0).Session, last.Session)
	r.repeat(meta.OK, alice, 1, func(int) meta.Request { return meta.Request{Op: meta.OpCloseSession, Session: ended} })
	r.expect(meta.OK, root, meta.Request{Op: meta.OpRevoke, Name: alice.Name, Flags: meta.Override})
	one = grants(r, alice, op)
	r.refuse(meta.NoSpace, alice, one(0))
	r.purge()
	r.expect(meta.OK, alice, one(0))
}

// testTotal fills a table up to what users may have, and then the operators' reserve.
func testTotal(r *rig, op meta.Op, forUsers, forAll int) {
	operator := grants(r, root, op)
	user := grants(r, admin, op)
	r.repeat(meta.OK, root, forUsers-1, operator)
	r.expect(meta.OK, admin, user(0))
	r.refuse(meta.NoSpace, admin, user(0))
	r.repeat(meta.OK, root, forAll-forUsers, operator)
	r.refuse(meta.NoSpace, root, operator(0))
}

func testWatchQuota(r *rig) {
	watch := func(i int) meta.Request { return meta.Request{Op: meta.OpWatch, Path: fmt.Sprint(i)} }
	r.repeat(meta.OK, alice, meta.MaxWatches+1, func(i int) meta.Request { return meta.Request{Op: meta.OpMkdir, Path: fmt.Sprint(i), Mode: 0o700} })
	r.repeat(meta.OK, alice, meta.ShareWatches, watch)
	r.expect(meta.OK, alice, watch(0))
	r.refuse(meta.NoSpace, alice, watch(meta.ShareWatches))
	// An ended feed counts until the purge deletes it.
	r.expect(meta.OK, alice, meta.Request{Op: meta.OpCreate, Path: "0/f"})
	r.expect(meta.OK, alice, meta.Request{Op: meta.OpUnwatch, Path: "0"})
	r.refuse(meta.NoSpace, alice, watch(0))
	r.purge()
	r.expect(meta.OK, alice, watch(0))

	r.repeat(meta.OK, root, meta.UserWatches-meta.ShareWatches-1, watch)
	r.expect(meta.OK, super, watch(meta.MaxWatches-meta.ShareWatches-1))
	r.refuse(meta.NoSpace, super, watch(meta.MaxWatches))
	r.repeat(meta.OK, root, meta.MaxWatches-meta.ShareWatches, watch)
	r.refuse(meta.NoSpace, root, watch(meta.MaxWatches))
	if !r.expect(meta.OK, root, meta.Request{Op: meta.OpRevoke, Name: root.Name}).More || r.expect(meta.OK, root, meta.Request{Op: meta.OpRevoke, Name: alice.Name}).More {
		r.t.Error("the model says more when all watches fit in one revocation, or not when they do not")
	}
}

// spread puts write i in a slot of its own, among sessions from the first on. Each pass reuses the slots.
func spread(request meta.Request, first uint64, pass int) func(int) meta.Request {
	return func(i int) meta.Request {
		request.Session = first + uint64(i/meta.RetrySlots)
		request.ID = uint64((pass+1)*meta.RetrySlots + i%meta.RetrySlots)
		return request
	}
}

func testRetryUnits(r *rig) {
	first := r.openSessions(alice, meta.ShareRetries/meta.RetrySlots+1)
	nonce := meta.Request{Op: meta.OpNonce}
	r.repeat(meta.OK, alice, meta.ShareRetries, spread(nonce, first, 0))
	r.refuse(meta.Overloaded, alice, spread(nonce, first, 0)(meta.ShareRetries))
	// Slots that have a record can grow, from one unit to five, until the name has twice its share.
	r.expect(meta.OK, alice, meta.Request{Op: meta.OpCreate, Path: "f", Value: strings.Repeat("l", meta.MaxLocator)})
	large := spread(meta.Request{Op: meta.OpSetAttr, Path: "f"}, first, 1)
	r.repeat(meta.OK, alice, meta.ShareRetries/4, large)
	r.refuse(meta.Overloaded, alice, large(meta.ShareRetries/4))
	r.expect(meta.OK, alice, large(0))
	r.expect(meta.OK, alice, meta.Request{Op: meta.OpKeepAlive, Session: first})
	r.wait(meta.RetryKeepMillis * time.Millisecond)
	r.purge()
	// The first has taken only what used up the spare units.
	r.wait(meta.PurgeRetryMillis * time.Millisecond)
	r.purge()
	r.expect(meta.OK, alice, spread(nonce, first, 5)(0))
}

func testAllRetryUnits(r *rig) {
	first := r.openSessions(root, meta.MaxRetries/meta.RetrySlots+1)
	user := spread(meta.Request{Op: meta.OpNonce}, r.openSessions(admin, 1), 0)
	operator := spread(meta.Request{Op: meta.OpNonce}, first, 0)
	r.repeat(meta.OK, root, meta.UserRetries-1, operator)
	r.expect(meta.OK, admin, user(0))
	r.refuse(meta.Overloaded, admin, user(1))
	r.repeat(meta.OK, root, meta.MaxRetries-meta.UserRetries, func(i int) meta.Request { return operator(meta.UserRetries - 1 + i) })
	r.refuse(meta.Overloaded, root, operator(meta.MaxRetries))
	r.expect(meta.OK, root, spread(meta.Request{Op: meta.OpNonce}, first, 1)(0))
}
