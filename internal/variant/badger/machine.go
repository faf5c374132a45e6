package badger

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// machine executes rounds. Its own view is the one that Apply uses.
type machine struct {
	*view
	globals     globals
	timers      timers
	purges      purgeSchedule
	generator   generator
	readers     sync.Pool // of views
	prefetchers sync.Pool
	hints       *hints

	counters queue[roundCounter] // of the rounds not yet stored
	// The overlay may forget through round forgettable. That follows the stored
	// round after a while, so that the listings made just before stay of use.
	forgettable, roundsSinceStored uint64

	// These are set during Apply.
	round    *variant.Round
	out      *variant.Results
	position int // of the write among the round's
	value    encoder
}

// hintLifeRounds is more than Prefetch usually runs ahead.
const hintLifeRounds = 32

type roundCounter struct{ round, counter uint64 }

func (s *store) Start(leaseTime uint64, now time.Duration) (variant.Machine, error) {
	changes, held, emptied := new(overlay), new(sessions), new(gaps)
	ways := &shortcuts{cache: newCache(s.maxShortcutBytes)}
	fullView := func() *view {
		v := newView(s, ways, emptied)
		v.overlay, v.sessions = changes, held
		return v
	}
	m := &machine{view: fullView(), hints: new(hints), generator: newGenerator(), purges: purgeSchedule{last: now}}
	m.readers.New = func() any { return fullView() }
	m.prefetchers.New = func() any { return &prefetcher{view: newView(s, ways, emptied)} }
	m.timers = timers{leaseTime: leaseTime, leaseTimeAt: now}
	m.timers.calendar.day = leaseTime
	if err := m.restore(); err != nil {
		return nil, err
	}
	m.highestStored = m.globals.counter
	return m, nil
}

func (m *machine) Apply(round *variant.Round, out *variant.Results) error {
	m.round, m.out = round, out
	m.rules = round.Rules
	m.timers.leaseTime, m.timers.leaseTimeAt = round.LeaseTime, round.Now
	reserve(out, round)
	before := m.globals
	if m.globals.counter == 0 {
		m.genesis()
	}
	for i, timer := range round.Decisions {
		if i%warmBatch == 0 {
			m.warmDecisions(round.Decisions[i:min(i+warmBatch, len(round.Decisions))])
		}
		if !m.decide(timer) {
			out.Void = append(out.Void, i)
		}
	}
	if round.Purge {
		m.purge()
	}
	for i := range round.Writes {
		if m.position = i; i%warmBatch == 0 {
			m.warmWrites(round.Writes[i:min(i+warmBatch, len(round.Writes))])
		}
		m.hint = m.hints.of(&round.Writes[i])
		start := m.beginReply(out.Replies)
		m.write(&round.Writes[i], start)
		out.Ends = append(out.Ends, len(out.Replies))
	}
	if m.globals != before {
		out.Changes.Put([]byte{globalsTable}, m.globals.encode(m.value[:0]))
		m.counters.push(roundCounter{round.Number, m.globals.counter})
	}
	if m.roundsSinceStored++; m.roundsSinceStored > hintLifeRounds {
		m.forgettable = m.shortcuts.storedRound.Load()
	}
	m.overlay.forget(m.forgettable)
	m.round, m.out = nil, nil
	return m.err
}

// reserve makes room for the results of a usual round, which saves copying them as they grow.
func reserve(out *variant.Results, round *variant.Round) {
	const replyBytes, changeBytes, decisionBytes = 48, 160, 12
	writes := len(round.Writes)
	out.Ends = slices.Grow(out.Ends, writes)
	out.Replies = slices.Grow(out.Replies, writes*replyBytes)
	out.Changes = slices.Grow(out.Changes, writes*changeBytes+len(round.Decisions)*decisionBytes)
}

func (m *machine) genesis() {
	m.globals = globals{counter: meta.Root, firstEvent: 1, nextEvent: 1}
	root := inode{number: meta.Root, kind: meta.TypeDirectory, nlink: 2, parent: meta.Root, mtime: m.round.WallTime, atime: m.round.WallTime}
	root.mode = sticky | 0o777
	m.stamp(&root)
}

// write takes a write through the steps of §4, and ends the reply begun at start.
func (m *machine) write(c *meta.Call, start int) {
	s, code := (*session)(nil), meta.OK
	if c.Session != 0 && c.Op != meta.OpOpenSession {
		s, code = m.sessions.of(c)
	}
	switch {
	case code != meta.OK:
	case s == nil || !c.Op.NeedsID():
		code = m.operate(c, s)
	default:
		m.writeOnce(c, s, start)
		return
	}
	m.out.Replies = m.endReply(start, code)
}

func (m *machine) operate(c *meta.Call, s *session) meta.Code {
	if fenced := c.Op >= meta.OpCreate && c.Op <= meta.OpUnhold; fenced && c.Lease != 0 {
		if _, held := m.sessions.leaseOf(c); !held {
			return meta.LeaseLost
		}
	}
	switch c.Op {
	case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink:
		return m.create(c)
	case meta.OpLink:
		return m.link(c)
	case meta.OpUnlink, meta.OpRmdir:
		return m.remove(c)
	case meta.OpRename:
		return m.rename(c)
	case meta.OpSetAttr, meta.OpSetXattr, meta.OpRemoveXattr, meta.OpRetain, meta.OpHold, meta.OpUnhold:
		return m.alter(c)
	case meta.OpWatch:
		return m.watch(c)
	case meta.OpUnwatch:
		return m.unwatch(c)
	case meta.OpOpenSession:
		return m.openSession(c)
	case meta.OpKeepAlive:
		m.keepAlive(s)
	case meta.OpCloseSession:
		m.endSession(s)
	case meta.OpOpen:
		return m.open(c, s)
	case meta.OpClose:
		return m.close(c, s)
	case meta.OpNonce:
		nonce := m.random(0)
		m.reply = m.reply.byte(valueTag).bytes(nonce[:])
	case meta.OpAcquire:
		return m.acquire(c, s)
	case meta.OpRenew:
		return m.renew(c)
	case meta.OpRelease:
		return m.release(c, s)
	}
	return meta.OK
}

// draw returns a new number. Until the next draw, it is the counter.
func (m *machine) draw() uint64 {
	m.globals.counter++
	return m.globals.counter
}

func (m *machine) random(k uint32) [sha256.Size]byte {
	var input [40]byte
	copy(input[:], m.round.Seed[:])
	binary.BigEndian.PutUint32(input[32:], uint32(m.position))
	binary.BigEndian.PutUint32(input[36:], k)
	return sha256.Sum256(input[:])
}

// put changes an entry, inode, xattr or event.
func (m *machine) put(key, value []byte) {
	m.overlay.set(key, value, false, m.round.Number)
	m.out.Changes.Put(key, value)
}

// delete removes an entry, inode, xattr or event.
func (m *machine) delete(key []byte) {
	m.overlay.set(key, nil, true, m.round.Number)
	m.out.Changes.Delete(key)
}

// putInode leaves n a record that is valid until the next value is encoded.
func (m *machine) putInode(n *inode) {
	m.value = n.encode(m.value[:0])
	n.record = m.value
	m.put(m.keyOf(inodeTable, n.number, ""), n.record)
}

func (m *machine) stamp(n *inode) {
	n.version, n.ctime = m.globals.counter, m.round.WallTime
	m.putInode(n)
}

func (m *machine) Stored(round uint64) {
	m.forgettable, m.roundsSinceStored = m.shortcuts.storedRound.Swap(round), 0
	for c := m.counters.front(); c != nil && c.round <= round; c = m.counters.front() {
		m.highestStored = c.counter
		m.counters.pop()
	}
}

func (m *machine) Entropy(p []byte) { m.generator.fill(p) }

// Stop has nothing to release: the machine is all on the heap.
func (m *machine) Stop() {}
