package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"ledgerline/meta"
)

const (
	// changesAtOnce is how many entries of one directory are being changed at a time.
	changesAtOnce = 128
	// maxPasses is how often a recursive run goes back to directories that have changed.
	maxPasses = 8
)

var errUnsettled = errors.New("its entries keep changing, so some may have been missed; stop whoever writes there, and run the command again")

// protectFlag adds -r to hold or retain, and returns the way to send their request for some paths.
func protectFlag(cmd *cobra.Command) func(in *invocation, paths []string, request meta.Request) error {
	recursive := cmd.Flags().BoolP("recursive", "r", false, "also change all that is now beneath a directory, following no symlink there")
	return func(in *invocation, paths []string, request meta.Request) error {
		p := &protector{invocation: in, request: request, warnings: cmd.ErrOrStderr()}
		if *recursive || p.repeats() {
			return adviseRepeating(p.changeTrees(paths))
		}
		return adviseRepeating(in.eachPath(paths, p.changeAlone))
	}
}

// adviseRepeating replaces the advice to check the result, since a lock shows before all its paths are protected.
func adviseRepeating(err error) error {
	if !errors.Is(err, meta.OutcomeUnknown) {
		return err
	}
	return advised{fmt.Errorf("%w; see `ledgerline status`, and run the command again even if the lock shows, since it may not protect every path", err)}
}

// protector is one run of hold or retain.
type protector struct {
	*invocation
	request  meta.Request
	warnings io.Writer
	// changed says that some request of a recursive run has taken effect.
	changed atomic.Bool
	// failed counts the paths that a recursive run could not change, and first says why one could not.
	failed int
	first  error

	// listed has the directories of the tree in hand, by inode, and refused the inodes that could not be changed.
	listed  map[uint64]*listing
	refused map[uint64]bool
	// hoisted are directories that have been moved within reach, and are yet to be changed.
	hoisted []*treeEntry
}

// listing is a directory whose every entry has been dealt with, if it still has that version.
type listing struct {
	shown   *treePath
	inode   uint64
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

func (p *protector) changeAlone(name string) error {
	request := p.request
	request.Path = name
	request.Flags |= meta.Follow
	reply, err := p.session.Do(p.ctx, &request)
	if request.Op == meta.OpUnhold && errors.Is(err, meta.NotFound) {
		return p.noSuchHold()
	}
	if err != nil {
		return err
	}
	if reply.Attr.Type == meta.TypeDirectory && !p.clearsDefault() && !p.isInVault(name) {
		fmt.Fprintf(p.warnings, "warning: %s is a directory: this changed the directory itself and not what is in it; add -r for that\n", printable(name))
	}
	return p.out.record(fileOf(name, &reply.Attr), "")
}

// isInVault reports whether a directory's entries are known to be in a vault, where its holds cover them.
func (p *protector) isInVault(dir string) bool {
	_, vault, err := p.Usage(p.ctx, dir)
	return err == nil && vault.Inode != 0
}

// changeTrees changes all that it can, and prints each path that it could not.
func (p *protector) changeTrees(paths []string) error {
	for _, name := range paths {
		attr, err := p.Stat(p.ctx, name)
		if err == nil {
			top := &treeEntry{shown: &treePath{name: name, depth: p.depthOf(attr)}, attr: *attr}
			top.err = p.change(top, 0, name, meta.Follow)
			err = p.changeTree(top)
		} else {
			err = p.report(&treePath{name: name}, err)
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
func (p *protector) changeTree(top *treeEntry) error {
	p.listed, p.refused = map[uint64]*listing{}, map[uint64]bool{}
	p.hoisted = nil
	if err := p.descend(top); err != nil {
		return err
	}
	for pass := 0; ; pass++ {
		if err := p.listRootAgain(); err != nil {
			return err
		}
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
				err = p.report(dir.shown, errUnsettled)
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
		e.err = p.change(e, e.shown.parent.inode, e.shown.name, 0)
		err := p.descend(e)
		if err != nil {
			return err
		}
	}
	return nil
}

// hoistLater comes before a directory is changed, since one that is locked cannot be moved.
func (p *protector) hoistLater(e *treeEntry) (moved bool) {
	if p.repeats() {
		return false // only -r asks for everything to be reached
	}
	from := e.shown
	to, err := p.hoist(from, &e.attr)
	e.err = err
	if to == nil {
		return false
	}
	fmt.Fprintf(p.warnings, "warning: %s is now %s, since nothing in it could be reached at that depth\n", printable(from.String()), printable(to.String()))
	e.shown = to
	p.hoisted = append(p.hoisted, e)
	return true
}

// listRootAgain makes up for the root's version, which is one cell's and says nothing of the others' entries.
func (p *protector) listRootAgain() error {
	root, known := p.listed[meta.Root], len(p.listed)
	if root == nil || root.done {
		return nil
	}
	err := p.list(root, true)
	// A file may have left a new directory for the root before that directory was listed.
	root.stale = root.stale || len(p.listed) > known
	return err
}

// staleListings returns those whose directories have changed, with their new versions.
func (p *protector) staleListings() (stale []*listing, err error) {
	dirs := slices.SortedFunc(maps.Values(p.listed), func(a, b *listing) int { return cmp.Compare(a.inode, b.inode) })
	dirs = slices.DeleteFunc(dirs, func(dir *listing) bool { return dir.done })
	failures := make([]error, len(dirs))
	reads, ctx := errgroup.WithContext(p.ctx)
	reads.SetLimit(changesAtOnce)
	for i, dir := range dirs {
		reads.Go(func() error {
			reply, err := p.Do(ctx, &meta.Request{Op: meta.OpStat, At: dir.inode, Flags: dir.shown.weight()})
			if isOutage(err) {
				return dir.shown.about(err)
			}
			if failures[i] = err; err == nil && reply.Attr.Version != dir.version {
				dir.version, dir.stale = reply.Attr.Version, true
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
	return p.report(dir.shown, failure)
}

// isDealtWith reports whether a later pass can leave an entry alone.
func (p *protector) isDealtWith(attr *meta.Attr) bool {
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

// treeEntry is an inode that a recursive run has met, and what became of it.
type treeEntry struct {
	shown *treePath
	attr  meta.Attr
	err   error
}

// change acts only on the inode that was listed, so that nothing put in its
// place meanwhile can lead out of the tree. A hold that is already as wanted is
// no failure: the file may have two names, or the command be run again.
func (p *protector) change(e *treeEntry, dir uint64, name string, flags meta.Flags) error {
	request := p.request
	request.At = dir
	request.Path = name
	request.IfInode = e.attr.Inode
	request.Flags |= flags | e.shown.weight()
	if p.leavesAlone(&e.attr) {
		return nil
	}
	reply, err := p.session.Do(p.ctx, &request)
	switch {
	case err == nil && p.repeats(): // which has changed no attribute
	case err == nil:
		p.changed.Store(true)
		e.attr = reply.Attr
	case p.clearsDefault() && errors.Is(err, meta.NotDirectory): // rules 5 clear no file's
	case request.Op == meta.OpHold && errors.Is(err, meta.Exists):
	case request.Op == meta.OpUnhold && errors.Is(err, meta.NotFound): // or it has moved, which a later pass finds
	default:
		return err
	}
	return nil
}

// descend reports on an entry, and changes what is beneath it.
func (p *protector) descend(e *treeEntry) error {
	var err error
	if e.err != nil {
		p.refused[e.attr.Inode] = true
		err = p.report(e.shown, e.err)
	} else if p.out.json {
		err = p.out.record(fileOf(e.shown.String(), &e.attr), "")
	}
	if err != nil || e.attr.Type != meta.TypeDirectory || p.listed[e.attr.Inode] != nil {
		return err
	}
	e.shown.enter(&e.attr)
	dir := &listing{shown: e.shown, inode: e.attr.Inode, version: e.attr.Version}
	p.listed[dir.inode] = dir
	return p.list(dir, false)
}

// list changes a directory's entries, or if it has been listed before, those that are left.
func (p *protector) list(dir *listing, again bool) error {
	dir.stale = false
	list := meta.Request{Op: meta.OpList, At: dir.inode, Flags: dir.shown.weight()}
	for {
		reply, err := p.Do(p.ctx, &list)
		if err != nil {
			return p.giveUp(dir, err)
		}
		for _, child := range p.changePage(dir, reply.Page, again) {
			if errors.Is(child.err, meta.NotFound) || errors.Is(child.err, meta.VersionMismatch) {
				dir.stale = true // it has left its name since it was listed
			} else if err = p.descend(child); err != nil {
				return err
			}
		}
		if !reply.More {
			return p.ctx.Err()
		}
		list.Name = reply.Page.Last
	}
}

func (p *protector) changePage(dir *listing, page meta.Page, again bool) (entries []*treeEntry) {
	changes, outage := errgroup.WithContext(p.ctx)
	changes.SetLimit(changesAtOnce)
	for name, attr := range page.All() {
		if outage.Err() != nil {
			break
		}
		if p.clearsDefault() && p.leavesAlone(attr) && attr.Type != meta.TypeDirectory || again && p.isDealtWith(attr) {
			continue
		}
		e := &treeEntry{shown: dir.shown.child(name), attr: *attr}
		if p.hoistLater(e) {
			continue
		}
		entries = append(entries, e)
		if e.err != nil {
			break
		}
		changes.Go(func() error {
			e.err = p.change(e, dir.inode, name, 0)
			if isOutage(e.err) {
				return e.err
			}
			return nil
		})
	}
	_ = changes.Wait() // the entry that met the outage holds it
	return entries
}

// report prints a failure. It returns an error only if the run cannot go on.
func (p *protector) report(name *treePath, failure error) error {
	named := name.about(failure)
	if isOutage(failure) || p.ctx.Err() != nil {
		return named
	}
	if p.failed == 0 {
		p.first = named
	}
	p.failed++
	return p.out.record(map[string]string{"path": name.String(), "error": failure.Error()}, "not changed: "+named.Error())
}
