package client

import (
	"context"
	"slices"
	"strings"

	"ledgerline/meta"
)

// unfold rewrites a place so that it passes no symlink, and returns errAgain. It follows them all from the
// start, as one cell would, since the limit on their number can be kept only by whoever counts every one.
func (t *trip) unfold(ctx context.Context, p place) error {
	at, path := *p.at, ""
	walked := place{at: &at, path: &path}
	rest := p.components()
	for links := 0; len(rest) > 1 || len(rest) == 1 && p.follow; {
		step := strings.TrimPrefix(path+"/"+rest[0], "/")
		side := &trip{Request: meta.Request{Op: meta.OpStat, At: at, Path: step, As: t.As}, client: t.client, detours: t.budget()}
		attr, err := attrOf(side.pursue(ctx))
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
