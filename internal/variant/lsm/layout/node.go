package layout

import (
	"bytes"
	"iter"

	"ledgerline/meta"
)

// Parts says which optional parts a node has.
type Parts uint32

// The parts, in the order of their encoding.
const (
	HasDigest Parts = 1 << iota
	HasLocator
	HasSmallXattrs
	HasPrefix
	HasMember
	HasSubdirectories
	HasLinks
	HasTarget
	HasDevice
	HasLargeXattrs
	HasRetention
	HasHolds
	HasPins
	HasVault
	HasAccount
	HasAnchor
	HasLastPinned
	HasOverwritten
	HasFilled
	HasOpened
	HasDue
	HasStandIn
	HasTouched
)

// Access is what decides who may use an inode.
type Access struct{ Mode, UID, GID uint32 }

// Access reads a mode, a uid and a gid.
func (r *Reader) Access() Access { return Access{uint32(r.Uint()), uint32(r.Uint()), uint32(r.Uint())} }

// Head is the front of a node, which is all that a step through a directory needs.
type Head struct {
	Inode uint64
	Access
	Parts Parts
}

// MemberState says how far a member of a vault has come.
type MemberState byte

// The states of a member.
const (
	Plain MemberState = iota
	Fixed
	Abandoned
	Closed
)

// Retention is a mode and a wall time.
type Retention struct {
	Mode  meta.RetainMode
	Until int64
}

// Vault is the terms of a vault.
type Vault struct {
	Mode          meta.RetainMode
	PeriodSeconds uint64
	SettleMillis  uint64
}

// List is so many items, still encoded, ascending by name.
type List struct {
	Count   uint64
	Encoded []byte
}

// Node is the attributes of an inode. A part is present exactly when its fields are not all zero,
// or when the flag beside them is set. Its slices point into the value that it was read from.
type Node struct {
	Type meta.Type
	Access
	Inode, Version, Size uint64
	Ctime, Mtime, Atime  int64

	Digest, Locator, Target []byte
	SmallXattrs             List
	LargeXattrs, LargeBytes uint64
	Holds                   List
	HoldNumber              uint64

	Prefix, Subdirectories, Links, Device, Pins, Account uint64

	Retention     Retention
	DefaultPeriod uint64
	DefaultMode   meta.RetainMode

	IsMember bool
	State    MemberState
	IsVault  bool
	// IsStandIn marks a file that is still as tar makes one where a symlink is to be.
	IsStandIn bool
	Since     uint64
	Vault     Vault

	// These four are the part that §2 calls the anchor.
	GovernanceSecond, ComplianceSecond, FirstPinned uint64
	IsDraft                                         bool
	// LastPinned is a part only where it differs from FirstPinned.
	LastPinned uint64
	// Overwritten is the deadline of the last trash record of kind 3.
	Overwritten uint64
	// Filled is the last write that gave an empty member contents while it was under a hold.
	Filled uint64
	// Opened is the wall time at which a directory may last have let more users in.
	Opened int64
	// Due is the lease time at which the vault's period of a fixed file ends.
	Due uint64
	// Touched is the wall time at which a regular file was given its mtime, if no save gave it.
	Touched int64
}

// SecondFor returns the field that says until when a directory is anchored in a mode other than 0.
func (n *Node) SecondFor(mode meta.RetainMode) *uint64 {
	if mode == meta.Governance {
		return &n.GovernanceSecond
	}
	return &n.ComplianceSecond
}

// IsDirectory reports whether the inode is a directory.
func (n *Node) IsDirectory() bool { return n.Type == meta.TypeDirectory }

// IsOrphan reports whether the inode has no place.
func (n *Node) IsOrphan() bool { return n.Account != 0 }

// IsPart reports whether the inode is a deposit that its writer has not finished.
func (n *Node) IsPart() bool { return n.IsMember && n.State == Abandoned }

// IsShared reports whether the inode's entries are stubs.
func (n *Node) IsShared() bool { return n.Links != 0 }

// Nlink returns the number of links that a client sees.
func (n *Node) Nlink() uint64 {
	switch {
	case n.IsOrphan():
		return 0
	case n.IsDirectory():
		return 2 + n.Subdirectories
	}
	return max(n.Links, 1)
}

// Charge returns the bytes that the inode costs its account.
func (n *Node) Charge() uint64 {
	if n.Type == meta.TypeFile {
		return n.LargeBytes + n.Size
	}
	return n.LargeBytes
}

// Stub returns the entry of a shared file.
func Stub(inode uint64) []byte { return NewWriter(8).Byte(0).Uint(inode) }

// IsStub reports whether an entry is a stub.
func IsStub(entry []byte) bool { return entry[0] == 0 }

// InodeOf returns the number in an entry, be it a stub or a node.
func InodeOf(entry []byte) uint64 {
	in := Reader{entry[1:]}
	if !IsStub(entry) {
		in.Uint()
	}
	return in.Uint()
}

// ParseHead reads the front of a node.
func ParseHead(value []byte) (head Head) {
	in := Reader{value[1:]}
	head.Parts = Parts(in.Uint())
	head.Inode = in.Uint()
	in.Uint()
	head.Access = in.Access()
	return head
}

// SameShape reports whether two nodes of directories differ in nothing but their tally: the size,
// subdirectories, version and times, which change whenever an entry is made or removed (§18).
func SameShape(a, b []byte) bool {
	x := ParseHead(a)
	y := ParseHead(b)
	x.Parts &^= HasSubdirectories
	y.Parts &^= HasSubdirectories
	return x == y && (x.Parts == 0 || bytes.Equal(shape(a), shape(b)))
}

func shape(value []byte) []byte {
	n := ParseNode(value)
	n.Size = 0
	n.Subdirectories = 0
	n.Version = 0
	n.Ctime = 0
	n.Mtime = 0
	n.Atime = 0
	return n.Encode()
}

// ParseNode reads a whole node.
func ParseNode(value []byte) (n Node) {
	n.Parse(value)
	return n
}

// Parse is ParseNode in place.
func (n *Node) Parse(value []byte) {
	*n = Node{}
	in := Reader{value}
	n.Type = meta.Type(in.Byte())
	parts := Parts(in.Uint())
	n.Inode = in.Uint()
	n.Version = n.Inode + in.Uint()
	n.Access = in.Access()
	n.Size = in.Uint()
	n.Ctime = in.Int()
	n.Mtime = n.Ctime + in.Int()
	n.Atime = n.Ctime + in.Int()
	for ; parts != 0; parts &= parts - 1 {
		n.parsePart(parts&-parts, &in)
	}
}

func (n *Node) parsePart(part Parts, in *Reader) {
	switch part {
	case HasDigest:
		n.Digest = in.take(uint64(len(meta.Digest{})))
	case HasLocator:
		n.Locator = in.Bytes()
	case HasSmallXattrs:
		n.SmallXattrs = in.list(2)
	case HasPrefix:
		n.Prefix = in.Uint()
	case HasMember:
		n.IsMember = true
		n.Since = in.Uint()
		n.State = MemberState(in.Byte())
	case HasSubdirectories:
		n.Subdirectories = in.Uint()
	case HasLinks:
		n.Links = in.Uint()
	case HasTarget:
		n.Target = in.Bytes()
	case HasDevice:
		n.Device = in.Uint()
	case HasLargeXattrs:
		n.LargeXattrs = in.Uint()
		n.LargeBytes = in.Uint()
	case HasRetention:
		n.Retention = Retention{meta.RetainMode(in.Byte()), in.Int()}
		n.DefaultMode = meta.RetainMode(in.Byte())
		n.DefaultPeriod = in.Uint()
	case HasHolds:
		n.HoldNumber = in.Uint()
		n.Holds = in.list(1)
	case HasPins:
		n.Pins = in.Uint()
	case HasVault:
		n.IsVault = true
		n.Vault = Vault{meta.RetainMode(in.Byte()), in.Uint(), in.Uint()}
	case HasAccount:
		n.Account = in.Uint()
	case HasAnchor:
		n.GovernanceSecond = in.Uint()
		n.ComplianceSecond = in.Uint()
		n.FirstPinned = in.Uint()
		n.LastPinned = n.FirstPinned
		n.IsDraft = in.Byte() != 0
	case HasLastPinned:
		n.LastPinned = in.Uint()
	case HasOverwritten:
		n.Overwritten = in.Uint()
	case HasFilled:
		n.Filled = in.Uint()
	case HasOpened:
		n.Opened = in.Int()
	case HasDue:
		n.Due = in.Uint()
	case HasStandIn:
		n.IsStandIn = true
	case HasTouched:
		n.Touched = in.Int()
	}
}

func (r *Reader) list(fieldsInItem uint64) List {
	count := r.Uint()
	from := r.Rest
	for range min(count*fieldsInItem, uint64(len(from))) {
		r.Bytes()
	}
	return List{count, from[:len(from)-len(r.Rest)]}
}

func (p Parts) when(present bool) Parts {
	if present {
		return p
	}
	return 0
}

func (n *Node) parts() Parts {
	return HasDigest.when(len(n.Digest) != 0) |
		HasLocator.when(len(n.Locator) != 0) |
		HasSmallXattrs.when(n.SmallXattrs.Count != 0) |
		HasPrefix.when(n.Prefix != 0) |
		HasMember.when(n.IsMember) |
		HasSubdirectories.when(n.Subdirectories != 0) |
		HasLinks.when(n.Links != 0) |
		HasTarget.when(n.Type == meta.TypeSymlink) |
		HasDevice.when(n.Device != 0) |
		HasLargeXattrs.when(n.LargeXattrs != 0) |
		HasRetention.when(n.Retention != Retention{} || n.DefaultMode != 0 || n.DefaultPeriod != 0) |
		HasHolds.when(n.Holds.Count != 0) |
		HasPins.when(n.Pins != 0) |
		HasVault.when(n.IsVault) |
		HasAccount.when(n.Account != 0) |
		HasAnchor.when(n.GovernanceSecond|n.ComplianceSecond|n.FirstPinned != 0 || n.IsDraft) |
		HasLastPinned.when(n.LastPinned != n.FirstPinned) |
		HasOverwritten.when(n.Overwritten != 0) |
		HasFilled.when(n.Filled != 0) |
		HasOpened.when(n.Opened != 0) |
		HasDue.when(n.Due != 0) |
		HasStandIn.when(n.IsStandIn) |
		HasTouched.when(n.Touched != 0)
}

// Encode returns the node as a new value.
func (n *Node) Encode() []byte { return n.appendTo(NewWriter(n.usualBytes())) }

func (n *Node) usualBytes() int {
	const usualFixedBytes = 56
	return usualFixedBytes + len(n.Digest) + len(n.Locator) + len(n.Target) + len(n.SmallXattrs.Encoded)
}

func (n *Node) appendTo(out Writer) Writer {
	parts := n.parts()
	out = out.Byte(byte(n.Type)).Uint(uint64(parts)).Uint(n.Inode).Uint(n.Version - n.Inode)
	out = out.Uint(uint64(n.Mode)).Uint(uint64(n.UID)).Uint(uint64(n.GID)).Uint(n.Size)
	out = out.Int(n.Ctime).Int(n.Mtime - n.Ctime).Int(n.Atime - n.Ctime)
	for ; parts != 0; parts &= parts - 1 {
		out = n.appendPart(parts&-parts, out)
	}
	return out
}

func (n *Node) appendPart(part Parts, out Writer) Writer {
	switch part {
	case HasDigest:
		return out.Raw(n.Digest)
	case HasLocator:
		return out.Bytes(n.Locator)
	case HasSmallXattrs:
		return out.Uint(n.SmallXattrs.Count).Raw(n.SmallXattrs.Encoded)
	case HasPrefix:
		return out.Uint(n.Prefix)
	case HasMember:
		return out.Uint(n.Since).Byte(byte(n.State))
	case HasSubdirectories:
		return out.Uint(n.Subdirectories)
	case HasLinks:
		return out.Uint(n.Links)
	case HasTarget:
		return out.Bytes(n.Target)
	case HasDevice:
		return out.Uint(n.Device)
	case HasLargeXattrs:
		return out.Uint(n.LargeXattrs).Uint(n.LargeBytes)
	case HasRetention:
		return out.Byte(byte(n.Retention.Mode)).Int(n.Retention.Until).Byte(byte(n.DefaultMode)).Uint(n.DefaultPeriod)
	case HasHolds:
		return out.Uint(n.HoldNumber).Uint(n.Holds.Count).Raw(n.Holds.Encoded)
	case HasPins:
		return out.Uint(n.Pins)
	case HasVault:
		return out.Byte(byte(n.Vault.Mode)).Uint(n.Vault.PeriodSeconds).Uint(n.Vault.SettleMillis)
	case HasAnchor:
		return out.Uint(n.GovernanceSecond).Uint(n.ComplianceSecond).Uint(n.FirstPinned).Bool(n.IsDraft)
	case HasLastPinned:
		return out.Uint(n.LastPinned)
	case HasOverwritten:
		return out.Uint(n.Overwritten)
	case HasFilled:
		return out.Uint(n.Filled)
	case HasOpened:
		return out.Int(n.Opened)
	case HasDue:
		return out.Uint(n.Due)
	case HasStandIn:
		return out
	case HasTouched:
		return out.Int(n.Touched)
	}
	return out.Uint(n.Account)
}

// Pairs yields the names and values of a list of xattrs.
func (l List) Pairs() iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		in := Reader{l.Encoded}
		for len(in.Rest) > 0 && yield(in.Bytes(), in.Bytes()) {
		}
	}
}

// Names returns the names in a list of holds.
func (l List) Names() (names []string) {
	in := Reader{l.Encoded}
	for len(in.Rest) > 0 {
		names = append(names, string(in.Bytes()))
	}
	return names
}

// ListOfNames returns a list of holds, whose names must ascend.
func ListOfNames(names []string) List {
	var out Writer
	for _, name := range names {
		out = out.String(name)
	}
	return List{uint64(len(names)), out}
}

// Find returns the value of an xattr, or nil.
func (l List) Find(name string) []byte {
	for has, value := range l.Pairs() {
		if string(has) == name {
			return value
		}
	}
	return nil
}

// Without returns a list of xattrs less one that it has.
func (l List) Without(name string) List {
	var out Writer
	for has, value := range l.Pairs() {
		if string(has) != name {
			out = out.Bytes(has).Bytes(value)
		}
	}
	return List{l.Count - 1, out}
}

// With returns a list of xattrs with one that it lacks.
func (l List) With(name, value string) List {
	in := Reader{l.Encoded}
	later := in.Rest
	for len(later) > 0 && string(in.Bytes()) < name {
		in.Bytes()
		later = in.Rest
	}
	earlier := l.Encoded[:len(l.Encoded)-len(later)]
	out := NewWriter(len(l.Encoded) + len(name) + len(value) + 4)
	return List{l.Count + 1, out.Raw(earlier).String(name).String(value).Raw(later)}
}

// PairBytes returns the total length of the names and values in a list of xattrs.
func (l List) PairBytes() (total int) {
	for name, value := range l.Pairs() {
		total += len(name) + len(value)
	}
	return total
}
