package blob

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

const (
	// maxVerified bounds the locators that an inspection remembers. It reads the others again.
	maxVerified = 4_000_000
	// inspectWidth is how many blobs are read at a time.
	inspectWidth = 16
)

// inspection finds out whether a store has all of a cluster's contents.
type inspection struct {
	client *client.Client
	// former is the store that next is to replace, or nil if there is none within reach.
	next, former *Store

	mu       sync.Mutex
	verified map[string]bool
	// clusters has this one, and those from whose backups it has blobs.
	clusters map[string]bool
}

// checkTree reads the blob of every file that a walk finds, and then those of the trash, to which files may move meanwhile.
func (in *inspection) checkTree(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(inspectWidth)
	err := eachEntry(ctx, in.client, func(e *walk.Entry) error {
		file := &e.Attr
		o, isBlob := blobOf(file)
		if isBlob && !in.isVerified(o.name) {
			group.Go(func() error {
				return in.verifyFile(ctx, o, file, fmt.Sprintf("%q, inode %d, points at", e.Path(), file.Inode))
			})
		}
		return ctx.Err()
	})
	if err == nil {
		err = in.checkTrash(ctx)
	}
	return cmp.Or(group.Wait(), err)
}

// checkFormer demands every blob of the former store that is not dead, once no more can be saved there. A walk misses
// those of files that are moving, too deep or without a name, and those that a request still on its way will point at.
func (in *inspection) checkFormer(ctx context.Context, cells int) error {
	if in.former == nil {
		return nil
	}
	for _, cluster := range slices.Sorted(maps.Keys(in.clusters)) {
		err := in.checkBeneath(ctx, cluster, cells)
		if err != nil {
			return err
		}
	}
	return in.checkMarks(ctx)
}

// checkMarks demands the former store's marks, without which a collection would remove what their backups name.
func (in *inspection) checkMarks(ctx context.Context) error {
	marks, err := in.former.Marks(ctx)
	if err != nil {
		return err
	}
	for _, m := range marks {
		name := in.next.markStart(0, m.ID)
		err = in.next.find(ctx, name)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s %w: a backup has the mark %s", in.next.where, ErrIncomplete, name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (in *inspection) checkBeneath(ctx context.Context, cluster string, cells int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(inspectWidth)
	for locator, err := range in.former.list(ctx, cluster) {
		err = cmp.Or(err, ctx.Err())
		if err != nil {
			return cmp.Or(group.Wait(), err)
		}
		o, isBlob := parseName(locator)
		if !isBlob || meta.CellOf(o.inode) >= cells || in.isVerified(locator) {
			continue
		}
		group.Go(func() error {
			dead, err := isDead(ctx, in.client, o)
			if dead || err != nil {
				return err
			}
			digest, err := in.former.digestOf(ctx, o)
			if errors.Is(err, fs.ErrNotExist) {
				return nil // it has died since
			}
			if err != nil {
				return err
			}
			return in.verify(ctx, o, digest, "a file may point at")
		})
	}
	return group.Wait()
}

// verifyFile is verify, and also demands the piece hashes if the former store has them.
func (in *inspection) verifyFile(ctx context.Context, o origin, file *meta.Attr, whose string) error {
	if o.root != "" && in.former != nil && !in.next.hasHashes(ctx, o, file) && in.former.hasHashes(ctx, o, file) {
		return fmt.Errorf("%s %w: %s %s, and %w", in.next.where, ErrIncomplete, whose, o.name, ErrHashes)
	}
	return in.verify(ctx, o, file.Digest, whose)
}

func (s *Store) hasHashes(ctx context.Context, o origin, file *meta.Attr) bool {
	_, err := s.getHashes(ctx, o, file)
	return err == nil
}

// verify compares a blob of the next store with a digest. Any user can give a file a wrong one,
// so it is enough if the blob is as it was in the former store.
func (in *inspection) verify(ctx context.Context, o origin, want meta.Digest, whose string) error {
	locator := o.name
	got, err := in.next.digestOf(ctx, o)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s %w: %s %s", in.next.where, ErrIncomplete, whose, locator)
	}
	if err == nil && got != want && in.former != nil {
		want, err = in.former.digestOf(ctx, o)
	}
	if err != nil {
		return err
	}
	if got != want {
		return fmt.Errorf("%s %w: %s %s, which is cut short or altered", in.next.where, ErrIncomplete, whose, locator)
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.clusters[o.cluster] = true
	if len(in.verified) < maxVerified {
		in.verified[locator] = true
	}
	return nil
}

func (in *inspection) isVerified(locator string) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.verified[locator]
}

func (s *Store) digestOf(ctx context.Context, o origin) (meta.Digest, error) {
	err := s.find(ctx, o.name)
	if err != nil {
		return meta.Digest{}, err
	}
	stored, err := s.get(ctx, o.name)
	if err != nil {
		return meta.Digest{}, err
	}
	defer stored.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, o.key.decrypt(stored))
	return meta.Digest(hash.Sum(nil)), err
}

// findOriginals notes the clusters whose blobs the next store has for this one, as checkTree would, but demands none.
func (in *inspection) findOriginals(ctx context.Context) error {
	return eachEntry(ctx, in.client, func(e *walk.Entry) error {
		file := &e.Attr
		o, isBlob := parseLocator(file.Locator)
		if !isBlob || o.inode != file.Inode || in.clusters[o.cluster] {
			return nil
		}
		err := in.next.find(ctx, o.name)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		in.clusters[o.cluster] = true
		return err
	})
}

// warnOriginals leaves a trace among the blobs of each cluster from whose backup this one has files. If that
// still runs on the same store, it then sees another history, and spares what the two may share.
func (in *inspection) warnOriginals(ctx context.Context, cells []*cell) error {
	for cluster := range in.clusters {
		if cluster == in.next.cluster {
			continue
		}
		err := in.next.prepare(ctx, cluster)
		if err != nil {
			return err
		}
		for _, k := range cells {
			// A save may make do with the last era that it heard of, but here no trace means no protection.
			l, err := askLineage(ctx, in.client, k.index, false, func(l client.Lineage) bool { return len(l.Reigns) > 0 })
			if err != nil {
				return err
			}
			r := eraOf(l.Reigns[0])
			err = in.next.putEmpty(ctx, trace{k.index, r, r.began()}.newName(cluster))
			if err != nil {
				return err
			}
		}
	}
	return nil
}
