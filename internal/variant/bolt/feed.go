package bolt

import (
	"encoding/binary"
	"slices"

	"ledgerline/meta"
)

func (m *machine) watch() meta.Code {
	s, code := m.subject()
	if code != meta.OK {
		return code
	}
	dir := s.decode()
	switch {
	case !dir.isDirectory():
		return meta.NotDirectory
	case dir.nlink == 0:
		return meta.NotFound
	case !m.may(mayList, dir.permissions):
		return meta.AccessDenied
	case !dir.watched:
		dir.watched = true
		m.globals.watches++
		m.putInode(&dir)
	}
	m.out.attr(&dir.node)
	m.out.numbers(tagCursor, m.globals.nextEvent)
	return meta.OK
}

func (m *machine) unwatch() meta.Code {
	s, code := m.subject()
	if code != meta.OK {
		return code
	}
	if !m.owns(&s.node) {
		return meta.NotPermitted
	}
	if dir := s.decode(); dir.watched {
		dir.watched = false
		m.globals.watches--
		m.putInode(&dir)
	}
	return meta.OK
}

// announce records an event, if dir is beneath a watched directory.
func (m *machine) announce(kind meta.EventKind, dir uint64, name string, inode uint64) {
	if m.globals.watches == 0 {
		return
	}
	chain, length := m.watchedChain(dir)
	if length == 0 {
		return
	}
	start := len(m.values)
	event := binary.AppendVarint(append(m.values, byte(kind)), m.round.WallTime)
	event = appendUints(appendBytes(event, m.call.Caller.Name), uint64(m.call.Caller.UID), inode)
	m.values = append(appendUints(appendBytes(event, name), length), chain...)
	m.put(tableChange, m.globals.nextEvent, "", m.values[start:])
	m.globals.nextEvent++
}

// watchedChain encodes the directories from dir up to the highest watched one.
func (m *machine) watchedChain(dir uint64) (chain []byte, length uint64) {
	m.value = m.value[:0]
	end := 0
	for depth := uint64(1); depth <= meta.FeedDepth; depth++ {
		n, ok := m.node(dir)
		if !ok {
			break
		}
		in := n.decode()
		m.value = appendBytes(appendUints(m.value, dir, uint64(in.mode), uint64(in.uid), uint64(in.gid)), in.text)
		if in.watched {
			end, length = len(m.value), depth
		}
		if dir == meta.Root {
			break
		}
		dir = in.parent
	}
	return m.value[:end], length
}

// An event is a change record, split where a reader needs it.
type event struct {
	time   int64
	header []byte // kind, time, caller and inode, which a reply repeats
	name   []byte
	chain  decoder // at the lowest directory
}

// event returns an event from first event on, and before next event.
func (r *reader) event(sequence uint64) (e event, ok bool) {
	value, ok := r.get(tableChange, sequence, "")
	if !ok {
		r.fail(corrupt("event %d is missing", sequence))
		return e, false
	}
	d := decoder{data: value, at: 1}
	e.time = d.int()
	_, _, _ = d.bytes(), d.uint(), d.uint()
	e.header = value[:d.at]
	e.name, _ = d.bytes(), d.uint()
	e.chain = d
	return e, true
}

func (r *reader) changes(dir *node, out *reply) meta.Code {
	g, sequence := &r.m.globals, r.call.Cursor
	switch {
	case !dir.decode().watched:
		return meta.Invalid
	case !r.may(mayList, dir.permissions):
		return meta.AccessDenied
	case sequence < g.firstEvent:
		return meta.CursorExpired
	case sequence > g.nextEvent:
		return meta.Invalid
	}
	end, kept := min(g.nextEvent, sequence+meta.FeedScan), len(r.values)
	for added := 0; sequence < end && !out.full(added, r.call.Limit); sequence++ {
		r.values = r.values[:kept]
		e, _ := r.event(sequence)
		if path, visible := r.eventPath(&e, dir.number); visible {
			out.numbers(tagEvent, sequence)
			out.buffer = appendBytes(append(out.buffer, e.header...), path)
			added++
		}
	}
	if sequence < g.nextEvent {
		out.numbers(tagMore)
	}
	out.numbers(tagCursor, sequence)
	return meta.OK
}

// eventPath returns an event's path from top, if the caller may see it there.
func (r *reader) eventPath(e *event, top uint64) (path []byte, visible bool) {
	parts := make([][]byte, 0, 16) // from the lowest
	if len(e.name) > 0 {
		parts = append(parts, e.name)
	}
	for d := &e.chain; d.more(); {
		dir := d.uint()
		if !r.may(mayList, permissions{mode: uint32(d.uint()), uid: uint32(d.uint()), gid: uint32(d.uint())}) {
			break
		}
		if dir != top {
			parts = append(parts, d.bytes())
			continue
		}
		for i, part := range slices.Backward(parts) {
			if path = append(path, part...); i > 0 {
				path = append(path, '/')
			}
		}
		return path, true
	}
	return nil, false
}
