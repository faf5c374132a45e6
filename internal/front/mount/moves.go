package mount

import (
	"slices"
	"sync"
	"time"

	"ledgerline/meta"
)

// fewMoves is the limit of a first read. With more it would weigh more than a Stat.
const fewMoves = 15

// moveReader follows each cell's list of the directories that have changed their parents (spec/SPEC.md §17).
type moveReader struct {
	*filesystem
	// positions has a movePosition for each cell. Every move up to there has been passed on to the tree.
	positions sync.Map
	// begun has as its keys the cells that beginIn is done with.
	begun sync.Map
}

type movePosition struct {
	leap, sequence uint64
	// tail has the few moves that end at sequence.
	tail []uint64
}

// beginTime is the longest that a first cell which is down delays a mount's start.
const beginTime = 3 * time.Second

// begin finds the end of the first cell's list. If that fails, the first check takes the earlier moves for missed.
func (m *moveReader) begin() {
	ended := make(chan error, 1)
	go func() { ended <- m.catchUp(meta.CellOf(meta.Root)) }()
	select {
	case <-ended:
	case <-time.After(beginTime):
	}
}

// beginIn finds the end of any other cell's list, before the kernel is given a directory there. It reports whether
// that was still to do. If it fails, the first check takes the earlier moves for missed.
func (m *moveReader) beginIn(cell int) (wasDue bool) {
	_, isBegun := m.begun.Load(cell)
	if isBegun || cell == meta.CellOf(meta.Root) {
		return false
	}
	_ = m.catchUp(cell)
	m.begun.Store(cell, nil)
	return true
}

// catchUp makes a suspect of each known directory that a cell has moved before this call.
func (m *moveReader) catchUp(cell int) error {
	stored, isKnown := m.positions.Load(cell)
	at, _ := stored.(movePosition)
	for limit := uint32(fewMoves); ; limit = meta.MaxList {
		moves, err := m.after(cell, at.sequence, limit)
		if err != nil {
			return err
		}
		listed := uint64(len(moves.Directories))
		goesOn := isKnown && (listed > 0 || moves.Count == at.sequence)
		if goesOn && moves.Leap != at.leap {
			goesOn, err = m.outlastedLeap(cell, at, moves.Leap)
			if err != nil {
				return err
			}
		}
		at.leap = moves.Leap
		if !goesOn {
			if isKnown || moves.Count > 0 {
				m.tree.suspectAll(cell)
			}
			at.sequence = moves.Count
			at.tail, err = m.tailAt(cell, at.sequence)
			if err != nil {
				return err
			}
		} else if listed > 0 {
			m.tree.suspect(moves.Directories)
			at.sequence += listed
			at.tail = slices.Concat(at.tail, moves.Directories)
			at.tail = at.tail[max(len(at.tail)-fewMoves, 0):]
		}
		if at.sequence >= moves.Count {
			m.positions.Store(cell, at) // if this replaces a later one, some moves are only read again
			return nil
		}
	}
}

// outlastedLeap reports whether the list up to a position is for certain the one that was read. A recovery keeps it,
// unless it loses rounds, and then other moves can take the same sequences.
func (m *moveReader) outlastedLeap(cell int, at movePosition, leap uint64) (bool, error) {
	tail, err := m.tailAt(cell, at.sequence)
	if err != nil || !slices.Equal(tail, at.tail) {
		return false, err
	}
	for _, directory := range slices.Backward(tail) {
		reply, err := m.cell.do(&meta.Request{Op: meta.OpStat, At: directory})
		if err == nil && reply.Attr.Version < meta.InCell(cell, leap) {
			return true, nil // a move stamps its directory, so this one came before the leap
		}
		if isRefusal(err) {
			return false, err
		}
		m.tree.suspect([]uint64{directory})
	}
	return uint64(len(tail)) == at.sequence, nil
}

// tailAt returns the few moves that end at a sequence, if the list has them.
func (m *moveReader) tailAt(cell int, sequence uint64) ([]uint64, error) {
	length := min(sequence, fewMoves)
	if length == 0 {
		return nil, nil
	}
	moves, err := m.after(cell, sequence-length, uint32(length))
	return slices.Clone(moves.Directories), err
}

// after returns the moves that follow a sequence.
func (m *moveReader) after(cell int, sequence uint64, limit uint32) (meta.Moves, error) {
	reply, err := m.cell.do(&meta.Request{Op: meta.OpMoves, At: meta.InCell(cell, meta.MaxNumber), Cursor: sequence, Limit: limit})
	if err != nil {
		return meta.Moves{}, err
	}
	return *reply.Moves, nil
}
