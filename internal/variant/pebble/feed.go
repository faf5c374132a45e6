package pebble

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"ledgerline/meta"
)

// event is a change record (§9), with its chain still encoded.
type event struct {
	kind       byte
	wallTime   int64
	callerName string
	uid, inode uint64
	name       string
	chain      decoder
}

func (m *machine) watch(c *meta.Call) meta.Code {
	s, code := m.findSubject(c)
	if code != meta.OK {
		return code
	}
	switch in := s.decode(); {
	case !in.isDirectory():
		return meta.NotDirectory
	case in.nlink == 0:
		return meta.NotFound
	case !in.allows(&c.Caller, mayRead|maySearch):
		return meta.AccessDenied
	case !in.watched:
		in.watched = true
		m.watches++
		m.putInode(&in)
		s.node = in.node
	}
	m.out.Replies = appendUints(append(appendAttr(m.out.Replies, &s.node), tagCursor), m.nextEvent)
	return meta.OK
}

func (m *machine) unwatch(c *meta.Call) meta.Code {
	s, code := m.findSubject(c)
	if code != meta.OK {
		return code
	}
	if !s.ownedBy(&c.Caller) {
		return meta.NotPermitted
	}
	if in := s.decode(); in.watched {
		in.watched = false
		m.watches--
		m.putInode(&in)
	}
	return meta.OK
}

func (m *machine) announce(c *meta.Call, kind meta.EventKind, directory uint64, name string, inode uint64) {
	if m.watches == 0 {
		return
	}
	var room [512]byte
	chain, length := m.watchedChain(room[:0], directory)
	if length == 0 {
		return
	}
	b := binary.AppendVarint(append(m.value[:0], byte(kind)), m.round.WallTime)
	b = appendUints(appendBytes(b, c.Caller.Name), uint64(c.Caller.UID), inode)
	m.value = append(appendUints(appendBytes(b, name), length), chain...)
	m.put(key{table: tableChange, number: m.nextEvent}, m.value)
	m.nextEvent++
}

// watchedChain encodes a directory's chain, up to its highest watched directory.
func (m *machine) watchedChain(b []byte, directory uint64) (chain []byte, length uint64) {
	for depth := uint64(1); depth <= meta.FeedDepth; depth++ {
		n, ok := m.tree.node(directory)
		if !ok {
			break
		}
		in := n.decode()
		if b = appendBytes(in.ownership.append(appendUints(b, in.number)), in.text); in.watched {
			chain, length = b, depth
		}
		if directory == meta.Root {
			break
		}
		directory = in.parent
	}
	return chain, length
}

func (m *machine) event(sequence uint64) event {
	e := m.tree.get(key{table: tableChange, number: sequence})
	if !e.exists {
		throw(fmt.Errorf("event %d is missing", sequence))
	}
	d := decoder{e.value}
	v := event{kind: d.byte(), wallTime: d.int(), callerName: d.bytes(), uid: d.uint(), inode: d.uint(), name: d.bytes()}
	v.chain = d
	return v
}

// pathFrom returns the event's path below a directory, if the caller may see it.
func (v event) pathFrom(directory uint64, c *meta.Caller) (string, bool) {
	parts := make([]string, 0, 16)
	if v.name != "" {
		parts = append(parts, v.name)
	}
	for range v.chain.uint() {
		number, owners, text := v.chain.uint(), v.chain.ownership(), v.chain.bytes()
		if !owners.allows(c, mayRead|maySearch) {
			break
		}
		if number == directory {
			slices.Reverse(parts)
			return strings.Join(parts, "/"), true
		}
		parts = append(parts, text)
	}
	return "", false
}

// changes appends the sections of a Changes to a reply that so far is its code.
func (m *machine) changes(c *meta.Call, n *node, reply []byte) ([]byte, meta.Code) {
	switch {
	case !n.decode().watched:
		return reply, meta.Invalid
	case !n.allows(&c.Caller, mayRead|maySearch):
		return reply, meta.AccessDenied
	case c.Cursor < m.firstEvent:
		return reply, meta.CursorExpired
	case c.Cursor > m.nextEvent:
		return reply, meta.Invalid
	}
	sequence, end := c.Cursor, min(m.nextEvent, c.Cursor+meta.FeedScan)
	for room, full := pageLimit(c), fullLength(reply); sequence < end && room > 0 && len(reply) < full; sequence++ {
		v := m.event(sequence)
		if path, ok := v.pathFrom(n.number, &c.Caller); ok {
			reply = binary.AppendVarint(append(appendUints(append(reply, tagEvent), sequence), v.kind), v.wallTime)
			reply = appendBytes(appendUints(appendBytes(reply, v.callerName), v.uid, v.inode), path)
			room--
		}
	}
	if sequence < m.nextEvent {
		reply = append(reply, tagMore)
	}
	return appendUints(append(reply, tagCursor), sequence), meta.OK
}
