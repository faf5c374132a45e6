package live

import (
	"iter"
	"math"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/meta"
)

// The rows of the live tables, and their forms as records (spec/SPEC.md §2).

// Globals is the one row that holds the counters. Its Base is 0 before genesis.
type Globals struct {
	Base, LongestTermSeconds uint64
	SessionCursor            uint64
	RetryCursor, RetryTime   uint64
	FeedCursor, JobCursor    uint64
	// Leap is 0 if the record has none.
	Leap uint64
}

// single is the form of a table that has one row.
func single[V comparable](table byte, write func(*field.Writer, V), read func(*field.Reader) V) form[struct{}, V] {
	return form[struct{}, V]{table, func(*field.Writer, struct{}) {}, func(*field.Reader) struct{} { return struct{}{} }, write, read}
}

var globalsForm = single(field.Globals,
	func(w *field.Writer, g Globals) {
		for _, n := range [...]uint64{g.Base, g.LongestTermSeconds, g.SessionCursor, g.RetryCursor, g.RetryTime, g.FeedCursor, g.JobCursor} {
			w.Uint(n)
		}
		if g.Leap != 0 {
			w.Uint(g.Leap)
		}
	},
	func(r *field.Reader) Globals {
		return Globals{r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint()}
	})

// Audit is the one row with the audit log's settings and ends.
type Audit struct {
	Mode               meta.AuditMode
	Limit, First, Next uint64
	Archived           int64
	Head               meta.Digest
}

// Exists reports whether the cell has ever had a log.
func (a Audit) Exists() bool { return a.Next != 0 }

// Encode writes the record's value.
func (a Audit) Encode(w *field.Writer) {
	w.Byte(byte(a.Mode))
	w.Uint(a.Limit)
	w.Uint(a.First)
	w.Uint(a.Next)
	w.Int(a.Archived)
	w.Raw(a.Head[:])
}

var auditForm = single(field.Audit,
	func(w *field.Writer, a Audit) { a.Encode(w) },
	func(r *field.Reader) Audit {
		a := Audit{Mode: meta.AuditMode(r.Byte()), Limit: r.Uint(), First: r.Uint(), Next: r.Uint(), Archived: r.Int()}
		copy(a.Head[:], *r)
		return a
	})

// numbered is the form of a table whose key is one number.
func numbered[V comparable](table byte, write func(*field.Writer, V), read func(*field.Reader) V) form[uint64, V] {
	return form[uint64, V]{table, (*field.Writer).Be64, (*field.Reader).Be64, write, read}
}

// Account is the figures of a volume, or of the rest of the tree.
type Account struct {
	Exists               bool
	Files, Bytes         int64
	FileLimit, ByteLimit uint64
}

var accountForm = numbered(field.Accounts,
	func(w *field.Writer, a Account) {
		w.Int(a.Files)
		w.Int(a.Bytes)
		w.Uint(a.FileLimit)
		w.Uint(a.ByteLimit)
	},
	func(r *field.Reader) Account { return Account{true, r.Int(), r.Int(), r.Uint(), r.Uint()} })

// GaugeKey names a gauge.
type GaugeKey struct{ Kind, Number uint64 }

var gaugeForm = form[GaugeKey, int64]{
	table: field.Gauges,
	writeKey: func(w *field.Writer, k GaugeKey) {
		w.Be64(k.Kind)
		w.Be64(k.Number)
	},
	readKey:    func(r *field.Reader) GaugeKey { return GaugeKey{r.Be64(), r.Be64()} },
	writeValue: (*field.Writer).Int,
	readValue:  (*field.Reader).Int,
}

// Session is a session in any state.
type Session struct {
	Exists               bool
	Name                 string
	TTL, Deadline, Floor uint64
}

// Live reports whether the session answers requests.
func (s Session) Live() bool { return s.TTL != 0 }

// Revoked reports whether the session only waits for its deadline.
func (s Session) Revoked() bool { return s.TTL == 0 && s.Deadline != 0 }

// Ended reports whether the session only waits for the purge.
func (s Session) Ended() bool { return s.Exists && !s.HasTimer() }

// HasTimer reports whether the session is live or revoked.
func (s Session) HasTimer() bool { return s.TTL != 0 || s.Deadline != 0 }

var sessionForm = numbered(field.Sessions,
	func(w *field.Writer, s Session) {
		w.String(s.Name)
		w.Uint(s.TTL)
		w.Uint(s.Deadline)
		w.Uint(s.Floor)
	},
	func(r *field.Reader) Session { return Session{true, string(r.Bytes()), r.Uint(), r.Uint(), r.Uint()} })

// HandleKey names a handle.
type HandleKey struct{ Session, Handle uint64 }

// Handle is an open inode.
type Handle struct {
	Inode     uint64
	Access    meta.Access
	Directory uint64
	Name      string
}

// Exists reports whether there is such a handle.
func (h Handle) Exists() bool { return h.Inode != 0 }

var handleForm = form[HandleKey, Handle]{
	table: field.Handles,
	writeKey: func(w *field.Writer, k HandleKey) {
		w.Be64(k.Session)
		w.Be64(k.Handle)
	},
	readKey: func(r *field.Reader) HandleKey { return HandleKey{r.Be64(), r.Be64()} },
	writeValue: func(w *field.Writer, h Handle) {
		w.Uint(h.Inode)
		w.Byte(byte(h.Access))
		w.Uint(h.Directory)
		w.Rest(h.Name)
	},
	readValue: func(r *field.Reader) Handle { return Handle{r.Uint(), meta.Access(r.Byte()), r.Uint(), r.Rest()} },
}

// Lease is a lease, or a lock if it has a Space.
type Lease struct {
	Inode, Session, Deadline uint64
	Start, Length            uint64
	Mode                     meta.LeaseMode
	Space                    meta.LockSpace
}

// Exists reports whether there is such a lease.
func (l Lease) Exists() bool { return l.Mode != 0 }

// End returns the first byte after a lock's range.
func (l Lease) End() uint64 {
	if l.Length == 0 {
		return math.MaxInt64 + 1
	}
	return l.Start + l.Length
}

var leaseForm = numbered(field.Leases,
	func(w *field.Writer, l Lease) {
		w.Uint(l.Inode)
		w.Uint(l.Session)
		w.Byte(byte(l.Mode))
		w.Uint(l.Deadline)
		if l.Space != 0 {
			w.Byte(byte(l.Space))
			w.Uint(l.Start)
			w.Uint(l.Length)
		}
	},
	func(r *field.Reader) Lease {
		return Lease{
			Inode: r.Uint(), Session: r.Uint(), Mode: meta.LeaseMode(r.Byte()), Deadline: r.Uint(),
			Space: meta.LockSpace(r.Byte()), Start: r.Uint(), Length: r.Uint(),
		}
	})

// MoveCount is the sequence whose row has the number of moves. Each other row has the directory that moved.
const MoveCount = 0

var moveForm = numbered(field.Moves, (*field.Writer).Uint, (*field.Reader).Uint)

// ArrivalCount is the slot whose row has only a Sequence, which is the last.
const ArrivalCount = 0

// Arrival says that an inode was given a place in a directory.
type Arrival struct{ Sequence, Inode, Directory uint64 }

var arrivalForm = numbered(field.Arrivals,
	func(w *field.Writer, a Arrival) {
		w.Uint(a.Sequence)
		if a.Inode != 0 {
			w.Uint(a.Inode)
			w.Uint(a.Directory)
		}
	},
	func(r *field.Reader) Arrival { return Arrival{r.Uint(), r.Uint(), r.Uint()} })

// RetryKey names a retry record.
type RetryKey struct{ Session, Slot uint64 }

// RetryKeyOf returns where the answer to a session's request is kept.
func RetryKeyOf(session, id uint64) RetryKey { return RetryKey{session, id % meta.RetrySlots} }

// Retry is a kept answer.
type Retry struct {
	ID, LeaseTime uint64
	Reply         string
}

// Exists reports whether the slot has a record.
func (r Retry) Exists() bool { return r.Reply != "" }

func (r Retry) units() int {
	if !r.Exists() {
		return 0
	}
	return 1 + len(r.Reply)/meta.RetryUnitBytes
}

var retryForm = form[RetryKey, Retry]{
	table: field.Retries,
	writeKey: func(w *field.Writer, k RetryKey) {
		w.Be64(k.Session)
		w.Byte(byte(k.Slot >> 8))
		w.Byte(byte(k.Slot))
	},
	readKey: func(r *field.Reader) RetryKey { return RetryKey{r.Be64(), uint64(r.Byte())<<8 | uint64(r.Byte())} },
	writeValue: func(w *field.Writer, r Retry) {
		w.Uint(r.ID)
		w.Uint(r.LeaseTime)
		w.Rest(r.Reply)
	},
	readValue: func(r *field.Reader) Retry { return Retry{r.Uint(), r.Uint(), r.Rest()} },
}

var sharesForm = form[string, uint64]{field.Shares, (*field.Writer).Rest, (*field.Reader).Rest, (*field.Writer).Uint, (*field.Reader).Uint}

// Class says whose feed a watch is.
type Class uint8

// The classes of feed.
const (
	SuperuserClass Class = iota
	OwnerClass
)

// WatchKey names a watch record.
type WatchKey struct {
	Directory uint64
	Class     Class
}

// Watch is a directory's feed.
type Watch struct {
	Feed, First, Next uint64
	Name              string
	UID, GID          uint32
	// Groups is their count and each of them, as the record has it.
	Groups          string
	Slot            uint64
	Former, Present Stretch
	// Older is the stretches before Former, as the record has them.
	Older string
}

// Stretch is a feed's sequences from Gap on, whose cursors are higher by Shift.
type Stretch struct{ Gap, Shift uint64 }

// Stretches yields each of the feed's with its end, from the newest.
func (w *Watch) Stretches() iter.Seq2[Stretch, uint64] {
	return func(yield func(Stretch, uint64) bool) {
		more := yield(w.Present, w.Next) && yield(w.Former, w.Present.Gap)
		if !more {
			return
		}
		end := w.Former.Gap
		for older := field.Reader(w.Older); more && len(older) > 0; {
			s := Stretch{older.Uint(), older.Uint()}
			more = yield(s, end)
			end = s.Gap
		}
	}
}

// Exists reports whether there is such a feed.
func (w Watch) Exists() bool { return w.Groups != "" }

var watchForm = form[WatchKey, Watch]{
	table: field.Watches,
	writeKey: func(w *field.Writer, k WatchKey) {
		w.Be64(k.Directory)
		w.Byte(byte(k.Class))
	},
	readKey: func(r *field.Reader) WatchKey { return WatchKey{r.Be64(), Class(r.Byte())} },
	writeValue: func(w *field.Writer, watch Watch) {
		w.Uint(watch.Feed)
		w.Uint(watch.First)
		w.Uint(watch.Next)
		w.String(watch.Name)
		w.Uint(uint64(watch.UID))
		w.Uint(uint64(watch.GID))
		w.Rest(watch.Groups)
		for _, n := range [...]uint64{watch.Slot, watch.Former.Gap, watch.Former.Shift, watch.Present.Gap, watch.Present.Shift} {
			w.Uint(n)
		}
		w.Rest(watch.Older)
	},
	readValue: func(r *field.Reader) Watch {
		return Watch{
			Feed: r.Uint(), First: r.Uint(), Next: r.Uint(), Name: string(r.Bytes()),
			UID: uint32(r.Uint()), GID: uint32(r.Uint()), Groups: readGroups(r),
			Slot: r.Uint(), Former: Stretch{r.Uint(), r.Uint()}, Present: Stretch{r.Uint(), r.Uint()}, Older: r.Rest(),
		}
	},
}

func readGroups(r *field.Reader) string {
	from := *r
	for left := r.Uint(); left > 0 && len(*r) > 0; left-- {
		r.Uint()
	}
	return string(from[:len(from)-len(*r)])
}

// EndedFeed is the events that the purge has yet to delete.
type EndedFeed struct {
	Exists      bool
	First, Next uint64
	Name        string
}

var endedFeedForm = numbered(field.EndedFeeds,
	func(w *field.Writer, f EndedFeed) {
		w.Uint(f.First)
		w.Uint(f.Next)
		w.Rest(f.Name)
	},
	func(r *field.Reader) EndedFeed { return EndedFeed{true, r.Uint(), r.Uint(), r.Rest()} })
