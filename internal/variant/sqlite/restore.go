package sqlite

import (
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/record"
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
	parts := []func(){
		func() { m.restoreRetries(from.table(tableRetry)) },
		func() { m.restoreHandles(from.table(tableHandle)) },
		func() { m.armLeases(deadlines) },
		m.linkLeases,
	}
	for part := range uint64(mapParts) {
		parts = append(parts, func() { m.leases.indexByNumber(part) }, func() { m.leases.indexByInode(part) })
	}
	return sideBySide(parts...)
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
		ls.all.add(lease{number: keyNumber(c.Key), inode: d.uint(), session: d.uint(), mode: meta.LeaseMode(d.byte())})
		deadlines = append(deadlines, d.uint())
	}
	ls.count = len(deadlines)
	return deadlines
}

func (m *machine) armLeases(deadlines []uint64) {
	for i, deadline := range deadlines {
		l := m.leases.all.at(slot(i + 1))
		l.timer = m.timers.arm(l.number, deadline)
	}
}

// linkLeases has two short loops so that the processor overlaps their misses.
func (m *machine) linkLeases() {
	owners := make([]*session, m.leases.count)
	for i := range owners {
		owners[i] = m.sessions.owner(m.leases.all.at(slot(i + 1)).session)
	}
	for i, s := range owners {
		m.leases.link(s, slot(i+1))
	}
}

func (ls *leases) indexByNumber(part uint64) {
	ls.byNumber[part] = make(map[uint64]slot, ls.count/mapParts)
	for at := slot(1); int(at) <= ls.count; at++ {
		if number := ls.all.at(at).number; number%mapParts == part {
			ls.byNumber.set(number, at)
		}
	}
}

func (ls *leases) indexByInode(part uint64) {
	ls.byInode[part] = make(map[uint64]int32, ls.count/mapParts)
	for at := slot(1); int(at) <= ls.count; at++ {
		if l := ls.all.at(at); l.inode%mapParts == part {
			ls.hold(l.inode, l.mode)
		}
	}
}
