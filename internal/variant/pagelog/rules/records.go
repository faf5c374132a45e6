package rules

import (
	"encoding/binary"
	"slices"

	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// The values of the small tables. Each type has a function that reads it, and a method that appends it.

// place is a name in a directory.
type place struct {
	directory uint64
	name      string
}

func readParent(value string) place {
	f := text.Fields(value)
	directory := f.Uint()
	return place{directory, string(f)}
}

func (p place) appendAsParent(dst []byte) []byte {
	return append(text.AppendUint(dst, p.directory), p.name...)
}

type account struct {
	files, bytes         int64
	fileLimit, byteLimit uint64
}

func readAccount(value string) account {
	f := text.Fields(value)
	return account{f.Int(), f.Int(), f.Uint(), f.Uint()}
}

func (a account) appendTo(dst []byte) []byte {
	return appendUints(text.AppendInt(text.AppendInt(dst, a.files), a.bytes), a.fileLimit, a.byteLimit)
}

type globals struct {
	base, longestTermSeconds                                     uint64
	sessionCursor, retryCursor, retryTime, feedCursor, jobCursor uint64
	// leap is on record only if it is not 0.
	leap uint64
}

func readGlobals(value string) globals {
	f := text.Fields(value)
	return globals{f.Uint(), f.Uint(), f.Uint(), f.Uint(), f.Uint(), f.Uint(), f.Uint(), f.Uint()}
}

func (g globals) appendTo(dst []byte) []byte {
	dst = appendUints(dst, g.base, g.longestTermSeconds, g.sessionCursor, g.retryCursor, g.retryTime, g.feedCursor, g.jobCursor)
	if g.leap == 0 {
		return dst
	}
	return text.AppendUint(dst, g.leap)
}

type handle struct {
	inode  uint64
	access meta.Access
	place  place
}

// The bits of a handle's access that no request gives.
const (
	// depositing says that it writes a file in a vault.
	depositing meta.Access = 4
	// creating says that the file's Create gave it.
	creating meta.Access = 8
)

func readHandle(value string) handle {
	f := text.Fields(value)
	h := handle{inode: f.Uint(), access: meta.Access(f.Byte())}
	h.place = readParent(string(f))
	return h
}

func (h handle) appendTo(dst []byte) []byte {
	return h.place.appendAsParent(append(text.AppendUint(dst, h.inode), byte(h.access)))
}

type lease struct {
	inode, session uint64
	mode           meta.LeaseMode
	deadline       uint64
	space          meta.LockSpace // 0 unless it is a lock
	start, length  uint64
}

func readLease(value string) lease {
	f := text.Fields(value)
	return lease{f.Uint(), f.Uint(), meta.LeaseMode(f.Byte()), f.Uint(), meta.LockSpace(f.Byte()), f.Uint(), f.Uint()}
}

func (l lease) appendTo(dst []byte) []byte {
	dst = text.AppendUint(append(appendUints(dst, l.inode, l.session), byte(l.mode)), l.deadline)
	if l.space == 0 {
		return dst
	}
	return appendUints(append(dst, byte(l.space)), l.start, l.length)
}

type retry struct {
	id, leaseTime uint64
	reply         string
}

func readRetry(value string) retry {
	f := text.Fields(value)
	r := retry{id: f.Uint(), leaseTime: f.Uint()}
	r.reply = string(f)
	return r
}

func (r retry) appendTo(dst []byte) []byte {
	return append(appendUints(dst, r.id, r.leaseTime), r.reply...)
}

// retryUnits returns what a retry record counts for, and 0 for none. A reply is never empty.
func retryUnits(value string) int {
	if value == "" {
		return 0
	}
	return 1 + len(readRetry(value).reply)/meta.RetryUnitBytes
}

func (s *scribe) retryKey(session, id uint64) string {
	key := binary.BigEndian.AppendUint64(append(s.Begin(), retries), session)
	return s.End(binary.BigEndian.AppendUint16(key, uint16(id%meta.RetrySlots)))
}

// session is zero if there is none, and so seems ended.
type session struct {
	name                       string
	ttlMillis, deadline, floor uint64
}

type standing byte

const (
	live standing = iota
	revoked
	ended
)

func readSession(value string) session {
	f := text.Fields(value)
	return session{f.Text(), f.Uint(), f.Uint(), f.Uint()}
}

func (s session) appendTo(dst []byte) []byte {
	return appendUints(text.AppendString(dst, s.name), s.ttlMillis, s.deadline, s.floor)
}

func (s session) standing() standing {
	switch {
	case s.ttlMillis != 0:
		return live
	case s.deadline != 0:
		return revoked
	}
	return ended
}

type watch struct {
	feed, first, next uint64
	name              string
	user              meta.User
	slot              uint64
	former, current   numbering
	// older are the numberings before the former, the latest first.
	older []numbering
}

func readWatch(value string) watch {
	f := text.Fields(value)
	w := watch{feed: f.Uint(), first: f.Uint(), next: f.Uint(), name: f.Text()}
	w.user = meta.User{UID: uint32(f.Uint()), GID: uint32(f.Uint())}
	for range f.Uint() {
		w.user.Groups = append(w.user.Groups, uint32(f.Uint()))
	}
	w.slot = f.Uint()
	w.former = numbering{f.Uint(), f.Uint()}
	w.current = numbering{f.Uint(), f.Uint()}
	for f != "" {
		w.older = append(w.older, numbering{f.Uint(), f.Uint()})
	}
	return w
}

// watcherOf returns the name in a watch record, without the cost of its groups.
func watcherOf(value string) string {
	f := text.Fields(value)
	f.Uint() // feed
	f.Uint() // first
	f.Uint() // next
	return f.Text()
}

func (w watch) appendTo(dst []byte) []byte {
	dst = text.AppendString(appendUints(dst, w.feed, w.first, w.next), w.name)
	dst = appendUints(dst, uint64(w.user.UID), uint64(w.user.GID), uint64(len(w.user.Groups)))
	for _, group := range w.user.Groups {
		dst = text.AppendUint(dst, uint64(group))
	}
	dst = appendUints(dst, w.slot, w.former.gap, w.former.shift, w.current.gap, w.current.shift)
	for _, n := range w.older {
		dst = appendUints(dst, n.gap, n.shift)
	}
	return dst
}

type endedFeed struct {
	first, next uint64
	name        string
}

func readEndedFeed(value string) endedFeed {
	f := text.Fields(value)
	e := endedFeed{first: f.Uint(), next: f.Uint()}
	e.name = string(f)
	return e
}

func (e endedFeed) appendTo(dst []byte) []byte {
	return append(appendUints(dst, e.first, e.next), e.name...)
}

type job struct {
	again            byte
	position, origin place
	body             string
}

func readJob(value string) job {
	f := text.Fields(value)
	j := job{again: f.Byte(), position: place{f.Uint(), f.Text()}, origin: place{f.Uint(), f.Text()}}
	j.body = string(f)
	return j
}

func (j job) appendTo(dst []byte) []byte {
	return append(j.origin.appendTo(j.position.appendTo(append(dst, j.again))), j.body...)
}

func (p place) appendTo(dst []byte) []byte {
	return text.AppendString(text.AppendUint(dst, p.directory), p.name)
}

func appendUints(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = text.AppendUint(dst, n)
	}
	return dst
}

// list is a count followed by that many items, as a node holds its small xattrs and its holds. It is empty if there are none.
type list string

// items returns the strings of a list whose items have so many each.
func (l list) items(width int) (strings []string) {
	f := text.Fields(l)
	for range f.Uint() * uint64(width) {
		strings = append(strings, f.Text())
	}
	return strings
}

func (l list) count() uint64 {
	f := text.Fields(l)
	return f.Uint()
}

func takeList(f *text.Fields, width int) list {
	whole := *f
	for range f.Uint() * uint64(width) {
		f.Text()
	}
	return list(whole[:len(whole)-len(*f)])
}

// find returns the strings after the name in the item that has it.
func (l list) find(name string, width int) (value string, ok bool) {
	f := text.Fields(l)
	for range f.Uint() {
		ok = f.Text() == name
		for range width - 1 {
			value = f.Text()
		}
		if ok {
			return value, true
		}
	}
	return "", false
}

// edited returns a list without the item that has a name, and with a new one in its place if that is given.
func (s *scribe) edited(l list, width int, name string, item ...string) list {
	items := l.items(width)
	at := 0
	for at < len(items) && items[at] < name {
		at += width
	}
	end := at
	if at < len(items) && items[at] == name {
		end += width
	}
	items = slices.Replace(items, at, end, item...)
	if len(items) == 0 {
		return ""
	}
	encoded := text.AppendUint(s.Begin(), uint64(len(items)/width))
	for _, item := range items {
		encoded = text.AppendString(encoded, item)
	}
	return list(s.End(encoded))
}

// The number of strings in an item of each list.
const (
	holdWidth  = 1
	xattrWidth = 2
)

// encode returns a value as a string.
func encode[T interface{ appendTo([]byte) []byte }](s *scribe, value T) string {
	return s.End(value.appendTo(s.Begin()))
}
