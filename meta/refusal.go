package meta

import (
	"encoding/binary"
	"fmt"
	"time"
)

// Cause is why a gateway has answered Overloaded.
type Cause uint8

const (
	// CellFull says that the cell is offered more than it can do, and the caller more than its share.
	CellFull Cause = iota + 1
	// OverPace says that a user asks for more than one may have while others are at work.
	OverPace
	// TooManyCalls says that the caller, or the gateway, has too many requests outstanding.
	TooManyCalls
	// DisksFull says that the cell's disks are down to their reserve.
	DisksFull
	// StillCached says that a write has waited in vain for cache leases to end.
	StillCached
	// KeepsChanging says that others have changed what a request names each time that the gateway has looked for it.
	KeepsChanging
	// MemoryFull says that the executors have no memory for more sessions, handles and leases.
	MemoryFull
)

var causeTexts = map[Cause]string{
	CellFull:      "the cell is offered more than it can do",
	OverPace:      "this user asks for more than its pace while others are at work",
	TooManyCalls:  "too many requests are outstanding at the gateway",
	DisksFull:     "the cell's disks are short of space",
	StillCached:   "another client's cache lease on the directory has not ended",
	KeepsChanging: "others keep changing what the request names",
	MemoryFull:    "the cell's executors are short of memory for sessions, handles and leases",
}

// maxRefusalWait keeps a garbled reply from putting a client to sleep.
const maxRefusalWait = time.Minute

// Refusal is Overloaded with its cause, and matches that code as an error.
type Refusal struct {
	Cause Cause
	// Wait is the least time after which it is worth trying again.
	Wait time.Duration
}

// Reply encodes the code, the cause, and the wait in milliseconds (spec/SPEC.md §17).
func (r Refusal) Reply() []byte {
	return binary.AppendUvarint([]byte{byte(Overloaded), byte(r.Cause)}, uint64(r.Wait.Milliseconds()))
}

// RefusalIn undoes Refusal.Reply. It finds none in a bare Overloaded, which executors and older gateways give.
func RefusalIn[Bytes string | []byte](reply Bytes) (r Refusal, found bool) {
	if len(reply) < 3 || Code(reply[0]) != Overloaded {
		return Refusal{}, false
	}
	millis, size := binary.Uvarint([]byte(reply[2:]))
	millis = min(millis, uint64(maxRefusalWait.Milliseconds()))
	return Refusal{Cause(reply[1]), time.Duration(millis) * time.Millisecond}, size > 0
}

func (r Refusal) Error() string {
	text, known := causeTexts[r.Cause]
	if !known {
		text = fmt.Sprint("cause ", uint8(r.Cause))
	}
	return fmt.Sprintf("%v: %s; wait %v", Overloaded, text, r.Wait)
}

func (r Refusal) Unwrap() error { return Overloaded }
