package gateway

import (
	"context"
	"slices"

	"ledgerline/meta"
)

// A path may come to lead to the root between a gateway's read and the write. So a write is first put in a form
// in which each of its places is plainly at the top, or can never be there, whatever changes.

// settlePaths gives the write that form. As a rule it only needs the flag Direct, and stays one atomic step.
// One that climbs, or passes the root after a symlink, names its directories by number, as the Go client's does.
func (w topWrite) settlePaths(ctx context.Context) error {
	from, to := writtenName{w.At, w.Path}, nameGivenBy(w.Request)
	if !from.isUnsettled(w.Flags) && !to.isUnsettled(w.Flags) {
		return nil
	}
	if !from.climbs() && !to.climbs() {
		loops, err := w.loopsIfDirect(ctx)
		if err != nil {
			return err
		}
		if !loops {
			w.MakeDirect()
			return nil
		}
	}
	if w.Op != meta.OpLink {
		err := w.numberDirectory(ctx, &w.At, &w.Path)
		if err != nil || w.Op != meta.OpRename {
			return err
		}
	}
	return w.numberDirectory(ctx, &w.ToAt, &w.ToPath)
}

func (n writtenName) climbs() bool { return slices.Contains(n.steps(), "..") }

func (n writtenName) isUnsettled(flags meta.Flags) bool {
	return n.mayBeTop(flags) && !n.isPlainlyTop()
}

// directoryRead returns the read of the directory in which the name is.
func (n writtenName) directoryRead() meta.Request {
	directory, _ := n.split()
	return meta.Request{At: n.at, Path: directory}
}

func (w topWrite) loopsIfDirect(ctx context.Context) (bool, error) {
	reads := []meta.Request{writtenName{w.At, w.Path}.directoryRead()}
	if w.Op == meta.OpLink {
		reads[0] = w.subjectRead()
	}
	if w.Op == meta.OpLink || w.Op == meta.OpRename {
		reads = append(reads, nameGivenBy(w.Request).directoryRead())
	}
	for _, read := range reads {
		read.Flags |= meta.Direct
		_, err := w.stat(ctx, read)
		if err == meta.Loop {
			return true, nil
		}
		if err != nil && !isVoted(err) {
			return false, err
		}
	}
	return false, nil
}

// numberDirectory makes a place start in its own directory. If the path leads to none, it makes the write sure to fail.
// The cell must still get that, since it may be the retry of one that has run.
func (w topWrite) numberDirectory(ctx context.Context, at *uint64, path *string) error {
	place := writtenName{*at, *path}
	if !place.isUnsettled(w.Flags) {
		return nil
	}
	way, name := place.split()
	directory, err := w.stat(ctx, place.directoryRead())
	switch {
	case err == nil:
		*at, *path = directory.Inode, name
	case err == meta.NotFound && w.Session != 0:
		*at, *path = meta.MaxNumber, name // it has only one try, so it gets what was read
	case isVoted(err):
		*path = way // which meets the same refusal, or else is invalid for its final "."
	default:
		return err
	}
	return nil
}
