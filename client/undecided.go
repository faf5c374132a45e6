package client

import (
	"context"
	"fmt"
	"strings"

	forwards "ledgerline/internal/core/forward"
	"ledgerline/meta"
)

// ErrUndecided is the kind of meta.NoMajority for a top-level name whose forward a recovery may have lost.
// Some cell has an entry under it, and nothing shows whether that is a volume or a stray.
var ErrUndecided = fmt.Errorf("%w: since a recovery it is undecided whether that top-level name is a volume's; "+
	"an administrator must run `ledgerline volumes adopt` or `drop`", meta.NoMajority)

// AdoptVolume leads clients to the entry that bears an undecided name. The cell need be named only if several have one. It is for operators.
func (c *Client) AdoptVolume(ctx context.Context, path, cell string) error {
	name, keeper, kept, err := c.findUndecided(ctx, path)
	if err != nil {
		return err
	}
	bearer, err := c.findBearer(ctx, name, cell)
	if err != nil {
		return err
	}
	target := forward{cell: bearer.index}.target(name)
	_, err = keeper.do(ctx, nil, &meta.Request{Op: meta.OpSymlink, Path: name, Value: target, IfTarget: kept.Inode})
	switch {
	case err == meta.Exists:
		return fmt.Errorf("%w: it was decided meanwhile; or the root of %s is locked or full, or has a gateway that has yet to be upgraded", meta.Conflict, keeper.gateways.cell)
	case mayBeDown(err):
		return partlyDone(err) // the gateway writes for itself, and may refuse the request after that
	}
	return err
}

// DropVolume frees an undecided name. It removes nothing but the forward, so the entry stays in its cell as a stray. It is for operators.
func (c *Client) DropVolume(ctx context.Context, path string) error {
	name, keeper, kept, err := c.findUndecided(ctx, path)
	if err != nil {
		return err
	}
	return errorOf(keeper.do(ctx, nil, &meta.Request{Op: meta.OpUnlink, Path: name, IfInode: kept.Inode}))
}

// findUndecided returns the forward that keeps a name, and its cell.
func (c *Client) findUndecided(ctx context.Context, path string) (name string, keeper *cell, kept *meta.Attr, _ error) {
	name = strings.Trim(path, "/")
	if !c.IsOperator() {
		return "", nil, nil, fmt.Errorf("%w: only an operator can decide that", meta.NotPermitted)
	}
	if name == "" || strings.Contains(name, "/") {
		return "", nil, nil, fmt.Errorf("%w: it is no top-level name", meta.Invalid)
	}
	end := c.followForwards(ctx, &meta.Request{Op: meta.OpStat, Path: name})
	switch end.err {
	case ErrUndecided:
		return name, end.cell, &end.reply.Attr, nil
	case nil, meta.NotFound:
		return "", nil, nil, fmt.Errorf("%w: the name is not undecided", meta.Invalid)
	}
	return "", nil, nil, end.err
}

// findBearer returns the one cell, of all or of the one that is wanted, whose root has an entry under a name.
func (c *Client) findBearer(ctx context.Context, name, wanted string) (*cell, error) {
	asked := c.cells()
	if wanted != "" {
		named, err := c.cellNamed(wanted)
		if err != nil {
			return nil, err
		}
		asked = []*cell{named}
	}
	var bearer *cell
	for _, in := range asked {
		entry, err := attrOf(in.do(ctx, nil, &meta.Request{Op: meta.OpStat, Path: name}))
		switch {
		case err == meta.NotFound || err == nil && forwards.Is(entry):
		case err != nil:
			return nil, err
		case bearer != nil:
			return nil, fmt.Errorf("%w: both %s and %s have an entry of that name, so one must be named", meta.Invalid, bearer.gateways.cell, in.gateways.cell)
		default:
			bearer = in
		}
	}
	if bearer == nil {
		return nil, fmt.Errorf("%w: there is no entry to adopt", meta.NotFound)
	}
	return bearer, nil
}
