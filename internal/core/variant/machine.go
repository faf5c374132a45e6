package variant

import (
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

const (
	// MaxViews is the most views that are alive at once, counting the one that Apply is about to return.
	MaxViews = 64
	// MaxPreparedCalls is the number of calls at which the host prepares no more, until
	// it has released a plan. The last round or bundle that it began may take it past this.
	MaxPreparedCalls = 8192
)

// Machine executes rounds. Arguments called now are readings of the executor's
// own monotonic clock, for timers and the purge's schedule and nothing else.
//
// Prepare and PrepareReads run on any number of goroutines, at the same time as any
// method but Stop. The host calls the other methods one at a time, though not always
// from one goroutine. A machine may use goroutines of its own within any of them.
//
// A variant never changes a round or a call. It may point into them until both the call that
// was given them has returned and the plan made for them, if any, has been released. Their
// memory is then reused, the strings' included, so whatever is kept longer must be cloned.
type Machine interface {
	// Prepare fetches what Apply will probably need for a round: for its decisions,
	// its purge and its writes. It changes nothing that a reply or a record could show.
	//
	// It is a guess. Any number of earlier rounds may be applied while it runs, and after
	// it has returned. The round need not be committed, and may never be applied: another
	// with the same number may be prepared and applied in its place.
	Prepare(round *Round) (Plan, error)

	// PrepareReads is Prepare for calls that will be answered from the view of a round that
	// may or may not have been applied yet. The machine may also be past that round already.
	PrepareReads(calls []meta.Call) (Plan, error)

	// Apply executes the next round, appends its results to out, which is empty, and
	// returns a view of the state that it leaves. The plan is nil, or is the one that
	// Prepare returned for this same round. Apply does not release it.
	//
	// This is the serial stage. With a plan it should not wait for the disk, except where a
	// write since Prepare has led a path elsewhere. It should then fetch what the round
	// lacks in batches, and must count that in out.Fetches.
	Apply(round *Round, plan Plan, now time.Duration, out *Results) (View, error)

	// Stored says that Store.Apply has returned for a checkpoint that holds the
	// changes of every round through this one, so the machine may forget them.
	// The store moves before the machine is told. Plans that are older than
	// this round may still be alive, but no view is.
	Stored(round uint64)

	// Fired appends at most limit timers that have fired, and keeps the rest
	// for the next call. The host asks every few milliseconds.
	Fired(now time.Duration, limit int, dst []Timer) []Timer

	// WantsPurge reports whether the variant's own schedule calls for a purge.
	// It keeps saying so until a round brings one.
	WantsPurge(now time.Duration) bool

	// Entropy fills p from the variant's own generator.
	Entropy(p []byte)

	// Stop discards the machine and all that the store has not taken, and leaves the store as a standby's.
	// Every other call of the machine has returned by then, and every plan and view has been released.
	// Store.Apply may be under way, and the machine may never have been told of the last checkpoint.
	Stop()
}

// Plan is what Prepare or PrepareReads found, as a value of the variant's own type, which the
// host only hands back to the same machine. Either may return nil, if it has nothing to hand over.
//
// A plan affects only speed. Replies and changes must be the same with no plan, and with one of any
// age: made before earlier rounds changed its records, even if those changes have since been
// stored and forgotten; or, for reads, made after later rounds than the view's.
type Plan interface {
	// Release is called once, from any goroutine, after every use of the plan has
	// returned. The plan may never have been used.
	Release()
}

// View is the state at the end of one round, with that round's rules and times.
// Later rounds do not change what it answers. It is never nil.
type View interface {
	// Read appends the reply to a read to dst. The plan is nil, or is one that PrepareReads returned
	// for calls of which this was number index. The host may answer a plan's calls in any order, at
	// once, or not at all, but uses each at most once, and all of them with one view.
	//
	// Any number of reads run at once, on one view or several, and at the same time as any
	// method of the machine but Stop. Read may wait for the disk, but must not make Apply wait meanwhile.
	Read(call *meta.Call, plan Plan, index int, dst []byte) ([]byte, error)

	// Release is called once, from any goroutine, after every read has returned.
	// Views are released in any order, and many are never read.
	Release()
}

// Timer is a session's or lease's number, and its deadline in lease time.
type Timer struct {
	ID       uint64
	Deadline uint64
}

// Round is one step of the state (spec/SPEC.md §3).
type Round struct {
	// Number ascends from one applied round to the next, and may skip.
	Number uint64
	// Rules governs this round, and the reads that follow it. It never falls.
	Rules     meta.Rules
	WallTime  int64
	LeaseTime uint64
	Seed      [32]byte
	Decisions []Timer
	Purge     bool
	// Writes have all passed Check, and need no later rules than the round's.
	Writes []meta.Call
}

// Results are what a round did. They belong to the host once Apply returns,
// so neither the machine nor a view may point into them.
type Results struct {
	// Replies holds the reply to each write, back to back, and Ends the length
	// of Replies after each.
	Replies []byte
	Ends    []int
	// Changes holds the round's changes in any order. A key may appear more than once, and
	// then the last counts. No key appears that the specification does not count as changed.
	Changes record.Batch
	// Void lists the indices of the void decisions, ascending.
	Void []int
	// Fetches counts the records that Apply asked of the engine, where it might have had
	// to wait for the disk. It is a measurement, and is not voted on.
	Fetches int
}

// Reply returns the reply to write i.
func (r *Results) Reply(i int) []byte {
	if i == 0 {
		return r.Replies[:r.Ends[0]]
	}
	return r.Replies[r.Ends[i-1]:r.Ends[i]]
}
