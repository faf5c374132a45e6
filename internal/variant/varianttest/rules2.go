package varianttest

import (
	"fmt"
	"math"

	"ledgerline/meta"
)

// What the suite adds for version 2 of the rules (spec/SPEC.md §12).

// linkCalls starts at inodes that have several links, and now and then gives
// one more links than it can list.
func (g *generator) linkCalls() (calls []meta.Call) {
	for range g.IntN(3) {
		call := meta.Call{Caller: pick(g, alice, bob, carol)}
		call.Op = pick(g, meta.OpStat, meta.OpListXattr, meta.OpSetAttr, meta.OpLink)
		call.At = pick(g, g.linked...)
		call.ToAt, call.ToPath = g.place(true)
		calls = append(calls, call)
	}
	if g.oneIn(40) {
		calls = append(calls, g.manyLinks()...)
	}
	return calls
}

// manyLinks makes a file with more than MaxParents links, and removes the oldest.
func (g *generator) manyLinks() (calls []meta.Call) {
	links := make([]meta.Request, meta.MaxParents+3)
	for i := range links {
		_, directories := g.descend(true)
		links[i].At = directories[len(directories)-1]
		links[i].Path = fmt.Sprint("link", g.rig.next.Number, "-", i)
	}
	add := func(op meta.Op, request meta.Request) {
		request.Op = op
		request.Mode = 0o666
		calls = append(calls, meta.Call{Caller: root, Request: request})
	}
	add(meta.OpCreate, links[0])
	for _, link := range links[1:] {
		add(meta.OpLink, meta.Request{At: links[0].At, Path: links[0].Path, ToAt: link.At, ToPath: link.Path})
	}
	last := links[len(links)-1]
	add(meta.OpSetAttr, last)
	for _, link := range links[:len(links)-1-g.IntN(4)] {
		add(meta.OpUnlink, link)
	}
	add(meta.OpSetAttr, last)
	return calls
}

// lockCalls takes and tests locks on few bytes, so that they often just touch.
// Open is among them because it must ignore the fields of a lock.
func (g *generator) lockCalls() (calls []meta.Call) {
	if len(g.sessions) == 0 {
		return nil
	}
	for range g.IntN(5) {
		c := pick(g, g.sessions...)
		c.lastID++
		call := meta.Call{Caller: c.caller, Request: meta.Request{Session: c.number, ID: c.lastID}}
		call.Op = pick(g, meta.OpAcquire, meta.OpAcquire, meta.OpGetLease)
		call.Handle = pick(g, pick(g, c.rootHandles, c.handles)...)
		call.LeaseMode = pick(g, meta.Shared, meta.Exclusive)
		call.TTL = pick[uint32](g, 100, 1000, 5000)
		call.Space = pick(g, meta.Flock, meta.Fcntl, meta.Fcntl)
		if call.Space == meta.Fcntl {
			call.Start = pick[uint64](g, 0, 1, 2, 3, 200, math.MaxInt64)
			call.Length = min(pick[uint64](g, 0, 1, 1, 2, 1<<63), 1<<63-call.Start)
		}
		if call.Handle == 0 || g.oneIn(8) {
			call.Op = meta.OpOpen
			call.Handle = 0
			call.At = pick(g, meta.Root, pick(g, g.linked...))
			call.Access = pick(g, meta.Read, meta.Read|meta.Write)
			call.LeaseMode = pick(g, 0, 0, 0, call.LeaseMode)
		}
		calls = append(calls, call)
	}
	return calls
}

var wantedUnderRules2 = []string{
	"lock 1 Acquire OK", "lock 1 Acquire CONFLICT", "lock 1 Acquire ACCESS_DENIED", "lock 1 found",
	"lock 2 Acquire OK", "lock 2 Acquire CONFLICT", "lock 2 Acquire ACCESS_DENIED", "lock 2 found",
	"lock 2 GetLease ACCESS_DENIED", "lock 2 GetLease BAD_HANDLE", "lock 2 Open OK",
	"more links than are listed", "no parent",
}

func (seen coverage) noteRules2(call *meta.Call, reply *meta.Reply) {
	if call.Space != 0 {
		seen[fmt.Sprintf("lock %d %v %v", call.Space, call.Op, reply.Code.String())]++
	}
	if call.Space != 0 && call.Op == meta.OpGetLease && reply.Lease.ID != 0 {
		seen[fmt.Sprintf("lock %d found", call.Space)]++
	}
	if call.Op == meta.OpLink && reply.Attr.Nlink > meta.MaxParents {
		seen["more links than are listed"]++
	}
	if reply.Attr.Inode != 0 && reply.Attr.Parent == 0 {
		seen["no parent"]++
	}
}

// testMaxLocks fills an inode with locks, which leaves room on another and for a lease.
func testMaxLocks(r *rig) {
	first := r.openSessions(2)
	lastID := uint64(0)
	locker := func(session uint64, path string) func(space meta.LockSpace, start uint64) meta.Request {
		lastID++
		open := meta.Request{Op: meta.OpOpen, Session: session, ID: lastID, Path: path, Access: meta.Read | meta.Write}
		handle := r.expect(meta.OK, root, open).Handle
		return func(space meta.LockSpace, start uint64) meta.Request {
			lastID += 2 // refuse uses the next as well
			request := meta.Request{Op: meta.OpAcquire, Session: session, ID: lastID, Handle: handle, LeaseMode: meta.Exclusive, TTL: 1000}
			request.Space = space
			if space == meta.Fcntl {
				request.Start = start
				request.Length = 1
			}
			return request
		}
	}
	r.expect(meta.OK, root, meta.Request{Op: meta.OpCreate, Path: "f"})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpCreate, Path: "g"})
	filler := locker(first, "f")
	other := locker(first+1, "f")
	elsewhere := locker(first, "g")
	r.repeat(meta.OK, meta.MaxLocks, func(i int) meta.Request { return filler(meta.Fcntl, uint64(i)) })
	r.refuse(meta.NoSpace, other(meta.Fcntl, meta.MaxLocks))
	r.expect(meta.NoSpace, root, other(meta.Flock, 0))
	r.expect(meta.Conflict, root, other(meta.Fcntl, meta.MaxLocks-1))
	r.expect(meta.OK, root, other(0, 0))
	r.expect(meta.OK, root, elsewhere(meta.Fcntl, 0))
	r.expect(meta.OK, root, meta.Request{Op: meta.OpCloseSession, Session: first})
	r.expect(meta.OK, root, other(meta.Fcntl, 0))
	r.finish()
}

// testLocksAreLeases fills a session with leases, which leaves no room for a lock.
func testLocksAreLeases(r *rig) {
	session := r.openSessions(1)
	handle := r.expect(meta.OK, root, meta.Request{Op: meta.OpOpen, Session: session, ID: 1, Access: meta.Read}).Handle
	acquire := func(id int, space meta.LockSpace) meta.Request {
		return meta.Request{Op: meta.OpAcquire, Session: session, ID: uint64(id), Handle: handle, LeaseMode: meta.Shared, TTL: 1000, Space: space}
	}
	r.expect(meta.OK, root, acquire(2, meta.Flock))
	r.repeat(meta.OK, meta.MaxPerSession-1, func(i int) meta.Request { return acquire(3+i, 0) })
	r.refuse(meta.NoSpace, acquire(100_000, 0))
	r.expect(meta.NoSpace, root, acquire(100_002, meta.Flock))
}

// testDeepParent has a link too deep to check, which matters only if it is the first.
func testDeepParent(r *rig) {
	// The directory at depth d is inode d+1.
	r.repeat(meta.OK, meta.MaxDepth, func(i int) meta.Request {
		return meta.Request{Op: meta.OpMkdir, At: uint64(i + 1), Path: "d", Mode: 0o777}
	})
	const deepest = meta.MaxDepth + 1
	r.expect(meta.OK, root, meta.Request{Op: meta.OpMkdir, Path: "closed", Mode: 0o700})
	file := r.expect(meta.OK, root, meta.Request{Op: meta.OpCreate, At: deepest, Path: "f"}).Attr.Inode
	r.expect(meta.OK, root, meta.Request{Op: meta.OpLink, At: file, ToPath: "closed/f"})
	r.expect(meta.Loop, alice, meta.Request{Op: meta.OpStat, At: file})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpLink, At: file, ToAt: deepest, ToPath: "g"})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpUnlink, At: deepest, Path: "f"})
	r.expect(meta.AccessDenied, alice, meta.Request{Op: meta.OpStat, At: file})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpLink, At: file, ToAt: deepest - 1, ToPath: "f"})
	r.expect(meta.OK, alice, meta.Request{Op: meta.OpStat, At: file})
}
