package sqlite

import (
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// restore fills a new machine from the resident tables. A promotion waits for it,
// so parts that fill separate tables, or separate fields, run side by side.
func (m *machine) restore(from *residents) error {
	for c := range from.table(tableGlobals).All() {
		d := decoder(c.Value)
		m.globals = globals{d.uint(), d.uint(), d.uint(), d.uint(), d.uint()}
	}
	var deadlines []uint64
	err := sideBySide(
		func() { deadlines = m.leases.decode(from.table(tableLease)) },
		func() { m.restoreSessions(from.table(tableSession)) })
	if err != nil {
		return err
	}
	return sideBySide(
		func() { m.restoreRetries(from.table(tableRetry)) },
		func() { m.restoreHandles(from.table(tableHandle)) },
		func() { m.armLeases(deadlines) },
		func() { m.linkLeases(len(deadlines)) },
		func() { m.leases.indexByNumber(len(deadlines)) },
		func() { m.leases.indexByInode(len(deadlines)) })
}

func sideBySide(parts ...func()) error {
	var running errgroup.Group
	for _, part := range parts {
		running.Go(func() (err error) {
			defer catchFailure(&err)
			part()
			return nil
		})
	}
	return running.Wait()
}

// decode puts a table's leases in the slots from 1 on, and returns their deadlines.
func (ls *leases) decode(table record.Batch) (deadlines []uint64) {
	const shortestRecordBytes = 15
	deadlines = make([]uint64, 0, len(table)/shortestRecordBytes)
	for c := range table.All() {
		d := decoder(c.Value)
		l := lease{number: keyNumber(c.Key), inode: d.uint(), session: d.uint(), mode: meta.LeaseMode(d.byte())}
		deadlines = append(deadlines, d.uint())
		if len(d) > 0 {
			l.space = meta.LockSpace(d.byte())
			start := d.uint()
			length := d.uint()
			ls.locks.add(&l, start, length)
		}
		ls.all.add(l)
	}
	return deadlines
}

func (m *machine) armLeases(deadlines []uint64) {
	for i, deadline := range deadlines {
		l := m.leases.all.at(slot(i + 1))
		l.timer = m.timers.arm(l.number, deadline)
	}
}

// linkLeases has two short loops so that the processor overlaps their misses.
func (m *machine) linkLeases(count int) {
	owners := make([]*session, count)
	for i := range owners {
		owners[i] = m.sessions.owner(m.leases.all.at(slot(i + 1)).session)
	}
	for i, s := range owners {
		m.leases.link(s, slot(i+1))
	}
}

// inTurn visits the leases in the first count slots, and shows each to ahead a
// little earlier.
func (ls *leases) inTurn(count int, ahead func(*lease), visit func(slot, *lease)) {
	const lead = 16
	for at := slot(1); int(at) <= count; at++ {
		if int(at)+lead <= count {
			ahead(ls.all.at(at + lead))
		}
		visit(at, ls.all.at(at))
	}
}

func (ls *leases) indexByNumber(count int) {
	ls.byNumber.reserve(count)
	ls.inTurn(count,
		func(l *lease) { ls.byNumber.expect(l.number) },
		func(at slot, l *lease) { *ls.byNumber.at(l.number) = at })
}

func (ls *leases) indexByInode(count int) {
	ls.byInode.reserve(count)
	ls.inTurn(count,
		func(l *lease) { ls.byInode.expect(l.inode) },
		func(_ slot, l *lease) {
			if l.space == notALock {
				ls.hold(l.inode, l.mode)
			}
		})
}
