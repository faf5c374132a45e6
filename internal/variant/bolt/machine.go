package bolt

import (
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// globals is the record of that name. Its counter is 0 before genesis.
type globals struct {
	counter, purgeCursor, watches, firstEvent, nextEvent uint64
}

// machine implements variant.Machine.
type machine struct {
	// Prefetch may use these at any time.
	store   *store
	routes  routes
	overlay overlay
	pages   pages
	hints   *hints
	stamps  *stamps
	readers sync.Pool
	_       [64]byte // keeps what Apply writes off the lines that Prefetch reads

	// The live tables, whole.
	globals     globals
	sessions    numberTree[*session]
	leases      numberTree[timerID] // each is in its timer's slot
	leased      counts              // by inode: its shared leases, or -1 for an exclusive one
	opened      counts              // by inode: its handles
	orphans     map[uint64]bool     // open inodes without links, unless only inherited handles are on them
	locks       locks
	handleCount int
	retryCount  int

	timers    timers
	lastPurge time.Duration
	entropy   cipher.Stream

	// The round and the write that are being applied.
	reader
	round    *variant.Round
	results  *variant.Results
	position int
	session  *session // nil if the write has none
	out      reply
	value    []byte // scratch space for a record
	nearby   nearby
}

func (m *machine) Apply(round *variant.Round, results *variant.Results) error {
	m.round, m.results = round, results
	m.timers.observe(round.LeaseTime, round.Now)
	m.begin(nil, nil)
	reserve(results, round)
	before := m.globals
	if m.globals.counter == 0 {
		m.genesis()
	}
	for i, decision := range round.Decisions {
		m.warmDecisions(upcoming(round.Decisions, i))
		if !m.decide(decision) {
			results.Void = append(results.Void, i)
		}
	}
	if round.Purge {
		m.purge()
	}
	for i := range round.Writes {
		m.warmWrites(upcoming(round.Writes, i))
		m.begin(&round.Writes[i], m.nearby.hints[i%prefetchCalls])
		m.position, m.out = i, beginReply(results.Replies)
		m.write()
		results.Replies = m.out.buffer
		results.Ends = append(results.Ends, len(results.Replies))
	}
	if g := m.globals; g != before {
		m.value = appendUints(m.value[:0], g.counter, g.purgeCursor, g.watches, g.firstEvent, g.nextEvent)
		results.Changes.Put([]byte{tableGlobals}, m.value)
	}
	m.stamps.finishRound()
	return m.err
}

// reserve makes room for a round's results, which is cheaper than letting them grow.
func reserve(results *variant.Results, round *variant.Round) {
	const replyBytes, liveWriteBytes, namespaceWriteBytes, decisionBytes = 72, 112, 352, 12
	writes, changeBytes := len(round.Writes), len(round.Decisions)*decisionBytes
	for i := range round.Writes {
		if isFenced(round.Writes[i].Op) {
			changeBytes += namespaceWriteBytes
		} else {
			changeBytes += liveWriteBytes
		}
	}
	results.Replies, results.Ends = slices.Grow(results.Replies, writes*replyBytes), slices.Grow(results.Ends, writes)
	results.Changes = slices.Grow(results.Changes, changeBytes)
}

func (m *machine) genesis() {
	m.globals = globals{counter: 1, firstEvent: 1, nextEvent: 1}
	now := m.round.WallTime
	m.stamp(&inode{
		node:  node{number: meta.Root, kind: meta.TypeDirectory, permissions: permissions{mode: modeSticky | 0o777}},
		nlink: 2, parent: meta.Root, mtime: now, atime: now,
	})
}

// write answers the current call in m.out (spec/SPEC.md §4).
func (m *machine) write() {
	m.session = nil
	if m.call.Op == meta.OpOpenSession || m.call.Session == 0 {
		m.out.end(m.execute())
		return
	}
	m.session = m.warmedSession()
	switch code := m.session.admit(m.call); {
	case code != meta.OK:
		m.out.end(code)
	case m.call.Op == meta.OpKeepAlive:
		m.keepAlive()
	case m.call.Op == meta.OpCloseSession:
		m.timers.cancel(m.session.timer)
		m.endSession(m.session)
	default:
		m.executeOnce()
	}
}

// operations holds the writes that execute runs.
var operations = [meta.LastOp + 1]func(*machine) meta.Code{
	meta.OpCreate:      (*machine).create,
	meta.OpMkdir:       (*machine).create,
	meta.OpMknod:       (*machine).create,
	meta.OpSymlink:     (*machine).create,
	meta.OpLink:        (*machine).link,
	meta.OpUnlink:      (*machine).remove,
	meta.OpRmdir:       (*machine).remove,
	meta.OpRename:      (*machine).rename,
	meta.OpSetAttr:     (*machine).setAttr,
	meta.OpSetXattr:    (*machine).changeXattr,
	meta.OpRemoveXattr: (*machine).changeXattr,
	meta.OpRetain:      (*machine).retain,
	meta.OpHold:        (*machine).changeHold,
	meta.OpUnhold:      (*machine).changeHold,
	meta.OpWatch:       (*machine).watch,
	meta.OpUnwatch:     (*machine).unwatch,
	meta.OpOpenSession: (*machine).openSession,
	meta.OpOpen:        (*machine).open,
	meta.OpClose:       (*machine).close,
	meta.OpNonce:       (*machine).nonce,
	meta.OpAcquire:     (*machine).acquire,
	meta.OpRenew:       (*machine).renew,
	meta.OpRelease:     (*machine).release,
}

// isFenced reports whether op is a write of spec/SPEC.md §6 or §10.
func isFenced(op meta.Op) bool { return op >= meta.OpCreate && op <= meta.OpUnhold }

func (m *machine) execute() meta.Code {
	op := m.call.Op
	if isFenced(op) && m.call.Lease != 0 && m.ownLease() == noTimer {
		return meta.LeaseLost
	}
	if operations[op] == nil {
		return meta.Invalid
	}
	return operations[op](m)
}

// draw draws the write's number, which stamp then uses.
func (m *machine) draw() uint64 {
	m.globals.counter++
	return m.globals.counter
}

func (m *machine) random(k uint32) [sha256.Size]byte {
	var input [len(m.round.Seed) + 8]byte
	n := copy(input[:], m.round.Seed[:])
	binary.BigEndian.PutUint32(input[n:], uint32(m.position))
	binary.BigEndian.PutUint32(input[n+4:], k)
	return sha256.Sum256(input[:])
}

func (m *machine) nonce() meta.Code {
	nonce := m.random(0)
	m.out.text(tagValue, nonce[:])
	return meta.OK
}

// put puts a record of the namespace.
func (m *machine) put(table byte, number uint64, name string, value []byte) {
	m.change(recordKey{table, number, name}, value, false)
}

// delete deletes a record of the namespace.
func (m *machine) delete(table byte, number uint64, name string) {
	m.change(recordKey{table, number, name}, nil, true)
}

func (m *machine) change(k recordKey, value []byte, deleted bool) {
	hash := k.secretHash()
	m.key = k.append(m.key[:0])
	c := record.Change{Key: m.key, Value: value, Deleted: deleted}
	m.results.Changes.Add(c)
	m.overlay.put(m.round.Number, m.stamps.next(), k, hash, &c)
	m.stamps.note(hash)
}

// liveKey returns the key, or the start of the key, of a record in a live table.
func (m *machine) liveKey(table byte, number uint64) []byte {
	m.key = appendKey(m.key[:0], table, number, "")
	return m.key
}

func (m *machine) Stored(round uint64) { m.overlay.forget(round) }

func (m *machine) Fired(now time.Duration, limit int, dst []variant.Timer) []variant.Timer {
	return m.timers.fire(now, limit, dst)
}

func (m *machine) Entropy(p []byte) {
	clear(p)
	m.entropy.XORKeyStream(p, p)
}

// Stop has nothing to release: the caches' memory is the store's.
func (m *machine) Stop() {}
