// Package meta is the vocabulary of the metadata service: its operations,
// requests, replies, error codes and limits, with their encodings. What the
// operations mean is fixed by spec/SPEC.md;
// none of that logic lives here.
package meta

import "fmt"

// Op names an operation.
type Op uint8

// The operations. Their numbers are on the wire, so new ones come last.
const (
	OpStat Op = iota + 1
	OpReadlink
	OpList
	OpGetXattr
	OpListXattr
	OpGetLease
	OpChanges

	OpCreate
	OpMkdir
	OpMknod
	OpSymlink
	OpLink
	OpUnlink
	OpRmdir
	OpRename
	OpSetAttr
	OpSetXattr
	OpRemoveXattr
	OpRetain
	OpHold
	OpUnhold
	OpWatch
	OpUnwatch

	OpOpenSession
	OpKeepAlive
	OpCloseSession
	OpOpen
	OpClose
	OpNonce
	OpAcquire
	OpRenew
	OpRelease

	OpUsage
	OpPlaces
	OpMakeVault
	OpSetQuota
	OpSetUsage
	OpSetShares
	OpSetLongestTerm
	OpRevoke
	OpPin
	OpMoves

	OpTrash
	OpTrashXattr
	OpDropTrash
	OpSetGauge

	OpCache
	OpRenewCache
	OpReleaseCache

	OpAudit
	OpSetAudit
	OpTrimAudit

	// LastOp is the highest operation.
	LastOp = OpTrimAudit
)

var opNames = [...]string{
	"", "Stat", "Readlink", "List", "GetXattr", "ListXattr", "GetLease", "Changes",
	"Create", "Mkdir", "Mknod", "Symlink", "Link", "Unlink", "Rmdir", "Rename", "SetAttr",
	"SetXattr", "RemoveXattr", "Retain", "Hold", "Unhold", "Watch", "Unwatch",
	"OpenSession", "KeepAlive", "CloseSession", "Open", "Close", "Nonce", "Acquire", "Renew", "Release",
	"Usage", "Places", "MakeVault", "SetQuota", "SetUsage", "SetShares", "SetLongestTerm", "Revoke", "Pin", "Moves",
	"Trash", "TrashXattr", "DropTrash", "SetGauge",
	"Cache", "RenewCache", "ReleaseCache",
	"Audit", "SetAudit", "TrimAudit",
}

func (o Op) String() string {
	if o == 0 || o > LastOp {
		return fmt.Sprintf("Op(%d)", uint8(o))
	}
	return opNames[o]
}

// IsRead reports whether o leaves the state alone.
func (o Op) IsRead() bool {
	return o <= OpChanges || o == OpUsage || o == OpPlaces || o == OpMoves || o.ReadsTrash() || o == OpAudit
}

// ReadsTrash reports whether o is a read of the trash.
func (o Op) ReadsTrash() bool { return o == OpTrash || o == OpTrashXattr }

// IsBulky reports whether o is a read whose reply can be far longer than a path.
func (o Op) IsBulky() bool {
	return o == OpGetXattr || o == OpListXattr || o == OpList || o == OpChanges || o == OpPlaces || o.ReadsTrash() || o == OpAudit
}

// ChangesTree reports whether o writes inodes, entries or their quotas. These are
// the writes that may be sent without a session.
func (o Op) ChangesTree() bool {
	return o >= OpCreate && o <= OpUnwatch || o >= OpMakeVault && o <= OpPin || o == OpDropTrash || o == OpSetGauge ||
		o == OpSetAudit || o == OpTrimAudit
}

// needsSession reports whether o is about a session, or about what one holds.
func (o Op) needsSession() bool { return o >= OpKeepAlive && o <= OpRelease }

// NeedsID reports whether o, sent in a session, carries a request ID.
func (o Op) NeedsID() bool { return o.ChangesTree() || o >= OpOpen && o <= OpRelease }

// Type is the kind of an inode.
type Type uint8

// The kinds of inode.
const (
	TypeFile Type = iota + 1
	TypeDirectory
	TypeSymlink
	TypeFIFO
	TypeSocket
	TypeCharDevice
	TypeBlockDevice
)

// Root is the inode number of the root directory.
const Root uint64 = 1

// StoreXattr is the attribute of the root that names the cluster's store of
// contents. Gateways let only an administrator change an attribute of this name.
const StoreXattr = "system.ledgerline.store"

// Flags modify an operation.
type Flags uint32

// The flags of a request.
const (
	Follow    Flags = 1 << iota // follow a symlink in the last component
	NoReplace                   // Rename, SetXattr: fail if the target exists
	Exchange                    // Rename: swap the two entries
	MustExist                   // SetXattr: fail unless the attribute exists
	Override                    // an administrator overrides governance retention, or changes a locked file's mode and group
	Default                     // Retain: clear a default retention
	Created                     // the owner has just made the subject: Open ignores its mode, and SetAttr leaves no trash of its being empty
	Relist                      // Link: make no link, but give the subject its whole list of parents

	Heavy       // allow the request more work, at a greater weight
	AndOpen     // Create: open the new file too
	AndSet      // Close: first set attributes through the handle
	WithXattrs  // List: add each entry's small xattrs
	WithDetails // Changes: add what each event's write did; Audit: add pages
	Abandon     // any write that makes or saves a file, or a SetAttr of nothing: it is only a part, so a vault must not lock it
	IfClosed    // Unlink, Rename, or Open in a vault: fail if what would lose its name, or be written, is open for writing
)

// The bit before these flags is Missed.
const (
	Whole       Flags = Missed << (iota + 1) // SetAttr, Rename: the deposit is finished, so a vault may lock it; a Rename gives its Size and Digest
	Resume                                   // SetAttr of nothing, with Abandon: the writer goes on after it said Whole
	AndRetain                                // Rename: retain the file too, by RetainMode and Until
	AndHold                                  // Rename: give the file the hold Name too
	NoSymlinks                               // fail with Loop rather than follow a symlink
	NoLocator                                // Stat, List: leave out locators, which hold the keys of blobs
	Stepwise                                 // Hold, Retain: an operator accepts that very many paths are protected only after the lock shows
	WithHistory                              // Usage: add the subject's History; Stat, under Rules9: add Touched
	Arrivals                                 // Moves: list every inode that was renamed or linked
)

// These flags need Rules9.
const (
	Hidden   Flags = Arrivals << (iota + 1) // Rename: no path leads to this top-level entry, so an operator may give it one although it is locked
	Relative                                // SetUsage: the count is of a state whose figures were Start and Length

	allFlags = (Relative<<1 - 1) &^ Missed
)

// Set says which attributes a SetAttr gives.
type Set uint32

// The attributes that SetAttr can change.
const (
	SetMode Set = 1 << iota
	SetUID
	SetGID
	SetSize
	SetContent // size, digest and locator together
	SetAtime
	SetMtime
	SetAtimeNow
	SetMtimeNow

	allSet = SetMtimeNow<<1 - 1
)

// Access is what a handle is opened for.
type Access uint8

// The kinds of access, which may be combined.
const (
	Read Access = 1 << iota
	Write
)

// LeaseMode says whether a lease tolerates others.
type LeaseMode uint8

// The modes of a lease.
const (
	Shared LeaseMode = iota + 1
	Exclusive
)

// LockSpace makes a lease a lock. Locks conflict only within one space.
type LockSpace uint8

// The spaces of locks, named after the system calls that they serve.
const (
	Flock LockSpace = iota + 1 // on a whole inode
	Fcntl                      // on a range of bytes
)

// RetainMode says who can shorten a retention.
type RetainMode uint8

// The modes of retention, from weak to strong.
const (
	Governance RetainMode = iota + 1 // an administrator can override it
	Compliance                       // it can only be extended
)

// EventKind says what happened to a name in the change feed.
type EventKind uint8

// The kinds of event.
const (
	EventCreated EventKind = iota + 1
	EventRemoved
	EventMovedFrom
	EventMovedTo
	EventChanged

	// Only the audit log has these.
	EventOpened
	EventClosed  // closing a handle stamped a file in a vault
	EventOrdered // an operator's write that changes no inode
	EventRefused
	EventBarred // refused on the way, so the place is as it was asked for
)

// Digest is the SHA-256 of a file's contents. All zero means none.
type Digest [32]byte

// The limits of spec/SPEC.md.
const (
	MaxName       = 255
	MaxPath       = 4095
	MaxLocator    = 1024
	MaxXattrValue = 64 << 10
	MaxXattrs     = 128
	MaxHoldName   = 64
	MaxHolds      = 16
	MaxGroups     = 64
	MaxSymlinks   = 40
	MaxDepth      = 1024
	MaxLinks      = 65000
	MaxList       = 1000
	PageBytes     = 64 << 10

	MaxParentDirectories = 512

	MaxSessions = 200_000
	MaxHandles  = 1_000_000
	MaxLeases   = 2_000_000
	MaxLocks    = 1024
	MaxRetries  = 1_000_000
	RetrySlots  = 1024

	MinTTLMillis     = 10
	MaxTTLMillis     = 3_600_000
	GraceMillis      = 50
	RetryKeepMillis  = 60_000
	MaxPeriodSeconds = 100 * 366 * 24 * 3600

	PurgeSessions = 512

	// MaxRequestBytes and MaxReplyBytes bound the encodings.
	MaxRequestBytes = 80 << 10
	MaxReplyBytes   = 112 << 10
)
