package badger

import (
	"slices"

	"ledgerline/meta"
)

func (m *machine) watch(c *meta.Call) meta.Code {
	var s subject
	switch code := m.find(&s, c); {
	case code != meta.OK:
		return code
	case !s.isDirectory():
		return meta.NotDirectory
	case s.nlink == 0:
		return meta.NotFound
	case !s.allow(&c.Caller, mayRead|maySearch):
		return meta.AccessDenied
	case !s.watched:
		s.watched = true
		m.globals.watches++
		m.putInode(&s.inode)
	}
	m.replyAttr(&s.inode)
	m.reply = m.reply.byte(cursorTag).uint(m.globals.nextEvent)
	return meta.OK
}

func (m *machine) unwatch(c *meta.Call) meta.Code {
	var s subject
	switch code := m.find(&s, c); {
	case code != meta.OK:
		return code
	case !s.ownedBy(&c.Caller):
		return meta.NotPermitted
	case s.watched:
		s.watched = false
		m.globals.watches--
		m.putInode(&s.inode)
	}
	return meta.OK
}

// announce records an event, if a directory from dir upward is watched.
func (m *machine) announce(c *meta.Call, kind meta.EventKind, dir uint64, name string, number uint64) {
	if m.globals.watches == 0 {
		return
	}
	chain, length := m.chain(dir)
	if length == 0 {
		return
	}
	m.value = append(m.value[:0].byte(byte(kind)).int(m.round.WallTime).string(c.Caller.Name).
		uint(uint64(c.Caller.UID)).uint(number).string(name).uint(length), chain...)
	m.put(m.keyOf(eventTable, m.globals.nextEvent, ""), m.value)
	m.globals.nextEvent++
}

// chain encodes the directories from dir up to the highest that is watched.
func (m *machine) chain(dir uint64) (chain encoder, length uint64) {
	all, n := make(encoder, 0, 512), inode{parent: dir}
	for depth := uint64(1); depth <= meta.FeedDepth && n.number != meta.Root && m.load(&n, n.parent); depth++ {
		all = all.uint(n.number).uint(uint64(n.mode)).uint(uint64(n.uid)).uint(uint64(n.gid)).bytes(n.text)
		if n.watched {
			chain, length = all, depth
		}
	}
	return chain, length
}

func (v *view) changes(c *meta.Call, dir *inode, g *globals) meta.Code {
	switch {
	case !dir.watched:
		return meta.Invalid
	case !dir.allow(&c.Caller, mayRead|maySearch):
		return meta.AccessDenied
	case c.Cursor < g.firstEvent:
		return meta.CursorExpired
	case c.Cursor > g.nextEvent:
		return meta.Invalid
	}
	sequence, end := c.Cursor, min(g.nextEvent, c.Cursor+meta.FeedScan)
	full := len(v.reply) - 1 + meta.PageBytes
	for room := pageLimit(c); sequence < end && room > 0 && len(v.reply) < full; sequence++ {
		if event, found := v.require(eventTable, sequence); found && v.replyEvent(&c.Caller, dir.number, sequence, event) {
			room--
		}
	}
	if sequence < g.nextEvent {
		v.reply = v.reply.byte(moreTag)
	}
	v.reply = v.reply.byte(cursorTag).uint(sequence)
	return meta.OK
}

// replyEvent adds an event if the caller can see it from the watched directory.
func (v *view) replyEvent(caller *meta.Caller, watched, sequence uint64, event []byte) (added bool) {
	d := decoder(event)
	kind, time, author, uid, number := d.byte(), d.int(), d.bytes(), d.uint(), d.uint()
	components := make([][]byte, 0, 16) // from the lowest
	if name := d.bytes(); len(name) > 0 {
		components = append(components, name)
	}
	for range d.uint() {
		dir, p, text := d.uint(), permissions{uint32(d.uint()), uint32(d.uint()), uint32(d.uint())}, d.bytes()
		if !p.allow(caller, mayRead|maySearch) {
			break
		}
		if dir == watched {
			v.reply = v.reply.byte(eventTag).uint(sequence).byte(kind).int(time).bytes(author).uint(uid).uint(number).
				bytes(joinUpward(components))
			return true
		}
		components = append(components, text)
	}
	return false
}

// joinUpward makes a path of components that are listed from the lowest.
func joinUpward(components [][]byte) (path []byte) {
	for i, component := range slices.Backward(components) {
		if path = append(path, component...); i > 0 {
			path = append(path, '/')
		}
	}
	return path
}

func eventTime(event decoder) int64 {
	event.byte()
	return event.int()
}
