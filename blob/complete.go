package blob

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// inspectWidth is how many blobs are read at a time.
const inspectWidth = 16

// inspection finds out whether a store has all of a cluster's contents.
type inspection struct {
	AssignOptions
	client *client.Client
	// former is the store that next is to replace, or nil if there is no other within reach.
	next, former *Store
	// isFinal says that former has been seen to be another store than next. Until then nothing is excused for good.
	isFinal bool
	// leavesFolder says that the cluster's store has been a folder.
	leavesFolder bool

	verified nameSet

	mu sync.Mutex
	// clusters has this one, and those from whose backups it has blobs.
	clusters map[string]bool
	// gap, unless nil, says why a walk may have passed over a file.
	gap error
}

// checkAll follows the closing of the former store, or the beginning of an edition, so no save can slip past it.
// Contents only move on from a file to the trash, and from there to what a mark or another history keeps. So it looks in that order.
func (in *inspection) checkAll(ctx context.Context) (err error) {
	if in.Census == nil {
		err = in.checkTree(ctx)
	} else {
		err = in.checkCensus(ctx)
	}
	if err == nil && in.Census == nil && in.former == nil && in.gap != nil {
		err = fmt.Errorf("%s perhaps %w: %w", in.next.where, ErrIncomplete, in.gap)
	}
	if err == nil {
		err = in.checkTrash(ctx)
	}
	if err == nil {
		err = in.checkMarks(ctx)
	}
	if err == nil && in.former != nil {
		err = in.checkFormer(ctx)
	}
	if err != nil {
		return err
	}
	return in.next.sync()
}

// checkFiles reads the blob of every file and part that each visits. The path may be empty.
func (in *inspection) checkFiles(ctx context.Context, each func(ctx context.Context, visit func(file *meta.Attr, path string)) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(inspectWidth)
	check := func(file *meta.Attr, path string, verify func(context.Context, origin, *meta.Attr, string) error) {
		o, isBlob := blobOf(file)
		if !isBlob || in.verified.has(o.name) {
			return
		}
		whose := fmt.Sprintf("inode %d points at", file.Inode)
		if path != "" {
			whose = fmt.Sprintf("%q, inode %d, points at", path, file.Inode)
		}
		group.Go(func() error {
			// What has left its file since is needed only by the trash, a mark or another history, which come later.
			return unlessLetGo(verify(ctx, o, file, whose), func() (bool, error) { return isDead(ctx, in.client, o) })
		})
	}
	var parts partFinder
	err := each(ctx, func(entry *meta.Attr, path string) {
		parts.meet(entry)
		check(entry, path, in.verifyFile)
	})
	parts.each(func(part *meta.Attr) { check(part, "", in.verifyUnlessLost) }) // whoever can make symlinks can make one up
	return cmp.Or(group.Wait(), err)
}

// unlessLetGo returns the failure of a blob's check, unless what named the blob no longer does, so that a collection may have removed it.
func unlessLetGo(failure error, isLetGo func() (bool, error)) error {
	if !errors.Is(failure, ErrIncomplete) {
		return failure
	}
	is, err := isLetGo()
	if is && err == nil {
		return nil
	}
	return failure
}

// checkTree misses the files that are too deep or have no name.
func (in *inspection) checkTree(ctx context.Context) error {
	return in.checkFiles(ctx, func(ctx context.Context, visit func(*meta.Attr, string)) error {
		return eachEntry(ctx, in.client, func(e *walk.Entry) error {
			visit(&e.Attr, e.Path())
			return ctx.Err()
		}, func(why error) { in.gap = why })
	})
}

func (in *inspection) checkCensus(ctx context.Context) error {
	return in.checkFiles(ctx, func(ctx context.Context, visit func(*meta.Attr, string)) error {
		return in.Census(ctx, func(file *meta.Attr) { visit(file, "") })
	})
}

// checkFormer demands all that a collection would keep of the former store. Beyond the blobs of files, those
// are what a request still on its way will point at, what a backup or another history may need, and all from before an import.
func (in *inspection) checkFormer(ctx context.Context) error {
	k := in.former.newCollector(in.client, CollectOptions{DryRun: true, Sweep: true})
	defer k.trashed.close()
	k.moving = in
	err := k.judge(ctx)
	for _, cluster := range in.knownClusters() {
		if err == nil {
			err = in.checkBeneath(ctx, cluster, k.garbage)
		}
	}
	if err != nil {
		return err
	}
	// Without the traces of other histories, a collection of the next store would not spare what they need.
	for cell, l := range k.lineages {
		for _, last := range k.seen[cell] {
			t, isTrace := parseTrace(last.name)
			if err == nil && isTrace && !l.isOwn(t.era, t.at) {
				err = in.next.mark(ctx, last.name)
			}
		}
	}
	return cmp.Or(err, in.former.Reachable(ctx))
}

// listUnverified lists the former store without the blobs that the next is known to have, and their piece hashes.
func (in *inspection) listUnverified(ctx context.Context, cluster string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for name, err := range in.former.list(ctx, cluster) {
			if (err != nil || !in.verified.has(strings.TrimSuffix(name, hashesSuffix))) && !yield(name, err) {
				return
			}
		}
	}
}

func (in *inspection) checkBeneath(ctx context.Context, cluster string, garbage map[string]bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(inspectWidth)
	for name, err := range in.listUnverified(ctx, cluster) {
		err = cmp.Or(err, ctx.Err())
		if err != nil {
			return cmp.Or(group.Wait(), err)
		}
		o, isBlob := parseName(strings.TrimSuffix(name, hashesSuffix))
		if !isBlob || garbage[o.name] {
			continue
		}
		o.name = name
		group.Go(func() error { return in.compareWithFormer(ctx, o) })
	}
	return group.Wait()
}

// compareWithFormer demands an object if the former store has it.
func (in *inspection) compareWithFormer(ctx context.Context, o origin) error {
	_, digest, err := in.former.measure(ctx, o)
	if errors.Is(err, fs.ErrNotExist) {
		return in.former.Reachable(ctx)
	}
	if err != nil {
		return err
	}
	return in.compare(ctx, o, digest, "a save, a backup or another history of the cluster may need")
}

// verifyFile compares a file's blob with its digest, and also demands the piece hashes if the former store has them.
func (in *inspection) verifyFile(ctx context.Context, o origin, file *meta.Attr, whose string) error {
	if o.root != "" && in.former != nil {
		has, err := in.next.hasHashes(ctx, o, file)
		had := false
		if err == nil && !has {
			had, err = in.former.hasHashes(ctx, o, file)
		}
		if err != nil {
			return err
		}
		if had {
			return fmt.Errorf("%s %w: %s %s, and %w", in.next.where, ErrIncomplete, whose, o.name, ErrHashes)
		}
	}
	err := in.compare(ctx, o, file.Digest, whose)
	if err == nil {
		err = in.checkEncrypted(o, whose)
	}
	if err == nil {
		in.noteVerified(o)
	}
	if !errors.Is(err, errAltered) || in.former == nil {
		return err
	}
	// Any user can give a file a wrong digest, so it is enough if the blob is as it was in the former store.
	_, digest, failure := in.former.measure(ctx, o)
	if failure != nil {
		return fmt.Errorf("%w; in the former store: %v", err, failure)
	}
	err = in.compare(ctx, o, digest, whose)
	if err == nil {
		in.excuse(o, whose, "differs from its digest in the former store too")
	}
	return err
}

// verifyUnlessLost is verifyFile, but excuses a blob that the former store lacks too.
func (in *inspection) verifyUnlessLost(ctx context.Context, o origin, file *meta.Attr, whose string) error {
	err := in.verifyFile(ctx, o, file, whose)
	if errors.Is(err, ErrIncomplete) && in.former != nil && errors.Is(in.former.find(ctx, o.name), fs.ErrNotExist) {
		in.excuse(o, whose, "the former store lacks too")
		return in.former.Reachable(ctx)
	}
	return err
}

func (s *Store) hasHashes(ctx context.Context, o origin, file *meta.Attr) (bool, error) {
	s.uncache(ctx, o.hashesOrigin().name)
	_, err := s.getHashes(ctx, o, file)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrCorrupt) {
		return false, nil
	}
	return err == nil, err
}

// compare demands that a blob of the next store has a digest.
func (in *inspection) compare(ctx context.Context, o origin, want meta.Digest, whose string) error {
	_, got, err := in.next.measure(ctx, o)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s %w: %s %s", in.next.where, ErrIncomplete, whose, o.name)
	case err == nil && got != want:
		return in.altered(whose, o.name)
	}
	return err
}

var errAltered = errors.New("which is cut short or altered")

func (in *inspection) altered(whose, name string) error {
	return fmt.Errorf("%s %w: %s %s, %w", in.next.where, ErrIncomplete, whose, name, errAltered)
}

// excuse accepts a blob that is no better in the former store, and says so.
func (in *inspection) excuse(o origin, whose, why string) {
	if !in.isFinal {
		return
	}
	in.noteVerified(o)
	in.mu.Lock()
	defer in.mu.Unlock()
	in.Warn(fmt.Sprintf("%s %s, which %s", whose, o.name, why))
}

func (in *inspection) noteVerified(o origin) {
	in.verified.add(o.name)
	in.mu.Lock()
	defer in.mu.Unlock()
	in.clusters[o.cluster] = true
}

func (in *inspection) knownClusters() []string {
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.Sorted(maps.Keys(in.clusters))
}

// measure reads a blob, as it is stored unless the origin has its key.
func (s *Store) measure(ctx context.Context, o origin) (size uint64, digest meta.Digest, err error) {
	stored, err := s.getUncached(ctx, o.name)
	if err != nil {
		return 0, digest, err
	}
	defer stored.Close()
	hash := sha256.New()
	copied, err := io.Copy(hash, o.key.decrypt(stored))
	return uint64(copied), meta.Digest(hash.Sum(nil)), err
}

// findOriginals notes the clusters whose blobs the next store has for this one, as checkTree would, but demands none.
func (in *inspection) findOriginals(ctx context.Context) error {
	return eachEntry(ctx, in.client, func(e *walk.Entry) error {
		file := contentsOf(&e.Attr)
		o, isBlob := parseLocator(file.Locator)
		exposed := in.checkEncrypted(o, fmt.Sprintf("%q points at", e.Path()))
		if !isBlob || o.inode != file.Inode || in.clusters[o.cluster] && exposed == nil {
			return nil
		}
		err := in.next.find(ctx, o.name)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		in.clusters[o.cluster] = true
		return cmp.Or(err, exposed)
	}, func(error) {})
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
			now, err := askPresent(ctx, in.client, k.index)
			if err != nil {
				return err
			}
			err = in.next.putEmpty(ctx, now.newName(cluster))
			if err != nil {
				return err
			}
		}
	}
	return nil
}
