// Package variant is the interface between the shared executor host and the
// independently written implementations of spec/SPEC.md in the folders below.
//
// A variant has two layers. Its Store holds the records as of the last
// certified checkpoint, and is all that a standby runs. Its Machine exists
// only while the executor holds a seat: it executes rounds on top of the
// store, and remembers their changes until they come back to the store as a
// checkpoint. So nothing reaches the disk that two variants did not agree on,
// and giving up a seat is just dropping the machine.
//
// Any error from a variant is fatal to its process.
package variant

import (
	"errors"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// Options configure a store.
type Options struct {
	// Dir is the store's own folder. It exists, and is empty at first.
	Dir string
	// MemoryBytes bounds the whole process, however many files there are. The
	// variant's live data, on the Go heap and off it, should stay under half:
	// the rest is for the host and the garbage collector.
	MemoryBytes int64
}

// Open opens or creates a variant's store.
type Open func(Options) (Store, error)

// ErrCorrupt, wrapped in an error, says that the store's files are damaged.
// The host then discards them and resyncs.
var ErrCorrupt = errors.New("the store is corrupt")

// ErrForeignFormat, wrapped in an error from Open, says that the store's files
// are in a format that this program does not know. They may be perfectly sound,
// so Open has changed none of them, and nobody treats them as damaged.
var ErrForeignFormat = errors.New("the store is in a format that this program does not know")

// Store is an ordered, durable set of records. An empty store is checkpoint 0.
//
// The host calls its methods one at a time, but while the machine is running.
// The host never changes a batch that it has passed, so the store may keep it.
type Store interface {
	// Marks returns the oldest and the newest checkpoint among the store's
	// files, as synced to disk. Every file records its checkpoint atomically
	// with its data, and no mark ever falls. After a crash the host applies
	// every checkpoint after oldest again, through newest at least, before it
	// scans the store or starts a machine.
	//
	// The host keeps checkpoints until oldest has passed them, so it must
	// follow Apply within about 30 seconds, for idle files too.
	Marks() (oldest, newest uint64)

	// Apply moves the store to the next checkpoint with a sorted batch, which
	// may be empty and may delete records that do not exist. Numbers ascend,
	// and may skip. The changes are visible on return, and reach the disk in
	// the background. Apply blocks only to keep memory within bounds.
	Apply(checkpoint uint64, changes record.Batch) error

	// Load adds a sorted batch of several megabytes during a resync. No change
	// that Apply has been given since Open lies within the batch's span of
	// keys. It may hold deletions, of what an interrupted resync left behind.
	// It is visible on return, may reach the disk at any time, and has done so
	// once the oldest mark is a checkpoint that was applied after it.
	Load(records record.Batch) error

	// Scan calls yield for each record from start up to but not including end
	// (nil: no end), ascending, until it returns false. The arguments are
	// valid only during the call. It must read what the engine holds, not a
	// cache of it: the audit relies on that.
	Scan(start, end []byte, yield func(key, value []byte) bool) error

	// Flush returns once both marks are the last checkpoint applied.
	Flush() error

	// Start returns a machine whose state is the store's present checkpoint,
	// which has the given lease time, with every timer armed. There is at most
	// one machine at a time. This is on the path of a promotion.
	Start(leaseTime uint64, now time.Duration) (Machine, error)

	// Close releases the store. It need not flush.
	Close() error
}

// Converter is a Store that knows two formats: the last release's and its own.
// A store that knows only one need not be a Converter.
//
// It reads both, and writes only the older, in an empty folder too, until it is
// told that the cell has switched to the rules that came with the newer. Until
// then an operator may put the last release back.
type Converter interface {
	// Switched says that the cell follows these rules, or later ones, for good.
	// The host calls it before it applies each certified checkpoint, with that
	// checkpoint's rules. Like Apply, it leaves long work to the background.
	Switched(rules meta.Rules) error
}

// Machine executes rounds. Arguments called now are readings of the executor's
// own monotonic clock.
//
// The host calls its methods one at a time, except as Prefetch and Read say.
// The strings in a call point into a large buffer: clone those that are kept.
type Machine interface {
	// Prefetch warms the caches for calls that will soon be applied or read, so
	// that Apply and Read seldom wait for the engine. It runs on several
	// goroutines, at the same time as any method but Stop, and has no other
	// effect. A call may then never be executed, and its memory hold another.
	Prefetch(calls []meta.Call)

	// Apply executes a round and appends its results to out.
	Apply(round *Round, out *Results) error

	// Read appends the reply to a read to dst. Several may run at once, but
	// only between one Apply and the next method other than Prefetch.
	Read(call *meta.Call, dst []byte) ([]byte, error)

	// Stored says that Store.Apply has returned for a checkpoint that holds the
	// changes of every round through this one, so the machine may forget them.
	// The store is never ahead of the machine, but it moves before the machine
	// is told.
	Stored(round uint64)

	// Fired appends at most limit timers that have fired, and keeps the rest
	// for the next call. The host asks every few milliseconds.
	Fired(now time.Duration, limit int, dst []Timer) []Timer

	// WantsPurge reports whether the variant's own schedule calls for a purge.
	// It keeps saying so until a round brings one.
	WantsPurge(now time.Duration) bool

	// Entropy fills p from the variant's own generator.
	Entropy(p []byte)

	// Stop discards the machine and all that it has not seen stored.
	Stop()
}

// Timer is a session's or lease's number, and its deadline in lease time.
type Timer struct {
	ID       uint64
	Deadline uint64
}

// Round is one step of the state (spec/SPEC.md §3). It is valid during Apply.
type Round struct {
	Number uint64 // ascending
	// Rules governs this round, and the reads that follow it. It never falls.
	Rules     meta.Rules
	WallTime  int64
	LeaseTime uint64
	Seed      [32]byte
	Decisions []Timer
	Purge     bool
	Writes    []meta.Call

	// Now is the executor's own clock, for arming timers and nothing else.
	Now time.Duration
}

// Results are what a round did. They belong to the host once Apply returns.
type Results struct {
	// Replies holds the reply to each write, back to back, and Ends the length
	// of Replies after each.
	Replies []byte
	Ends    []int
	// Changes holds the round's changes in any order. A key may appear more
	// than once, and then the last counts.
	Changes record.Batch
	// Void lists the indices of the void decisions, ascending.
	Void []int
}

// Reply returns the reply to write i.
func (r *Results) Reply(i int) []byte {
	if i == 0 {
		return r.Replies[:r.Ends[0]]
	}
	return r.Replies[r.Ends[i-1]:r.Ends[i]]
}
