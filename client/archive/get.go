package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

const (
	// getsAtOnce is how many entries are being fetched. Few need the cell, but each of a bucket's takes a round trip.
	getsAtOnce = 64
	// maxRereads is how often contents are read for a file that keeps getting others.
	maxRereads = 4
)

var errUnsafeName = errors.New("no local file can have that name")

// Retrieval says how Get works.
type Retrieval struct {
	Client *client.Client
	Store  *blob.Store
	// TrustTimes takes a local file for unchanged if its size and time are, without reading it.
	TrustTimes bool
}

// getter is one run of Get.
type getter struct {
	*Retrieval
	tally
	replacing replacing
	ctx       context.Context
	o         Observer
	bulk      *client.Bulk
	isRoot    bool
	// tasks start in the order of a walk, and wait only for earlier ones.
	tasks *errgroup.Group
	large chan struct{}
	links linkedFiles
	// above holds the top of the copy, which has topName there.
	above   *target
	topName string
	// open has the directories from there down to the one in hand.
	open []*target
}

// target is a local directory that is being filled. Its file is nil if it could not be made.
type target struct {
	file    *os.File
	isNew   bool
	entries sync.WaitGroup
}

// Get copies a file or tree of the archive to a local path, with its attributes and links. It writes nothing outside that
// path but the folders above it, and a partial file beside it. It leaves alone what is there already, so a run that was killed is resumed
// by another. What differs is replaced if remote is a file or ends with a slash, and otherwise fails with ErrTaken. It removes nothing else.
func Get(ctx context.Context, r *Retrieval, remote, local string, o Observer) (Totals, error) {
	top, err := walk.Top(ctx, r.Client, remote)
	if err != nil {
		return Totals{}, err
	}
	g := &getter{Retrieval: r, o: o, bulk: r.Client.Bulk(), isRoot: os.Geteuid() == 0, large: make(chan struct{}, largeAtOnce), links: linkedFiles{}}
	g.replacing.learn(remote, top)
	err = g.openAbove(top, local)
	if err != nil {
		return Totals{}, walk.About(local, err)
	}
	defer g.above.file.Close()
	g.tasks, g.ctx = errgroup.WithContext(ctx)
	g.tasks.SetLimit(atOnce(getsAtOnce))
	err = g.visit(top)
	if err == nil {
		w := walk.Walker{Bulk: g.bulk, Flags: meta.WithXattrs, Visit: g.visit, Leave: g.leave}
		err = w.Walk(g.ctx, top)
	}
	err = cmp.Or(g.tasks.Wait(), err)
	for _, dir := range g.open[1:] {
		dir.file.Close() // the walk has ended early
	}
	return g.totals(), err
}

func (g *getter) openAbove(top *walk.Entry, local string) error {
	info, err := os.Stat(local)
	switch {
	case !top.IsDir() && (err == nil && info.IsDir() || strings.HasSuffix(local, "/")):
		return errNeedsOwnPath
	case top.IsDir() && err == nil && info.IsDir():
		local += "/" // the user has named it, so it may be a symlink
	default:
		local = cmp.Or(strings.TrimRight(local, "/"), "/")
	}
	parent, _ := filepath.Split(local)
	err = os.MkdirAll(cmp.Or(parent, "."), 0o777)
	if err != nil {
		return err
	}
	g.above = new(target)
	g.open = []*target{g.above}
	g.above.file, g.topName, err = openParent(local)
	return err
}

// nameOf checks what a cell has already: this is the one place where its word could lead out of the target.
func (g *getter) nameOf(e *walk.Entry) (string, error) {
	switch {
	case e.Parent == nil:
		return g.topName, nil
	case e.Name == "" || e.Name == "." || e.Name == ".." || strings.ContainsAny(e.Name, "/\x00"):
		return "", errUnsafeName
	}
	return e.Name, nil
}

func (g *getter) visit(e *walk.Entry) error {
	in := g.open[len(g.open)-1]
	name, err := g.nameOf(e)
	isWanted := in.file != nil && !isPartial(e)
	if e.IsDir() {
		dir := new(target)
		g.open = append(g.open, dir)
		if isWanted && err == nil {
			err = g.makeDirectory(in, name, dir)
		}
	}
	if err != nil || e.IsDir() || !isWanted {
		return fail(g.ctx, g.o, e, err)
	}
	first, isFirst := g.links.meet(0, e)
	in.entries.Add(1)
	g.tasks.Go(func() (err error) {
		defer in.entries.Done()
		defer g.o.Add(0)
		if first != nil && !isFirst && g.link(in, name, first) == nil {
			return nil
		}
		var made *meta.Attr
		made, err = g.getOne(e, in, name)
		if isFirst {
			first.settle(made)
		}
		return fail(g.ctx, g.o, e, err)
	})
	return g.ctx.Err()
}

// makeDirectory keeps a new one private until it has been filled.
func (g *getter) makeDirectory(in *target, name string, dir *target) error {
	const filling = 0o700
	err := inDir(in.file, "mkdir", func(at int) error { return unix.Mkdirat(at, name, filling) })
	dir.isNew = err == nil
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	dir.file, err = openAsOwner(in.file, name, unix.O_DIRECTORY)
	if errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP) {
		return errOtherKind
	}
	if err != nil || dir.isNew || g.isRoot {
		return err
	}
	found, err := statOpen(dir.file)
	if err == nil && found.Mode&filling != filling {
		_ = unix.Fchmod(int(dir.file.Fd()), found.Mode|filling) // if it is another's, each entry will say so
	}
	return err
}

func (g *getter) leave(e *walk.Entry, failure error) error {
	dir, in := g.open[len(g.open)-1], g.open[len(g.open)-2]
	g.open = g.open[:len(g.open)-1]
	if dir.file == nil {
		return nil
	}
	in.entries.Add(1)
	g.tasks.Go(func() error {
		defer in.entries.Done()
		defer dir.file.Close()
		dir.entries.Wait()
		g.o.Add(0)
		g.directories.Add(1)
		var err error
		found, _ := statOpen(dir.file)
		// The root is open to all, which no local folder should become. Another user's folder keeps its attributes.
		if e.Attr.Inode != meta.Root && (g.isRoot || int(found.UID) == os.Geteuid()) && !g.spares(e, dir) {
			err = g.setAttributes(e, dir.file, in, ".")
		}
		if e.Parent == nil && g.ctx.Err() == nil {
			err = cmp.Or(err, inDir(dir.file, "syncfs", unix.Syncfs))
		}
		return fail(g.ctx, g.o, e, cmp.Or(failure, err))
	})
	return g.ctx.Err()
}

func (g *getter) spares(e *walk.Entry, dir *target) bool {
	if e.Parent != nil || dir.isNew {
		return false
	}
	names, _ := dir.file.Readdirnames(int(e.Attr.Size) + 1) // one more is enough to know
	return g.replacing.sparesTop(e.Attr.Size, uint64(len(names)))
}

// link gives a further name to a file that has been fetched. If it fails, the caller fetches another copy.
func (g *getter) link(in *target, name string, first *firstName) error {
	inode := first.wait()
	if inode == 0 {
		return fs.ErrNotExist
	}
	found, err := statIn(in.file, name)
	if err == nil && found.Inode == inode {
		g.unchanged.Add(1)
		return nil
	}
	if err == nil && !g.replacing.isAsked {
		return fs.ErrExist // the caller compares the contents
	}
	from, err := openIn(g.above.file, g.topName, unix.O_PATH|unix.O_DIRECTORY, 0)
	for _, component := range first.entry.Parent.Names() {
		if err == nil {
			above := from
			from, err = openIn(above, component, unix.O_PATH|unix.O_DIRECTORY, 0)
			above.Close()
		}
	}
	if err != nil {
		return err
	}
	defer from.Close()
	return g.replace(in, name, func(partial string) error {
		return inDir(in.file, "link", func(at int) error { return unix.Linkat(int(from.Fd()), first.entry.Name, at, partial, 0) })
	})
}

// replace has an entry made under its partial name, and gives it its own once it is whole.
func (g *getter) replace(in *target, name string, build func(partial string) error) (err error) {
	partial := partialName(name)
	remove := func() error {
		return unlessMissing(inDir(in.file, "remove", func(at int) error { return unix.Unlinkat(at, partial, 0) }))
	}
	if !in.isNew {
		err = remove()
	}
	if err == nil {
		err = build(partial)
	}
	if err == nil {
		err = inDir(in.file, "rename", func(at int) error { return unix.Renameat(at, partial, at, name) })
	}
	if err != nil {
		_ = remove() // or the next run will
		return err
	}
	g.copied.Add(1)
	return nil
}

// getOne copies anything but a directory. It returns the copy only if that has other names to come.
func (g *getter) getOne(e *walk.Entry, in *target, name string) (*meta.Attr, error) {
	if e.Attr.Size >= largeBytes {
		g.large <- struct{}{}
		defer func() { <-g.large }()
	}
	same, err := g.keepIfSame(e, in, name)
	switch {
	case err != nil:
	case same:
		g.unchanged.Add(1)
	case e.Attr.Type == meta.TypeFile:
		err = g.replace(in, name, func(partial string) error { return g.fetch(e, in, partial) })
	default:
		err = g.replace(in, name, func(partial string) error { return g.makeOther(e, in, partial) })
	}
	if err != nil || e.Attr.Nlink < 2 {
		return nil, err
	}
	made, err := statIn(in.file, name)
	return &made, err
}

// keepIfSame changes the attributes only of a file with one name. Another of its names may lie outside the target.
func (g *getter) keepIfSame(e *walk.Entry, in *target, name string) (same bool, err error) {
	if in.isNew {
		return false, nil
	}
	found, err := statIn(in.file, name)
	hasAttributes := found.Mtime == e.Attr.Mtime && found.Mode == modeFor(&e.Attr, found.UID, found.GID) &&
		(!g.isRoot || found.UID == e.Attr.UID && found.GID == e.Attr.GID)
	switch {
	case err != nil:
		return false, unlessMissing(err)
	case found.Type == meta.TypeDirectory:
		return false, errOtherKind
	case !isAlike(&found, &e.Attr):
		return false, g.replacing.check(&found)
	case found.Type != meta.TypeFile:
		return hasAttributes, nil
	}
	file, err := openIn(in.file, name, unix.O_RDONLY, 0)
	if err != nil && hasAttributes { // it may be an earlier run's copy
		file, err = openAsOwner(in.file, name, unix.O_RDONLY)
	}
	if err != nil {
		return false, g.replacing.check(&found) // it can still be replaced
	}
	defer file.Close()
	same = g.TrustTimes && found.Mtime == e.Attr.Mtime
	if !same {
		same, err = hasContents(g.ctx, file, &e.Attr)
	}
	switch {
	case err != nil:
		return false, err
	case !same:
		return false, g.replacing.check(&found)
	case found.Nlink > 1:
		return hasAttributes, nil
	case !hasAttributes || e.Attr.Xattrs > 0:
		err = g.setAttributes(e, file, in, name)
	}
	return true, err
}

func (g *getter) fetch(e *walk.Entry, in *target, name string) error {
	file, err := openIn(in.file, name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	meter := func(bytes int) error {
		g.o.AddBytes(uint64(bytes))
		return g.ctx.Err()
	}
	tried := false
	err = readCurrent(g.ctx, g.bulk, e, func() error {
		if tried {
			err := file.Truncate(0)
			if err != nil {
				return err
			}
		}
		tried = true
		return g.Store.FetchTo(g.ctx, file, &e.Attr, meter)
	})
	if err == nil {
		err = g.setAttributes(e, file, in, name)
	}
	if err == nil && e.Parent == nil {
		err = file.Sync() // a tree is synced as a whole
	}
	if err == nil {
		g.bytes.Add(e.Attr.Size)
	}
	return cmp.Or(err, file.Close())
}

// readCurrent reads again if a file has been given other contents since it was listed: its former ones may be collected.
// It fails with meta.NotFound if the file itself has gone.
func readCurrent(ctx context.Context, bulk *client.Bulk, e *walk.Entry, read func() error) error {
	for tries := 1; ; tries++ {
		failure := read()
		if failure == nil || ctx.Err() != nil || tries == maxRereads {
			return failure
		}
		reply, err := bulk.Do(ctx, e.Request(meta.OpStat))
		if err != nil {
			return err
		}
		if reply.Attr.Locator == e.Attr.Locator && reply.Attr.Digest == e.Attr.Digest && reply.Attr.Size == e.Attr.Size {
			return failure
		}
		e.Attr = reply.Attr
	}
}

func (g *getter) makeOther(e *walk.Entry, in *target, name string) error {
	a := &e.Attr
	var kind uint32
	for bits, other := range localTypes {
		if other == a.Type {
			kind = bits
		}
	}
	err := inDir(in.file, "create", func(at int) error {
		if a.Type == meta.TypeSymlink {
			return unix.Symlinkat(a.Text, at, name)
		}
		return unix.Mknodat(at, name, kind|a.Mode&0o777, int(a.Device))
	})
	if err == nil && g.isRoot {
		err = inDir(in.file, "chown", func(at int) error { return unix.Fchownat(at, name, int(a.UID), int(a.GID), unix.AT_SYMLINK_NOFOLLOW) })
	}
	if err == nil && a.Type != meta.TypeSymlink {
		err = inDir(in.file, "chmod", func(at int) error { return unix.Fchmodat(at, name, a.Mode&0o777, unix.AT_SYMLINK_NOFOLLOW) })
	}
	if err != nil && !errors.Is(err, unix.EOPNOTSUPP) { // an old kernel cannot chmod without following, and the umask then stays
		return err
	}
	return setTimes(in.file, name, a)
}

func setTimes(dir *os.File, name string, a *meta.Attr) error {
	times := []unix.Timespec{unix.NsecToTimespec(a.Atime), unix.NsecToTimespec(a.Mtime)}
	return inDir(dir, "utimes", func(at int) error { return unix.UtimesNanoAt(at, name, times, unix.AT_SYMLINK_NOFOLLOW) })
}

// setAttributes is for a regular file or a directory. The owner comes first, since a change of it clears setuid and capabilities.
func (g *getter) setAttributes(e *walk.Entry, file *os.File, in *target, name string) error {
	a := &e.Attr
	made, err := statOpen(file)
	if err == nil && g.isRoot && (made.UID != a.UID || made.GID != a.GID) {
		made.UID, made.GID = a.UID, a.GID
		err = inDir(file, "chown", func(fd int) error { return unix.Fchown(fd, int(a.UID), int(a.GID)) })
	}
	if err == nil && a.Xattrs > 0 {
		err = g.setXattrs(e, file, &made)
	}
	dir := in.file
	if e.IsDir() {
		dir = file
	}
	if err == nil {
		err = setTimes(dir, name, a)
	}
	if err != nil {
		return err
	}
	return inDir(file, "chmod", func(fd int) error { return unix.Fchmod(fd, modeFor(a, made.UID, made.GID)) })
}

func (g *getter) setXattrs(e *walk.Entry, file *os.File, made *meta.Attr) error {
	var names []string
	for _, xattr := range e.Attr.SmallXattrs {
		names = append(names, xattr.Name)
	}
	if len(names) < int(e.Attr.Xattrs) {
		reply, err := g.bulk.Do(g.ctx, e.Request(meta.OpListXattr))
		if err != nil {
			return err
		}
		names = reply.Names
	}
	if made.Mode&0o200 == 0 {
		_ = unix.Fchmod(int(file.Fd()), made.Mode|0o200) // or else setting them fails, and says why
	}
	for _, name := range names {
		if !copiesXattr(name, g.isRoot) {
			continue
		}
		value, has, err := xattrOf(g.ctx, g.bulk, e, name)
		if has {
			err = inDir(file, "setxattr", func(fd int) error { return unix.Fsetxattr(fd, name, []byte(value), 0) })
		}
		if client.IsOutage(err) {
			return err
		}
		// The contents are worth having where the file system has no room for an attribute.
		if err != nil {
			err = g.o.Fail(e.About(fmt.Errorf("it is copied without its attribute %s: %w", walk.Printable(name), err)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
