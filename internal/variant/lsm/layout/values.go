package layout

import "ledgerline/meta"

// Place is a name in a directory. It is also the value of a parent record.
type Place struct {
	Directory uint64
	Name      string
}

// ParsePlace reads a parent record.
func ParsePlace(value []byte) Place {
	in := Reader{value}
	directory := in.Uint()
	return Place{directory, string(in.Rest)}
}

// Encode returns a parent record.
func (p Place) Encode() []byte { return NewWriter(8 + len(p.Name)).Uint(p.Directory).RawString(p.Name) }

// Account is the figures and limits of a volume.
type Account struct {
	Files, Bytes         int64
	FileLimit, ByteLimit uint64
}

// ParseAccount reads an account. One that has no record is all zeros.
func ParseAccount(value []byte) Account {
	in := Reader{value}
	return Account{in.Int(), in.Int(), in.Uint(), in.Uint()}
}

// Encode returns the record.
func (a Account) Encode() []byte {
	return NewWriter(16).Int(a.Files).Int(a.Bytes).Uint(a.FileLimit).Uint(a.ByteLimit)
}

// IsLost reports whether a figure has lost count (§10).
func IsLost(figure int64) bool { return figure < 0 || figure == meta.Uncounted }

// Moved returns a figure that has been moved by the difference of two amounts.
func Moved(figure int64, up, down uint64) int64 {
	switch {
	case IsLost(figure):
		return figure
	case up < down:
		return figure - int64(min(down-up, uint64(figure)))
	}
	return figure + int64(min(up-down, uint64(meta.Uncounted-figure)))
}

// GlobalValues is the globals record.
type GlobalValues struct {
	Base, LongestTerm                                            uint64
	SessionCursor, RetryCursor, RetryTime, FeedCursor, JobCursor uint64
	// Leap is 0 if the record has none.
	Leap uint64
}

// ParseGlobals reads the globals. Before genesis they are all zeros.
func ParseGlobals(value []byte) GlobalValues {
	in := Reader{value}
	return GlobalValues{in.Uint(), in.Uint(), in.Uint(), in.Uint(), in.Uint(), in.Uint(), in.Uint(), in.Uint()}
}

// Encode returns the record.
func (g GlobalValues) Encode() []byte {
	out := NewWriter(32).Uint(g.Base).Uint(g.LongestTerm).Uint(g.SessionCursor)
	out = out.Uint(g.RetryCursor).Uint(g.RetryTime).Uint(g.FeedCursor).Uint(g.JobCursor)
	if g.Leap != 0 {
		out = out.Uint(g.Leap)
	}
	return out
}

// The further bits of a handle's access.
const (
	// Depositing says that it may write a file in a vault.
	Depositing meta.Access = 4
	// Creating says that it came with the making of its file.
	Creating meta.Access = 8
)

// Handle is an open file.
type Handle struct {
	Inode  uint64
	Access meta.Access
	Place  Place
}

// ParseHandle reads a handle record.
func ParseHandle(value []byte) Handle {
	in := Reader{value}
	inode := in.Uint()
	access := meta.Access(in.Byte())
	return Handle{inode, access, ParsePlace(in.Rest)}
}

// ParseHandleHead reads a handle record as far as its access, which allocates nothing.
func ParseHandleHead(value []byte) (inode uint64, access meta.Access) {
	in := Reader{value}
	return in.Uint(), meta.Access(in.Byte())
}

// Encode returns the record.
func (h Handle) Encode() []byte {
	return NewWriter(12 + len(h.Place.Name)).Uint(h.Inode).Byte(byte(h.Access)).Uint(h.Place.Directory).RawString(h.Place.Name)
}

// Lease is a lease, or with a Space a lock.
type Lease struct {
	Inode, Session, Deadline uint64
	Start, Length            uint64
	Mode                     meta.LeaseMode
	Space                    meta.LockSpace
}

// ParseLease reads a lease record. One that does not exist has session 0.
func ParseLease(value []byte) (l Lease) {
	if value == nil {
		return l
	}
	in := Reader{value}
	l.Inode = in.Uint()
	l.Session = in.Uint()
	l.Mode = meta.LeaseMode(in.Byte())
	l.Deadline = in.Uint()
	if len(in.Rest) == 0 {
		return l
	}
	l.Space = meta.LockSpace(in.Byte())
	l.Start = in.Uint()
	l.Length = in.Uint()
	return l
}

// Encode returns the record.
func (l Lease) Encode() []byte {
	out := NewWriter(16).Uint(l.Inode).Uint(l.Session).Byte(byte(l.Mode)).Uint(l.Deadline)
	if l.Space != 0 {
		out = out.Byte(byte(l.Space)).Uint(l.Start).Uint(l.Length)
	}
	return out
}

// Clashes reports whether two locks on one inode conflict, unless one is dead (§9).
func (l Lease) Clashes(other Lease) bool {
	overlap := l.Start < other.end() && other.Start < l.end()
	return overlap && l.Space == other.Space && l.Session != other.Session && (l.Mode == meta.Exclusive || other.Mode == meta.Exclusive)
}

func (l Lease) end() uint64 {
	if l.Length == 0 {
		return 1 << 63
	}
	return l.Start + l.Length
}

// Retry is the kept answer to a write.
type Retry struct {
	ID, LeaseTime uint64
	Reply         []byte
}

// RetryKey returns the key of the slot that a request ID has.
func RetryKey(session, id uint64) Key { return Retries.Pair(session, id%meta.RetrySlots) }

// ParseRetry reads a retry record. One that does not exist has ID 0.
func ParseRetry(value []byte) Retry {
	in := Reader{value}
	id := in.Uint()
	leaseTime := in.Uint()
	return Retry{id, leaseTime, in.Rest}
}

// Encode returns the record.
func (r Retry) Encode() []byte {
	return NewWriter(10 + len(r.Reply)).Uint(r.ID).Uint(r.LeaseTime).Raw(r.Reply)
}

// Session is a session record.
type Session struct {
	Name                 []byte
	TTL, Deadline, Floor uint64
}

// ParseSession reads a session record. One that does not exist is not live.
func ParseSession(value []byte) Session {
	in := Reader{value}
	return Session{in.Bytes(), in.Uint(), in.Uint(), in.Uint()}
}

// IsLive reports whether the session answers requests.
func (s Session) IsLive() bool { return s.TTL != 0 }

// IsEnded reports whether the session only waits for the purge.
func (s Session) IsEnded() bool { return s.TTL == 0 && s.Deadline == 0 }

// Encode returns the record.
func (s Session) Encode() []byte {
	return NewWriter(16 + len(s.Name)).Bytes(s.Name).Uint(s.TTL).Uint(s.Deadline).Uint(s.Floor)
}

// Watch is a watch record.
type Watch struct {
	Feed
	// Watcher is the middle of the record, which no event changes.
	Watcher []byte
}

// ParseWatch reads a watch record.
func ParseWatch(value []byte) (w Watch) {
	in := Reader{value}
	w.Feed = Feed{Number: in.Uint(), First: in.Uint(), Next: in.Uint()}
	from := in.Rest
	in.skipWatcher()
	w.Watcher = from[:len(from)-len(in.Rest)]
	w.Slot = in.Uint()
	w.former = in.stretch()
	w.present = in.stretch()
	w.older = in.Rest
	return w
}

func (r *Reader) skipWatcher() {
	r.Bytes()
	r.Uint()
	r.Uint()
	for range min(r.Uint(), meta.MaxGroups) {
		r.Uint()
	}
}

// Encode returns the record.
func (w Watch) Encode() []byte {
	out := NewWriter(56 + len(w.Watcher) + len(w.older)).Uint(w.Number).Uint(w.First).Uint(w.Next).Raw(w.Watcher)
	return out.Uint(w.Slot).stretch(w.former).stretch(w.present).Raw(w.older)
}

// EncodeWatcher returns the middle of a caller's watch record.
func EncodeWatcher(caller *meta.Caller) []byte {
	out := Writer(nil).String(caller.Name).Uint(uint64(caller.UID)).Uint(uint64(caller.GID)).Uint(uint64(len(caller.Groups)))
	for _, group := range caller.Groups {
		out = out.Uint(uint64(group))
	}
	return out
}

// Caller returns who watches.
func (w Watch) Caller() (caller meta.Caller) {
	in := Reader{w.Watcher}
	caller.Name = string(in.Bytes())
	caller.UID = uint32(in.Uint())
	caller.GID = uint32(in.Uint())
	for range min(in.Uint(), meta.MaxGroups) {
		caller.Groups = append(caller.Groups, uint32(in.Uint()))
	}
	return caller
}

// EndedFeed is a feed whose events wait for the purge.
type EndedFeed struct {
	First, Next uint64
	Name        string
}

// ParseEndedFeed reads an ended feed.
func ParseEndedFeed(value []byte) EndedFeed {
	in := Reader{value}
	first := in.Uint()
	next := in.Uint()
	return EndedFeed{first, next, string(in.Rest)}
}

// Encode returns the record.
func (f EndedFeed) Encode() []byte { return Writer(nil).Uint(f.First).Uint(f.Next).RawString(f.Name) }

// Job is a change that has yet to be announced at a file's other links.
type Job struct {
	Again            bool
	Position, Origin Place
	Body             []byte
}

// ParseJob reads a job. One that does not exist is before its first place.
func ParseJob(value []byte) (j Job) {
	in := Reader{value}
	j.Again = in.Byte() != 0
	j.Position = Place{in.Uint(), string(in.Bytes())}
	j.Origin = Place{in.Uint(), string(in.Bytes())}
	j.Body = in.Rest
	return j
}

// Encode returns the record.
func (j Job) Encode() []byte {
	out := Writer(nil).Bool(j.Again)
	return out.Uint(j.Position.Directory).String(j.Position.Name).Uint(j.Origin.Directory).String(j.Origin.Name).Raw(j.Body)
}

// Arrival says that an inode was given a place in a directory.
type Arrival struct{ Inode, Directory uint64 }

// ArrivalKey returns the key of the slot that an arrival's sequence has.
func ArrivalKey(sequence uint64) Key { return Arrivals.Of(1 + (sequence-1)%meta.KeptArrivals) }

// ParseArrival reads an arrival record other than the count.
func ParseArrival(value []byte) Arrival {
	in := Reader{value}
	in.Uint()
	return Arrival{in.Uint(), in.Uint()}
}

// Append appends the record.
func (a Arrival) Append(out Writer, sequence uint64) Writer {
	return out.Uint(sequence).Uint(a.Inode).Uint(a.Directory)
}

// ParseUint reads a record that is one number: a name's shares, a move, the arrival count, or the length of a large xattr.
func ParseUint(value []byte) uint64 {
	in := Reader{value}
	return in.Uint()
}
