package model

import (
	"slices"
	"strings"

	"ledgerline/meta"
)

// announce announces an event about an inode at its place (§12).
func (r *request) announce(kind meta.EventKind, i *inode) { r.publish(r.body(kind, i), i) }

// announceChange announces "changed", at the file's other links too, or leaves a job for those.
func (r *request) announceChange(i *inode) {
	if i.isOrphan() {
		return
	}
	b := r.body(meta.EventChanged, i)
	var others []*inode
	if i.links > 1 && r.hasAny(watchTable) {
		others, r.spread = r.otherPlaces(i)
		if others == nil {
			r.putJob(b, i)
		}
	}
	r.told = map[uint64]bool{}
	r.publish(b, i)
	for _, other := range others {
		r.publish(b, other)
	}
}

// otherPlaces returns a shared file by each of its other places, or nil if it is wide.
// The spread of a wide file is just above MaxSpread.
func (s *state) otherPlaces(i *inode) (others []*inode, spread int) {
	for backlink := range s.scan(key(backlinkTable, i.number)) {
		if backlink == i.backKey() {
			continue
		}
		other := s.byBacklink(backlink)
		spread += other.depth()
		if spread > meta.MaxSpread || other.depth() > meta.MaxSteps {
			return nil, meta.MaxSpread + 1
		}
		others = append(others, other)
	}
	return others, spread
}

func (s *state) putJob(b body, origin *inode) {
	j, _ := read(s, key(jobTable, origin.number), decodeJob)
	j.again = 0
	if j.position != (link{}) {
		j.again = 1
	}
	j.origin = link{origin.directory.number, origin.name}
	j.body = b
	s.put(key(jobTable, origin.number), j.encode())
}

func (r *request) body(kind meta.EventKind, i *inode) body {
	b := body{kind: kind, time: r.now, caller: r.Caller.Name, uid: r.Caller.UID, inode: i.number, op: r.Op}
	b.flags = uint64(r.Flags & (meta.Override | meta.Default))
	// Nothing bounded can tell whether a directory holds a link that a job has yet to visit.
	mayCarryLinks := kind == meta.EventMovedFrom && i.isDirectory()
	if r.has(key(jobTable, i.number)) || mayCarryLinks && r.hasAny(jobTable) {
		b.flags |= uint64(meta.Missed)
	}
	switch r.Op {
	case meta.OpSetAttr, meta.OpClose:
		b.op = meta.OpSetAttr
		b.detail = uint64(r.Set)
	case meta.OpSetXattr, meta.OpRemoveXattr, meta.OpHold, meta.OpUnhold:
		b.text = r.Name
	case meta.OpRename:
		if r.flag(meta.AndRetain) {
			b.detail = uint64(r.RetainMode)
			b.term = r.Until
		}
		if r.flag(meta.AndHold) {
			b.text = r.Name
		}
	case meta.OpRetain, meta.OpMakeVault:
		b.detail = uint64(r.RetainMode)
		b.term = int64(r.Period)
		if r.Op == meta.OpRetain && !r.flag(meta.Default) {
			b.term = r.Until
		}
	}
	return b
}

// publish puts an event in the feeds that see it, and ends those that are not served.
func (r *request) publish(b body, i *inode) {
	way := i.nearWay()
	directories := way
	if b.kind == meta.EventChanged && i.isDirectory() {
		directories = append(slices.Clone(way), i)
	}
	for _, class := range classes {
		nearer := 0
		for at, d := range directories {
			f, found := r.feed(d.number, class)
			if !found {
				continue
			}
			closed := func(d *inode) bool { return !may(f.user, readBit|searchBit, d) }
			switch {
			case nearer >= meta.MaxFeeds:
				r.endFeed(watchKey(d.number, class))
			case !slices.ContainsFunc(way[at:], closed) && !r.told[f.number]:
				r.appendEvent(d, class, f, event{b, i.parent(), pathFrom(way[at:], i.name)})
			}
			nearer++
		}
	}
}

// pathFrom is the path from the first of some directories to a name in the last.
// Without a directory the event is about the feed's own.
func pathFrom(directories []*inode, name string) string {
	if len(directories) == 0 {
		return ""
	}
	var names []string
	for _, d := range directories[1:] {
		names = append(names, d.name)
	}
	path := strings.Join(append(names, name), "/")
	if len(path) > meta.MaxEventPath {
		return "/" + name
	}
	return path
}

func (r *request) appendEvent(directory *inode, class byte, f feed, e event) {
	value := e.encode()
	r.eventBytes += len(value)
	if r.told != nil {
		r.told[f.number] = true
	}
	r.jump(&f)
	r.put(key(eventTable, f.number, f.next), value)
	f.next++
	if f.next-f.first > capacity(class) {
		r.delete(key(eventTable, f.number, f.first))
		f.first++
	}
	r.put(watchKey(directory.number, class), f.encode())
}
