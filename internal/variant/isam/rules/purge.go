package rules

import (
	"cmp"
	"slices"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/internal/variant/isam/live"
	"ledgerline/meta"
)

// purgeTasks is the purge (§13).
var purgeTasks = steps{purgeSessions, purgeRetries, purgeFeed, purgeJobs, purgeTrash}

// costlyClosing is the cost of closing a handle that may change a node.
const costlyClosing = 8

func (r *request) drawNumber() {
	r.number = r.globals.Base
	r.globals.Base++
}

func purgeSessions(r *request) {
	for spent := 0; spent < meta.PurgeWork && !r.live.EndedSessions.Empty(); {
		session := r.live.EndedSessions.Next(r.globals.SessionCursor)
		r.globals.SessionCursor = session
		for spent < meta.PurgeWork && r.live.Sessions.Get(session).Exists {
			spent += r.purgeRecords(session, meta.PurgeWork-spent)
		}
	}
}

// purgeRecords deletes the next of a session's records, or as many retry records as the budget allows. It returns the cost.
func (r *request) purgeRecords(session uint64, budget int) int {
	lease := r.live.LeasesBySession.First(session)
	if lease != 0 {
		r.live.Leases.Delete(lease)
		return 1
	}
	handle := r.live.HandlesBySession.First(session)
	if handle != 0 {
		return r.purgeHandle(session, handle)
	}
	ids := slices.Clone(r.live.RetryIDs(session))
	if len(ids) == 0 {
		r.live.Sessions.Delete(session)
		return 1
	}
	if len(ids) > budget {
		// Those go first whose keys are lowest.
		slices.SortFunc(ids, func(a, b uint64) int { return cmp.Compare(a%meta.RetrySlots, b%meta.RetrySlots) })
		ids = ids[:budget]
	}
	for _, id := range ids {
		r.live.Retries.Delete(live.RetryKeyOf(session, id))
	}
	return len(ids)
}

// abandonBrokenDeposit lets a deposit be repeated whose session ended before it gave contents.
var abandonBrokenDeposit = only(all(closingStamps, is(meta.TypeFile), not(isClosed), lacksContents), abandon, unmarkStandIn, saveSubject)

func (r *request) purgeHandle(session, handle uint64) (cost int) {
	r.ownCall = meta.Call{Request: meta.Request{Session: session, Handle: handle}}
	r.begin(&r.ownCall, foresight{noted: r.noted})
	r.draft.reset()
	r.run(steps{theHandle, noteCharge, recharge, draftClosing})
	f := &r.subject
	cost = 1
	if r.handle.Access&depositing != 0 || f.isOrphan() {
		cost = costlyClosing
	}
	if r.draft.doomed != nil {
		cost += int(f.largeXattrs)
	}
	if closingStamps(r, f) {
		r.drawNumber()
	}
	r.run(steps{closeHandle, abandonBrokenDeposit, chargeAccount})
	return cost
}

func purgeRetries(r *request) {
	g := &r.globals
	if g.RetryTime+meta.PurgeRetryMillis > r.leaseTime {
		return
	}
	g.RetryTime = r.leaseTime
	r.warmRetries()
	sessions := 0
	records := 0
	// Raising a floor leaves the index as it is.
	for session := range r.live.AllSessions.Under(0, g.RetryCursor+1) {
		sessions++
		records += r.purgeRetriesOf(session)
		if sessions == meta.PurgeSessions || records >= meta.PurgeRetries {
			g.RetryCursor = session
			return
		}
	}
	g.RetryCursor = 0
}

// purgeRetriesOf returns how many retry records the session had.
func (r *request) purgeRetriesOf(number uint64) int {
	ids := r.live.RetryIDs(number)
	r.oldIDs = r.oldIDs[:0]
	for _, id := range ids {
		if r.live.Retries.Get(live.RetryKeyOf(number, id)).LeaseTime+meta.RetryKeepMillis <= r.leaseTime {
			r.oldIDs = append(r.oldIDs, id)
		}
	}
	for _, id := range r.oldIDs {
		r.live.Retries.Delete(live.RetryKeyOf(number, id))
	}
	if len(r.oldIDs) > 0 {
		session := r.live.Sessions.Get(number)
		session.Floor = max(session.Floor, slices.Max(r.oldIDs))
		r.live.Sessions.Set(number, session)
	}
	return len(ids)
}

func purgeFeed(r *request) {
	number := r.live.EndedFeedSet.Next(r.globals.FeedCursor)
	if number == 0 {
		return
	}
	r.globals.FeedCursor = number
	feed := r.live.EndedFeeds.Get(number)
	for range min(feed.Next-feed.First, meta.PurgeEvents) {
		r.deleteEvent(number, feed.First)
		feed.First++
	}
	if feed.First == feed.Next {
		feed = live.EndedFeed{}
	}
	r.live.EndedFeeds.Set(number, feed)
}

// nextJob takes the next after a cursor. It returns one of inode 0 if there is none.
func (r *request) nextJob(cursor uint64) job {
	s := r.scanFrom(0, r.key(field.Jobs, cursor, ""), true, 1)
	if s.key == nil {
		s = r.scanFrom(0, r.key(field.Jobs, 0, ""), true, 1)
	}
	if s.key == nil {
		return job{}
	}
	number := field.Reader(s.key[1:])
	return decodeJob(number.Be64(), s.value)
}

func purgeJobs(r *request) {
	counted := 0
	for turns := 0; r.hasJobs && turns < meta.PurgeTurns && counted < meta.PurgeSteps; turns++ {
		j := r.nextJob(r.globals.JobCursor)
		if j.inode == 0 {
			break
		}
		r.globals.JobCursor = j.inode
		counted += r.turn(&j)
	}
	r.hasJobs = r.hasJobs && r.nextJob(r.globals.JobCursor).inode != 0
}

// turn moves a job on by one place, and returns the steps that it counts.
func (r *request) turn(j *job) int {
	own, _ := r.placeOf(j.inode)
	if own.parent != 0 {
		r.deleteJob(j)
		return r.announceJob(j, own, true)
	}
	j.position = r.backlinkAfter(j.inode, j.position)
	isOver := j.position == place{}
	if isOver && !j.again {
		r.deleteJob(j)
		return 0
	}
	j.again = j.again && !isOver
	r.saveJob(j)
	if isOver || j.position == j.origin {
		return 0
	}
	return r.announceJob(j, j.position, false)
}

func (r *request) deleteJob(j *job) { r.changes.Write(r.key(field.Jobs, j.inode, ""), j.stored, nil) }

// announceJob returns the steps that it counts.
func (r *request) announceJob(j *job, at place, isDirectory bool) int {
	way := r.nearWay(at.parent)
	if way == nil {
		return meta.MaxSteps
	}
	r.drawNumber()
	r.draft.reset()
	e := &event{body: j.body, at: at}
	r.address(e, way)
	if isDirectory {
		r.offer(e, j.inode, nil)
	}
	deliverEvents(r)
	if first := way.first(); first.inode != meta.Root {
		r.reportMissed(first.inode)
	}
	return way.depth + 1
}

// reportMissed has a later turn tell the feeds above a directory that they lack a change beneath it (§12).
func (r *request) reportMissed(directory uint64) {
	if r.get(r.key(field.Jobs, directory, "")) == nil {
		detail := meta.EventDetail{Op: meta.OpSetAttr, Flags: meta.Missed}
		r.saveJob(&job{inode: directory, body: r.encodeBody(meta.EventChanged, &meta.Caller{}, directory, detail)})
	}
}

// foreseePurge fetches what the purge would read if it ran now.
func (r *request) foreseePurge() {
	for _, handle := range r.live.Upcoming(meta.PurgeWork) {
		r.findings = findings{}
		r.handle = handle
		r.findOpened()
	}
	// A scan that lacks a page ends early, so the next try must begin where this one does.
	trashFrom := r.trashFrom
	// The rounds between the view and the purge may put any number of records, and so raise its budget to the most.
	r.findLapsed(trashBudget(meta.PurgeFollows), func([]byte) { fetchTrashedXattrs(r) })
	r.trashFrom = trashFrom
	cursor := r.live.Globals.At(r.epoch, struct{}{}).JobCursor
	positions := map[uint64]place{}
	for range meta.PurgeTurns {
		j := r.nextJob(cursor)
		if j.inode == 0 {
			return
		}
		cursor = j.inode
		position, visited := positions[j.inode]
		if !visited {
			position = j.position
		}
		positions[j.inode] = r.backlinkAfter(j.inode, position)
		own, _ := r.placeOf(j.inode)
		way := r.nearWay(cmp.Or(own.parent, positions[j.inode].parent))
		if way != nil && way.first().inode != meta.Root {
			r.get(r.key(field.Jobs, way.first().inode, ""))
		}
	}
}
