package pebble

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"ledgerline/meta"
)

// holderBuilders is how many goroutines share the sessions' lists of leases.
const holderBuilders = 3

type numberedLease struct {
	id uint64
	lease
}

// restore builds the machine's tables from the store's. A promotion waits for
// it, so the parts that share no memory are built side by side.
func (m *machine) restore(runs liveRuns) error {
	var leases []numberedLease
	leaseCount := runs.of(tableLease).count()
	err := inParallel(
		func() { m.restoreGlobals(runs.of(tableGlobals)) },
		func() { m.restoreSessions(runs.of(tableSession)) },
		func() { leases = m.armLeases(runs.of(tableLease), leaseCount) },
		func() { m.leases.reserve(leaseCount) },
		func() { m.leasesOn.reserve(leaseCount) },
	)
	if err != nil {
		return err
	}
	tasks := []func(){
		m.armSessions,
		func() { m.restoreLeases(leases) },
		func() { m.restoreLeasesOn(leases) },
		func() { m.restoreHandles(runs.of(tableHandle)) },
		func() { m.restoreRetries(runs.of(tableRetry)) },
	}
	for part := range uint64(holderBuilders) {
		tasks = append(tasks, func() { m.restoreHolders(leases, part) })
	}
	return inParallel(tasks...)
}

func inParallel(tasks ...func()) error {
	errs := make([]error, len(tasks))
	var running sync.WaitGroup
	for i, task := range tasks {
		running.Go(func() {
			defer catch(&errs[i])
			task()
		})
	}
	running.Wait()
	return errors.Join(errs...)
}

// decoders returns a decoder for a key past its table, and one for its value.
func decoders(key, value []byte) (k, v decoder) {
	return decoder{borrow(key[1:])}, decoder{borrow(value)}
}

func (m *machine) restoreGlobals(r run) {
	for key, value := range r.all() {
		_, v := decoders(key, value)
		m.globals = globals{v.uint(), v.uint(), v.uint(), v.uint(), v.uint()}
	}
	m.tree.startCounter, m.tree.forgottenCounter = m.counter, m.counter
	m.tree.storedCounter.Store(m.counter)
}

func (m *machine) restoreSessions(r run) {
	m.sessions.reserve(r.count())
	for key, value := range r.all() {
		k, v := decoders(key, value)
		s := newSession(k.be64(), v.bytes(), v.uint32(), v.uint())
		s.floor = v.uint()
		m.addSession(s)
	}
}

func (m *machine) restoredSession(id uint64) *session {
	s := m.sessions.get(id)
	if s == nil {
		throw(fmt.Errorf("session %d is referred to, but missing", id))
	}
	return s
}

func (m *machine) armSessions() {
	for _, id := range m.sessionOrder {
		s := m.sessions.get(id)
		s.timer = m.timers.arm(id, s.deadline)
	}
}

func (m *machine) armLeases(r run, count int) []numberedLease {
	leases := make([]numberedLease, 0, count)
	for key, value := range r.all() {
		k, v := decoders(key, value)
		id, l := k.be64(), lease{inode: v.uint(), session: v.uint(), mode: meta.LeaseMode(v.byte()), deadline: v.uint()}
		l.timer = m.timers.arm(id, l.deadline)
		l.isLock = v.rest != ""
		if l.isLock {
			k := lock{id: id, session: l.session}
			k.kind = kindOf(meta.LockSpace(v.byte()), l.mode)
			k.start = v.uint()
			k.length = v.uint()
			m.addLock(l.inode, k)
		}
		leases = append(leases, numberedLease{id, l})
	}
	return leases
}

func (m *machine) restoreLeases(leases []numberedLease) {
	for batch := range slices.Chunk(leases, warmBatch) {
		for i := range batch {
			m.leases.touch(batch[i].id)
		}
		for _, l := range batch {
			*m.leases.at(l.id) = l.lease
		}
	}
}

func (m *machine) restoreLeasesOn(leases []numberedLease) {
	for _, l := range leases {
		if !l.isLock {
			m.countLease(l.lease)
		}
	}
}

func (m *machine) restoreHolders(leases []numberedLease, part uint64) {
	for _, l := range leases {
		if l.session%holderBuilders != part {
			continue
		}
		s := m.restoredSession(l.session)
		s.leases = append(s.leases, l.id)
	}
}

func (m *machine) restoreHandles(r run) {
	m.handlesOn.reserve(r.count())
	for key, value := range r.all() {
		k, v := decoders(key, value)
		s, h := m.restoredSession(k.be64()), handle{k.be64(), v.uint(), meta.Access(v.byte())}
		s.handles = append(s.handles, h)
		m.handlesOn.at(h.inode).handles++
		m.handleCount++
	}
}

func (m *machine) restoreRetries(r run) {
	for key, value := range r.all() {
		k, v := decoders(key, value)
		s := m.restoredSession(k.be64())
		kept := s.addRetry(len(s.retries), k.be16())
		kept.id, kept.leaseTime = v.uint(), v.uint()
		kept.reply = append(kept.reply, v.rest...)
		m.retryCount++
	}
}
