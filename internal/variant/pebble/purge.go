package pebble

import (
	"slices"
	"time"

	"ledgerline/meta"
)

// WantsPurge asks more often the nearer the state is to its limits (§8).
func (m *machine) WantsPurge(now time.Duration) bool {
	period := 350 * time.Millisecond
	switch {
	case m.nextEvent-m.firstEvent > meta.FeedEvents:
		period = 20 * time.Millisecond
	case m.retryCount > meta.MaxRetries/2:
		period = 110 * time.Millisecond
	}
	return now-m.lastPurge >= period
}

func (m *machine) purge() {
	m.lastPurge = m.round.Now
	m.purgeCursor = m.purgeRetries()
	m.purgeEvents()
}

// purgeRetries visits the next sessions, and returns the new cursor.
func (m *machine) purgeRetries() uint64 {
	next, _ := slices.BinarySearch(m.sessionOrder, m.purgeCursor+1)
	visited, deleted := 0, 0
	for _, id := range m.sessionOrder[next:] {
		s := m.sessions.get(id)
		if s == nil {
			continue
		}
		visited++
		deleted += m.purgeSession(s)
		if visited == meta.PurgeSessions || deleted >= meta.PurgeRecords {
			return id
		}
	}
	return 0
}

func (m *machine) purgeSession(s *session) (deleted int) {
	s.retries = slices.DeleteFunc(s.retries, func(r retry) bool {
		if r.leaseTime+meta.RetryKeepMillis > m.round.LeaseTime {
			return false
		}
		m.deleteRetry(s, r.slot)
		s.floor = max(s.floor, r.id)
		deleted++
		return true
	})
	if deleted > 0 {
		m.putSession(s)
	}
	return deleted
}

func (m *machine) purgeEvents() {
	for n := 0; n < meta.PurgeRecords && m.firstEvent < m.nextEvent; n++ {
		if m.nextEvent-m.firstEvent <= meta.FeedEvents &&
			m.event(m.firstEvent).wallTime+meta.FeedKeepNanos > m.round.WallTime {
			return
		}
		m.delete(key{table: tableChange, number: m.firstEvent})
		m.firstEvent++
	}
}
