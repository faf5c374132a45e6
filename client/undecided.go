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

// AdoptVolume leads clients to the entry that bears an undecided name, or that its name hides by leading elsewhere. The cell need be
// named only if several have one. The others are then renamed as by DropVolume, and their new paths returned. It is for operators.
func (c *Client) AdoptVolume(ctx context.Context, path, cell string) (renamed []string, _ error) {
	d, err := c.findDispute(ctx, path)
	if err != nil {
		return nil, err
	}
	chosen, err := c.chooseBearer(d.bearers, cell)
	if err != nil {
		return nil, err
	}
	winner := d.bearers[chosen].cell
	renamed, err = c.renameBearers(ctx, d, slices.Delete(d.bearers, chosen, chosen+1), true)
	if err != nil || d.kept == nil && winner == d.keeper {
		return renamed, err
	}
	if d.kept == nil {
		d.kept, err = d.keep(ctx)
		if err != nil {
			return renamed, fmt.Errorf("%w: the entry in %s is still hidden, so repeat this", err, winner.gateways.cell)
		}
	}
	target := forward{cell: winner.index}.target(d.name)
	_, err = d.keeper.do(ctx, nil, &meta.Request{Op: meta.OpSymlink, Path: d.name, Value: target, IfTarget: d.kept.Inode})
	switch {
	case err == meta.Exists:
		err = fmt.Errorf("%w: it was decided meanwhile; or the root of %s is locked or full, or has a gateway that has yet to be upgraded", meta.Conflict, d.keeper.gateways.cell)
	case mayBeDown(err):
		err = partlyDone(err) // the gateway writes for itself, and may refuse the request after that
	}
	return renamed, err
}

// DropVolume frees an undecided name. Each entry that bears it gets another top-level name, and those paths are returned, even with an error.
// Of a name that hides entries, only those are renamed. It is for operators.
// An undecided name is not freed while a locked entry bears it, since anybody could then put other files at the locked paths.
func (c *Client) DropVolume(ctx context.Context, path string) (renamed []string, _ error) {
	d, err := c.findDispute(ctx, path)
	if err != nil {
		return nil, err
	}
	renamed, err = c.renameBearers(ctx, d, d.hidden(), d.kept == nil)
	if err != nil || d.kept == nil {
		return renamed, err
	}
	return renamed, errorOf(d.keeper.do(ctx, nil, &meta.Request{Op: meta.OpUnlink, Path: d.name, IfInode: d.kept.Inode}))
}

// dispute is a top-level name that is undecided, or that some cell bears to which it does not lead.
type dispute struct {
	name string
	// keeper is where the name's way ends, and kept its forward there if it is undecided.
	keeper *cell
	kept   *meta.Attr
	// obsolete is the forward at which the way ends otherwise, if any.
	obsolete uint64
	bearers  []home
}

func (d *dispute) hidden() []home {
	return slices.DeleteFunc(slices.Clone(d.bearers), func(h home) bool { return h.cell == d.keeper })
}

// keep makes a name undecided that is free where its way ends.
func (d *dispute) keep(ctx context.Context) (*meta.Attr, error) {
	if d.obsolete != 0 {
		_, err := d.keeper.do(ctx, nil, &meta.Request{Op: meta.OpUnlink, Path: d.name, IfInode: d.obsolete})
		if err != nil {
			return nil, err
		}
	}
	return attrOf(d.keeper.do(ctx, nil, &meta.Request{Op: meta.OpSymlink, Path: d.name, Value: forwards.Undecided(d.name, d.keeper.index)}))
}

func (c *Client) findDispute(ctx context.Context, path string) (*dispute, error) {
	name := strings.Trim(path, "/")
	if !c.IsOperator() {
		return nil, fmt.Errorf("%w: only an operator can decide that", meta.NotPermitted)
	}
	if name == "" || strings.Contains(name, "/") {
		return nil, fmt.Errorf("%w: it is no top-level name", meta.Invalid)
	}
	end := c.followFromFirst(ctx, &meta.Request{Op: meta.OpStat, Path: name})
	d := &dispute{name: name, keeper: end.cell}
	switch end.err {
	case ErrUndecided:
		d.kept = &end.reply.Attr
	case nil:
		if forwards.Is(&end.reply.Attr) {
			d.obsolete = end.reply.Attr.Inode
		}
	case meta.NotFound:
	default:
		return nil, end.err
	}
	var err error
	d.bearers, err = c.findBearers(ctx, name)
	if err == nil && d.kept == nil && len(d.hidden()) == 0 {
		err = fmt.Errorf("%w: the name is not undecided, and hides no entry", meta.Invalid)
	}
	return d, err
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
func (c *Client) renameBearers(ctx context.Context, d *dispute, bearers []home, evenLocked bool) (renamed []string, _ error) {
	name := d.name
	for _, bearer := range bearers {
		suffix := fmt.Sprintf(".%s-%d", bearer.cell.gateways.cell, bearer.entry.Inode)
		other := strings.ToValidUTF8(name[:min(len(name), meta.MaxName-len(suffix))], "") + suffix
		err := c.renameBearer(ctx, bearer, name, other, 0)
		if err == meta.Retained && evenLocked && bearer.cell != d.keeper {
			err = c.renameBearer(ctx, bearer, name, other, meta.Hidden)
		}
		if err != nil {
			return renamed, fmt.Errorf("%w: nothing is decided, since the entry in %s must first become %q; one that is locked can be adopted, and under rules 9 renamed while its name leads to another",
				err, bearer.cell.gateways.cell, "/"+other)
		}
		renamed = append(renamed, "/"+other)
	}
	return renamed, nil
}

// renameBearer is no plain rename, which would look for the entry in its name's home.
func (c *Client) renameBearer(ctx context.Context, bearer home, name, other string, flags meta.Flags) error {
	t := newTrip(c, nil, &meta.Request{Op: meta.OpRename, Path: name, ToPath: other, Flags: meta.NoReplace | flags, IfInode: bearer.entry.Inode})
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
