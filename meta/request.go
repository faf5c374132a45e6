package meta

import (
	"fmt"
	"strings"
)

// Request is any operation with its arguments. The specification says which fields
// each operation reads; the others are left zero.
type Request struct {
	Op    Op
	Flags Flags

	// Session and ID make a write take effect once. IDs rise within a session,
	// and two that are unanswered must differ modulo RetrySlots.
	Session uint64
	ID      uint64
	// Unanswered, unless 0, is the lowest ID of the session that the client may yet send or send again.
	// The cell frees the replies below it, and never runs those IDs.
	Unanswered uint64

	// At and Path name the subject, unless Handle does. At 0 is the root.
	At     uint64
	Path   string
	Handle uint64

	// HintAt and HintName are the place where At was last seen, if it is no directory.
	// They spare a read, and choose among a file's links. Places resumes after them.
	HintAt   uint64
	HintName string

	// ToAt and ToPath are the new place of a Link or Rename.
	ToAt   uint64
	ToPath string

	// IfInode and IfVersion, unless 0, make a write conditional.
	IfInode   uint64
	IfVersion uint64
	// IfTarget and IfTargetVersion do the same for what a Rename finds at its new place.
	IfTarget, IfTargetVersion uint64

	// Name is an extended attribute, a hold, the name that a List resumes after,
	// or the caller's name that SetShares or Revoke is about.
	Name string
	// Value is an extended attribute's value, a symlink's target or a content locator.
	Value string

	Set          Set
	Type         Type
	Mode         uint32
	UID, GID     uint32
	Size         uint64
	Device       uint64
	Atime, Mtime int64
	Digest       Digest

	// Prefix, unless 0, has Create keep only so many bytes of the name in the file's
	// backlink. That saves room, but finding the file with no hint then takes a
	// search through the directory's names that begin alike.
	// A file then takes about 100 bytes and not 111. It is off because a crowded directory makes
	// that search fail, and gateways pass it on only for an administrator. Use it for bulk
	// deposits into directories that no user can fill (journal/specification-2.md).
	Prefix uint8
	// Files is a volume's limit or count of files, beside Size for its bytes.
	Files uint64

	Access    Access
	LeaseMode LeaseMode
	TTL       uint32 // milliseconds; for MakeVault, the settling time
	// Lease is the subject of a lease operation. On a write to the tree it is a
	// fence: the write fails unless the session still holds that lease.
	Lease uint64
	// Cached is a cache lease that the write gives up, for a successor of TTL if it can have one.
	Cached uint64

	// Space makes Acquire take a lock, and GetLease look for one that would
	// conflict. The lock covers Length bytes from Start, or with Length 0 all of them.
	// For Trash and DropTrash, Start is a record's version (see TrashKey.Request). For SetUsage, see Relative.
	Space         LockSpace
	Start, Length uint64

	Limit  uint32
	Cursor uint64 // where Changes, Moves, Pin or Unhold goes on; Unlink and Rename take no forward of this version or a later one

	RetainMode RetainMode
	Until      int64  // wall time
	Period     uint64 // seconds

	// As lets an administrator act for another user.
	As *User
}

// User is a POSIX identity.
type User struct {
	UID, GID uint32
	Groups   []uint32
}

// NoGroup is the gid that POSIX gives to no group. A superuser who acts
// with it ends only a feed that nobody with another has asked for (spec/SPEC.md §12).
const NoGroup = 1<<32 - 1

// Caller is who sent a request, as the gateway learned it from a certificate.
type Caller struct {
	Name  string
	Admin bool
	// GivesRoots lets a caller who is no administrator give roots of piece hashes, as the S3 front end must. Only gateways read it, so it is in no call.
	GivesRoots bool
	User
}

// Call is a request together with its caller. Request.As is already folded
// into the caller.
type Call struct {
	Caller Caller
	Request
}

// Check bounds every field of r. Its error wraps Invalid or NameTooLong.
func (r *Request) Check() error {
	if len(r.Path) > MaxPath || len(r.ToPath) > MaxPath || len(r.Name) > MaxName || len(r.HintName) > MaxName ||
		r.Op == OpSymlink && len(r.Value) > MaxPath {
		return fmt.Errorf("%w: a path holds at most %d bytes, and a name %d", NameTooLong, MaxPath, MaxName)
	}
	problem := r.checkFields()
	if problem == "" {
		problem = r.checkOperation()
	}
	if problem == "" && (r.Cached != 0 || r.Op.IsCaching()) {
		problem = r.checkCaching()
	}
	if problem != "" {
		return fmt.Errorf("%w: %s", Invalid, problem)
	}
	return nil
}

func (r *Request) checkFields() string {
	isCorrection := r.Op == OpSetUsage && r.Flags&Relative != 0
	hasRange := (r.Start != 0 || r.Length != 0) && r.Op != OpTrash && r.Op != OpDropTrash && !isCorrection
	switch {
	case r.Op == 0 || r.Op > LastOp:
		return "unknown operation"
	case r.Flags&^allFlags != 0 || r.Set&^allSet != 0:
		return "unknown flag"
	case hasNUL(r.Path) || hasNUL(r.ToPath) || hasNUL(r.Name) || hasNUL(r.HintName):
		return "a path or name contains NUL"
	case len(r.Value) > MaxXattrValue:
		return "the value is too long"
	case r.Mode > 0o7777:
		return "the mode is above 07777"
	case r.Size > 1<<63-1:
		return "the size is too large"
	case r.Files > 1<<63-1 || isCorrection && max(r.Start, r.Length) > 1<<63-1:
		return "a figure is too large"
	case r.Access > Read|Write || r.LeaseMode > Exclusive || r.RetainMode > Compliance:
		return "unknown access, lease or retention mode"
	case r.Space > Fcntl:
		return "unknown lock space"
	case hasRange && r.Space != Fcntl:
		return "only an fcntl lock has a range"
	case hasRange && (r.Start > 1<<63-1 || r.Length > 1<<63-r.Start):
		return "the range ends beyond the largest file"
	case r.Limit > MaxList:
		return "the limit is too high"
	case r.As != nil && len(r.As.Groups) > MaxGroups:
		return "too many groups"
	case r.Session == 0 && (r.Op.needsSession() || r.Handle != 0 || r.Op == OpCreate && r.Flags&AndOpen != 0):
		return "a session is needed"
	case r.Session != 0 && r.Op.NeedsID() && r.ID == 0:
		return "a write in a session needs a request ID"
	case r.Unanswered != 0 && (r.Session == 0 || !r.Op.NeedsID() || r.Unanswered > r.ID):
		return "the lowest unanswered ID goes with a request ID, and is not above it"
	case r.Flags&(Abandon|Whole) == Abandon|Whole:
		return "Abandon and Whole exclude each other"
	}
	return ""
}

func (r *Request) checkOperation() string {
	isLock := r.Space != 0 && (r.Op == OpAcquire || r.Op == OpGetLease)
	if isLock && (r.Handle == 0 || r.LeaseMode == 0) {
		return "a lock needs a handle and a mode"
	}
	switch r.Op {
	case OpCreate:
		return r.checkCreate()
	case OpSetAttr:
		return r.checkLocator()
	case OpClose:
		return r.checkClose()
	case OpLink:
		if r.Flags&Relist != 0 && DecodeParents(r.Value) == nil {
			return "the list of parents is malformed or too long"
		}
	case OpMknod:
		if r.Type < TypeFIFO || r.Type > TypeBlockDevice {
			return "Mknod makes FIFOs, sockets and devices"
		}
	case OpSymlink:
		if r.Value == "" || hasNUL(r.Value) {
			return "the target is empty or contains NUL"
		}
	case OpRename:
		return r.checkRename()
	case OpGetXattr, OpSetXattr, OpRemoveXattr:
		if r.Name == "" {
			return "the attribute has no name"
		}
	case OpHold, OpUnhold:
		return r.checkHold()
	case OpRetain:
		return r.checkRetention()
	case OpOpenSession, OpRenew, OpAcquire, OpOpen:
		return r.checkTTL()
	case OpMakeVault:
		return r.checkVault()
	case OpSetLongestTerm:
		if r.Period > MaxPeriodSeconds {
			return "the term is out of range"
		}
	case OpSetGauge:
		return r.checkGauge()
	case OpSetAudit:
		if r.Mode > uint32(AuditOpens) || r.Size == 0 || r.Size > MaxAuditLimit {
			return "the audit log's mode or limit is out of range"
		}
	case OpSetShares, OpRevoke:
		if r.Name == "" {
			return "no caller is named"
		}
	}
	return ""
}

func (r *Request) checkRename() string {
	switch {
	case r.Flags&Exchange != 0 && r.Flags&(NoReplace|Whole|AndRetain|AndHold) != 0:
		return "Exchange excludes NoReplace, Whole, AndRetain and AndHold"
	case r.Flags&Hidden != 0 && r.Flags&(NoReplace|Whole|AndRetain|AndHold) != NoReplace:
		return "Hidden needs NoReplace, and excludes Whole, AndRetain and AndHold"
	case r.Flags&AndRetain != 0 && (r.Flags&Default != 0 || r.RetainMode == 0 || r.Until <= 0):
		return "AndRetain needs both a mode and a time"
	case r.Flags&AndHold != 0:
		return r.checkHold()
	}
	return ""
}

func (r *Request) checkHold() string {
	if r.Name == "" || len(r.Name) > MaxHoldName {
		return "the hold's name is empty or too long"
	}
	return ""
}

func (r *Request) checkLocator() string {
	if len(r.Value) > MaxLocator {
		return "the locator is too long"
	}
	return ""
}

func (r *Request) checkCreate() string {
	problem := r.checkLocator()
	if problem == "" && r.Flags&AndOpen != 0 && r.LeaseMode != 0 {
		return r.checkTTL()
	}
	return problem
}

func (r *Request) checkClose() string {
	switch {
	case r.Flags&AndSet == 0:
		return ""
	case r.Handle == 0 || r.Set == 0:
		return "AndSet needs a handle and something to set"
	}
	return r.checkLocator()
}

func (r *Request) checkVault() string {
	switch {
	case r.Period > MaxPeriodSeconds:
		return "the period is out of range"
	case (r.Period != 0) != (r.RetainMode != 0):
		return "a vault needs both a mode and a period, or neither"
	case r.TTL < MinTTLMillis:
		return "the settling time must be at least 10 ms"
	}
	return ""
}

func (r *Request) checkRetention() string {
	hasTerm := r.Until != 0
	if r.Flags&Default != 0 {
		hasTerm = r.Period != 0
	}
	switch {
	case r.Until < 0 || r.Period > MaxPeriodSeconds:
		return "the retention is out of range"
	case hasTerm != (r.RetainMode != 0):
		return "a retention needs both a mode and a term, or neither"
	}
	return ""
}

func (r *Request) checkTTL() string {
	switch {
	case r.Op == OpOpen && r.LeaseMode == 0:
		return ""
	case r.Op == OpAcquire && r.LeaseMode == 0:
		return "the lease has no mode"
	case r.TTL < MinTTLMillis || r.TTL > MaxTTLMillis:
		return "the TTL must lie between 10 ms and an hour"
	}
	return ""
}

func hasNUL(s string) bool { return strings.IndexByte(s, 0) >= 0 }
