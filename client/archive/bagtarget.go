package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"ledgerline/client/walk"
	"ledgerline/meta"
)

// Put removes nothing, so what an earlier deposit has left at the target becomes part of the bag. This file looks at that before more is locked.

var (
	errNotInBag  = errors.New("it is at the target but not in the bag, and would make the copy invalid; remove it, or choose another target")
	errNotTheBag = errors.New("it is at the target with other contents than the bag's, and would stay")
)

// checkBagTarget names each entry that would keep a bag's copy from being valid. A part of a bag makes no bag, and passes.
func (p *putter) checkBagTarget(ctx context.Context, remote string) error {
	b := p.Manifest.bag
	within, err := filepath.Rel(p.Manifest.realTop, b.realDir)
	if err != nil || !filepath.IsLocal(within) {
		return nil
	}
	name := strings.TrimSuffix(strings.TrimRight(remote, "/")+"/"+within, "/.")
	top, err := p.bulk.Client().Stat(ctx, name+"/")
	if err != nil || !isDirectory(top) {
		return walk.About(name, unlessGone(err)) // the copy tells of anything else in its place
	}
	var hasFailed atomic.Bool
	o := noting{p.o, &hasFailed}
	w := walk.Walker{Bulk: p.bulk}
	w.Visit = func(e *walk.Entry) error { return fail(ctx, o, e, p.checkInBag(ctx, e)) }
	w.Leave = func(dir *walk.Entry, failure error) error { return fail(ctx, o, dir, unlessGone(failure)) }
	err = w.Walk(ctx, &walk.Entry{Name: name, Attr: *top})
	if err == nil && hasFailed.Load() {
		return ErrBadBag
	}
	return err
}

func (p *putter) checkInBag(ctx context.Context, e *walk.Entry) error {
	b, name, found := p.Manifest.bag, pathFromTop(e), &e.Attr
	switch {
	case e.IsDir() || isPartial(e):
		return nil
	case !b.has(name) && countsInBag(name):
		return errNotInBag
	case !b.has(name) || found.Type != meta.TypeFile || found.Digest == meta.HiddenDigest:
		return nil
	case !isLocked(found) && (p.replacing.isAsked || found.Size == 0):
		return nil
	}
	if found.Size == b.files[name].size {
		sum, err := digestOf(ctx, found)
		if err != nil || bytes.Equal(sum, b.files[name].sha256) {
			return err
		}
	}
	isPart, err := IsPart(ctx, p.bulk, e)
	switch {
	case err != nil || isPart:
		return err
	case isLocked(found):
		return fmt.Errorf("%w: %w", meta.Retained, errNotTheBag)
	}
	return ErrTaken
}

// countsInBag reports whether a validator would judge a bag by a file. It passes over other tag files.
func countsInBag(name string) bool {
	isTag := path.Dir(name) == "." && (bagManifestName.MatchString(name) || slices.Contains(otherTagNames, strings.ToLower(name)))
	return isTag || strings.HasPrefix(name, payloadPrefix)
}
