package blob

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"ledgerline/client"
	"ledgerline/meta"
)

// blobOf returns the blob that an inode points at, if that was made for it.
func blobOf(file *meta.Attr) (origin, bool) {
	o, isBlob := parseLocator(file.Locator)
	return o, isBlob && o.inode == file.Inode
}

// trashGauges returns those of each cell.
func trashGauges(ctx context.Context, c *client.Client) ([]*meta.Gauges, error) {
	all := make([]*meta.Gauges, len(c.Cells()))
	for cell := range all {
		var err error
		all[cell], err = c.Gauges(ctx, cell)
		if err != nil {
			return nil, err
		}
	}
	return all, nil
}

// eachTrashed visits a cell's trash records whose deadlines are after a lease time.
func eachTrashed(ctx context.Context, c *client.Client, cell int, after uint64, visit func(*meta.Trashed)) error {
	for t, err := range c.Bulk().Trash(ctx, client.TrashQuery{Cell: cell}, after+1) {
		if err != nil {
			return err
		}
		visit(t)
	}
	return nil
}

// checkTrash reads the blobs that can still be brought back.
func (in *inspection) checkTrash(ctx context.Context) error {
	gauges, err := trashGauges(ctx, in.client)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(inspectWidth)
	demand := func(t *meta.Trashed) {
		o, _ := blobOf(&t.Attr)
		group.Go(func() error {
			if in.verified.has(o.name) {
				return nil
			}
			whose := fmt.Sprintf("%q in the trash, inode %d, points at", t.Name, t.Attr.Inode)
			return unlessLetGo(in.verifyUnlessLost(ctx, o, &t.Attr, whose), func() (bool, error) { return hasLeftTrash(ctx, in.client, t) })
		})
	}
	for cell := 0; err == nil && cell < len(gauges); cell++ {
		var ends []*meta.Trashed
		hasLastName := map[uint64]bool{}
		err = eachTrashed(ctx, in.client, cell, 0, func(t *meta.Trashed) {
			if makesOrphan(t) {
				hasLastName[t.Attr.Inode] = true
			}
			_, isBlob := blobOf(&t.Attr)
			switch {
			case !isBlob || t.Deadline <= gauges[cell].LeaseTime:
			case endsOrphan(t):
				ends = append(ends, t)
			default:
				demand(t)
			}
		})
		for _, t := range ends {
			// An orphan's blob may have been collected if an operator dropped the record of its last name.
			if hasLastName[t.Attr.Inode] || in.former != nil {
				demand(t)
			}
		}
	}
	return cmp.Or(group.Wait(), err)
}

// hasLeftTrash reports whether a record has expired or been dropped.
func hasLeftTrash(ctx context.Context, c *client.Client, t *meta.Trashed) (bool, error) {
	cell := meta.CellOf(t.Attr.Inode)
	gauges, err := c.Gauges(ctx, cell)
	if err != nil || t.Deadline <= gauges.LeaseTime {
		return true, err
	}
	records, _, err := c.Bulk().TrashPage(ctx, client.TrashQuery{Cell: cell}, t.TrashKey)
	return len(records) == 0 || records[0].TrashKey != t.TrashKey, err
}

// spareTrashed takes from the garbage what can still be brought back. The write that
// killed a blob put its record too, so a reading that begins after it was found dead meets that.
// Only an orphan's comes later. If more blobs will be examined, it remembers all that it could spare.
func (k *collector) spareTrashed(ctx context.Context, remembers bool) error {
	var mu sync.Mutex // the caller may hold k.mu
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(collectWidth)
	for cell := range k.lineages {
		group.Go(func() error {
			return eachTrashed(reading, k.admin, cell, 0, func(t *meta.Trashed) {
				k.Progress()
				o, isBlob := blobOf(&t.Attr)
				isNeeded := isBlob && t.Deadline > k.gauges[cell].LeaseTime
				if isNeeded && remembers {
					k.trashed.add(o.name)
				}
				mu.Lock()
				defer mu.Unlock()
				k.learnEnding(t)
				if isNeeded && k.garbage[o.name] {
					delete(k.garbage, o.name)
					k.result.Trashed++
				}
			})
		})
	}
	err := group.Wait()
	if err != nil {
		return err
	}
	return k.spareUnrecorded(ctx)
}

// eachExpired visits the records that had expired when the run began, until a visit returns false. No write adds to those.
func (k *collector) eachExpired(ctx context.Context, visit func(cell int, t *meta.Trashed) bool) error {
	for cell, g := range k.gauges {
		for t, err := range k.bulk.Trash(ctx, client.TrashQuery{Cell: cell}, 0) {
			if err != nil {
				return err
			}
			k.Progress()
			if t.Deadline > g.LeaseTime || !visit(cell, t) {
				break
			}
		}
	}
	return nil
}

// dropExpired comes last, so that the next run repeats whatever this one has not finished.
func (k *collector) dropExpired(ctx context.Context) error {
	return k.bulk.DropTrash(ctx, func(drop func(*meta.Trashed) error) error {
		names := lastNames{ended: map[uint64]bool{}}
		err := k.eachExpired(ctx, func(cell int, t *meta.Trashed) bool {
			unread, hasStopped := k.unread[cell]
			if hasStopped && t.Compare(unread) >= 0 {
				return false
			}
			return names.holdBack(t) || drop(t) == nil
		})
		if err != nil {
			return err
		}
		return names.dropEnded(drop)
	}, nil)
}
