package rules

import (
	"cmp"
	"slices"

	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// class is a feed's (§12).
type class byte

const (
	superuserClass class = iota
	ownerClass
	classCount
)

var feedCapacity = [classCount]uint64{meta.SuperuserEvents, meta.OwnerEvents}

func classOf(c *meta.Call) class { return class(min(c.Caller.UID, 1)) }

// feedID names a watch record.
type feedID struct {
	directory uint64
	class     class
}

func feedIn(key string) feedID { return feedID{numberIn(key, 0), class(key[len(key)-1])} }

func (s *scribe) watchKey(id feedID) string {
	return s.named(watches, "\x00\x01"[id.class:][:1], id.directory)
}

func (r *reader) watchRecord(id feedID) string { return r.value(r.watchKey(id)) }

func (r *reader) isWatched(directory uint64) bool {
	return r.watchRecord(feedID{directory, superuserClass}) != "" || r.watchRecord(feedID{directory, ownerClass}) != ""
}

func (r *reader) callersFeed(c *meta.Call, directory uint64) (watch, bool) {
	record := r.watchRecord(feedID{directory, classOf(c)})
	feed := readWatch(record)
	return feed, record != "" && feed.user.UID == c.Caller.UID
}

// isProvisional reports whether a feed is one that a tool needs only for a while (§12).
func (r *reader) isProvisional(id feedID) bool {
	return id.class == superuserClass && readWatch(r.watchRecord(id)).user.GID == meta.NoGroup
}

// isForeign reports whether the caller's feed was made with other groups than the caller has now (§12).
func isForeign(c *meta.Call, feed *watch) bool {
	user := &c.Caller.User
	return classOf(c) == ownerClass && !(hasGroupsOf(user, &feed.user) && hasGroupsOf(&feed.user, user))
}

func hasGroupsOf(u, other *meta.User) bool {
	return inGroup(u, other.GID) && !slices.ContainsFunc(other.Groups, func(gid uint32) bool { return !inGroup(u, gid) })
}

// soundFeed is callersFeed for Watch, which replaces one that is foreign.
func (r *reader) soundFeed(c *meta.Call, directory uint64) (watch, bool) {
	feed, ok := r.callersFeed(c, directory)
	return feed, ok && !isForeign(c, &feed)
}

// classSet has a bit for each class of which a directory has a feed.
type classSet byte

func (s classSet) has(c class) bool { return s>>c&1 != 0 }

// noteWatch records that a watch record has come or gone.
func (w *writer) noteWatch(id feedID) {
	w.watched[id.directory] ^= 1 << id.class
	if w.watched[id.directory] == 0 {
		delete(w.watched, id.directory)
	}
}

func (w *writer) endFeed(id feedID) {
	if !w.watched[id.directory].has(id.class) {
		return
	}
	record := w.watchRecord(id)
	feed := readWatch(record)
	w.set(w.watchKey(id), record, "")
	w.noteWatch(id)
	w.slots.set(feed.slot, false)
	if feed.first == feed.next {
		w.census.count(feed.name, watchQuota, -1)
		return
	}
	w.set(w.key(endedFeeds, feed.feed), "", encode(&w.scribe, endedFeed{feed.first, feed.next, feed.name}))
}

func (w *writer) endFeeds(directory uint64) {
	for c := range classCount {
		w.endFeed(feedID{directory, c})
	}
}

// post is what a write's events do to the feeds. It is drawn up whole before
// any of it is sent, because its size can refuse the write.
type post struct {
	letters []letter
	bytes   int
	// unserved are the feeds that end because too many are nearer the root.
	unserved []feedID
	// told has the feeds that have seen a change which is announced at several places. It is nil for any other post.
	told map[feedID]bool
}

type letter struct {
	to    feedID
	event string
}

func (p *post) reset() {
	p.letters = slices.Delete(p.letters, 0, len(p.letters))
	p.unserved = p.unserved[:0]
	p.bytes = 0
	p.told = nil
}

// body is the part of an event that is the same for every feed.
type body struct {
	kind   meta.EventKind
	time   int64
	caller string
	uid    uint32
	inode  uint64
	op     meta.Op
	flags  meta.Flags
	details
}

func (b body) appendTo(dst []byte) []byte {
	dst = text.AppendInt(append(dst, byte(b.kind)), b.time)
	dst = appendUints(text.AppendString(dst, b.caller), uint64(b.uid), b.inode)
	dst = appendUints(append(dst, byte(b.op)), uint64(b.flags), b.detail)
	return text.AppendString(text.AppendInt(dst, b.term), b.text)
}

// details are what an event says of its request.
type details struct {
	detail uint64
	term   int64
	text   string
}

func detailsOf(c *meta.Call) (d details) {
	switch c.Op {
	case meta.OpSetAttr, meta.OpClose:
		d.detail = bit(uint64(c.Set), c.Op == meta.OpSetAttr || c.Flags&meta.AndSet != 0)
	case meta.OpSetXattr, meta.OpRemoveXattr, meta.OpHold, meta.OpUnhold:
		d.text = c.Name
	case meta.OpRetain, meta.OpMakeVault:
		d.detail = uint64(c.RetainMode)
		d.term = int64(c.Period)
	case meta.OpRename:
		if c.Flags&meta.AndRetain != 0 {
			d.detail = uint64(c.RetainMode)
			d.term = c.Until
		}
		if c.Flags&meta.AndHold != 0 {
			d.text = c.Name
		}
	}
	if c.Op == meta.OpRetain && c.Flags&meta.Default == 0 {
		d.term = c.Until
	}
	return d
}

func (w *writer) eventBody(c *meta.Call, kind meta.EventKind, about *node) string {
	b := body{kind, w.now, c.Caller.Name, c.Caller.UID, about.inode, c.Op, c.Flags & (meta.Override | meta.Default), detailsOf(c)}
	if c.Op == meta.OpClose {
		b.op = meta.OpSetAttr
	}
	mayCarryLinks := kind == meta.EventMovedFrom && about.isDirectory()
	if w.hasJobs && (mayCarryLinks || c.Op != meta.OpMkdir && w.hasJob(about)) {
		b.flags |= meta.Missed
	}
	return encode(&w.scribe, b)
}

func (r *reader) hasJob(n *node) bool {
	return (n.isShared() || n.isDirectory()) && r.value(r.key(jobs, n.inode)) != ""
}

// announce adds to the post an event about an inode at the place of f.
func (w *writer) announce(c *meta.Call, kind meta.EventKind, about *node, f *found) {
	if len(w.watched) == 0 || f.isOrphan() {
		return
	}
	var itself uint64
	if kind == meta.EventChanged && f.isDirectory() {
		itself = f.inode
	}
	w.address(w.eventBody(c, kind, about), f.way, f.place, itself)
}

// announceChange adds a change of the subject to the post, and reports whether its other places are left to a job.
func (w *writer) announceChange(c *meta.Call, f *found) (needsJob bool, refusal meta.Code) {
	needsJob = len(w.watched) > 0 && f.links > 1
	var others []site
	if needsJob {
		others = w.otherSites(f, spreadLimit(c))
		if others == nil && isLight(c) {
			return false, meta.NeedsHeavy
		}
	}
	if others == nil {
		w.announce(c, meta.EventChanged, &f.node, f)
		return needsJob, meta.OK
	}
	body := w.eventBody(c, meta.EventChanged, &f.node)
	w.post.told = map[feedID]bool{}
	w.address(body, f.way, f.place, 0)
	for _, other := range others {
		w.address(body, other.way, other.place, 0)
	}
	return false, meta.OK
}

// site is a place, and the way into its directory.
type site struct {
	way   way
	place place
}

// spreadLimit is the greatest spread at which a write announces a change everywhere by itself, and the greatest reach that it protects.
func spreadLimit(c *meta.Call) int {
	if isLight(c) {
		return meta.LightSteps
	}
	return meta.MaxSpread
}

// otherSites returns a file's other places (§12), or nil if one is too deep or their depths come to more than is left.
func (w *writer) otherSites(f *found, left int) (others []site) {
	if f.links-1 > uint64(left) {
		return nil
	}
	for _, backlink := range w.backlinksAfter(f.inode, place{}, int(f.links)) {
		p := placeIn(backlink.Key)
		if p == f.place {
			continue
		}
		reached := w.climb(w.directoryNumbered(p.directory), min(left, meta.MaxSteps))
		if !reached {
			return nil
		}
		left -= len(w.path)
		others = append(others, site{w.keep(w.path), p})
	}
	return others
}

// address adds an event to the post for each feed that sees it. Unless itself is 0, it is a change of that directory.
func (w *writer) address(body string, way way, p place, itself uint64) {
	var concerned [classCount]int
	for depth := 0; depth <= len(way); depth++ {
		directory := itself
		if depth < len(way) {
			directory = way[depth].inode
		}
		classes := w.watched[directory]
		for c := range classCount {
			if !classes.has(c) {
				continue
			}
			concerned[c]++
			if concerned[c] > meta.MaxFeeds {
				w.post.unserved = append(w.post.unserved, feedID{directory, c})
			} else {
				w.addressTo(feedID{directory, c}, body, way[depth:], p)
			}
		}
	}
}

// addressTo is given the directories from the feed's own down to that of the place.
func (w *writer) addressTo(id feedID, body string, down way, p place) {
	feed := readWatch(w.watchRecord(id))
	if w.post.told[id] {
		return
	}
	if slices.ContainsFunc(down, func(d *directory) bool { return !d.allow(&feed.user, mayRead|maySearch) }) {
		return
	}
	event := appendEventPath(text.AppendUint(append(w.Begin(), body...), cmp.Or(p.directory, meta.Root)), down, p)
	w.post.letters = append(w.post.letters, letter{id, w.End(event)})
	w.post.bytes += len(event)
	if w.post.told != nil {
		w.post.told[id] = true
	}
}

// appendEventPath appends the path of a place in a feed, given the directories from the feed's own down to that of the place.
func appendEventPath(dst []byte, down way, p place) []byte {
	if len(down) == 0 {
		return dst
	}
	start := len(dst)
	for _, d := range down[1:] {
		dst = append(append(dst, d.place.name...), '/')
		if len(dst)-start+len(p.name) > meta.MaxEventPath {
			dst = append(dst[:start], '/')
			break
		}
	}
	return append(dst, p.name...)
}

func (w *writer) sendPost() {
	for _, l := range w.post.letters {
		record := w.watchRecord(l.to)
		feed := readWatch(record)
		feed.jumpPast(w.globals.leap)
		w.set(w.key(events, feed.feed, feed.next), "", l.event)
		feed.next++
		if feed.next-feed.first > feedCapacity[l.to.class] {
			w.eraseUnread(w.key(events, feed.feed, feed.first))
			feed.first++
		}
		w.set(w.watchKey(l.to), record, encode(&w.scribe, feed))
	}
	for _, id := range w.post.unserved {
		w.endFeed(id)
	}
}

// putJob has the purge announce a change of a file at its other places.
func (w *writer) putJob(c *meta.Call, f *found) {
	key := w.key(jobs, f.inode)
	before := w.value(key)
	j := readJob(before)
	if j.position.directory != 0 {
		j.again = 1
	}
	j.origin = f.place
	j.body = w.eventBody(c, meta.EventChanged, &f.node)
	w.set(key, before, encode(&w.scribe, j))
	w.hasJobs = true
}

// putMissedJob has the purge tell the feeds above a directory that they lack a change beneath it.
func (w *writer) putMissedJob(directory uint64) {
	key := w.key(jobs, directory)
	if w.value(key) != "" {
		return
	}
	missed := encode(&w.scribe, body{kind: meta.EventChanged, time: w.now, inode: directory, op: meta.OpSetAttr, flags: meta.Missed})
	w.set(key, "", encode(&w.scribe, job{body: missed}))
}
