package isam

import (
	"crypto/rand"
	"slices"
	"time"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/isam/rules"
)

// purgeAfter is how long after a purge the machine asks for the next (spec/SPEC.md §13).
var purgeAfter = [...]time.Duration{
	rules.NoBacklog:   400 * time.Millisecond,
	rules.ManyRetries: 30 * time.Millisecond,
	rules.WorkWaiting: 8 * time.Millisecond,
}

// machine is the rules, with the two things that go by its own clock: timers, and the purge's schedule.
type machine struct {
	*rules.Engine
	store  *tableStore
	timers timers

	purgedAt   time.Duration
	wantsPurge bool
}

func (m *machine) Apply(round *variant.Round, plan variant.Plan, now time.Duration, out *variant.Results) (variant.View, error) {
	unfired := m.timers.unfired(round.Decisions)
	view, err := m.Execute(round, plan, out)
	if err != nil {
		return nil, err
	}
	for _, i := range unfired {
		_, void := slices.BinarySearch(out.Void, i)
		if !void {
			m.timers.owed.Insert(pairOf(round.Decisions[i]))
		}
	}
	m.timers.leaseTime = round.LeaseTime
	m.timers.appliedAt = now
	if round.Purge {
		m.purgedAt = now
		m.wantsPurge = false
	}
	return view, nil
}

func (m *machine) Fired(now time.Duration, limit int, dst []variant.Timer) []variant.Timer {
	return m.timers.fire(now, limit, dst)
}

func (m *machine) WantsPurge(now time.Duration) bool {
	m.wantsPurge = m.wantsPurge || now-m.purgedAt >= purgeAfter[m.Backlog()]
	return m.wantsPurge
}

// Entropy comes straight from the kernel.
func (m *machine) Entropy(p []byte) { rand.Read(p) }

func (m *machine) Stop() { m.store.takeBack() }
