package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"ledgerline/meta"
)

// atTop routes a request for the root or one of its entries. Such a request
// would act on a forward, and not fail on it, so none is sent on a guess.
func (t *trip) atTop(ctx context.Context, p place) (*meta.Reply, error) {
	name, _ := p.top()
	switch {
	case name == "":
		return t.atRoot(ctx, t.client.cells()[0])
	case t.Op == meta.OpMkdir:
		return t.makeVolume(ctx, name)
	case creates(t.Op):
		return t.createAtTop(ctx, name)
	case t.Op == meta.OpStat:
		h, err := t.find(ctx, name)
		if err != nil || h.entry == nil {
			return nil, cmp.Or[error](err, errNoEntry)
		}
		if !p.follow || h.entry.Type != meta.TypeSymlink {
			return &meta.Reply{Attr: *h.entry}, nil
		}
	}
	r := t.Request
	cell, err := t.aim(ctx, &r, name)
	if err != nil {
		return nil, err
	}
	reply, err := t.sendGuarded(ctx, cell, r)
	if p.follow || guardsEntry(t.Op) || !isVoted(err) && (err != nil || !t.Op.IsRead() || t.Op == meta.OpList) {
		return reply, err
	}
	// It had no guard and no effect, and the answer may be about a forward.
	if err := t.checkHome(ctx, name, cell); err != nil {
		return nil, err
	}
	return reply, err
}

// guardsEntry reports whether IfInode is about the entry that the path names. Of the other writes, none succeeds on a symlink.
func guardsEntry(op meta.Op) bool { return locates(op) || heedsGuard(op) || op == meta.OpLink }

// errNoEntry is the meta.NotFound that needs no explaining.
var errNoEntry = fmt.Errorf("%w", meta.NotFound)

// aim returns the cell of a top-level entry, and makes r miss whatever takes its place, if it can be guarded.
func (t *trip) aim(ctx context.Context, r *meta.Request, name string) (*cell, error) {
	h, err := t.find(ctx, name)
	switch {
	case err != nil:
		return nil, err
	case h.entry == nil:
		return nil, errNoEntry
	case locates(r.Op), guardsEntry(r.Op) && r.Flags&meta.Follow == 0:
		r.IfInode = cmp.Or(r.IfInode, h.entry.Inode)
	}
	return h.cell, nil
}

// sendGuarded is send for a request to which aim may have added a guard.
func (t *trip) sendGuarded(ctx context.Context, to *cell, r meta.Request) (*meta.Reply, error) {
	reply, err := t.send(ctx, to, r)
	if err == meta.VersionMismatch && r.IfInode != t.IfInode && t.IfVersion|t.IfTarget|t.IfTargetVersion == 0 {
		err = errAgain
	}
	return reply, err
}

// createAtTop makes anything but a directory, in the home that its name has.
func (t *trip) createAtTop(ctx context.Context, name string) (*meta.Reply, error) {
	if _, ok := parseForward(t.Value); ok && t.Op == meta.OpSymlink {
		return nil, fmt.Errorf("%w: such a target is reserved", meta.Invalid)
	}
	cell, err := t.vacancy(ctx, name)
	if err != nil {
		return nil, err
	}
	reply, err := t.send(ctx, cell, t.Request)
	if err == meta.Exists {
		err = errAgain // it may have met a forward
	}
	return reply, err
}

// connectAtTop routes a Link or Rename to a top-level name. A free one is first
// moved to the source's cell.
func (t *trip) connectAtTop(ctx context.Context, from *cell, r meta.Request) (*meta.Reply, error) {
	name, _ := place{at: &r.ToAt, path: &r.ToPath}.top()
	if name == "" {
		return nil, meta.Invalid
	}
	h, err := t.find(ctx, name)
	switch {
	case err != nil:
		return nil, err
	case h.entry != nil:
		return t.replaceAtTop(ctx, from, h, r)
	case r.Op == meta.OpRename && r.Flags&meta.Exchange != 0:
		return nil, errNoEntry
	}
	if err = t.clear(ctx, h, name); err == nil {
		err = t.move(ctx, name, h.cell, from)
	}
	if err == errKept || err == errUnannounced {
		return nil, meta.CrossVolume
	} else if err != nil {
		return nil, err
	}
	r.Flags |= meta.NoReplace
	reply, err := t.sendGuarded(ctx, from, r)
	if err == meta.Exists {
		err = errAgain
	}
	return reply, err
}

// replaceAtTop renames over a top-level entry. A Rename cannot guard its target,
// which may be a forward by the time that it runs. Only a directory is sure to
// fail on one, so nothing else may replace a top-level entry.
func (t *trip) replaceAtTop(ctx context.Context, from *cell, h home, r meta.Request) (*meta.Reply, error) {
	if r.Op == meta.OpLink || r.Flags&meta.NoReplace != 0 {
		return nil, t.refuseTakenName(ctx, from, h.entry, r)
	}
	source, err := t.lstat(ctx, from, r.At, r.Path)
	switch {
	case err != nil:
		return nil, err
	case source.Inode == h.entry.Inode && (source.Type != meta.TypeDirectory || r.Flags&meta.Exchange != 0):
		if source.Version != h.entry.Version {
			return nil, errAgain // it has changed between the two reads, and may have moved
		}
		return t.renameOntoItself(ctx, from, source, r)
	case h.cell != from || source.Type != meta.TypeDirectory || r.Flags&meta.Exchange != 0:
		return nil, meta.CrossVolume
	case h.entry.Type != meta.TypeDirectory && !t.isNumbered(): // whose refusal the cell must keep
		return nil, meta.NotDirectory
	}
	r.IfInode = cmp.Or(r.IfInode, source.Inode)
	reply, err := t.sendGuarded(ctx, from, r)
	if err == meta.NotDirectory {
		err = errAgain
	}
	return reply, err
}

// refuseTakenName returns the answer to a Link or Rename that may not replace the top-level entry which was read.
// That is meta.Exists only if the source was there at the same moment.
func (t *trip) refuseTakenName(ctx context.Context, from *cell, taken *meta.Attr, r meta.Request) error {
	read := meta.Request{Op: meta.OpStat, At: r.At, Path: r.Path, Flags: r.Flags & meta.Follow, As: t.As}
	if usesHandle(&r) {
		read.Handle, read.Session = r.Handle, r.Session
	}
	source, err := attrOf(t.send(ctx, from, read))
	if err != nil {
		return err
	}
	name, _ := place{at: &r.ToAt, path: &r.ToPath}.top()
	h, err := t.find(ctx, name)
	switch {
	case err != nil:
		return err
	case h.entry == nil:
		return errAgain
	case !isUnchanged(taken, h.entry):
		if again, err := attrOf(t.send(ctx, from, read)); err != nil || !isUnchanged(source, again) {
			return cmp.Or(err, errAgain)
		}
	}
	if cmp.Or(t.IfInode, source.Inode) != source.Inode || cmp.Or(t.IfVersion, source.Version) != source.Version ||
		r.Op == meta.OpRename && (cmp.Or(t.IfTarget, h.entry.Inode) != h.entry.Inode || cmp.Or(t.IfTargetVersion, h.entry.Version) != h.entry.Version) {
		return meta.VersionMismatch
	}
	return meta.Exists
}

func isUnchanged(before, after *meta.Attr) bool {
	return before.Inode == after.Inode && before.Version == after.Version
}

// renameOntoItself sends a Rename whose source and target were both read as one
// inode of one version. An inode gets a new version as it leaves a name, so with
// that guard the Rename can only meet the target that was read, and never a forward.
func (t *trip) renameOntoItself(ctx context.Context, from *cell, both *meta.Attr, r meta.Request) (*meta.Reply, error) {
	if cmp.Or(r.IfInode, both.Inode) != both.Inode || cmp.Or(r.IfVersion, both.Version) != both.Version {
		if r.IfInode != t.IfInode && r.IfInode != both.Inode {
			return nil, errAgain // the guard is aim's, and the source has been replaced since
		}
		return nil, meta.VersionMismatch // as the voted read of the source shows
	}
	if cmp.Or(r.IfTarget, both.Inode) != both.Inode || cmp.Or(r.IfTargetVersion, both.Version) != both.Version {
		return nil, meta.VersionMismatch
	}
	r.IfInode = both.Inode
	r.IfVersion = both.Version
	reply, err := t.send(ctx, from, r)
	if err == meta.VersionMismatch {
		err = errAgain
	}
	return reply, err
}

// byHandle routes a request whose handle may be on the root. A handle remains with its inode, so one read tells.
func (t *trip) byHandle(ctx context.Context, in *cell) (*meta.Reply, error) {
	subject, err := attrOf(t.send(ctx, in, meta.Request{Op: meta.OpStat, Handle: t.Handle, Session: t.Session, As: t.As}))
	switch {
	case err != nil:
		return nil, err
	case subject.Inode == meta.Root:
		return t.atRoot(ctx, in)
	}
	return t.send(ctx, in, t.Request)
}

// concernsEveryRoot reports whether a write to the root goes to every cell, and not only to the first.
func concernsEveryRoot(r *meta.Request) bool {
	if r.Op == meta.OpSetAttr || r.Op == meta.OpClose && !isPlainClose(r) {
		return r.Set&meta.SetContent == 0 // no directory has contents
	}
	return r.Op == meta.OpRetain || r.Op == meta.OpHold || r.Op == meta.OpUnhold
}

// atRoot routes a request for the root itself, of which every cell has one. A write goes first to the given cell.
func (t *trip) atRoot(ctx context.Context, first *cell) (*meta.Reply, error) {
	switch t.Op {
	case meta.OpList:
		return t.listRoot(ctx)
	case meta.OpStat:
		return t.statRoot(ctx)
	case meta.OpWatch, meta.OpChanges:
		return nil, fmt.Errorf("%w: each cell has its own feed, so watch the volumes", meta.CrossVolume)
	}
	reply, err := t.send(ctx, first, t.Request)
	if !concernsEveryRoot(&t.Request) {
		return reply, err
	}
	return t.spread(ctx, first, reply, err)
}

type passingKey struct{}

// PassingRoot returns a context for a caller that reads the root only to go on from it. While the first cell is down, a Stat of
// the root then gives another cell's in place of meta.NoMajority. Only its type, mode, owner and locks are to be believed.
func PassingRoot(ctx context.Context) context.Context {
	return context.WithValue(ctx, passingKey{}, true)
}

// statRoot reads the first cell's root, which alone has the times, the size and the xattrs.
func (t *trip) statRoot(ctx context.Context) (*meta.Reply, error) {
	first, read := t.client.cells()[0], &meta.Request{Op: meta.OpStat, Path: t.Path, As: t.As} // a "." needs the right to search
	if isSideTrip := t.began.IsZero(); !isSideTrip && ctx.Value(passingKey{}) == nil {
		return first.do(ctx, nil, read)
	}
	limited, cancel := context.WithTimeoutCause(ctx, first.untilDown(), errTripOver)
	defer cancel()
	reply, err := first.do(limited, nil, read)
	if !mayBeDown(err) && err != context.DeadlineExceeded { // which is the answer if the time was up before the call
		return reply, err
	}
	return t.client.askAnyRoot(ctx, read)
}

// askAnyRoot reads the first cell's root, or another's if that is slow or down.
func (c *Client) askAnyRoot(ctx context.Context, read *meta.Request) (*meta.Reply, error) {
	a := c.hedge(ctx, c.cells()[0], func(ctx context.Context) (a answer) {
		a.reply, a.err = c.cells()[0].do(ctx, nil, read)
		return a
	}, read, allCells, func(a answer) bool {
		return a.err == nil || a.err == meta.NotPermitted // which is about the certificate, and so alike everywhere
	})
	return a.reply, a.err
}

// RootXattr returns an extended attribute that the root has in every cell, such as
// meta.StoreXattr. It is the first cell's, or another's if that is slow or down.
func (c *Client) RootXattr(ctx context.Context, name string) (string, error) {
	if len(c.cells()) == 1 {
		return c.GetXattr(ctx, "/", name)
	}
	return valueOf(c.askAnyRoot(ctx, &meta.Request{Op: meta.OpGetXattr, Name: name}))
}

// listRoot merges a page of every cell's root, and leaves out the forwards.
func (t *trip) listRoot(ctx context.Context) (*meta.Reply, error) {
	read := meta.Request{Op: meta.OpList, Flags: t.Flags & meta.WithXattrs, Name: t.Name, As: t.As}
	limit := int(cmp.Or(t.Limit, meta.MaxList))
	for {
		asked := len(t.client.cells())
		entries, end, err := t.client.mergeRoots(ctx, read)
		if err != nil {
			return nil, err
		}
		if len(t.client.cells()) > asked {
			continue // the volumes of the cells that it has just learnt of are missing
		}
		entries, err = t.settleRivals(ctx, entries)
		if err != nil {
			return nil, err
		}
		if len(entries) > 0 || end == "" {
			return &meta.Reply{Page: meta.PageOf(entries[:min(limit, len(entries))]), More: end != "" || len(entries) > limit}, nil
		}
		read.Name = end
	}
}

// mergeRoots returns the entries up to end, as far as which every cell's page
// reaches. That is empty if all were listed.
func (c *Client) mergeRoots(ctx context.Context, read meta.Request) (entries []meta.Entry, end string, err error) {
	for a := range c.askAll(ctx, &read) {
		if a.err != nil {
			return nil, "", a.err
		}
		if last := a.reply.Page.Last; a.reply.More && (end == "" || last < end) {
			end = last
		}
		for name, attr := range a.reply.Page.All() {
			if _, ok := forwardIn(attr); !ok {
				entries = append(entries, meta.Entry{Name: name, Attr: *attr})
			}
		}
	}
	entries = slices.DeleteFunc(entries, func(e meta.Entry) bool { return end != "" && e.Name > end })
	slices.SortFunc(entries, func(a, b meta.Entry) int { return cmp.Compare(a.Name, b.Name) })
	return entries, end, nil
}

// settleRivals keeps only the home's entry of a name that several cells have listed.
// The others are strays, or the name has moved between two of the answers.
func (t *trip) settleRivals(ctx context.Context, sorted []meta.Entry) (kept []meta.Entry, err error) {
	for len(sorted) > 0 {
		count := 1
		for count < len(sorted) && sorted[count].Name == sorted[0].Name {
			count++
		}
		rivals := sorted[:count]
		sorted = sorted[count:]
		if count > 1 {
			h, err := t.find(ctx, rivals[0].Name)
			if err == ErrUndecided {
				h.cell, err = t.client.cell(meta.CellOf(rivals[0].Attr.Inode)) // the name is listed, as if one cell alone had it
			}
			if err != nil {
				return nil, err
			}
			rivals = slices.DeleteFunc(rivals, func(e meta.Entry) bool { return meta.CellOf(e.Attr.Inode) != h.cell.index })
		}
		kept = append(kept, rivals...)
	}
	return kept, nil
}
