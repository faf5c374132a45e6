package varianttest

import (
	"fmt"
	"time"

	"ledgerline/meta"
)

// These stories reach what rules 8 and 9 added.

var depositProfile = profile{
	name:    "deposits",
	weights: map[meta.Op]int{meta.OpHold: 0, meta.OpRetain: 2, meta.OpMakeVault: 0},
	setUp:   func(g *generator) { g.mkdirs("a", "b") },
	stories: []func(*generator){wholeDeposit, wholeDeposit, namedDeposit, namedDeposit, namedDeposit, reclassified, openedDirectory, standIn, touchedFile, hiddenEntry},

	storyEvery: 8, longestRound: 10, breadth: 30, anchorEvery: 2, oddNameEvery: 50,
}

// anyVault returns one of a few vaults that every profile has, or now and then any directory.
func (g *generator) anyVault() uint64 {
	if g.oneIn(8) {
		return g.anyDirectory()
	}
	kind := g.IntN(5)
	request := meta.Request{Path: fmt.Sprint("vault", kind), Mode: 0o777, TTL: pick[uint32](g, 10, 50, 100)}
	if kind > 0 {
		request.RetainMode, request.Period = meta.RetainMode(1+kind%2), 1<<(kind-1)
	}
	if g.rig.ask(meta.Request{Op: meta.OpStat, Path: request.Path}).Code != meta.OK {
		for _, request.Op = range []meta.Op{meta.OpMkdir, meta.OpMakeVault} {
			g.as(root, request)
		}
	}
	vault := g.rig.ask(meta.Request{Op: meta.OpStat, Path: request.Path}).Attr.Inode
	if g.oneIn(4) {
		return max(vault, g.as(alice, meta.Request{Op: meta.OpMkdir, At: vault, Path: g.freshName(), Mode: 0o777}).Attr.Inode)
	}
	return vault
}

func (g *generator) rememberDeposit(file, directory uint64) {
	if file != 0 && g.rig.ask(meta.Request{Op: meta.OpUsage, At: directory}).Vault.Inode != 0 {
		remember(&g.deposits, file, 20)
	}
}

// settlingDeposits leaves some files that nothing keeps from settling.
func (g *generator) settlingDeposits() {
	for range 6 {
		directory := g.anyVault()
		made := g.as(alice, meta.Request{Op: meta.OpCreate, At: directory, Path: g.freshName(), Mode: pick[uint32](g, 0o644, 0o6755, 0o200), Size: 1, Digest: meta.Digest{1}, Value: "there"})
		g.rememberDeposit(made.Attr.Inode, directory)
	}
}

// wholeDeposit has a writer say in any order that its file is a part, is whole, or is no longer so. A second writer may come.
func wholeDeposit(g *generator) {
	c := g.newClient(pick(g, alice, alice, root))
	directory, name := g.anyVault(), g.freshName()
	made := g.in(c, meta.Request{
		Op: meta.OpCreate, At: directory, Path: name, Mode: pick[uint32](g, 0o666, 0o666, 0o6777, 0), Size: g.Uint64N(2),
		Flags: meta.AndOpen | pick(g, 0, meta.Abandon), Access: meta.Write,
	})
	g.rememberDeposit(made.Attr.Inode, directory)
	g.in(c, meta.Request{Op: meta.OpOpen, At: directory, Path: name, Access: pick(g, meta.Read, meta.Write), Flags: meta.Created | pick(g, 0, meta.IfClosed, meta.IfClosed)})
	hold := meta.Request{Op: meta.OpHold, At: pick(g, directory, directory, made.Attr.Inode), Name: "deposit"}
	isHeld := g.oneIn(4) && made.Code == meta.OK
	if isHeld {
		g.as(root, hold)
	}
	say := func(op meta.Op, handle uint64) {
		request := meta.Request{Op: op, At: directory, Path: name, Handle: handle, Mode: pick[uint32](g, 0, 0o644), Size: g.Uint64N(3)}
		request.Set = pick(g, 0, 0, 0, meta.SetContent, meta.SetSize, meta.SetMode, meta.SetMtimeNow)
		request.Flags = pick(g, 0, meta.Whole, meta.Whole, meta.Abandon, meta.Abandon, meta.Abandon|meta.Resume, meta.Resume) | pick(g, 0, meta.Override)
		request.Digest[0] = pick[byte](g, 0, 0, 1)
		if request.Set != 0 {
			request.Flags |= meta.AndSet
		}
		g.in(c, request)
	}
	for range 1 + g.IntN(6) {
		say(meta.OpSetAttr, pick(g, made.Handle, made.Handle, made.Handle, pickRecent(g, c.handles), 0))
	}
	if isHeld {
		hold.Op = meta.OpUnhold
		g.as(root, hold)
	}
	if g.oneIn(2) {
		say(meta.OpClose, made.Handle)
	}
	g.in(c, meta.Request{Op: meta.OpOpen, At: directory, Path: name, Access: meta.Write, Flags: meta.IfClosed})
	g.in(c, meta.Request{Op: meta.OpCloseSession})
	g.as(bob, meta.Request{Op: meta.OpUsage, At: directory, Path: name})
}

// namedDeposit makes a file of any type under one name, and gives it another with any of Whole, AndRetain and AndHold.
func namedDeposit(g *generator) {
	directory, name, final := pick(g, g.anyVault(), g.anyVault(), g.anyDirectory()), g.freshName(), g.freshName()
	made := meta.Request{At: directory, Path: name, Mode: 0o666, Size: 3, Digest: meta.Digest{1}, Value: "there", Type: meta.TypeFIFO, Flags: pick(g, 0, meta.Abandon, meta.Abandon)}
	made.Op = pick(g, meta.OpCreate, meta.OpCreate, meta.OpCreate, meta.OpSymlink, meta.OpMknod, meta.OpMkdir)
	g.rememberDeposit(g.as(alice, made).Attr.Inode, directory)
	until := func() int64 { return g.rig.next.WallTime + pick[int64](g, 0, 1, 2, 4, 4, 5, 1e8)*int64(time.Second) }
	g.as(alice, pick(g,
		meta.Request{Op: meta.OpCreate, At: directory, Path: final, Flags: meta.Abandon},
		meta.Request{Op: meta.OpRetain, At: directory, Path: name, RetainMode: meta.Governance, Until: g.rig.next.WallTime + 3e9},
		meta.Request{Op: meta.OpLink, At: directory, Path: name, ToAt: directory, ToPath: g.freshName()},
		meta.Request{Op: meta.OpStat}, meta.Request{Op: meta.OpStat}, meta.Request{Op: meta.OpStat},
	))
	if g.oneIn(3) {
		cursor := g.as(root, meta.Request{Op: meta.OpWatch, At: directory}).Cursor
		g.as(root, meta.Request{Op: meta.OpChanges, At: directory, Cursor: cursor, Flags: meta.WithDetails})
	}
	for range 3 {
		rename := meta.Request{Op: meta.OpRename, At: directory, Path: name, ToAt: directory, ToPath: pick(g, final, final, final, final, name), Name: "b"}
		rename.Flags = pick(g, 0, meta.Whole, meta.Whole) | pick(g, 0, meta.AndRetain) | pick(g, 0, 0, meta.AndHold) | pick(g, 0, meta.Override)
		rename.Size, rename.Digest[0] = pick[uint64](g, 3, 3, 3, 3, 2), pick[byte](g, 1, 1, 1, 1, 0)
		rename.RetainMode, rename.Until = pick(g, meta.Governance, meta.Compliance), until()
		caller := pick(g, alice, alice, root, root, bob)
		if caller.UID == 0 {
			rename.Until = min(rename.Until, g.rig.next.WallTime+5e9)
		}
		if g.oneIn(4) {
			rename.ToAt = g.anyDirectory()
		}
		g.as(caller, rename)
	}
	g.as(root, meta.Request{Op: pick(g, meta.OpUnhold, meta.OpUnhold, meta.OpUsage), At: directory, Path: final, Name: "b"})
}

// revisitDeposits comes back to deposits after their settling time, in every few rounds and in each that follows an outage.
func (g *generator) revisitDeposits() {
	if g.revisits == 0 && !g.oneIn(5) {
		return
	}
	g.revisits = max(g.revisits-1, 0)
	if g.revisits == 0 && g.oneIn(6) {
		g.settlingDeposits()
	}
	for range 3 {
		file := pickRecent(g, g.deposits)
		way, _ := g.rig.model.Way(file, 0)
		if len(way) == 0 {
			continue
		}
		attr := g.rig.ask(meta.Request{Op: meta.OpStat, At: file}).Attr
		stat := meta.Request{Op: pick(g, meta.OpStat, meta.OpUsage)}
		same := meta.Request{Op: meta.OpRetain, RetainMode: attr.RetainMode, Until: attr.RetainUntil}
		request := pick(g, stat, stat, stat, same, meta.Request{Op: meta.OpUnlink}, meta.Request{Op: pick(g, meta.OpHold, meta.OpUnhold), Name: "b"}, g.reclassification(),
			meta.Request{Op: meta.OpRetain, RetainMode: pick(g, attr.RetainMode, meta.Compliance), Until: max(attr.RetainUntil+pick[int64](g, -1, 0, 0, 4e9), 0)})
		request.At, request.Path = way[len(way)-1].Directory, way[len(way)-1].Name
		request.Flags |= pick(g, 0, 0, meta.Override)
		g.as(root, request)
		if g.oneIn(3) {
			g.readAsOwner(request.At, request.Path)
		}
	}
}

// readAsOwner has alice ask for the contents of a file that she may have made, in each way that exempts an owner.
func (g *generator) readAsOwner(directory uint64, name string) {
	g.as(alice, meta.Request{Op: meta.OpStat, At: directory, Path: name})
	if g.oneIn(4) {
		g.as(alice, meta.Request{Op: meta.OpList, At: directory, Limit: 20})
		c := g.newClient(alice)
		g.in(c, meta.Request{Op: meta.OpOpen, At: directory, Path: name, Access: meta.Read, Flags: meta.Created})
		g.in(c, meta.Request{Op: meta.OpCloseSession})
	}
}

// standIn makes an empty file, perhaps with no mode, and gives it modes after its writer has closed it, given it up or gone.
func standIn(g *generator) {
	c := g.newClient(alice)
	directory, name := g.anyVault(), g.freshName()
	made := g.in(c, meta.Request{
		Op: meta.OpCreate, At: directory, Path: name, Mode: pick[uint32](g, 0, 0, 0o644), Flags: meta.AndOpen | pick(g, 0, meta.Abandon), Access: meta.Write,
	})
	g.rememberDeposit(made.Attr.Inode, directory)
	for range g.IntN(3) {
		g.in(c, meta.Request{
			Op: pick(g, meta.OpSetAttr, meta.OpSetAttr, meta.OpClose), Handle: made.Handle,
			Flags: pick(g, 0, meta.Abandon, meta.Whole), Set: pick(g, 0, 0, meta.SetMtimeNow),
		})
	}
	g.in(c, meta.Request{Op: meta.OpCloseSession})
	for range g.IntN(3) {
		g.as(alice, meta.Request{Op: meta.OpSetAttr, At: directory, Path: name, Set: meta.SetMode, Mode: pick[uint32](g, 0, 0, 0o644)})
	}
}

func (g *generator) reclassification() meta.Request {
	return meta.Request{
		Op: meta.OpSetAttr, Flags: meta.Override, GID: pick[uint32](g, 10, 20), Mode: pick[uint32](g, 0, 0o640, 0o666, 0o4755, 0o2755, 0o6777),
		Set: pick(g, meta.SetMode, meta.SetGID, meta.SetMode|meta.SetGID) | pick(g, 0, 0, 0, 0, meta.SetUID, meta.SetMtimeNow),
	}
}

// reclassified changes the mode and the group of a locked file outside the vaults.
func reclassified(g *generator) {
	file := meta.Request{At: g.anyDirectory(), Path: g.freshName(), Mode: pick[uint32](g, 0o644, 0o4755, 0o2745, 0o6777, 0o200), Name: "b", Value: "there"}
	file.RetainMode, file.Until = pick(g, meta.Governance, meta.Compliance), g.rig.next.WallTime+1
	file.Op = pick(g, meta.OpCreate, meta.OpCreate, meta.OpCreate, meta.OpSymlink, meta.OpMkdir)
	g.as(alice, file)
	file.Op = pick(g, meta.OpHold, meta.OpRetain)
	g.as(pick(g, root, root, root, alice), file)
	for range 4 {
		request := g.reclassification()
		request.At, request.Path = file.At, file.Path
		g.as(pick(g, root, root, root, super), request)
		g.readAsOwner(file.At, file.Path)
	}
	file.Op = meta.OpUnhold
	g.as(root, file)
}

// farLinks locks and frees a file whose reach is about LightSteps, or about MaxSpread.
func farLinks(g *generator) {
	const length = 32 // of the way into each far parent
	mkdir := func(at uint64) uint64 {
		return g.rig.decode(g.rig.add(meta.Call{Caller: root, Request: meta.Request{Op: meta.OpMkdir, At: at, Path: g.freshName(), Mode: 0o777}})).Attr.Inode
	}
	way := []uint64{meta.Root}
	for len(way) < length {
		way = append(way, mkdir(way[len(way)-1]))
	}
	home, name := way[length-1], g.freshName()
	file := g.as(alice, meta.Request{Op: meta.OpCreate, At: home, Path: name, Mode: 0o666}).Attr.Inode
	if home == 0 || file == 0 {
		return
	}
	parents := []uint64{home, way[meta.LightSteps-length-g.IntN(2)]}
	if !g.oneIn(3) {
		parents = pick(g, nil, []uint64{meta.Root}, []uint64{meta.Root})
		for range meta.MaxSpread/length - 1 {
			parents = append(parents, mkdir(way[length-2]))
		}
	}
	for _, parent := range parents {
		g.as(root, meta.Request{Op: meta.OpLink, At: home, Path: name, ToAt: parent, ToPath: g.freshName()})
	}
	lock := meta.Request{At: home, Path: name, RetainMode: meta.Governance, Until: g.rig.next.WallTime + 1}
	for _, lock.Op = range []meta.Op{meta.OpRetain, meta.OpRetain, meta.OpHold, meta.OpHold, meta.OpUnhold, meta.OpHold} {
		lock.Name = pick(g, "b", "b", "b", "a")
		lock.Flags = pick(g, 0, meta.Stepwise, meta.Stepwise) | pick(g, 0, meta.Heavy)
		cursor := g.as(pick(g, root, root, root, alice), lock).Cursor
		for pins := g.IntN(3); pins > 0 && cursor != 0; pins-- {
			cursor = g.as(root, meta.Request{Op: meta.OpPin, At: file, Cursor: cursor}).Cursor
		}
	}
	for range g.IntN(8) {
		g.as(root, meta.Request{Op: meta.OpUnhold, At: file, Name: "b", Flags: pick(g, 0, meta.Heavy)})
	}
}

// answeredBacklog frees about as many retry records as one write may, whose slots are not in the order of their IDs. Then it repeats some.
func answeredBacklog(g *generator) {
	c := g.newClient(pick(g, alice, carol))
	c.lastID = meta.RetrySlots - 10
	nonce := meta.Request{Op: meta.OpNonce, Session: c.number}
	first := c.lastID
	for range meta.FreeRetries + g.IntN(8) {
		g.in(c, nonce)
	}
	for range 2 {
		c.lastID += pick[uint64](g, 0, 0, meta.RetrySlots-5)
		g.in(c, meta.Request{Op: pick(g, meta.OpNonce, meta.OpRelease, meta.OpUnlink), Path: "absent", Unanswered: c.lastID + 1 - g.Uint64N(3)})
		for range 4 {
			nonce.ID = first + meta.FreeRetries - 2 + g.Uint64N(8)
			g.as(c.caller, nonce)
		}
	}
}

// openedDirectory changes or moves a directory, and asks for its history.
func openedDirectory(g *generator) {
	directory := meta.Request{Op: meta.OpMkdir, At: g.anyDirectory(), Path: g.freshName(), Mode: pick[uint32](g, 0o700, 0o750, 0o077)}
	inode := g.as(alice, directory).Attr.Inode
	directory.Op = pick(g, meta.OpSetAttr, meta.OpSetAttr, meta.OpRename)
	directory.Set = pick(g, meta.SetMode, meta.SetMode, meta.SetUID, meta.SetGID)
	directory.Mode = pick[uint32](g, 0o700, 0o710, 0o701, 0o7700)
	directory.UID, directory.GID = pick(g, alice, bob).UID, pick(g, alice, bob).GID
	directory.ToAt, directory.ToPath = pick(g, directory.At, g.anyDirectory()), g.freshName()
	g.as(root, directory)
	g.as(root, meta.Request{Op: meta.OpUsage, At: inode, Flags: meta.WithHistory | pick(g, 0, meta.WithDetails)})
}

// touchedFile gives a file its mtime with and without a save, and then changes it in other ways.
func touchedFile(g *generator) {
	file := meta.Request{Op: pick(g, meta.OpCreate, meta.OpCreate, meta.OpCreate, meta.OpMkdir), At: pick(g, g.anyDirectory(), g.anyVault()), Path: g.freshName(), Mode: 0o666}
	g.as(alice, file)
	for range 1 + g.IntN(4) {
		file.Op, file.Mtime = meta.OpSetAttr, g.rig.next.WallTime-g.Int64N(2)
		file.Set = pick(g, 0, meta.SetMtime, meta.SetMtime, meta.SetMtimeNow) | pick(g, 0, 0, 0, meta.SetContent, meta.SetSize, meta.SetMode)
		g.as(pick(g, alice, alice, bob), file)
	}
	file.Op, file.ToAt, file.ToPath = pick(g, meta.OpRename, meta.OpLink, meta.OpUnlink, meta.OpStat), file.At, g.freshName()
	g.as(alice, file)
	g.as(bob, meta.Request{Op: meta.OpStat, At: file.At, Path: pick(g, file.Path, file.ToPath), Flags: meta.WithHistory})
}

// hiddenEntry locks a top-level entry, or a file in it, and renames that with the flag Hidden.
func hiddenEntry(g *generator) {
	top, other := g.freshName(), g.freshName()
	g.as(alice, meta.Request{Op: pick(g, meta.OpMkdir, meta.OpMkdir, meta.OpMkdir, meta.OpCreate), Path: top, Mode: 0o777})
	lock := meta.Request{Op: pick(g, meta.OpMakeVault, meta.OpHold, meta.OpRetain), Path: top, Name: "b", RetainMode: meta.Compliance, Until: g.rig.next.WallTime + 1e9, Period: 1, TTL: 10}
	if g.oneIn(2) {
		lock.Path += "/inner"
		g.as(alice, meta.Request{Op: pick(g, meta.OpMkdir, meta.OpCreate), Path: lock.Path, Mode: 0o777})
	}
	g.as(root, lock)
	for range 2 {
		g.as(pick(g, root, root, super), meta.Request{
			Op: meta.OpRename, Flags: meta.Hidden | meta.NoReplace, Path: pick(g, top, top, top, lock.Path), ToAt: pick(g, 0, 0, 0, g.anyDirectory()), ToPath: other,
		})
	}
	g.as(alice, meta.Request{Op: meta.OpCreate, Path: other + "/later"})
	g.as(root, meta.Request{Op: meta.OpUnhold, Path: other + lock.Path[len(top):], Name: "b"})
}
