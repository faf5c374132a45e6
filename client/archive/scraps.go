package archive

import (
	"context"
	"slices"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// A scrap is the record of a partial file that a copy has cleared away. Anybody can give a file a partial name before
// she removes it, so the name alone never makes one.

// isBlankScrap reports whether a record is of a partial file that never got contents.
func (t trashed) isBlankScrap() bool {
	return isLeftEmpty(&t.Attr) && partialPattern.MatchString(t.Name)
}

// dropScrapsOf takes from the records under the partial name of another those that are only a further try at that one.
// No user's key can have made one that root removed, or hide anything in one whose contents the other name has too.
func (r *pastReader) dropScrapsOf(ctx context.Context, whole, partial *past) error {
	dropTwins := func(other *meta.Attr) {
		partial.records = slices.DeleteFunc(partial.records, func(t trashed) bool {
			return !isDirectory(&t.Attr) && (t.UID == 0 || other != nil && hasSameContents(other, &t.Attr))
		})
	}
	dropTwins(whole.live)
	return r.each(ctx, whole, func(other trashed) error {
		dropTwins(&other.Attr)
		return nil
	})
}

// dropBlankScraps holds all the other records of a partial name, since any of them may prove to be the last that is no scrap.
func (r *pastReader) dropBlankScraps(ctx context.Context, partial *past) error {
	var others []trashed
	err := r.each(ctx, partial, func(t trashed) error {
		if !t.isBlankScrap() {
			others = append(others, *t.detached())
		}
		return nil
	})
	partial.records, partial.isThinned = others, false
	return err
}

// dropScraps takes them out of a page. A partial name does not tell whose it is, so a page that has one costs a listing of its directory.
func (r *pastReader) dropScraps(ctx context.Context, page *walk.Page) error {
	partial := map[string]*past{}
	for _, e := range page.Entries {
		if !partialPattern.MatchString(e.Name) {
			continue
		}
		err := r.dropBlankScraps(ctx, pastOf(e))
		if err != nil {
			return err
		}
		if len(pastOf(e).records) > 0 {
			partial[e.Name] = pastOf(e)
		}
	}
	for after, hasMore := "", len(partial) > 0; hasMore; hasMore = after != "" {
		entries, last, err := r.list(ctx, page.Dir, after)
		for _, e := range entries {
			if p := partial[partialName(e.Name)]; p != nil && err == nil {
				err = r.dropScrapsOf(ctx, pastOf(e), p)
			}
		}
		if client.IsOutage(err) {
			return err // the walk itself meets any other
		}
		after = last
	}
	return nil
}
