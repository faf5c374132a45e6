package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"ledgerline/api"
)

// These are the lone writers of what rules 8 have added. Each knows every answer.

func (l *load) addRules8() {
	l.keepTime()
	l.addQuota()
	l.repeat(l.newWorker(l.seed).newWide().step)
	for range 2 {
		n := &numberer{worker: l.newWorker(l.seed), fates: map[string]bool{}}
		_, n.dir = n.make("Mkdir", l.root, "numbered")
		l.repeat(n.step)
		l.readBacks = append(l.readBacks, n.readBack)
	}
	w := l.newWorker(l.seed)
	_, vault := w.make("Mkdir", l.root, "deposits")
	w.write("MakeVault", vaultRequest(vault, vaultPeriod), new(api.Attr))
	w.retire()
	for range 12 {
		d := &depositor{worker: l.newWorker(l.seed), vault: vault}
		d.tidy = true
		l.repeat(d.step)
		l.readBacks = append(l.readBacks, d.readBack)
	}
	m := l.newWorker(l.seed).newMover()
	l.repeat(m.step)
	l.readBacks = append(l.readBacks, m.readBack)
}

func setsNothing(in *api.SetAttrRequest) bool {
	return in.Mode == nil && in.Uid == nil && in.Gid == nil && in.Size == nil && in.Digest == nil && in.Locator == nil &&
		in.Atime == nil && in.Mtime == nil && !in.AtimeNow && !in.MtimeNow
}

// numberer numbers its writes 1, 2, 3, has several under way, and gives some up.
type numberer struct {
	*worker
	dir uint64
	// fates says of each name whether it must exist.
	fates map[string]bool
}

func (n *numberer) step() {
	time.Sleep(between(n.Rand, 20, 100))
	s := n.session()
	type write struct {
		in  *api.CreateRequest
		out *api.Attr
		r   result
	}
	next := func(unanswered uint64) *write {
		s.lastID++
		return &write{in: &api.CreateRequest{At: n.dir, Path: freshName("n"), Session: s.id, RequestId: s.lastID, Unanswered: unanswered}, out: new(api.Attr)}
	}
	lowest := s.lastID + 1
	unsent, hungUp := next(lowest), next(lowest)
	var batch []*write
	for range 1 + n.IntN(24) {
		batch = append(batch, next(lowest))
	}
	var sending sync.WaitGroup
	for _, w := range batch {
		sending.Go(func() { w.r = n.call("Create", w.in, w.out) })
	}
	sending.Wait()
	for _, w := range batch {
		if s.noteEnd(w.r, s.safe()); w.r.code == "SESSION_ENDED" {
			return
		}
		// Only a reply that is 60 s old may be purged.
		if n.expect(w.r.ok() || w.r.done-w.r.sent > time.Minute, "unanswered", "{%v}: %v", w.in, w.r) && w.r.ok() {
			n.fates[w.in.Path] = true
		}
	}
	again, out := batch[n.IntN(len(batch))], new(api.Attr)
	if r := n.call("Create", again.in, out); r.code != "SESSION_ENDED" && r.done-again.r.sent < time.Minute {
		n.expect(r.ok() && proto.Equal(out, again.out), "unanswered", "{%v} got {%v}, and then %v {%v}", again.in, again.out, r, out)
	}

	// One copy is still on its way as all of them are given up. Whatever a read then shows of it is final.
	n.attempt(n.pick(), between(n.Rand, 1, 3), "Create", hungUp.in, hungUp.out)
	last := next(s.lastID + 1)
	if last.r = n.call("Create", last.in, last.out); !last.r.ok() {
		n.expect(last.r.code == "SESSION_ENDED", "unanswered", "{%v}: %v", last.in, last.r)
		return
	}
	n.fates[last.in.Path], n.fates[unsent.in.Path] = true, false
	n.fates[hungUp.in.Path] = n.call("Stat", &api.PathRequest{At: n.dir, Path: hungUp.in.Path}, new(api.Attr)).ok()
	r := n.call("Create", unsent.in, unsent.out)
	n.expect(r.dead(), "unanswered", "{%v} was given up, and then got %v", unsent.in, r)
	// The cell frees 16 replies a write, and may still give a later one.
	r = n.call("Create", again.in, out)
	n.expect(r.dead() || r.ok() && proto.Equal(out, again.out), "unanswered", "{%v} got {%v}, was given up, and then got %v {%v}", again.in, again.out, r, out)
	if !r.dead() {
		n.count("late copies answered from a kept reply")
	}
}

func (n *numberer) readBack() {
	found := map[string]bool{}
	for _, e := range n.list(n.dir, 0) {
		found[e.Name] = true
	}
	n.judgeFates(n.fates, found)
}

func (r *record) judgeFates(fates, found map[string]bool) {
	for name, exists := range fates {
		r.expect(found[name] == exists, "unanswered", "%s should exist: %v", name, exists)
	}
}

// depositor puts files into a vault, and finishes them or breaks off in each way that the API has.
type depositor struct {
	*worker
	vault uint64
	// parts were left for good.
	parts []relic
}

// want reports whether a write was answered as it must be.
func (d *depositor) want(code, check, method string, in, out proto.Message) bool {
	r := d.writeRoughly(method, in, out)
	return r.outcome == answered && d.expect(r.code == code, check, "%s {%v} should get %s: %v {%v}", method, in, code, r, out)
}

// isPart demands that a file is a part with these contents, and so is not locked.
func (d *depositor) isPart(f relic) bool {
	attr := new(api.Attr)
	r := d.call("Stat", &api.PathRequest{At: f.dir, Path: f.name}, attr)
	s, _ := d.read("Usage", map[string]uint64{"at": f.dir}, map[string][]byte{"path": withLength([]byte(f.name))})
	return d.judgePart(f.attr, attr, s.more, r)
}

func (r *record) judgePart(saved, got *api.Attr, shownAsPart bool, a result) bool {
	return r.expect(a.ok() && shownAsPart && got.RetainMode == 0 && got.Size == saved.Size && bytes.Equal(got.Digest, saved.Digest),
		"part", "the part {%v} is %v {%v}, and shown as a part: %v", saved, a, got, shownAsPart)
}

// outwait lets the settling time pass in lease time.
func (d *depositor) outwait() {
	for end := d.leaseTime() + settling; d.leaseTime() <= end; {
		time.Sleep(settling / 4)
	}
}

func (d *depositor) step() {
	time.Sleep(between(d.Rand, 0, 100))
	f, opened := relic{dir: d.vault, name: freshName("deposit"), deposited: true}, new(api.OpenReply)
	if !d.want("OK", "part", "CreateOpen", &api.CreateOpenRequest{At: f.dir, Path: f.name, Write: true, Abandon: true}, opened) {
		return
	}
	s, handle := d.session(), opened.Handle
	defer func() {
		if handle != 0 && d.current == s {
			d.write("Close", &api.CloseRequest{Handle: handle}, new(emptypb.Empty))
		}
	}()
	f.attr = opened.Attr
	d.expect(opened.Vault.GetInode() == d.vault && d.first(fmt.Sprint("handle", handle)), "part", "CreateOpen in %d gave {%v}", d.vault, opened)
	// A session that ends takes the handle with it.
	want := func(code, check, method string, in, out proto.Message) bool {
		return !s.ended.Load() && d.want(code, check, method, in, out)
	}
	save := func(size uint64) *api.SetAttrRequest {
		return &api.SetAttrRequest{Handle: handle, Size: &size, Digest: contents(fmt.Sprint(f.name, size))}
	}
	for size := range d.Uint64N(3) {
		in := save(size + 1)
		if in.Abandon = true; !want("OK", "part", "SetAttr", in, f.attr) {
			return
		}
	}
	if !want("CONFLICT", "if-closed", "Unlink", &api.RemoveRequest{At: f.dir, Path: f.name, IfClosed: true}, new(emptypb.Empty)) ||
		!want("CONFLICT", "if-closed", "Open", &api.OpenRequest{At: f.attr.Inode, Write: true, IfClosed: true}, new(api.OpenReply)) {
		return
	}
	closes := func() bool {
		defer func() { handle = 0 }()
		return want("OK", "part", "Close", &api.CloseRequest{Handle: handle}, new(emptypb.Empty))
	}
	switch d.IntN(5) {
	case 0: // it is finished as it is closed
		in := save(9)
		in.Whole, f.made.from = true, d.leaseTime()
		sent := now()
		if want("OK", "part", "SetAttrClose", in, f.attr) {
			handle, f.made.to = 0, d.leaseTime()
			d.seal(f, sent)
		}
		return
	case 1: // its writer dies
		d.call("CloseSession", &api.SessionRequest{Session: s.id}, func() proto.Message { s.ended.Store(true); d.current = nil; return new(emptypb.Empty) }())
	case 2: // it is called whole, and that is taken back
		if !want("OK", "part", "SetAttr", &api.SetAttrRequest{Handle: handle, Whole: true}, new(api.Attr)) ||
			!want("OK", "part", "SetAttr", &api.SetAttrRequest{Handle: handle, Abandon: true, Resume: true}, new(api.Attr)) || !closes() {
			return
		}
	default:
		if !closes() {
			return
		}
	}
	if d.outwait(); !d.isPart(f) {
		return
	}
	rename := &api.RenameRequest{At: f.dir, Path: f.name, ToAt: f.dir, ToPath: freshName("whole"), Whole: true, Size: f.attr.Size + 1, Digest: f.attr.Digest}
	if !d.want("VERSION_MISMATCH", "part", "Rename", rename, new(emptypb.Empty)) {
		return
	}
	rename = proto.CloneOf(rename)
	rename.Size--
	switch d.IntN(5) {
	case 0:
		d.parts = append(d.parts, f)
	case 1:
		d.want("OK", "part", "Unlink", &api.RemoveRequest{At: f.dir, Path: f.name, IfClosed: true}, new(emptypb.Empty))
	case 2: // it is named, retained and held in one write
		rename.RetainMode, rename.Until, rename.Hold = api.RetainMode_COMPLIANCE, timestamppb.New(time.Now().Add(time.Hour)), "case"
		if d.want("OK", "part", "Rename", rename, new(emptypb.Empty)) {
			f.name = rename.ToPath
			r := d.call("Stat", &api.PathRequest{At: f.dir, Path: f.name}, f.attr)
			d.expect(proto.Equal(f.attr.RetainUntil, rename.Until) && slices.Equal(f.attr.Holds, []string{"case"}), "part", "after {%v}: %v {%v}", rename, r, f.attr)
			d.override(f)
		}
	default:
		f.made.from = d.leaseTime()
		sent := now()
		if d.want("OK", "part", "Rename", rename, new(emptypb.Empty)) {
			f.name, f.made.to = rename.ToPath, d.leaseTime()
			d.seal(f, sent)
		}
	}
}

// seal follows a finished deposit until its period is over.
func (d *depositor) seal(f relic, sent time.Duration) {
	saved := f.attr
	f.attr = d.awaitSettled(f.dir, f.name)
	up := now() - sent - d.downWithin(span{sent, now()})
	sealed := f.attr.RetainMode == api.RetainMode_COMPLIANCE && bytes.Equal(f.attr.Digest, saved.Digest) && up >= settling-mostEarly
	if !d.expect(sealed && d.showsItsEnd(f, settling+vaultPeriod), "settling", "%v after {%v} was finished, it is {%v}", up, saved, f.attr) {
		return
	}
	if d.IntN(4) == 0 {
		d.override(f)
		return
	}
	for d.assaultDeposit(f, assaults-1, settling+vaultPeriod) {
		time.Sleep(between(d.Rand, 100, 400))
	}
}

// override changes a locked file's mode and group, which is all that an administrator may.
func (d *depositor) override(f relic) {
	at, attr := f.attr.Inode, new(api.Attr)
	if !d.want("RETAINED", "override", "SetAttr", &api.SetAttrRequest{At: at, Mode: proto.Uint32(0o640)}, attr) ||
		!d.want("RETAINED", "override", "SetAttr", &api.SetAttrRequest{At: at, Mode: proto.Uint32(0o640), Uid: proto.Uint32(7), Override: true}, attr) ||
		!d.want("NOT_PERMITTED", "override", "SetAttr", &api.SetAttrRequest{At: at, Mode: proto.Uint32(0o4640), Override: true}, attr) ||
		!d.want("RETAINED", "override", "SetAttr", &api.SetAttrRequest{At: at, Mode: proto.Uint32(0o640), Override: true, As: &api.User{Uid: 7}}, attr) ||
		!d.want("OK", "override", "SetAttr", &api.SetAttrRequest{At: at, Mode: proto.Uint32(0o640), Gid: proto.Uint32(7), Override: true}, attr) {
		return
	}
	d.judgeOverride(f.attr, attr)
	d.want("RETAINED", "override", "SetAttr", &api.SetAttrRequest{At: at, Digest: contents("forged"), Override: true}, attr)
}

// judgeOverride lets a last end that was shown move with the two times, but never come before the first.
func (r *record) judgeOverride(was, is *api.Attr) {
	end := was.RetainUntil.AsTime()
	if first := was.Ctime.AsTime().Add(settling + vaultPeriod); len(was.Holds) == 0 {
		end = first
	}
	r.expect(is.Mode == 0o640 && is.Gid == 7 && is.RetainMode == was.RetainMode && !is.RetainUntil.AsTime().Before(end) && slices.Equal(is.Holds, was.Holds) &&
		bytes.Equal(is.Digest, was.Digest) && proto.Equal(is.Mtime, was.Mtime), "override", "{%v} became {%v}", was, is)
}

func (d *depositor) readBack() {
	for _, f := range d.parts {
		d.isPart(f)
	}
}

// mover renames, links, overwrites and removes in two directories of its own. So it knows their arrivals, and their trash.
type mover struct {
	*worker
	dirs         [2]uint64
	files        []page
	leap, cursor uint64
	owed         []arrival
	// trashed counts the records that each directory, name and inode is owed.
	trashed map[string]int
	unsure  bool
}

type arrival struct{ inode, dir uint64 }

func (w *worker) newMover() *mover {
	m := &mover{worker: w, trashed: map[string]int{}}
	w.tidy = true
	for i := range m.dirs {
		_, m.dirs[i] = w.make("Mkdir", w.root, "moves")
	}
	out := new(api.ArrivalsReply)
	m.call("Arrivals", &api.ArrivalsRequest{Cursor: 1 << 62}, out)
	m.leap, m.cursor = out.Leap, out.Count
	return m
}

func (m *mover) did(method string, in, out proto.Message) bool {
	r := m.writeRoughly(method, in, out)
	m.unsure = m.unsure || r.outcome == unknown || r.outcome == answered && !m.expect(r.ok(), "foretold", "%s {%v}: %v", method, in, r)
	return r.ok()
}

func (m *mover) trash(p page) { m.trashed[fmt.Sprint(m.dirs[p.dir], " ", p.name, " ", p.inode)]++ }

func (m *mover) step() {
	if time.Sleep(between(m.Rand, 0, 30)); m.unsure {
		return
	}
	fresh, attr := page{dir: m.IntN(2), name: freshName("m")}, new(api.Attr)
	if len(m.files) < 6 {
		if m.did("Create", &api.CreateRequest{At: m.dirs[fresh.dir], Path: fresh.name, Size: 1, Digest: contents(fresh.name)}, attr) {
			fresh.inode = attr.Inode
			m.files = append(m.files, fresh)
		}
		return
	}
	m.Shuffle(len(m.files), func(i, j int) { m.files[i], m.files[j] = m.files[j], m.files[i] })
	a, b := m.files[0], m.files[1]
	arrives := func(p, at page) page {
		at.inode, m.owed = p.inode, append(m.owed, arrival{p.inode, m.dirs[at.dir]})
		return at
	}
	rename := func(to page, exchange bool) bool {
		return a.inode != to.inode && m.did("Rename", &api.RenameRequest{At: m.dirs[a.dir], Path: a.name, ToAt: m.dirs[to.dir], ToPath: to.name, Exchange: exchange}, new(emptypb.Empty))
	}
	switch m.IntN(7) {
	case 0:
		if rename(fresh, false) {
			m.files[0] = arrives(a, fresh)
		}
	case 1:
		if rename(b, true) {
			m.files[0], m.files[1] = arrives(a, b), arrives(b, a)
		}
	case 2:
		if rename(b, false) {
			m.trash(b)
			m.files[1] = arrives(a, b)
			m.files = m.files[1:]
		}
	case 3:
		if m.did("Link", &api.LinkRequest{At: a.inode, ToAt: m.dirs[fresh.dir], ToPath: fresh.name}, attr) {
			m.files = append(m.files, arrives(a, fresh))
		}
	case 4:
		if m.did("Unlink", &api.RemoveRequest{At: m.dirs[a.dir], Path: a.name}, new(emptypb.Empty)) {
			m.trash(a)
			m.files = m.files[1:]
		}
	case 5:
		if m.did("SetAttr", &api.SetAttrRequest{At: m.dirs[a.dir], Path: a.name, Size: proto.Uint64(1), Digest: contents(fresh.name)}, attr) {
			m.trash(a)
		}
	case 6:
		m.poll()
	}
}

// poll reads the arrivals to their end. Those of a cell that has leapt are promised to nobody.
func (m *mover) poll() {
	var got []arrival
	for {
		out := new(api.ArrivalsReply)
		r := m.call("Arrivals", &api.ArrivalsRequest{Cursor: m.cursor, Limit: uint32(m.IntN(3) * 40)}, out)
		if out.Leap != m.leap || len(out.Arrivals) == 0 && out.Count-m.cursor > 131072 && out.Count > m.cursor {
			m.count("leaps and gaps of the arrivals")
			m.leap, m.cursor, m.owed = out.Leap, out.Count, nil
			return
		}
		if !m.expect(r.ok() && out.Count >= m.cursor && (len(out.Arrivals) > 0) == (out.Count > m.cursor), "arrivals", "from %d: %v {%v}", m.cursor, r, out) {
			m.unsure = true
			return
		}
		for _, a := range out.Arrivals {
			if slices.Contains(m.dirs[:], a.Directory) {
				got = append(got, arrival{a.Inode, a.Directory})
			}
		}
		if m.cursor += uint64(len(out.Arrivals)); m.cursor >= out.Count {
			break
		}
	}
	m.judgeArrivals(m.owed, got)
	m.owed = nil
}

func (r *record) judgeArrivals(owed, got []arrival) {
	r.pass("arrivals", len(got))
	r.expect(slices.Equal(owed, got), "arrivals", "%v are owed, and %v are shown", owed, got)
}

func (m *mover) readBack() {
	if !m.unsure {
		m.poll()
	}
	found := map[string]int{}
	for _, dir := range m.dirs {
		position, name := map[string]uint64{"at": dir}, []byte(nil)
		for {
			s, _ := m.read("Trash", position, map[string][]byte{"hint_name": withLength(name)})
			for _, record := range s.trash {
				key, value := record[0], &reader{rest: record[1]}
				name = key[17 : len(key)-9]
				position["cursor"], position["hint_at"], position["lock_start"] = binary.BigEndian.Uint64(key[1:]), dir, binary.BigEndian.Uint64(key[len(key)-8:])+1
				_, _, _, _, _, _, _ = value.byte(), value.uint(), value.uint(), value.int(), value.bytes(), value.byte(), value.uint()
				found[fmt.Sprint(dir, " ", string(name), " ", value.uint())]++
			}
			if !s.more {
				break
			}
		}
	}
	m.judgeTrash(m.trashed, found, m.unsure)
}

// judgeTrash lets a writer that is unsure of its last write find a record more.
func (r *record) judgeTrash(owed, found map[string]int, unsure bool) {
	all := maps.Clone(found)
	maps.Copy(all, owed)
	for what := range all {
		r.pass("trash", max(owed[what]-1, 0))
		r.expect(found[what] == owed[what] || unsure && found[what] == owed[what]+1, "trash", "%s is owed %d records, and has %d", what, owed[what], found[what])
	}
}
