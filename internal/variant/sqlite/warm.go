package sqlite

import (
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// warmStride is how many writes or decisions are warmed at a time. All that they
// need must fit in the processor's cache.
const warmStride = 64

// warmer fetches what a round is about to use. Applying a call follows chains of
// pointers into cold memory, and waits for each link in turn. Expecting one link
// for all the calls, and then the next, lets the processor wait for many at once.
// It changes nothing.
type warmer struct {
	*machine
	owners []*session
	ending []*lease
	key    encoder
	// changing has the records that the writes will put in the cache.
	changing []hashedKey
}

type hashedKey struct {
	hash  uint64
	bytes int
}

func (w *warmer) warmWrites(writes []meta.Call) {
	for i := range writes {
		expect(&writes[i].Path)
		expect(w.findings.after(&writes[i], 0))
	}
	for i := range writes {
		expectString(writes[i].Path)
	}
	w.changing = w.changing[:0]
	for i := range writes {
		w.sessions.byNumber.expect(writes[i].Session)
		w.expectSubject(&writes[i], w.globals.counter+uint64(i)+1)
	}
	w.owners = w.owners[:0]
	for i := range writes {
		if s := w.sessions.byNumber.get(writes[i].Session); s != nil {
			expect(s)
			w.owners = append(w.owners, s)
		}
	}
	for _, k := range w.changing {
		w.cache.expectItem(k.hash, k.bytes)
	}
	w.warmOwners()
}

// expectSubject is given a number that the call, or one near it, may draw.
func (w *warmer) expectSubject(call *meta.Call, drawn uint64) {
	f := w.findings.after(call, 0)
	w.leases.byNumber.expect(drawn)
	switch call.Op {
	case meta.OpAcquire:
		w.leases.byInode.expect(f.inode.Load())
		w.timers.index.expect(w.writer.deadline(uint64(call.TTL)))
	case meta.OpOpen:
		w.openInodes.expect(f.inode.Load())
	case meta.OpRenew, meta.OpRelease:
		w.leases.byNumber.expect(call.Lease)
	case meta.OpCreate, meta.OpMkdir:
		w.expectEntry(f, call.Path)
		w.expectInode(drawn)
	case meta.OpRename:
		w.expectEntry(w.findings.second(call), call.ToPath)
		fallthrough
	case meta.OpUnlink:
		w.expectEntry(f, call.Path)
		w.expectInode(f.inode.Load())
	case meta.OpSetXattr:
		w.expectRecord(tableXattr, f.inode.Load(), call.Name)
		fallthrough
	case meta.OpSetAttr:
		w.expectInode(f.inode.Load())
	}
}

func (w *warmer) expectEntry(f *finding, path string) {
	_, name := splitPath(path)
	w.expectRecord(tableEntry, f.directory.Load(), name)
	w.expectInode(f.directory.Load())
}

func (w *warmer) expectInode(inode uint64) {
	w.expectRecord(tableInode, inode, "")
	expect(w.touches.fineCell(inode))
}

func (w *warmer) expectRecord(table byte, number uint64, name string) {
	w.key = w.key[:0].key(table, number, name)
	w.changing = append(w.changing, hashedKey{w.cache.expect(w.key), len(w.key)})
}

func (w *warmer) warmOwners() {
	for _, s := range w.owners {
		expectString(s.callerName)
		expect(w.timers.all.at(s.timer))
		if len(s.retries) > 0 {
			expect(&s.retries[len(s.retries)/2])
		}
		if s.firstLease != 0 {
			expect(w.leases.all.at(s.firstLease))
		}
	}
	for _, s := range w.owners {
		if len(s.retries) > 0 {
			expectSlice(s.retries[len(s.retries)/2].reply)
		}
	}
}

func (w *warmer) warmDecisions(decisions []variant.Timer) {
	all := &w.leases.all
	for _, decision := range decisions {
		w.leases.byNumber.expect(decision.ID)
	}
	w.ending = w.ending[:0]
	for _, decision := range decisions {
		if at := w.leases.byNumber.get(decision.ID); at != 0 {
			expect(all.at(at))
			w.ending = append(w.ending, all.at(at))
		}
	}
	for _, l := range w.ending {
		expect(w.timers.all.at(l.timer))
		expect(all.at(l.previous))
		expect(all.at(l.next))
		w.leases.byInode.expect(l.inode)
		w.sessions.byNumber.expect(l.session)
	}
	for _, l := range w.ending {
		expect(&w.sessions.byNumber.get(l.session).leaseCount)
	}
}
