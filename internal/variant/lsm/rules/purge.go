package rules

import (
	"cmp"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/live"
	"ledgerline/internal/variant/lsm/txn"
	"ledgerline/meta"
)

// purge is §13. Each of its steps depends on the last, so it commits as it goes.
type purge struct {
	*request
	globals layout.GlobalValues
	commit  func()
	// isBehind says that lapsed trash took meta.PurgeWork or more.
	isBehind bool
	// unseenTrash is 0 but in a rehearsal. There it bounds the trash records that are put before the real purge comes to them.
	unseenTrash int64
}

// nobody makes the requests that no client sent.
var nobody = meta.Call{Request: meta.Request{Flags: meta.Heavy}}

func runPurge(tx *txn.Tx, clock Clock, commit func(), tasks ...func(*purge)) (isBehind bool, err error) {
	p := &purge{request: newRequest(tx, clock, &nobody, nil), commit: commit}
	defer p.finish()
	err = tx.Run(func() {
		p.globals = layout.ParseGlobals(p.Must(globalsKey))
		for _, task := range tasks {
			task(p)
		}
		p.Put(globalsKey, p.globals.Encode())
		p.settle()
	})
	return p.isBehind, err
}

// Purge runs in the serial stage. Commit makes the transaction's effects so far. If it is behind with the trash, the next is wanted soon.
func Purge(tx *txn.Tx, clock Clock, commit func()) (isBehind bool, err error) {
	return runPurge(tx, clock, commit, (*purge).endedSessions, (*purge).oldRetries, (*purge).endedFeed, (*purge).jobs, (*purge).lapsedTrash)
}

// RehearsePurge runs the tasks that read the store and commits nothing, so that the transaction has most of what Purge will need.
// Unapplied is how many writes will come before the purge, and are not in the transaction's snapshot.
func RehearsePurge(tx *txn.Tx, clock Clock, unapplied uint64) error {
	const mostTrashInWrite = 2
	lapsedTrash := func(p *purge) {
		p.unseenTrash = int64(mostTrashInWrite*unapplied + meta.PurgeWork/costOfReading)
		p.lapsedTrash()
	}
	_, err := runPurge(tx, clock, func() {}, (*purge).rehearseEndedSessions, (*purge).jobs, lapsedTrash)
	return err
}

// rehearseEndedSessions keeps no effects, since every read would have to look through them.
func (p *purge) rehearseEndedSessions() {
	var first uint64
	for spent := 0; spent < meta.PurgeWork; {
		session, value := p.takeNext(layout.Sessions, &p.globals.SessionCursor)
		if value == nil || session.Major == first {
			return
		}
		first = cmp.Or(first, session.Major)
		for _, key := range p.belongings(session, spent) {
			if key.Table == layout.Handles && spent < meta.PurgeWork {
				spent += p.closeHandle(key, p.stampAbandoned)
				p.Discard()
			} else {
				spent++
			}
		}
	}
}

func (p *purge) belongings(session layout.Key, spent int) []layout.Key {
	return txn.Survey(p.Tx, func(t *live.Tables) []layout.Key { return t.Belongings(session.Major, meta.PurgeWork-spent) })
}

// settle ends one step. The purge only ever lowers an account's figures.
func (p *purge) settle() {
	p.Charge(p.charge)
	p.commit()
	p.charge = txn.Charge{}
}

// takeNext returns the key and value of a task's next record. The value is nil if there is
// none, or if a rehearsal has come round to one that it deleted.
func (p *purge) takeNext(table layout.Table, cursor *uint64) (layout.Key, []byte) {
	number := txn.Survey(p.Tx, func(t *live.Tables) uint64 { return t.Next(table, *cursor) })
	if number == 0 {
		return layout.Key{}, nil
	}
	*cursor = number
	return table.Of(number), p.Get(table.Of(number))
}

func (p *purge) draw() {
	p.n = p.globals.Base
	p.globals.Base++
}

func (p *purge) endedSessions() {
	for spent := 0; spent < meta.PurgeWork; {
		session, value := p.takeNext(layout.Sessions, &p.globals.SessionCursor)
		if value == nil {
			return
		}
		for _, key := range p.belongings(session, spent) {
			if spent < meta.PurgeWork {
				spent += p.deleteBelonging(key)
			}
		}
		p.settle()
	}
}

// deleteBelonging makes a step of each handle, since only closing one reads what the steps before it did.
func (p *purge) deleteBelonging(key layout.Key) (cost int) {
	if key.Table != layout.Handles {
		p.Delete(key)
		return 1
	}
	p.settle()
	cost = p.closeHandle(key, p.stampAbandoned)
	p.settle()
	return cost
}

func (p *purge) stampAbandoned(file *layout.Node) {
	p.draw()
	p.stamp(file)
	p.abandon(file)
}

// abandon keeps an unfinished deposit that has no contents from settling (§13).
func (p *purge) abandon(file *layout.Node) {
	lacksContents := len(file.Digest) == 0 && len(file.Locator) == 0
	if file.Type == meta.TypeFile && file.State != layout.Closed && lacksContents {
		file.State = layout.Abandoned
		file.IsStandIn = false
	}
}

func (p *purge) oldRetries() {
	if p.globals.RetryTime+meta.PurgeRetryMillis > p.LeaseTime {
		return
	}
	p.globals.RetryTime = p.LeaseTime
	sessions := txn.Survey(p.Tx, func(t *live.Tables) []uint64 { return t.SessionsAbove(p.globals.RetryCursor, meta.PurgeSessions) })
	var seen int
	for visited, number := range sessions {
		seen += p.expireRetries(number, sessions[visited+1:])
		if visited+1 == meta.PurgeSessions || seen >= meta.PurgeRetries {
			p.globals.RetryCursor = number
			return
		}
	}
	p.globals.RetryCursor = 0
}

// expireRetries returns how many retry records the session had. Coming is the sessions that will be visited next.
func (p *purge) expireRetries(number uint64, coming []uint64) int {
	var floor uint64
	had := txn.Survey(p.Tx, func(t *live.Tables) (had int) {
		t.WarmRetries(coming)
		for kept := range t.RetriesOf(number) {
			had++
			if kept.LeaseTime+meta.RetryKeepMillis <= p.LeaseTime {
				floor = max(floor, kept.ID)
				p.Delete(layout.Retries.Pair(number, kept.Slot))
			}
		}
		return had
	})
	if floor != 0 {
		p.settle()
		p.amendSession(number, func(session *layout.Session) { session.Floor = max(session.Floor, floor) })
		p.settle()
	}
	return had
}

func (p *purge) endedFeed() {
	key, value := p.takeNext(layout.EndedFeeds, &p.globals.FeedCursor)
	if value == nil {
		return
	}
	feed := layout.ParseEndedFeed(value)
	for range min(feed.Next-feed.First, meta.PurgeEvents) {
		p.Drop(layout.Events.Pair(key.Major, feed.First))
		feed.First++
	}
	if feed.First == feed.Next {
		p.Delete(key)
	} else {
		p.Put(key, feed.Encode())
	}
	p.settle()
}

func (p *purge) jobs() {
	for turns, steps := 0, 0; turns < meta.PurgeTurns && steps < meta.PurgeSteps; turns++ {
		key, value := p.takeNext(layout.Jobs, &p.globals.JobCursor)
		if value == nil {
			return
		}
		steps += p.advance(key, layout.ParseJob(value))
		p.settle()
	}
}

// advance gives a job one turn, and returns the steps that it counts.
func (p *purge) advance(key layout.Key, job layout.Job) (steps int) {
	parent := p.Get(layout.Parents.Of(key.Major))
	if parent != nil {
		p.Delete(key)
		return p.announceAt(layout.ParsePlace(parent), job.Body, key.Major)
	}
	backlink := p.Scan(layout.Backlink(key.Major, job.Position).Successor(), 1)
	switch {
	case !backlink.Valid() && !job.Again:
		p.Delete(key)
		return 0
	case !backlink.Valid():
		p.Put(key, layout.Job{Origin: job.Origin, Body: job.Body}.Encode())
		return 0
	}
	job.Position = layout.Place{Directory: backlink.Key.Minor, Name: backlink.Key.Name()}
	p.Put(key, job.Encode())
	if job.Position == job.Origin {
		return 0
	}
	return p.announceAt(job.Position, job.Body, 0)
}

// announceAt is broadcast along a place's near way, and returns the steps that this counts. The feeds higher up are left to a job.
func (p *purge) announceAt(at layout.Place, body []byte, changed uint64) (steps int) {
	whole := p.anyWayInto(at.Directory)
	near := whole.near()
	p.draw()
	p.broadcast(body, place{near, at.Name}, changed)
	key := layout.Jobs.Of(near[0].Inode)
	if len(whole) > len(near) && p.Get(key) == nil {
		missed := p.encodeBody(meta.EventChanged, key.Major, deed{operation: meta.OpSetAttr, flags: meta.Missed})
		p.Put(key, layout.Job{Body: missed}.Encode())
	}
	return len(near)
}
