package model

import (
	"crypto/sha256"
	"slices"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

// Machine implements variant.Machine. It makes no plans.
//
// Apply is Begin, a Write for each write, and End. A test may call those itself, and Ask
// between them, to choose each write by what those before it in the round did.
type Machine struct {
	*state
	timers              timers
	appliedAt, purgedAt time.Duration
	wantsPurge          bool
	trashIsBehind       bool
	draws               uint64 // of entropy

	// These are of the round that has begun.
	seed    [32]byte
	written uint32
	out     *variant.Results
}

func (m *Machine) Prepare(*variant.Round) (variant.Plan, error)   { return nil, nil }
func (m *Machine) PrepareReads([]meta.Call) (variant.Plan, error) { return nil, nil }
func (m *Machine) Stored(uint64)                                  {}
func (m *Machine) Stop()                                          {}

func (m *Machine) Apply(round *variant.Round, _ variant.Plan, now time.Duration, out *variant.Results) (variant.View, error) {
	m.Begin(round, now, out)
	for i := range round.Writes {
		m.Write(&round.Writes[i])
	}
	m.End()
	return view{m.snapshot()}, nil
}

// Begin does all that comes before a round's writes (§3).
func (m *Machine) Begin(round *variant.Round, now time.Duration, out *variant.Results) {
	m.rules = round.Rules
	m.now = round.WallTime
	m.leaseTime = round.LeaseTime
	m.appliedAt = now
	m.seed = round.Seed
	m.written = 0
	m.out = out
	if !m.has(globalsKey) {
		m.genesis(2)
	}
	m.noteSwitch()
	m.auditAtStart, _ = m.auditLog()
	for i, decision := range round.Decisions {
		if m.timers.live[decision] {
			m.decide(decision)
		} else {
			out.Void = append(out.Void, i)
		}
	}
	if round.Purge {
		m.purge()
		m.trashIsBehind = m.dropLapsed()
		m.purgedAt = now
		m.wantsPurge = false
	}
}

func (s *state) genesis(base uint64) {
	root := &inode{node: node{kind: meta.TypeDirectory, number: meta.Root, mode: 0o1777, mtime: s.now, atime: s.now}}
	s.stamp(root, 1)
	s.put(key(accountTable, meta.Root), account{}.encode())
	s.put(globalsKey, globals{base: base, longestTermSeconds: meta.LongestTermSeconds}.encode())
}

func (s *state) noteSwitch() {
	if s.switched() == 0 {
		s.putGauge(meta.GaugeSwitched, 0, max(s.now, 1))
		s.putGauge(meta.GaugeSwitchedAt, 0, int64(s.leaseTime))
	}
}

func (s *state) switched() int64 { return s.gauge(meta.GaugeSwitched, 0) }

// Write carries out the round's next write, and returns its reply.
func (m *Machine) Write(call *meta.Call) []byte {
	r := &request{state: m.state, Call: *call, seed: m.seed, position: m.written}
	r.number = m.globals().base + uint64(m.written)
	m.written++
	reply := r.write()
	m.out.Replies = append(m.out.Replies, reply...)
	m.out.Ends = append(m.out.Ends, len(m.out.Replies))
	return reply
}

// End completes the round's results.
func (m *Machine) End() {
	m.putPages()
	g := m.globals()
	g.base += uint64(m.written)
	m.put(globalsKey, g.encode())
	m.out.Changes = append(m.out.Changes, m.changes()...)
	m.followTimers()
	m.log = nil
	m.out = nil
}

// Ask answers a read from the state as it is now.
func (s *state) Ask(call *meta.Call) []byte { return (&request{state: s, Call: *call}).read() }

// Export returns all the records.
func (s *state) Export() (records record.Batch) {
	for k, value := range s.scan("") {
		records.Put([]byte(k), []byte(value))
	}
	return records
}

// Genesis returns the records of a new cell whose numbers begin at base.
func Genesis(base uint64) record.Batch {
	s := New().NewMachine(0, 0)
	s.genesis(base)
	return s.Export()
}

// Leap returns all the records as an import or a recovery leaves them, which raises the base by so much (§16).
func (m *Machine) Leap(rise uint64) record.Batch {
	s := m.snapshot()
	g := s.globals()
	g.base += rise
	g.leap = g.base
	s.put(globalsKey, g.encode())
	return s.Export()
}

// Unanchored returns all the records as version 4 would have left them, whose locks protect no path (§16).
func (m *Machine) Unanchored() record.Batch {
	r := &request{state: m.snapshot()}
	r.changeEachNode(func(n *node) {
		for n.firstPinned != 0 {
			r.unpinFirst(n)
		}
		n.anchor = anchor{}
	})
	return r.Export()
}

// Unswitched returns all the records as if version 7 had made them: the switch is yet to be noted, and no directory is known to have been opened.
func (m *Machine) Unswitched() record.Batch {
	r := &request{state: m.snapshot()}
	r.changeEachNode(func(n *node) { n.opened = 0 })
	r.putGauge(meta.GaugeSwitched, 0, 0)
	r.putGauge(meta.GaugeSwitchedAt, 0, 0)
	return r.Export()
}

func (r *request) changeEachNode(change func(*node)) {
	for _, table := range []byte{directoryTable, entryTable, sharedTable} {
		for _, k := range r.keys(key(table), all) {
			_, isStub := decodeStub(r.need(k))
			if isStub {
				continue
			}
			n := decodeNode(r.need(k))
			change(&n)
			r.put(k, n.encode())
		}
	}
}

// Records returns how many records the state has.
func (m *Machine) Records() int { return m.records.Len() }

// Way returns the places that lead from the root to an inode, of which the last is its own.
// Among a file's first few places, choice picks one. Orphans and the root have none.
func (m *Machine) Way(number uint64, choice int) (way []meta.Place, exists bool) {
	i := m.inode(number)
	if i == nil {
		return nil, false
	}
	if i.links > 1 {
		backlinks := m.keys(key(backlinkTable, number), 8)
		i = m.byBacklink(backlinks[choice%len(backlinks)])
	}
	for ; i.directory != nil; i = i.directory {
		way = append(way, meta.Place{Directory: i.directory.number, Name: i.name})
	}
	slices.Reverse(way)
	return way, true
}

type view struct{ *state }

func (v view) Read(call *meta.Call, _ variant.Plan, _ int, dst []byte) ([]byte, error) {
	return append(dst, v.Ask(call)...), nil
}

func (v view) Release() {}

// WantsPurge keeps to the middle of each row of the schedule in §13.
func (m *Machine) WantsPurge(now time.Duration) bool {
	pause := 500 * time.Millisecond
	switch {
	case m.firstMember(key(endedIndex)) != 0 || m.hasAny(endedFeedTable) || m.hasAny(jobTable) || m.trashIsBehind:
		pause = 10 * time.Millisecond
	case m.indexed(retryUnits.totalKey()) > 50_000:
		pause = 40 * time.Millisecond
	}
	m.wantsPurge = m.wantsPurge || now-m.purgedAt >= pause
	return m.wantsPurge
}

// Entropy is the same on every run.
func (m *Machine) Entropy(p []byte) {
	for len(p) > 0 {
		m.draws++
		block := sha256.Sum256(encoder{}.be64(m.draws))
		p = p[copy(p, block[:]):]
	}
}
