package badger

import (
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// warmBatch is how many calls or timers are warmed together.
//
// A request is mostly a chain of misses of the processor's caches, each waiting
// for the last. Warming follows the chains of a batch one link at a time, in
// loops whose turns do not depend on one another, so that the misses overlap.
// It changes nothing: what it loads is only summed, to keep the loads in the program.
const warmBatch = 32

// lineBytes is the size of a line of the processor's caches.
const lineBytes = 64

func (m *machine) warmWrites(writes []meta.Call) {
	t, sum, hashes := m.sessions, uint64(0), make([]uint64, 0, 4*warmBatch)
	for i := range writes {
		c := &writes[i]
		h := m.hints.of(c)
		sum += t.byNumber.touch(c.Session)
		m.warmHint(h)
		switch c.Op {
		case meta.OpAcquire:
			sum += t.leased.touch(h.inode)
		case meta.OpOpen:
			sum += t.opened.touch(h.inode)
		case meta.OpRenew, meta.OpRelease:
			sum += t.leases.touch(c.Lease)
		case meta.OpCreate, meta.OpMkdir, meta.OpUnlink, meta.OpRename, meta.OpSetAttr, meta.OpSetXattr:
			hashes = m.appendChangedHashes(hashes, h)
			if h.dirRecord != nil {
				sum += m.overlay.names.touch(entriesOf(h.dir))
			} else if c.Op == meta.OpSetXattr {
				sum += m.overlay.names.touch(xattrsOf(h.inode))
			}
		}
	}
	for i := range min(len(hashes)/2, warmBatch) { // the inodes that may be created
		hashes = append(hashes, keyHasher.hash(m.keyOf(inodeTable, m.globals.counter+1+uint64(i), "")))
	}
	sum += m.overlay.touch(hashes)
	var holders [warmBatch]*session
	for i := range writes {
		holders[i] = t.byNumber.get(writes[i].Session)
		sum += t.leases.touch(m.globals.counter + 1 + uint64(i))
	}
	m.warmSessions(holders[:len(writes)])
	for i, s := range holders[:len(writes)] {
		if s == nil {
			continue
		}
		if at, found := s.findRetry(writes[i].ID); found {
			sum += firstByte(s.retries[at].reply)
		}
	}
	m.touched += sum
}

func (v *view) warmHint(h *hint) {
	v.touched += *v.overlay.written.of(h.inode) + *v.overlay.written.of(h.dir) + firstByte(h.path) + firstByte(h.shortcut) + firstByte(h.record)
}

// appendChangedHashes appends those of the keys that a write to a hint's place will change.
func (m *machine) appendChangedHashes(hashes []uint64, h *hint) []uint64 {
	if h.inode != 0 {
		hashes = append(hashes, keyHasher.hash(m.keyOf(inodeTable, h.inode, "")))
	}
	if h.dirRecord != nil {
		hashes = append(hashes, keyHasher.hash(m.keyOf(inodeTable, h.dir, "")))
		hashes = append(hashes, keyHasher.hash(append(m.keyOf(entryTable, h.dir, ""), h.name()...)))
	}
	return hashes
}

func firstByte(b []byte) uint64 {
	if len(b) == 0 {
		return 0
	}
	return uint64(b[0])
}

func (m *machine) warmDecisions(decisions []variant.Timer) {
	t, sum := m.sessions, uint64(0)
	for _, timer := range decisions {
		sum += t.leases.touch(timer.ID)
	}
	var holders [warmBatch]*session
	for i, timer := range decisions {
		l := t.leases.get(timer.ID)
		holders[i] = t.byNumber.get(l.session)
		sum += t.leased.touch(l.inode)
	}
	m.warmSessions(holders[:len(decisions)])
	m.touched += sum
}

func (m *machine) warmSessions(holders []*session) {
	sum := uint64(0)
	for _, s := range holders {
		if s != nil {
			sum += s.number + s.deadline
		}
	}
	for _, s := range holders {
		if s == nil {
			continue
		}
		if len(s.retries) > 0 {
			sum += s.retries[len(s.retries)/2].id
		}
		if len(s.leases) > 0 {
			sum += s.leases[0] + s.leases[len(s.leases)-1]
		}
	}
	m.touched += sum
}

// warmTimers touches the leases whose turn comes next in the calendar.
func (m *machine) warmTimers() {
	today, sum := m.timers.calendar.today, uint64(0)
	for _, number := range today[:min(warmBatch, len(today))] {
		sum += m.sessions.leases.touch(number)
	}
	m.touched += sum
}

func (m *machine) warmRepeats() {
	sum := uint64(0)
	for _, r := range m.timers.repeats.next(warmBatch) {
		sum += m.sessions.leases.touch(r.ID)
	}
	m.touched += sum
}
