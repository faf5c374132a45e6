package varianttest

import (
	"fmt"
	"slices"
	"strings"

	"ledgerline/meta"
)

// This file reaches the limits on files that have many links, holders or locks.

// testSpread grows a file's spread a step at a time past both limits, and then sinks one place beyond MaxSteps.
func testSpread(r *rig) {
	d := r.chain(meta.Root, meta.MaxSteps-1)
	cursor := r.expect(meta.OK, root, meta.Request{Op: meta.OpWatch, Path: "d"}).Cursor
	link := func(file, name string, depth int) {
		r.expect(meta.OK, root, meta.Request{Op: meta.OpLink, Path: file, ToAt: d[depth-1], ToPath: name, Flags: meta.Heavy})
	}
	// change expects so many events from the write itself.
	change := func(code meta.Code, file string, flags meta.Flags, want int) {
		r.t.Helper()
		cursor = r.expect(meta.OK, root, meta.Request{Op: meta.OpChanges, Path: "d", Cursor: cursor}).Cursor
		r.expect(code, root, meta.Request{Op: meta.OpSetAttr, Path: file, Set: meta.SetAtime, Flags: flags})
		events := r.expect(meta.OK, root, meta.Request{Op: meta.OpChanges, Path: "d", Cursor: cursor}).Events
		if len(events) != want {
			r.t.Errorf("the model announces %v, want %d events", events, want)
		}
	}
	r.expect(meta.OK, root, meta.Request{Op: meta.OpCreate, Path: "f"})
	link("f", "1", meta.LightSteps)
	change(meta.OK, "f", 0, 1)
	link("f", "2", 1)
	change(meta.NeedsHeavy, "f", 0, 0)
	link("f", "3", meta.MaxSteps)
	link("f", "4", meta.MaxSpread-meta.MaxSteps-meta.LightSteps-1)
	r.restart()
	change(meta.OK, "f", meta.Heavy, 1)
	link("f", "5", 1)
	change(meta.NeedsHeavy, "f", 0, 0)
	change(meta.OK, "f", meta.Heavy, 0)
	r.drain()

	r.expect(meta.OK, root, meta.Request{Op: meta.OpCreate, Path: "g"})
	link("g", "6", 2)
	link("g", "7", meta.MaxSteps)
	change(meta.OK, "g", meta.Heavy, 1)
	r.expect(meta.OK, root, meta.Request{Op: meta.OpMkdir, Path: "d/e"})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpRename, Path: "d/d", ToPath: "d/e/d"})
	change(meta.OK, "g", meta.Heavy, 0)
	r.drain()
}

// testSunkenFeed carries watched directories so deep that a file's link in them is beyond MaxSteps, changes it by another link, and brings them back.
func testSunkenFeed(r *rig) {
	d := r.chain(meta.Root, meta.MaxSteps-1)
	heavy := func(request meta.Request) meta.Reply {
		r.t.Helper()
		request.Flags |= meta.Heavy
		return r.expect(meta.OK, root, request)
	}
	inner := heavy(meta.Request{Op: meta.OpMkdir, Path: "w"}).Attr.Inode
	heavy(meta.Request{Op: meta.OpCreate, Path: "f"})
	heavy(meta.Request{Op: meta.OpLink, Path: "f", ToPath: "w/g"})
	cursors := map[uint64]uint64{}
	// The feed in w is the fifth, and is served only because the root is not among the last MaxSteps directories.
	for _, directory := range []uint64{meta.Root, d[1], d[2], d[3], inner} {
		cursors[directory] = heavy(meta.Request{Op: meta.OpWatch, At: directory}).Cursor
	}
	sink := meta.Request{Op: meta.OpRename, Path: "w", ToAt: d[meta.MaxSteps-1], ToPath: "w"}
	heavy(sink)
	heavy(meta.Request{Op: meta.OpSetAttr, Path: "f", Set: meta.SetAtime})
	r.restart()
	r.drain()
	heavy(meta.Request{Op: meta.OpRename, At: sink.ToAt, Path: "w", ToPath: "w"})
	for _, directory := range []uint64{meta.Root, d[1], inner} {
		var changed []string
		for _, event := range heavy(meta.Request{Op: meta.OpChanges, At: directory, Cursor: cursors[directory]}).Events {
			if event.Kind == meta.EventChanged && event.Caller == root.Name { // and not the purge's warning
				changed = append(changed, event.Path)
			}
		}
		if len(changed) != 1 {
			r.t.Errorf("the feed of directory %d shows changes of %q, want one", directory, changed)
		}
	}
}

// testHolders has just LightHolders sessions hold an orphan, each by two handles, and then one more.
func testHolders(r *rig) {
	const holders = meta.LightHolders + 1
	first := r.openSessions(root, holders)
	file := r.expect(meta.OK, root, meta.Request{Op: meta.OpCreate, Path: "f"}).Attr.Inode
	r.repeat(meta.OK, root, 2*meta.LightHolders, func(i int) meta.Request {
		return meta.Request{Op: meta.OpOpen, Path: "f", Session: first + uint64(i/2), ID: uint64(1 + i)}
	})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpUnlink, Path: "f"})
	light := meta.Request{Op: meta.OpStat, At: file}
	heavy := meta.Request{Op: meta.OpStat, At: file, Flags: meta.Heavy}
	r.expect(meta.OK, root, meta.Request{Op: meta.OpOpen, At: file, Session: first + holders - 1, ID: 1})
	r.refuse(meta.NeedsHeavy, alice, light)
	r.repeat(meta.OK, root, holders-1, func(i int) meta.Request { return meta.Request{Op: meta.OpCloseSession, Session: first + uint64(i)} })
	r.expect(meta.OK, root, heavy)
	r.expect(meta.OK, root, meta.Request{Op: meta.OpCloseSession, Session: first + holders - 1})
	r.expect(meta.NeedsHeavy, root, light)
	r.refuse(meta.NotFound, root, heavy)
	r.drain()
	r.expect(meta.NotFound, root, light)
}

// testReaderLocks has one name take all the locks that it may, and then readers all that they may.
func testReaderLocks(r *rig) {
	r.expect(meta.OK, alice, meta.Request{Op: meta.OpCreate, Path: "f", Mode: 0o666})
	locks := func(caller meta.Caller, access meta.Access) func(int) meta.Request {
		request := meta.Request{Op: meta.OpOpen, Path: "f", Session: r.openSessions(caller, 1), ID: 1, Access: access}
		request.Handle = r.expect(meta.OK, caller, request).Handle
		request.Op = meta.OpAcquire
		request.LeaseMode = meta.Shared
		request.TTL = 1000
		return func(i int) meta.Request {
			request.ID += 2 * meta.RetrySlots // refuse uses the next as well
			request.Space = []meta.LockSpace{meta.Flock, meta.Fcntl}[i%2]
			return request
		}
	}
	// A name can pass its limit through a handle that writes.
	r.repeat(meta.OK, carol, meta.NameLocks+1, locks(carol, meta.Read|meta.Write))
	r.expect(meta.NoSpace, carol, locks(carol, meta.Read)(0))

	// A name's locks count in all its sessions, dead ones too. A conflict comes first.
	ended := locks(bob, meta.Read|meta.Write)
	r.repeat(meta.OK, bob, meta.NameLocks-1, ended)
	r.expect(meta.OK, bob, meta.Request{Op: meta.OpCloseSession, Session: ended(0).Session})
	reader := locks(bob, meta.Read)
	r.expect(meta.OK, bob, reader(0))
	r.refuse(meta.NoSpace, bob, reader(0))
	exclusive := reader(0)
	exclusive.LeaseMode = meta.Exclusive
	r.expect(meta.Conflict, bob, exclusive)

	// In a crowd, a name gets only a few.
	mount := locks(admin, meta.Read)
	r.repeat(meta.OK, admin, meta.CrowdLocks-2*meta.NameLocks-1-2*meta.FewLocks, mount)
	taken := meta.CrowdLocks + meta.FewLocks
	for i, name := range []string{"early", "crowded"} {
		caller := meta.Caller{Name: name, User: bob.User}
		next := locks(caller, meta.Read)
		r.repeat(meta.OK, caller, (2-i)*meta.FewLocks, next)
		r.refuse(meta.NoSpace, caller, next(0))
	}
	r.repeat(meta.OK, alice, meta.FewLocks+1, locks(alice, meta.Read))
	r.expect(meta.OK, carol, locks(carol, meta.Read|meta.Write)(0))
	taken += meta.FewLocks + 2

	// An administrator meets only the limit of all readers.
	r.repeat(meta.OK, admin, meta.ReaderLocks-taken, mount)
	r.refuse(meta.NoSpace, admin, mount(0))
	for i, caller := range []meta.Caller{alice, super, bob} {
		access := []meta.Access{meta.Read, meta.Read, meta.Read | meta.Write}[i]
		r.expect(meta.OK, caller, locks(caller, access)(0))
	}
	stranger := meta.Caller{Name: "stranger", User: bob.User}
	late := locks(stranger, meta.Read)
	r.expect(meta.NoSpace, stranger, late(0))
	r.purge()
	r.expect(meta.OK, stranger, late(0))
	r.expect(meta.OK, bob, reader(0))
}

// testDeepPins locks files that have a link too deep to reach. That link's near way is protected, so it stays out of reach.
func testDeepPins(r *rig) {
	d := r.chain(meta.Root, meta.MaxSteps-1)
	for _, name := range []string{"held", "retained"} {
		r.expect(meta.OK, root, meta.Request{Op: meta.OpCreate, Path: name})
		r.expect(meta.OK, root, meta.Request{Op: meta.OpLink, Path: name, ToAt: d[meta.MaxSteps-1], ToPath: name, Flags: meta.Heavy})
	}
	r.expect(meta.OK, root, meta.Request{Op: meta.OpMkdir, Path: "far"})
	r.expect(meta.OK, root, meta.Request{Op: meta.OpMkdir, Path: "far/near"})
	rename := func(code meta.Code, from, to string) {
		r.expect(code, root, meta.Request{Op: meta.OpRename, Path: from, ToPath: to})
	}
	lock := func(request meta.Request) {
		request.Flags = meta.Heavy
		reply := r.expect(meta.OK, root, request)
		for file := reply.Attr.Inode; reply.More; {
			reply = r.expect(meta.OK, root, meta.Request{Op: meta.OpPin, At: file, Cursor: reply.Cursor})
		}
	}
	rename(meta.OK, "d", "far/near/d")

	lock(meta.Request{Op: meta.OpHold, Path: "held", Name: "h"})
	rename(meta.Retained, "far/near/d", "d")
	rename(meta.Retained, "far/near", "near")
	rename(meta.OK, "far", "moved")
	r.restart()
	for more := true; more; {
		more = r.expect(meta.OK, root, meta.Request{Op: meta.OpUnhold, Path: "held", Name: "h", Flags: meta.Heavy}).More
	}
	rename(meta.OK, "moved/near", "moved/free")

	lock(meta.Request{Op: meta.OpRetain, Path: "retained", RetainMode: meta.Compliance, Until: r.next.WallTime + 1})
	rename(meta.Retained, "moved/free", "free")
	rename(meta.OK, "moved", "far")
}

// testHeavyHolders has just HeavyHolders ended sessions hold one orphan, each by two handles, and one more hold another.
func testHeavyHolders(r *rig) {
	for extra, code := range []meta.Code{meta.NotFound, meta.OK} {
		holders := meta.HeavyHolders + extra
		first := r.openSessions(root, holders)
		stat := meta.Request{Op: meta.OpStat, Flags: meta.Heavy}
		stat.At = r.expect(meta.OK, root, meta.Request{Op: meta.OpCreate, Path: "f"}).Attr.Inode
		r.repeat(meta.OK, root, 2*holders, func(i int) meta.Request {
			return meta.Request{Op: meta.OpOpen, Path: "f", Session: first + uint64(i/2), ID: uint64(1 + i%2)}
		})
		r.expect(meta.OK, root, meta.Request{Op: meta.OpUnlink, Path: "f"})
		r.repeat(meta.OK, root, holders, func(i int) meta.Request { return meta.Request{Op: meta.OpCloseSession, Session: first + uint64(i)} })
		r.refuse(code, root, stat)
		stat.Op = meta.OpSetAttr
		r.expect(code, root, stat)
		r.drain()
		r.expect(meta.NotFound, root, stat)
	}
}

// testFeedsFarAbove sinks a link over twice MaxSteps deep, and changes its file by another. Each feed above must hear of it.
func testFeedsFarAbove(r *rig) {
	heavy := func(request meta.Request) meta.Reply {
		r.t.Helper()
		request.Flags |= meta.Heavy | meta.WithDetails
		return r.expect(meta.OK, root, request)
	}
	const length = meta.MaxSteps - 2
	heavy(meta.Request{Op: meta.OpCreate, Path: "f"})
	heavy(meta.Request{Op: meta.OpLink, Path: "f", ToPath: "top"})
	var d, watched []uint64
	cursors := map[uint64]uint64{}
	for range 3 {
		d = r.chain(meta.Root, length)
		heavy(meta.Request{Op: meta.OpRename, Path: "top", ToAt: d[length], ToPath: "top"})
		heavy(meta.Request{Op: meta.OpRename, Path: "d", ToPath: "top"})
		watched = append(watched, d[1])
		cursors[d[1]] = heavy(meta.Request{Op: meta.OpWatch, At: d[1]}).Cursor
	}
	for round := range 6 {
		// Each purge takes a job a near way further up. Later changes meet directories that have one already.
		if round < 3 {
			heavy(meta.Request{Op: meta.OpSetAttr, Path: "f", Set: meta.SetAtime})
		}
		r.next.WallTime++
		r.purge()
		r.restart()
		r.repeat(meta.OK, root, 12, func(i int) meta.Request {
			return meta.Request{Op: meta.OpSetAttr, At: d[length-i], Set: meta.SetAtime, Flags: meta.Heavy}
		})
	}
	r.drain()
	for _, directory := range slices.Backward(watched) {
		events := heavy(meta.Request{Op: meta.OpChanges, At: directory, Cursor: cursors[directory]}).Events
		tells := func(e meta.Event) bool {
			return directory == watched[0] || e.Caller == "" && e.Detail.Flags == meta.Missed
		}
		if !slices.ContainsFunc(events, tells) {
			r.t.Errorf("the feed of directory %d has no sign of the change: %v", directory, events)
		}
		heavy(meta.Request{Op: meta.OpRename, Path: "top", ToPath: fmt.Sprint(directory)})
		heavy(meta.Request{Op: meta.OpRename, At: directory, Path: strings.Repeat("d/", length-1) + "top", ToPath: "top"})
	}
}
