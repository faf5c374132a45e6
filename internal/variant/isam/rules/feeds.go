package rules

import (
	"slices"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/internal/variant/isam/live"
	"ledgerline/meta"
)

// Feeds and their events (§12).

var feedCapacity = [...]uint64{live.SuperuserClass: meta.SuperuserEvents, live.OwnerClass: meta.OwnerEvents}

// mostEventsOfWrite spaces the first sequences of feeds.
const mostEventsOfWrite = 4

func (r *request) watchKey() live.WatchKey {
	key := live.WatchKey{Directory: r.subject.inode, Class: live.OwnerClass}
	if bySuperuser(r, nil) {
		key.Class = live.SuperuserClass
	}
	return key
}

func feedIsCallers(r *request, _ *found) bool {
	return r.watch.Exists() && r.watch.UID == r.call.Caller.UID
}

// feedIsForeign says that the feed sees what the caller's groups once were allowed to.
func feedIsForeign(r *request, f *found) bool {
	if bySuperuser(r, f) {
		return false
	}
	var buffer [meta.MaxGroups]uint32
	watcher := watcherOf(&r.watch, buffer[:0])
	return !inGroupsOf(&watcher, r.user()) || !inGroupsOf(r.user(), &watcher)
}

func inGroupsOf(user, other *meta.User) bool {
	return inGroup(user, other.GID) && !slices.ContainsFunc(other.Groups, func(gid uint32) bool { return !inGroup(user, gid) })
}

// feedGoesOn says that a Watch has no need to begin one.
func feedGoesOn(r *request, f *found) bool {
	return feedIsCallers(r, f) && !feedIsForeign(r, f)
}

func feedIsProvisional(r *request, f *found) bool {
	return bySuperuser(r, f) && r.watch.GID == meta.NoGroup
}

// sparesFeed says that an Unwatch leaves the superuser's feed, which another has asked for.
func sparesFeed(r *request, f *found) bool {
	return bySuperuser(r, f) && r.call.Caller.GID == meta.NoGroup && !feedIsProvisional(r, f)
}

func feedHasAnotherName(r *request, _ *found) bool {
	return r.watch.Exists() && r.watch.Name != r.call.Caller.Name
}

func wayHasMostFeeds(r *request, f *found) bool {
	key := r.watchKey()
	feeds := 0
	for d := f.way; d != nil; d = d.up {
		key.Directory = d.inode
		if r.live.Watches.Get(key).Exists() {
			feeds++
		}
	}
	return feeds >= meta.MaxFeeds
}

// beginFeed replaces any feed of the caller's class, whose slot it must not reuse.
func beginFeed(r *request) {
	slot := r.freeSlot()
	endOwnFeed(r)
	caller := &r.call.Caller
	var groups field.Writer
	groups.Uint(uint64(len(caller.Groups)))
	for _, group := range caller.Groups {
		groups.Uint(uint64(group))
	}
	first := mostEventsOfWrite * r.number
	r.watch = live.Watch{Feed: r.number, First: first, Next: first, Name: keep(caller.Name), UID: caller.UID, GID: caller.GID, Groups: string(groups)}
	r.watch.Slot = slot
	r.watch.Present = live.Stretch{Gap: first, Shift: slot * meta.SlotCursors}
	r.watch.Former = r.watch.Present
	r.live.Watches.Set(r.watchKey(), r.watch)
}

// adoptFeed makes a provisional feed last, unless the caller too has no group.
func adoptFeed(r *request) {
	r.watch.GID = r.call.Caller.GID
	r.live.Watches.Set(r.watchKey(), r.watch)
}

func endOwnFeed(r *request) { r.endFeed(r.watchKey()) }

func endOwnersFeed(r *request) {
	r.endFeed(live.WatchKey{Directory: r.subject.inode, Class: live.OwnerClass})
}

func (r *request) endFeeds(directory uint64) {
	for class := range feedCapacity {
		r.endFeed(live.WatchKey{Directory: directory, Class: live.Class(class)})
	}
}

// endFeed does nothing if there is no such feed.
func (r *request) endFeed(key live.WatchKey) {
	watch := r.live.Watches.Get(key)
	r.live.Watches.Delete(key)
	if watch.First < watch.Next {
		r.live.EndedFeeds.Set(watch.Feed, live.EndedFeed{Exists: true, First: watch.First, Next: watch.Next, Name: watch.Name})
	}
}

func revokeFeeds(r *request) {
	ended := 0
	for _, key := range r.live.Watched {
		if r.live.Watches.Get(key).Name != r.call.Name {
			continue
		}
		if ended == meta.RevokeBatch {
			r.draft.leavesMore = true
			return
		}
		r.endFeed(key)
		ended++
	}
}

// delivery is what an event does to one feed. A nil record ends the feed.
type delivery struct {
	feed   live.WatchKey
	record []byte
}

// event is one that is being drafted.
type event struct {
	body []byte
	at   place
	// isRepeat says that the write has announced this body at another place.
	isRepeat bool
	// served counts, by class, the feeds that it has concerned so far.
	served [len(feedCapacity)]int
}

// announce drafts an event about one inode at another's place.
func (r *request) announce(kind meta.EventKind, about, at *found) {
	r.sight(kind, about, at)
	if len(r.live.Watched) > 0 {
		r.address(&event{body: r.eventBody(kind, about), at: at.place}, at.way)
	}
}

func announceChange(r *request) {
	f := &r.subject
	r.sight(meta.EventChanged, f, f)
	if len(r.live.Watched) == 0 || f.isOrphan() {
		return
	}
	e := &event{body: r.eventBody(meta.EventChanged, f), at: f.place}
	e.at.parent = max(e.at.parent, meta.Root)
	r.address(e, f.way)
	r.offer(e, f.inode, nil)
	if f.links <= 1 {
		return
	}
	others, spread := r.otherPlaces(f)
	r.draft.spread = spread
	if spread > meta.MaxSpread {
		r.draft.jobBody = e.body
		return
	}
	for _, other := range others {
		r.address(&event{body: e.body, at: other.place, isRepeat: true}, other.way)
	}
}

// link is one of a shared file's places.
type link struct {
	place
	way *directory
}

// otherPlaces returns them with their spread (§12), which for a wide file is some number above MaxSpread.
// It stops once the spread is more than the write can announce at.
func (r *request) otherPlaces(f *found) (others []link, spread int) {
	most := meta.LightSteps
	if r.isHeavy() {
		most = meta.MaxSpread
	}
	s := r.scanFrom(0, r.longKey(field.Backlinks, f.inode, 0, ""), false, min(int(f.links), most+2))
	for ; s.key != nil && spread <= most; s.advance() {
		tail := s.tail()
		at := place{tail.Be64(), tail.Rest()}
		if at == f.place {
			continue
		}
		way, tooDeep := r.directoryByNumber(at.parent)
		switch {
		case tooDeep || way != nil && way.depth >= meta.MaxSteps:
			return nil, meta.MaxSpread + 1
		case way == nil:
			// A plan has yet to fetch it.
			spread++
		default:
			spread += way.depth + 1
			others = append(others, link{at, way})
		}
	}
	return others, spread
}

// hasJob is for an inode that has a place, of which only a shared file or a directory can.
func (r *request) hasJob(f *found) bool {
	mayHave := f.home == field.Shared || f.isDirectory() && r.hasJobs
	return mayHave && r.get(r.key(field.Jobs, f.inode, "")) != nil
}

func (r *request) eventDetail() meta.EventDetail {
	call := r.call
	d := meta.EventDetail{Op: call.Op, Flags: call.Flags & (meta.Override | meta.Default)}
	switch call.Op {
	case meta.OpSetAttr, meta.OpClose:
		d.Op = meta.OpSetAttr
		d.Detail = uint64(call.Set)
	case meta.OpSetXattr, meta.OpRemoveXattr, meta.OpHold, meta.OpUnhold:
		d.Text = call.Name
	case meta.OpRetain, meta.OpMakeVault:
		d.Detail = uint64(call.RetainMode)
		d.Term = int64(call.Period)
	case meta.OpRename:
		if r.has(meta.AndRetain) {
			d.Detail = uint64(call.RetainMode)
			d.Term = call.Until
		}
		if r.has(meta.AndHold) {
			d.Text = call.Name
		}
	}
	if call.Op == meta.OpRetain && !r.has(meta.Default) {
		d.Term = call.Until
	}
	return d
}

func (r *request) eventBody(kind meta.EventKind, about *found) []byte {
	d := r.eventDetail()
	mayCarryLinks := kind == meta.EventMovedFrom && about.isDirectory()
	if r.hasJobs && (mayCarryLinks || r.hasJob(about)) {
		d.Flags |= meta.Missed
	}
	return r.encodeBody(kind, &r.call.Caller, about.inode, d)
}

func (r *request) encodeBody(kind meta.EventKind, caller *meta.Caller, inode uint64, d meta.EventDetail) []byte {
	w := &r.arena
	from := len(*w)
	w.Byte(byte(kind))
	w.Int(r.now)
	w.String(caller.Name)
	w.Uint(uint64(caller.UID))
	w.Uint(inode)
	w.Byte(byte(d.Op))
	w.Uint(uint64(d.Flags))
	w.Uint(d.Detail)
	w.Int(d.Term)
	w.String(d.Text)
	return (*w)[from:]
}

// address offers an event to the feeds of a way, from the root down.
func (r *request) address(e *event, way *directory) {
	r.chain = r.chain[:0]
	for d := way; d != nil; d = d.up {
		r.chain = append(r.chain, d)
	}
	slices.Reverse(r.chain)
	for i, d := range r.chain {
		r.offer(e, d.inode, r.chain[i:])
	}
}

// offer drafts what an event does to a directory's feeds. chain runs from
// that directory to the one of the place, and is empty for its own change.
func (r *request) offer(e *event, watched uint64, chain []*directory) {
	if !r.live.Watched.Any(watched) {
		return
	}
	for class := range feedCapacity {
		key := live.WatchKey{Directory: watched, Class: live.Class(class)}
		watch := r.live.Watches.Get(key)
		if !watch.Exists() {
			continue
		}
		e.served[class]++
		if e.isRepeat && slices.ContainsFunc(r.draft.deliveries, func(d delivery) bool { return d.feed == key }) {
			continue
		}
		if e.served[class] > meta.MaxFeeds {
			r.draft.deliveries = append(r.draft.deliveries, delivery{feed: key})
		} else if sees(&watch, chain) {
			record := r.eventRecord(e, chain)
			r.draft.deliveries = append(r.draft.deliveries, delivery{key, record})
			r.draft.eventBytes += len(record)
		}
	}
}

// watcherOf appends the groups to an empty buffer.
func watcherOf(watch *live.Watch, buffer []uint32) meta.User {
	groups := field.Reader(watch.Groups)
	for range groups.Uint() {
		buffer = append(buffer, uint32(groups.Uint()))
	}
	return meta.User{UID: watch.UID, GID: watch.GID, Groups: buffer}
}

func sees(watch *live.Watch, chain []*directory) bool {
	var buffer [meta.MaxGroups]uint32
	watcher := watcherOf(watch, buffer[:0])
	return !slices.ContainsFunc(chain, func(d *directory) bool { return !d.grants(&watcher, toRead|toSearch) })
}

func (r *request) eventRecord(e *event, chain []*directory) []byte {
	w := &r.arena
	from := len(*w)
	w.Raw(e.body)
	w.Uint(e.at.parent)
	if len(chain) == 0 {
		return (*w)[from:]
	}
	pathStart := len(*w)
	for _, d := range chain[1:] {
		w.Rest(d.name)
		w.Byte('/')
		if len(*w)-pathStart+len(e.at.name) > meta.MaxEventPath {
			*w = append((*w)[:pathStart], '/')
			break
		}
	}
	w.Rest(e.at.name)
	return (*w)[from:]
}

func deliverEvents(r *request) {
	for _, d := range r.draft.deliveries {
		if d.record == nil {
			r.endFeed(d.feed)
			continue
		}
		watch := r.live.Watches.Get(d.feed)
		r.jumpLeap(&watch)
		r.changes.Write(r.longKey(field.Events, watch.Feed, watch.Next, ""), nil, d.record)
		watch.Next++
		if watch.Next-watch.First > feedCapacity[d.feed.Class] {
			r.deleteEvent(watch.Feed, watch.First)
			watch.First++
		}
		r.live.Watches.Set(d.feed, watch)
	}
}

func (r *request) deleteEvent(feed, sequence uint64) {
	r.changes.Write(r.longKey(field.Events, feed, sequence, ""), present, nil)
}

// job is a change that has yet to be announced at a file's other links, or above a directory.
type job struct {
	inode            uint64
	again            bool
	position, origin place
	body             []byte
	// stored is the record that it came from, or nil.
	stored []byte
}

func decodeJob(inode uint64, value field.Reader) job {
	j := job{inode: inode, stored: value}
	j.again = value.Byte() != 0
	j.position = place{value.Uint(), string(value.Bytes())}
	j.origin = place{value.Uint(), string(value.Bytes())}
	j.body = value
	return j
}

func (r *request) saveJob(j *job) {
	w := &r.scratch
	*w = append((*w)[:0], byte(bit(1, j.again)))
	for _, at := range [...]place{j.position, j.origin} {
		w.Uint(at.parent)
		w.String(at.name)
	}
	w.Raw(j.body)
	r.changes.Write(r.key(field.Jobs, j.inode, ""), j.stored, *w)
}

func (r *request) putJob() {
	if r.draft.jobBody == nil {
		return
	}
	f := &r.subject
	j := decodeJob(f.inode, r.get(r.key(field.Jobs, f.inode, "")))
	j.again = j.position != place{}
	j.origin = f.place
	j.body = r.draft.jobBody
	r.saveJob(&j)
	r.hasJobs = true
}

func fetchJobs(r *request) {
	r.hasJob(&r.subject)
	r.hasJob(&r.target)
}

// fetchAudience is for a write that announces a change of its subject.
func fetchAudience(r *request) {
	f := &r.subject
	r.hasJob(f)
	if f.links > 1 && len(*r.watched) > 0 {
		r.otherPlaces(f)
	}
}
