package meta

import (
	"encoding/binary"
	"iter"
)

// Attr is an inode.
type Attr struct {
	Inode    uint64
	Type     Type
	Mode     uint32
	UID, GID uint32
	Nlink    uint64
	Size     uint64 // for a directory, its number of entries
	Parent   uint64
	Version  uint64

	Atime, Mtime, Ctime int64 // nanoseconds since 1970

	Digest  Digest
	Locator string
	Text    string // a symlink's target, or a directory's own name
	Device  uint64
	Xattrs  uint32

	RetainMode    RetainMode
	RetainUntil   int64
	DefaultMode   RetainMode // a default retention, which only rules older than Rules6 set
	DefaultPeriod uint64     // seconds
	Holds         []string
	Watched       bool

	// SmallXattrs comes only in a listing with the flag WithXattrs, and only if the
	// caller may read the inode. It holds them all if its length is Xattrs.
	SmallXattrs []Xattr
}

// Xattr is an extended attribute.
type Xattr struct{ Name, Value string }

// Lease is a granted lease. Its ID is its fencing token: a later grant always
// has a higher one.
type Lease struct {
	ID       uint64
	Inode    uint64
	Mode     LeaseMode
	Deadline uint64 // lease time
}

// Range is the bytes that a lock covers. Length 0 means all from Start on.
type Range struct{ Start, Length uint64 }

// Uncounted is the figure of an account that has lost count. It stays
// until SetUsage, and is above every limit. So is a figure below zero.
const Uncounted = 1<<63 - 1

// Event is one change beneath a watched directory.
type Event struct {
	Sequence uint64
	Kind     EventKind
	Time     int64
	Caller   string
	UID      uint32
	Inode    uint64
	// Path leads from the watched directory. One that would be
	// longer than MaxEventPath is a slash and the last name.
	Path   string
	Detail EventDetail // only with the flag WithDetails
}

// Missed is a flag of events, and of no request. It says that the feed may lack
// earlier changes of this file or of files beneath this directory, or show this one twice (spec/SPEC.md §12).
const Missed Flags = 1 << 15

// EventDetail says what the write behind an event did.
type EventDetail struct {
	Op    Op
	Flags Flags // only Override, Default and Missed
	// Detail is the Set of a SetAttr, or the RetainMode of a Retain, a MakeVault or a Rename with AndRetain.
	Detail uint64
	// Term is the Until of a Retain, or the Period of a default or a vault.
	Term int64
	// Text names the xattr or hold.
	Text      string
	Directory uint64 // that holds the entry
}

// Usage is what a volume, or the rest of the cell, holds and may hold. A limit of 0 is none.
type Usage struct {
	Account              uint64 // the volume's directory, or Root
	Files, Bytes         int64
	FileLimit, ByteLimit uint64
}

// Vault is a directory beneath which every file is locked once it has settled.
type Vault struct {
	Inode         uint64
	Mode          RetainMode
	PeriodSeconds uint64
	SettleMillis  uint64
}

// Place is a name in a directory. In a reply to Places, a name that ends with
// a slash is only the beginning of the entry's.
type Place struct {
	Directory uint64
	Name      string
}

// Moves is a part of a cell's list of the directories that have changed their parents (spec/SPEC.md §7).
type Moves struct {
	// Leap changes when the cell is recovered or imported. Counts from before that mean nothing.
	Leap uint64
	// Count is the sequence of the latest move.
	Count uint64
	// Directories are those of the moves that follow the request's Cursor. There are none if the first of those is no longer kept.
	Directories []uint64
	// Arrivals takes the place of Directories with the flag Arrivals. Count is then that of arrivals.
	Arrivals []Arrival
}

// Arrival says that a Rename or a Link gave an inode a place in a directory.
type Arrival struct{ Inode, Directory uint64 }

// History is what a cell remembers of an inode's past (spec/SPEC.md §10).
type History struct {
	// Opened is the wall time at which a directory's mode last widened, or its owner, group or parent changed, or else 0.
	Opened int64
	// Overwritten is the deadline of the trash record of a file's last overwrite, or 0 if none was recorded.
	Overwritten uint64
	// Switched is the wall time since which the cell has followed Rules8. Opened knows nothing from before it.
	Switched int64
}

// Reply is the answer to any request. Sections that it lacks are left zero.
type Reply struct {
	Code    Code
	Attr    Attr
	Page    Page
	More    bool
	Session uint64
	Handle  uint64
	Lease   Lease
	Range   Range
	Value   string
	Names   []string
	Events  []Event
	Cursor  uint64
	Usage   Usage
	Vault   Vault
	Places  []Place
	Moves   *Moves
	Trash   []Trashed
	Gauges  *Gauges
	Cache   *CacheLease
	History *History
	Audit   *Audit
	// Touched is the wall time at which a file was given its mtime, or 0 if a save gave it. It is nil before Rules9.
	Touched *int64
}

// Page is the entries of one List reply. They are decoded only when visited,
// because listings are most of the bytes that a client receives.
type Page struct {
	sections string
	// cell is the index of the cell that sent the sections. merged, unless nil, replaces them.
	cell   int
	merged *[]Entry
	// Len is the number of entries, and Last the name of the last one.
	Len  int
	Last string
}

// All yields each name with its attributes, which are valid until the next.
func (p Page) All() iter.Seq2[string, *Attr] {
	return func(yield func(string, *Attr) bool) {
		if p.merged != nil {
			for _, entry := range *p.merged {
				if !yield(entry.Name, &entry.Attr) {
					return
				}
			}
		}
		var attr Attr
		for r := (reader{rest: p.sections}); r.byte() == tagEntry; {
			name := r.str()
			if attr.Decode(r.u64(), r.str()) != nil {
				return
			}
			attr.SmallXattrs = r.xattrs()
			attr.globalize(p.cell)
			if !yield(name, &attr) {
				return
			}
		}
	}
}

const (
	tagAttr = iota + 1
	tagEntry
	tagMore
	tagSession
	tagHandle
	tagLease
	tagValue
	tagName
	tagEvent
	tagCursor
	tagRange
	tagXattr
	tagDetail
	tagUsage
	tagVault
	tagPlace
	tagMoves
	tagTrash
	tagGauges
	tagCache
	tagHistory
	tagArrivals
	tagAudit
	tagPage
	tagTouched
)

// skipTag consumes the next section's tag, if it is the given one.
func (r *reader) skipTag(tag byte) bool {
	if r.rest == "" || r.rest[0] != tag {
		return false
	}
	r.rest = r.rest[1:]
	return true
}

// AttrAlone cuts off what follows the attributes with which a successful reply begins.
func AttrAlone(reply []byte) []byte {
	r := reader{rest: string(reply)}
	r.byte()
	r.skipAttr()
	return reply[:len(reply)-len(r.rest)]
}

// xattrs reads the xattr sections that follow an entry.
func (r *reader) xattrs() []Xattr {
	var xattrs []Xattr
	for r.skipTag(tagXattr) {
		xattrs = append(xattrs, Xattr{Name: r.str(), Value: r.str()})
	}
	return xattrs
}

func (r *reader) skipAttr() {
	if r.skipTag(tagAttr) {
		r.u64()
		r.str()
	}
}

// event reads what follows an event's cursor.
func (r *reader) event(cursor uint64) Event {
	return Event{
		Sequence: cursor, Kind: EventKind(r.byte()), Time: r.int(),
		Caller: r.str(), UID: r.u32(), Inode: r.u64(), Path: r.str(), Detail: r.detail(),
	}
}

// detail reads the detail section that may follow an event.
func (r *reader) detail() EventDetail {
	present := r.skipTag(tagDetail)
	if !present {
		return EventDetail{}
	}
	return EventDetail{Op: Op(r.byte()), Flags: Flags(r.u32()), Detail: r.u64(), Term: r.int(), Text: r.str(), Directory: r.u64()}
}

func (r *reader) moves() *Moves {
	moves := &Moves{Leap: r.u64(), Count: r.u64()}
	for range r.uint(MaxList) {
		moves.Directories = append(moves.Directories, r.u64())
	}
	return moves
}

func (r *reader) arrivals() *Moves {
	moves := &Moves{Leap: r.u64(), Count: r.u64()}
	for range r.uint(MaxList) {
		moves.Arrivals = append(moves.Arrivals, Arrival{Inode: r.u64(), Directory: r.u64()})
	}
	return moves
}

// Decode fills p from a reply's bytes. The strings of p share the memory of src.
func (p *Reply) Decode(src string) error {
	r := reader{rest: src}
	*p = Reply{Code: Code(r.byte())}
	for r.rest != "" {
		section := r.rest
		switch r.byte() {
		case tagAttr:
			if p.Attr.Decode(r.u64(), r.str()) != nil {
				r.fail()
			}
		case tagEntry:
			if p.Page.Len == 0 {
				p.Page.sections = section
			}
			p.Page.Len++
			p.Page.Last = r.str()
			r.u64()
			r.str()
			for r.skipTag(tagXattr) {
				r.str()
				r.str()
			}
		case tagMore:
			p.More = true
		case tagSession:
			p.Session = r.u64()
		case tagHandle:
			if handle := r.take(8); handle != "" {
				p.Handle = binary.BigEndian.Uint64([]byte(handle))
			}
		case tagLease:
			p.Lease = Lease{ID: r.u64(), Inode: r.u64(), Mode: LeaseMode(r.byte()), Deadline: r.u64()}
		case tagValue:
			p.Value = r.str()
		case tagName:
			p.Names = append(p.Names, r.str())
		case tagEvent:
			p.Events = append(p.Events, r.event(r.u64()))
		case tagCursor:
			p.Cursor = r.u64()
		case tagRange:
			p.Range = Range{Start: r.u64(), Length: r.u64()}
		case tagUsage:
			p.Usage = Usage{Account: r.u64(), Files: r.int(), Bytes: r.int(), FileLimit: r.u64(), ByteLimit: r.u64()}
		case tagVault:
			p.Vault = Vault{Inode: r.u64(), Mode: RetainMode(r.byte()), PeriodSeconds: r.u64(), SettleMillis: r.u64()}
		case tagPlace:
			p.Places = append(p.Places, Place{Directory: r.u64(), Name: r.str()})
		case tagMoves:
			p.Moves = r.moves()
		case tagTrash:
			p.Trash = append(p.Trash, r.trashed())
		case tagGauges:
			p.Gauges = r.gauges()
		case tagCache:
			p.Cache = r.cacheLease()
		case tagHistory:
			p.History = &History{Opened: r.int(), Overwritten: r.u64(), Switched: r.int()}
		case tagArrivals:
			p.Moves = r.arrivals()
		case tagAudit:
			p.Audit = r.audit()
		case tagTouched:
			p.Touched = new(r.int())
		default:
			r.fail()
		}
	}
	if r.failed || p.Code > LastCode {
		return ErrMalformed
	}
	return nil
}

const (
	hasDigest = 1 << iota
	hasLocator
	hasText
	hasDevice
	hasXattrs
	hasRetention
	hasHolds
	isWatched
)

// Decode fills a from an inode record. The strings of a share its memory.
func (a *Attr) Decode(inode uint64, record string) error {
	r := reader{rest: record}
	*a = Attr{
		Inode: inode, Type: Type(r.byte()), Mode: r.u32(), UID: r.u32(), GID: r.u32(),
		Nlink: r.u64(), Size: r.u64(), Parent: r.u64(), Version: inode + r.u64(), Ctime: r.int(),
	}
	a.Mtime = a.Ctime + r.int()
	a.Atime = a.Ctime + r.int()
	extras := r.byte()
	if extras&hasDigest != 0 {
		copy(a.Digest[:], r.take(uint64(len(a.Digest))))
	}
	if extras&hasLocator != 0 {
		a.Locator = r.str()
	}
	if extras&hasText != 0 {
		a.Text = r.str()
	}
	if extras&hasDevice != 0 {
		a.Device = r.u64()
	}
	if extras&hasXattrs != 0 {
		a.Xattrs = r.u32()
	}
	if extras&hasRetention != 0 {
		a.RetainMode, a.RetainUntil = RetainMode(r.byte()), r.int()
		a.DefaultMode, a.DefaultPeriod = RetainMode(r.byte()), r.u64()
	}
	if extras&hasHolds != 0 {
		for range r.uint(MaxHolds) {
			a.Holds = append(a.Holds, r.str())
		}
	}
	a.Watched = extras&isWatched != 0
	if r.failed || r.rest != "" {
		return ErrMalformed
	}
	return nil
}
