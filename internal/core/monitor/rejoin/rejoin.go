// Package rejoin has the rules that keep Raft safe although one monitor's disk may be
// rolled back to any earlier state. Such a monitor has forgotten votes that it gave and
// entries that it acknowledged, and it cannot tell. So every monitor that starts is
// treated as that one.
//
// A Gate decides when a monitor that has started is admitted to Raft. A Roster is how
// a monitor that has moved takes the place of the copy that it left behind.
// Starts tells a leader or candidate when what it has counted may have been forgotten.
// Stints shuts out a copy that runs on after another machine has been admitted in its place.
//
// All four are plain values without I/O, and model_test.go explores them exhaustively.
package rejoin

// MaxMonitors is the most that a cell has. The least is three.
const MaxMonitors = 5

// ID is a monitor's number in Raft, from 1.
type ID uint8

// Nobody is the ID of no monitor.
const Nobody ID = 0

// Generation tells a monitor's copies apart. It is 0 at first, rises each time that the
// monitor is given another machine, and is stated by the copy's certificate.
type Generation uint16

// Generations has one for each monitor, by its ID.
type Generations [MaxMonitors + 1]Generation

// Term is one of Raft's terms.
type Term uint64

// Index is a place in Raft's log.
type Index uint64

// GenesisIndex is that of the snapshot with which a new cell's logs begin.
const GenesisIndex Index = 1

// Position names an entry of the log.
type Position struct {
	Term  Term
	Index Index
}

// Before orders logs by their last entries, as Raft's elections do.
func (p Position) Before(q Position) bool {
	if p.Term != q.Term {
		return p.Term < q.Term
	}
	return p.Index < q.Index
}

// Standing is a monitor's answer to a peer that has started. It covers all that the
// monitor had done when the question came, and is sent only once that is on its disk.
type Standing struct {
	Term Term
	Last Position
	// Roster is the membership as the log has it.
	Roster Roster
	// Used says that the log holds more than the empty entries of elections, or that the warden knows the cell to have begun.
	Used bool
	// Blank says that the disk has no entry, and no trace of an admission either.
	Blank bool
	// Refilling says that the disk is known to have lost something, and that no instance since has been
	// settled. It is kept on the disk, since half a log looks like one that merely lags. Two such are no witnesses for each other while a peer is away.
	Refilling bool
}

// Folder is what a monitor has on its disk.
type Folder struct {
	Term Term
	Vote ID
	Last Position
}

// Note is what an admitted monitor leaves with its warden before it acknowledges anything.
type Note struct {
	Folder Folder
	Floor  Position
}

func majority(monitors int) int { return monitors/2 + 1 }
