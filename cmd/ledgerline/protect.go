package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"ledgerline/meta"
)

// changesAtOnce is how many entries of one directory are being changed at a time.
const changesAtOnce = 128

// protectFlag adds -r to hold or retain, and returns the way to send their request for some paths.
func protectFlag(cmd *cobra.Command) func(in *invocation, paths []string, request meta.Request) error {
	recursive := cmd.Flags().BoolP("recursive", "r", false, "also change all that is now beneath a directory, following no symlink there")
	return func(in *invocation, paths []string, request meta.Request) error {
		p := &protector{invocation: in, request: request, warnings: cmd.ErrOrStderr()}
		if *recursive {
			return p.changeTrees(paths)
		}
		return in.eachPath(paths, p.changeAlone)
	}
}

// protector is one run of hold or retain.
type protector struct {
	*invocation
	request  meta.Request
	warnings io.Writer
	// failed counts the paths that a recursive run could not change, and first says why one could not.
	failed int
	first  error
}

func (p *protector) setsDefault() bool { return p.request.Flags&meta.Default != 0 }

func (p *protector) changeAlone(name string) error {
	request := p.request
	request.Path = name
	request.Flags |= meta.Follow
	reply, err := p.session.Do(p.ctx, &request)
	if err != nil {
		return err
	}
	if reply.Attr.Type == meta.TypeDirectory && !p.setsDefault() && !p.isInVault(name) {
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
			top := &treeEntry{shown: &treePath{name: name}, attr: *attr}
			top.err = p.change(top, 0, name, meta.Follow)
			err = p.descend(top)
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
	return p.first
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
	request.Flags |= flags
	reply, err := p.session.Do(p.ctx, &request)
	switch {
	case err == nil:
		e.attr = reply.Attr
	case request.Op == meta.OpHold && errors.Is(err, meta.Exists):
	case request.Op == meta.OpUnhold && errors.Is(err, meta.NotFound):
	default:
		return err
	}
	return nil
}

// descend reports on an entry, and changes what is beneath it. A directory has
// been locked by then, and so cannot be moved away while it is being listed.
func (p *protector) descend(e *treeEntry) error {
	var err error
	if e.err != nil {
		err = p.report(e.shown, e.err)
	} else if p.out.json {
		err = p.out.record(fileOf(e.shown.String(), &e.attr), "")
	}
	if err != nil || e.attr.Type != meta.TypeDirectory {
		return err
	}
	list := meta.Request{Op: meta.OpList, At: e.attr.Inode}
	for {
		reply, err := p.Do(p.ctx, &list)
		if err != nil {
			return p.report(e.shown, err)
		}
		for _, child := range p.changePage(e, reply.Page) {
			err = p.descend(child)
			if err != nil {
				return err
			}
		}
		if !reply.More {
			return p.ctx.Err()
		}
		list.Name = reply.Page.Last
	}
}

func (p *protector) changePage(dir *treeEntry, page meta.Page) (entries []*treeEntry) {
	changes, outage := errgroup.WithContext(p.ctx)
	changes.SetLimit(changesAtOnce)
	for name, attr := range page.All() {
		if outage.Err() != nil {
			break
		}
		if p.setsDefault() && attr.Type != meta.TypeDirectory {
			continue
		}
		e := &treeEntry{shown: dir.shown.child(name), attr: *attr}
		entries = append(entries, e)
		changes.Go(func() error {
			e.err = p.change(e, dir.attr.Inode, name, 0)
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
