package rules

import (
	"time"

	"ledgerline/internal/variant/btree/sorted"
	"ledgerline/meta"
)

// This file has the purge (§13).

// closingCost is the work of closing a handle that has an inode to look at.
const closingCost = 8

// purgeInterval is how long after one purge the machine asks for the next.
func (m *Machine) purgeInterval() time.Duration {
	const manyRetryUnits = 50_000
	l := m.ledger
	switch {
	case !l.endedSessions.IsEmpty() || !l.feedsToPurge.IsEmpty() || !l.jobs.IsEmpty() || m.isLapsing:
		return 10 * time.Millisecond
	case l.total[retryQuota] > manyRetryUnits:
		return 40 * time.Millisecond
	}
	return 500 * time.Millisecond
}

func (t *task) purge() {
	t.purgeSessions()
	t.purgeRetries()
	t.purgeFeed()
	t.purgeJobs()
	t.purgeTrash()
}

func (t *task) drawNumber() {
	t.number = t.ledger.globals.base
	t.ledger.globals.base++
}

func (t *task) purgeSessions() {
	l := t.ledger
	spent := 0
	for spent < meta.PurgeWork && !l.endedSessions.IsEmpty() {
		number := l.endedSessions.After(l.globals.sessionCursor)
		l.globals.sessionCursor = number
		held := t.session(number).holdings
		for isGone := false; !isGone && spent < meta.PurgeWork; {
			cost := 1
			switch {
			case !held.leases.IsEmpty():
				l.setLease(held.leases.Lowest(), lease{})
			case !held.handles.IsEmpty():
				cost = t.purgeHandle(handleKey{number, held.handles.Lowest()})
			case held.retries.count > 0:
				t.deleteRetry(number, held.retries.lowestSlot())
			default:
				l.setSession(number, session{})
				isGone = true
			}
			spent += cost
		}
	}
}

func (t *task) purgeHandle(key handleKey) (cost int) {
	h := t.handle(key)
	cost = 1
	if h.access&inVault != 0 || t.isOrphan(h.inode) {
		cost = closingCost
	}
	c := t.closingOf(key, h)
	t.close(c)
	if c.doomed != nil {
		cost += int(c.doomed.largeCount)
		t.pay(&bill{account: c.doomed.account, freedBytes: c.doomed.charge()})
		t.ledger.payRises(&t.bill)
	}
	if c.deposit != nil {
		t.drawNumber()
		if t.audit.mode != meta.AuditOff {
			t.record(new(closingEvent(c.deposit)), meta.OK)
		}
		t.stamp(c.deposit)
		c.deposit.abandon()
		t.save(c.deposit)
	}
	return cost
}

func (t *task) purgeRetries() {
	g := &t.ledger.globals
	if g.retryTime+meta.PurgeRetryMillis > t.leaseTime {
		return
	}
	g.retryTime = t.leaseTime
	var visited []uint64
	for number := range t.ledger.allSessions.Above(g.retryCursor) {
		visited = append(visited, number)
		if len(visited) == meta.PurgeSessions {
			break
		}
	}
	g.retryCursor = 0
	records := 0
	for i, number := range visited {
		records += t.expireRetries(number)
		if i+1 == meta.PurgeSessions || records >= meta.PurgeRetries {
			g.retryCursor = number
			return
		}
	}
}

// expireRetries returns how many retry records the session had.
func (t *task) expireRetries(number uint64) int {
	s := t.session(number)
	count := s.holdings.retries.count
	var expired []uint16
	var highest uint64
	for r := range s.holdings.retries.all {
		if r.leaseTime+meta.RetryKeepMillis <= t.leaseTime {
			highest = max(highest, r.id)
			expired = append(expired, r.slot)
		}
	}
	for _, slot := range expired {
		t.deleteRetry(number, slot)
	}
	t.raiseFloor(number, s, highest)
	return count
}

func (t *task) purgeFeed() {
	l := t.ledger
	if l.feedsToPurge.IsEmpty() {
		return
	}
	feed := l.feedsToPurge.After(l.globals.feedCursor)
	l.globals.feedCursor = feed
	ended := l.endedFeeds.rows.get(feed)
	for range min(ended.next-ended.first, meta.PurgeEvents) {
		t.deleteEvent(feed, ended.first)
		ended.first++
	}
	if ended.first == ended.next {
		ended = endedFeed{}
	}
	l.setEndedFeed(feed, ended)
}

func (t *task) purgeJobs() {
	l := t.ledger
	steps := 0
	for turn := 0; turn < meta.PurgeTurns && steps < meta.PurgeSteps && !l.jobs.IsEmpty(); turn++ {
		l.globals.jobCursor = l.jobs.After(l.globals.jobCursor)
		steps += t.takeTurn(l.globals.jobCursor)
	}
}

// placesAfter returns a cursor on the backlinks that a job has yet to visit in this pass.
func (t *task) placesAfter(file uint64, j job) cursor {
	return t.scan(t.successor(t.backlinkKey(file, j.position.directory, j.position.name)), meta.PurgeTurns)
}

func (t *task) takeTurn(number uint64) (steps int) {
	j := t.jobOf(number)
	parent, name, isDirectory := t.placeOfDirectory(number)
	if isDirectory {
		t.deleteJob(number, j)
		return t.announceAt(parent, event{inode: number, name: name, isOfDirectory: true}, j.body)
	}
	next := t.placesAfter(number, j)
	switch {
	case next.isDone() && !j.again:
		t.deleteJob(number, j)
		return 0
	case next.isDone():
		j.again = false
		j.position = backlink{}
		t.saveJob(number, j)
		return 0
	}
	j.position.directory, j.position.name = next.place()
	t.saveJob(number, j)
	if j.position == j.origin {
		return 0
	}
	return t.announceAt(j.position.directory, event{inode: number, name: j.position.name}, j.body)
}

// announceAt announces a job's body along the near way into a directory.
func (t *task) announceAt(directory uint64, ev event, body []byte) (steps int) {
	ev.way = t.nearWayInto(directory)
	t.drawNumber()
	t.deliver(t.address([]event{ev}, func(e encoder, _ *event) encoder { return e.raw(body) }))
	if ev.way[0].number != meta.Root {
		t.putDirectoryJob(ev.way[0].number)
	}
	return len(ev.way)
}

// foreseePurge looks at the records of the tree that the next purge is likely to need.
func (t *task) foreseePurge() {
	handles, jobs := t.ledger.upcoming(t.moment)
	var keys [][]byte
	var closing []handle
	for _, key := range handles {
		h := t.handle(key)
		if len(closing) == 2*meta.PurgeWork/closingCost {
			break
		}
		if t.isOrphan(h.inode) {
			keys = append(keys, t.key(orphanTable, h.inode, ""))
			closing = append(closing, h)
		} else if h.access&inVault != 0 {
			keys = append(keys, t.key(entryTable, h.directory, h.name))
			closing = append(closing, h)
		}
	}
	for _, number := range jobs {
		keys = append(keys, t.key(jobTable, number, ""), t.key(parentTable, number, ""))
	}
	t.getAhead(keys)
	for _, h := range closing {
		footprint{t}.onLargeXattrs(t.inodeOf(h))
	}
	steps := 0
	for _, number := range jobs {
		parent, _, isDirectory := t.placeOfDirectory(number)
		if isDirectory && steps < 2*meta.PurgeSteps {
			steps += len(t.nearWayInto(parent))
			continue
		}
		next := t.placesAfter(number, t.jobOf(number))
		for turn := 0; turn < meta.PurgeTurns/len(jobs) && !next.isDone() && steps < 2*meta.PurgeSteps; turn++ {
			directory, _ := next.place()
			steps += len(t.nearWayInto(directory))
			next.advance()
		}
	}
	// The rounds that are planned but not applied will put more records.
	const unseenRecords = 128
	allowed := trashAllowance(2*t.unswept() + unseenRecords)
	// This comes last, since dropped records may end the guess.
	t.eachLapsed(t.trashFront, allowed, func(_ []byte, r *trashed) { footprint{t}.onDrop(r) })
}

// upcoming returns the handles and the jobs that a purge would come to first, from any goroutine.
func (l *Ledger) upcoming(m *moment) (handles []handleKey, jobs []uint64) {
	l.backlog.Lock()
	defer l.backlog.Unlock()
	for _, number := range firstAfter(&l.endedSessions, m.globals.sessionCursor, meta.PurgeWork) {
		held := l.sessions.before(m.sessions, number).holdings
		if held == nil {
			continue
		}
		for _, handle := range firstAfter(&held.handles, 0, meta.PurgeWork-len(handles)) {
			handles = append(handles, handleKey{number, handle})
		}
	}
	return handles, firstAfter(&l.jobs, m.globals.jobCursor, meta.PurgeTurns)
}

// firstAfter returns at most so many numbers of a set, in the order in which a cursor would take them.
func firstAfter(set *sorted.Numbers, cursor uint64, limit int) (numbers []uint64) {
	for number := range set.Above(cursor) {
		if len(numbers) == limit {
			break
		}
		numbers = append(numbers, number)
	}
	for number := range set.Above(0) {
		if len(numbers) == limit || number > cursor {
			break
		}
		numbers = append(numbers, number)
	}
	return numbers
}
