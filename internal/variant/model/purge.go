package model

import (
	"slices"

	"github.com/tidwall/btree"

	"ledgerline/meta"
)

// purge is one run of §13. It keeps the globals to itself until it is over.
type purge struct {
	*state
	globals
}

func (s *state) purge() {
	p := &purge{s, s.globals()}
	p.clearEndedSessions()
	p.dropOldRetries()
	p.trimEndedFeed()
	p.runJobs()
	s.put(globalsKey, p.globals.encode())
}

// takeNext takes the next of the things in a table, or returns 0.
func takeNext[V any](m *btree.Map[string, V], table byte, cursor *uint64) uint64 {
	for _, start := range []uint64{*cursor + 1, 0} {
		for k := range ascend(m, key(table), key(table, start)) {
			*cursor = numberIn(k, 0)
			return *cursor
		}
	}
	return 0
}

func (p *purge) draw() uint64 {
	p.base++
	return p.base - 1
}

func (p *purge) clearEndedSessions() {
	for spent := 0; spent < meta.PurgeWork; {
		number := takeNext(p.index, endedIndex, &p.sessionCursor)
		if number == 0 {
			return
		}
		for spent < meta.PurgeWork && p.has(key(sessionTable, number)) {
			spent += p.deleteOneOf(number)
		}
	}
}

// deleteOneOf deletes the next record of an ended session, and returns the cost.
func (p *purge) deleteOneOf(session uint64) int {
	number := p.firstMember(key(sessionLeaseIndex, session))
	if number != 0 {
		p.delete(key(leaseTable, number))
		return 1
	}
	next := slices.Concat(p.keys(key(handleTable, session), 1), p.keys(key(retryTable, session), 1), []string{key(sessionTable, session)})[0]
	if next[0] == handleTable {
		return p.closeHandle(next)
	}
	p.delete(next)
	return 1
}

func (p *purge) closeHandle(k string) (cost int) {
	h := decodeHandle(decoder(p.need(k)))
	cost = 1
	if h.access&deposit != 0 || p.has(key(orphanTable, h.inode)) {
		cost = 8
	}
	r := &request{state: p.state}
	file := r.closeHandle(k)
	r.updateAccount()
	if file != nil {
		r.number = p.draw()
		r.recordClosing(file)
		p.stamp(file, r.number)
		p.abandon(file)
	}
	return cost + int(r.destroyedXattrs)
}

func (p *purge) dropOldRetries() {
	if p.retryTime+meta.PurgeRetryMillis > p.leaseTime {
		return
	}
	p.retryTime = p.leaseTime
	had := 0
	for visited := 0; visited < meta.PurgeSessions && had < meta.PurgeRetries; visited++ {
		k, found := p.keyAfter(key(sessionTable), key(sessionTable, p.retryCursor))
		if !found {
			p.retryCursor = 0
			return
		}
		p.retryCursor = numberIn(k, 0)
		had += p.dropOldRetriesOf(p.retryCursor)
	}
}

// dropOldRetriesOf returns how many retry records the session had.
func (p *purge) dropOldRetriesOf(number uint64) int {
	s := p.session(number)
	keys := p.keys(key(retryTable, number), all)
	for _, k := range keys {
		kept := decodeRetry(decoder(p.need(k)))
		if kept.leaseTime+meta.RetryKeepMillis <= p.leaseTime {
			p.delete(k)
			s.floor = max(s.floor, kept.id)
		}
	}
	p.saveSession(number, s)
	return len(keys)
}

func (p *purge) trimEndedFeed() {
	number := takeNext(p.records, endedFeedTable, &p.feedCursor)
	f, found := read(p.state, key(endedFeedTable, number), decodeEndedFeed)
	if !found {
		return
	}
	for range min(f.next-f.first, meta.PurgeEvents) {
		p.delete(key(eventTable, number, f.first))
		f.first++
	}
	if f.first == f.next {
		p.delete(key(endedFeedTable, number))
	} else {
		p.put(key(endedFeedTable, number), f.encode())
	}
}

func (p *purge) runJobs() {
	steps := 0
	for turns := 0; turns < meta.PurgeTurns && steps < meta.PurgeSteps; turns++ {
		file := takeNext(p.records, jobTable, &p.jobCursor)
		if file == 0 {
			return
		}
		steps += p.turn(file)
	}
}

// turn has one turn at a file's job, and returns the steps that it counts.
func (p *purge) turn(file uint64) (steps int) {
	k := key(jobTable, file)
	j := decodeJob(decoder(p.need(k)))
	if p.has(key(parentTable, file)) {
		p.delete(k)
		return p.announce(j.body, p.inode(file))
	}
	backlink, found := p.keyAfter(key(backlinkTable, file), key(backlinkTable, file, j.position.directory)+j.position.name)
	switch {
	case !found && j.again == 0:
		p.delete(k)
		return 0
	case !found:
		j.again = 0
		j.position = link{}
		p.put(k, j.encode())
		return 0
	}
	j.position = link{numberIn(backlink, 1), nameIn(backlink, 2)}
	p.put(k, j.encode())
	if j.position == j.origin {
		return 0
	}
	return p.announce(j.body, p.byBacklink(backlink))
}

// announce tells the feeds of the near way, leaves a job for those above it, and returns the steps that it counts.
func (p *purge) announce(b body, i *inode) (steps int) {
	p.draw()
	(&request{state: p.state}).publish(b, i)
	top := i.nearWay()[0].number
	if i.depth() > meta.MaxSteps && !p.has(key(jobTable, top)) {
		warning := body{kind: meta.EventChanged, time: p.now, inode: top, op: meta.OpSetAttr, flags: uint64(meta.Missed)}
		p.put(key(jobTable, top), job{body: warning}.encode())
	}
	return min(i.depth(), meta.MaxSteps)
}
