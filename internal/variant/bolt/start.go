package bolt

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"time"
	"unique"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

func (s *store) Start(leaseTime uint64, now time.Duration) (variant.Machine, error) {
	m := &machine{store: s, lastPurge: now, pages: newPages(s.memoryBytes), hints: new(hints), stamps: new(stamps)}
	m.opened.reserve(0)
	m.orphans = make(map[uint64]bool)
	m.locks = make(locks)
	m.overlay.layers.Store(new(layers))
	m.routes.init(s.routes)
	m.reader.m = m
	m.timers.init(leaseTime, now)
	var err error
	if m.entropy, err = newGenerator(); err != nil {
		return nil, err
	}
	l := loader{m: m, runs: s.view.Load().live}
	if err := l.load(); err != nil {
		return nil, err
	}
	return m, nil
}

// newGenerator returns AES-CTR under a fresh key.
func newGenerator() (cipher.Stream, error) {
	var key [32]byte
	rand.Read(key[:])
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewCTR(block, make([]byte, aes.BlockSize)), nil
}

// loader builds a machine's trees from the live tables. A promotion waits for
// it, so steps that touch different fields run side by side.
type loader struct {
	m      *machine
	runs   []*run
	leases []numberedLease // ascending
}

type numberedLease struct {
	lease
	number, deadline uint64
}

func (l *loader) load() error {
	if err := inParallel(l.readGlobals, l.readLeases, l.readSessionsAndTheirRecords); err != nil {
		return err
	}
	steps := []func() error{l.armLeases, l.indexLeases, l.countLeases}
	for part := range uint64(sessionParts) {
		steps = append(steps, func() error { return l.assignLeases(part) })
	}
	return inParallel(steps...)
}

func inParallel(steps ...func() error) error {
	var group errgroup.Group
	for _, step := range steps {
		group.Go(step)
	}
	return group.Wait()
}

// read calls visit for each record of a table.
func (l *loader) read(table byte, visit func(key []byte, value decoder)) error {
	return guarded(func() error {
		return scanRuns(l.runs, []byte{table}, []byte{table + 1}, func(key, value []byte) bool {
			visit(key, decoder{data: value})
			return true
		})
	})
}

// readOwned calls visit for each record of a table whose keys begin with a session.
func (l *loader) readOwned(table byte, visit func(s *session, key []byte, value decoder)) error {
	var orphaned error
	err := l.read(table, func(key []byte, value decoder) {
		if s := l.m.sessions.get(keyNumber(key)); s != nil {
			visit(s, key, value)
		} else {
			orphaned = corrupt("record %q has no session", key)
		}
	})
	return errors.Join(err, orphaned)
}

func (l *loader) readGlobals() error {
	return l.read(tableGlobals, func(_ []byte, d decoder) {
		l.m.globals = globals{counter: d.uint(), purgeCursor: d.uint(), watches: d.uint(), firstEvent: d.uint(), nextEvent: d.uint()}
	})
}

func (l *loader) readSessionsAndTheirRecords() error {
	err := l.read(tableSession, func(key []byte, d decoder) {
		s := &session{number: keyNumber(key), caller: unique.Make(string(d.bytes())), ttlMillis: d.uint(), deadline: d.uint(), floor: d.uint()}
		l.m.addSession(s)
	})
	if err != nil {
		return err
	}
	return inParallel(l.readRetries, l.readHandles)
}

func (l *loader) readRetries() error {
	return l.readOwned(tableRetry, func(s *session, _ []byte, d decoder) {
		s.retries = append(s.retries, retry{id: d.uint(), leaseTime: d.uint(), reply: slices.Clone(d.rest())})
		l.m.retryCount++
	})
}

func (l *loader) readHandles() error {
	return l.readOwned(tableHandle, func(s *session, key []byte, d decoder) {
		l.m.addHandle(s, binary.BigEndian.Uint64(key[prefixBytes:]), handle{inode: d.uint(), access: meta.Access(d.byte()), inherited: true})
	})
}

func (l *loader) readLeases() error {
	total := measure(l.runs)
	l.leases = make([]numberedLease, 0, min(total.changes-total.deletions, meta.MaxLeases))
	return l.read(tableLease, func(key []byte, d decoder) {
		n := numberedLease{
			lease:  lease{inode: d.uint(), session: d.uint(), mode: meta.LeaseMode(d.byte())},
			number: keyNumber(key), deadline: d.uint(),
		}
		if d.more() {
			n.space = meta.LockSpace(d.byte())
			held := lock{number: n.number, session: n.session, mode: n.mode, space: n.space}
			held.start = d.uint()
			held.length = d.uint()
			l.m.locks.add(n.inode, held)
		}
		l.leases = append(l.leases, n)
	})
}

// armLeases arms the timers that follow those of the sessions, in order.
func (l *loader) armLeases() error {
	for _, n := range l.leases {
		l.m.timers.arm(variant.Timer{ID: n.number, Deadline: n.deadline}, n.lease)
	}
	return nil
}

// indexLeases can tell each lease's timer, because fresh timers are numbered in
// the order of arming.
func (l *loader) indexLeases() error {
	for i, n := range l.leases {
		l.m.leases.add(n.number, noTimer+1+timerID(l.m.sessions.length+i))
	}
	return nil
}

func (l *loader) countLeases() error {
	l.m.leased.reserve(len(l.leases))
	for _, n := range l.leases {
		l.m.leased.add(n.inode, n.weight())
	}
	return nil
}

// sessionParts is how many goroutines share the slowest step, assignLeases.
const sessionParts = 5

func (l *loader) assignLeases(part uint64) error {
	for _, n := range l.leases {
		if n.session%sessionParts != part {
			continue
		}
		s := l.m.sessions.get(n.session)
		if s == nil {
			return corrupt("lease %d has no session", n.number)
		}
		if s.leases == nil {
			s.leases = make([]uint64, 0, len(l.leases)/l.m.sessions.length*3/2+1)
		}
		s.leases = append(s.leases, n.number)
	}
	return nil
}
