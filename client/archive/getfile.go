package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

var (
	errMayBeOpen = errors.New("it may be open for writing; end the first argument with a slash to replace it")

	errGone      = fmt.Errorf("%w: it was removed before it could be read", meta.NotFound)
	errNameTaken = fmt.Errorf("%w: another file has taken this name; run the command again", walk.ErrChanged)

	errPartLeftOut = fmt.Errorf("%w; to have what was saved of it, get it alone to a new name", ErrPart)
	errPartCopied  = fmt.Errorf("%w; the copy has what was saved of it", ErrPart)
)

// examiner judges what has an entry's name. It fails if that must stay, and otherwise reports whether it does as the copy.
type examiner func(found *meta.Attr) (isCopy bool, err error)

// lookUp returns what has a name, or nil. Only for the top, which the user has named, will another spelling do.
func (g *getter) lookUp(in *target, name string) (*meta.Attr, error) {
	found, err := statIn(in.file, name)
	if err != nil {
		return nil, unlessMissing(err)
	}
	if in != g.above {
		err = in.spellings.check(in.file, name)
	}
	return &found, err
}

// mayReplace is also true where this run has made the copy of an entry whose place e has taken since.
func (g *getter) mayReplace(e *walk.Entry, found *meta.Attr) bool {
	return g.replacing.isAsked || e.Return == walk.Replaced && (g.isTopNew || found != nil && g.made.has(found.Inode))
}

// madeFiles has the numbers of the local files that a run has made among those of others. It is seldom asked.
type madeFiles struct {
	mu     sync.Mutex
	inodes []uint64
}

func (m *madeFiles) add(inode uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.inodes = append(m.inodes, inode)
}

func (m *madeFiles) has(inode uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Contains(m.inodes, inode)
}

// place sees to it that a name has its copy. It has one built if need be, and examines whatever takes the name meanwhile.
func (g *getter) place(e *walk.Entry, in *target, name string, examine examiner, build func(*draft) error) (outcome, error) {
	var (
		found  *meta.Attr
		isCopy bool
		err    error
	)
	look := func() {
		found, err = g.lookUp(in, name)
		if err == nil && found != nil {
			isCopy, err = examine(found)
		}
	}
	if !in.isNew {
		removeLeftovers(in, name)
		look()
	}
	if err != nil || isCopy {
		return g.kept(found, err)
	}
	d, err := newDraft(in, name)
	if err != nil {
		return outcome{}, err
	}
	defer d.close()
	err = build(d)
	if err != nil {
		return outcome{}, err
	}
	isFetched := d.entry == d.file.Name()
	made, err := d.seal()
	for looks := 1; err == nil && !isCopy; looks++ {
		err = d.name(name, found, g.mayReplace(e, found))
		if err == nil {
			g.copied.Add(1)
			if !g.isTopNew && !g.replacing.isAsked {
				g.made.add(made.Inode)
			}
			if isFetched {
				g.bytes.Add(made.Size)
			}
			return outcome{made: made, replaced: found}, nil
		}
		if errors.Is(err, errOvertaken) && looks < maxLooks {
			look()
		}
	}
	return g.kept(found, err)
}

func (g *getter) kept(found *meta.Attr, failure error) (outcome, error) {
	if failure != nil {
		return outcome{}, failure
	}
	g.unchanged.Add(1)
	return outcome{made: found}, nil
}

// maxSuccessors is how often a name may pass to another file between being looked up and being opened.
const maxSuccessors = 32

// getNamed is getWhole for whatever has an entry's name by now. A walk does not go back for a file that was made during it,
// so one that is saved by a rename would be left out. The outcome is empty for such a successor, since e's links are not its own.
func (g *getter) getNamed(e *walk.Entry, in *target, name string) (outcome, error) {
	result, err := g.getWhole(e, in, name)
	for tries := 0; mayBeGone(err); tries++ {
		now, failure := successorOf(g.ctx, g.bulk, e)
		switch {
		case failure != nil:
			return outcome{}, failure
		case now == nil && e.Parent != nil:
			return outcome{}, nil
		case now == nil || now.Attr.Inode == e.Attr.Inode:
			return result, err
		case tries == maxSuccessors:
			return outcome{}, errNameTaken
		}
		e, result = now, outcome{}
		_, err = g.getWhole(e, in, name)
	}
	return result, err
}

// mayBeGone is true of a denial too, since a file that only handles keep is denied to all but its owner.
func mayBeGone(failure error) bool {
	return errors.Is(failure, errGone) || errors.Is(failure, meta.AccessDenied)
}

// successorOf returns the entry that has a file's name now, or nil if that is free or a directory's.
func successorOf(ctx context.Context, bulk *client.Bulk, e *walk.Entry) (*walk.Entry, error) {
	stat := &meta.Request{Op: meta.OpStat, Flags: e.Weight(), Path: e.Name}
	if e.Parent != nil {
		stat.At = e.Parent.Attr.Inode
	}
	reply, err := bulk.Do(ctx, stat)
	if err != nil || reply.Attr.Type == meta.TypeDirectory {
		return nil, unlessGone(err)
	}
	return &walk.Entry{Parent: e.Parent, Name: e.Name, Attr: reply.Attr, Depth: e.Depth, Note: mayBeInVault{}, Return: e.Return}, nil
}

// getWhole is getOne, but for a part of a deposit. Its copy would pass for the whole file, and might replace that.
// It is copied only if the user has named it and the target is free, and is a failure even then.
func (g *getter) getWhole(e *walk.Entry, in *target, name string) (outcome, error) {
	err := g.checkWhole(e)
	switch {
	case err == nil:
		return g.getOne(e, in, name)
	case errors.Is(err, meta.NotFound):
		return outcome{}, errGone
	case !errors.Is(err, ErrPart):
		return outcome{}, err
	}
	found, err := g.lookUp(in, name)
	if err != nil || found != nil || e.Parent != nil {
		return outcome{}, cmp.Or(err, errPartLeftOut)
	}
	e.Note = nil
	result, err := g.getOne(e, in, name)
	return result, cmp.Or(err, errPartCopied)
}

// checkWhole fails with ErrPart, or leaves the entry with contents that are whole.
func (g *getter) checkWhole(e *walk.Entry) error {
	if e.Note != (mayBeInVault{}) {
		return nil
	}
	d, err := refreshPart(g.ctx, g.bulk, e)
	if d.isPart {
		return ErrPart
	}
	return err
}

// getOne copies anything but a directory.
func (g *getter) getOne(e *walk.Entry, in *target, name string) (outcome, error) {
	if e.Attr.Size >= largeBytes {
		g.large <- struct{}{}
		defer func() { <-g.large }()
	}
	build := g.makeOther
	if e.Attr.Type == meta.TypeFile {
		build = g.fetch
	}
	var inherited []meta.Xattr
	examine := func(found *meta.Attr) (bool, error) {
		inherited = nil
		return g.examine(e, in, name, found, &inherited)
	}
	return g.place(e, in, name, examine, func(d *draft) error {
		for _, xattr := range inherited {
			err := writeXattr(d.file, xattr.Name, xattr.Value)
			if err != nil {
				return err
			}
		}
		return build(e, d)
	})
}

// getLink gives a further name to a file that has been fetched. Where there can be no link it fetches another copy, and fails.
func (g *getter) getLink(e *walk.Entry, in *target, name string, first *firstName) error {
	err := g.link(e, in, name, first)
	if err == nil {
		return nil
	}
	own, failure := g.getOne(e, in, name)
	if errors.Is(failure, errGone) {
		_, failure = g.getNamed(e, in, name)
		return failure
	}
	if failure != nil || first.made == nil || isSameInode(first.made, own.made) { // another run may have made the link
		return failure
	}
	return notLinked(err)
}

func (g *getter) link(e *walk.Entry, in *target, name string, first *firstName) error {
	first.wait()
	if first.made == nil || !isUnchanged(&first.original, &e.Attr) {
		return errNoLink
	}
	is := func(before, now *meta.Attr) bool { return isUnchanged(before, now) && isSameInode(before, now) }
	examine := func(found *meta.Attr) (bool, error) {
		isCopy := is(first.made, found)
		if isCopy || is(first.replaced, found) || g.mayReplace(e, found) && found.Type != meta.TypeDirectory {
			return isCopy, nil
		}
		return false, g.checkTwin(e, in, name, found)
	}
	_, err := g.place(e, in, name, examine, func(d *draft) error {
		from, err := g.reopenParent(first)
		if err != nil {
			return err
		}
		defer from.Close()
		err = d.makeCompanion("link", func(at int, name string) error { return unix.Linkat(int(from.Fd()), first.entry.Name, at, name, 0) })
		if err != nil {
			return err
		}
		linked, err := statIn(in.file, d.entry)
		if err == nil && !is(first.made, &linked) {
			return errNoLink
		}
		return err
	})
	return err
}

// checkTwin is for a name that was copied before it became a link. It fails if replacing that would lose anything,
// and with errNoLink if it has other contents.
func (g *getter) checkTwin(e *walk.Entry, in *target, name string, found *meta.Attr) error {
	if !isAlike(found, &e.Attr) {
		return errNoLink
	}
	file, err := openIn(in.file, name, flagsToExamine(found), 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if found.Type == meta.TypeFile {
		same, err := hasContents(g.ctx, file, &e.Attr)
		if err != nil || !same {
			return cmp.Or(err, errNoLink)
		}
		if !isClosed(in.file, name) {
			return errMayBeOpen
		}
	}
	xattrs, err := readXattrs(file, new(meta.Attr), g.isRoot)
	if err != nil {
		return err
	}
	return checkHasAll(g.ctx, g.bulk, e, xattrs)
}

func flagsToExamine(found *meta.Attr) int {
	if found.Type == meta.TypeFile {
		return unix.O_RDONLY
	}
	return unix.O_PATH
}

// reopenParent returns the local directory of a first name, which the walk may have left.
func (g *getter) reopenParent(first *firstName) (*os.File, error) {
	from, err := openIn(g.above.file, g.topName, unix.O_PATH|unix.O_DIRECTORY, 0)
	for _, component := range first.entry.Parent.Names() {
		if err == nil {
			above := from
			from, err = openIn(above, component, unix.O_PATH|unix.O_DIRECTORY, 0)
			above.Close()
		}
	}
	return from, err
}

// examine is an examiner. It changes the attributes only of a file with one name, since another may lie outside the target.
// If a file is to be made anew only for that reason, it sets inherited to its extended attributes.
func (g *getter) examine(e *walk.Entry, in *target, name string, found *meta.Attr, inherited *[]meta.Xattr) (bool, error) {
	switch {
	case found.Type == meta.TypeDirectory:
		return false, errOtherKind
	case !isAlike(found, &e.Attr):
		return false, g.checkReplaceable(e, in, name, found)
	}
	hasAttributes := found.Mtime == e.Attr.Mtime && found.Mode == in.modeFor(&e.Attr, found) &&
		(!g.isRoot || found.UID == e.Attr.UID && found.GID == e.Attr.GID)
	flags := flagsToExamine(found)
	if found.Type != meta.TypeFile && !hasAttributes {
		return false, nil // it may be another user's, and has no contents to lose
	}
	file, err := openIn(in.file, name, flags, 0)
	if err != nil && hasAttributes { // it may be an earlier run's copy
		file, err = openAsOwner(in.file, name, flags)
	}
	if err != nil {
		return false, g.checkReplaceable(e, in, name, found)
	}
	defer file.Close()
	opened, err := statOpen(file)
	if err != nil {
		return false, err
	}
	if !isSameInode(found, &opened) {
		return false, nil // naming a new copy then has the newcomer examined
	}
	same := found.Type != meta.TypeFile || g.TrustTimes && found.Mtime == e.Attr.Mtime
	if !same {
		same, err = hasContents(g.ctx, file, &e.Attr)
	}
	if err == nil && same && hasAttributes && opened.Nlink > 1 {
		hasAttributes, err = g.hasXattrs(e, file)
	}
	switch {
	case err != nil:
		return false, err
	case !same:
		return false, g.checkReplaceable(e, in, name, found)
	case opened.Nlink > 1 && (hasAttributes || found.Type != meta.TypeFile):
		return hasAttributes, nil
	case opened.Nlink > 1 && !g.mayReplace(e, found) && !isClosed(in.file, name):
		return false, g.replacing.refuse()
	case opened.Nlink > 1:
		*inherited, err = readXattrs(file, &opened, g.isRoot)
		return false, err
	case !hasAttributes || e.Attr.Xattrs > 0:
		err = g.setAttributes(e, file, in, name)
		opened, _ = statOpen(file) // a failure only keeps further names from being links
		found.Mtime = opened.Mtime
	}
	return true, err
}

// checkReplaceable is for what differs from the original. An empty file has nothing to lose, unless somebody is about to write it.
func (g *getter) checkReplaceable(e *walk.Entry, in *target, name string, found *meta.Attr) error {
	if g.mayReplace(e, found) || isEmptyFile(found) && isClosed(in.file, name) {
		return nil
	}
	return g.replacing.refuse()
}

func (g *getter) fetch(e *walk.Entry, d *draft) error {
	file := d.file
	err := dropInheritedACL(file)
	if err != nil {
		return err
	}
	meter := func(bytes int) error {
		g.o.AddBytes(uint64(bytes))
		return g.ctx.Err()
	}
	tried, isOpened := false, false
	err = readCurrent(g.ctx, g.bulk, e, func() error {
		if tried {
			err := cmp.Or(g.checkWhole(e), file.Truncate(0))
			if err != nil {
				return err
			}
		}
		tried = true
		opened, err := g.Client.OpenToRead(g.ctx, &e.Attr, path.Base(e.Name))
		if isOpened = err == nil; !isOpened {
			return err
		}
		return g.Store.FetchTo(g.ctx, file, opened, meter)
	})
	if !isOpened && errors.Is(err, meta.NotFound) {
		return errGone
	}
	if err != nil {
		return err
	}
	return g.setAttributes(e, file, d.in, d.entry)
}

func (g *getter) makeOther(e *walk.Entry, d *draft) error {
	a := &e.Attr
	var kind uint32
	for bits, other := range localTypes {
		if other == a.Type {
			kind = bits
		}
	}
	err := d.makeCompanion("create", func(at int, name string) error {
		if a.Type == meta.TypeSymlink {
			return unix.Symlinkat(a.Text, at, name)
		}
		return unix.Mknodat(at, name, kind|0o600, int(a.Device))
	})
	if err != nil {
		return err
	}
	inode, err := openIn(d.in.file, d.entry, unix.O_PATH, 0)
	if err != nil {
		return err
	}
	defer inode.Close()
	made, err := statOpen(inode)
	if err == nil && (made.Type != a.Type || made.Nlink > 1) { // whoever may write the folder has put something else there
		err = errPartialGone
	}
	if err == nil {
		err = dropInheritedACL(inode)
	}
	if err != nil {
		return err
	}
	return g.setAttributes(e, inode, d.in, d.entry)
}
