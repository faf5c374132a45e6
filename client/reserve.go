package client

import (
	"context"
	"errors"
	"fmt"
	"math"

	"ledgerline/meta"
)

// ReserveTop ties the top-level name above a vault to the vault's cell, for good. It is for operators.
//
// That cell locks the path, but knows nothing of the others, where the same name could be made to
// lead elsewhere. So each of those gets a forward that nobody can remove. It does no harm if it is repeated.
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
	for _, other := range cells {
		if other == home {
			continue
		}
		f, err := other.lockForward(ctx, name, home)
		if err != nil {
			return fmt.Errorf("%w (in %s)", err, other.gateways.cell)
		}
		next[other.index] = f.cell
	}
	for start := range next {
		if !leadsTo(next, start, home.index) {
			return fmt.Errorf("%w: the forwards of /%s lead astray from %s", meta.Loop, name, cells[start].gateways.cell)
		}
	}
	return nil
}

// lockForward retains the cell's forward for a name, which it first makes if there is none.
func (c *cell) lockForward(ctx context.Context, name string, home *cell) (forward, error) {
	err := c.checkAnnounced(ctx, home)
	if err != nil {
		return forward{}, err
	}
	_, err = c.do(ctx, nil, &meta.Request{Op: meta.OpSymlink, Path: name, Value: forward{cell: home.index}.target(name)})
	if err != nil && !errors.Is(err, meta.Exists) {
		return forward{}, err
	}
	entry, err := attrOf(c.do(ctx, nil, &meta.Request{Op: meta.OpStat, Path: name}))
	if err != nil {
		return forward{}, err
	}
	f, isForward := forwardIn(entry)
	if !isForward {
		return f, fmt.Errorf("%w: something else is called /%s too", meta.Exists, name)
	}
	_, err = c.do(ctx, nil, &meta.Request{Op: meta.OpRetain, Path: name, IfInode: entry.Inode, RetainMode: meta.Compliance, Until: math.MaxInt64})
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
