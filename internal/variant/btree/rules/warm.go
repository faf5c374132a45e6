package rules

import (
	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// The functions here read memory that the serial stage or a plan is about to use, and have no other effect. Run one
// by one, each write would wait for a dozen cache misses in a row. Here the loads of one loop do not depend
// on each other, so the processor has them in flight together, and each loop goes one pointer deeper.

// warmBatch is how many writes or timers are warmed at a time: enough to fill the processor's queue of loads.
const warmBatch = 32

// loads are words to read. Finding each takes so many instructions that the processor would have only two or three in flight.
type loads struct{ words []*uint32 }

// load makes the loads that have been asked for.
func (l *Ledger) load() {
	var sum uint32
	for _, word := range l.ahead.words {
		sum += *word
	}
	l.warmth += uint64(sum)
	clear(l.ahead.words)
	l.ahead.words = l.ahead.words[:0]
}

// A touch is what some change to the ledger is likely to use. A part that it does not use is 0.
type touch struct {
	session uint64
	// inode is that of a lease.
	inode           uint64
	leases, handles bool
	// retry is the slot of a retry record, plus one.
	retry int
}

// warmSessions goes from the rows of sessions and claims, which the caller has asked for, to what they hold.
func (l *Ledger) warmSessions(touches []touch) {
	l.load()
	var held [warmBatch]*holdings
	var crowds [warmBatch]*crowd
	for i, t := range touches {
		held[i] = l.sessions.rows.get(t.session).holdings
		if t.leases {
			crowds[i] = l.claims.rows.get(t.inode).others
		}
	}
	var sum uint64
	for i := range touches {
		sum += held[i].warm()
		if crowds[i] != nil {
			sum += bit(1, crowds[i][0].IsEmpty()) + bit(1, crowds[i][1].IsEmpty())
		}
	}
	// Clients take the lowest free slot, so that is mostly the position of the retry record too.
	var retries [warmBatch]*retry
	sets := make([][]uint64, 0, 4*warmBatch)
	for i, t := range touches {
		if held[i] == nil {
			continue
		}
		if t.retry > 0 && t.retry <= len(held[i].retries) {
			retries[i] = &held[i].retries[t.retry-1]
		}
		if t.leases {
			sets = held[i].leases.AppendEnds(sets)
		}
		if crowds[i] != nil {
			sets = crowds[i][0].AppendEnds(sets)
		}
		if t.handles {
			sets = held[i].handles.AppendEnds(sets)
		}
	}
	for _, numbers := range sets {
		sum += numbers[0] + numbers[len(numbers)/2] + numbers[len(numbers)-1]
	}
	var replies [warmBatch][]byte
	for i, r := range retries[:len(touches)] {
		if r != nil {
			replies[i] = r.reply
			sum += uint64(r.slot)
		}
	}
	for _, reply := range replies[:len(touches)] {
		if len(reply) > 0 {
			sum += uint64(reply[0] + reply[len(reply)-1])
		}
	}
	l.warmth += sum
}

// warmWrites is given the number of the first write.
func (l *Ledger) warmWrites(writes []meta.Call, stocks []stock, number uint64) {
	var touches [warmBatch]touch
	for i := range writes {
		w := &writes[i]
		l.warmRows(w, stocks[i].inode, number+uint64(i))
		touches[i] = touch{
			session: w.Session,
			inode:   stocks[i].inode,
			leases:  w.LeaseMode != 0 || w.Lease != 0,
			handles: w.Op == meta.OpOpen || w.Op == meta.OpClose,
			retry:   1 + int(slotOf(w)),
		}
	}
	l.warmSessions(touches[:len(writes)])
	for i := range stocks {
		l.warmth += stocks[i].warm()
	}
}

func (s *stock) warm() (sum uint64) {
	for i := range s.starts {
		w := s.starts[i].way
		sum += w[min(1, len(w)-1)].number + w[max(len(w)-2, 0)].number + uint64(w.last().mode)
		sum += uint64(s.starts[i].path[s.starts[i].restStart])
	}
	for i := range s.records {
		r := &s.records[i]
		sum += uint64(r.key[len(r.key)-1]) + uint64(r.tray.edited)
		if len(r.value) > 0 {
			sum += uint64(r.value[len(r.value)-1])
		}
	}
	return sum
}

func (l *Ledger) warmRows(write *meta.Call, inode, number uint64) {
	l.sessions.rows.warm(&l.ahead, write.Session)
	if write.LeaseMode != 0 {
		l.claims.rows.warm(&l.ahead, inode)
		l.leases.rows.warm(&l.ahead, number)
	}
	if write.Lease != 0 {
		l.leases.rows.warm(&l.ahead, write.Lease)
		l.claims.rows.warm(&l.ahead, inode)
	}
	switch write.Op {
	case meta.OpUnlink:
		l.openings.rows.warm(&l.ahead, inode)
	case meta.OpClose:
		l.handles.rows.warm(&l.ahead, handleKey{write.Session, write.Handle})
		fallthrough
	case meta.OpOpen:
		l.openings.rows.warm(&l.ahead, inode)
		l.holders.rows.warm(&l.ahead, holderKey{inode, write.Session})
	}
}

func (h *holdings) warm() uint64 {
	if h == nil {
		return 0
	}
	return uint64(h.use[leaseQuota]) + bit(1, h.leases.IsEmpty()) + uint64(len(h.retries))
}

func (l *Ledger) warmTimers(timers []variant.Timer) {
	for _, timer := range timers {
		l.leases.rows.warm(&l.ahead, timer.ID)
	}
	l.load()
}

func (l *Ledger) warmDecisions(decisions []variant.Timer) {
	l.warmTimers(decisions)
	var touches [warmBatch]touch
	for i, timer := range decisions {
		touches[i] = l.warmLease(l.leases.rows.get(timer.ID))
	}
	l.warmSessions(touches[:len(decisions)])
}

func (l *Ledger) warmLease(held lease) touch {
	l.sessions.rows.warm(&l.ahead, held.session)
	l.claims.rows.warm(&l.ahead, held.inode)
	return touch{session: held.session, inode: held.inode, leases: true}
}

// warmChanges does for a standby what the others do for a machine.
func (l *Ledger) warmChanges(changes []record.Change) {
	for _, change := range changes {
		key := decoder{change.Key}
		switch key.byte() {
		case leaseTable:
			l.leases.rows.warm(&l.ahead, key.be64())
		case handleTable:
			handle := handleKey{key.be64(), key.be64()}
			l.handles.rows.warm(&l.ahead, handle)
			l.sessions.rows.warm(&l.ahead, handle.session)
		case retryTable, sessionTable:
			l.sessions.rows.warm(&l.ahead, key.be64())
		}
	}
	l.load()
	var touches [warmBatch]touch
	for i, change := range changes {
		key := decoder{change.Key}
		switch table := key.byte(); {
		case table == leaseTable && change.Deleted:
			touches[i] = l.warmLease(l.leases.rows.get(key.be64()))
		case table == leaseTable:
			touches[i] = l.warmLease(row(change, decodeLease))
		case table == handleTable:
			touches[i] = touch{session: key.be64(), handles: true}
		case table == retryTable:
			touches[i] = touch{session: key.be64(), retry: 1 + int(key.be16())}
		}
	}
	l.warmSessions(touches[:len(changes)])
}

// warm reads what it takes to check some routes and to start from them.
func (a *atlas) warm(routes []*route) (sum uint64) {
	const lineBytes = 64
	for _, r := range routes {
		sum += r.start + r.end + uint64(len(r.gates))
	}
	for _, r := range routes {
		sum += r.way.last().number + uint64(r.way.last().mode) + a.reshaped[a.scatter.of(r.end, reshapedBits)].Load()
		if len(r.gates) > 0 {
			sum += uint64(r.gates[0].mode)
		}
	}
	lastReshaped := a.lastReshaped.Load()
	for _, r := range routes {
		for i := len(r.path) - 1; i >= 0; i -= lineBytes {
			sum += uint64(r.path[i])
		}
		for i := 0; i < len(r.way) && lastReshaped > uint64(r.seen); i++ {
			sum += r.way[i].number
		}
	}
	return sum
}

func warmVersions(versions []*version) (sum uint64) {
	for _, v := range versions {
		sum += uint64(v.tick) + uint64(len(v.key))
	}
	for _, v := range versions {
		sum += uint64(v.key[0]) + uint64(v.key[len(v.key)-1])
		if len(v.value) > 0 {
			sum += uint64(v.value[0]) + uint64(v.value[len(v.value)-1])
		}
	}
	return sum
}
