package sqlite

import (
	"bytes"
	"slices"

	"ledgerline/meta"
)

func (w *writer) watch() meta.Code {
	s, code := w.subject()
	if code != meta.OK {
		return code
	}
	in := s.decode()
	switch {
	case !in.isDirectory():
		return meta.NotDirectory
	case in.nlink == 0:
		return meta.NotFound
	case !in.allow(w.caller, mayRead|maySearch):
		return meta.AccessDenied
	case !in.watched:
		in.watched = true
		w.putInode(&in)
		w.globals.watches++
	}
	w.replyAttr(&in.node)
	w.reply = w.reply.byte(tagCursor).uint(w.globals.nextEvent)
	return meta.OK
}

func (w *writer) unwatch() meta.Code {
	s, code := w.subject()
	if code != meta.OK {
		return code
	}
	if !s.ownedBy(w.caller) {
		return meta.NotPermitted
	}
	if in := s.decode(); in.watched {
		in.watched = false
		w.putInode(&in)
		w.globals.watches--
	}
	return meta.OK
}

// announce records an event, if a directory at or above this one is watched.
func (w *writer) announce(kind meta.EventKind, directory uint64, name string, inode uint64) {
	if w.globals.watches == 0 {
		return
	}
	chain, length := w.chain(directory)
	if length == 0 {
		return
	}
	event := encoder(w.room()).byte(byte(kind)).int(w.round.WallTime).string(w.caller.Name)
	event = event.uint(uint64(w.caller.UID)).uint(inode).string(name).uint(length)
	w.put(tableChange, w.globals.nextEvent, "", append(event, chain...))
	w.globals.nextEvent++
}

// chain encodes a directory and those above it, up to the highest one watched.
func (w *writer) chain(directory uint64) (chain []byte, length uint64) {
	w.value = w.value[:0]
	for depth := range uint64(meta.FeedDepth) {
		n := w.find(directory)
		if !n.exists() {
			break
		}
		in := n.decode()
		if w.value = w.value.uint(directory).permissions(in.permissions).bytes(in.text); in.watched {
			chain, length = w.value, depth+1
		}
		if directory == meta.Root {
			break
		}
		directory = in.parent
	}
	return chain, length
}

// event returns a change record, which is valid until the next read.
func (r *reader) event(sequence uint64) decoder {
	value, exists := r.glance(tableChange, sequence, "")
	if !exists {
		panic(missing(tableChange, sequence))
	}
	return value
}

// changes adds events until the reply is fullAt long.
func (r *reader) changes(directory *node, fullAt int) meta.Code {
	next, end := r.call.Cursor, r.globals.nextEvent
	switch {
	case !directory.decode().watched:
		return meta.Invalid
	case !directory.allow(r.caller, mayRead|maySearch):
		return meta.AccessDenied
	case next < r.globals.firstEvent:
		return meta.CursorExpired
	case next > end:
		return meta.Invalid
	}
	stop := min(end, next+meta.FeedScan)
	for added := 0; next < stop && added < r.limit() && len(r.reply) < fullAt; next++ {
		if r.addEvent(next, directory.number) {
			added++
		}
	}
	if next < end {
		r.reply = r.reply.byte(tagMore)
	}
	r.reply = r.reply.byte(tagCursor).uint(next)
	return meta.OK
}

// addEvent adds an event to the reply if the caller can see it from directory.
func (r *reader) addEvent(sequence, directory uint64) bool {
	d := r.event(sequence)
	kind, time, callerName, uid, inode := d.byte(), d.int(), d.bytes(), d.uint(), d.uint()
	parts := make([][]byte, 0, 16) // of the path, from the lowest
	if name := d.bytes(); len(name) > 0 {
		parts = append(parts, name)
	}
	for range d.uint() {
		number, permissions, text := d.uint(), d.permissions(), d.bytes()
		if !permissions.allow(r.caller, mayRead|maySearch) {
			return false
		}
		if number == directory {
			slices.Reverse(parts)
			r.reply = r.reply.byte(tagEvent).uint(sequence).byte(kind).int(time).bytes(callerName)
			r.reply = r.reply.uint(uid).uint(inode).bytes(bytes.Join(parts, []byte("/")))
			return true
		}
		parts = append(parts, text)
	}
	return false
}
