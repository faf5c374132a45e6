package varianttest

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"ledgerline/meta"
)

// opWeights says how often the generator picks each operation.
var opWeights = [...]int{
	meta.OpStat: 40, meta.OpReadlink: 6, meta.OpList: 25, meta.OpGetXattr: 8, meta.OpListXattr: 6,
	meta.OpGetLease: 5, meta.OpChanges: 12,
	meta.OpCreate: 24, meta.OpMkdir: 20, meta.OpMknod: 4, meta.OpSymlink: 10, meta.OpLink: 14,
	meta.OpUnlink: 20, meta.OpRmdir: 14, meta.OpRename: 40, meta.OpSetAttr: 30, meta.OpSetXattr: 14,
	meta.OpRemoveXattr: 6, meta.OpRetain: 8, meta.OpHold: 2, meta.OpUnhold: 10, meta.OpWatch: 3, meta.OpUnwatch: 4,
	meta.OpOpenSession: 2, meta.OpKeepAlive: 6, meta.OpCloseSession: 1, meta.OpOpen: 20, meta.OpClose: 12,
	meta.OpNonce: 2, meta.OpAcquire: 12, meta.OpRenew: 6, meta.OpRelease: 8,
}

var weightedOps = func() (ops []meta.Op) {
	for op, weight := range opWeights {
		ops = append(ops, slices.Repeat([]meta.Op{meta.Op(op)}, weight)...)
	}
	return ops
}()

// call returns a call that passes Check. Every field may be set, whatever the
// operation, because those that it does not mention must be ignored.
func (g *generator) call() meta.Call {
	if len(g.sent) > 0 && g.oneIn(25) {
		return pick(g, g.sent...)
	}
	call := meta.Call{Caller: pick(g, root, root, root, alice, alice, alice, bob, bob, carol, admin, super)}
	call.Op = pick(g, weightedOps...)
	if call.Op > meta.OpOpenSession || g.oneIn(2) {
		g.chooseSession(&call)
	}
	g.choosePlaces(&call.Request)
	g.chooseAttributes(&call.Request)
	g.chooseArguments(&call.Request)
	if call.Check() != nil {
		return meta.Call{Caller: call.Caller, Request: meta.Request{Op: meta.OpStat, Path: g.lastPath}}
	}
	if call.Session != 0 && call.Op.NeedsID() {
		remember(&g.sent, call, 300)
	}
	return call
}

func (g *generator) chooseSession(call *meta.Call) {
	if len(g.sessions) < 3 {
		call.Op = meta.OpOpenSession
		return
	}
	c := pick(g, g.sessions...)
	if !g.oneIn(50) {
		call.Caller = c.caller
	}
	c.lastID += pick[uint64](g, 1, 1, 1, 1, 1, 1, 2, 100, meta.RetrySlots)
	call.Session, call.ID = c.number, c.lastID
	if g.oneIn(30) {
		call.ID -= g.Uint64N(min(call.ID, 2*meta.RetrySlots))
	}
	if call.Op == meta.OpClose || g.oneIn(6) {
		call.Handle = pick(g, c.handles...)
	}
	if call.Op >= meta.OpClose || call.Op == meta.OpGetLease || g.oneIn(15) {
		call.Lease = pick(g, c.leases...)
		if g.oneIn(10) {
			call.Lease = pick(g, pick(g, g.sessions...).leases...)
		}
	}
}

func (g *generator) name() string {
	if g.oneIn(25) {
		return pick(g, "a\x01", "\xff", "\xff\xff", "A", "aa", "...", strings.Repeat("n", meta.MaxName))
	}
	return pick(g, "a", "b", "c", "d", "ab")
}

// descend walks down the model's tree at random, and returns the names on the
// way and the inodes that they lead through, from the root.
func (g *generator) descend(directoriesOnly bool) (names []string, inodes []uint64) {
	inodes = []uint64{meta.Root}
	for len(names) == 0 && !directoriesOnly || !g.oneIn(4) {
		list := meta.Call{Caller: root, Request: meta.Request{Op: meta.OpList, At: inodes[len(inodes)-1]}}
		var name string
		var inode uint64
		candidates := 0
		for entry, attr := range g.rig.decode(g.rig.ask(&list)).Page.All() {
			if !directoriesOnly || attr.Type == meta.TypeDirectory {
				if candidates++; g.oneIn(candidates) {
					name, inode = entry, attr.Inode
				}
			}
		}
		if candidates == 0 {
			break
		}
		names, inodes = append(names, name), append(inodes, inode)
	}
	return names, inodes
}

// place returns a place that probably exists, or else a name in a directory
// that does.
func (g *generator) place(fresh bool) (at uint64, path string) {
	names, inodes := g.descend(fresh)
	from := 0
	if g.oneIn(4) {
		from = g.IntN(len(inodes))
		at = inodes[from]
	}
	names = names[from:]
	if fresh {
		names = append(names, g.name())
	}
	switch g.IntN(24) {
	case 0, 1:
		return 0, g.lastPath
	case 2:
		return pick(g, g.inodes...), pick(g, "", "", "..", g.name())
	case 3:
		return at, g.blindPath()
	case 4:
		names = append(names, g.blindPath())
	case 5:
		names = slices.Insert(names, g.IntN(len(names)+1), pick(g, "", ".", "..", "a/.."))
	}
	if path = strings.Join(names, "/"); at == 0 && len(path) <= meta.MaxPath {
		g.lastPath = path
	}
	return at, path
}

func (g *generator) blindPath() string {
	var names []string
	for range 1 + g.IntN(3) {
		names = append(names, pick(g, g.name(), g.name(), g.name(), g.name(), "", ".", ".."))
	}
	if g.oneIn(20) {
		names[0] = strings.Repeat("n", meta.MaxName+1)
	}
	return strings.Join(names, "/")
}

func (g *generator) choosePlaces(r *meta.Request) {
	creates := r.Op >= meta.OpCreate && r.Op <= meta.OpSymlink
	r.At, r.Path = g.place(creates || g.oneIn(20))
	if r.Op == meta.OpLink || r.Op == meta.OpRename {
		r.ToAt, r.ToPath = g.place(!g.oneIn(3))
	}
	if r.Op == meta.OpChanges && !g.oneIn(5) {
		r.At, r.Path = pick(g, g.watched...), ""
	}
	if g.oneIn(10) {
		stat := meta.Call{Caller: root, Request: meta.Request{Op: meta.OpStat, At: r.At, Path: r.Path}}
		attr := g.rig.decode(g.rig.ask(&stat)).Attr
		r.IfInode = pick(g, 0, attr.Inode, attr.Inode, attr.Parent, pick(g, g.inodes...))
		r.IfVersion = pick(g, 0, attr.Version, attr.Version, attr.Inode)
	}
}

func (g *generator) chooseAttributes(r *meta.Request) {
	r.Mode = pick[uint32](g, 0o777, 0o777, 0o777, 0o775, 0o755, 0o1777, 0o2777, 0o6777, 0o6767, 0o770, g.Uint32N(0o10000))
	r.UID, r.GID = pick(g, callers...).UID, pick(g, callers...).GID
	if g.oneIn(30) {
		r.UID, r.GID = math.MaxUint32, math.MaxUint32
	}
	r.Type = meta.TypeFIFO + meta.Type(g.IntN(4))
	r.Size = pick(g, 0, 0, 1, 4096, g.Uint64N(1<<40), math.MaxInt64)
	r.Device = pick[uint64](g, 0, 259, math.MaxUint64)
	r.Atime = pick(g, 0, -1, g.rig.next.WallTime, math.MinInt64, math.MaxInt64)
	r.Mtime = pick(g, 0, g.Int64(), math.MinInt64, math.MaxInt64)
	if !g.oneIn(3) {
		r.Digest[g.IntN(len(r.Digest))] = byte(g.Uint32())
	}
	for range g.IntN(4) {
		r.Set |= 1 << g.IntN(9)
	}
	for bit := meta.Follow; bit <= meta.Created; bit <<= 1 {
		if g.oneIn(4) {
			r.Flags |= bit
		}
	}
}

func (g *generator) chooseArguments(r *meta.Request) {
	r.Name = pick(g, "a", "b", g.name())
	r.Value = pick(g, "", "", "v", "\x00\xff", "blob:"+g.name(), strings.Repeat("l", meta.MaxLocator))
	r.Access, r.LeaseMode = meta.Access(g.IntN(4)), pick(g, meta.Shared, meta.Shared, meta.Exclusive)
	r.TTL = pick[uint32](g, meta.MinTTLMillis, 100, 100, 1000, 5000, meta.MaxTTLMillis)
	r.Limit = pick[uint32](g, 0, 0, 1, 2, 3, meta.MaxList)
	r.Cursor = pick(g, g.cursor, g.cursor-min(g.cursor, g.Uint64N(30)), g.Uint64N(g.cursor+2), g.cursor+1000)
	if r.RetainMode = meta.RetainMode(g.IntN(3)); r.RetainMode != 0 {
		r.Until = g.rig.next.WallTime + pick(g, -1, 0, 1, int64(time.Second), int64(5*time.Second))
		r.Period = pick[uint64](g, 1, 2, 5)
	}
	switch r.Op {
	case meta.OpOpenSession:
		r.TTL = pick[uint32](g, 100, 5000, 100_000, meta.MaxTTLMillis, meta.MaxTTLMillis)
	case meta.OpOpen:
		r.LeaseMode = pick(g, 0, 0, r.LeaseMode)
	case meta.OpList:
		r.Name = pick(g, "", "", g.name())
	case meta.OpHold, meta.OpUnhold:
		r.Name = pick(g, "b", "b", "b", "b", "a")
	case meta.OpSymlink:
		r.Value = pick(g, g.name(), g.blindPath(), "/"+g.lastPath, "/"+g.lastPath, "/", "..", r.Path)
	case meta.OpSetXattr:
		if g.oneIn(40) {
			r.Value = strings.Repeat(g.name()[:1], meta.MaxXattrValue)
		}
	}
}

// burst takes one inode past its limit of xattrs or of holds. The holds are
// removed again, or the tree would freeze.
func (g *generator) burst() (calls []meta.Call) {
	at, path := g.place(false)
	repeat := func(op meta.Op, times int) {
		for _, i := range g.Perm(times) {
			calls = append(calls, meta.Call{Caller: root, Request: meta.Request{Op: op, At: at, Path: path, Name: fmt.Sprint(i)}})
		}
	}
	if len(path) > meta.MaxPath {
		return nil
	}
	if g.oneIn(2) {
		repeat(meta.OpSetXattr, meta.MaxXattrs+1)
		repeat(meta.OpListXattr, 1)
	} else {
		repeat(meta.OpHold, meta.MaxHolds+1)
		repeat(meta.OpUnhold, meta.MaxHolds+1)
	}
	return calls
}
