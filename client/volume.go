package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	forwards "ledgerline/internal/core/forward"
	"ledgerline/meta"
)

// Every top-level name has a home: the one cell in whose root it may be made.
// That is at first the first cell. A name that is free moves on when its home
// gets a forward in its place, which is one voted write. So:
//
//   - Every cell that was once a name's home, and is no longer, holds a forward.
//   - Forwards lead from any such cell to the home.
//   - The home is the first cell on that way that holds no forward.
//
// A cell knows nothing of the others, so it is its gateways that keep a forward which counts, and refuse
// a user a name whose home is elsewhere. An administrator can make such a stray, to which no forward leads.
//
// A forward is a symlink that leads through itself, so a request that a stale
// client sends to a former home fails with meta.Loop, and takes no effect.
type forward struct {
	cell int
	// obsoletes is the inode of the forward that this cell held when it last had the
	// volume, or 0. That one no longer counts, and a gateway removes it for anybody.
	obsoletes uint64
}

func (f forward) target(name string) string {
	return forwards.Target(name, f.cell, f.obsoletes)
}

func parseForward(target string) (f forward, ok bool) {
	f.cell, f.obsoletes, ok = forwards.Parse(target)
	return f, ok
}

func forwardIn(attr *meta.Attr) (forward, bool) {
	if attr.Type != meta.TypeSymlink || attr.Parent != meta.Root {
		return forward{}, false
	}
	return parseForward(attr.Text)
}

// home is a name's home at some moment during a call of find.
type home struct {
	cell *cell
	// entry is what bears the name, or nil.
	entry *meta.Attr
	// obsolete is the inode of a forward that has yet to be removed, or 0.
	obsolete uint64
}

// find follows a name's forwards. If a cell on the way is down, an entry in
// another shows the home just as well, unless it may be a stray.
func (t *trip) find(ctx context.Context, name string) (home, error) {
	c, read := t.client, &meta.Request{Op: meta.OpStat, Path: name, As: t.As}
	if !c.siblings.hints.has(name) && c.takeTurn(ctx, errand{name: name}) {
		defer c.endTurn(errand{name: name})
	}
	cells := c.cells()
	begins := cells[min(c.siblings.hints.recall(name).cell, len(cells)-1)]
	follow := func(ctx context.Context) answer { return c.followHint(ctx, read) }
	choose := func(ctx context.Context, cells []*cell) []*cell { return c.worthAsking(ctx, name, cells) }
	found := c.hedge(ctx, begins, follow, read, choose, func(a answer) bool {
		return a.err == meta.NotFound && a.cell.index == 0 || a.err == nil && a.cell.showsHome(ctx, name, &a.reply.Attr)
	})
	if found.err != nil && found.err != meta.NotFound {
		if !isRefusal(found.err) { // as when the caller has stopped waiting, so the other cells may not have been heard
			c.giveUpTurn(errand{name, true})
		}
		return home{}, found.err
	}
	h := home{cell: found.cell}
	seen := memory{cell: found.cell.index}
	if found.err == nil {
		if _, isForward := forwardIn(&found.reply.Attr); isForward {
			h.obsolete = found.reply.Attr.Inode
		} else {
			h.entry = &found.reply.Attr
			seen.taken, seen.inode = true, h.entry.Inode
		}
	}
	c.noteHome(name, seen)
	return h, nil
}

// followForwards returns the first answer that is not a forward which counts. It begins in the first cell, unless the
// entry that the client remembers is still there: a name that came back by the removal of its forward leaves no trace in its former home.
func (c *Client) followForwards(ctx context.Context, read *meta.Request) (a answer) {
	if known := c.homes.recall(read.Path); known.cell != 0 && known.inode != 0 {
		a.cell = c.cells()[known.cell]
		a.reply, a.err = a.cell.do(ctx, nil, read)
		isGone := a.err == meta.NotFound || a.err == nil && a.reply.Attr.Inode != known.inode
		if !isGone {
			return a
		}
	}
	return c.followFromFirst(ctx, read)
}

// followFromFirst finds what a client would that remembers nothing.
func (c *Client) followFromFirst(ctx context.Context, read *meta.Request) (a answer) {
	_, err := forwards.Follow(read.Path, 0, len(c.cells()), func(index int) (*meta.Attr, error) {
		a.cell, a.err = c.cell(index)
		if a.err == nil && index > 0 {
			c.noteForward(read.Path, index)
		}
		if a.err == nil {
			a.reply, a.err = a.cell.do(ctx, nil, read)
		}
		if a.err == nil && forwards.IsUndecided(&a.reply.Attr) {
			return nil, ErrUndecided
		}
		return attrOf(a.reply, a.err)
	})
	a.err = err
	return a
}

// vacancy returns the home of a name that is free, ready for it to be made there.
func (t *trip) vacancy(ctx context.Context, name string) (*cell, error) {
	h, err := t.find(ctx, name)
	switch {
	case err != nil:
		return nil, err
	case h.entry != nil:
		return nil, meta.Exists
	}
	return h.cell, t.clear(ctx, h, name)
}

// clear removes an obsolete forward, which finishes a move.
func (t *trip) clear(ctx context.Context, h home, name string) error {
	if h.obsolete == 0 {
		return nil
	}
	_, err := h.cell.do(ctx, nil, &meta.Request{Op: meta.OpUnlink, Path: name, IfInode: h.obsolete, As: t.As})
	switch err {
	case meta.NotFound, meta.VersionMismatch:
		return nil // somebody else did
	case meta.NotPermitted:
		return fmt.Errorf("%w: an operator has yet to finish bringing the name back to %s, by making it", err, h.cell.gateways.cell)
	}
	return preliminary(err)
}

// move makes another cell the home of a name that is free. A client that dies
// on the way leaves the name free, in one home or the other.
func (t *trip) move(ctx context.Context, name string, from, to *cell) error {
	if from == to {
		return nil
	}
	if err := from.checkAnnounced(ctx, to); err != nil {
		return err
	}
	// If this root keeps its version until the forward is made, the name has been
	// at home here all along, so what is read of the other cell is still true.
	root, err := t.lstat(ctx, from, meta.Root, "")
	if err != nil {
		return err
	}
	next := home{cell: to}
	if old, err := t.lstat(ctx, to, meta.Root, name); err == nil {
		if _, ok := forwardIn(old); !ok {
			return t.explainRival(ctx, name, from, root.Version)
		}
		if next.obsolete = old.Inode; !t.mayBringBack() || old.RetainMode != 0 {
			return errKept
		}
	} else if err != meta.NotFound {
		return err
	}
	target := forward{cell: to.index, obsoletes: next.obsolete}.target(name)
	_, err = from.do(ctx, nil, &meta.Request{Op: meta.OpSymlink, Path: name, Value: target, IfVersion: root.Version, As: t.As})
	if err == meta.Exists || err == meta.VersionMismatch || errors.Is(err, meta.OutcomeUnknown) && ctx.Err() == nil {
		return errAgain
	} else if err != nil {
		return preliminary(err)
	}
	t.client.homes.note(name, memory{cell: to.index, taken: true})
	return t.clear(ctx, next, name)
}

// explainRival says why another cell has an entry under a name that was free here. Either the name has moved, or that is a stray.
// It takes the version that this root had before the entry was read.
func (t *trip) explainRival(ctx context.Context, name string, here *cell, rootVersion uint64) error {
	_, err := t.lstat(ctx, here, meta.Root, name)
	if err != meta.NotFound {
		return cmp.Or(err, errAgain)
	}
	root, err := t.lstat(ctx, here, meta.Root, "")
	if err != nil || root.Version != rootVersion {
		return cmp.Or(err, errAgain)
	}
	return errKept
}

var (
	errKept        = fmt.Errorf("%w: only an operator can bring a name back to a cell that it has left, and nobody one that a vault has reserved or a stray has there", meta.NotPermitted)
	errUnannounced = fmt.Errorf("%w: some gateways have yet to tell their clients of that cell", meta.NoMajority)
)

// checkAnnounced refuses a forward that some of this cell's clients could not
// follow. One that knows of a single cell would not even recognize it.
func (c *cell) checkAnnounced(ctx context.Context, to *cell) error {
	if int(c.announced.Load()) > to.index {
		return nil
	}
	status, _, err := c.survey(ctx)
	// One survey gives each gateway less time than the request has.
	for began := now(); err != nil && ctx.Err() == nil && now()-began < c.client.patience; {
		time.Sleep(longestRest)
		status, _, err = c.survey(ctx)
	}
	if err != nil {
		return err
	}
	if status.Stale || int(status.CellsAnnounced) <= to.index {
		return errUnannounced
	}
	c.announced.Store(status.CellsAnnounced)
	return nil
}

// mayBringBack reports whether the request may move a name to a cell that it has left. A user's may only if no other cell would do.
func (t *trip) mayBringBack() bool {
	if t.Op == meta.OpRename || t.Op == meta.OpLink {
		return true
	}
	uid := t.client.User().UID
	if t.As != nil {
		uid = t.As.UID
	}
	return t.client.IsAdmin() && uid == 0
}

// maxRaces is how often other clients' volumes may foil a new one's, before it
// is made in the home that its name has.
const maxRaces = 8

// makeVolume makes a top-level directory, in the cell that is wanted or else one with the most room.
func (t *trip) makeVolume(ctx context.Context, name string) (*meta.Reply, error) {
	if t.IfVersion != 0 {
		return nil, fmt.Errorf("%w: the root has a version in each cell", meta.CrossVolume)
	}
	// A client's own volumes take turns, so as not to foil each other's guards.
	select {
	case t.client.making <- struct{}{}:
		defer func() { <-t.client.making }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	from, err := t.vacancy(ctx, name)
	if err != nil {
		return nil, err
	}
	r, to := t.Request, t.wanted
	switch {
	case to != nil:
	case r.Lease != 0 || t.session == nil && r.Session != 0:
		to, err = t.client.cell(t.client.cellByNumber(nil, &r))
	case t.races == maxRaces:
		to = from
	default:
		t.races++
		to, r.IfVersion = t.roomiest(ctx, from)
	}
	if err == nil {
		err = t.move(ctx, name, from, to)
	}
	if (err == errKept || err == errUnannounced) && t.wanted == nil {
		to, r.IfVersion, err = from, 0, nil
	}
	if err != nil {
		return nil, err
	}
	reply, err := t.send(ctx, to, r)
	if err == meta.Exists || err == meta.VersionMismatch && r.IfInode <= meta.Root {
		err = errAgain // it may have met a forward, or the cell is no longer the best
	}
	if err == nil {
		t.client.homes.note(name, memory{cell: to.index, taken: true, inode: reply.Attr.Inode})
	}
	return reply, err
}

// MakeVolume makes a top-level directory in the named cell. Mkdir chooses one with the most room.
func (s *Session) MakeVolume(ctx context.Context, path string, mode uint32, cell string) (_ *meta.Attr, err error) {
	t := newTrip(s.client, s, &meta.Request{Op: meta.OpMkdir, Path: path, Mode: mode})
	if !(place{at: &t.At, path: &t.Path}).topLevel() {
		return nil, fmt.Errorf("%w: only a top-level directory can be given a cell", meta.Invalid)
	}
	if t.wanted, err = s.client.cellNamed(cell); err != nil {
		return nil, err
	}
	return attrOf(t.run(ctx))
}

// CellOf returns the name of the cell that an inode or a lease is in, or "".
func (c *Client) CellOf(number uint64) string {
	if cell, err := c.cell(meta.CellOf(number)); err == nil {
		return cell.gateways.cell
	}
	return ""
}
