package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"ledgerline/meta"
)

// unlinksAtOnce is how many files of one directory are being removed at a time.
const unlinksAtOnce = 128

// remover is one run of rm.
type remover struct {
	*invocation
	flags meta.Flags
}

func init() {
	cmd := &cobra.Command{Use: "rm PATH...", Short: "Remove files, or whole trees", GroupID: namespaceGroup, Args: cobra.MinimumNArgs(1)}
	recursive := cmd.Flags().BoolP("recursive", "r", false, "remove directories and all that they hold")
	force := cmd.Flags().BoolP("force", "f", false, "accept a path that does not exist")
	override := overrideFlag(cmd)
	root.AddCommand(writing(cmd, func(in *invocation) error {
		r := remover{in, override()}
		return in.eachPath(in.args, func(path string) error {
			var err error
			if strings.HasSuffix(path, "/") {
				_, err = in.entry(path)
			}
			if err == nil {
				err = r.remove(meta.OpUnlink, meta.Root, path)
			}
			if *recursive && errors.Is(err, meta.IsDirectory) {
				err = r.removeTree(meta.Root, path, &treePath{name: path})
			}
			switch {
			case *force && errors.Is(err, meta.NotFound):
				return nil
			case errors.Is(err, meta.Invalid):
				return fmt.Errorf("%w: the root, . and .. cannot be removed", meta.Invalid)
			case !*recursive && errors.Is(err, meta.IsDirectory):
				return advised{fmt.Errorf("%w; it is a directory; -r removes it with all that it holds", err)}
			case err != nil:
				return err
			}
			return in.out.record(map[string]string{"removed": path}, "")
		})
	}))
}

func (r remover) remove(op meta.Op, dir uint64, name string) error {
	_, err := r.session.Do(r.ctx, &meta.Request{Op: op, At: dir, Path: name, Flags: r.flags})
	return err
}

// removeTree works from inode numbers, so that a symlink put in a directory's
// place meanwhile cannot lead it elsewhere. Like rm, it removes all that it can.
func (r remover) removeTree(parent uint64, name string, shown *treePath) error {
	found, err := r.Do(r.ctx, &meta.Request{Op: meta.OpStat, At: parent, Path: name, Flags: shown.weight()})
	if err != nil {
		return shown.about(err)
	}
	shown.enter(&found.Attr)
	if shown.parent == nil {
		shown.depth = r.depthOf(&found.Attr)
	}
	err = r.empty(shown)
	for shown.refilled && !isOutage(err) {
		shown.refilled = false
		err = r.empty(shown)
	}
	if err != nil {
		return err
	}
	return shown.about(r.remove(meta.OpRmdir, parent, name))
}

// empty goes through a directory's entries once.
func (r remover) empty(dir *treePath) (first error) {
	for list := (meta.Request{Op: meta.OpList, At: dir.inode, Flags: dir.weight()}); ; {
		reply, err := r.Do(r.ctx, &list)
		if err != nil {
			return dir.about(err)
		}
		if err = r.removePage(list.At, reply.Page, dir); isOutage(err) {
			return err
		}
		if first, list.Name = cmp.Or(first, err), reply.Page.Last; !reply.More {
			return first
		}
	}
}

// removeSubtree leaves one that it hoists to the directory that takes it.
func (r remover) removeSubtree(entry *treePath, attr *meta.Attr) error {
	moved, err := r.hoist(entry, attr)
	if moved != nil || err != nil {
		return err
	}
	return r.removeTree(entry.parent.inode, entry.name, entry)
}

// removePage returns the failure of the first name that has one, or an outage at once.
func (r remover) removePage(dir uint64, page meta.Page, shown *treePath) error {
	unlinks, outage := errgroup.WithContext(r.ctx)
	unlinks.SetLimit(unlinksAtOnce)
	failures, next := make([]error, page.Len), 0
	for name, attr := range page.All() {
		failure, shown := &failures[next], shown.child(name)
		next++
		note := func(err error) error {
			if err = shown.about(err); isOutage(err) {
				return err
			}
			if !errors.Is(err, meta.NotFound) {
				*failure = err
			}
			return nil
		}
		if outage.Err() != nil {
			break
		} else if attr.Type != meta.TypeDirectory {
			unlinks.Go(func() error { return note(r.remove(meta.OpUnlink, dir, name)) })
		} else if err := note(r.removeSubtree(shown, attr)); err != nil {
			return cmp.Or(unlinks.Wait(), err)
		}
	}
	if err := unlinks.Wait(); err != nil {
		return err
	}
	return cmp.Or(cmp.Or(failures...), r.ctx.Err())
}
