package archive

import (
	"context"
	"math"
	"sync"

	"ledgerline/client"
	"ledgerline/meta"
)

// Runs of parts read the tree at different times, so a file can move from a place that is yet to be read into one that has been.
// This file rules that out by the cells' arrivals (spec/SPEC.md §8). Those do not say where a file came from, so any older one counts.

// start is where a cell stood when a run began.
type start struct {
	Leap     uint64 `json:"l,omitempty"`
	Arrivals uint64 `json:"a,omitempty"`
	// Drawn is below the number of every inode that was made later.
	Drawn uint64 `json:"d"`
}

// startsOf returns one for each cell, or nil if any does not answer soon.
func startsOf(ctx context.Context, c *client.Client) []start {
	ctx, cancel := context.WithTimeout(ctx, homeTime)
	defer cancel()
	cells := c.Cells()
	starts, failures := make([]start, len(cells)), make([]error, len(cells))
	var asking sync.WaitGroup
	for cell, name := range cells {
		asking.Go(func() { starts[cell], failures[cell] = startOf(ctx, c, cell, name) })
	}
	asking.Wait()
	for _, err := range failures {
		if err != nil {
			return nil
		}
	}
	return starts
}

func startOf(ctx context.Context, c *client.Client, cell int, name string) (start, error) {
	moves, err := arrivalsAfter(ctx, c.Bulk(), cell, math.MaxUint64)
	if err != nil {
		return start{}, err
	}
	admin, err := c.Admin(name)
	if err != nil {
		return start{}, err
	}
	source, err := admin.Source()
	if err != nil {
		return start{}, err
	}
	defer source.Close()
	drawn, err := source.Draw(ctx)
	return start{moves.Leap, moves.Count, drawn}, err
}

func arrivalsAfter(ctx context.Context, bulk *client.Bulk, cell int, cursor uint64) (*meta.Moves, error) {
	reply, err := bulk.Do(ctx, &meta.Request{Op: meta.OpMoves, Flags: meta.Arrivals, At: meta.InCell(cell, meta.MaxNumber), Cursor: cursor})
	if err != nil {
		return nil, err
	}
	return reply.Moves, nil
}

// crossings judges one cell's arrivals against the runs that cover the tree.
type crossings struct {
	bulk *client.Bulk
	cell int
	// first is the earliest of the runs' starts, and runs has each one's by its top.
	first start
	runs  map[uint64]start
	// arrived has the sequence of each inode's latest arrival, and olderIn that of the latest inode from before first in each directory.
	arrived, olderIn map[uint64]uint64
	parents          map[uint64]uint64
}

// isUncrossed reports whether it is certain that nothing older than the runs has come beneath one's top since that began.
func isUncrossed(ctx context.Context, c *client.Client, covering []*Fixity) bool {
	cells := len(c.Cells())
	for cell := range cells {
		x := crossings{bulk: c.Bulk(), cell: cell, runs: map[uint64]start{}, arrived: map[uint64]uint64{}, olderIn: map[uint64]uint64{}, parents: map[uint64]uint64{}}
		for i, f := range covering {
			if len(f.starts) != cells || f.top == 0 || f.starts[cell].Leap != covering[0].starts[cell].Leap {
				return false
			}
			s := f.starts[cell]
			if i == 0 {
				x.first = s
			}
			x.first.Arrivals, x.first.Drawn = min(x.first.Arrivals, s.Arrivals), min(x.first.Drawn, s.Drawn)
			x.runs[f.top] = s
		}
		if !x.readArrivals(ctx) || !x.areHarmless(ctx) {
			return false
		}
	}
	return true
}

// readArrivals fails if the cell has forgotten any.
func (x *crossings) readArrivals(ctx context.Context) bool {
	for cursor, end := x.first.Arrivals, uint64(math.MaxUint64); cursor < end; {
		moves, err := arrivalsAfter(ctx, x.bulk, x.cell, cursor)
		if err != nil || moves.Leap != x.first.Leap || len(moves.Arrivals) == 0 && moves.Count != cursor {
			return false
		}
		for _, a := range moves.Arrivals {
			cursor++
			x.arrived[a.Inode] = cursor
			if a.Inode&meta.MaxNumber <= x.first.Drawn {
				x.olderIn[a.Directory] = cursor
			}
		}
		end = min(end, moves.Count)
	}
	return true
}

// areHarmless climbs from each directory that has taken an older inode, which may have travelled on with it or with one above.
func (x *crossings) areHarmless(ctx context.Context) bool {
	for dir, latest := range x.olderIn {
		for steps := 0; dir != meta.Root && dir != 0; steps++ {
			if run, isTop := x.runs[dir]; isTop {
				if latest > run.Arrivals {
					return false
				}
				break
			}
			latest = max(latest, x.arrived[dir])
			parent, err := x.parentOf(ctx, dir)
			if err != nil || steps > len(x.parents) { // moves between the reads can make a circle
				return false
			}
			dir = parent
		}
	}
	return true
}

// parentOf returns 0 for a directory that is gone.
func (x *crossings) parentOf(ctx context.Context, dir uint64) (uint64, error) {
	if parent, isKnown := x.parents[dir]; isKnown {
		return parent, nil
	}
	reply, err := x.bulk.Do(ctx, statOf(dir))
	x.parents[dir] = 0
	if err == nil {
		x.parents[dir] = reply.Attr.Parent
	}
	return x.parents[dir], unlessGone(err)
}
