package blob

import (
	"bufio"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"ledgerline/meta"
)

// maxNamed bounds the entries of a mark that are held in memory. The store is listed once for each so many.
const maxNamed = 4_000_000

// contentsSum stands for a blob's contents in a mark. It is zero if they are not known.
type contentsSum [8]byte

// sumFor goes by the size alone for an encrypted blob, whose key is only in the backup.
func (o origin) sumFor(file *meta.Attr) contentsSum {
	switch {
	case file.Digest == meta.Digest{}:
		return contentsSum{}
	case o.key != "":
		return sumOf(file.Size, meta.Digest{})
	}
	return sumOf(file.Size, file.Digest)
}

func sumOf(size uint64, digest meta.Digest) contentsSum {
	return contentsSum(hashName(fmt.Sprintf("%d %x", size, digest[:])))
}

// checkMarks demands every mark on the roll or in the former store, and what their backups name.
func (in *inspection) checkMarks(ctx context.Context) error {
	marks, err := in.next.markRecords(ctx)
	wanted := marks
	if err == nil && in.former != nil {
		wanted, err = in.former.markRecords(ctx)
	}
	if err != nil {
		return err
	}
	for _, m := range slices.Concat(marks, wanted) {
		if m.Cold {
			return fmt.Errorf("the mark %s of a backup cannot be checked: %w", m.ID, ErrCold)
		}
	}
	for _, m := range wanted {
		if !slices.ContainsFunc(marks, func(copied markRecord) bool {
			return !copied.Missing && (copied.Mark == m.Mark || m.Missing && copied.ID == m.ID)
		}) {
			return fmt.Errorf("%s %w: a backup has the mark %s", in.next.where, ErrIncomplete, in.next.markStart(0, m.ID))
		}
		if m.IsFinished() {
			err = in.checkMarked(ctx, m)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkMarked reads the blobs that a finished mark names, for as many entries at a time as fit in memory.
func (in *inspection) checkMarked(ctx context.Context, m markRecord) error {
	for _, cluster := range m.Clusters {
		in.clusters[cluster] = true
	}
	name, want, entry := in.next.markSums(m.ID), m.SumsSHA256, make([]byte, len(nameHash{})+len(contentsSum{}))
	entryBytes := len(entry)
	if want == "" { // release 0.5.0 made it
		name, want, entryBytes = in.next.markList(m.ID), m.ListSHA256, len(nameHash{})
	}
	_, got, err := in.next.measure(ctx, origin{name: name})
	if errors.Is(err, fs.ErrNotExist) || err == nil && hex.EncodeToString(got[:]) != want {
		return fmt.Errorf("%s %w: %s, of a backup's mark, is missing or damaged", in.next.where, ErrIncomplete, name)
	}
	if err != nil {
		return err
	}
	stored, err := in.next.getUncached(ctx, name)
	if err != nil {
		return err
	}
	defer stored.Close()
	list := bufio.NewReader(stored)
	for left := m.Blobs; left > 0; {
		named := map[nameHash][]contentsSum{}
		for ; left > 0 && len(named) < maxNamed; left-- {
			_, err = io.ReadFull(list, entry[:entryBytes])
			if err != nil {
				return err
			}
			named[nameHash(entry)] = append(named[nameHash(entry)], contentsSum(entry[len(nameHash{}):]))
		}
		err = in.checkNamed(ctx, m.ID, named)
		if err != nil {
			return err
		}
	}
	return nil
}

// checkNamed leaves what it cannot vouch for to checkFormer, if there is a former store, which may not have had it either.
func (in *inspection) checkNamed(ctx context.Context, id string, named map[nameHash][]contentsSum) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(inspectWidth)
	for _, cluster := range in.knownClusters() {
		for name, err := range in.next.list(ctx, cluster) {
			err = cmp.Or(err, ctx.Err())
			if err != nil {
				return cmp.Or(group.Wait(), err)
			}
			sums := named[hashName(name)]
			delete(named, hashName(name))
			if sums != nil && sums[0] != (contentsSum{}) && !in.verified.has(name) {
				group.Go(func() error { return in.verifyNamed(ctx, id, origin{cluster: cluster, name: name}, sums) })
			}
		}
	}
	err := group.Wait()
	if err == nil && len(named) > 0 && in.former == nil {
		return fmt.Errorf("%s %w: the backup with the mark %s names %d blobs that are missing", in.next.where, ErrIncomplete, id, len(named))
	}
	return err
}

func (in *inspection) verifyNamed(ctx context.Context, id string, o origin, sums []contentsSum) error {
	size, digest, err := in.next.measure(ctx, o)
	switch {
	case err != nil:
		return err
	case slices.Contains(sums, sumOf(size, digest)):
		in.noteVerified(o)
		if isLarge(o.name) && in.former != nil { // checkFormer passes over the piece hashes of what is verified
			return in.compareWithFormer(ctx, origin{name: o.name + hashesSuffix})
		}
	case in.former == nil && !slices.Contains(sums, sumOf(size, meta.Digest{})):
		return in.altered("the backup with the mark "+id+" names", o.name)
	}
	return nil
}
