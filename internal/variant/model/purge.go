package model

import (
	"time"

	"ledgerline/meta"
)

// The purge (§8).

const (
	purgeEvery        = 500 * time.Millisecond
	purgeBacklogEvery = 20 * time.Millisecond
)

func (m *machine) WantsPurge(now time.Duration) bool {
	if m.feedOverfull() {
		return now-m.purgedAt >= purgeBacklogEvery
	}
	return now-m.purgedAt >= purgeEvery
}

func (m *machine) purgeRetries() {
	var sessions []uint64
	for sessionKey := range m.scan(string(sessionTable), string(encoder{}.be64(m.globals.purgeCursor+1))) {
		if sessions = append(sessions, numberOf(sessionKey)); len(sessions) == meta.PurgeSessions {
			break
		}
	}
	deleted := 0
	for i, number := range sessions {
		deleted += m.purgeSession(number)
		if i+1 == meta.PurgeSessions || deleted >= meta.PurgeRecords {
			m.globals.purgeCursor = number
			return
		}
	}
	m.globals.purgeCursor = 0
}

func (m *machine) purgeSession(number uint64) (deleted int) {
	s, _ := m.session(number)
	for _, slot := range m.keys(key(retryTable, number)) {
		value, _ := m.get(slot)
		if old := decodeRetry(value); old.leaseTime+meta.RetryKeepMillis <= m.round.LeaseTime {
			m.delete(slot)
			s.floor = max(s.floor, old.id)
			deleted++
		}
	}
	if deleted > 0 {
		m.put(key(sessionTable, number), s.encode())
	}
	return deleted
}

func (m *machine) purgeEvents() {
	g := &m.globals
	for range min(meta.PurgeRecords, g.nextEvent-g.firstEvent) {
		if !m.feedOverfull() && m.event(g.firstEvent).time+meta.FeedKeepNanos > m.round.WallTime {
			return
		}
		m.delete(key(changeTable, g.firstEvent))
		g.firstEvent++
	}
}

func (m *machine) feedOverfull() bool {
	return m.globals.nextEvent-m.globals.firstEvent > meta.FeedEvents
}
