package client

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"ledgerline/meta"
)

// maxReadAhead is how many of a path's names are read at once.
const maxReadAhead = 32

// spot is a place that is not part of a request.
type spot struct {
	at   uint64
	path string
}

// unfold rewrites a place so that it passes no symlink, and returns errAgain. It follows them all from the
// start, as one cell would, since the limit on their number can be kept only by whoever counts every one.
func (t *trip) unfold(ctx context.Context, p place) error {
	at, path := *p.at, ""
	walked := place{at: &at, path: &path}
	rest := p.components()
	seen := map[spot]*meta.Attr{}
	for links := 0; len(rest) > 1 || len(rest) == 1 && p.follow; {
		step := strings.TrimPrefix(path+"/"+rest[0], "/")
		attr, err := t.readStep(ctx, seen, spot{at, step}, rest[1:])
		if isVoted(err) {
			break // the request itself will meet that refusal, or one that comes before it
		}
		if err != nil {
			return err
		}
		switch {
		case rest[0] == "..":
			at, path, rest = attr.Inode, "", rest[1:]
		case attr.Type != meta.TypeSymlink:
			path, rest = step, rest[1:]
		case links == meta.HeavySymlinks:
			*t.budget() = -1 // so that no trip which this one serves tries again
			return meta.Loop
		default:
			if err := t.refusePlanted(ctx, seen, attr, spot{at, path}); err != nil {
				return err
			}
			links++
			rest = slices.Concat(place{path: &attr.Text}.components(), rest[1:])
			if strings.HasPrefix(attr.Text, "/") {
				at, path = meta.Root, ""
			}
		}
	}
	*p.at, *p.path = at, strings.Join(slices.Concat(walked.components(), rest), "/")
	return errAgain
}

// refusePlanted refuses, as a cell does, to follow a stranger's symlink in a sticky directory that all may write (spec/SPEC.md §5).
func (t *trip) refusePlanted(ctx context.Context, seen map[spot]*meta.Attr, link *meta.Attr, in spot) error {
	const stickyAndPublic = 0o1002
	if link.UID == cmp.Or(t.As, new(t.client.User())).UID {
		return nil
	}
	directory, err := t.readStep(ctx, seen, in, nil)
	if err == nil && directory.Mode&stickyAndPublic == stickyAndPublic && directory.UID != link.UID {
		return meta.AccessDenied
	}
	return err
}

// readStep reads a spot whose path passes no symlink, unless it has been seen. The names ahead are those that follow it.
func (t *trip) readStep(ctx context.Context, seen map[spot]*meta.Attr, step spot, ahead []string) (_ *meta.Attr, err error) {
	side := &trip{Request: meta.Request{Op: meta.OpStat, At: step.at, Path: step.path, As: t.As}, client: t.client, detours: t.budget()}
	if in := t.client.guess(nil, &side.Request); in != nil && seen[step] == nil {
		t.readAhead(ctx, in, seen, step, ahead)
	}
	if seen[step] == nil {
		seen[step], err = attrOf(side.pursue(ctx))
	}
	return seen[step], err
}

// readAhead reads a step together with those that may follow it, since a distant client has no time for a round trip each.
// It notes only what it finds: a failure may be that of a wrong guess.
func (t *trip) readAhead(ctx context.Context, in *cell, seen map[spot]*meta.Attr, step spot, ahead []string) {
	steps := []spot{step}
	for _, name := range ahead {
		if name == ".." || len(steps) == maxReadAhead {
			break
		}
		step.path += "/" + name
		steps = append(steps, step)
	}
	found := make([]*meta.Attr, len(steps))
	var reading sync.WaitGroup
	for i, step := range steps {
		reading.Go(func() { found[i], _ = t.lstat(ctx, in, step.at, step.path) })
	}
	reading.Wait()
	for i, step := range steps {
		seen[step] = found[i]
	}
}
