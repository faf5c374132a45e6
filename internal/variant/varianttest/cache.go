package varianttest

import (
	"fmt"
	"slices"
	"time"

	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

// This file presses on cache leases (§21).

// cacheHolder is a cache lease that was granted lately, and may have ended.
type cacheHolder struct {
	name  string
	lease uint64
}

var cacheProfile = profile{
	name: "caches",
	weights: map[meta.Op]int{
		meta.OpCache: 25, meta.OpRenewCache: 12, meta.OpReleaseCache: 25,
		meta.OpLink: 30, meta.OpHold: 5, meta.OpUnhold: 20, meta.OpMakeVault: 3, meta.OpCloseSession: 3,
	},
	setUp: func(g *generator) {
		makeVaults(g)
		g.mkdirs("a", "b", "ab", "a/a", "a/b")
	},
	stories: []func(*generator){writeBesideHolder, writeBesideHolder, writeThrough, writeThrough, crossedLeases, deposit, failedDeposit, orphanTale},

	storyEvery: 40, longestRound: 100, breadth: 45, anchorEvery: 3, oddNameEvery: 30,
}

func (g *generator) cacheTTL() uint32 {
	return pick[uint32](g, meta.MinTTLMillis, 100, meta.MaxCacheMillis)
}

// fitCaching completes a call, in a profile that has cache leases. It draws nothing in any other.
func (g *generator) fitCaching(call *meta.Call) {
	if g.weights[meta.OpCache] == 0 {
		return
	}
	switch {
	case call.Op == meta.OpCache:
		place := g.place(pick(g, &g.inodes, g.anyDirectories(), g.anyDirectories()), false)
		call.At, call.Path = place.At, place.Path
		if g.oneIn(2) {
			call.Caller.Name = g.freshName()
		}
	case call.Op.IsCaching():
		call.Value = ""
		for range pick(g, 1, 1, 2, 5, meta.CacheBatch) {
			call.Value += meta.NumberList(g.heldLease(call))
		}
	case g.oneIn(5):
		call.LeaseMode = 0
		if !call.TakesCached() {
			return
		}
		call.Cached = g.heldLease(call)
	default:
		return
	}
	call.TTL = g.cacheTTL()
	if call.Op.IsCaching() {
		call.Session = 0
		call.Handle = 0
	}
}

// heldLease returns a number that may be a cache lease, and may give the call its holder's name. Other timers' numbers must be left alone.
func (g *generator) heldLease(call *meta.Call) uint64 {
	h := pickRecent(g, g.holders)
	if h.name != "" && g.oneIn(2) {
		call.Caller.Name = h.name
	}
	if g.oneIn(10) {
		h.lease = pick(g, g.deadlines.timers()...).ID
	}
	return h.lease
}

// freshOperator is not banned, as the usual callers mostly are.
func (g *generator) freshOperator() meta.Caller { return meta.Caller{Name: g.freshName(), Admin: true} }

func (g *generator) takeCacheLease(caller meta.Caller, at uint64, path string) uint64 {
	return leaseIn(g.as(caller, meta.Request{Op: meta.OpCache, At: at, Path: path, TTL: g.cacheTTL()}))
}

func leaseIn(reply meta.Reply) uint64 {
	if reply.Cache == nil {
		return 0
	}
	return reply.Cache.ID
}

// furnish makes a directory with a file f that has a hold, a file g that has an xattr, a directory d, and a file with the link l, which has or had another, m.
func (g *generator) furnish() uint64 {
	directory := g.as(root, meta.Request{Op: meta.OpMkdir, At: g.anyDirectory(), Path: g.freshName(), Mode: 0o777}).Attr.Inode
	if directory == 0 {
		return 0
	}
	for _, request := range []meta.Request{
		{Op: meta.OpCreate, Path: "f"}, {Op: meta.OpHold, Path: "f", Name: "b"},
		{Op: meta.OpCreate, Path: "g"}, {Op: meta.OpSetXattr, Path: "g", Name: "a"},
		{Op: meta.OpMkdir, Path: "d"}, {Op: meta.OpCreate, Path: "l"}, {Op: meta.OpLink, Path: "l", ToAt: directory, ToPath: "m"},
	} {
		request.At = directory
		g.as(root, request)
	}
	if g.oneIn(3) {
		g.as(root, meta.Request{Op: meta.OpUnlink, At: directory, Path: "m"})
	}
	return directory
}

// furnishedWrite returns a write that succeeds in a directory which has just been furnished.
func (g *generator) furnishedWrite(directory uint64) meta.Request {
	request := pick(g, []meta.Request{
		{Op: meta.OpCreate, Path: "n", Flags: meta.AndOpen}, {Op: meta.OpMkdir, Path: "n"},
		{Op: meta.OpMknod, Path: "n", Type: meta.TypeFIFO}, {Op: meta.OpSymlink, Path: "n", Value: "g"},
		{Op: meta.OpLink, Path: pick(g, "g", "l"), ToPath: "d/n"}, {Op: meta.OpUnlink, Path: pick(g, "g", "l")}, {Op: meta.OpRmdir, Path: "d"},
		{Op: meta.OpRename, Path: pick(g, "g", "d", "l"), ToPath: pick(g, "n", "m")},
		{Op: meta.OpSetAttr, Path: pick(g, "", "g", "d", "l"), Set: pick(g, 0, meta.SetMode, meta.SetMode)},
		{Op: meta.OpSetXattr, Path: "g", Name: "b"}, {Op: meta.OpRemoveXattr, Path: "g", Name: "a"},
		{Op: meta.OpRetain, Path: "g"}, {Op: meta.OpHold, Path: "f", Name: "a"}, {Op: meta.OpUnhold, Path: "f", Name: "b"},
		{Op: meta.OpMakeVault, Path: "d"}, {Op: meta.OpWatch}, {Op: meta.OpUnwatch},
	}...)
	request.At = directory
	request.ToAt = directory
	request.TTL = g.cacheTTL()
	return request
}

// writeBesideHolder sends one write before and after a release, with the same ID.
func writeBesideHolder(g *generator) {
	directory := g.furnish()
	if directory == 0 {
		return
	}
	holder := g.freshOperator()
	leases := meta.NumberList(g.takeCacheLease(holder, directory, pick(g, "", "", "d")), g.takeCacheLease(holder, directory, pick(g, "", "d", "none")))
	c := g.newClient(root)
	var request meta.Request
	for range 6 {
		request = g.furnishedWrite(directory)
		g.in(c, request)
	}
	if g.oneIn(2) {
		g.as(holder, meta.Request{Op: meta.OpReleaseCache, Value: leases})
	}
	c.lastID--
	g.in(c, request)
	g.as(root, meta.Request{Op: meta.OpUnhold, At: directory, Path: "f", Name: "b"})
}

// writeThrough hands a lease from write to write, and repeats some of them.
func writeThrough(g *generator) {
	directory := g.furnish()
	if directory == 0 {
		return
	}
	c := g.newClient(g.freshOperator())
	lease := g.takeCacheLease(c.caller, directory, pick(g, "", "", "d"))
	for range 8 {
		request := g.furnishedWrite(directory)
		if g.oneIn(5) {
			handle := g.in(c, meta.Request{Op: meta.OpOpen, At: directory, Path: "g", Access: meta.Write}).Handle
			request = meta.Request{Op: meta.OpClose, Handle: handle, Flags: meta.AndSet, Set: meta.SetContent, TTL: 100}
		}
		request.Cached = lease
		successor := leaseIn(g.in(c, request))
		if g.oneIn(4) {
			c.lastID--
			request.Cached = pick(g, lease, successor)
			g.in(c, request)
		}
		lease = max(lease, successor)
	}
}

// crossedLeases has a rename disturb four directories, of which any may be leased or contended.
func crossedLeases(g *generator) {
	from, to := g.furnish(), g.furnish()
	if from == 0 || to == 0 {
		return
	}
	holder := g.freshOperator()
	var lease uint64
	for range 2 {
		request := meta.Request{Op: meta.OpCache, At: pick(g, from, to), Path: pick(g, "", "d"), TTL: g.cacheTTL(), Set: meta.SetAtimeNow}
		lease = leaseIn(g.as(holder, request))
		request.Op = pick(g, meta.OpSetAttr, meta.OpStat, meta.OpStat)
		g.as(root, request)
	}
	g.as(holder, meta.Request{Op: meta.OpRename, At: from, Path: "d", ToAt: to, ToPath: "d", Flags: pick(g, 0, meta.Exchange), Cached: lease, TTL: 100})
}

func cacheRequest(path string) meta.Request {
	return meta.Request{Op: meta.OpCache, Path: path, TTL: meta.MaxCacheMillis}
}

// testCacheQuota also shows that recalls and bans are not counted, and that a successor needs no room.
func testCacheQuota(r *rig) {
	r.expect(meta.OK, alice, meta.Request{Op: meta.OpMkdir, Path: "d", Mode: 0o777})
	own := leaseIn(r.expect(meta.OK, alice, cacheRequest("d")))
	last := leaseIn(r.repeat(meta.OK, alice, meta.ShareCacheLeases-1, func(int) meta.Request { return cacheRequest("") }))
	r.refuse(meta.NoSpace, alice, cacheRequest("d"))
	own = leaseIn(r.expect(meta.OK, alice, meta.Request{Op: meta.OpCreate, Path: "d/f", Cached: own, TTL: 100}))
	r.refuse(meta.NoSpace, alice, cacheRequest("d"))
	r.refuse(meta.Cached, bob, meta.Request{Op: meta.OpCreate, Path: "f"})
	r.wait(meta.RecallMillis * time.Millisecond)
	r.expect(meta.OK, alice, meta.Request{Op: meta.OpReleaseCache, Value: meta.NumberList(last, own)})
	r.refuse(meta.NoSpace, alice, cacheRequest("d"))
	if !raceDetector {
		r.repeat(meta.OK, root, meta.UserCacheLeases-meta.ShareCacheLeases+1, func(int) meta.Request { return cacheRequest("d") })
		r.expect(meta.OK, bob, cacheRequest("d"))
		r.expect(meta.NoSpace, bob, cacheRequest("d"))
		last := leaseIn(r.repeat(meta.OK, root, meta.MaxCacheLeases-meta.UserCacheLeases, func(int) meta.Request { return cacheRequest("d") }))
		r.refuse(meta.NoSpace, root, cacheRequest("d"))
		r.expect(meta.OK, root, meta.Request{Op: meta.OpReleaseCache, Value: meta.NumberList(last)})
		r.expect(meta.OK, root, cacheRequest("d"))
	}
}

// testCacheTimers has the timers of all three kinds of record. One lease is decided before it has fired, and becomes a ban.
func testCacheTimers(f *referee) {
	send := func(caller meta.Caller, request meta.Request) uint64 {
		return leaseIn(f.decode(f.apply(meta.Call{Caller: caller, Request: request}).results.Reply(0)))
	}
	decide := func(numbers ...uint64) {
		for _, number := range numbers {
			f.next.Decisions = append(f.next.Decisions, variant.Timer{ID: number, Deadline: f.deadlines[number]})
			f.next.LeaseTime = max(f.next.LeaseTime, f.deadlines[number])
		}
		slices.SortFunc(f.next.Decisions, compareTimers)
		f.apply()
	}
	for i, restarts := range []bool{false, true} {
		path := fmt.Sprint(i)
		send(root, meta.Request{Op: meta.OpMkdir, Path: path, Mode: 0o777})
		successor := send(root, meta.Request{Op: meta.OpCreate, Path: path + "/own", Cached: send(root, cacheRequest(path)), TTL: 200})
		renewed, released, early := send(alice, cacheRequest(path)), send(bob, cacheRequest(path)), send(carol, cacheRequest(path))
		f.pass(100*time.Millisecond, 10*time.Millisecond)
		send(alice, meta.Request{Op: meta.OpRenewCache, Value: meta.NumberList(renewed), TTL: meta.MaxCacheMillis})
		send(root, meta.Request{Op: meta.OpCreate, Path: path + "/f"})
		send(carol, meta.Request{Op: meta.OpReleaseCache, Value: meta.NumberList(early)})
		if restarts {
			f.restart()
			for timer := range f.timers {
				f.timers[timer] = &timerHistory{}
			}
		}
		f.pass(300*time.Millisecond, 10*time.Millisecond)
		send(bob, meta.Request{Op: meta.OpReleaseCache, Value: meta.NumberList(released)})
		decide(successor, renewed)
		f.pass(11*time.Second, 50*time.Millisecond)
		decide(successor, renewed, released)
	}
}
