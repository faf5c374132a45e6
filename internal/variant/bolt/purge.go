package bolt

import (
	"slices"
	"time"

	"ledgerline/meta"
)

// The schedule of purges. It quickens with the number of sessions, so that one
// lap of them all takes about purgeLap.
const (
	purgeLap         = 10 * time.Second
	slowestPurge     = 600 * time.Millisecond
	fastestPurge     = 120 * time.Millisecond
	overflowingPurge = 20 * time.Millisecond
)

func (m *machine) WantsPurge(now time.Duration) bool {
	interval := overflowingPurge
	if !m.feedOverflows() {
		steps := m.sessions.length/meta.PurgeSessions + 1
		interval = min(max(purgeLap/time.Duration(steps), fastestPurge), slowestPurge)
	}
	return now-m.lastPurge >= interval
}

func (m *machine) feedOverflows() bool {
	return m.globals.nextEvent-m.globals.firstEvent > meta.FeedEvents
}

func (m *machine) purge() {
	m.lastPurge = m.round.Now
	m.purgeSessions()
	m.purgeEvents()
}

func (m *machine) purgeSessions() {
	from, visited, deleted := m.globals.purgeCursor+1, 0, 0
	m.globals.purgeCursor = 0
	for s := range m.sessions.from(from) {
		visited++
		deleted += m.purgeRetries(s)
		if visited >= meta.PurgeSessions || deleted >= meta.PurgeRecords {
			m.globals.purgeCursor = s.number
			break
		}
	}
}

// purgeRetries deletes a session's old retry records, and returns their number.
func (m *machine) purgeRetries(s *session) int {
	before := len(s.retries)
	s.retries = slices.DeleteFunc(s.retries, func(r retry) bool {
		if r.leaseTime+meta.RetryKeepMillis > m.round.LeaseTime {
			return false
		}
		s.floor = max(s.floor, r.id)
		m.deleteRetry(s, &r)
		return true
	})
	if len(s.retries) < before {
		m.putSession(s)
	}
	return before - len(s.retries)
}

func (m *machine) purgeEvents() {
	g := &m.globals
	for n := 0; n < meta.PurgeRecords && g.firstEvent < g.nextEvent; n++ {
		if !m.feedOverflows() {
			m.begin(nil, nil)
			if e, ok := m.event(g.firstEvent); !ok || e.time+meta.FeedKeepNanos > m.round.WallTime {
				return
			}
		}
		m.delete(tableChange, g.firstEvent, "")
		g.firstEvent++
	}
}
