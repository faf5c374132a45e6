package rules

import (
	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/btree/store"
	"ledgerline/meta"
)

// A moment is a state that can be read, with its times. It never changes.
type moment struct {
	tick  tick
	rules meta.Rules
	// globals has a base above the number of every inode that exists.
	globals   globals
	now       int64
	leaseTime uint64
	// While a round runs, audit is the record with which it began.
	audit auditRecord
	// hasJobs, moves, arrivals and trashFront are set only at the end of a round.
	hasJobs    bool
	moves      moveHistory
	arrivals   arrivalHistory
	trashFront []byte
	history
}

// isSince9 says that the differences of version 8 (§19) no longer apply. What only
// version 9 can have put in a record, or lets a request have, needs no such test.
func (m *moment) isSince9() bool { return m.rules >= meta.Rules9 }

type stage int

const (
	// A task that prepares only fills its stock. Its records need not belong to one state.
	preparing stage = iota
	applying
	reading
)

// A task runs one call after another on one goroutine. The operations are written against it,
// so the same code finds an inode for a guess, for a write and for a read.
type task struct {
	machine *Machine
	ledger  *Ledger
	stage   stage
	*moment
	// fetch returns once the store has answered.
	fetch func(queries []*store.Query)
	arena
	scratch encoder
	// inodes are lent out from the front, and all come back when the next call begins.
	inodes []*inode
	lent   int
	// changeRoom is lent to cursors in the same way.
	changeRoom  []record.Change
	changesLent int
	// ownPages are the first few that a read has fetched by itself, to be given back when it ends.
	ownPages []*page

	*meta.Call
	// stock is what was fetched ahead for the call, or nil.
	stock *stock
	reply encoder
	// wandered says that a search went another way than straight down through directories.
	wandered bool
	// These count the deleted records that the call has passed over, and the others that it has met on the way.
	deadMet, liveMet int
	declared         declaration

	// The rest is for writes.

	// number is N, and position is p (§3).
	number   uint64
	position uint32
	bill     bill
	// trail has events for the audit log, each after its length. The clerk's gathers those of the whole round.
	trail encoder
	// edits has an entry for each record that the task was the first in the round to change.
	edits []*edit
}

func (t *task) begin(call *meta.Call, s *stock) {
	t.Call = call
	t.stock = s
	t.lent = 0
	clear(t.changeRoom[:t.changesLent])
	t.changesLent = 0
	t.wandered = false
	t.deadMet = 0
	t.liveMet = 0
	t.bill.clear()
}

func (t *task) newInode() *inode {
	if t.lent == len(t.inodes) {
		t.inodes = append(t.inodes, new(inode))
	}
	t.lent++
	return t.inodes[t.lent-1]
}

func (t *task) has(flag meta.Flags) bool { return t.Flags&flag != 0 }

func (t *task) isLight() bool { return !t.has(meta.Heavy) && t.Op != meta.OpPin }

// These read the ledger as of the task's moment.

func (t *task) session(number uint64) session { return t.ledger.sessions.before(t.sessions, number) }
func (t *task) handle(key handleKey) handle   { return t.ledger.handles.before(t.handles, key) }
func (t *task) lease(number uint64) lease     { return t.ledger.leases.before(t.leases, number) }
func (t *task) feedsOf(inode uint64) feeds    { return t.ledger.watches.before(t.watches, inode) }
func (t *task) account(inode uint64) account  { return t.ledger.accounts.before(t.accounts, inode) }
func (t *task) opened(inode uint64) openings  { return t.ledger.openings.before(t.openings, inode) }
func (t *task) locksOn(inode uint64) []uint64 { return t.ledger.locks.before(t.locks, inode) }
func (t *task) isOrphan(inode uint64) bool    { return t.ledger.orphans.before(t.orphans, inode) }

// passingKey returns one that is good for a single lookup. Only a plan keeps what it has looked for.
func (t *task) passingKey(table byte, number uint64, name string) []byte {
	if t.stage == preparing {
		return t.key(table, number, name)
	}
	t.scratch = t.scratch[:0].stem(table, number).rest(name)
	return t.scratch
}

// get returns a record of the tree, or nil.
func (t *task) get(key []byte) []byte {
	value, known := t.peek(key)
	if known {
		return value
	}
	query := &store.Query{Key: key}
	t.fetch([]*store.Query{query})
	t.keep(&query.Hint, key, query.Value, 0)
	return query.Value
}

// getAhead has the records of some keys fetched together.
func (t *task) getAhead(keys [][]byte) {
	var queries []*store.Query
	for _, key := range keys {
		_, known := t.peek(key)
		if !known {
			queries = append(queries, &store.Query{Key: key})
		}
	}
	if len(queries) > 0 {
		t.fetch(queries)
	}
	for _, query := range queries {
		t.keep(&query.Hint, query.Key, query.Value, 0)
	}
}

// peek is get, as far as memory knows the answer. It asks the newest layer first.
func (t *task) peek(key []byte) (value []byte, known bool) {
	return t.peekBy(new(store.Hint), key)
}

func (t *task) peekBy(hint *store.Hint, key []byte) (value []byte, known bool) {
	m := t.machine
	planned := t.stock.find(key)
	if t.stage == applying {
		latest, isOnDesk, isUnchanged := t.askDesk(key, planned)
		if isOnDesk {
			return latest, true
		}
		if isUnchanged {
			return planned.value, true
		}
	}
	if planned != nil {
		*hint = store.HintOf(planned.hash)
	}
	value, changed := m.overlay.get(m.tree.HashBy(hint, key), key, t.tick)
	known = changed != 0
	if !known && planned != nil && planned.isStored && m.overlay.knowsSince(t.stock.stored) {
		return planned.value, true
	}
	if !known {
		value, known = m.tree.PeekBy(hint, key)
	}
	if known && planned == nil {
		t.keep(hint, key, value, changed)
	}
	return value, known
}

// askDesk returns a key's value if the desk has one, and says whether the stock has the key as it still is.
func (t *task) askDesk(key []byte, planned *stocked) (latest []byte, isOnDesk, isUnchanged bool) {
	desk := &t.machine.desk
	if planned != nil {
		return desk.get(planned.tray, key, t.stock.seen)
	}
	latest, isOnDesk, _ = desk.get(desk.trayOf(key), key, 0)
	return latest, isOnDesk, false
}

// keep adds a record to a stock that is being filled. The tick is that of its version in the overlay, or 0.
func (t *task) keep(hint *store.Hint, key, value []byte, changed tick) {
	if t.stage != preparing || t.stock == nil {
		return
	}
	// A copy beside its key costs whoever uses the stock no further cache miss.
	if value != nil && len(value) <= 256 {
		value = t.claim(t.room().raw(value))
	}
	kept := stocked{key: key, value: value, hash: t.machine.tree.HashBy(hint, key), isStored: changed <= t.stock.stored}
	if !t.Op.IsRead() || t.Call == &noCall {
		kept.tray = t.machine.desk.trayBy(kept.hash, key)
	}
	t.stock.records = append(t.stock.records, kept)
}

// present is the value of a backlink.
var present = []byte{}

// unread stands for the old value of a record that exists. No record has it, so any put is a change.
var unread = make([]byte, meta.MaxXattrValue+1)

// set changes a record of the tree from one value to another, either of which is nil for none.
// The old value counts only if this is the round's first change of the record.
func (t *task) set(key, old, value []byte) {
	made := t.machine.desk.set(key, old, value, t.tick)
	if made != nil {
		t.edits = append(t.edits, made)
	}
}
