package varianttest

import (
	"math"
	"slices"
	"strings"
	"time"

	"ledgerline/meta"
)

// call returns a random call. Every field may be set, whatever the
// operation, because those that it does not mention must be ignored.
func (g *generator) call() meta.Call {
	if len(g.sent) > 0 && g.oneIn(30) {
		return pickRecent(g, g.sent)
	}
	var call meta.Call
	call.Op = pick(g, g.ops...)
	g.choosePlaces(&call.Request)
	subject := g.rig.ask(meta.Request{Op: meta.OpStat, At: call.At, Path: call.Path, HintAt: call.HintAt, HintName: call.HintName}).Attr
	g.chooseCaller(&call, &subject)
	g.chooseFlags(&call.Request)
	g.chooseAttributes(&call.Request)
	g.chooseArguments(&call.Request)
	g.fitArguments(&call, &subject)
	if call.Flags&meta.Direct != 0 {
		call.MakeDirect()
	}
	needsSession := call.Op >= meta.OpKeepAlive && call.Op <= meta.OpRelease || call.Op == meta.OpGetLease
	if needsSession || call.Op == meta.OpCreate && call.Flags&meta.AndOpen != 0 || g.oneIn(3) {
		g.chooseSession(&call)
	}
	if g.oneIn(12) {
		call.IfInode = pick(g, 0, subject.Inode, subject.Inode, subject.Parent, pick(g, g.inodes...))
		call.IfVersion = pick(g, 0, subject.Version, subject.Version, subject.Inode)
	}
	if g.oneIn(8) {
		target := g.rig.ask(meta.Request{Op: meta.OpStat, At: call.ToAt, Path: call.ToPath}).Attr
		call.IfTarget = pick(g, 0, target.Inode, target.Inode, subject.Inode)
		call.IfTargetVersion = pick(g, 0, target.Version, target.Version, target.Inode)
	}
	g.fitCaching(&call)
	if call.Session != 0 && call.Op.NeedsID() {
		// Some sessions keep all their replies, so that old calls are still answered from them.
		if call.Session%2 == 0 && g.oneIn(4) {
			call.Unanswered = call.ID - min(call.ID, pick(g, 0, 1, meta.RetrySlots, g.Uint64N(30*meta.RetrySlots)))
		}
		g.sent = append(g.sent[max(len(g.sent)-300, 0):], call)
	}
	return call
}

func (g *generator) chooseCaller(call *meta.Call, subject *meta.Attr) {
	call.Caller = pick(g, root, root, root, alice, alice, alice, bob, bob, carol, admin, super)
	forOperators := call.Op >= meta.OpPlaces && call.Op <= meta.OpPin || call.Op == meta.OpHold || call.Op == meta.OpUnhold ||
		call.Op >= meta.OpTrash && call.Op <= meta.OpSetGauge
	owner := slices.IndexFunc(callers, func(c meta.Caller) bool { return c.UID == subject.UID })
	switch {
	case forOperators && !g.oneIn(5):
		call.Caller = root
	case subject.Inode != 0 && owner >= 0 && g.oneIn(3):
		call.Caller = callers[owner]
	case g.oneIn(40):
		// An administrator who acts for a user has more shares than the name has otherwise.
		call.Caller = meta.Caller{Name: pick(g, alice, root).Name, Admin: true, User: pick(g, callers...).User}
	}
	// A certificate that is renewed may have other groups, or the same in another order.
	if (call.Op == meta.OpWatch || call.Op == meta.OpChanges) && g.oneIn(8) {
		call.Caller.GID = pick[uint32](g, call.Caller.GID, 10)
		call.Caller.Groups = pick(g, nil, []uint32{10}, []uint32{30, 20, 10})
	}
	if (call.Op == meta.OpWatch || call.Op == meta.OpUnwatch) && g.oneIn(8) {
		call.Caller.GID = meta.NoGroup
	}
}

func (g *generator) chooseSession(call *meta.Call) {
	if len(g.clients) < 5 {
		call.Op = meta.OpOpenSession
		call.TTL = pick[uint32](g, 5000, meta.MaxTTLMillis)
		return
	}
	c := pickRecent(g, g.clients)
	own := slices.IndexFunc(g.clients, func(c *client) bool { return c.caller.Name == call.Caller.Name })
	if own >= 0 && !g.oneIn(3) {
		c = g.clients[own]
	}
	if c.caller.Name != call.Caller.Name && !g.oneIn(30) {
		call.Caller = c.caller
	}
	c.lastID += pick[uint64](g, 1, 1, 1, 100, meta.RetrySlots, meta.RetrySlots, meta.RetrySlots, meta.RetrySlots)
	call.Session = c.number
	call.ID = c.lastID
	if g.oneIn(30) {
		call.ID -= g.Uint64N(min(call.ID, 2*meta.RetrySlots))
	}
	if call.Op == meta.OpClose || call.Space != 0 && (call.Op == meta.OpAcquire || call.Op == meta.OpGetLease) || g.oneIn(5) {
		call.Handle = pickRecent(g, c.handles)
		if g.oneIn(25) {
			call.Handle = g.Uint64()
		}
	}
	if call.Op == meta.OpRenew || call.Op == meta.OpRelease || call.Op == meta.OpGetLease || g.oneIn(8) {
		call.Lease = pick(g, pick(g, c, c, c, c, pick(g, g.clients...)).leases...)
	}
}

func (g *generator) chooseFlags(r *meta.Request) {
	for bit := meta.Follow; bit <= meta.IfClosed; bit <<= 1 {
		if g.oneIn(4) {
			r.Flags |= bit
		}
	}
	for _, f := range rareFlags {
		if g.oneIn(f.oneIn) {
			r.Flags |= f.flag
		}
	}
	if g.rig.next.Rules >= meta.Rules9 {
		r.Flags |= pick(g, 0, meta.Relative)
		if r.Op != meta.OpRename { // hiddenEntry has those
			r.Flags |= pick(g, 0, meta.Hidden)
		}
	}
	if r.Flags&meta.Whole != 0 {
		r.Flags &^= meta.Abandon
	}
	if r.Op == meta.OpRename && r.Flags&meta.Exchange != 0 {
		r.Flags &^= meta.NoReplace | meta.Whole | meta.AndRetain | meta.AndHold
	}
	if r.Op == meta.OpRename && r.Flags&meta.AndRetain != 0 {
		r.Flags &^= meta.Default
	}
}

// rareFlags are rare where they would refuse most renames, or lock the tree.
var rareFlags = []struct {
	flag  meta.Flags
	oneIn int
}{
	{meta.Whole, 8}, {meta.Resume, 4}, {meta.AndRetain, 16}, {meta.AndHold, 40}, {meta.NoSymlinks, 8},
	{meta.NoLocator, 4}, {meta.Stepwise, 4}, {meta.WithHistory, 2}, {meta.Arrivals, 2},
}

func (g *generator) chooseAttributes(r *meta.Request) {
	r.Mode = pick[uint32](g, 0o777, 0o777, 0o777, 0o777, 0o775, 0o755, 0o1777, 0o2777, 0o6777, 0o6767, 0o770, g.Uint32N(0o10000))
	r.UID = pick(g, callers...).UID
	r.GID = pick(g, callers...).GID
	if g.oneIn(30) {
		r.UID = math.MaxUint32
		r.GID = math.MaxUint32
	}
	r.Type = meta.TypeFIFO + meta.Type(g.IntN(4))
	r.Size = pick(g, 0, 0, 1, g.Uint64N(100), g.Uint64N(1000))
	if g.oneIn(15) {
		r.Size = g.Uint64N(1 << 40)
	}
	// Such a size makes an account lose count, and only SetUsage brings that back.
	if g.oneIn(60) && !g.rig.checker.TrueAccounts {
		r.Size = math.MaxInt64 - pick(g, 0, 1, g.Uint64N(1000))
	}
	r.Device = pick[uint64](g, 0, 259, math.MaxUint64)
	r.Atime = pick(g, 0, -1, g.rig.next.WallTime, math.MinInt64, math.MaxInt64)
	r.Mtime = pick(g, 0, g.Int64(), g.rig.next.WallTime-1, g.rig.next.WallTime+1, math.MinInt64, math.MaxInt64)
	if !g.oneIn(3) {
		r.Digest[g.IntN(len(r.Digest))] = byte(g.Uint32())
	}
	for range pick(g, 0, 1, 1, 1, 2, 2, 3) {
		r.Set |= 1 << g.IntN(9)
	}
	r.Prefix = pick[uint8](g, 0, 0, 0, 1, 1, 2, 254, 255)
}

func (g *generator) chooseArguments(r *meta.Request) {
	r.Name = g.xattrName(pick(g, "a", "b", g.name()))
	r.Value = pick(g, "", "", "v", "\x00\xff", "blob:"+g.name(), strings.Repeat("l", pick(g, 100, 200, meta.MaxLocator)))
	r.Access = meta.Access(g.IntN(4))
	r.LeaseMode = pick(g, meta.Shared, meta.Shared, meta.Exclusive)
	r.TTL = pick[uint32](g, meta.MinTTLMillis, 100, 100, 1000, 5000, meta.MaxTTLMillis)
	r.Space = pick(g, 0, 0, 0, meta.Flock, meta.Fcntl, meta.Fcntl)
	if r.Space == meta.Fcntl {
		r.Start = pick(g, g.Uint64N(6), g.Uint64N(6), math.MaxInt64)
		r.Length = min(g.Uint64N(4), 1<<63-r.Start)
	}
	r.Limit = pick[uint32](g, 0, 0, 1, 2, 3, meta.MaxList)
	r.Files = pick(g, 0, g.Uint64N(30), g.Uint64N(1000), math.MaxInt64)
	r.RetainMode = meta.RetainMode(g.IntN(3))
	if r.RetainMode != 0 {
		r.Until = g.rig.next.WallTime + pick(g, -1, 0, 1, int64(time.Second), int64(2*time.Second), int64(5*time.Second))
		r.Period = pick[uint64](g, 1, 1, 2, 5)
	}
}

// fitArguments replaces the arguments that would seldom make sense for the operation.
func (g *generator) fitArguments(call *meta.Call, subject *meta.Attr) {
	switch r := &call.Request; r.Op {
	case meta.OpOpenSession:
		r.TTL = pick[uint32](g, 100, 5000, 100_000, meta.MaxTTLMillis, meta.MaxTTLMillis)
	case meta.OpOpen, meta.OpCreate:
		r.LeaseMode = pick(g, 0, 0, r.LeaseMode)
	case meta.OpList:
		r.Name = pick(g, "", "", g.name())
	case meta.OpHold, meta.OpUnhold:
		r.Cursor = pick(g, 0, 0, 0, 0, 1, subject.Version+1)
		r.Name = pick(g, "b", "b", "b", "b", "a")
	case meta.OpUnlink, meta.OpRmdir, meta.OpRename:
		r.Cursor = pick(g, 0, 0, 1, subject.Version)
		if !g.oneIn(4) {
			r.Name, r.Size, r.Digest = "b", subject.Size, subject.Digest
		}
	case meta.OpSymlink:
		r.Value = pick(g, g.name(), g.blindPath(), "/"+pickRecent(g, g.paths), "/"+pickRecent(g, g.paths), "/", "..", r.Path)
	case meta.OpSetXattr:
		// The middle ones fall on either side of SmallXattrBytes and LightValue.
		length := pick(g, 0, 1, 1, 125+g.IntN(4), 254+g.IntN(3), 300, meta.LightValue+g.IntN(2))
		if g.oneIn(100) {
			length = meta.MaxXattrValue
		}
		r.Value = strings.Repeat(pick(g, "v", "w"), length)
	case meta.OpMakeVault:
		r.TTL = pick[uint32](g, meta.MinTTLMillis, 50, 300, 2000)
	case meta.OpSetQuota, meta.OpSetUsage:
		r.Size = pick(g, 0, 0, r.Size, 1<<50)
		r.Files |= pick[uint64](g, 0, 0, 0, 0, meta.AwaitingMark, meta.AwaitingMark-1) << 56
		if r.Op == meta.OpSetUsage && r.Flags&meta.Relative != 0 {
			r.Start, r.Length = pick(g, 0, r.Files, g.Uint64N(30), math.MaxInt64), pick(g, 0, r.Size, g.Uint64N(1000), math.MaxInt64)
		}
		if subject.Inode == meta.Root && r.Op == meta.OpSetQuota && !g.oneIn(4) {
			r.Files = 0
			r.Size = 0
		}
	case meta.OpSetShares, meta.OpRevoke:
		r.Name = pick(g, callers...).Name
	case meta.OpSetLongestTerm:
		r.Period = pick[uint64](g, 0, 1, 2, 5, meta.MaxPeriodSeconds)
	case meta.OpChanges:
		r.Cursor = g.cursorFor(call, subject)
	case meta.OpTrash, meta.OpTrashXattr, meta.OpDropTrash:
		g.fitTrash(r)
	case meta.OpSetGauge:
		g.fitGauge(r)
	case meta.OpMoves:
		r.Cursor = pick(g, 0, 1, g.Uint64N(30), g.Uint64N(300), math.MaxUint64)
	case meta.OpPin:
		r.Cursor = pick(g, 0, 0, 0, 1, 1, subject.Parent, subject.Parent+1, math.MaxUint64)
		if r.Cursor != 0 {
			r.At = pick(g, r.At, subject.Inode, pickRecent(g, g.links))
		}
	}
}

// cursorFor returns a cursor near an end or a gap of the caller's feed, and now and then the same in another slot.
func (g *generator) cursorFor(call *meta.Call, subject *meta.Attr) uint64 {
	bounds := g.rig.model.CursorBounds(call.Caller, subject.Inode)
	cursor := pick(g, bounds[0], bounds[len(bounds)-1], pick(g, bounds...), pick(g, bounds...))
	if g.oneIn(15) {
		cursor = cursor%meta.SlotCursors + g.Uint64N(4)*meta.SlotCursors
	}
	return cursor + 1 - pick(g, 0, 1, 1, 2, 4, g.Uint64N(30))
}
