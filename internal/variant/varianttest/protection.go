package varianttest

import (
	"strings"
	"time"

	"ledgerline/meta"
)

// These stories reach the rules that protect paths and attributes.

// protectionStories are told in every profile, after one call in protectionEvery.
var protectionStories = []func(*generator){
	heldByTwoLinks, lockedLinks, lockedLinks, overriddenMove, strangersSave, deepAnchors, forwardTale, lockedRoot, closedReader, plantedSymlink, secondWriter, continuedUnhold, provisionalFeed,
	wholeDeposit, wholeDeposit, namedDeposit, namedDeposit, reclassified, farLinks, farLinks, answeredBacklog, openedDirectory,
}

const protectionEvery = 100

// xattrName is mostly a name that has no meaning to the rules.
func (g *generator) xattrName(usual string) string {
	if g.oneIn(5) {
		return pick(g, "trusted.a", "trusted.a", "security.a", "trusted", meta.StoreXattr)
	}
	return usual
}

// about makes a few random calls whose subject is one file, by its place or by one of a client's handles.
func (g *generator) about(c *client, directory uint64, name string, calls int) {
	for range calls {
		var call meta.Call
		call.Op = pick(g, meta.OpSetAttr, meta.OpSetAttr, meta.OpSetAttr, meta.OpOpen, meta.OpClose, meta.OpLink, meta.OpRename, meta.OpUnlink, meta.OpRetain, meta.OpStat)
		g.choosePlaces(&call.Request)
		g.chooseFlags(&call.Request)
		g.chooseAttributes(&call.Request)
		g.chooseArguments(&call.Request)
		call.At = directory
		call.Path = name
		call.Set |= pick(g, 0, meta.SetContent, meta.SetSize)
		if call.Op == meta.OpClose || g.oneIn(2) {
			call.Handle = pickRecent(g, c.handles)
		}
		g.in(c, call.Request)
	}
}

// heldByTwoLinks holds a file by one place, and lifts that by another.
func heldByTwoLinks(g *generator) {
	first := meta.Request{Op: meta.OpCreate, At: g.anyDirectory(), Path: g.freshName(), Name: "twice"}
	second := meta.Request{Op: meta.OpUnhold, At: g.anyDirectory(), Path: g.freshName(), Name: "twice"}
	g.as(root, first)
	g.as(root, meta.Request{Op: meta.OpLink, At: first.At, Path: first.Path, ToAt: second.At, ToPath: second.Path})
	first.Op = meta.OpHold
	g.as(root, first)
	for range 4 {
		g.send(g.call())
	}
	g.as(root, second)
	first.Op = meta.OpUnhold
	g.as(root, first)
}

// lockedLinks locks a file that has links in a few directories. It pins and unpins them as gateways would that overlap, or break off.
func lockedLinks(g *generator) {
	above := g.anyDirectory()
	var parents []uint64
	for range 4 {
		parents = append(parents, g.as(root, meta.Request{Op: meta.OpMkdir, At: pick(g, above, pick(g, parents...)), Path: g.freshName(), Mode: 0o777}).Attr.Inode)
	}
	name := g.freshName()
	home := pick(g, parents...)
	file := g.as(root, meta.Request{Op: meta.OpCreate, At: home, Path: name}).Attr.Inode
	link := func() {
		g.as(root, meta.Request{Op: meta.OpLink, At: home, Path: name, ToAt: pick(g, parents...), ToPath: g.freshName(), Flags: meta.Override})
	}
	for range 1 + g.IntN(5) {
		link()
	}
	lock := meta.Request{At: home, Path: name, RetainMode: pick(g, meta.Governance, meta.Compliance), Until: g.rig.next.WallTime + 1}
	for _, lock.Op = range []meta.Op{pick(g, meta.OpHold, meta.OpHold, meta.OpRetain), meta.OpUnhold, pick(g, meta.OpPin, meta.OpHold, meta.OpUnhold)} {
		lock.Name = pick(g, "b", "b", "b", "a")
		cursor := g.as(root, lock).Cursor
		for pins := g.IntN(7); pins > 0 && cursor != 0; pins-- {
			cursor = g.as(root, meta.Request{Op: meta.OpPin, At: file, Cursor: cursor, RetainMode: pick(g, 0, 0, 0, meta.Governance)}).Cursor
		}
	}
	var cursor uint64
	for range g.IntN(6) {
		cursor = g.as(root, meta.Request{Op: meta.OpUnhold, At: file, Name: "b", Cursor: pick(g, 0, cursor, cursor, cursor+1)}).Cursor
	}
	link()
}

// overriddenMove moves or exchanges a retained file, or the directory that holds it, in spite of the retention.
func overriddenMove(g *generator) {
	above, name := g.anyDirectory(), g.freshName()
	box := g.as(root, meta.Request{Op: meta.OpMkdir, At: above, Path: name, Mode: 0o777}).Attr.Inode
	file := meta.Request{At: box, Path: g.freshName(), RetainMode: meta.Governance, Until: g.rig.next.WallTime + pick[int64](g, 1, 2e9)}
	for _, file.Op = range []meta.Op{meta.OpCreate, meta.OpRetain} {
		g.as(root, file)
	}
	move := meta.Request{Op: meta.OpRename, At: above, Path: name, ToAt: g.anyDirectory(), ToPath: g.freshName(), Flags: meta.Override}
	if g.oneIn(3) {
		move.At, move.Path = file.At, file.Path
	}
	if g.oneIn(3) {
		g.as(root, meta.Request{Op: pick(g, meta.OpCreate, meta.OpMkdir), At: move.ToAt, Path: move.ToPath, Mode: 0o777})
		move.At, move.Path, move.ToAt, move.ToPath = move.ToAt, move.ToPath, move.At, move.Path
		move.Flags |= meta.Exchange
	}
	g.as(root, move)
	for range g.IntN(10) {
		g.send(g.call())
	}
	g.as(root, meta.Request{Op: meta.OpPin, At: box})
}

// strangersSave saves a file with an mtime, for a caller who may write it but does not own it.
func strangersSave(g *generator) {
	save := meta.Request{Op: meta.OpCreate, At: g.anyDirectory(), Path: g.freshName(), Mode: 0o666, Set: meta.SetContent | meta.SetMtime}
	g.as(alice, save)
	save.Op = meta.OpSetAttr
	for _, caller := range []meta.Caller{alice, bob} {
		save.Mtime = g.rig.next.WallTime + 1 - g.Int64N(5)
		g.as(caller, save)
	}
}

// deepAnchors retains a file beneath about as many directories as a light write may raise.
func deepAnchors(g *generator) {
	path := "anchored"
	for range meta.LightAnchors + 2 {
		g.rig.add(meta.Call{Caller: root, Request: meta.Request{Op: meta.OpMkdir, Path: path, Mode: 0o777}})
		path += "/z"
	}
	for range 3 {
		path = "anchored" + strings.Repeat("/z", meta.LightAnchors-1+g.IntN(3))
		until := g.rig.next.WallTime + g.Int64N(int64(3*time.Second))
		g.as(root, meta.Request{Op: meta.OpRetain, Path: path, RetainMode: pick(g, meta.Governance, meta.Compliance), Until: until})
	}
}

// forwardTale makes a forward, or something like one, and has several callers try to take it.
func forwardTale(g *generator) {
	name := g.freshName()
	target := pick(g, name+"/moved-to-cell-1/in-place-of-0", "/moved-to-cell-", "a/b/moved-to-cell-1", "moved-to-cell-1")
	version := g.as(alice, meta.Request{Op: meta.OpSymlink, Path: name, Value: target}).Attr.Version
	other := g.place(&g.inodes, false)
	for _, caller := range []meta.Caller{pick(g, alice, super), pick(g, alice, super), root, root} {
		take := pick(g,
			meta.Request{Op: meta.OpUnlink, Path: name},
			meta.Request{Op: meta.OpRename, Path: name, ToPath: g.freshName()},
			meta.Request{Op: meta.OpRename, At: other.At, Path: other.Path, ToPath: name, Flags: pick(g, 0, meta.Exchange)},
		)
		take.Cursor = pick(g, 0, 1, version, version+1)
		g.as(caller, take)
	}
	g.as(root, meta.Request{Op: meta.OpUnlink, Path: name})
}

// lockedRoot changes an xattr of the root while that is held, and perhaps full.
func lockedRoot(g *generator) {
	g.as(root, meta.Request{Op: meta.OpHold, Name: "root"})
	g.as(root, meta.Request{Op: meta.OpSetQuota, Size: g.Uint64N(2)})
	for range 3 {
		name := pick(g, meta.StoreXattr, meta.HomesXattr, meta.OwnXattrPrefix+"a", "trusted.ledgerline", "a")
		value := strings.Repeat("v", g.IntN(3*meta.SmallXattrBytes))
		g.as(pick(g, root, root, super), meta.Request{Op: pick(g, meta.OpSetXattr, meta.OpRemoveXattr), Name: name, Value: value})
	}
	g.as(root, meta.Request{Op: meta.OpSetQuota})
	g.as(root, meta.Request{Op: meta.OpUnhold, Name: "root"})
}

// closedReader takes the right to read from a caller who has a file open, and gives the file an xattr to hide.
func closedReader(g *generator) {
	c := g.newClient(carol)
	directory := g.anyDirectory()
	name := g.freshName()
	g.as(root, meta.Request{Op: meta.OpCreate, At: directory, Path: name, Mode: 0o666, Size: 1, Digest: meta.Digest{1}, Value: "there"})
	g.as(root, meta.Request{Op: meta.OpSetXattr, At: directory, Path: name, Name: "trusted.a", Value: strings.Repeat("v", pick(g, 1, meta.SmallXattrBytes))})
	handle := g.in(c, meta.Request{Op: meta.OpOpen, At: directory, Path: name, Access: meta.Access(g.IntN(4))}).Handle
	g.as(root, meta.Request{Op: meta.OpSetAttr, At: directory, Path: name, Set: meta.SetMode, Mode: pick[uint32](g, 0o002, 0o002, 0o003, 0o004)})
	for _, op := range []meta.Op{meta.OpSetAttr, meta.OpStat, meta.OpGetXattr, meta.OpListXattr} {
		g.in(c, meta.Request{Op: op, Handle: handle, Set: meta.SetMtimeNow, Name: "trusted.a"})
	}
	g.as(carol, meta.Request{Op: meta.OpList, At: directory, Flags: meta.WithXattrs})
}

// plantedSymlink has several callers follow one user's symlink, in a directory that may be open to all.
func plantedSymlink(g *generator) {
	made := g.as(pick(g, alice, bob, root), meta.Request{Op: meta.OpMkdir, At: g.anyDirectory(), Path: g.freshName(), Mode: pick[uint32](g, 0o1777, 0o1777, 0o1775, 0o777)})
	directory, name := pick(g, made.Attr.Inode, meta.Root), g.freshName()
	g.as(pick(g, alice, alice, root), meta.Request{Op: meta.OpSymlink, At: directory, Path: name, Value: pick(g, ".", "..", "/", name)})
	for range 4 {
		request := meta.Request{Op: pick(g, meta.OpStat, meta.OpMkdir, meta.OpSetAttr), At: directory, Path: name + pick(g, "", "/.", "/a"), Mode: 0o777, Set: meta.SetAtimeNow}
		request.Flags = meta.Follow | pick(g, 0, meta.Direct) | pick(g, 0, meta.Heavy)
		g.as(pick(g, alice, bob, root), request)
	}
	g.as(root, meta.Request{Op: pick(g, meta.OpUnlink, meta.OpStat), At: directory, Path: name})
}

// secondWriter has two sessions write, close and abandon one new file, while its directory may be held and another file may replace it.
func secondWriter(g *generator) {
	directory, name, other := g.anyDirectory(), g.freshName(), g.freshName()
	g.as(alice, meta.Request{Op: meta.OpCreate, At: directory, Path: other, Mode: 0o666})
	writers := []*client{g.newClient(alice), g.newClient(pick(g, alice, bob))}
	for i, op := range []meta.Op{meta.OpCreate, meta.OpOpen} {
		g.in(writers[i], meta.Request{Op: op, At: directory, Path: name, Mode: 0o666, Flags: meta.AndOpen, Access: meta.Write})
		g.in(writers[0], meta.Request{Op: pick(g, meta.OpClose, meta.OpStat, meta.OpStat), Handle: pickRecent(g, writers[0].handles)})
	}
	g.as(root, meta.Request{Op: pick(g, meta.OpHold, meta.OpStat), At: directory, Name: "second"})
	for range 6 {
		c := pick(g, writers...)
		request := pick(g,
			meta.Request{Op: meta.OpSetAttr, Set: pick(g, meta.SetSize, meta.SetContent), Size: g.Uint64N(3), Value: pick(g, "", "there")},
			meta.Request{Op: meta.OpClose, Flags: pick(g, 0, meta.AndSet), Set: pick(g, meta.SetSize, meta.SetMtimeNow), Size: g.Uint64N(3)},
			meta.Request{Op: meta.OpSetAttr, Set: pick(g, 0, meta.SetSize), Size: g.Uint64N(3), Flags: meta.Abandon | pick(g, 0, meta.Created)},
		)
		request.Handle = pickRecent(g, c.handles)
		g.in(c, request)
	}
	g.as(bob, meta.Request{Op: meta.OpUsage, At: directory, Path: name, Flags: pick(g, 0, meta.WithDetails)})
	g.as(root, meta.Request{Op: meta.OpUnhold, At: directory, Name: "second"})
	g.in(pick(g, writers...), pick(g,
		meta.Request{Op: meta.OpCloseSession},
		meta.Request{Op: meta.OpUnlink, At: directory, Path: name, Flags: pick(g, 0, meta.IfClosed, meta.IfClosed)},
		meta.Request{Op: meta.OpRename, At: directory, Path: other, ToAt: directory, ToPath: name, Flags: meta.IfClosed | pick(g, 0, meta.Exchange)},
	))
}

// continuedUnhold lifts a hold from a file with several parents in steps that share an ID, while others may change its holds.
func continuedUnhold(g *generator) {
	home, name := g.anyDirectory(), g.freshName()
	file := g.as(root, meta.Request{Op: meta.OpCreate, At: home, Path: name}).Attr.Inode
	if file == 0 {
		return
	}
	for range 3 {
		parent := g.as(root, meta.Request{Op: meta.OpMkdir, At: home, Path: g.freshName(), Mode: 0o777}).Attr.Inode
		g.as(root, meta.Request{Op: meta.OpLink, At: file, ToAt: parent, ToPath: name})
	}
	cursor := g.as(root, meta.Request{Op: meta.OpHold, At: file, Name: "b"}).Cursor
	for cursor != 0 {
		cursor = g.as(root, meta.Request{Op: meta.OpPin, At: file, Cursor: cursor}).Cursor
	}
	c := g.newClient(root)
	c.lastID++
	step := meta.Request{Op: meta.OpUnhold, At: file, Name: "b", Session: c.number, ID: c.lastID}
	cursor = g.as(root, step).Cursor
	for range 7 {
		if g.oneIn(6) {
			g.as(root, meta.Request{Op: pick(g, meta.OpUnhold, meta.OpUnhold, meta.OpHold), At: file, Name: pick(g, "b", "b", "a")})
		}
		step.Cursor = pick(g, cursor, cursor, cursor, cursor, 0, cursor+1)
		g.as(root, step)
	}
}

// provisionalFeed has superusers watch and unwatch one directory, with and without the gid NoGroup.
func provisionalFeed(g *generator) {
	directory := g.anyDirectory()
	for range 5 {
		caller := pick(g, root, root, super)
		caller.GID = pick[uint32](g, meta.NoGroup, meta.NoGroup, 10)
		g.as(caller, meta.Request{Op: pick(g, meta.OpWatch, meta.OpWatch, meta.OpUnwatch), At: directory, Flags: pick(g, 0, 0, meta.Override)})
		g.as(root, meta.Request{Op: meta.OpSetAttr, At: directory, Set: pick(g, 0, meta.SetAtimeNow)})
	}
	g.as(root, meta.Request{Op: meta.OpUnwatch, At: directory})
}
