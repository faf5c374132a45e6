package archive

import (
	"cmp"
	"context"
	"errors"
	"hash/fnv"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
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
	// putsAtOnce is how many entries are on their way. Each waits for several rounds and syncs.
	putsAtOnce = 512
	// largeAtOnce is how many of them may be of largeBytes or more. More would only make a disk seek, and a kill lose more work.
	largeAtOnce = 8
	largeBytes  = 1 << 20
	namesAtOnce = 1024
)

// Deposit says how Put works.
type Deposit struct {
	Session *client.Session
	Store   *blob.Store
	// Manifest, unless nil, is what the files must match. One that it lacks or contradicts is not deposited.
	// A bag is checked first, and none of it is deposited unless all is sound.
	Manifest *Manifest
	// TrustTimes takes a file for unchanged if its size and time are, without reading it.
	TrustTimes bool
	// Placed, unless nil, is told of each copy that Put has made or kept, with its path below the top. Many calls come at once.
	Placed func(below string, made *meta.Attr)
}

// putter is one run of Put. Its entries are the local ones, so a failure names the file that is not deposited.
type putter struct {
	*Deposit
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
	// localLinks walks the whole original, when it is first needed. topInode is that of its copy.
	localLinks func() localLinks
	topInode   uint64
	// topPath is the copy's, as it was given.
	topPath string
	// storeFolder is the local one that the store fills, or nil.
	storeFolder *meta.Attr
	// turns are taken, by inode, to replace the names of one file. Each changes the version that guards the next.
	turns [61]sync.Mutex
	// isMeant reports whether a user who asks for replacing can have meant what was found.
	isMeant func(e *placing, found *meta.Attr) bool
	// displacesWriters says that a file is replaced even if somebody has it open for writing, as by mv.
	displacesWriters bool
	// isThoughtSound reports whether Verify is known to have found no bad file, anywhere.
	isThoughtSound func() bool
}

func newPutter(d *Deposit, o Observer) *putter {
	p := &putter{Deposit: d, bulk: d.Session.Bulk(), large: make(chan struct{}, largeAtOnce), links: linkedFiles{}}
	p.isRoot = p.bulk.Client().User().UID == 0
	p.o = noting{o, &p.replacing.hasFailed}
	p.isMeant = func(*placing, *meta.Attr) bool { return true }
	p.isThoughtSound = sync.OnceValue(func() bool {
		all, err := History(p.ctx, p.bulk.Client())
		return err == nil && !slices.ContainsFunc(all, func(f Fixity) bool { return f.Bad > 0 })
	})
	return p
}

// mayReplace is for what differs from the original, or is nil.
func (p *putter) mayReplace(e *placing, found *meta.Attr) bool {
	return found == nil || isLeftEmpty(found) || p.replacing.isAsked && p.isMeant(e, found)
}

// run returns once the tasks that begin has started have ended.
func (p *putter) run(ctx context.Context, begin func() error) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	p.tasks, p.ctx = errgroup.WithContext(ctx)
	p.tasks.SetLimit(atOnce(putsAtOnce))
	err := begin()
	if err != nil {
		stop()
	}
	ended := p.tasks.Wait()
	if err == nil || errors.Is(err, context.Canceled) {
		return cmp.Or(ended, err)
	}
	return err
}

// destination is a directory of the archive that is being filled.
type destination struct {
	local *os.File
	// above is nil for the directory that holds the top.
	above *destination
	// ready is closed once the rest is set. attr is then nil if the directory could not be made.
	ready chan struct{}
	attr  *meta.Attr
	// isNew says that this run has made it, so that no name in it need be looked up.
	isNew, inVault bool
	entries        sync.WaitGroup
}

// wait returns once the directory has been made and filled, or that has failed.
func (d *destination) wait() {
	<-d.ready
	d.entries.Wait()
}

// placing is one local entry, and where it goes.
type placing struct {
	*walk.Entry
	in *destination
	// localName is in in.local, and name in the archive. Only the top's differ.
	localName, name string
	// partial is its name there until it is whole.
	partial string
	// found is what had its name there, or nil.
	found *meta.Attr
	// saysWhole is set if its copy is a part until it gets its name, and must then have this content.
	saysWhole bool
	content   client.Content
	// staysPart is for Undelete. The original was a part, and its copy in a vault is never called whole.
	staysPart bool
}

func (p *placing) request(op meta.Op, name string) *meta.Request {
	return &meta.Request{Op: op, At: p.in.attr.Inode, Path: name, Flags: p.Weight()}
}

// Put copies a local file or tree to a path of the archive, with its attributes and links. It leaves alone what is there
// already, so a run that was killed is resumed by another. What differs is replaced if local is a file or ends with a slash,
// and otherwise fails with ErrTaken. It removes nothing else.
func Put(ctx context.Context, d *Deposit, local, remote string, o Observer) (Totals, error) {
	if d.Manifest != nil {
		err := d.Manifest.checkBag(ctx, o)
		if err != nil {
			return Totals{}, err
		}
	}
	p := newPutter(d, o)
	top, err := p.prepareTop(ctx, local, remote)
	if err != nil {
		return Totals{}, err
	}
	defer top.in.local.Close()
	p.replacing.learn(local, top.Entry)
	if d.Manifest != nil && d.Manifest.bag != nil {
		err = p.checkBagTarget(ctx, remote)
	}
	if err != nil {
		return Totals{}, err
	}
	p.displacesWriters = p.replacing.isAsked
	p.storeFolder = folderAt(d.Store.Address())
	p.localLinks = sync.OnceValue(func() localLinks {
		links := localLinks{}
		links.add(local, "")
		return links
	})
	err = p.run(ctx, func() error { return p.put(top) })
	if err == nil && d.Manifest != nil {
		err = d.Manifest.eachUnmet(func(name string) error { return o.Fail(walk.About(name, ErrNotThere)) })
	}
	return p.totals(), err
}

// prepareTop makes the directories above the copy, once the original is known to exist.
func (p *putter) prepareTop(ctx context.Context, local, remote string) (top *placing, err error) {
	top = &placing{Entry: &walk.Entry{Name: local}, in: &destination{ready: make(chan struct{})}}
	close(top.in.ready)
	top.in.local, top.localName, err = openParent(local)
	if err != nil {
		return nil, top.About(err)
	}
	top.Attr, err = statIn(top.in.local, top.localName)
	err = top.About(err)
	if err == nil {
		err = walk.About(remote, p.locateTop(ctx, top, remote))
	}
	if err != nil {
		top.in.local.Close()
	}
	return top, err
}

func (p *putter) locateTop(ctx context.Context, top *placing, remote string) (err error) {
	parent, name := path.Split(strings.TrimRight(remote, "/"))
	if !top.IsDir() && (strings.HasSuffix(remote, "/") || name == "." || name == "..") {
		return errNeedsOwnPath
	}
	top.name, p.topPath = cmp.Or(name, "."), remote
	ctx = client.PassingRoot(ctx)
	if top.IsDir() {
		err = p.checkWay(ctx, remote)
	} else {
		err = p.checkWay(ctx, parent)
	}
	if err == nil {
		top.in.attr, err = p.Session.MkdirAll(ctx, cmp.Or(parent, "/"), 0o755)
	}
	if err == nil && p.isRoot {
		top.in.attr, err = StatUnplanted(ctx, p.bulk.Client(), parent) // a symlink may have come since the check
	}
	if err == nil {
		top.in.inVault, err = p.isVault(ctx, top.in.attr)
	}
	return err
}

// checkWay is for uid 0, which no mode stops, so that a user's symlink could lead it to anybody's files.
func (p *putter) checkWay(ctx context.Context, remote string) error {
	if !p.isRoot {
		return nil
	}
	return refusePlanted(ctx, p.bulk.Client(), remote)
}

func (p *putter) isVault(ctx context.Context, dir *meta.Attr) (bool, error) {
	d, err := depositOf(ctx, p.bulk, &walk.Entry{Attr: *dir})
	return d.vault.Inode != 0, err
}

// start runs a task for an entry once its directory is ready, unless that has failed.
func (p *putter) start(e *placing, task func() error, finally func()) {
	e.in.entries.Add(1)
	p.tasks.Go(func() error {
		defer e.in.entries.Done()
		defer finally()
		<-e.in.ready
		if e.in.attr == nil || p.ctx.Err() != nil {
			return p.ctx.Err()
		}
		return fail(p.ctx, p.o, e.Entry, task())
	})
}

// put returns an error only if the run cannot go on.
func (p *putter) put(e *placing) error {
	if e.IsDir() {
		return p.putTree(e)
	}
	p.startFile(e)
	return p.ctx.Err()
}

// startFile links the entries that have the same inode and file system.
func (p *putter) startFile(e *placing) {
	first, isFirst := p.links.meet(e.Attr.Parent, e.Entry)
	var made *meta.Attr
	p.start(e, func() (err error) {
		defer p.o.Add(0)
		if first != nil && !isFirst {
			return p.putLink(e, first)
		}
		made, err = p.putOne(e)
		return p.tell(e, made, err)
	}, func() {
		if e.in.inVault {
			made = nil // nothing can be linked to it
		}
		if isFirst {
			first.settle(outcome{original: e.Attr, made: made, replaced: e.found})
		}
	})
}

// tell passes an entry's outcome on.
func (p *putter) tell(e *placing, made *meta.Attr, err error) error {
	if err == nil && p.Placed != nil {
		below := ""
		for at := e.Entry; at.Parent != nil; at = at.Parent {
			below = path.Join(at.Name, below)
		}
		p.Placed(below, made)
	}
	return err
}

func (p *putter) putTree(e *placing) error {
	local, err := openIn(e.in.local, e.localName, unix.O_DIRECTORY, 0)
	if err != nil {
		return fail(p.ctx, p.o, e.Entry, err)
	}
	err = p.checkNotOwn(e, local)
	if err != nil {
		local.Close()
		return fail(p.ctx, p.o, e.Entry, err)
	}
	dir := &destination{local: local, above: e.in, ready: make(chan struct{})}
	p.start(e, func() error { return p.prepareDirectory(e, dir) }, func() { close(dir.ready) })
	err = p.putEntries(e.Entry, dir)
	p.start(e, func() error {
		dir.wait()
		return p.finishDirectory(e, dir)
	}, func() {
		dir.wait()
		local.Close()
	})
	return err
}

func (p *putter) putEntries(dir *walk.Entry, to *destination) error {
	for {
		names, err := to.local.Readdirnames(namesAtOnce)
		if err == io.EOF {
			return nil
		}
		if err != nil {
			return fail(p.ctx, p.o, dir, err)
		}
		for _, name := range names {
			attr, err := statIn(to.local, name)
			e := &placing{Entry: dir.Child(name, &attr), in: to, localName: name, name: name}
			switch {
			case isPartial(e.Entry): // even one that has gone since it was listed
				err = nil
			case err != nil:
				err = fail(p.ctx, p.o, e.Entry, err)
			default:
				err = p.put(e)
			}
			if err != nil {
				return err
			}
		}
	}
}

// prepareDirectory lets nothing into one that could not be closed.
func (p *putter) prepareDirectory(e *placing, dir *destination) error {
	err := p.makeDirectory(e, dir)
	if err == nil && e.Parent == nil {
		p.topInode = dir.attr.Inode
		if dir.isNew {
			_, err = p.change(&meta.Request{Op: meta.OpSetAttr, At: p.topInode, Set: meta.SetAtime, Atime: markOf(e)})
		}
	}
	if err == nil && !dir.isNew && p.decidesAccess(e, dir) {
		err = p.closeDirectory(e, dir)
	}
	if err != nil {
		dir.attr = nil
	}
	return p.tell(e, dir.attr, err)
}

// markOf returns the atime of a new top directory until it is finished, which stands for the original's path. It tells a run that
// resumes that the directory is its own, though the original may have lost names since. Another tree's run must not open it.
func markOf(top *placing) int64 {
	whole, _ := filepath.Abs(top.Name) // this fails only without a working directory
	sum := fnv.New64a()
	sum.Write([]byte(whole))
	return int64(sum.Sum64() >> 8)
}

// closeDirectory is for one that existed, and is to get its original's attributes once it has been filled.
func (p *putter) closeDirectory(e *placing, dir *destination) (err error) {
	if e.Parent == nil && !p.replacing.isAsked && dir.attr.Size > 0 && !isUnfinishedCopy(e, dir.attr) {
		p.replacing.isTopShared, err = p.hasOtherNames(dir)
		if err != nil || p.replacing.isTopShared {
			return err
		}
		p.replacing.doubtedTop = dir.attr
	}
	original := e.Attr
	_, err = readXattrs(dir.local, &original, p.isRoot)
	if err != nil {
		return err
	}
	mode, uid := closedFor(&original, dir.attr, p.isRoot)
	return p.setAccess(e, dir.attr, mode, uid)
}

func isUnfinishedCopy(top *placing, dir *meta.Attr) bool {
	return dir.Mode&^unix.S_ISGID == unfinishedDirectory && dir.Atime == markOf(top)
}

// hasOtherNames reports whether a directory has any that its original lacks.
func (p *putter) hasOtherNames(dir *destination) (bool, error) {
	list := meta.Request{Op: meta.OpList, At: dir.attr.Inode}
	for {
		reply, err := p.bulk.Do(p.ctx, &list)
		if err != nil {
			return false, err
		}
		for name := range reply.Page.All() {
			_, err = statIn(dir.local, name)
			if err != nil && !partialPattern.MatchString(name) {
				return true, nil
			}
		}
		if !reply.More {
			return false, nil
		}
		list.Name = reply.Page.Last
	}
}

// makeDirectory leaves it open to its owner until it has been filled, and a new one to nobody else.
func (p *putter) makeDirectory(e *placing, dir *destination) (err error) {
	found, err := p.lookUp(e)
	if err == nil && found == nil {
		request := e.request(meta.OpMkdir, e.name)
		request.Mode = unfinishedDirectory
		found, err = p.change(request)
		dir.isNew = err == nil
	}
	if errors.Is(err, meta.Exists) { // another client has made it meanwhile
		found, err = p.change(e.request(meta.OpStat, e.name))
	}
	if err != nil {
		return err
	}
	if found.Type != meta.TypeDirectory {
		return errOtherKind
	}
	dir.inVault = e.in.inVault
	if !dir.inVault && !dir.isNew {
		dir.inVault, err = p.isVault(p.ctx, found)
	}
	if err == nil && found.Mode&filling != filling && !p.isRoot && p.owns(found) {
		found, err = p.change(&meta.Request{Op: meta.OpSetAttr, At: found.Inode, Set: meta.SetMode, Mode: found.Mode | filling})
	}
	if err == nil {
		dir.attr = found
	}
	return err
}

func (p *putter) owns(a *meta.Attr) bool { return p.isRoot || a.UID == p.bulk.Client().User().UID }

// decidesAccess is false for the root, a vault itself, and another user's directory.
// Their attributes say who may deposit there, which no local folder should decide.
func (p *putter) decidesAccess(e *placing, dir *destination) bool {
	return dir.attr.Inode != meta.Root && dir.inVault == e.in.inVault && p.owns(dir.attr)
}

func (p *putter) finishDirectory(e *placing, dir *destination) error {
	if dir.attr == nil {
		return nil
	}
	p.o.Add(0)
	p.directories.Add(1)
	if !p.decidesAccess(e, dir) {
		return nil
	}
	now := dir.attr
	var err error
	if !dir.isNew {
		now, err = p.change(&meta.Request{Op: meta.OpStat, At: now.Inode, Flags: e.Weight()})
	}
	if err != nil {
		return err
	}
	if e.Parent == nil {
		spares, former := p.replacing.sparesTop()
		if former != nil {
			err = p.setAccess(e, now, former.Mode, former.UID)
		}
		if spares {
			return err
		}
	}
	xattrs, err := readXattrs(dir.local, &e.Attr, p.isRoot)
	if err != nil {
		return err
	}
	return p.update(e, now, xattrs, dir.isNew)
}

func (p *putter) change(request *meta.Request) (*meta.Attr, error) {
	reply, err := p.bulk.Do(p.ctx, request)
	if err != nil {
		return nil, err
	}
	return &reply.Attr, nil
}

// lookUp returns what has an entry's name in the archive, or nil.
func (p *putter) lookUp(e *placing) (*meta.Attr, error) {
	if e.in.isNew {
		return nil, nil
	}
	if e.Parent == nil && e.IsDir() {
		return p.followTop(e)
	}
	found, err := p.change(e.request(meta.OpStat, e.name))
	return found, unlessGone(err)
}

// followTop is lookUp for the directory that the user has named, which a symlink may lead to.
func (p *putter) followTop(e *placing) (*meta.Attr, error) {
	request := e.request(meta.OpStat, e.name)
	found, err := p.change(request)
	switch {
	case err != nil || found.Type != meta.TypeSymlink:
	case p.isRoot:
		found, err = StatUnplanted(p.ctx, p.bulk.Client(), p.topPath)
	default:
		request.Flags |= meta.Follow
		found, err = p.change(request)
	}
	return found, unlessGone(err)
}
