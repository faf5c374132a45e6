package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"ledgerline/client/walk"
	"ledgerline/meta"
)

// setAttrFlags adds the flags that chmod and chown share, and returns the way to send their request for some paths.
func setAttrFlags(cmd *cobra.Command) func(in *invocation, paths []string, change meta.Request) error {
	override := overrideFlag(cmd)
	recursive := cmd.Flags().BoolP("recursive", "r", false, "also change all that is now beneath a directory, except symlinks")
	progressFlag(cmd)
	return func(in *invocation, paths []string, change meta.Request) error {
		change.Op, change.Flags = meta.OpSetAttr, override()
		if !*recursive {
			return in.changeEach(paths, change)
		}
		r := newReport(in, cmd, "changed")
		return r.eachTree(paths, func(path string) error { return in.changeTree(path, change, r) })
	}
}

// changeTree changes a directory before it lists it, as a shell's chmod does. It goes on after what is refused, and back for what has moved.
func (in *invocation) changeTree(path string, change meta.Request, r *report) error {
	top, err := in.topToChange(path)
	if err != nil {
		return err
	}
	bulk := in.session.Bulk()
	fail := func(e *walk.Entry, err error) error {
		if e != top && errors.Is(err, meta.NotFound) {
			return nil // it has been removed meanwhile
		}
		return r.Fail(e.About(err))
	}
	send := func(ctx context.Context, e *walk.Entry) error {
		if e.Attr.Type == meta.TypeSymlink || e.Return == walk.OnTheWay {
			return nil
		}
		request := e.Request(change.Op)
		if e == top {
			request = &meta.Request{Op: change.Op, Path: path, Flags: meta.Follow, IfInode: top.Attr.Inode}
		}
		request.Flags |= change.Flags
		request.Set, request.Mode, request.UID, request.GID = change.Set, change.Mode, change.UID, change.GID
		reply, err := bulk.Do(ctx, request)
		if err != nil {
			return fail(e, err)
		}
		if e.IsDir() {
			e.Attr.Version = reply.Attr.Version // or the walk would list it again for this very change
		}
		r.Add(0)
		return r.record(fileOf(e.Path(), &reply.Attr), "")
	}
	err = send(in.ctx, top)
	if err != nil {
		return err
	}
	w := walk.Whole{Walker: walk.Walker{Bulk: bulk, Ahead: readAhead, Leave: fail}, Begin: func(*walk.Entry) error { return nil }, Changed: fail, IgnoresPaths: true}
	w.Prepare = func(ctx context.Context, page *walk.Page) error {
		return page.Each(func(e *walk.Entry) error { return send(ctx, e) })
	}
	return w.Walk(in.ctx, top)
}

// topToChange refuses a path by which a user could have another's tree given to her.
func (in *invocation) topToChange(path string) (*walk.Entry, error) {
	attr, err := in.statForLock(path)
	if err != nil {
		return nil, err
	}
	top, err := walk.Top(in.ctx, in.Client, path)
	if err != nil {
		return nil, err
	}
	if top.Attr.Type == meta.TypeSymlink {
		return nil, advised{fmt.Errorf("%w: it is a symlink to %s; give the real path", meta.Invalid, printable(top.Attr.Text))}
	}
	top.Attr = *attr
	return top, nil
}
