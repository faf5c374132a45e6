package mount

import (
	"errors"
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
}

type movePosition struct{ leap, sequence uint64 }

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

// catchUp makes a suspect of each known directory that a cell has moved before this call.
func (m *moveReader) catchUp(cell int) error {
	forgettings := m.tree.forgettings.Load()
	err := m.read(cell)
	if err == nil {
		m.tree.dropForgotten(cell, forgettings)
	}
	return err
}

func (m *moveReader) read(cell int) error {
	stored, isKnown := m.positions.Load(cell)
	at, _ := stored.(movePosition)
	request := meta.Request{Op: meta.OpMoves, At: meta.InCell(cell, meta.MaxNumber), Limit: fewMoves}
	for {
		request.Cursor = at.sequence
		reply, err := m.cell.do(&request)
		if errors.Is(err, meta.Invalid) { // before Rules6 there is no list
			m.tree.suspectAll(cell, false)
			return nil
		}
		if err != nil {
			return err
		}
		moves := reply.Moves
		listed := uint64(len(moves.Directories))
		if !isKnown || moves.Leap != at.leap || listed == 0 && moves.Count != at.sequence {
			m.tree.suspectAll(cell, isKnown || moves.Count > 0)
			at = movePosition{moves.Leap, moves.Count}
		} else {
			m.tree.suspect(moves.Directories)
			at.sequence += listed
		}
		if at.sequence >= moves.Count {
			m.positions.Store(cell, at) // if this replaces a later one, some moves are only read again
			return nil
		}
		request.Limit = meta.MaxList
	}
}
