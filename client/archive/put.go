package archive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path"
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
	Manifest *Manifest
	// TrustTimes takes a file for unchanged if its size and time are, without reading it.
	TrustTimes bool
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
	// copyFile makes a regular file, in place of what was found if that is not nil.
	copyFile func(e *placing, found *meta.Attr) (*meta.Attr, error)
}

func newPutter(d *Deposit, o Observer) *putter {
	p := &putter{Deposit: d, o: o, bulk: d.Session.Bulk(), large: make(chan struct{}, largeAtOnce), links: linkedFiles{}}
	p.isRoot = p.bulk.Client().User().UID == 0
	p.copyFile = p.putFile
	return p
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
	// ready is closed once the rest is set. attr is then nil if the directory could not be made.
	ready chan struct{}
	attr  *meta.Attr
	// isNew says that this run has made it, so that no name in it need be looked up.
	isNew, inVault bool
	entries        sync.WaitGroup
	// names counts the local ones.
	names uint64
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
}

func (p *placing) request(op meta.Op, name string) *meta.Request {
	return &meta.Request{Op: op, At: p.in.attr.Inode, Path: name, Flags: p.Weight()}
}

// Put copies a local file or tree to a path of the archive, with its attributes and links. It leaves alone what is there
// already, so a run that was killed is resumed by another. What differs is replaced if local is a file or ends with a slash,
// and otherwise fails with ErrTaken. It removes nothing else.
func Put(ctx context.Context, d *Deposit, local, remote string, o Observer) (Totals, error) {
	p := newPutter(d, o)
	top, err := p.prepareTop(ctx, local, remote)
	if err != nil {
		return Totals{}, err
	}
	defer top.in.local.Close()
	p.replacing.learn(local, top.Entry)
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
	top.name = cmp.Or(name, ".")
	top.in.attr, err = p.Session.MkdirAll(ctx, cmp.Or(parent, "/"), 0o755)
	if err == nil {
		top.in.inVault, err = p.isVault(ctx, top.in.attr)
	}
	return err
}

func (p *putter) isVault(ctx context.Context, dir *meta.Attr) (bool, error) {
	if dir.Inode == meta.Root {
		return false, nil
	}
	usage, err := p.bulk.Do(ctx, &meta.Request{Op: meta.OpUsage, At: dir.Inode})
	if errors.Is(err, meta.Invalid) {
		return false, nil // the cell's rules are older than vaults
	}
	return err == nil && usage.Vault.Inode != 0, err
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
	p.startFile(e, e.Attr.Parent)
	return p.ctx.Err()
}

// startFile links the entries that have the same inode and origin.
func (p *putter) startFile(e *placing, origin uint64) {
	first, isFirst := p.links.meet(origin, e.Entry)
	var made *meta.Attr
	p.start(e, func() (err error) {
		defer p.o.Add(0)
		if first != nil && !isFirst {
			return p.putLink(e, first)
		}
		made, err = p.putOne(e)
		return err
	}, func() {
		if isFirst {
			first.settle(made)
		}
	})
}

func (p *putter) putTree(e *placing) error {
	local, err := openIn(e.in.local, e.localName, unix.O_DIRECTORY, 0)
	if err != nil {
		return fail(p.ctx, p.o, e.Entry, err)
	}
	dir := &destination{local: local, ready: make(chan struct{})}
	p.start(e, func() error { return p.makeDirectory(e, dir) }, func() { close(dir.ready) })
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
		to.names += uint64(len(names))
		for _, name := range names {
			attr, err := statIn(to.local, name)
			e := &placing{Entry: dir.Child(name, &attr), in: to, localName: name, name: name}
			switch {
			case err != nil:
				err = fail(p.ctx, p.o, e.Entry, err)
			case !isPartial(e.Entry):
				err = p.put(e)
			}
			if err != nil {
				return err
			}
		}
	}
}

const filling = 0o700

func fillingMode(original *meta.Attr) uint32 { return original.Mode&0o755 | filling }

// makeDirectory leaves it open to its owner until it has been filled.
func (p *putter) makeDirectory(e *placing, dir *destination) (err error) {
	found, err := p.lookUp(e)
	if err == nil && found == nil {
		request := e.request(meta.OpMkdir, e.name)
		request.Mode = fillingMode(&e.Attr)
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

// finishDirectory leaves alone the attributes of the root, of a vault itself, and of another user's directory.
// They say who may deposit there, which no local folder should decide.
func (p *putter) finishDirectory(e *placing, dir *destination) error {
	if dir.attr == nil {
		return nil
	}
	p.o.Add(0)
	p.directories.Add(1)
	if dir.attr.Inode == meta.Root || dir.inVault && !e.in.inVault || !p.owns(dir.attr) {
		return nil
	}
	now := dir.attr
	var err error
	if !dir.isNew {
		now, err = p.change(&meta.Request{Op: meta.OpStat, At: now.Inode, Flags: e.Weight()})
	}
	if err != nil || e.Parent == nil && !dir.isNew && p.replacing.sparesTop(dir.names, now.Size) {
		return err
	}
	xattrs, err := p.readXattrs(dir.local, &e.Attr)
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
	request := e.request(meta.OpStat, e.name)
	if e.Parent == nil && e.IsDir() {
		request.Flags |= meta.Follow // the user has named it
	}
	found, err := p.change(request)
	return found, unlessGone(err)
}
