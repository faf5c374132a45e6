package model

import "ledgerline/meta"

// The tables of §2.
const (
	accountTable   = 'a'
	gaugeTable     = 'b'
	eventTable     = 'c'
	directoryTable = 'd'
	entryTable     = 'e'
	pageTable      = 'f'
	globalsTable   = 'g'
	handleTable    = 'h'
	auditTable     = 'i'
	jobTable       = 'j'
	cacheTable     = 'k'
	leaseTable     = 'l'
	moveTable      = 'm'
	sharedTable    = 'n'
	orphanTable    = 'o'
	backlinkTable  = 'p'
	parentTable    = 'q'
	retryTable     = 'r'
	sessionTable   = 's'
	trashTable     = 't'
	sharesTable    = 'u'
	arrivalTable   = 'v'
	watchTable     = 'w'
	xattrTable     = 'x'
	valueTable     = 'y'
	endedFeedTable = 'z'
)

var (
	rootKey    = key(directoryTable, 0)
	globalsKey = key(globalsTable)
)

// read decodes a record, if there is one.
func read[T any](s *state, key string, decode func(decoder) T) (record T, found bool) {
	value, found := s.records.Get(key)
	if !found {
		return record, false
	}
	return decode(decoder(value)), true
}

type globals struct {
	base, longestTermSeconds uint64
	sessionCursor            uint64
	retryCursor, retryTime   uint64
	feedCursor, jobCursor    uint64
	leap                     uint64 // 0 if it is absent
}

func decodeGlobals(d decoder) globals {
	g := globals{d.uint(), d.uint(), d.uint(), d.uint(), d.uint(), d.uint(), d.uint(), 0}
	if d != "" {
		g.leap = d.uint()
	}
	return g
}

func (g globals) encode() encoder {
	e := encoder{}.uint(g.base).uint(g.longestTermSeconds).uint(g.sessionCursor)
	e = e.uint(g.retryCursor).uint(g.retryTime).uint(g.feedCursor).uint(g.jobCursor)
	if g.leap == 0 {
		return e
	}
	return e.uint(g.leap)
}

func (s *state) globals() globals { return decodeGlobals(decoder(s.need(globalsKey))) }

type account struct {
	files, bytes         int64
	fileLimit, byteLimit uint64
}

func decodeAccount(d decoder) account { return account{d.int(), d.int(), d.uint(), d.uint()} }

func (a account) encode() encoder {
	return encoder{}.int(a.files).int(a.bytes).uint(a.fileLimit).uint(a.byteLimit)
}

func (s *state) account(number uint64) (account, bool) {
	return read(s, key(accountTable, number), decodeAccount)
}

type session struct {
	name                 string
	ttl, deadline, floor uint64
}

func decodeSession(d decoder) session { return session{d.bytes(), d.uint(), d.uint(), d.uint()} }

func (s session) encode() encoder {
	return encoder{}.bytes(s.name).uint(s.ttl).uint(s.deadline).uint(s.floor)
}

func (s session) isLive() bool  { return s.ttl != 0 }
func (s session) isEnded() bool { return s.ttl == 0 && s.deadline == 0 }

// session returns the zero session, which is ended, if there is none.
func (s *state) session(number uint64) session {
	found, _ := read(s, key(sessionTable, number), decodeSession)
	return found
}

// These mark the access of a handle through which a member may be written, and of one that Create gave.
const (
	deposit meta.Access = 4
	maker   meta.Access = 8
)

type handle struct {
	inode     uint64
	access    meta.Access
	directory uint64
	name      string
}

func decodeHandle(d decoder) handle {
	return handle{d.uint(), meta.Access(d.byte()), d.uint(), d.rest()}
}

func (h handle) encode() encoder {
	return encoder{}.uint(h.inode).byte(byte(h.access)).uint(h.directory).rest(h.name)
}

func (s *state) handle(session, number uint64) (handle, bool) {
	return read(s, key(handleTable, session, number), decodeHandle)
}

// lease is an ordinary lease if its space is 0, and otherwise a lock.
type lease struct {
	inode, session uint64
	mode           meta.LeaseMode
	deadline       uint64
	space          meta.LockSpace
	start, length  uint64
}

func decodeLease(d decoder) lease {
	l := lease{inode: d.uint(), session: d.uint(), mode: meta.LeaseMode(d.byte()), deadline: d.uint()}
	if d != "" {
		l.space = meta.LockSpace(d.byte())
		l.start = d.uint()
		l.length = d.uint()
	}
	return l
}

func (l lease) encode() encoder {
	e := encoder{}.uint(l.inode).uint(l.session).byte(byte(l.mode)).uint(l.deadline)
	if l.space == 0 {
		return e
	}
	return e.byte(byte(l.space)).uint(l.start).uint(l.length)
}

func (s *state) lease(number uint64) (lease, bool) {
	return read(s, key(leaseTable, number), decodeLease)
}

type retry struct {
	id, leaseTime uint64
	reply         string
}

func retryKey(session, id uint64) string {
	return string(encoder(key(retryTable, session)).be16(uint16(id % meta.RetrySlots)))
}

func decodeRetry(d decoder) retry { return retry{d.uint(), d.uint(), d.rest()} }
func (r retry) encode() encoder   { return encoder{}.uint(r.id).uint(r.leaseTime).rest(r.reply) }

// feed is a watch record.
type feed struct {
	number, first, next uint64
	name                string
	user                meta.User
	cursors
}

func watchKey(directory uint64, class byte) string {
	return string(encoder(key(watchTable, directory)).byte(class))
}

func decodeFeed(d decoder) feed {
	f := feed{d.uint(), d.uint(), d.uint(), d.bytes(), meta.User{UID: d.id(), GID: d.id()}, cursors{}}
	for range d.uint() {
		f.user.Groups = append(f.user.Groups, d.id())
	}
	f.slot = d.uint()
	former := stretch{d.uint(), d.uint()}
	f.stretches = []stretch{{d.uint(), d.uint()}, former}
	for d != "" {
		f.stretches = append(f.stretches, stretch{d.uint(), d.uint()})
	}
	return f
}

func (f feed) encode() encoder {
	e := encoder{}.uint(f.number).uint(f.first).uint(f.next).bytes(f.name)
	e = e.id(f.user.UID).id(f.user.GID).count(len(f.user.Groups))
	for _, group := range f.user.Groups {
		e = e.id(group)
	}
	e = e.uint(f.slot)
	for _, s := range append([]stretch{f.stretches[1], f.stretches[0]}, f.stretches[2:]...) {
		e = e.uint(s.gap).uint(s.shift)
	}
	return e
}

func (s *state) feed(directory uint64, class byte) (feed, bool) {
	return read(s, watchKey(directory, class), decodeFeed)
}

type endedFeed struct {
	first, next uint64
	name        string
}

func decodeEndedFeed(d decoder) endedFeed { return endedFeed{d.uint(), d.uint(), d.rest()} }
func (f endedFeed) encode() encoder       { return encoder{}.uint(f.first).uint(f.next).rest(f.name) }

// body is what an event says apart from its place.
type body struct {
	kind   meta.EventKind
	time   int64
	caller string
	uid    uint32
	inode  uint64
	op     meta.Op
	flags  uint64
	detail uint64
	term   int64
	text   string
}

func (d *decoder) body() body {
	return body{
		meta.EventKind(d.byte()), d.int(), d.bytes(), d.id(), d.uint(),
		meta.Op(d.byte()), d.uint(), d.uint(), d.int(), d.bytes(),
	}
}

// summary and details are the two halves of a body, which a reply shows apart.
func (e encoder) summary(b body) encoder {
	return e.byte(byte(b.kind)).int(b.time).bytes(b.caller).id(b.uid).uint(b.inode)
}

func (e encoder) details(b body) encoder {
	return e.byte(byte(b.op)).uint(b.flags).uint(b.detail).int(b.term).bytes(b.text)
}

type event struct {
	body
	directory uint64
	path      string
}

func decodeEvent(d decoder) event { return event{d.body(), d.uint(), d.rest()} }

func (v event) encode() encoder {
	return encoder{}.summary(v.body).details(v.body).uint(v.directory).rest(v.path)
}

// link is a place as records hold it.
type link struct {
	directory uint64
	name      string
}

type job struct {
	again            byte
	position, origin link
	body             body
}

func decodeJob(d decoder) job {
	return job{d.byte(), link{d.uint(), d.bytes()}, link{d.uint(), d.bytes()}, d.body()}
}

func (j job) encode() encoder {
	e := encoder{}.byte(j.again).uint(j.position.directory).bytes(j.position.name)
	return e.uint(j.origin.directory).bytes(j.origin.name).summary(j.body).details(j.body)
}
