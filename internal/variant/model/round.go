package model

import (
	"math/rand/v2"
	"time"

	"github.com/tidwall/btree"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// machine applies rounds (§3) to a whole state of its own.
type machine struct {
	state
	round    variant.Round // the latest, without its slices
	purgedAt time.Duration
	entropy  *rand.ChaCha8
}

func newMachine(records *btree.Map[string, string], leaseTime uint64, now time.Duration) *machine {
	m := &machine{
		state:    state{records: records, timers: newTimers()},
		round:    variant.Round{LeaseTime: leaseTime, Now: now},
		purgedAt: now,
		entropy:  rand.NewChaCha8([32]byte(encoder{}.be64(leaseTime).be64(uint64(now)).be64(0).be64(0))),
	}
	if value, ok := m.get(globalsKey); ok {
		m.globals = decodeGlobals(value)
	}
	for _, table := range []byte{handleTable, leaseTable, retryTable, sessionTable} {
		for key, value := range m.scan(string(table), "") {
			m.index(key, value, +1)
		}
	}
	return m
}

func (m *machine) Apply(round *variant.Round, out *variant.Results) error {
	m.round = variant.Round{Rules: round.Rules, WallTime: round.WallTime, LeaseTime: round.LeaseTime, Seed: round.Seed, Now: round.Now}
	m.changes = out.Changes
	before := m.globals
	if before == (globals{}) {
		m.genesis()
	}
	for i, decision := range round.Decisions {
		if !m.decide(decision) {
			out.Void = append(out.Void, i)
		}
	}
	if round.Purge {
		m.purgeRetries()
		m.purgeEvents()
		m.purgedAt = round.Now
	}
	for position := range round.Writes {
		r := request{machine: m, Call: &round.Writes[position], position: uint32(position)}
		out.Replies = append(out.Replies, r.write()...)
		out.Ends = append(out.Ends, len(out.Replies))
	}
	if m.globals != before {
		m.put(globalsKey, m.globals.encode())
	}
	out.Changes, m.changes = m.changes, nil
	return nil
}

func (m *machine) genesis() {
	now := m.round.WallTime
	m.putInode(&inode{
		Inode: meta.Root, Type: meta.TypeDirectory, Mode: 0o1777, Nlink: 2, Parent: meta.Root, Version: 1,
		Atime: now, Mtime: now, Ctime: now,
	})
	m.globals = globals{counter: 1, firstEvent: 1, nextEvent: 1}
}

func (m *machine) Read(call *meta.Call, dst []byte) ([]byte, error) {
	r := request{machine: m, Call: call}
	return append(dst, r.run()...), nil
}

func (m *machine) Entropy(p []byte) { _, _ = m.entropy.Read(p) } // ChaCha8 never fails

func (m *machine) Prefetch([]meta.Call) {}

func (m *machine) Stored(uint64) {}

func (m *machine) Stop() {}
