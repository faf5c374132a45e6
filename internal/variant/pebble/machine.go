package pebble

import (
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// maxExpectedChangeBytes keeps one large write from swelling the next rounds.
const maxExpectedChangeBytes = 512

// globals is the record of that name. A counter of 0 means that there is none.
type globals struct {
	counter, purgeCursor, watches, firstEvent, nextEvent uint64
}

// machine executes rounds. Prefetch touches nothing of it but the tree.
type machine struct {
	tree tree
	globals
	unstored    []roundCounter // of the rounds that changed the globals, until they are stored
	storedRound uint64

	sessions     numberMap[*session]
	sessionOrder []uint64 // ascending; fewer than half have ended
	leases       numberMap[lease]
	leasesOn     numberMap[int32]      // by inode: the number of shared leases, or exclusiveLease
	locksOn      numberMap[inodeLocks] // by inode; leasesOn does not count these
	handlesOn    numberMap[openInode]  // by inode
	handleCount  int
	retryCount   int

	timers    timers
	lastPurge time.Duration
	entropy   *rand.ChaCha8

	// changeBytesPerWrite is a recent mean, by which a round makes room for its changes.
	changeBytesPerWrite int

	// Valid during Apply.
	round    *variant.Round
	out      *variant.Results
	position int // of the running write in its round

	// Scratch space for encoding one change, and the inode that was put last.
	key, value, inodeRecord []byte
}

type roundCounter struct{ round, counter uint64 }

func newMachine(store *durableTier, memoryBytes int64, leaseTime uint64, now time.Duration) *machine {
	var seed [32]byte
	cryptorand.Read(seed[:])
	m := &machine{lastPurge: now, entropy: rand.NewChaCha8(seed)}
	m.tree.store, m.tree.cache = store, newCache(int(memoryBytes/cacheShare))
	m.tree.routes = newMemo(memoryBytes/routesShare, usualRouteBytes)
	m.tree.pages = newMemo(memoryBytes/pagesShare, usualPageBytes)
	m.tree.resolutions = newMemo(memoryBytes/resolutionsShare, usualResolutionBytes)
	m.tree.revisions.last = make([]atomic.Uint64, 1<<bits.Len64(uint64(memoryBytes/revisionsShare/16)))
	m.tree.bookmarks = make(bookmarks, 1<<bits.Len64(uint64(memoryBytes/bookmarksShare/usualResolutionBytes)))
	m.tree.newNames = newKeyFilter(memoryBytes / namesShare)
	m.tree.pending.forget(0)
	m.timers.init(leaseTime, now)
	return m
}

func (m *machine) Apply(round *variant.Round, out *variant.Results) (err error) {
	defer catch(&err)
	m.round, m.out = round, out
	m.tree.rules.Store(uint32(round.Rules))
	m.timers.setClock(round.LeaseTime, round.Now)
	before := m.globals
	if m.counter == 0 {
		m.genesis()
	}
	m.applyDecisions(round.Decisions)
	if round.Purge {
		m.purge()
	}
	m.applyWrites(round.Writes)
	if m.globals != before {
		m.value = appendUints(m.value[:0], m.counter, m.purgeCursor, m.watches, m.firstEvent, m.nextEvent)
		out.Changes.Put([]byte{tableGlobals}, m.value)
		m.unstored = append(m.unstored, roundCounter{round.Number, m.counter})
	}
	m.tree.revisions.clock.Store(round.Number + 1)
	m.round, m.out = nil, nil
	return nil
}

func (m *machine) applyDecisions(decisions []variant.Timer) {
	for i, decision := range decisions {
		if i%warmBatch == 0 {
			m.warmDecisions(decisions[i:min(i+warmBatch, len(decisions))])
		}
		if !m.decide(decision) {
			m.out.Void = append(m.out.Void, i)
		}
	}
}

func (m *machine) applyWrites(writes []meta.Call) {
	m.out.Changes = slices.Grow(m.out.Changes, m.changeBytesPerWrite*len(writes)*9/8)
	before := len(m.out.Changes)
	for i := range writes {
		if i%warmBatch == 0 {
			m.warmWrites(writes[i:min(i+warmBatch, len(writes))])
		}
		m.position = i
		m.write(&writes[i])
		m.out.Ends = append(m.out.Ends, len(m.out.Replies))
	}
	if len(writes) > 0 {
		bytesPerWrite := min((len(m.out.Changes)-before)/len(writes), maxExpectedChangeBytes)
		m.changeBytesPerWrite += (bytesPerWrite - m.changeBytesPerWrite) / 4
	}
}

func (m *machine) genesis() {
	m.globals = globals{counter: meta.Root, firstEvent: 1, nextEvent: 1}
	now := m.round.WallTime
	root := inode{nlink: 2, parent: meta.Root, mtime: now, atime: now}
	root.number, root.kind, root.mode = meta.Root, meta.TypeDirectory, sticky|0o777
	m.stamp(&root)
}

// write takes a write through the steps of §4, and appends its reply.
func (m *machine) write(c *meta.Call) {
	if c.Op == meta.OpOpenSession || c.Session == 0 {
		m.run(nil, c)
		return
	}
	s, code := m.sessionOf(c)
	switch {
	case code != meta.OK:
		m.out.Replies = append(m.out.Replies, byte(code))
	case !c.Op.NeedsID():
		m.run(s, c)
	default:
		m.runOnce(s, c)
	}
}

// run executes an operation, and appends its reply. An operation appends its
// sections only once it can no longer fail.
func (m *machine) run(s *session, c *meta.Call) {
	start := len(m.out.Replies)
	m.out.Replies = append(m.out.Replies, byte(meta.OK))
	var code meta.Code
	if c.Op.ChangesTree() {
		code = m.runOnTree(c)
	} else {
		code = m.runOnSession(s, c)
	}
	m.out.Replies[start] = byte(code)
}

func (m *machine) runOnTree(c *meta.Call) meta.Code {
	switch c.Op {
	case meta.OpWatch:
		return m.watch(c)
	case meta.OpUnwatch:
		return m.unwatch(c)
	}
	if c.Lease != 0 {
		if _, ok := m.heldLease(c); !ok {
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
	}
	return m.modify(c)
}

func (m *machine) runOnSession(s *session, c *meta.Call) meta.Code {
	switch c.Op {
	case meta.OpOpenSession:
		return m.openSession(c)
	case meta.OpKeepAlive:
		m.keepAlive(s)
	case meta.OpCloseSession:
		m.timers.cancel(s.timer)
		m.endSession(s)
	case meta.OpOpen:
		return m.open(s, c)
	case meta.OpClose:
		return m.close(s, c)
	case meta.OpNonce:
		nonce := m.random(0)
		m.out.Replies = appendBytes(append(m.out.Replies, tagValue), string(nonce[:]))
	case meta.OpAcquire:
		return m.acquire(s, c)
	case meta.OpRenew:
		return m.renew(c)
	case meta.OpRelease:
		return m.release(s, c)
	}
	return meta.OK
}

// draw draws a number, which is then m.counter.
func (m *machine) draw() uint64 {
	m.counter++
	return m.counter
}

// random is random(k) of §3, for the running write.
func (m *machine) random(k uint32) [sha256.Size]byte {
	var input [40]byte
	copy(input[:], m.round.Seed[:])
	binary.BigEndian.PutUint32(input[32:], uint32(m.position))
	binary.BigEndian.PutUint32(input[36:], k)
	return sha256.Sum256(input[:])
}

// keyOf begins a key in the scratch space.
func (m *machine) keyOf(table byte, number uint64) []byte {
	m.key = binary.BigEndian.AppendUint64(append(m.key[:0], table), number)
	return m.key
}

// put changes a record of a durable table.
func (m *machine) put(k key, value []byte) {
	m.key = k.append(m.key[:0])
	m.out.Changes.Put(m.key, value)
	m.tree.change(k, entry{borrow(value), true}, m.round.Number)
	if k.table == tableEntry {
		m.tree.removals.split(m.key)
	}
}

// delete removes a record of a durable table.
func (m *machine) delete(k key) {
	m.key = k.append(m.key[:0])
	m.out.Changes.Delete(m.key)
	m.tree.change(k, entry{}, m.round.Number)
}

func (m *machine) Stored(round uint64) {
	m.tree.pending.forget(m.storedRound)
	m.storedRound, m.tree.forgottenCounter = round, m.tree.storedCounter.Load()
	for ; len(m.unstored) > 0 && m.unstored[0].round <= round; m.unstored = m.unstored[1:] {
		m.tree.storedCounter.Store(m.unstored[0].counter)
	}
	m.tree.cache.released.Store(round + 1)
}

func (m *machine) Fired(now time.Duration, limit int, dst []variant.Timer) []variant.Timer {
	return m.timers.fired(now, limit, dst)
}

func (m *machine) Entropy(p []byte) { m.entropy.Read(p) }

// Stop has nothing to do: a machine holds only memory.
func (m *machine) Stop() {}
