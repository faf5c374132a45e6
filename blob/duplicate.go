package blob

import (
	"context"

	"ledgerline/client"
	"ledgerline/meta"
)

// Duplicate is Put for the contents that a trash record names. The copy has a name of its own, so the old blob stays dead.
// Where the store can make it, by a link or inside the bucket, only the piece hashes are read.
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
	var hashes []byte
	if hasRoot {
		hashes, err = s.getHashes(ctx, from, former)
	}
	if err != nil {
		hashes, _ = s.rehash(ctx, from, former, nil) // a damaged blob comes back as it is, for a repair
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
