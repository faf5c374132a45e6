package sqlite

import (
	"time"

	"ledgerline/meta"
)

// The schedule tries to visit every session once in purgeCycle, within the
// bounds of spec §8.
const (
	purgeCycle        = 15 * time.Second
	slowestPurge      = 750 * time.Millisecond
	quickestPurge     = 110 * time.Millisecond
	overfullFeedPurge = 20 * time.Millisecond
)

func (m *machine) WantsPurge(now time.Duration) bool {
	if now-m.purgedAt >= m.purgeInterval() {
		m.purgeWanted = true
	}
	return m.purgeWanted
}

func (m *machine) purgeInterval() time.Duration {
	if m.globals.nextEvent-m.globals.firstEvent > meta.FeedEvents {
		return overfullFeedPurge
	}
	purges := 1 + max(m.sessions.byNumber.count/meta.PurgeSessions, m.sessions.retries/meta.PurgeRecords)
	return min(max(purgeCycle/time.Duration(purges), quickestPurge), slowestPurge)
}

func (w *writer) purge() {
	w.purgedAt, w.purgeWanted = w.round.Now, false
	w.purgeSessions()
	w.purgeFeed()
}

func (w *writer) purgeSessions() {
	visited, deleted := 0, 0
	for _, s := range w.sessions.after(w.globals.purgeCursor) {
		if s.ended {
			continue
		}
		visited++
		deleted += w.purgeRetries(s)
		if visited == meta.PurgeSessions || deleted >= meta.PurgeRecords {
			w.globals.purgeCursor = s.number
			return
		}
	}
	w.globals.purgeCursor = 0
}

func (w *writer) purgeFeed() {
	g := &w.globals
	for range meta.PurgeRecords {
		if held := g.nextEvent - g.firstEvent; held == 0 || held <= meta.FeedEvents && !w.hasAged(g.firstEvent) {
			return
		}
		w.delete(tableChange, g.firstEvent, "")
		g.firstEvent++
	}
}

func (w *writer) hasAged(sequence uint64) bool {
	afterKind := w.event(sequence)[1:]
	return afterKind.int()+meta.FeedKeepNanos <= w.round.WallTime
}
