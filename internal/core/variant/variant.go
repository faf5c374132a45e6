// Package variant is the interface between the shared executor host and the
// independently written implementations of spec/SPEC.md.
//
// A variant has two layers. Its Store holds the records as of the last
// certified checkpoint, and is all that a standby runs. Its Machine exists
// only while the executor holds or contests a seat: it executes rounds on top
// of the store, and remembers their changes until they come back to the store
// as a checkpoint. So nothing reaches the disk that two variants did not agree
// on, and giving up a seat is just dropping the machine.
//
// A round passes through three stages, of which only the second is serial:
//
//	Machine.Prepare, PrepareReads   many at once   read the disk, and return a Plan
//	Machine.Apply                   one at a time  execute the writes, and return a View
//	View.Read                       many at once   answer reads, while later rounds are applied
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
	// Reader reads files in Dir. It is never nil, and outlives the store. A variant need not use it.
	Reader Reader
	// Writer makes every write, sync and freeing of blocks in Dir. It is never nil, and outlives the store.
	Writer Writer
	// Phase, from 0 up to 1, is far from that of any other copy of this variant in the cell. All copies
	// take the same checkpoints, so a store shifts its flushes and merges by this part of their periods.
	Phase float64
}

// Open opens or creates a variant's store. It may take time, and should use it to
// load whatever the store keeps in memory, since Start has none.
type Open func(Options) (Store, error)

// ErrCorrupt, wrapped in an error, says that the store's files are damaged.
// The host then sets them aside and resyncs.
var ErrCorrupt = errors.New("the store is corrupt")

// ErrForeignFormat, wrapped in an error from Open, says that the store's files
// are in a format that this program does not know. They may be perfectly sound,
// so Open has changed none of them, and nobody treats them as damaged.
var ErrForeignFormat = errors.New("the store is in a format that this program does not know")

// Store is an ordered, durable set of records. An empty store is checkpoint 0.
//
// The host calls its methods one at a time, but at the same time as any method
// of the machine, its plans and its views. The host never changes a batch that
// it has passed, so the store may keep it.
//
// Between a crash and the end of the replay that Marks describes, and during a
// resync, the records belong to different checkpoints and need not keep the
// specification's invariants: a lease may lack its session, for instance.
// They keep them whenever Start is called.
type Store interface {
	// Marks returns the oldest and the newest checkpoint among the store's
	// files, as synced to disk. Every file records its checkpoint atomically
	// with its data, and no mark ever falls. After a crash the host applies
	// every checkpoint after oldest again, through newest at least, before it
	// scans the store or starts a machine.
	//
	// The host keeps checkpoints until oldest has passed them. They are the store's
	// log, so it needs none of its own. Oldest must follow Apply within about 60 seconds, for
	// idle files too, and closely enough that applying them again takes about 5 seconds at most.
	Marks() (oldest, newest uint64)

	// Apply moves the store to the next checkpoint with a sorted batch, which
	// may be empty and may delete records that do not exist. Numbers ascend,
	// and may skip. The changes are visible on return, and reach the disk in
	// the background. Apply blocks only to keep memory within bounds.
	//
	// While a machine runs, the checkpoint holds no round later than the last
	// that the machine applied, nor later than that of any view that has not been
	// released. So the store needs no snapshots for the sake of views. The changes are
	// then exactly those that this machine made, so the two may share tables. Once it
	// has stopped they need not be, since it may have been outvoted.
	//
	// If somebody else deletes, shortens or replaces a file, so that Open would fail or lack a record,
	// one of the next four calls fails with ErrCorrupt, and the host stops vouching for the store.
	Apply(checkpoint uint64, changes record.Batch) error

	// Load adds a sorted batch of several megabytes during a resync or an import,
	// when there is no machine. Batches come in any order of keys. No change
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
	// one machine at a time, and a store can start another once it has stopped.
	//
	// This is on the path of a promotion, which has 300 ms at any size of state and
	// with a cold page cache. So Open, Load and Apply must keep current, in a standby
	// too, whatever a machine needs in memory: filters, indexes, directories,
	// sessions with their records, deadlines, and each name's use.
	Start(leaseTime uint64, now time.Duration) (Machine, error)

	// Close releases the store, whose machine has stopped. It need not flush.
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
