package blob

import (
	"context"
	"fmt"

	"ledgerline/client"
	"ledgerline/meta"
)

// Duplicate is Put for the contents that a trash record names. The copy has a name of its own, so the old blob stays dead.
// The store makes it where it can, by a link or inside the bucket. It fails as Check does unless those contents are intact.
func (s *Store) Duplicate(ctx context.Context, file, former *meta.Attr) (client.Content, error) {
	former, err := s.located(ctx, former)
	if err != nil {
		return client.Content{}, err
	}
	from, err := ownOrigin(former)
	hasRoot := false
	if err == nil && from.root != "" {
		hasRoot, err = s.takesRoots(ctx, file.Inode)
	}
	if err != nil {
		return client.Content{}, err
	}
	hashes, err := s.checkBlob(ctx, from, former, func(int) error { return ctx.Err() })
	if err != nil {
		return client.Content{}, fmt.Errorf("reading %q in %s: %w", from.name, s.where, err)
	}
	if !hasRoot {
		hashes = nil
	}
	o, err := s.newOrigin(ctx, file, hashes != nil, nil)
	if err != nil {
		return client.Content{}, err
	}
	source := client.Content{Size: former.Size, Digest: former.Digest, Locator: former.Locator}
	if from.key == "" && o.key != "" {
		return s.PutCopy(ctx, file, source) // the old blob is plain text, which no new one in this store may be
	}
	o.key = from.key
	err = s.duplicate(ctx, from.name, o.name, int64(former.Size))
	if err != nil {
		// This also says best what is wrong.
		return s.PutCopy(ctx, file, source)
	}
	return s.finishPut(ctx, o, former.Size, former.Digest, hashes)
}
