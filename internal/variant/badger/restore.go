package badger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"unique"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// restore reads the tables that the machine holds whole. A promotion waits for
// it, so each structure is filled by a goroutine of its own.
func (m *machine) restore() error {
	var leases [][]numberedLease
	var first errgroup.Group
	first.Go(m.restoreSessions)
	first.Go(func() (err error) {
		leases, err = m.readLeases()
		return err
	})
	first.Go(func() error {
		return m.scanTable(globalsTable, func(_ []byte, d decoder) error {
			m.globals = decodeGlobals(d)
			return nil
		})
	})
	if err := first.Wait(); err != nil {
		return err
	}
	var second errgroup.Group
	second.Go(m.restoreRetries)
	second.Go(m.restoreHandles)
	m.restoreLeases(&second, leases)
	return second.Wait()
}

func (m *machine) scanTable(table byte, visit func(key []byte, d decoder) error) error {
	var visitErr error
	err := m.store.scan(new(merger), []byte{table}, []byte{table + 1}, func(key, value []byte) bool {
		visitErr = visit(key, value)
		return visitErr == nil
	})
	if err != nil {
		return err
	}
	return visitErr
}

// holder returns a session that a stored record names.
func (t *sessions) holder(number uint64) (*session, error) {
	if s := t.byNumber.get(number); s != nil {
		return s, nil
	}
	return nil, fmt.Errorf("%w: session %d is missing", variant.ErrCorrupt, number)
}

func (m *machine) restoreSessions() error {
	return m.scanTable(sessionTable, func(key []byte, d decoder) error {
		s := &session{number: keyNumber(key)}
		s.name, s.ttl, s.deadline, s.floor = unique.Make(string(d.bytes())), uint32(d.uint()), d.uint(), d.uint()
		m.sessions.add(s)
		m.timers.calendar.add(s.number, s.deadline)
		return nil
	})
}

func (m *machine) restoreRetries() error {
	return m.scanTable(retryTable, func(key []byte, d decoder) error {
		s, err := m.sessions.holder(keyNumber(key))
		if err == nil {
			id, leaseTime := d.uint(), d.uint()
			s.retries = append(s.retries, retry{id, leaseTime, bytes.Clone(d)})
			m.sessions.retries++
		}
		return err
	})
}

func (m *machine) restoreHandles() error {
	return m.scanTable(handleTable, func(key []byte, d decoder) error {
		s, err := m.sessions.holder(keyNumber(key))
		if err == nil {
			m.sessions.addHandle(s, binary.BigEndian.Uint64(key[numberKeyBytes:]), handle{d.uint(), meta.Access(d.byte())}, false)
		}
		return err
	})
}

type numberedLease struct {
	number uint64
	lease
}

// leaseBlock is how many leases are read into one slice. Growing a single one
// would touch five times the memory.
const leaseBlock = 4096

// readLeases also restores the shelves of locks.
func (m *machine) readLeases() (blocks [][]numberedLease, err error) {
	err = m.scanTable(leaseTable, func(key []byte, d decoder) error {
		if len(blocks) == 0 || len(blocks[len(blocks)-1]) == leaseBlock {
			blocks = append(blocks, make([]numberedLease, 0, leaseBlock))
		}
		l, last := numberedLease{number: keyNumber(key)}, &blocks[len(blocks)-1]
		l.inode, l.session, l.mode, l.deadline = d.uint(), d.uint(), meta.LeaseMode(d.byte()), d.uint()
		if len(d) > 0 {
			l.space = meta.LockSpace(d.byte())
			start := d.uint()
			length := d.uint()
			m.sessions.locks.of(l.space, l.mode).add(l.inode, claim{l.number, l.session, newByteRange(start, length)})
		}
		*last = append(*last, l)
		return nil
	})
	return blocks, err
}

func (m *machine) restoreLeases(group *errgroup.Group, blocks [][]numberedLease) {
	t, count := m.sessions, len(blocks)*leaseBlock
	group.Go(func() error { return t.listLeases(blocks) })
	group.Go(func() error {
		t.leases.reserve(count)
		eachLease(blocks, func(l *numberedLease) uint64 { return t.leases.touch(l.number) },
			func(l *numberedLease) { *t.leases.add(l.number) = l.lease })
		return nil
	})
	group.Go(func() error {
		t.leased.reserve(count)
		eachLease(blocks, func(l *numberedLease) uint64 { return t.leased.touch(l.inode) },
			func(l *numberedLease) {
				if l.space == 0 {
					t.countLease(l.lease)
				}
			})
		return nil
	})
	for _, block := range blocks {
		for i := range block {
			m.timers.calendar.add(block[i].number, block[i].deadline)
		}
	}
}

// eachLease touches the leases of a batch before it visits them. See warmBatch.
// Inlined, it would lose the touches.
//
//go:noinline
func eachLease(blocks [][]numberedLease, touch func(*numberedLease) uint64, visit func(*numberedLease)) {
	for _, block := range blocks {
		for batch := range slices.Chunk(block, warmBatch) {
			for i := range batch {
				touch(&batch[i])
			}
			for i := range batch {
				visit(&batch[i])
			}
		}
	}
}

// listLeases gives each session its leases. It finds a block's sessions first,
// so that the misses overlap.
func (t *sessions) listLeases(blocks [][]numberedLease) (err error) {
	const usualLeases = 16
	holders := make([]*session, leaseBlock)
	for _, block := range blocks {
		for i := range block {
			if holders[i], err = t.holder(block[i].session); err != nil {
				return err
			}
		}
		for i, s := range holders[:len(block)] {
			if s.leases == nil {
				s.leases = make([]uint64, 0, usualLeases)
			}
			s.leases = append(s.leases, block[i].number)
		}
	}
	return nil
}
