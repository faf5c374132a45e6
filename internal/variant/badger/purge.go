package badger

import (
	"slices"
	"time"

	"ledgerline/meta"
)

// The pauses between purges. The pause shrinks from the longest to the shortest
// as the retry table fills.
const (
	longestPurgePause  = 700 * time.Millisecond
	shortestPurgePause = 110 * time.Millisecond
	fullFeedPurgePause = 25 * time.Millisecond
)

type purgeSchedule struct {
	last   time.Duration
	wanted bool
}

func (m *machine) WantsPurge(now time.Duration) bool {
	pause := longestPurgePause - (longestPurgePause-shortestPurgePause)*time.Duration(m.sessions.retries)/meta.MaxRetries
	if m.globals.isFeedOverfull() {
		pause = fullFeedPurgePause
	}
	m.purges.wanted = m.purges.wanted || now-m.purges.last >= pause
	return m.purges.wanted
}

func (g *globals) isFeedOverfull() bool { return g.nextEvent-g.firstEvent > meta.FeedEvents }

func (m *machine) purge() {
	m.purges = purgeSchedule{last: m.round.Now}
	m.globals.purgeCursor = m.purgeSessions()
	for range meta.PurgeRecords {
		if !m.isFirstEventDue() {
			break
		}
		m.delete(m.keyOf(eventTable, m.globals.firstEvent, ""))
		m.globals.firstEvent++
	}
}

func (m *machine) purgeSessions() (cursor uint64) {
	visited, deleted := 0, 0
	for node := m.sessions.ordered.seek(skipKey{number: m.globals.purgeCursor + 1}); node != nil; node = node.next() {
		visited, deleted = visited+1, deleted+m.purgeRetries(node.value)
		if visited == meta.PurgeSessions || deleted >= meta.PurgeRecords {
			return node.number
		}
	}
	return 0
}

func (m *machine) purgeRetries(s *session) (deleted int) {
	s.retries = slices.DeleteFunc(s.retries, func(r retry) bool {
		if r.leaseTime+meta.RetryKeepMillis > m.round.LeaseTime {
			return false
		}
		s.floor, deleted = max(s.floor, r.id), deleted+1
		m.out.Changes.Delete(m.retryKey(s, &r))
		return true
	})
	if deleted > 0 {
		m.sessions.retries -= deleted
		m.putSession(s)
	}
	return deleted
}

func (m *machine) isFirstEventDue() bool {
	if g := &m.globals; g.firstEvent >= g.nextEvent || g.isFeedOverfull() {
		return g.firstEvent < g.nextEvent
	}
	event, found := m.require(eventTable, m.globals.firstEvent)
	return found && eventTime(event)+meta.FeedKeepNanos <= m.round.WallTime
}
