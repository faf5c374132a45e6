package varianttest

import (
	"fmt"
	"slices"
	"strings"

	"ledgerline/meta"
)

// A story is told within one round. Any of its writes may be refused, and it goes on regardless.

func (g *generator) as(caller meta.Caller, request meta.Request) meta.Reply {
	return g.send(meta.Call{Caller: caller, Request: request})
}

// in sends a request in a client's session.
func (g *generator) in(c *client, request meta.Request) meta.Reply {
	c.lastID++
	request.Session = c.number
	request.ID = c.lastID
	return g.as(c.caller, request)
}

// newClient returns a client that has no session if that was refused.
func (g *generator) newClient(caller meta.Caller) *client {
	reply := g.as(caller, meta.Request{Op: meta.OpOpenSession, TTL: pick[uint32](g, 100, 2000)})
	if reply.Code != meta.OK {
		return &client{caller: caller}
	}
	return g.clients[len(g.clients)-1]
}

func (g *generator) anyDirectory() uint64 {
	number, _ := g.existing(g.anyDirectories())
	return number
}

// freshName has not been used, so far as the generator can know.
func (g *generator) freshName() string { return fmt.Sprint("f", g.Uint32()) }

// manyXattrs gives a file about as many large xattrs as a light request may destroy, or too many of any kind.
func manyXattrs(g *generator) {
	file := meta.Request{Op: meta.OpCreate, At: g.anyDirectory(), Path: g.freshName()}
	g.as(root, file)
	for _, i := range g.Perm(pick(g, meta.LightXattrs, meta.LightXattrs+1, meta.LightXattrs+1, meta.MaxXattrs+1)) {
		g.as(root, meta.Request{Op: meta.OpSetXattr, At: file.At, Path: file.Path, Name: fmt.Sprint(i), Value: strings.Repeat("x", meta.SmallXattrBytes)})
	}
	g.as(root, meta.Request{Op: meta.OpListXattr, At: file.At, Path: file.Path})
	c := g.newClient(root)
	file.Op = pick(g, meta.OpOpen, meta.OpStat, meta.OpStat)
	handle := g.in(c, file).Handle
	file.Op = pick(g, meta.OpUnlink, meta.OpUnlink, meta.OpStat)
	g.as(root, file)
	g.in(c, meta.Request{Op: pick(g, meta.OpClose, meta.OpCloseSession), Handle: handle})
}

// manyHolds passes the limit of holds. They are removed again, or the tree would freeze.
func manyHolds(g *generator) {
	request := g.place(&g.inodes, false)
	for _, request.Op = range []meta.Op{meta.OpHold, meta.OpUnhold} {
		for _, i := range g.Perm(meta.MaxHolds + 1) {
			request.Name = fmt.Sprint(i)
			g.as(root, request)
		}
	}
}

// briefHold holds a directory while a few calls are made.
func briefHold(g *generator) {
	request := meta.Request{Op: meta.OpHold, At: g.anyDirectory(), Name: "brief"}
	g.as(root, request)
	for range 15 {
		g.send(g.call())
	}
	request.Op = meta.OpUnhold
	g.as(root, request)
}

// manyLinks gives a file more links than one purge announces, or than one reply shows.
func manyLinks(g *generator) {
	directory := g.anyDirectory()
	name := g.freshName()
	file := g.as(root, meta.Request{Op: meta.OpCreate, At: directory, Path: name, Mode: 0o666}).Attr.Inode
	for i := range pick(g, 3, 3, meta.PurgeTurns+2, meta.PurgeTurns+2, meta.MaxStubs+2) {
		g.as(root, meta.Request{Op: meta.OpLink, At: directory, Path: name, ToAt: directory, ToPath: fmt.Sprint(name, "-", i)})
	}
	g.as(root, meta.Request{Op: meta.OpSetAttr, At: file, Set: meta.SetAtimeNow})
	g.as(root, meta.Request{Op: meta.OpPlaces, At: file})
	g.as(root, meta.Request{Op: meta.OpList, At: directory})
}

// wideFile spreads a file's links about as far as one write announces (§12). It then changes, moves and removes some.
func wideFile(g *generator) {
	const depth = 32
	top := g.freshName()
	name := g.freshName()
	anchor := pick(g, g.anchors...)
	g.as(root, meta.Request{Op: meta.OpCreate, At: anchor, Path: name, Mode: 0o666})
	directory := g.as(root, meta.Request{Op: meta.OpMkdir, Path: top, Mode: 0o777}).Attr.Inode
	cursor := g.as(root, meta.Request{Op: meta.OpWatch, Path: top}).Cursor
	for range depth - 2 {
		directory = g.as(root, meta.Request{Op: meta.OpMkdir, At: directory, Path: "d", Mode: 0o777}).Attr.Inode
	}
	for i := range meta.MaxSpread/depth + g.IntN(3) {
		g.as(root, meta.Request{Op: meta.OpLink, At: anchor, Path: name, ToAt: directory, ToPath: fmt.Sprint(i)})
	}
	for range 5 {
		g.as(root, pick(g,
			meta.Request{Op: meta.OpSetAttr, At: anchor, Path: name, Set: meta.SetAtimeNow},
			meta.Request{Op: meta.OpSetXattr, At: anchor, Path: name, Name: "x", Flags: meta.Heavy},
			meta.Request{Op: meta.OpSetAttr, At: directory, Path: "0", Set: meta.SetAtimeNow, Flags: meta.Heavy},
			meta.Request{Op: meta.OpRename, At: directory, Path: "1", ToAt: anchor, ToPath: g.name()},
			meta.Request{Op: meta.OpUnlink, At: directory, Path: "2"},
		))
	}
	g.as(root, meta.Request{Op: meta.OpMkdir, Path: top + "/e", Mode: 0o777})
	g.as(root, meta.Request{Op: meta.OpRename, Path: top + "/d", ToPath: top + "/e", Flags: pick(g, 0, meta.Exchange)})
	g.as(root, meta.Request{Op: meta.OpChanges, Path: top, Cursor: cursor, Flags: meta.WithDetails})
}

// symlinkChain makes links that lead to one another, about as many as a request may follow.
func symlinkChain(g *generator) {
	directory := g.anyDirectory()
	names := []string{"."}
	for range pick(g, meta.LightSymlinks, meta.LightSymlinks+1, meta.HeavySymlinks, meta.HeavySymlinks+1) {
		names = append(names, g.freshName())
		g.as(root, meta.Request{Op: meta.OpSymlink, At: directory, Path: names[len(names)-1], Value: names[len(names)-2]})
	}
	for range 4 {
		call := g.call()
		call.At = directory
		call.Path = names[len(names)-1] + "/" + g.name()
		g.send(call)
	}
	for _, name := range names[1:] {
		g.as(root, meta.Request{Op: meta.OpUnlink, At: directory, Path: name})
	}
}

// swapUnderPaths uses a path, moves or closes a directory on it, and uses it again.
func swapUnderPaths(g *generator) {
	call := g.call()
	names := strings.Split(call.Path, "/")
	above := strings.Join(names[:1+g.IntN(len(names))], "/")
	other := g.place(&g.directories, g.oneIn(4))
	again := func() {
		call.ID += meta.RetrySlots
		g.send(call)
	}
	g.send(call)
	for range 1 + g.IntN(3) {
		g.as(root, pick(g,
			meta.Request{Op: meta.OpRename, At: call.At, Path: above, ToAt: other.At, ToPath: other.Path, Flags: meta.Exchange},
			meta.Request{Op: meta.OpRename, At: call.At, Path: above, ToAt: other.At, ToPath: other.Path},
			meta.Request{Op: meta.OpRename, At: other.At, Path: other.Path, ToAt: call.At, ToPath: above},
			meta.Request{Op: meta.OpSymlink, At: call.At, Path: above, Value: "/" + pickRecent(g, g.paths)},
			meta.Request{Op: meta.OpSetAttr, At: call.At, Path: above, Set: meta.SetMode, Mode: pick[uint32](g, 0o700, 0o777, 0o777)},
		))
		again()
	}
}

// orphanTale removes an inode that is open, and makes a few calls through the handle.
func orphanTale(g *generator) {
	c := g.newClient(pick(g, root, alice))
	place := meta.Request{At: g.anyDirectory(), Path: g.freshName(), Mode: 0o777, Size: 5}
	ops := pick(g, []meta.Op{meta.OpCreate, meta.OpOpen, meta.OpUnlink}, []meta.Op{meta.OpMkdir, meta.OpOpen, meta.OpRmdir})
	var handle uint64
	for _, place.Op = range ops {
		handle = max(handle, g.in(c, place).Handle)
	}
	for range 5 {
		request := g.call().Request
		request.Handle = handle
		g.in(c, request)
	}
}

// lockFight has two sessions take and test locks on one file.
func lockFight(g *generator) {
	file := g.place(&g.inodes, false)
	if g.oneIn(4) {
		file = meta.Request{} // the root, on which some locks need no access
	}
	file.Op = meta.OpOpen
	clients := []*client{g.newClient(root), g.newClient(pick(g, root, alice))}
	var handles []uint64
	for _, c := range clients {
		file.Access = pick(g, meta.Read|meta.Write, meta.Access(g.IntN(4)))
		handles = append(handles, g.in(c, file).Handle)
	}
	for range 12 {
		who := g.IntN(len(clients))
		request := meta.Request{Op: pick(g, meta.OpAcquire, meta.OpGetLease), Handle: handles[who]}
		g.chooseArguments(&request)
		g.in(clients[who], request)
		if g.oneIn(20) {
			g.in(clients[who], meta.Request{Op: meta.OpCloseSession})
		}
	}
}

// greedyReader takes about as many locks on a file as one name may, in two sessions, of which the first may have ended.
func greedyReader(g *generator) {
	name := g.freshName()
	caller := pick(g, bob, bob, admin)
	g.as(pick(g, alice, alice, bob), meta.Request{Op: meta.OpCreate, Path: name, Mode: 0o666})
	for range 2 {
		c := g.newClient(caller)
		handle := g.in(c, meta.Request{Op: meta.OpOpen, Path: name, Access: pick(g, meta.Read, meta.Read, meta.Read|meta.Write)}).Handle
		for range meta.NameLocks/2 + 1 {
			g.in(c, meta.Request{Op: meta.OpAcquire, Handle: handle, Space: pick(g, meta.Flock, meta.Fcntl), LeaseMode: meta.Shared, TTL: 100})
		}
		g.in(c, meta.Request{Op: pick(g, meta.OpCloseSession, meta.OpKeepAlive)})
	}
}

// forsakenOrphan ends the sessions that hold an orphan, and asks for it by number meanwhile.
func forsakenOrphan(g *generator) {
	name := g.freshName()
	file := g.as(alice, meta.Request{Op: meta.OpCreate, Path: name, Mode: 0o666}).Attr.Inode
	others := slices.Clone(g.clients)
	var holders []*client
	for range pick(g, 1, 1, 2, 2, 3, meta.LightHolders+g.IntN(2)) {
		holders = append(holders, g.newClient(pick(g, alice, bob)))
		g.in(holders[len(holders)-1], meta.Request{Op: meta.OpOpen, Path: name})
	}
	g.clients = others
	g.as(alice, meta.Request{Op: meta.OpUnlink, Path: name})
	for _, i := range g.Perm(len(holders))[g.IntN(2):] {
		g.in(holders[i], meta.Request{Op: meta.OpCloseSession})
	}
	for _, op := range []meta.Op{meta.OpSetAttr, meta.OpStat} {
		g.as(pick(g, alice, alice, bob, root), meta.Request{Op: op, At: file, Path: pick(g, "", "", "", "x"), Set: meta.SetAtimeNow})
	}
}

// deadLeases leaves about as many dead leases on a file as an exclusive one may pass over.
func deadLeases(g *generator) {
	request := meta.Request{Op: meta.OpCreate, Path: g.freshName(), LeaseMode: meta.Shared, TTL: 500}
	g.as(root, request)
	c := g.newClient(root)
	request.Op = meta.OpAcquire
	for range meta.MaxDeadLeases + g.IntN(2) {
		g.in(c, request)
	}
	g.in(c, meta.Request{Op: meta.OpCloseSession})
	request.LeaseMode = meta.Exclusive
	g.in(g.newClient(root), request)
}

// manySessions revokes a name that has about as many sessions as one request takes.
func manySessions(g *generator) {
	mallory := meta.Caller{Name: "mallory", User: meta.User{UID: 9}}
	others := slices.Clone(g.clients)
	for range meta.RevokeBatch + g.IntN(3) {
		g.in(g.newClient(mallory), meta.Request{Op: pick(g, meta.OpAcquire, meta.OpNonce), LeaseMode: meta.Shared, TTL: 100})
	}
	g.clients = append(others, g.clients[len(g.clients)-1])
	for range 1 + g.IntN(2) {
		g.as(root, meta.Request{Op: meta.OpRevoke, Name: mallory.Name, Flags: pick(g, 0, meta.Override)})
	}
}

// deposit writes a file as rsync does, and may break off at any point.
func deposit(g *generator) {
	c := g.newClient(pick(g, alice, bob))
	directory := g.anyDirectory()
	name := g.freshName()
	handle := g.in(c, meta.Request{Op: meta.OpCreate, At: directory, Path: name, Mode: 0o666, Flags: meta.AndOpen, Access: meta.Write}).Handle
	rest := []meta.Request{
		{Op: meta.OpClose, Handle: handle, Flags: meta.AndSet, Set: meta.SetContent, Size: 3, Digest: meta.Digest{1}},
		{Op: meta.OpRename, At: directory, Path: name, ToAt: directory, ToPath: g.name()},
	}
	for _, request := range rest[:g.IntN(len(rest)+1)] {
		g.in(c, request)
	}
	if g.oneIn(2) {
		g.in(c, meta.Request{Op: meta.OpCloseSession})
	}
}

// failedDeposit leaves a file without all its contents, as a full quota or tar does, and then changes it.
func failedDeposit(g *generator) {
	c := g.newClient(pick(g, alice, root))
	vault := g.rig.ask(meta.Request{Op: meta.OpStat, Path: pick(g, "compliance", "slow")}).Attr.Inode
	directory := pick(g, vault, vault, g.anyDirectory())
	name := g.freshName()
	create := meta.Request{Op: meta.OpCreate, At: directory, Path: name, Flags: meta.AndOpen, Access: meta.Write}
	create.Mode = pick[uint32](g, 0, 0, 0o2000, 0o666)
	create.Size = pick[uint64](g, 0, 0, 3)
	create.Digest[0] = pick[byte](g, 0, 0, 0, 1)
	handle := g.in(c, create).Handle
	reader := g.in(c, meta.Request{Op: meta.OpOpen, At: directory, Path: name, Access: meta.Read, Flags: meta.Created}).Handle
	if g.oneIn(6) {
		g.as(root, meta.Request{Op: meta.OpRetain, At: directory, Path: name, Flags: meta.Override, RetainMode: meta.Compliance, Until: g.rig.next.WallTime + 5e9})
	}
	g.in(c, meta.Request{Op: meta.OpSetAttr, Handle: pick(g, handle, handle, reader), Flags: pick(g, 0, meta.Abandon, meta.Abandon), Set: pick(g, 0, 0, 0, meta.SetMtimeNow)})
	g.in(c, meta.Request{Op: meta.OpClose, Handle: handle, Flags: pick(g, 0, meta.Abandon, meta.Abandon|meta.AndSet), Set: meta.SetSize})
	g.in(c, meta.Request{Op: meta.OpClose, Handle: reader})
	g.in(c, meta.Request{Op: meta.OpSetAttr, At: directory, Path: name, Set: pick(g, 0, meta.SetMode, meta.SetMtimeNow), Mode: pick[uint32](g, 0, 0o644)})
	g.about(c, directory, name, g.IntN(2))
}

// briefVault makes a vault deep in the tree, and tries to be rid of it.
func briefVault(g *generator) {
	place := meta.Request{Op: meta.OpMkdir, At: g.anyDirectory(), Path: g.freshName(), Mode: 0o777, TTL: 20}
	for _, place.Op = range []meta.Op{meta.OpMkdir, pick(g, meta.OpOpen, meta.OpWatch), meta.OpMakeVault} {
		g.in(g.newClient(root), place)
	}
	for range 3 {
		g.send(g.call())
	}
	place.Op = meta.OpRmdir
	g.as(pick(g, root, root, super), place)
}

// heldBeforeVault tries to make a vault of a directory that has a hold.
func heldBeforeVault(g *generator) {
	place := meta.Request{At: g.anyDirectory(), Path: g.freshName(), Name: "brief", TTL: 20}
	for _, place.Op = range []meta.Op{meta.OpMkdir, meta.OpHold, meta.OpMakeVault, meta.OpUnhold} {
		g.as(root, place)
	}
}

// tightenLimits leaves an account with just a little room, or none.
func tightenLimits(g *generator) {
	usage := g.rig.ask(meta.Request{Op: meta.OpUsage, At: pick(g, g.anchors...)}).Usage
	files := uint64(max(usage.Files+g.Int64N(4)-1, 0))
	bytes := uint64(max(usage.Bytes+pick(g, -1, 0, 1, 256, g.Int64N(1000)), 0))
	g.as(root, meta.Request{Op: meta.OpSetQuota, At: usage.Account, Files: pick(g, 0, files), Size: pick(g, 0, bytes)})
}

// briefVolume removes a volume while an orphan still belongs to it.
func briefVolume(g *generator) {
	c := g.newClient(root)
	name := g.freshName()
	if g.in(c, meta.Request{Op: meta.OpMkdir, Path: name, Mode: 0o777}).Code != meta.OK {
		return
	}
	g.in(c, meta.Request{Op: meta.OpSetQuota, Path: name, Size: 10})
	handle := g.in(c, meta.Request{Op: meta.OpCreate, Path: name + "/f", Size: 9, Flags: meta.AndOpen, Access: meta.Write}).Handle
	g.in(c, meta.Request{Op: meta.OpUnlink, Path: name + "/f"})
	g.as(pick(g, root, super), meta.Request{Op: meta.OpRmdir, Path: name})
	g.in(c, meta.Request{Op: meta.OpUsage, Handle: handle})
	g.in(c, meta.Request{Op: pick(g, meta.OpSetAttr, meta.OpClose), Handle: handle, Flags: meta.AndSet, Set: meta.SetSize, Size: 11})
}

// watchUpwards watches a way from its far end, which leaves more feeds on it than are served.
func watchUpwards(g *generator) {
	caller := pick(g, root, alice, super)
	_, way := g.existing(&g.anchors)
	for _, p := range way {
		g.as(caller, meta.Request{Op: meta.OpUnwatch, At: p.Directory})
	}
	for _, p := range slices.Backward(way) {
		g.as(caller, meta.Request{Op: meta.OpWatch, At: p.Directory})
	}
}

// longPath reads a change whose path is about as long as an event's may be.
func longPath(g *generator) {
	top := g.freshName()
	directory := g.as(root, meta.Request{Op: meta.OpMkdir, Path: top, Mode: 0o777}).Attr.Inode
	for range 4 {
		directory = g.as(root, meta.Request{Op: meta.OpMkdir, At: directory, Path: strings.Repeat("l", 250), Mode: 0o777}).Attr.Inode
	}
	cursor := g.as(root, meta.Request{Op: meta.OpWatch, Path: top}).Cursor
	g.as(root, meta.Request{Op: meta.OpCreate, At: directory, Path: strings.Repeat("l", meta.MaxEventPath-4*251+g.IntN(3)), Flags: meta.Heavy})
	g.as(root, meta.Request{Op: meta.OpChanges, Path: top, Cursor: cursor})
}

// sinkAndRaise pushes all that is beneath a directory of the root one step deeper, for a few calls.
func sinkAndRaise(g *generator) {
	_, way := g.existing(&g.anchors)
	if len(way) == 0 {
		return
	}
	above := g.freshName()
	g.as(root, meta.Request{Op: meta.OpMkdir, Path: above, Mode: 0o777})
	g.as(root, meta.Request{Op: meta.OpRename, Path: way[0].Name, ToPath: above + "/sunk"})
	for range 10 {
		g.send(g.call())
	}
	g.as(root, meta.Request{Op: meta.OpRename, Path: above + "/sunk", ToPath: way[0].Name})
}

// briefShares doubles a name's shares for a few calls.
func briefShares(g *generator) {
	name := pick(g, alice, bob).Name
	g.as(root, meta.Request{Op: meta.OpSetShares, Name: name, Limit: 2})
	for range 5 {
		g.send(g.call())
	}
	g.as(root, meta.Request{Op: meta.OpSetShares, Name: name})
}
