package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/internal/core/locator"
	"ledgerline/meta"
)

var errTargetTaken = fmt.Errorf("%w: something else has its name at the target", meta.Exists)

// Restoration says how Undelete works.
type Restoration struct {
	Session *client.Session
	// OpenStore is called once, if any file has contents.
	OpenStore func() (*blob.Store, error)
	// Since, unless zero, chooses for each name what the first removal or overwrite from then on took, and not the last.
	Since time.Time
	// Replace also gives the files that a tree still has what they held at that time.
	Replace bool
}

// undeleter is one run of Undelete. It deposits as Put does, from records in place of local files.
type undeleter struct {
	*putter
	*pastReader
	how       *Restoration
	openStore func() error
	uid       uint32
	// hasFound says that the walk has met something to bring back.
	hasFound bool
}

// lazyDestination is a directory of the copy. One that is only on the way is made once something needs it.
type lazyDestination struct {
	destination
	placing *placing
	isBegun bool
}

// Undelete brings back what was removed at or beneath a path, or a file's former contents, as new files at the path to.
// It leaves alone what is there already, so a run that was killed is resumed by another.
func Undelete(ctx context.Context, how *Restoration, path, to string, o Observer) (Totals, error) {
	u := &undeleter{putter: newPutter(&Deposit{Session: how.Session}, o), how: how}
	u.pastReader = newPastReader(ctx, u.putter.bulk)
	u.uid = u.putter.bulk.Client().User().UID
	u.copyFile, u.copyOther, u.isMeant = u.restoreFile, u.restoreOther, u.wasListed
	u.openStore = sync.OnceValue(func() (err error) {
		u.Store, err = how.OpenStore()
		return err
	})
	u.inPlace = to == "" || to == path
	top, err := u.top(ctx, path)
	if err != nil {
		return Totals{}, err
	}
	u.choose(top)
	u.replacing.isAsked = how.Replace || u.inPlace && !top.IsDir()
	if top.IsDir() || pastOf(top).chosen != nil {
		err = u.run(ctx, func() error { return u.restoreTop(top, cmp.Or(to, top.Name)) })
	}
	if err == nil && !u.hasFound {
		err = top.About(ErrNotInTrash)
	}
	return u.totals(), err
}

// choose picks the record of a name that is to come back, if any, and gives the entry its attributes.
func (u *undeleter) choose(e *walk.Entry) {
	p := pastOf(e)
	if isLeftEmpty(p.live) {
		p.live = nil
	}
	replaces := u.how.Replace || e.Parent == nil
	fitting := slices.DeleteFunc(slices.Clone(p.records), func(t trashed) bool {
		switch {
		case !t.isSince(u.how.Since):
			return true
		case p.live == nil:
			return !t.isRemoval() && !replaces // it may live on under another name
		case e.Parent == nil && !u.inPlace:
			return false
		case p.live.Type == meta.TypeDirectory:
			return !u.mayInherit(p.live, &t.Attr)
		}
		return !replaces
	})
	if u.how.Since.IsZero() {
		slices.Reverse(fitting)
	}
	if len(fitting) > 0 {
		p.chosen = new(fitting[0])
		e.Attr = p.chosen.Attr
	}
	if p.chosen != nil && e.Parent == nil && !u.inPlace {
		p.live = nil
	}
	p.records = nil
	if p.chosen == nil || e.IsDir() {
		u.open(e, fitting[:min(len(fitting), 1)]...)
	}
}

func (u *undeleter) restoreTop(top *walk.Entry, to string) error {
	e := &placing{Entry: top, in: &destination{ready: make(chan struct{})}}
	close(e.in.ready)
	err := u.locate(e, to)
	if err != nil {
		return walk.About(to, err)
	}
	u.visit(e)
	w := walk.Walker{List: u.list, Leave: u.leave}
	w.Prepare = func(_ context.Context, page *walk.Page) error {
		for _, e := range page.Entries {
			u.choose(e)
		}
		return nil
	}
	w.Visit = func(e *walk.Entry) error {
		u.visit(&placing{Entry: e, in: &pastOf(e.Parent).target.destination, name: e.Name})
		return u.ctx.Err()
	}
	return w.Walk(u.ctx, top)
}

// locate finds the directory in which the top is to be. In place that is the very one that the lookup has judged.
func (u *undeleter) locate(top *placing, to string) (err error) {
	p := pastOf(top.Entry)
	if !u.inPlace || p.above == nil {
		return u.locateTop(u.ctx, top, to)
	}
	top.name = path.Base(top.Name)
	top.in.attr, err = u.restoreParent(p.above, p.chosen)
	if err == nil {
		top.in.inVault, err = u.isVault(u.ctx, top.in.attr)
	}
	return err
}

// restoreParent brings back the directory that a record was in, unless a live one stands for it. Its owner and mode
// may be all that kept the record private, so no other that has had its name will do.
func (u *undeleter) restoreParent(dir *walk.Entry, of *trashed) (*meta.Attr, error) {
	p := pastOf(dir)
	if p.live != nil {
		return p.live, nil
	}
	i := slices.IndexFunc(p.records, func(t trashed) bool { return t.Attr.Inode == of.query.Directory })
	t := &p.records[i]
	above, err := u.restoreParent(p.above, t)
	if err != nil {
		return nil, err
	}
	made, err := u.change(&meta.Request{Op: meta.OpMkdir, At: above.Inode, Path: path.Base(dir.Name), Mode: filling, Flags: dir.Weight()})
	if err != nil {
		return nil, err
	}
	set := u.attributes(&t.Attr, made)
	set.Op, set.At, set.Mode = meta.OpSetAttr, made.Inode, set.Mode|filling
	return u.change(set)
}

func (u *undeleter) visit(e *placing) {
	p := pastOf(e.Entry)
	if e.IsDir() {
		p.target = &lazyDestination{destination: destination{ready: make(chan struct{})}, placing: e}
	}
	if p.chosen == nil || isPartial(e.Entry) {
		return
	}
	u.hasFound = true
	if e.IsDir() {
		u.begin(e.Entry)
		return
	}
	u.begin(e.Parent)
	if p.chosen.Shared {
		e.Attr.Nlink = meta.MaxLinks // each record counts only the names that were left
	}
	// Names of one inode that were removed with different contents become different files.
	u.startFile(e, binary.BigEndian.Uint64(e.Attr.Digest[:])^e.Attr.Size)
}

// begin has a directory made, after those above it.
func (u *undeleter) begin(dir *walk.Entry) {
	if dir == nil || pastOf(dir).target.isBegun {
		return
	}
	u.begin(dir.Parent)
	t := pastOf(dir).target
	t.isBegun = true
	e := *t.placing
	if pastOf(dir).chosen == nil {
		e.Entry = &walk.Entry{Parent: dir.Parent, Name: dir.Name, Depth: dir.Depth, Attr: *pastOf(dir).live, Note: dir.Note}
	}
	t.placing = &e
	u.start(&e, func() error { return u.restoreDirectory(&e, &t.destination) }, func() { close(t.ready) })
}

// restoreDirectory is makeDirectory, but fills none that a stranger has put in its place.
func (u *undeleter) restoreDirectory(e *placing, dir *destination) error {
	err := u.makeDirectory(e, dir)
	if err != nil || dir.isNew || e.Parent == nil && !u.inPlace {
		return err
	}
	p := pastOf(e.Entry)
	if p.live != nil && p.live.Inode == dir.attr.Inode {
		return nil // choose has judged it
	}
	entry, err := u.statIn(u.ctx, e.in.attr, e.name, e.Weight())
	if err == nil && entry.Inode == dir.attr.Inode && u.mayInherit(entry, &e.Attr) {
		return nil
	}
	dir.attr = nil
	return cmp.Or(err, errTargetTaken)
}

func (u *undeleter) leave(dir *walk.Entry, failure error) error {
	p := pastOf(dir)
	if p.target.isBegun {
		u.start(p.target.placing, func() error {
			p.target.wait()
			return u.finish(p)
		}, p.target.wait)
	}
	return fail(u.ctx, u.o, dir, failure)
}

// finish gives a directory its attributes. One that was there keeps its own, unless it looks as a killed run leaves it.
func (u *undeleter) finish(p *past) (err error) {
	dir, e := p.target, p.target.placing
	if dir.attr == nil {
		return nil
	}
	isLeftOver := (p.chosen != nil || !u.inPlace) && dir.attr.UID == u.uid && dir.attr.Mode&^unix.S_ISGID == unfinishedDirectory
	if !dir.isNew && !isLeftOver {
		return nil
	}
	u.o.Add(0)
	u.directories.Add(1)
	var xattrs []meta.Xattr
	if p.chosen != nil {
		xattrs, err = u.xattrsOf(p.chosen)
	}
	return cmp.Or(u.update(e, dir.attr, xattrs, true), err)
}

// xattrsOf leaves out those that the caller may not set.
func (u *undeleter) xattrsOf(t *trashed) ([]meta.Xattr, error) {
	xattrs, err := u.putter.bulk.TrashXattrs(u.ctx, t.query, t.Trashed)
	if errors.Is(err, meta.AccessDenied) {
		err = fmt.Errorf("%w: its large extended attributes may be a later owner's, so an administrator must bring it back", err)
	}
	return slices.DeleteFunc(slices.Clone(xattrs), func(x meta.Xattr) bool { return meta.IsPrivilegedXattr(x.Name) && !u.isRoot }), err
}

// wasListed reports whether a file had its name when a record was chosen for that. One that came later is somebody's new work.
func (u *undeleter) wasListed(e *placing, found *meta.Attr) bool {
	live := pastOf(e.Entry).live
	return !u.inPlace || live != nil && live.Inode == found.Inode
}

// isLost reports whether a file that may be replaced has a record's digest, and not its contents in the store.
func (u *undeleter) isLost(e *placing, found *meta.Attr) bool {
	if !isBlob(e.Attr.Locator) || !u.mayReplace(e, found) {
		return false
	}
	err := u.openStore()
	if err == nil {
		err = u.Store.CheckPresent(u.ctx, found)
	}
	return err != nil // if the store is at fault, bringing the record back says so
}

func (u *undeleter) restoreOther(e *placing, found *meta.Attr) (*meta.Attr, error) {
	isSame, mayReplace := found != nil && isAlike(found, &e.Attr), u.mayReplace(e, found)
	switch {
	case isSame && !mayReplace:
		u.unchanged.Add(1)
		return found, nil
	case !mayReplace:
		return nil, errTargetTaken
	}
	xattrs, err := u.xattrsOf(pastOf(e.Entry).chosen)
	var kept *meta.Attr
	if err == nil && isSame {
		kept, err = u.keep(e, found, xattrs)
	}
	if kept != nil || err != nil {
		return kept, err
	}
	return u.makeOther(e, found, xattrs)
}

func (u *undeleter) restoreFile(e *placing, found *meta.Attr) (made *meta.Attr, err error) {
	t := pastOf(e.Entry).chosen
	switch {
	case t.Attr.Digest == meta.HiddenDigest:
		return nil, fmt.Errorf("%w: only somebody who could read it can bring it back", meta.AccessDenied)
	case found != nil && isAlike(found, &t.Attr) && found.Digest == t.Attr.Digest && !isLeftEmpty(found) && !u.isLost(e, found):
		u.unchanged.Add(1)
		return found, nil
	case !u.mayReplace(e, found):
		return nil, errTargetTaken
	case found != nil && found.Inode == t.Attr.Inode:
		made, err = u.restoreContents(e, found)
	default:
		s := &source{placing: e, opened: t.Attr}
		s.store = func(file *meta.Attr) (client.Content, error) { return u.duplicate(file, &t.Attr) }
		s.xattrs, err = u.xattrsOf(t)
		if err == nil {
			made, err = u.depositWhole(s, found)
		}
	}
	if err == nil {
		u.copied.Add(1)
		u.bytes.Add(made.Size)
		u.o.AddBytes(made.Size)
	}
	return made, err
}

// duplicate passes on a locator that is not the store's as it is.
func (u *undeleter) duplicate(file, former *meta.Attr) (client.Content, error) {
	if !isBlob(former.Locator) {
		return client.Content{Size: former.Size, Digest: former.Digest, Locator: former.Locator}, nil
	}
	err := u.openStore()
	if err != nil {
		return client.Content{}, err
	}
	return u.Store.Duplicate(u.ctx, file, former)
}

func isBlob(text string) bool {
	_, is := locator.Parse(text)
	return is
}

// restoreContents is for a file that was overwritten. It keeps its links, owner and mode.
func (u *undeleter) restoreContents(e *placing, file *meta.Attr) (*meta.Attr, error) {
	content, err := u.duplicate(file, &e.Attr)
	if err != nil {
		return nil, err
	}
	save := e.request(meta.OpSetAttr, e.name)
	save.IfInode, save.IfVersion = file.Inode, file.Version
	save.Set, save.Mtime = meta.SetContent|meta.SetMtime, e.Attr.Mtime
	save.Size, save.Digest, save.Value = content.Size, content.Digest, content.Locator
	file, err = u.change(save)
	if err == nil && isBlob(content.Locator) {
		err = u.Store.Confirm(u.ctx, file)
	}
	return file, err
}
