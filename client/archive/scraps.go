package archive

import (
	"context"
	"slices"

	"ledgerline/client"
	"ledgerline/client/walk"
)

// A scrap is the record of a partial file that a copy has cleared away. Anybody can give a file a partial name before
// she removes it, so the name alone never makes one.

// isBlankScrap reports whether a record is of a partial file that never got contents.
func (t trashed) isBlankScrap() bool {
	return isLeftEmpty(&t.Attr) && partialPattern.MatchString(t.Name)
}

// isScrapOf reports whether a record under the partial name of another is only a further try at that one.
// No user's key can have made one that root removed, or hide anything in one whose contents the other name has too.
func (t trashed) isScrapOf(whole *past) bool {
	isTwin := func(other trashed) bool { return hasSameContents(&other.Attr, &t.Attr) }
	return !isDirectory(&t.Attr) &&
		(t.UID == 0 || whole.live != nil && hasSameContents(whole.live, &t.Attr) || slices.ContainsFunc(whole.records, isTwin))
}

// dropScraps takes them out of a page. A partial name does not tell whose it is, so a page that has one costs a listing of its directory.
func (r *pastReader) dropScraps(ctx context.Context, page *walk.Page) error {
	partial := map[string]*past{}
	for _, e := range page.Entries {
		p := pastOf(e)
		p.records = slices.DeleteFunc(p.records, trashed.isBlankScrap)
		if len(p.records) > 0 && partialPattern.MatchString(e.Name) {
			partial[e.Name] = p
		}
	}
	for after, hasMore := "", len(partial) > 0; hasMore; hasMore = after != "" {
		entries, last, err := r.list(ctx, page.Dir, after)
		if client.IsOutage(err) {
			return err // the walk itself meets any other
		}
		for _, e := range entries {
			if p := partial[partialName(e.Name)]; p != nil {
				p.records = slices.DeleteFunc(p.records, func(t trashed) bool { return t.isScrapOf(pastOf(e)) })
			}
		}
		after = last
	}
	return nil
}
