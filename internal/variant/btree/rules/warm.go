package rules

import (
	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/btree/prefetch"
	"ledgerline/meta"
)

// The functions here ask for memory that the serial stage or a standby is about to use, and have no other effect.
// Left alone, each change to the ledger would wait for a dozen cache misses in a row. So it is announced a few changes
// before its turn, and goes one pointer deeper with each that is announced after it, while earlier ones are made.

const (
	// lookahead is how many changes before its turn each is announced.
	lookahead = 6
	// warmBatch is how many lookups take a step together, where there is no other work to fill the wait.
	warmBatch = 32
)

// A touch is what some change to the ledger is likely to use. A part that it does not use, or that is not known yet, is zero.
type touch struct {
	session, inode uint64
	// lease and handle are those that exist already.
	lease, handle           uint64
	usesLeases, usesHandles bool
	// retry is the slot of a retry record, plus one.
	retry int

	held  *holdings
	crowd *crowd
}

// announced has the latest touches.
type announced struct {
	touches [8]touch
	count   uint
}

func (a *announced) back(steps uint) *touch { return &a.touches[(a.count-steps)%uint(len(a.touches))] }

// inTurns makes so many changes. Some time before each, announce fills in its touch.
func (l *Ledger) inTurns(count int, announce func(i int, t *touch), change func(i int)) {
	a := &l.announced
	for i := -lookahead; i < count && count > 0; i++ {
		a.count++
		*a.back(0) = touch{}
		if i+lookahead < count {
			announce(i+lookahead, a.back(0))
			l.warmRows(a.back(0))
		}
		l.warmOwners(a.back(2))
		l.warmHoldings(a.back(3))
		l.warmSets(a.back(4))
		a.back(5).warmReply()
		if i >= 0 {
			change(i)
		}
	}
}

func (l *Ledger) warmRows(t *touch) {
	if t.session != 0 {
		l.sessions.rows.warm(t.session)
	}
	if t.lease != 0 {
		l.leases.rows.warm(t.lease)
	}
	if t.handle != 0 {
		l.handles.rows.warm(handleKey{t.session, t.handle})
	}
}

func (l *Ledger) warmOwners(t *touch) {
	if t.lease != 0 && t.session == 0 {
		ending := l.leases.rows.get(t.lease)
		t.session = ending.session
		t.inode = ending.inode
		l.sessions.rows.warm(t.session)
	}
	if t.usesLeases {
		l.claims.rows.warm(t.inode)
	}
	if !t.usesHandles {
		return
	}
	if t.inode == 0 {
		t.inode = l.handles.rows.get(handleKey{t.session, t.handle}).inode
	}
	l.openings.rows.warm(t.inode)
	l.holders.rows.warm(holderKey{t.inode, t.session})
}

func (l *Ledger) warmHoldings(t *touch) {
	if t.usesLeases || t.usesHandles || t.retry > 0 {
		t.held = l.sessions.rows.get(t.session).holdings
		prefetch.Value(t.held)
	}
	if t.usesLeases {
		t.crowd = l.claims.rows.get(t.inode).others
		prefetch.Value(t.crowd)
	}
}

func (l *Ledger) warmSets(t *touch) {
	if t.held == nil {
		return
	}
	prefetch.Value(t.likelyRetry())
	if t.usesLeases {
		t.held.leases.Warm()
	}
	if t.usesHandles {
		t.held.handles.Warm()
	}
	if t.crowd != nil {
		t.crowd[0].Warm()
	}
}

// likelyRetry may return nil. Clients take the lowest free slot, so that is mostly the position of the record too.
func (t *touch) likelyRetry() *retry {
	if t.held == nil || t.retry == 0 || t.retry > len(t.held.retries.cells) {
		return nil
	}
	return &t.held.retries.cells[t.retry-1]
}

func (t *touch) warmReply() {
	r := t.likelyRetry()
	if r != nil {
		prefetch.Slice(r.reply)
	}
}

func (l *Ledger) announceWrite(t *touch, write *meta.Call, s *stock, number uint64) {
	t.session = write.Session
	t.inode = s.inode
	t.lease = write.Lease
	t.handle = write.Handle
	t.usesLeases = write.LeaseMode != 0 || write.Lease != 0 && write.Op != meta.OpRenew
	t.usesHandles = write.Op == meta.OpOpen || write.Op == meta.OpClose || write.Flags&meta.AndOpen != 0
	if isRetried(write) {
		t.retry = 1 + int(slotOf(write))
	}
	if write.Op == meta.OpCreate {
		t.inode = number
	}
	if write.LeaseMode != 0 {
		l.leases.rows.warm(number)
	}
}

func announceChange(t *touch, change record.Change) {
	key := decoder{change.Key}
	switch key.byte() {
	case leaseTable:
		granted := row(change, decodeLease)
		*t = touch{lease: key.be64(), session: granted.session, inode: granted.inode, usesLeases: true}
	case handleTable:
		*t = touch{session: key.be64(), handle: key.be64(), inode: row(change, decodeNumber), usesHandles: true}
	case retryTable:
		*t = touch{session: key.be64(), retry: 1 + int(key.be16())}
	case sessionTable:
		t.session = key.be64()
	}
}

// warm asks for what the stock of a write points to, which another core has most likely written.
func (s *stock) warm(a *atlas) {
	for i := range s.starts {
		h := &s.starts[i]
		prefetch.Value(&h.way[min(1, len(h.way)-1)].number)
		prefetch.Slice(h.way[max(len(h.way)-2, 0):])
		prefetch.String(h.path[h.restStart:][:1])
		if a.lastChanged.Load() > uint64(h.seen) {
			prefetch.Value(&a.reshaped[a.scatter.of(h.end, reshapedBits)].latest)
		}
	}
	for i := range s.records {
		r := &s.records[i]
		prefetch.Slice(r.key)
		prefetch.Slice(r.value)
		prefetch.Value(r.tray)
	}
}

// warm asks for what it takes to check some routes and to start from them.
func (a *atlas) warm(routes []*route) {
	lastReshaped := a.lastReshaped.Load()
	for _, r := range routes {
		prefetch.String(r.path)
		prefetch.Slice(r.gates)
		prefetch.Value(&a.reshaped[a.scatter.of(r.end, reshapedBits)].latest)
		if lastReshaped > uint64(r.seen) {
			prefetch.Slice(r.way)
		} else {
			prefetch.Value(r.way.last())
		}
	}
	for _, r := range routes {
		// Those nearer the root are on many ways, and so in the cache.
		for i := len(r.way) / 2; i < len(r.way)-1 && lastReshaped > uint64(r.seen); i++ {
			prefetch.Value(&a.reshaped[a.scatter.of(r.way[i].number, reshapedBits)].latest)
		}
	}
}

// warmBacklinks asks for their tray, if a write will change any. No plan reads them, so no stock has it.
func (d *desk) warmBacklinks(write *meta.Call, inode uint64) {
	if write.Op == meta.OpCreate || write.Op == meta.OpRename || write.Op == meta.OpUnlink {
		prefetch.Value(d.trayOfGroup(inode))
	}
}
