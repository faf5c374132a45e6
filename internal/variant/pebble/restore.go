package pebble

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync"

	"ledgerline/meta"
)

// leaseRecordBytes is about the least that a lease takes in a run. Dividing by it
// sizes the maps without a pass to count.
const leaseRecordBytes = 21

// restore builds the machine's tables from the store's. A promotion waits for
// it, so the parts that share no memory are built side by side.
func (m *machine) restore(runs liveRuns) error {
	leases := runs.of(tableLease)
	if err := inParallel(func() { m.restoreGlobals(runs.of(tableGlobals)) },
		func() { m.restoreSessions(runs.of(tableSession)) }); err != nil {
		return err
	}
	return inParallel(
		func() { m.restoreLeases(leases) },
		func() { m.restoreLeasesOn(leases) },
		func() { m.restoreLeaseHolders(leases) },
		func() { m.restoreHandles(runs.of(tableHandle)) },
		func() { m.restoreRetries(runs.of(tableRetry)) },
	)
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
	m.tree.startCounter = m.counter
}

func (m *machine) restoreSessions(r run) {
	m.sessions = map[uint64]*session{}
	for key, value := range r.all() {
		k, v := decoders(key, value)
		m.addSession(&session{
			id: k.be64(), name: strings.Clone(v.bytes()), ttlMillis: v.uint32(), deadline: v.uint(), floor: v.uint(),
		})
	}
}

func (m *machine) restoredSession(id uint64) *session {
	s := m.sessions[id]
	if s == nil {
		throw(fmt.Errorf("session %d is referred to, but missing", id))
	}
	return s
}

func decodeLease(key, value []byte) (uint64, lease) {
	k, v := decoders(key, value)
	return k.be64(), lease{inode: v.uint(), session: v.uint(), mode: meta.LeaseMode(v.byte()), deadline: v.uint()}
}

func (m *machine) restoreLeases(r run) {
	m.leases = make(map[uint64]lease, r.sizeBytes()/leaseRecordBytes)
	for key, value := range r.all() {
		id, l := decodeLease(key, value)
		l.timer = m.timers.arm(id, l.deadline)
		m.leases[id] = l
	}
}

func (m *machine) restoreLeasesOn(r run) {
	m.leasesOn = make(map[uint64]int32, r.sizeBytes()/leaseRecordBytes)
	for key, value := range r.all() {
		_, l := decodeLease(key, value)
		m.countLease(l)
	}
}

func (m *machine) restoreLeaseHolders(r run) {
	for key, value := range r.all() {
		id, l := decodeLease(key, value)
		s := m.restoredSession(l.session)
		if s.leases == nil {
			s.leases = make([]uint64, 0, 8)
		}
		s.leases = append(s.leases, id)
	}
}

func (m *machine) restoreHandles(r run) {
	m.handlesOn = map[uint64]int32{}
	for key, value := range r.all() {
		k, v := decoders(key, value)
		s, h := m.restoredSession(k.be64()), handle{k.be64(), v.uint(), meta.Access(v.byte())}
		s.handles = append(s.handles, h)
		m.handlesOn[h.inode]++
		m.handleCount++
	}
}

func (m *machine) restoreRetries(r run) {
	for key, value := range r.all() {
		k, v := decoders(key, value)
		s := m.restoredSession(k.be64())
		kept := retry{slot: k.be16(), id: v.uint(), leaseTime: v.uint()}
		kept.reply = bytes.Clone(value[len(value)-len(v.rest):])
		s.retries = append(s.retries, kept)
		m.retryCount++
	}
}
