package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// rmdirsAtOnce is how many directories may be waiting for those beneath them to go.
const rmdirsAtOnce = 256

// remover is one run of rm.
type remover struct {
	*invocation
	bulk   *client.Bulk
	flags  meta.Flags
	report *report
	rmdirs *errgroup.Group
}

// emptying is the note on a directory that is being removed.
type emptying struct {
	// subdirectories counts those that are yet to be removed or given up.
	subdirectories sync.WaitGroup
	// kept says that something beneath it could not be removed, and has been reported.
	kept atomic.Bool

	mu sync.Mutex
	// hoisted are the directories that have been moved into it.
	hoisted []*walk.Entry
}

func init() {
	cmd := &cobra.Command{Use: "rm PATH...", Short: "Remove files, or whole trees", GroupID: namespaceGroup, Args: cobra.MinimumNArgs(1)}
	recursive := cmd.Flags().BoolP("recursive", "r", false, "remove directories and all that they hold")
	force := cmd.Flags().BoolP("force", "f", false, "accept a path that does not exist")
	override := overrideFlag(cmd)
	progressFlag(cmd)
	root.AddCommand(writing(cmd, func(in *invocation) error {
		r := &remover{invocation: in, bulk: in.session.Bulk(), flags: override(), report: newReport(in, cmd, "removed")}
		return r.report.eachTree(in.args, func(path string) error {
			at, name, err := in.placeToRemove(path)
			if err == nil && strings.HasSuffix(path, "/") {
				_, err = in.entry(path)
			}
			if err == nil {
				err = r.remove(in.ctx, &meta.Request{Op: meta.OpUnlink, At: at, Path: name})
			}
			if *recursive && errors.Is(err, meta.IsDirectory) {
				var gone bool
				gone, err = r.removeTree(path, &meta.Request{Op: meta.OpStat, At: at, Path: name})
				if err == nil && !gone {
					return nil // the report has why
				}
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

// placeOf names an entry by its directory's number, so that a symlink put in that directory's place cannot lead elsewhere.
func placeOf(op meta.Op, e *walk.Entry) *meta.Request {
	request := &meta.Request{Op: op, At: meta.Root, Path: e.Name, Flags: e.Weight()}
	if e.Parent != nil {
		request.At = e.Parent.Attr.Inode
	}
	return request
}

func (r *remover) remove(ctx context.Context, request *meta.Request) error {
	request.Flags |= r.flags
	_, err := r.bulk.Do(ctx, request)
	if err == nil {
		r.report.Add(0)
	}
	return err
}

// removeTree removes all that it can, like rm.
func (r *remover) removeTree(path string, stat *meta.Request) (gone bool, err error) {
	found, err := r.Do(r.ctx, stat)
	if err != nil {
		return false, err
	}
	attr, note := &found.Attr, new(emptying)
	var ctx context.Context
	r.rmdirs, ctx = errgroup.WithContext(r.ctx)
	r.rmdirs.SetLimit(rmdirsAtOnce)
	err = r.walk(ctx, &walk.Entry{Name: path, Attr: *attr, Depth: r.depthOf(attr), Note: note})
	err = cmp.Or(r.rmdirs.Wait(), err)
	return !note.kept.Load(), err
}

func (r *remover) walk(ctx context.Context, top *walk.Entry) error {
	w := walk.Walker{Bulk: r.bulk, Ahead: readAhead, Enter: r.checkInPlace, Prepare: r.removeFiles}
	w.Visit = func(e *walk.Entry) error {
		failure, _ := e.Note.(error)
		return r.note(e, failure)
	}
	w.Leave = func(dir *walk.Entry, failure error) error { return r.removeDirectory(ctx, dir, failure) }
	return w.Walk(ctx, top)
}

// checkInPlace spares a directory that has been moved away since its parent was listed.
func (r *remover) checkInPlace(ctx context.Context, dir *walk.Entry) error {
	found, err := r.bulk.Do(ctx, placeOf(meta.OpStat, dir))
	if err == nil && found.Attr.Inode != dir.Attr.Inode {
		return meta.NotFound
	}
	return err
}

func (r *remover) removeFiles(ctx context.Context, page *walk.Page) error {
	return page.Each(func(e *walk.Entry) error {
		if !e.IsDir() {
			err := r.remove(ctx, placeOf(meta.OpUnlink, e))
			if isOutage(err) {
				return e.About(err)
			}
			e.Note = err // for Visit, so that failures come in order
			return nil
		}
		e.Note = new(emptying)
		moved, err := hoist(ctx, r.bulk, e)
		if moved != nil {
			e.Skip = true
			moved.Note = e.Note
			into := moved.Parent.Note.(*emptying)
			into.mu.Lock()
			defer into.mu.Unlock()
			into.hoisted = append(into.hoisted, moved)
		}
		return err
	})
}

// removeDirectory does not wait for the removal, so that a tree of small directories does not cost a round for each.
func (r *remover) removeDirectory(ctx context.Context, dir *walk.Entry, failure error) error {
	note := dir.Note.(*emptying)
	for len(note.hoisted) > 0 { // all that could add to it meanwhile has ended
		moved := note.hoisted[0]
		note.hoisted = note.hoisted[1:]
		note.subdirectories.Wait() // the listing may have met it too
		err := r.walk(ctx, moved)
		if err != nil {
			return err
		}
	}
	if failure != nil {
		return r.note(dir, failure)
	}
	siblings := new(sync.WaitGroup)
	if dir.Parent != nil {
		siblings = &dir.Parent.Note.(*emptying).subdirectories
	}
	siblings.Add(1)
	r.rmdirs.Go(func() error {
		defer siblings.Done()
		note.subdirectories.Wait()
		if note.kept.Load() {
			return nil
		}
		return r.note(dir, r.remove(ctx, placeOf(meta.OpRmdir, dir)))
	})
	return nil
}

// note reports a failure, and gives up the directories above it. It returns an error only if the run cannot go on.
func (r *remover) note(e *walk.Entry, failure error) error {
	if failure == nil || errors.Is(failure, meta.NotFound) {
		return nil
	}
	for dir := e; dir != nil; dir = dir.Parent {
		if dir.IsDir() {
			dir.Note.(*emptying).kept.Store(true)
		}
	}
	return r.report.Fail(e.About(failure))
}
