package meta

import (
	"cmp"
	"encoding/binary"
	"time"
)

// The constants of the trash, and of each user's room (spec/SPEC.md §20).
const (
	SpanMillis     = 3_600_000
	PeriodSpans    = 168
	TrashDeadlines = 16
	TrashFactor    = 4
	RoomUnit       = 256

	// MaxTrashKey is the length of the longest key of any table.
	MaxTrashKey = trashKeyBytes + MaxName

	trashKeyBytes = 1 + 8 + 8 + 1 + 8
	maxSpanMillis = MaxPeriodSeconds * 1000 / PeriodSpans
)

// The kinds of gauge. SetGauge takes one of the last three as its Mode.
const (
	GaugeUsed = iota + 1
	GaugeTrashBytes
	GaugeRecords
	GaugeLapsed
	GaugeSpan
	GaugeRoom
	GaugeTrashLimit
)

// Gauges is what a Usage with the flag WithDetails tells of a cell's trash and room.
type Gauges struct {
	LeaseTime uint64
	// Used is the room that the caller's inodes and trash records take.
	Used int64
	// VolumeBytes and Bytes are the contents that the trash keeps: of the subject's volume, and of the cell.
	VolumeBytes, Bytes uint64
	Records            uint64
	// Lapsed counts the records that no collection took before the purge dropped them.
	Lapsed uint64
	// These are settings, and 0 where the default applies.
	Span, Room, VolumeLimit uint64
}

// Period returns how long a new record is kept at least.
func (g *Gauges) Period() time.Duration {
	return PeriodSpans * time.Duration(cmp.Or(g.Span, SpanMillis)) * time.Millisecond
}

// TrashKind says what put a record in the trash.
type TrashKind uint8

// The kinds of trash record.
const (
	Unlinked         TrashKind = iota + 1 // a name was removed, and its inode lived on
	Destroyed                             // the inode is gone
	Overwritten                           // the contents were replaced
	OverwrittenAgain                      // and that within one span, so the record is kept only for another
)

// TrashKey names a trash record. An orphan's has no place.
type TrashKey struct {
	Deadline uint64 // lease time
	Place
	Version uint64
}

// Request returns one that has k as its position.
func (k TrashKey) Request(op Op) *Request {
	return &Request{Op: op, Cursor: k.Deadline, HintAt: k.Directory, HintName: k.Name, Start: k.Version}
}

// Trashed is a trash record.
type Trashed struct {
	TrashKey
	Kind    TrashKind
	Account uint64
	// Caller and UID are who removed or overwrote it, and Time is when. The end of an orphan has no Caller.
	Caller string
	UID    uint32
	Time   int64
	// Attr is the inode as it was, with its small xattrs but without retention or holds.
	Attr Attr

	key, value string
}

// Append adds the record's section to a reply.
func (t *Trashed) Append(reply []byte) []byte {
	reply = append(binary.AppendUvarint(append(reply, tagTrash), uint64(len(t.key))), t.key...)
	return append(binary.AppendUvarint(reply, uint64(len(t.value))), t.value...)
}

func (t *Trashed) globalize(cell int) {
	t.Directory = InCell(cell, t.Directory)
	t.Account = InCell(cell, t.Account)
	t.Attr.globalize(cell)
}

func (r *reader) gauges() *Gauges {
	figure := func() uint64 { return uint64(r.int()) }
	return &Gauges{r.u64(), r.int(), figure(), figure(), figure(), figure(), figure(), figure(), figure()}
}

func (r *reader) trashed() Trashed {
	t := Trashed{key: r.str(), value: r.str()}
	if len(t.key) < trashKeyBytes {
		r.fail()
		return t
	}
	number := func(offset int) uint64 { return binary.BigEndian.Uint64([]byte(t.key[offset : offset+8])) }
	t.TrashKey = TrashKey{number(1), Place{number(9), t.key[17 : len(t.key)-9]}, number(len(t.key) - 8)}
	value := reader{rest: t.value}
	t.Kind = TrashKind(value.byte())
	t.Account = value.u64()
	t.UID = value.u32()
	t.Time = value.int()
	t.Caller = value.str()
	t.Attr = value.node()
	t.Attr.Parent = t.Directory
	if value.failed {
		r.fail()
	}
	return t
}

// The parts of a node (spec/SPEC.md §2), as far as a new file can be given them.
const (
	digestPart = 1 << iota
	locatorPart
	smallPart
	prefixPart
	memberPart
	subdirectoriesPart
	linksPart
	targetPart
	devicePart
	largePart
)

func (r *reader) node() Attr {
	a := Attr{Type: Type(r.byte()), Nlink: 1}
	parts := r.u64()
	a.Inode = r.u64()
	a.Version = a.Inode + r.u64()
	a.Mode, a.UID, a.GID = r.u32(), r.u32(), r.u32()
	a.Size = r.u64()
	a.Ctime = r.int()
	a.Mtime = a.Ctime + r.int()
	a.Atime = a.Ctime + r.int()
	for part := uint64(digestPart); part <= largePart; part <<= 1 {
		r.part(parts&part, &a)
	}
	return a
}

func (r *reader) part(part uint64, a *Attr) {
	switch part {
	case digestPart:
		copy(a.Digest[:], r.take(uint64(len(a.Digest))))
	case locatorPart:
		a.Locator = r.str()
	case smallPart:
		a.Xattrs = uint32(r.uint(MaxXattrs))
		for range a.Xattrs {
			a.SmallXattrs = append(a.SmallXattrs, Xattr{Name: r.str(), Value: r.str()})
		}
	case prefixPart, subdirectoriesPart:
		r.u64()
	case memberPart:
		r.u64()
		r.byte()
	case linksPart:
		a.Nlink = r.u64()
	case targetPart:
		a.Text = r.str()
	case devicePart:
		a.Device = r.u64()
	case largePart:
		a.Xattrs += r.u32()
	}
}

func (r *Request) checkGauge() string {
	switch {
	case r.Mode < GaugeSpan || r.Mode > GaugeTrashLimit:
		return "that gauge is no setting"
	case r.Mode == GaugeSpan && r.Size > maxSpanMillis:
		return "the period is out of range"
	}
	return ""
}
