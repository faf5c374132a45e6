package rules

import (
	"strings"

	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/meta"
)

// costlyHandle is what the purge spends on closing a handle that may change an inode.
const costlyHandle = 8

// purge does the five tasks of §13.
func (w *writer) purge() {
	w.purgeSessions()
	w.purgeRetries()
	w.purgeFeed()
	w.purgeJobs()
	w.purgeTrash()
}

func (w *writer) draw() uint64 {
	w.globals.base++
	return w.globals.base - 1
}

// nextAfter returns the first record of a table whose number is above a cursor, or else the first of all.
func (s *scribe) nextAfter(first func(start, end string) shelf.Entry, table byte, cursor uint64) (shelf.Entry, bool) {
	next := first(s.key(table, cursor+1), endOf(table))
	if next.Key == "" {
		next = first(startOf(table), endOf(table))
	}
	return next, next.Key != ""
}

func (w *writer) purgeSessions() {
	for left := meta.PurgeWork; left > 0; {
		next, ok := w.nextAfter(w.indexes.listed.First, endedSessions, w.globals.sessionCursor)
		if !ok {
			return
		}
		w.globals.sessionCursor = numberIn(next.Key, 0)
		left = w.purgeSession(w.globals.sessionCursor, left)
	}
}

// purgeSession is given the work that is left to spend, and returns what is left then.
func (w *writer) purgeSession(id uint64, left int) int {
	key := w.key(sessions, id)
	record := w.value(key)
	name := readSession(record).name
	for lease := w.indexes.leases.First(id); lease != 0 && left > 0; lease = w.indexes.leases.First(id) {
		w.deleteLease(lease, w.value(w.key(leases, lease)), name)
		left--
	}
	if left > 0 {
		left = w.purgeHandles(id, name, left)
	}
	if left > 0 {
		start, end := w.under(retries, id)
		for _, kept := range w.collect(nil, start, end, left) {
			w.deleteRetry(kept, name)
			left--
		}
	}
	if left <= 0 {
		return 0
	}
	w.set(key, record, "")
	w.census.removeSession(id, name)
	delete(w.purged, id)
	delete(w.ledgers, id)
	return left - 1
}

// purgeHandles begins where the purge left off, so as not to pass over all that it has deleted since the last checkpoint.
func (w *writer) purgeHandles(session uint64, name string, left int) int {
	var f found
	start, end := w.under(handles, session)
	for _, open := range w.collect(nil, max(start, w.purged[session]), end, left) {
		h := readHandle(open.Value)
		w.findClosing(&f, h)
		destroys := w.isLastHandle(&f)
		w.deleteHandle(open.Key, open.Value, name)
		if destroys {
			w.pay(toll{account: f.account, removedBytes: f.charge()})
			w.destroyOrphan(&f)
			left -= int(f.largeXattrs)
		}
		if closingStamps(h, &f) {
			number := w.draw()
			w.record(meta.EventClosed, &byPurge, number, &f.node, &f.node, nil)
			w.breakOffDeposit(&f, number)
		}
		if h.access&depositing != 0 || f.isOrphan() {
			left -= costlyHandle
		} else {
			left--
		}
		if left <= 0 {
			w.purged[session] = strings.Clone(open.Key)
			w.lastPurged.Store(new(w.purged[session]))
			break
		}
	}
	return left
}

func (w *writer) purgeRetries() {
	g := &w.globals
	if g.retryTime+meta.PurgeRetryMillis > w.leaseTime {
		return
	}
	g.retryTime = w.leaseTime
	visited := w.collect(nil, w.key(sessions, g.retryCursor+1), endOf(sessions), meta.PurgeSessions)
	g.retryCursor = 0
	if len(visited) == 0 {
		return
	}
	last := numberIn(visited[len(visited)-1].Key, 0)
	if len(visited) == meta.PurgeSessions {
		g.retryCursor = last
	}
	var old []shelf.Entry
	count := 0
	w.scan(w.key(retries, numberIn(visited[0].Key, 0)), w.key(retries, last+1), meta.PurgeRetries, func(key, value string) bool {
		if count >= meta.PurgeRetries && numberIn(key, 0) != g.retryCursor {
			return false
		}
		count++
		if count == meta.PurgeRetries {
			g.retryCursor = numberIn(key, 0)
		}
		if readRetry(value).leaseTime+meta.RetryKeepMillis <= w.leaseTime {
			old = append(old, shelf.Entry{Key: key, Value: value})
		}
		return true
	})
	for len(old) > 0 {
		id := numberIn(old[0].Key, 0)
		w.amendSession(id, func(s *session) {
			for ; len(old) > 0 && numberIn(old[0].Key, 0) == id; old = old[1:] {
				s.floor = max(s.floor, readRetry(old[0].Value).id)
				w.deleteRetry(old[0], s.name)
			}
		})
	}
}

func (w *writer) purgeFeed() {
	next, ok := w.nextAfter(w.first, endedFeeds, w.globals.feedCursor)
	if !ok {
		return
	}
	w.globals.feedCursor = numberIn(next.Key, 0)
	feed := readEndedFeed(next.Value)
	for end := min(feed.first+meta.PurgeEvents, feed.next); feed.first < end; feed.first++ {
		w.eraseUnread(w.key(events, w.globals.feedCursor, feed.first))
	}
	if feed.first < feed.next {
		w.set(next.Key, next.Value, encode(&w.scribe, feed))
		return
	}
	w.set(next.Key, next.Value, "")
	w.census.count(feed.name, watchQuota, -1)
}

func (w *writer) purgeJobs() {
	if !w.hasJobs {
		return
	}
	steps := 0
	for turns := 0; turns < meta.PurgeTurns && steps < meta.PurgeSteps; turns++ {
		next, ok := w.nextAfter(w.first, jobs, w.globals.jobCursor)
		if !ok {
			break
		}
		w.globals.jobCursor = numberIn(next.Key, 0)
		steps += w.takeTurn(next)
	}
	_, w.hasJobs = w.nextAfter(w.first, jobs, w.globals.jobCursor)
}

// takeTurn moves a job on by one place, and returns the steps that this counts.
func (w *writer) takeTurn(record shelf.Entry) (steps int) {
	j := readJob(record.Value)
	d := w.directoryNumbered(numberIn(record.Key, 0))
	if d != nil {
		w.set(record.Key, record.Value, "")
		return w.announceNear(j.body, d.place, d.inode)
	}
	following := w.backlinksAfter(numberIn(record.Key, 0), j.position, 1)
	switch {
	case len(following) == 0 && j.again == 0:
		w.set(record.Key, record.Value, "")
		return 0
	case len(following) == 0:
		j.again = 0
		j.position = place{}
	default:
		j.position = placeIn(following[0].Key)
	}
	w.set(record.Key, record.Value, encode(&w.scribe, j))
	if len(following) == 0 || j.position == j.origin {
		return 0
	}
	return w.announceNear(j.body, j.position, 0)
}

// announceNear announces a job's body along the near way of a place, and returns the steps that this counts.
// Unless itself is 0, it is a change of that directory.
func (w *writer) announceNear(body string, p place, itself uint64) (steps int) {
	near := w.nearWay(p.directory)
	w.draw()
	w.post.reset()
	w.address(body, near, p, itself)
	w.sendPost()
	if near[0].inode != meta.Root {
		w.putMissedJob(near[0].inode)
	}
	return len(near)
}
