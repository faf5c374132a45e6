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

// The kinds of gauge. SetGauge takes GaugeSpan, GaugeRoom or GaugeTrashLimit as its Mode.
const (
	GaugeUsed = iota + 1
	GaugeTrashBytes
	GaugeRecords
	GaugeLapsed
	GaugeSpan
	GaugeRoom
	GaugeTrashLimit
	GaugeSwept
	GaugeSwitched
	GaugeSwitchedAt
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
	OverwrittenAgain                      // and that within one span, so Rules6 kept the record only for another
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

// Next returns the position just after k.
func (k TrashKey) Next() TrashKey {
	k.Version++
	return k
}

// Compare orders the keys of one cell.
func (k TrashKey) Compare(other TrashKey) int {
	return cmp.Or(cmp.Compare(k.Deadline, other.Deadline), cmp.Compare(k.Directory, other.Directory),
		cmp.Compare(k.Name, other.Name), cmp.Compare(k.Version, other.Version))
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
	// Shared says that it has had several names at once, so that other records may be of the same inode.
	Shared bool
	// InVault says that it was in one, and IsPart that it was a deposit there which its writer had not finished.
	InVault, IsPart bool
	// IsFinished says that it was in one, and had been closed or locked. A deposit that is neither this nor a part may be either.
	IsFinished bool
	// Opened and Overwritten are those of History, as they were then.
	Opened      int64
	Overwritten uint64
}

// TrashReply encodes a page for a gateway that has taken something out of it. Its nodes have only the parts that Trashed shows.
func TrashReply(records []Trashed, more bool, cursor uint64) []byte {
	reply := OK.Reply()
	for _, t := range records {
		key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{'t'}, t.Deadline), t.Directory)
		key = binary.BigEndian.AppendUint64(append(append(key, t.Name...), 0), t.Version)
		value := binary.AppendVarint(appendNumbers([]byte{byte(t.Kind)}, t.Account, uint64(t.UID)), t.Time)
		value = t.appendNode(appendTexts(value, t.Caller))
		reply = appendTexts(append(reply, tagTrash), string(key), string(value))
	}
	if more {
		reply = append(reply, tagMore)
	}
	if cursor != 0 {
		reply = appendNumbers(append(reply, tagCursor), cursor)
	}
	return reply
}

func (t *Trashed) appendNode(to []byte) []byte {
	a := &t.Attr
	parts := uint64(digestPart | locatorPart | smallPart | targetPart | devicePart | largePart | overwrittenPart | openedPart)
	if t.InVault || t.IsPart {
		parts |= memberPart
	}
	if t.Shared {
		parts |= linksPart
	}
	to = appendNumbers(append(to, byte(a.Type)), parts, a.Inode, a.Version-a.Inode, uint64(a.Mode), uint64(a.UID), uint64(a.GID), a.Size)
	to = binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(to, a.Ctime), a.Mtime-a.Ctime), a.Atime-a.Ctime)
	to = appendTexts(append(to, a.Digest[:]...), a.Locator)
	to = appendNumbers(to, uint64(len(a.SmallXattrs)))
	for _, x := range a.SmallXattrs {
		to = appendTexts(to, x.Name, x.Value)
	}
	switch {
	case t.IsPart:
		to = appendNumbers(to, 0, stateAbandoned)
	case t.IsFinished:
		to = appendNumbers(to, 0, stateClosed)
	case t.InVault:
		to = appendNumbers(to, 0, statePlain)
	}
	if t.Shared {
		to = appendNumbers(to, a.Nlink)
	}
	to = appendNumbers(appendTexts(to, a.Text), a.Device, uint64(a.Xattrs)-uint64(len(a.SmallXattrs)), 0)
	return binary.AppendVarint(appendNumbers(to, t.Overwritten), t.Opened)
}

func appendNumbers(to []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		to = binary.AppendUvarint(to, number)
	}
	return to
}

func appendTexts(to []byte, texts ...string) []byte {
	for _, text := range texts {
		to = append(binary.AppendUvarint(to, uint64(len(text))), text...)
	}
	return to
}

// EncodeTrashWay gives the Value by which a user's read of the trash shows a gateway its way (spec/SPEC.md §17).
func EncodeTrashWay(keys []TrashKey) string {
	var way []byte
	for _, k := range keys {
		way = appendTexts(appendNumbers(way, k.Deadline, k.Directory&MaxNumber, k.Version), k.Name)
	}
	return string(way)
}

// DecodeTrashWay refuses a key that no request could have as its position.
func DecodeTrashWay(way string) (keys []TrashKey, err error) {
	for r := (reader{rest: way}); r.rest != ""; {
		var k TrashKey
		k.Deadline, k.Directory, k.Version, k.Name = r.u64(), r.u64(), r.u64(), r.str()
		if r.failed || len(keys) == MaxSteps || k.Request(OpTrash).Check() != nil {
			return nil, ErrMalformed
		}
		keys = append(keys, k)
	}
	return keys, nil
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
	var t Trashed
	key := r.str()
	value := reader{rest: r.str()}
	if len(key) < trashKeyBytes {
		r.fail()
		return t
	}
	number := func(offset int) uint64 { return binary.BigEndian.Uint64([]byte(key[offset : offset+8])) }
	t.TrashKey = TrashKey{number(1), Place{number(9), key[17 : len(key)-9]}, number(len(key) - 8)}
	t.Kind = TrashKind(value.byte())
	t.Account = value.u64()
	t.UID = value.u32()
	t.Time = value.int()
	t.Caller = value.str()
	value.node(&t)
	t.Attr.Parent = t.Directory
	t.Shared = t.Attr.Nlink != 0
	t.Attr.Nlink = max(t.Attr.Nlink, 1)
	if value.failed {
		r.fail()
	}
	return t
}

// The parts of a node (spec/SPEC.md §2).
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
	retentionPart
	holdsPart
	pinsPart
	vaultPart
	accountPart
	anchorPart
	lastPinnedPart
	overwrittenPart
	filledPart
	openedPart
)

// These are the states of a vault's member. An abandoned one is only a part.
const (
	statePlain = iota
	stateFixed
	stateAbandoned
	stateClosed
)

func (r *reader) node(t *Trashed) {
	a := &t.Attr
	a.Type = Type(r.byte())
	parts := r.u64()
	a.Inode = r.u64()
	a.Version = a.Inode + r.u64()
	a.Mode, a.UID, a.GID = r.u32(), r.u32(), r.u32()
	a.Size = r.u64()
	a.Ctime = r.int()
	a.Mtime = a.Ctime + r.int()
	a.Atime = a.Ctime + r.int()
	for part := uint64(digestPart); part <= openedPart; part <<= 1 {
		r.part(parts&part, t)
	}
}

func (r *reader) part(part uint64, t *Trashed) {
	a := &t.Attr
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
	case prefixPart, subdirectoriesPart, pinsPart, accountPart, lastPinnedPart, filledPart:
		r.u64()
	case memberPart:
		r.u64()
		state := r.byte()
		t.InVault, t.IsPart, t.IsFinished = true, state == stateAbandoned, state == stateFixed || state == stateClosed
	case linksPart:
		a.Nlink = r.u64()
	case targetPart:
		a.Text = r.str()
	case devicePart:
		a.Device = r.u64()
	case largePart:
		a.Xattrs += r.u32()
		r.u64()
	case retentionPart, anchorPart: // their bytes are below 128, and so read as numbers
		r.skipNumbers(4)
	case holdsPart:
		r.u64()
		for range r.uint(MaxHolds) {
			r.str()
		}
	case vaultPart:
		r.skipNumbers(3)
	case overwrittenPart:
		t.Overwritten = r.u64()
	case openedPart:
		t.Opened = r.int()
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
