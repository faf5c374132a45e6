package bolt

import (
	"slices"

	"ledgerline/meta"
)

// prefetchCalls is how many calls go through the stages together: enough to
// overlap their waits, and few enough that what they touch stays close.
const prefetchCalls = 64

// lookahead is a reader's scratch space for a prefetch.
type lookahead struct {
	targets []target // one for each place
	places  []place
	lookups []lookup // those of each stage in turn
	draft   hint

	calls   []*meta.Call // one for each hint
	hints   []hint
	records []lookup // of those
}

// A target is what a call needs of one of its places.
type target struct {
	call    *meta.Call
	locates bool // the directory's own record is needed too

	// These are indices in lookups, or 0 for a record that was not looked up.
	entry, dir, inode, xattr int
}

// Prefetch looks up what each call will need, and leaves it a hint. It leaves
// sessions, handles and leases alone, for they belong to Apply; and it ignores
// errors, which Apply or Read will meet again.
func (m *machine) Prefetch(calls []meta.Call) {
	r := m.borrowReader(true)
	defer m.readers.Put(r)
	for some := range slices.Chunk(calls, prefetchCalls) {
		r.begin(nil, nil)
		r.ahead.aim(some)
		r.findRoutes(r.ahead.places)
		r.fetchTargets()
		r.draftHints()
		if r.err == nil {
			r.leaveHints()
		}
	}
}

// aim lists the places of calls.
func (a *lookahead) aim(calls []meta.Call) {
	a.targets, a.places = a.targets[:0], a.places[:0]
	add := func(c *meta.Call, at uint64, path string, locates bool) {
		warmAll(bytesOf(path))
		a.targets, a.places = append(a.targets, target{call: c, locates: locates}), append(a.places, place{at: at, path: path})
	}
	for i := range calls {
		c := &calls[i]
		switch c.Op {
		case meta.OpGetLease, meta.OpOpenSession, meta.OpKeepAlive, meta.OpCloseSession,
			meta.OpClose, meta.OpNonce, meta.OpRenew, meta.OpRelease:
		case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink, meta.OpUnlink, meta.OpRmdir, meta.OpRename:
			add(c, c.At, c.Path, true)
		default:
			if c.Handle == 0 {
				add(c, c.At, c.Path, false)
			}
		}
		if c.Op == meta.OpLink || c.Op == meta.OpRename {
			add(c, c.ToAt, c.ToPath, true)
		}
	}
}

// fetchTargets looks up all entries together, then their inodes, then their xattrs.
func (r *reader) fetchTargets() {
	a := &r.ahead
	a.lookups = append(a.lookups[:0], lookup{})
	r.fetchStage(func(t *target, p *place) {
		if p.route.dir != 0 {
			t.entry = r.wantAhead(recordKey{tableEntry, p.route.dir, p.name})
		}
	})
	r.fetchStage(func(t *target, p *place) {
		if entry := &a.lookups[t.entry]; entry.found == present {
			t.inode = r.wantAhead(recordKey{table: tableInode, number: entryInode(entry.value)})
		}
		if t.locates && p.route.dir != 0 {
			t.dir = r.wantAhead(recordKey{table: tableInode, number: p.route.dir})
		}
	})
	r.fetchStage(func(t *target, _ *place) {
		if op := t.call.Op; op == meta.OpGetXattr || op == meta.OpSetXattr || op == meta.OpRemoveXattr {
			if n := a.node(t); n.exists() && n.decode().xattrs > 0 {
				t.xattr = r.wantAhead(recordKey{tableXattr, n.number, t.call.Name})
			}
		}
	})
}

func (r *reader) fetchStage(want func(*target, *place)) {
	a := &r.ahead
	fetched := len(a.lookups)
	for i := range a.targets {
		want(&a.targets[i], &a.places[i])
	}
	r.fetch(a.lookups[fetched:])
}

func (r *reader) wantAhead(k recordKey) int {
	r.ahead.lookups = r.want(r.ahead.lookups, k)
	return len(r.ahead.lookups) - 1
}

// node returns a target's inode, if it was found.
func (a *lookahead) node(t *target) (n node) {
	if l := &a.lookups[t.inode]; l.found == present {
		n.parse(l.number, l.value)
	}
	return n
}

// draftHints gathers each call's places and records.
func (r *reader) draftHints() {
	a := &r.ahead
	a.calls, a.hints, a.records = a.calls[:0], a.hints[:0], a.records[:0]
	for from, to := 0, 0; from < len(a.targets); from = to {
		r.call, r.hint = a.targets[from].call, &a.draft
		for to < len(a.targets) && a.targets[to].call == r.call {
			to++
		}
		a.draft = hint{asOf: r.asOf, places: a.places[from:to], records: a.draft.records[:0]}
		for i := from; i < to; i++ {
			r.draftTarget(&a.targets[i], &a.places[i])
		}
		a.records = append(a.records, a.draft.records...)
		a.calls, a.hints = append(a.calls, r.call), append(a.hints, a.draft)
	}
}

// draftTarget adds to the hint what the stages found, and whatever else the call
// will read, which get adds by itself.
func (r *reader) draftTarget(t *target, p *place) {
	for _, i := range [...]int{t.entry, t.inode, t.dir, t.xattr} {
		r.hint.learn(&r.ahead.lookups[i])
	}
	n := r.ahead.node(t)
	switch usual := p.at <= meta.Root && p.route.dir != 0 && n.kind != meta.TypeSymlink; {
	case usual:
	case t.locates:
		r.locate(p.at, p.path)
	default:
		s, _ := r.resolve(p.at, p.path)
		n = s.node
	}
	if op := r.call.Op; n.exists() && (op == meta.OpLink || op == meta.OpUnlink || op == meta.OpRename) {
		r.parentsRecord(&n)
	}
	switch {
	case r.call.Op == meta.OpList && n.isDirectory():
		kept := len(r.values)
		r.hint.page = r.findPage(&n)
		r.values = r.values[:kept]
	case r.call.Op == meta.OpUnlink && n.exists():
		for range r.names(tableXattr, n.number, "", n.decode().xattrs) {
			// Reading them has brought their pages in.
		}
	}
}

// leaveHints copies the drafts out of the scratch space, in the order of their use.
func (r *reader) leaveHints() {
	a := &r.ahead
	hints, places, records := slices.Clone(a.hints), slices.Clone(a.places), slices.Clone(a.records)
	size := 0
	for i := range places {
		size += len(places[i].route.slots) + len(places[i].route.guards)
	}
	for i := range records {
		size += len(records[i].value)
	}
	room := make([]byte, 0, size)
	move := func(b *[]byte) {
		room = append(room, *b...)
		*b, room = slices.Clip(room), room[len(room):]
	}
	for i := range hints {
		h := &hints[i]
		h.places, places = places[:len(h.places)], places[len(h.places):]
		h.records, records = records[:len(h.records)], records[len(h.records):]
		for j := range h.places {
			move(&h.places[j].route.slots)
			move(&h.places[j].route.guards)
		}
		for j := range h.records {
			move(&h.records[j].value)
		}
		r.m.hints.leave(a.calls[i], h)
	}
}
