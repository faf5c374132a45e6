package client

import (
	"context"
	"fmt"
	"slices"
	"strings"

	forwards "ledgerline/internal/core/forward"
	"ledgerline/meta"
)

// ErrUndecided is the kind of meta.NoMajority for a top-level name whose forward a recovery may have lost.
// Some cell has an entry under it, and nothing shows whether that is a volume or a stray.
var ErrUndecided = fmt.Errorf("%w: since a recovery it is undecided whether that top-level name is a volume's; "+
	"an administrator must run `ledgerline volumes adopt` or `drop`", meta.NoMajority)

// AdoptVolume leads clients to the entry that bears an undecided name. The cell need be named only if several have one.
// The others are then renamed as by DropVolume, and their new paths returned. It is for operators.
func (c *Client) AdoptVolume(ctx context.Context, path, cell string) (renamed []string, _ error) {
	name, keeper, kept, err := c.findUndecided(ctx, path)
	if err != nil {
		return nil, err
	}
	bearers, err := c.findBearers(ctx, name)
	if err != nil {
		return nil, err
	}
	chosen, err := c.chooseBearer(bearers, cell)
	if err != nil {
		return nil, err
	}
	target := forward{cell: bearers[chosen].cell.index}.target(name)
	renamed, err = c.renameBearers(ctx, name, slices.Delete(bearers, chosen, chosen+1))
	if err != nil {
		return renamed, err
	}
	_, err = keeper.do(ctx, nil, &meta.Request{Op: meta.OpSymlink, Path: name, Value: target, IfTarget: kept.Inode})
	switch {
	case err == meta.Exists:
		err = fmt.Errorf("%w: it was decided meanwhile; or the root of %s is locked or full, or has a gateway that has yet to be upgraded", meta.Conflict, keeper.gateways.cell)
	case mayBeDown(err):
		err = partlyDone(err) // the gateway writes for itself, and may refuse the request after that
	}
	return renamed, err
}

// DropVolume frees an undecided name. Each entry that bears it gets another top-level name, and those paths are returned, even with an error.
// A locked entry cannot be renamed, and so can only be adopted. It is for operators.
func (c *Client) DropVolume(ctx context.Context, path string) (renamed []string, _ error) {
	name, keeper, kept, err := c.findUndecided(ctx, path)
	if err != nil {
		return nil, err
	}
	bearers, err := c.findBearers(ctx, name)
	if err != nil {
		return nil, err
	}
	renamed, err = c.renameBearers(ctx, name, bearers)
	if err != nil {
		return renamed, err
	}
	return renamed, errorOf(keeper.do(ctx, nil, &meta.Request{Op: meta.OpUnlink, Path: name, IfInode: kept.Inode}))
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

// findBearers returns each cell whose root has an entry under a name, with that entry.
func (c *Client) findBearers(ctx context.Context, name string) (bearers []home, _ error) {
	for _, in := range c.cells() {
		entry, err := attrOf(in.do(ctx, nil, &meta.Request{Op: meta.OpStat, Path: name}))
		if err != nil && err != meta.NotFound {
			return nil, err
		}
		if err == nil && !forwards.Is(entry) {
			bearers = append(bearers, home{cell: in, entry: entry})
		}
	}
	return bearers, nil
}

// chooseBearer returns the index of the one in the cell that is wanted, or else of the only one.
func (c *Client) chooseBearer(bearers []home, wanted string) (int, error) {
	if wanted == "" && len(bearers) > 1 {
		return 0, fmt.Errorf("%w: both %s and %s have an entry of that name, so one must be named", meta.Invalid, bearers[0].cell.gateways.cell, bearers[1].cell.gateways.cell)
	}
	if wanted != "" {
		_, err := c.cellNamed(wanted)
		if err != nil {
			return 0, err
		}
	}
	chosen := slices.IndexFunc(bearers, func(h home) bool { return wanted == "" || h.cell.gateways.cell == wanted })
	if chosen < 0 {
		return 0, fmt.Errorf("%w: there is no entry to adopt", meta.NotFound)
	}
	return chosen, nil
}

// renameBearers must come before a name is given to anything else. A client that has known one of these entries since
// before the recovery goes to it for as long as it bears the name, and asks no other cell.
func (c *Client) renameBearers(ctx context.Context, name string, bearers []home) (renamed []string, _ error) {
	for _, bearer := range bearers {
		suffix := fmt.Sprintf(".%s-%d", bearer.cell.gateways.cell, bearer.entry.Inode)
		other := strings.ToValidUTF8(name[:min(len(name), meta.MaxName-len(suffix))], "") + suffix
		err := c.renameBearer(ctx, bearer, name, other)
		if err != nil {
			return renamed, fmt.Errorf("%w: the name stays undecided, since the entry in %s must first become %q; one that is locked can only be adopted",
				err, bearer.cell.gateways.cell, "/"+other)
		}
		renamed = append(renamed, "/"+other)
	}
	return renamed, nil
}

// renameBearer is no plain rename, which would look for the entry in its name's home.
func (c *Client) renameBearer(ctx context.Context, bearer home, name, other string) error {
	t := newTrip(c, nil, &meta.Request{Op: meta.OpRename, Path: name, ToPath: other, Flags: meta.NoReplace, IfInode: bearer.entry.Inode})
	for range maxRaces {
		from, err := t.vacancy(ctx, other)
		if err == nil {
			err = t.move(ctx, other, from, bearer.cell)
		}
		if err == nil {
			return errorOf(bearer.cell.do(ctx, nil, &t.Request))
		}
		if err != errAgain {
			return err
		}
	}
	return fmt.Errorf("%w: the root keeps changing", meta.Overloaded)
}
