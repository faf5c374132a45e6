package archive

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"ledgerline/client"
	"ledgerline/meta"
)

// A directory's record can go before those of its entries, as when the period was shortened in between. Its name
// is then known no more. An operator finds such a lost directory under its inode number, in a made-up top-level one.
const (
	lostAndFound = "ledgerline-lost+found"
	// lostAndFoundInode is no inode's number.
	lostAndFoundInode = math.MaxUint64
	// lostStatsAtOnce bounds the requests that ask whether directories are still there.
	lostStatsAtOnce = 256
)

// readLost adds to a page the made-up records that a query selects.
func (r *pastReader) readLost(g *generation, q client.TrashQuery, page *pastPage) error {
	selects := func(name string) bool {
		return (q.Name == "" || q.Name == name) && name > page.after && !page.endsBefore(name)
	}
	isAbove := q.Directory == meta.Root && q.Cell == 0 && selects(lostAndFound)
	if r.lostDirectories == nil || !isAbove && q.Directory != lostAndFoundInode {
		return nil
	}
	records, err := r.lostDirectories()
	if err != nil || len(records) == 0 {
		return err
	}
	if isAbove {
		var latest int64
		for _, t := range records {
			latest = max(latest, t.Time)
		}
		records = []trashed{madeUpDirectory(meta.Place{Directory: meta.Root, Name: lostAndFound}, lostAndFoundInode, latest)}
	}
	for _, t := range records {
		if selects(t.Name) {
			t.in = g
			p := page.of(t.Name)
			p.records = append(p.records, t)
		}
	}
	return nil
}

// madeUpDirectory is open to root alone, since nobody knows whom the real one kept out.
func madeUpDirectory(place meta.Place, inode uint64, time int64) trashed {
	attr := meta.Attr{Inode: inode, Type: meta.TypeDirectory, Mode: 0o700, Atime: time, Mtime: time, Ctime: time}
	return trashed{
		Trashed:  &meta.Trashed{TrashKey: meta.TrashKey{Place: place}, Kind: meta.Destroyed, Time: time, Attr: attr},
		isMadeUp: true,
	}
}

// findLost returns a made-up record for each directory that has records in it, but is neither live nor in the trash.
func (r *pastReader) findLost(ctx context.Context) (lost []trashed, err error) {
	unrecorded, err := r.unrecordedDirectories(ctx)
	if err != nil {
		return nil, err
	}
	gone, err := r.goneAmong(ctx, slices.Collect(maps.Keys(unrecorded)))
	if err != nil || len(gone) == 0 {
		return nil, err
	}
	// One that was removed since the first reading has a record by now.
	unrecorded, err = r.unrecordedDirectories(ctx)
	for _, inode := range gone {
		latest, isLost := unrecorded[inode]
		if isLost {
			place := meta.Place{Directory: lostAndFoundInode, Name: strconv.FormatUint(inode, 10)}
			lost = append(lost, madeUpDirectory(place, inode, latest))
		}
	}
	return lost, err
}

// unrecordedDirectories reads the whole trash for the directories that have records in them and none of their own.
// It gives each the time of its latest.
func (r *pastReader) unrecordedDirectories(ctx context.Context) (map[uint64]int64, error) {
	latest := map[uint64]int64{}
	recorded := map[uint64]bool{0: true, meta.Root: true}
	for _, cell := range r.lostCells {
		err := r.eachIn(ctx, cell, func(t *meta.Trashed) {
			latest[t.Directory] = max(latest[t.Directory], t.Time)
			if t.Attr.Type == meta.TypeDirectory {
				recorded[t.Attr.Inode] = true
			}
		})
		if err != nil {
			return nil, err
		}
	}
	maps.DeleteFunc(latest, func(inode uint64, _ int64) bool { return recorded[inode] })
	return latest, nil
}

func (r *pastReader) goneAmong(ctx context.Context, directories []uint64) (gone []uint64, err error) {
	var mu sync.Mutex
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(lostStatsAtOnce)
	for _, inode := range directories {
		asking.Go(func() error {
			_, err := r.bulk.Do(ctx, &meta.Request{Op: meta.OpStat, At: inode})
			if errors.Is(err, meta.Loop) {
				return nil // it is there, and lies too deep
			}
			if !errors.Is(err, meta.NotFound) {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			gone = append(gone, inode)
			return nil
		})
	}
	err = asking.Wait()
	return gone, err
}
