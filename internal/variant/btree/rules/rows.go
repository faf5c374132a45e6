package rules

import (
	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/btree/store"
	"ledgerline/meta"
)

// This file turns records into the ledger's rows, and rows into values.

// ledgerRanges are the tables that a ledger is made from, as first letters and last.
var ledgerRanges = []string{"ab", "gm", "oo", "rs", "uw", "zz"}

var isOfLedger = func() (tables [256]bool) {
	for _, letters := range ledgerRanges {
		for table := letters[0]; table <= letters[1]; table++ {
			tables[table] = true
		}
	}
	return tables
}()

// ReadLedger returns the ledger of a store's present records.
func ReadLedger(tree *store.Tree) (l *Ledger, err error) {
	defer catch(&err)
	l = NewLedger()
	for _, tables := range ledgerRanges {
		err = tree.Scan([]byte{tables[0]}, []byte{tables[1] + 1}, func(key, value []byte) bool {
			l.absorb(record.Change{Key: key, Value: value})
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	return l, nil
}

// Absorb keeps the ledger level with a store that has no machine.
func (l *Ledger) Absorb(changes record.Batch) (err error) {
	defer catch(&err)
	some := make([]record.Change, 0, 256)
	for len(changes) > 0 {
		var change record.Change
		change, changes, _ = changes.Next()
		if isOfLedger[change.Key[0]] {
			some = append(some, change)
		}
		if len(some) < cap(some) && len(changes) > 0 {
			continue
		}
		l.inTurns(len(some), func(i int, t *touch) { announceChange(t, some[i]) }, func(i int) { l.absorb(some[i]) })
		some = some[:0]
	}
	l.timers.dropLapsed()
	return nil
}

// row decodes the value of a change, or returns zero for a deletion.
func row[V any](change record.Change, decode func(decoder) V) (value V) {
	if change.Deleted {
		return value
	}
	return decode(decoder{change.Value})
}

func (l *Ledger) absorb(change record.Change) {
	key := decoder{change.Key}
	switch key.byte() {
	case accountTable:
		l.setAccount(key.be64(), row(change, decodeAccount))
	case gaugeTable:
		l.setGauge(gaugeKey{key.be64(), key.be64()}, row(change, decodeGauge))
	case cacheTable:
		l.setCache(key.be64(), row(change, decodeCacheRecord))
	case globalsTable:
		l.globals = row(change, decodeGlobals)
	case handleTable:
		l.setHandle(handleKey{key.be64(), key.be64()}, row(change, decodeHandle))
	case auditTable:
		l.audit = row(change, decodeAuditRecord)
	case jobTable:
		l.setJob(key.be64(), !change.Deleted)
	case leaseTable:
		l.setLease(key.be64(), row(change, decodeLease))
	case moveTable:
		l.moveRecords.set(key.be64(), row(change, decodeNumber), !change.Deleted)
	case orphanTable:
		l.setOrphan(key.be64(), !change.Deleted)
	case retryTable:
		l.absorbRetry(key.be64(), key.be16(), change)
	case sessionTable:
		l.setSession(key.be64(), row(change, l.decodeSession))
	case sharesTable:
		l.shares.set(string(key.rest), row(change, decodeNumber), !change.Deleted)
	case arrivalTable:
		l.arrivalRecords.absorb(key.be64(), change)
	case watchTable:
		l.setWatch(key.be64(), int(key.byte())%classes, row(change, decodeWatch))
	case endedFeedTable:
		l.setEndedFeed(key.be64(), row(change, decodeEndedFeed))
	}
}

func (l *Ledger) absorbRetry(session uint64, slot uint16, change record.Change) {
	if change.Deleted {
		l.deleteRetry(session, slot)
		return
	}
	d := decoder{change.Value}
	r := retry{slot: slot, id: d.uint(), leaseTime: d.uint()}
	r.reply = d.rest
	l.putRetry(session, r)
}

func decodeNumber(d decoder) uint64 { return d.uint() }

func decodeGauge(d decoder) int64 { return d.int() }

func decodeCacheRecord(d decoder) cacheRecord {
	r := cacheRecord{kind: cacheKind(d.byte()), deadline: d.uint(), name: string(d.bytes())}
	for i := 0; i < len(r.directories) && len(d.rest) > 0; i++ {
		r.directories[i] = d.uint()
	}
	return r
}

func (e encoder) cacheRecord(r cacheRecord) encoder {
	e = e.byte(byte(r.kind)).uint(r.deadline).string(r.name)
	for _, directory := range r.directories.all() {
		e = e.uint(directory)
	}
	return e
}

func decodeAccount(d decoder) account {
	return account{exists: true, files: d.int(), bytes: d.int(), fileLimit: d.uint(), byteLimit: d.uint()}
}

func (e encoder) account(a account) encoder {
	return e.int(a.files).int(a.bytes).uint(a.fileLimit).uint(a.byteLimit)
}

func decodeGlobals(d decoder) globals {
	g := globals{d.uint(), d.uint(), d.uint(), d.uint(), d.uint(), d.uint(), d.uint(), 0}
	if len(d.rest) > 0 {
		g.leap = d.uint()
	}
	return g
}

func (e encoder) globals(g globals) encoder {
	e = e.uint(g.base).uint(g.longestTermSeconds).uint(g.sessionCursor).uint(g.retryCursor)
	e = e.uint(g.retryTime).uint(g.feedCursor).uint(g.jobCursor)
	if g.leap == 0 {
		return e
	}
	return e.uint(g.leap)
}

func decodeHandle(d decoder) handle {
	h := handle{inode: d.uint(), access: meta.Access(d.byte()), directory: d.uint()}
	h.name = string(d.rest)
	return h
}

func (e encoder) handle(h handle) encoder {
	return e.uint(h.inode).byte(byte(h.access)).uint(h.directory).rest(h.name)
}

func decodeLease(d decoder) lease {
	l := lease{inode: d.uint(), session: d.uint(), mode: meta.LeaseMode(d.byte()), deadline: d.uint()}
	if l.mode != meta.Shared && l.mode != meta.Exclusive {
		panic(inconsistent("a lease has the mode %d", l.mode))
	}
	if len(d.rest) > 0 {
		l.space = meta.LockSpace(d.byte())
		l.start = d.uint()
		l.length = d.uint()
	}
	return l
}

func (e encoder) lease(l lease) encoder {
	e = e.uint(l.inode).uint(l.session).byte(byte(l.mode)).uint(l.deadline)
	if l.space == 0 {
		return e
	}
	return e.byte(byte(l.space)).uint(l.start).uint(l.length)
}

func (l *Ledger) decodeSession(d decoder) session {
	name := d.bytes()
	s := session{client: l.clients[string(name)], ttl: d.uint(), deadline: d.uint(), floor: d.uint()}
	if s.client == nil {
		s.client = l.client(string(name))
	}
	return s
}

func (e encoder) session(s session) encoder {
	return e.string(s.client.name).uint(s.ttl).uint(s.deadline).uint(s.floor)
}

func decodeWatch(d decoder) watch {
	w := watch{feed: d.uint(), first: d.uint(), next: d.uint()}
	w.watcher = &watcher{name: string(d.bytes()), user: meta.User{UID: d.id(), GID: d.id()}}
	for range d.uint() {
		w.user.Groups = append(w.user.Groups, d.id())
	}
	// A store that was left under rules 5 has no slots, and must open so that it can be resynced.
	if len(d.rest) > 0 {
		w.numbering = numbering{slot: d.uint(), former: d.stretch(), latest: d.stretch()}
		w.older = string(d.rest)
	}
	return w
}

func (e encoder) watch(w watch) encoder {
	e = e.uint(w.feed).uint(w.first).uint(w.next).string(w.name)
	e = e.id(w.user.UID).id(w.user.GID).uint(uint64(len(w.user.Groups)))
	for _, group := range w.user.Groups {
		e = e.id(group)
	}
	return e.uint(w.slot).stretch(w.former).stretch(w.latest).rest(w.older)
}

func decodeEndedFeed(d decoder) endedFeed {
	ended := endedFeed{exists: true, first: d.uint(), next: d.uint()}
	ended.name = string(d.rest)
	return ended
}

func (e encoder) endedFeed(ended endedFeed) encoder {
	return e.uint(ended.first).uint(ended.next).rest(ended.name)
}
