package client

import (
	"context"
	"errors"
	"fmt"
	"math"

	"ledgerline/meta"
)

// errRival says that a stray keeps a vault's name from being reserved.
var errRival = fmt.Errorf("%w: something else", meta.Exists)

// ReserveTop ties the top-level name above a vault to the vault's cell, for good. It is for operators.
//
// That cell locks the path, but knows nothing of the others, where the same name could be made to
// lead elsewhere. So each of those gets a forward that nobody can remove. It does no harm if it is repeated.
//
// Once any cell has been changed an error is meta.OutcomeUnknown. It is also meta.Exists if a stray is in the way.
func (c *Client) ReserveTop(ctx context.Context, vault uint64) error {
	cells := c.cells()
	if len(cells) == 1 {
		return nil
	}
	top := &meta.Attr{Parent: vault}
	for top.Parent != meta.Root {
		above, err := attrOf(c.Do(ctx, &meta.Request{Op: meta.OpStat, At: top.Parent}))
		if err != nil {
			return err
		}
		if above.Parent == 0 {
			return meta.NotFound // it was removed while open
		}
		top = above
	}
	name := top.Text
	home := cells[meta.CellOf(top.Inode)]
	next := map[int]int{}
	var steps progress
	for _, other := range cells {
		if other == home {
			continue
		}
		f, err := other.lockForward(ctx, name, home, &steps)
		if err != nil {
			steps.note(other, err)
			return steps.err()
		}
		next[other.index] = f.cell
	}
	for start := range next {
		if !leadsTo(next, start, home.index) {
			return partlyDone(fmt.Errorf("%w: the forwards of /%s lead astray from %s", meta.Loop, name, cells[start].gateways.cell))
		}
	}
	return nil
}

// lockForward retains the cell's forward for a name, which it first makes if there is none. It notes the writes that succeed.
func (c *cell) lockForward(ctx context.Context, name string, home *cell, steps *progress) (forward, error) {
	err := c.checkAnnounced(ctx, home)
	if err != nil {
		return forward{}, err
	}
	_, err = c.do(ctx, nil, &meta.Request{Op: meta.OpSymlink, Path: name, Value: forward{cell: home.index}.target(name)})
	if err == nil {
		steps.note(c, nil)
	} else if !errors.Is(err, meta.Exists) {
		return forward{}, err
	}
	entry, err := attrOf(c.do(ctx, nil, &meta.Request{Op: meta.OpStat, Path: name}))
	if err != nil {
		return forward{}, err
	}
	f, isForward := forwardIn(entry)
	if !isForward {
		return f, fmt.Errorf("%w is called /%s too", errRival, name)
	}
	_, err = c.do(ctx, nil, &meta.Request{Op: meta.OpRetain, Path: name, IfInode: entry.Inode, RetainMode: meta.Compliance, Until: math.MaxInt64})
	if err == nil {
		steps.note(c, nil)
	}
	return f, err
}

// leadsTo reports whether following next from one cell reaches another.
func leadsTo(next map[int]int, from, to int) bool {
	for range len(next) {
		following, ok := next[from]
		if !ok {
			break
		}
		from = following
	}
	return from == to
}
