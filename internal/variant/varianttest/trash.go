package varianttest

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"ledgerline/meta"
)

// anyTrashed returns a record of the trash, or the zero one.
func (g *generator) anyTrashed() meta.Trashed {
	from := pick(g, 0, g.rig.next.LeaseTime, g.rig.next.LeaseTime+uint64(g.gauges(meta.Root).Period().Milliseconds()))
	page := g.rig.ask(meta.Request{Op: meta.OpTrash, Cursor: from, HintAt: pick(g, 0, pick(g, g.directories...)), Limit: 20})
	return pick(g, page.Trash...)
}

// gauges returns those that the caller is told of an inode, or zeros.
func (g *generator) gauges(inode uint64) *meta.Gauges { return g.gaugesOf(root, inode) }

func (g *generator) gaugesOf(caller meta.Caller, inode uint64) *meta.Gauges {
	call := meta.Call{Caller: caller, Request: meta.Request{Op: meta.OpUsage, At: inode, Flags: meta.WithDetails}}
	gauges := g.rig.decode(g.rig.model.Ask(&call)).Gauges
	if gauges == nil {
		return new(meta.Gauges)
	}
	return gauges
}

// fitTrash aims a request at a record, or just beside it.
func (g *generator) fitTrash(r *meta.Request) {
	t := g.anyTrashed()
	r.Cursor = pick(g, t.Deadline, t.Deadline, t.Deadline, t.Deadline, 0, 0, t.Deadline+1, math.MaxUint64)
	if !g.oneIn(6) {
		r.HintAt, r.HintName = t.Directory, t.Name
	}
	switch r.Op {
	case meta.OpTrashXattr:
		r.At = pick(g, t.Attr.Inode, pickRecent(g, g.inodes), r.At)
		r.Name = pick(g, "", "", r.Name)
		return
	case meta.OpTrash:
		r.At = pick(g, 0, 0, t.Directory, t.Directory, t.Directory, r.At, math.MaxUint64)
		r.Name = pick(g, "", "", t.Name, g.name())
	}
	r.Space, r.Length = 0, 0
	r.Start = pick(g, t.Version, t.Version, t.Version, t.Version+1, 0, math.MaxUint64)
}

// fitGauge sets no limit that would starve the other operations. briefRoom does, and lifts it again.
func (g *generator) fitGauge(r *meta.Request) {
	r.Mode = meta.GaugeSpan
	r.At = pick(g, 0, 0, 0, r.At)
	r.Size = pick[uint64](g, 0, 1, 1, 3, 7, 50, 1000)
}

// briefRoom puts a limit near a figure while a few calls are made.
func briefRoom(g *generator) {
	limit := meta.Request{Op: meta.OpSetGauge, Mode: meta.GaugeRoom}
	figure := g.gaugesOf(pick(g, alice, alice, bob, super), meta.Root).Used
	if g.oneIn(2) {
		directory := pick(g, g.anchors...)
		limit.Mode = meta.GaugeTrashLimit
		limit.At = g.rig.ask(meta.Request{Op: meta.OpUsage, At: directory}).Usage.Account
		figure = int64(g.gauges(directory).VolumeBytes)
	}
	limit.Size = uint64(max(figure+pick[int64](g, -1, 0, 1, meta.RoomUnit, 1000), 1))
	g.as(root, limit)
	for range 30 {
		g.send(g.call())
	}
	limit.Size = 0
	g.as(root, limit)
}

// trashTale overwrites and removes a file with large xattrs, and drops some of its records in the same round.
func trashTale(g *generator) {
	at, name := g.anyDirectory(), g.freshName()
	c := g.newClient(pick(g, root, alice))
	made := g.in(c, meta.Request{Op: meta.OpCreate, At: at, Path: name, Mode: 0o666, Flags: meta.AndOpen, Access: meta.Write, Size: 3, Value: "first"})
	for i := range pick(g, 0, 1, meta.LightXattrs, meta.LightXattrs+1) {
		g.as(root, meta.Request{Op: meta.OpSetXattr, At: at, Path: name, Name: fmt.Sprint(i), Value: strings.Repeat("x", meta.SmallXattrBytes)})
	}
	steps := []meta.Request{
		{Op: meta.OpSetAttr, Handle: made.Handle, Set: meta.SetContent | pick(g, 0, meta.SetUID), UID: bob.UID, Size: 5, Value: "second"},
		{Op: meta.OpUnlink, At: at, Path: name, Flags: meta.Heavy},
		{Op: meta.OpClose, Handle: made.Handle, Flags: meta.AndSet | meta.Heavy, Set: meta.SetContent, Size: 7, Value: "third"},
	}
	for _, i := range g.Perm(len(steps)) {
		g.in(c, steps[i])
	}
	g.as(admin, meta.Request{Op: meta.OpTrashXattr, At: made.Attr.Inode})
	from := g.rig.next.LeaseTime + uint64(g.gauges(meta.Root).Period().Milliseconds())
	for _, t := range g.rig.ask(meta.Request{Op: meta.OpTrash, Cursor: from, At: made.Attr.Parent, Name: name, Limit: 3}).Trash {
		if g.oneIn(2) {
			g.as(root, *t.Request(meta.OpDropTrash))
		}
	}
}

// testMuchTrash fills pages by count and by bytes with the longest keys, and gives the purge more than it may do at once.
func testMuchTrash(t *testing.T, v Variant) {
	const files = 4 * meta.PurgeWork
	r := newRig(t, v)
	name := func(i int) string {
		return fmt.Sprintf("%04d", i) + strings.Repeat("n", i/(files-500)*(meta.MaxName-4))
	}
	r.expect(meta.OK, root, meta.Request{Op: meta.OpSetGauge, Mode: meta.GaugeSpan, Size: 100})
	r.repeat(meta.OK, alice, files, func(i int) meta.Request { return meta.Request{Op: meta.OpCreate, Path: name(i), Mode: 0o600} })
	r.repeat(meta.OK, alice, 300, func(i int) meta.Request {
		return meta.Request{Op: meta.OpSetXattr, Path: name(i / 3 * 7), Name: fmt.Sprint(i), Value: strings.Repeat("x", meta.SmallXattrBytes)}
	})
	r.repeat(meta.OK, alice, files, func(i int) meta.Request { return meta.Request{Op: meta.OpUnlink, Path: name(i)} })
	r.restart()
	seen := 0
	for from := (meta.TrashKey{}); seen < files; from.Version++ {
		page := r.expect(meta.OK, admin, *from.Request(meta.OpTrash))
		seen += len(page.Trash)
		if page.More != (seen < files) {
			t.Fatalf("after %d of %d records, more is %v", seen, files, page.More)
		}
		from = page.Trash[len(page.Trash)-1].TrashKey
	}
	r.purge() // so that no later one has new records to follow
	r.wait((2*meta.PeriodSpans + 1) * 100 * time.Millisecond)
	for range 4 {
		r.purge()
		checkPurgeWanted(r, 5*time.Millisecond, 20*time.Millisecond)
	}
	r.purge()
	checkPurgeWanted(r, 100*time.Millisecond, time.Second)
	left := r.expect(meta.OK, alice, meta.Request{Op: meta.OpUsage, Flags: meta.WithDetails}).Gauges
	if left.Records != 0 || left.Used != 0 || left.Lapsed != files {
		t.Errorf("the purge left %+v", left)
	}
	r.finish()
}

func describeTrashed(t *meta.Trashed) string {
	return fmt.Sprintf("trash %d/%d/%s/%d kind=%d account=%d caller=%s uid=%d time=%v\n  %s", t.Deadline, t.Directory, describeString(t.Name), t.Version,
		t.Kind, t.Account, describeString(t.Caller), t.UID, time.Duration(t.Time), describeFields(t.Attr))
}
