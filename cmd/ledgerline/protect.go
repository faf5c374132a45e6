package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

const (
	// statsAtOnce is how many directories are being checked for changes at a time.
	statsAtOnce = 128
	// maxPasses is how often a recursive run goes back to directories that have changed.
	maxPasses = 8
)

var errUnsettled = errors.New("its entries keep changing, so some may have been missed; stop whoever writes there, and run the command again")

// protectFlag adds the flags that hold and retain share, and returns the way to send their request for some paths.
func protectFlag(cmd *cobra.Command) func(in *invocation, paths []string, request meta.Request) error {
	recursive := cmd.Flags().BoolP("recursive", "r", false, "also change all that is now beneath a directory, following no symlink there")
	alone := cmd.Flags().Bool("directory-only", false, "lock a directory itself, though that leaves the files in it free")
	cmd.MarkFlagsMutuallyExclusive("recursive", "directory-only")
	stepwise := cmd.Flags().Bool("stepwise", false, "also lock a file whose links are in too many directories to protect at once; repeat the command if it breaks off")
	progressFlag(cmd)
	return func(in *invocation, paths []string, request meta.Request) error {
		p := &protector{invocation: in, bulk: in.session.Bulk(), request: request, directoryOnly: *alone, stepwise: *stepwise, progress: newReport(in, cmd, "changed")}
		if *recursive || p.repeats() {
			return adviseRepeating(p.progress.end(p.changeTrees(paths)))
		}
		return adviseRepeating(p.progress.end(in.eachPath(paths, p.changeAlone)))
	}
}

// adviseRepeating replaces the advice to check the result, since a lock that is placed or lifted in steps shows while some of its paths are free.
func adviseRepeating(err error) error {
	if !errors.Is(err, meta.OutcomeUnknown) {
		return err
	}
	return advised{fmt.Errorf("%w; see `ledgerline status`, and run the command again even if the lock shows, since it may not protect every path", err)}
}

// protector is one run of hold or retain.
type protector struct {
	*invocation
	bulk     *client.Bulk
	request  meta.Request
	progress *report
	// directoryOnly says that the user knows a directory's lock to leave its files free.
	directoryOnly bool
	// stepwise says that the user accepts a lock which shows before all its paths are protected.
	stepwise bool
	// changed says that some request of a recursive run has taken effect.
	changed atomic.Bool
	// failed counts the paths that a recursive run could not change, and first says why one could not.
	failed int
	first  error

	// mu guards the rest during a walk, and each listing's marks.
	mu sync.Mutex
	// listed has the directories of the tree in hand, by inode, and refused the inodes that could not be changed.
	listed  map[uint64]*listing
	refused map[uint64]bool
	// hoisted are directories that have been moved within reach, and are yet to be changed.
	hoisted []*walk.Entry
}

// listing is a directory whose every entry has been dealt with, if it still has that version.
type listing struct {
	*walk.Entry
	version uint64
	// done says that there is no going back to it, and stale that there must be.
	done, stale bool
}

func (p *protector) clearsDefault() bool { return p.request.Flags&meta.Default != 0 }

// repeats says that the run makes no lock, and only protects the paths of those that are there.
func (p *protector) repeats() bool { return p.request.Op == meta.OpPin }

// leavesAlone reports whether an inode lacks what the run is about.
func (p *protector) leavesAlone(attr *meta.Attr) bool {
	return p.repeats() && attr.RetainMode == 0 && len(attr.Holds) == 0 || p.clearsDefault() && attr.DefaultMode == 0
}

// locks reports whether the run places holds or retentions.
func (p *protector) locks() bool { return p.request.Op == meta.OpHold || p.request.RetainMode != 0 }

// sendFor sends the run's request for one path, and again if another file has taken that meanwhile.
func (p *protector) sendFor(name string) (*meta.Reply, error) {
	request := p.request
	request.Path = name
	request.Flags |= meta.Follow
	for pass := 0; ; pass++ {
		found, err := p.examine(name)
		if err != nil {
			return nil, err
		}
		request.IfInode = found.Inode
		reply, err := p.send(p.ctx, p.session.Do, request)
		if !errors.Is(err, meta.VersionMismatch) || pass == maxPasses {
			return reply, err
		}
	}
}

// follow returns what a path leads to, unless another user's symlink could have the run lock or unlock something else.
func (p *protector) follow(name string) (*meta.Attr, error) {
	switch {
	case p.locks():
		return p.statForLock(name)
	case p.repeats():
		return p.Stat(p.ctx, name)
	}
	return p.statToChange(name)
}

// examine returns what a path leads to, unless the request cannot do there what its sender means.
func (p *protector) examine(name string) (*meta.Attr, error) {
	found, err := p.follow(name)
	if err != nil || found.Type != meta.TypeDirectory {
		return found, err
	}
	dir := &walk.Entry{Name: name, Attr: *found, Depth: p.depthOf(found)}
	inVault, err := p.isInVault(p.ctx, dir)
	switch {
	case err != nil:
	case inVault && p.request.Op == meta.OpRetain:
		err = errNoOwnRetention
	case p.locks() && !p.directoryOnly && p.mayLock(found): // or else the cell's refusal says more
		err = p.checkLeavesNoneFree(dir)
	}
	return found, err
}

func (p *protector) changeAlone(name string) error {
	reply, err := p.sendFor(name)
	if p.request.Op == meta.OpUnhold && errors.Is(err, meta.NotFound) {
		return p.noSuchHold()
	}
	if err != nil {
		return err
	}
	if reply.Attr.Type == meta.TypeDirectory && !p.clearsDefault() && !p.directoryOnly {
		p.warnOfDirectory(&walk.Entry{Name: name, Attr: reply.Attr, Depth: p.depthOf(&reply.Attr)})
	}
	return p.out.record(fileOf(name, &reply.Attr), "")
}

// warnOfDirectory says nothing in a vault, where a directory's holds cover its entries.
func (p *protector) warnOfDirectory(dir *walk.Entry) {
	inVault, _ := p.isInVault(p.ctx, dir) // in doubt, it warns
	switch {
	case inVault:
	case p.locks():
		p.progress.warn("%s is a directory: what arrives in it later is not locked, unless that is in a vault", printable(dir.Name))
	default:
		p.progress.warn("%s is a directory: this changed the directory itself and not what is in it; add -r for that", printable(dir.Name))
	}
}

// changeTrees changes all that it can, and prints each path that it could not.
func (p *protector) changeTrees(paths []string) error {
	for _, name := range paths {
		attr, err := p.Stat(p.ctx, name)
		if err == nil {
			attr, err = p.follow(name)
		}
		if err == nil {
			err = p.changeTree(&walk.Entry{Name: name, Attr: *attr, Depth: p.depthOf(attr)})
		} else {
			err = p.report(&walk.Entry{Name: name}, err)
		}
		if err != nil {
			return err
		}
	}
	if p.failed > 1 {
		return fmt.Errorf("%w (the first of %d paths that failed)", p.first, p.failed)
	}
	if p.first == nil && p.request.Op == meta.OpUnhold && !p.changed.Load() {
		return p.noSuchHold()
	}
	return p.first
}

func (p *protector) noSuchHold() error {
	return advised{fmt.Errorf("%w: nothing there has the hold %s; `ledgerline stat` shows holds, and where each was placed", meta.NotFound, printable(p.request.Name))}
}

// changeTree goes on until no directory has changed since before it was listed.
// There was then a moment at which the tree held only what the run has dealt with.
// One pass is not enough: even a locked directory's entries can be renamed, to where the walk has been.
func (p *protector) changeTree(top *walk.Entry) error {
	p.listed, p.refused = map[uint64]*listing{}, map[uint64]bool{}
	p.hoisted = nil
	if err := p.changeFrom(top); err != nil {
		return err
	}
	for pass := 0; ; pass++ {
		if err := p.changeHoisted(); err != nil {
			return err
		}
		stale, err := p.staleListings()
		if err != nil || len(stale) == 0 {
			return err
		}
		for _, dir := range stale {
			if pass < maxPasses {
				err = p.list(dir, true)
			} else {
				err = p.report(dir.Entry, errUnsettled)
			}
			if err != nil {
				return err
			}
		}
		if pass == maxPasses {
			return nil
		}
	}
}

// changeHoisted comes after the walk that moved them, so that no more than meta.MaxSteps listings are ever in hand.
func (p *protector) changeHoisted() error {
	for len(p.hoisted) > 0 {
		e := p.hoisted[0]
		p.hoisted = p.hoisted[1:]
		err := p.changeFrom(e)
		if err != nil {
			return err
		}
	}
	return nil
}

// hoistLater comes before a directory is changed, since one that is locked cannot be moved.
func (p *protector) hoistLater(ctx context.Context, e *walk.Entry) (moved bool, err error) {
	if p.repeats() {
		return false, nil // only -r asks for everything to be reached
	}
	to, err := hoist(ctx, p.bulk, e)
	if to == nil {
		return false, err
	}
	p.progress.warn("%s is now %s, since nothing in it could be reached at that depth", printable(e.Path()), printable(to.Path()))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hoisted = append(p.hoisted, to)
	return true, nil
}

// staleListings returns those whose directories have changed, with their new versions.
func (p *protector) staleListings() (stale []*listing, err error) {
	dirs := slices.SortedFunc(maps.Values(p.listed), func(a, b *listing) int { return cmp.Compare(a.Attr.Inode, b.Attr.Inode) })
	dirs = slices.DeleteFunc(dirs, func(dir *listing) bool { return dir.done })
	failures := make([]error, len(dirs))
	reads, ctx := errgroup.WithContext(p.ctx)
	reads.SetLimit(statsAtOnce)
	for i, dir := range dirs {
		reads.Go(func() error {
			version, err := dir.PresentVersion(ctx, p.bulk)
			if isOutage(err) {
				return dir.About(err)
			}
			if failures[i] = err; err == nil && version != dir.version {
				dir.version, dir.stale = version, true
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	for i, dir := range dirs {
		if failures[i] != nil {
			err = p.giveUp(dir, failures[i])
		} else if dir.stale {
			stale = append(stale, dir)
		}
		if err != nil {
			return nil, err
		}
	}
	return stale, nil
}

// giveUp reports a directory that cannot be read, unless it has been removed, and so was empty.
func (p *protector) giveUp(dir *listing, failure error) error {
	dir.done = true
	if errors.Is(failure, meta.NotFound) {
		return nil
	}
	return p.report(dir.Entry, failure)
}

// isDealtWith reports whether a later pass can leave an entry alone.
func (p *protector) isDealtWith(attr *meta.Attr) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := &p.request
	switch {
	case attr.Type == meta.TypeDirectory:
		return p.listed[attr.Inode] != nil
	case p.refused[attr.Inode]:
		return true
	case p.repeats() || p.clearsDefault():
		return p.leavesAlone(attr)
	case r.Op == meta.OpRetain:
		return attr.RetainMode == r.RetainMode && attr.RetainUntil == r.Until
	}
	return slices.Contains(attr.Holds, r.Name) == (r.Op == meta.OpHold)
}

// outcome is the note on an entry that a recursive run has tried to change.
type outcome struct {
	err error
	// listing is that of a directory which has not been met before.
	listing *listing
}

// change acts only on the inode that was listed, so that nothing put in its
// place meanwhile can lead out of the tree. A hold that is already as wanted is
// no failure: the file may have two names, or the command be run again.
func (p *protector) change(ctx context.Context, e *walk.Entry) error {
	request := p.request
	request.Path = e.Name
	request.IfInode = e.Attr.Inode
	request.Flags |= e.Weight()
	if e.Parent == nil {
		request.Flags |= meta.Follow
	} else {
		request.At = e.Parent.Attr.Inode
	}
	if p.leavesAlone(&e.Attr) {
		return nil
	}
	reply, err := p.send(ctx, p.bulk.Do, request)
	switch {
	case err == nil && p.repeats(): // which has changed no attribute
	case err == nil:
		p.changed.Store(true)
		p.progress.Add(0)
		e.Attr = e.Child("", &reply.Attr).Attr // which keeps no part of the reply
	case request.Op == meta.OpRetain && errors.Is(err, meta.Invalid) && e.IsDir():
		return p.unlessInVault(ctx, e, err)
	case request.Op == meta.OpHold && errors.Is(err, meta.Exists):
	case request.Op == meta.OpUnhold && errors.Is(err, meta.NotFound): // or it has moved, which a later pass finds
	default:
		return err
	}
	return nil
}

// unlessInVault drops the refusal of a vault's directory, which has no retention of its own.
func (p *protector) unlessInVault(ctx context.Context, dir *walk.Entry, refusal error) error {
	inVault, err := p.isInVault(ctx, dir)
	if err == nil && !inVault {
		return refusal
	}
	return err
}

// changeFrom changes an entry that no listing has led to, and what is beneath it.
func (p *protector) changeFrom(e *walk.Entry) error {
	p.noteOutcome(e, p.change(p.ctx, e))
	err := p.show(e)
	if err != nil || e.Skip {
		return err
	}
	top := e.Note.(outcome).listing
	if e.Attr.Inode == meta.Root {
		top.version, err = e.PresentVersion(p.ctx, p.bulk)
	}
	if err != nil {
		return e.About(err)
	}
	return p.list(top, false)
}

// noteOutcome has a directory listed if it is new to the run, with the version that its change has left.
func (p *protector) noteOutcome(e *walk.Entry, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	note := outcome{err: err}
	if err != nil {
		p.refused[e.Attr.Inode] = true
	}
	e.Skip = !e.IsDir() || p.listed[e.Attr.Inode] != nil
	if !e.Skip {
		note.listing = &listing{Entry: e, version: e.Attr.Version}
		p.listed[e.Attr.Inode] = note.listing
	}
	e.Note = note
}

func (p *protector) show(e *walk.Entry) error {
	note, wasTried := e.Note.(outcome)
	switch {
	case note.err != nil:
		return p.report(e, note.err)
	case wasTried && p.out.json:
		return p.out.record(fileOf(e.Path(), &e.Attr), "")
	}
	return nil
}

// list changes all that is beneath a directory, or if it has been listed before, the entries that are left.
func (p *protector) list(top *listing, again bool) error {
	top.stale = false
	w := walk.Walker{Bulk: p.bulk, Ahead: readAhead, Visit: p.show}
	w.Prepare = func(ctx context.Context, page *walk.Page) error {
		return page.Each(func(e *walk.Entry) error { return p.changeListed(ctx, e, again && page.Dir == top.Entry) })
	}
	w.Leave = func(dir *walk.Entry, failure error) error {
		if failure == nil {
			return nil
		}
		return p.giveUp(dir.Note.(outcome).listing, failure)
	}
	return w.Walk(p.ctx, top.Entry)
}

// changeListed returns an error only if the run cannot go on.
func (p *protector) changeListed(ctx context.Context, e *walk.Entry, again bool) error {
	e.Skip = true
	if p.clearsDefault() && p.leavesAlone(&e.Attr) && !e.IsDir() || again && p.isDealtWith(&e.Attr) {
		return nil
	}
	moved, err := p.hoistLater(ctx, e)
	if moved || err != nil {
		return err
	}
	err = p.change(ctx, e)
	switch {
	case isOutage(err):
		return e.About(err)
	case errors.Is(err, meta.NotFound) || errors.Is(err, meta.VersionMismatch):
		p.mu.Lock()
		defer p.mu.Unlock()
		e.Parent.Note.(outcome).listing.stale = true // it has left its name since it was listed
	default:
		p.noteOutcome(e, err)
	}
	return nil
}

// report prints a failure. It returns an error only if the run cannot go on.
func (p *protector) report(e *walk.Entry, failure error) error {
	named := e.About(failure)
	if isOutage(failure) || p.ctx.Err() != nil {
		return named
	}
	if p.failed == 0 {
		p.first = named
	}
	p.failed++
	return p.out.record(map[string]string{"path": e.Path(), "error": failure.Error()}, "not changed: "+named.Error())
}
