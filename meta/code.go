package meta

import "fmt"

// Code is the outcome of a request. Every code but OK is an error, and can be
// matched with errors.Is.
type Code uint8

// Answers that executors vote on.
const (
	OK Code = iota
	NotFound
	Exists
	NotDirectory
	IsDirectory
	NotEmpty
	AccessDenied
	NotPermitted
	Invalid
	NameTooLong
	Loop
	TooManyLinks
	NoAttribute
	NoSpace
	VersionMismatch
	Conflict
	LeaseLost
	BadHandle
	Retained
	CursorExpired
	CrossVolume

	// SessionEnded, StaleRequest, Overloaded and NoMajority say that this
	// attempt did not run. They say nothing of an earlier attempt.
	SessionEnded
	StaleRequest
	Overloaded
	NoMajority

	// OutcomeUnknown says that the request may have been ordered. A retry with
	// the same request ID gets the one true result.
	OutcomeUnknown

	// NeedsHeavy and PlaceNeeded are voted answers to a request that
	// had no effect and left no retry record. A gateway sends it again, with the
	// flag Heavy or with a hint, so clients do not see them.
	NeedsHeavy
	PlaceNeeded
	// Cached is such an answer too. The write must wait until a cache lease has ended.
	Cached

	// AuditFull says that the audit log holds as much as it may, until an archiver has copied some.
	AuditFull

	// LastCode is the highest code.
	LastCode = AuditFull
)

var codeNames = [...]string{
	"OK", "NOT_FOUND", "EXISTS", "NOT_DIRECTORY", "IS_DIRECTORY", "NOT_EMPTY", "ACCESS_DENIED",
	"NOT_PERMITTED", "INVALID", "NAME_TOO_LONG", "LOOP", "TOO_MANY_LINKS", "NO_ATTRIBUTE", "NO_SPACE",
	"VERSION_MISMATCH", "CONFLICT", "LEASE_LOST", "BAD_HANDLE", "RETAINED", "CURSOR_EXPIRED",
	"CROSS_VOLUME", "SESSION_ENDED", "STALE_REQUEST", "OVERLOADED", "NO_MAJORITY", "OUTCOME_UNKNOWN",
	"NEEDS_HEAVY", "PLACE_NEEDED", "CACHED", "AUDIT_FULL",
}

func (c Code) String() string {
	if c > LastCode {
		return fmt.Sprintf("CODE_%d", uint8(c))
	}
	return codeNames[c]
}

func (c Code) Error() string { return c.String() }

// Refused reports whether c says only that this attempt did not run.
func (c Code) Refused() bool { return c >= SessionEnded && c <= NoMajority }

// Reply returns the encoded reply that holds nothing but c.
func (c Code) Reply() []byte { return []byte{byte(c)} }
