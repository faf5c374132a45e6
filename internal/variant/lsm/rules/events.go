package rules

import (
	"encoding/binary"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/live"
	"ledgerline/meta"
)

// announce announces that an entry was made or removed.
func (r *request) announce(kind meta.EventKind, about *inode, at place) {
	if r.isLogOn() {
		r.record(kind, about, at)
	}
	r.tellFeeds(kind, about, at)
}

func (r *request) tellFeeds(kind meta.EventKind, about *inode, at place) {
	if r.Settings().HasWatchers() {
		r.broadcast(r.eventBody(kind, about), at, 0)
	}
}

// announceChange announces that an inode changed, at its other links too unless it leaves those to a job.
func (r *request) announceChange(i *inode) {
	if r.isLogOn() {
		r.record(meta.EventChanged, i, i.place)
	}
	if i.IsOrphan() || !r.Settings().HasWatchers() {
		return
	}
	body := r.eventBody(meta.EventChanged, i)
	if i.IsDirectory() {
		r.broadcast(body, i.place, i.Inode)
		return
	}
	r.broadcast(body, i.place, 0)
	if i.Links > 1 {
		r.announceElsewhere(i, body)
	}
}

func (r *request) putJob(file *inode, body []byte) {
	key := layout.Jobs.Of(file.Inode)
	position := layout.ParseJob(r.Get(key)).Position
	r.Put(key, layout.Job{Again: position != layout.Place{}, Position: position, Origin: file.plain(), Body: body}.Encode())
}

// announceElsewhere announces a change at a file's other links, or leaves that to a job if the file is wide (§12).
func (r *request) announceElsewhere(file *inode, body []byte) {
	others, fit := r.otherPlaces(file, r.spread())
	switch {
	case fit:
		r.repeating = true
		for _, at := range others {
			r.broadcast(body, at, 0)
		}
	case r.heavy:
		r.putJob(file, body)
	default:
		r.overworked = true
	}
}

// otherPlaces returns a shared file's other places, unless one is too deep or their depths total more than spread.
func (r *request) otherPlaces(file *inode, spread int) (others []place, fit bool) {
	// Every depth is at least 1.
	if file.Links-1 > uint64(spread) {
		return nil, false
	}
	own := layout.Backlink(file.Inode, file.plain())
	var w way
	for backlink := r.scanSome(layout.Backlinks.Of(file.Inode), file.Links); backlink.Valid(); backlink.Next() {
		if backlink.Key.Equal(own) {
			continue
		}
		if w.directory() != backlink.Key.Minor {
			w = r.wayInto(backlink.Key.Minor, min(spread, meta.MaxSteps))
		}
		spread -= len(w)
		if w == nil || spread < 0 {
			return nil, false
		}
		others = append(others, place{w, backlink.Key.Name()})
	}
	return others, true
}

func (r *request) hasJob(i *inode) bool {
	key := layout.Jobs.Of(i.Inode)
	if i.IsDirectory() {
		// Reading a job would make every guess about a directory wait for the end of a round.
		return r.Unusually(func(t *live.Tables) bool { return t.Get(key) != nil })
	}
	return i.IsShared() && r.Get(key) != nil
}

// deed is what an event's body says that its write did.
type deed struct {
	operation meta.Op
	flags     meta.Flags
	particulars
}

func (r *request) encodeBody(kind meta.EventKind, inode uint64, done deed) []byte {
	body := layout.NewWriter(64).Byte(byte(kind)).Int(r.Now).String(r.Caller.Name).Uint(uint64(r.Caller.UID)).Uint(inode)
	return body.Byte(byte(done.operation)).Uint(uint64(done.flags)).Uint(done.detail).Int(done.term).String(done.text)
}

func (r *request) eventBody(kind meta.EventKind, about *inode) []byte {
	flags := r.Flags & (meta.Override | meta.Default)
	if r.hasJob(about) {
		flags |= meta.Missed
	}
	if kind == meta.EventMovedFrom && about.IsDirectory() && r.Unusually((*live.Tables).HasJobs) {
		flags |= meta.Missed
	}
	done := deed{operation: r.Op, flags: flags, particulars: r.particulars()}
	switch r.Op {
	case meta.OpClose:
		done.operation = meta.OpSetAttr
	case meta.OpSymlink:
		done.text = ""
	}
	return r.encodeBody(kind, about.Inode, done)
}

// particulars is what an event, of a feed or of the audit log, has of its request's fields.
type particulars struct {
	detail uint64
	term   int64
	text   string
}

// particulars has the tables of §12 and §22. Of the operations in the second, feeds hear only of Symlink, and without its text.
func (r *request) particulars() (p particulars) {
	switch r.Op {
	case meta.OpSetAttr, meta.OpClose:
		if r.Op == meta.OpSetAttr || r.has(meta.AndSet) {
			p.detail = uint64(r.Set)
		}
	case meta.OpSetXattr, meta.OpRemoveXattr, meta.OpHold, meta.OpUnhold, meta.OpRevoke:
		p.text = r.Name
	case meta.OpRetain, meta.OpMakeVault:
		p.detail = uint64(r.RetainMode)
		p.term = r.Until
		if r.Op == meta.OpMakeVault || r.has(meta.Default) {
			p.term = int64(r.Period)
		}
	case meta.OpRename:
		if r.has(meta.AndRetain) {
			p.detail = uint64(r.RetainMode)
			p.term = r.Until
		}
		if r.has(meta.AndHold) {
			p.text = r.Name
		}
	case meta.OpSymlink:
		p.text = r.Value
	case meta.OpOpen:
		p.detail = uint64(r.Access)
	case meta.OpSetQuota, meta.OpSetUsage:
		p = particulars{detail: r.Files, term: int64(r.Size)}
	case meta.OpSetShares:
		p = particulars{detail: uint64(r.Limit), text: r.Name}
	case meta.OpSetLongestTerm:
		p.term = int64(r.Period)
	case meta.OpDropTrash:
		p = particulars{detail: r.HintAt, text: r.HintName}
	case meta.OpSetGauge, meta.OpSetAudit:
		p = particulars{detail: uint64(r.Mode), term: int64(r.Size)}
	case meta.OpTrimAudit:
		p.detail = r.Cursor
	}
	return p
}

// broadcast offers an event to the feeds on the way to its place, and then to those of changed, if that is a directory and not 0.
func (r *request) broadcast(body []byte, at place, changed uint64) {
	var served [live.Classes]int
	r.spare.path = r.spare.path[:0]
	offer := func(directory uint64, beneath way) (isWatched bool) {
		for class, watcher := range r.Settings().WatchersOf(directory) {
			key := layout.Watches.Pair(directory, uint64(class))
			switch {
			case watcher == nil:
				continue
			case served[class] == meta.MaxFeeds:
				r.endFeed(key)
			default:
				served[class]++
				r.post(key, watcher, body, at, beneath)
			}
			isWatched = true
		}
		return isWatched
	}
	for i := range at.way {
		if !at.way[i].isUnwatched {
			at.way[i].isUnwatched = !offer(at.way[i].Inode, at.way[i:])
		}
	}
	if changed != 0 {
		offer(changed, nil)
	}
}

// eventPath returns the path of a place from the first directory of beneath. The feeds
// of one broadcast come from the highest down, so each path is the end of the one before.
func (r *request) eventPath(at place, beneath way, length int) []byte {
	if len(r.spare.path) < length {
		path := layout.Writer(r.spare.path[:0])
		for i := 1; i < len(beneath); i++ {
			path = path.RawString(beneath[i].Name).Byte('/')
		}
		r.spare.path = path.RawString(at.name)
	}
	return r.spare.path[len(r.spare.path)-length:]
}

// post puts an event in a served feed, if that sees it. Beneath leads from the feed's directory
// to that of the place, and is empty for a change of the feed's own.
func (r *request) post(watch layout.Key, watcher *live.Watcher, body []byte, at place, beneath way) {
	if r.repeating && r.HasPosted(watch) {
		return
	}
	pathBytes := len(at.name)
	for i := range beneath {
		if !permits(beneath[i].Access, &watcher.User, toRead|toSearch) {
			return
		}
		if i > 0 {
			pathBytes += len(beneath[i].Name) + 1
		}
	}
	var buffer [binary.MaxVarintLen64 + 1 + meta.MaxName]byte
	middle := layout.Writer(buffer[:0]).Uint(max(at.way.directory(), meta.Root))
	var path []byte
	switch {
	case len(beneath) == 0:
	case pathBytes > meta.MaxEventPath:
		middle = middle.Byte('/').RawString(at.name)
	default:
		path = r.eventPath(at, beneath, pathBytes)
	}
	r.eventBytes += r.Post(watch, body, middle, path)
}
