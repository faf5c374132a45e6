package model

import (
	"cmp"
	"slices"
	"strings"

	"ledgerline/meta"
)

// event is a record of the change feed (§9).
type event struct {
	kind   meta.EventKind
	time   int64
	caller string
	uid    uint32
	inode  uint64
	name   string
	chain  []*inode // from the lowest; only the number, mode, owners and text are kept
}

func (v *event) encode() encoder {
	e := encoder{}.byte(byte(v.kind)).int(v.time).bytes(v.caller).id(v.uid).uint(v.inode).bytes(v.name)
	e = e.uint(uint64(len(v.chain)))
	for _, directory := range v.chain {
		e = e.uint(directory.Inode).id(directory.Mode).id(directory.UID).id(directory.GID).bytes(directory.Text)
	}
	return e
}

func (s *state) event(sequence uint64) event {
	d, _ := s.get(key(changeTable, sequence))
	v := event{kind: meta.EventKind(d.byte()), time: d.int(), caller: d.bytes(), uid: d.id(), inode: d.uint(), name: d.bytes()}
	for range d.uint() {
		v.chain = append(v.chain, &inode{Inode: d.uint(), Mode: d.id(), UID: d.id(), GID: d.id(), Text: d.bytes()})
	}
	return v
}

func (r *request) watch() meta.Code {
	s, code := r.subject()
	if code != meta.OK {
		return code
	}
	if code := cmp.Or(
		failIf(!isDirectory(s.inode), meta.NotDirectory),
		failIf(s.inode.Nlink == 0, meta.NotFound),
		r.need(read|search, s.inode),
	); code != meta.OK {
		return code
	}
	if !s.inode.Watched {
		s.inode.Watched = true
		r.putInode(s.inode)
		r.globals.watches++
	}
	r.replyAttr(s.inode)
	r.reply = r.reply.byte(tagCursor).uint(r.globals.nextEvent)
	return meta.OK
}

func (r *request) unwatch() meta.Code {
	s, code := r.subject()
	if code != meta.OK {
		return code
	}
	if !r.owns(s.inode) {
		return meta.NotPermitted
	}
	if s.inode.Watched {
		s.inode.Watched = false
		r.putInode(s.inode)
		r.globals.watches--
	}
	return meta.OK
}

// announce records that something happened to an inode under a name.
func (r *request) announce(kind meta.EventKind, at spot, i *inode) {
	if r.globals.watches == 0 {
		return
	}
	var chain []*inode
	highest := 0
	for visit, directory := range r.ancestry(at.directory.Inode) {
		if directory == nil || visit > meta.FeedDepth {
			break
		}
		if chain = append(chain, directory); directory.Watched {
			highest = visit
		}
	}
	if highest == 0 {
		return
	}
	v := event{kind, r.round.WallTime, r.Caller.Name, r.Caller.UID, i.Inode, at.name, chain[:highest]}
	r.put(key(changeTable, r.globals.nextEvent), v.encode())
	r.globals.nextEvent++
}

// readChanges is Changes.
func (r *request) readChanges() meta.Code {
	s, code := r.subject()
	if code != meta.OK {
		return code
	}
	if code := cmp.Or(
		failIf(!s.inode.Watched, meta.Invalid),
		r.need(read|search, s.inode),
		failIf(r.Cursor < r.globals.firstEvent, meta.CursorExpired),
		failIf(r.Cursor > r.globals.nextEvent, meta.Invalid),
	); code != meta.OK {
		return code
	}
	sequence, added := r.Cursor, uint32(0)
	for ; sequence < r.globals.nextEvent && sequence-r.Cursor < meta.FeedScan && !r.pageFull(added); sequence++ {
		v := r.event(sequence)
		if path, visible := r.pathFrom(s.inode, v); visible {
			r.reply = r.reply.byte(tagEvent).uint(sequence).byte(byte(v.kind)).int(v.time).
				bytes(v.caller).id(v.uid).uint(v.inode).bytes(path)
			added++
		}
	}
	if sequence < r.globals.nextEvent {
		r.reply = r.reply.byte(tagMore)
	}
	r.reply = r.reply.byte(tagCursor).uint(sequence)
	return meta.OK
}

// pathFrom returns an event's path from a watched directory, if the event
// happened beneath it and the caller may see it.
func (r *request) pathFrom(watched *inode, v event) (path string, visible bool) {
	var names []string
	if v.name != "" {
		names = append(names, v.name)
	}
	for _, directory := range v.chain {
		if !r.may(read|search, directory) {
			break
		}
		if directory.Inode == watched.Inode {
			slices.Reverse(names)
			return strings.Join(names, "/"), true
		}
		names = append(names, directory.Text)
	}
	return "", false
}
