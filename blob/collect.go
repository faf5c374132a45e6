package blob

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"ledgerline/client"
	"ledgerline/meta"
)

const (
	// maxCondemned bounds the locators held in memory, and so one run's work.
	maxCondemned = 4_000_000
	// collectWidth is how many blobs are examined or removed at a time.
	collectWidth = 64
)

// Collection is the outcome of Collect.
type Collection struct {
	Examined int `json:"examined"`
	// Unreferenced blobs were removed, except in a dry run.
	Unreferenced int `json:"unreferenced"`
	// More says that the run stopped at its bound, and another will find more.
	More bool `json:"more,omitempty"`
}

// Collect removes the blobs that no file points at or ever can. It is safe
// beside any other use of the store, depends on no clock, and needs an administrator's
// client. It removes nothing unless every cell with blobs is the very one that made them.
func (s *Store) Collect(ctx context.Context, c *client.Client, dryRun bool) (Collection, error) {
	condemned, result, err := s.condemn(ctx, c)
	if errors.Is(err, ErrOtherLife) {
		// The other cells may be behind too, and must note that before they catch up.
		cells, _ := surveyCells(ctx, c)
		_ = s.checkNumbers(ctx, c, cells) // there is a refusal already
	}
	if err == nil && len(condemned) > 0 {
		err = reprieve(ctx, c, condemned)
	}
	result.Unreferenced = len(condemned)
	if err != nil || dryRun {
		return result, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(collectWidth)
	for locator := range condemned {
		group.Go(func() error { return s.remove(ctx, locator) })
	}
	return result, group.Wait()
}

// condemn finds the dead blobs. It passes over files that are not blobs, and the
// blobs of a cell that the client has not heard of, whose inodes would all seem gone.
func (s *Store) condemn(ctx context.Context, c *client.Client) (condemned map[string]bool, result Collection, err error) {
	status, err := adminStatus(ctx, c)
	if err != nil {
		return nil, result, err
	}
	condemned = map[string]bool{}
	cells := make([]*cell, len(status.Cells))
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(collectWidth)
	for locator, err := range s.list(ctx, s.cluster) {
		mu.Lock()
		result.More = len(condemned) >= maxCondemned
		mu.Unlock()
		if err == nil {
			err = ctx.Err()
		}
		o, ours := parseLocator(locator)
		ours = ours && meta.CellOf(o.inode) < len(cells)
		if err == nil && ours {
			err = s.checkOrigin(ctx, c, status, cells, locator, o)
		}
		if err != nil || result.More {
			group.Go(func() error { return err })
			break
		}
		if ours && !mayBeOfLostWrite(status, o) && !cells[meta.CellOf(o.inode)].spares(o) {
			result.Examined++
			group.Go(func() error {
				dead, err := isDead(ctx, c, locator, o)
				if dead {
					mu.Lock()
					defer mu.Unlock()
					condemned[locator] = true
				}
				return err
			})
		}
	}
	return condemned, result, group.Wait()
}

// checkOrigin refuses a blob that its cell may not have made. It surveys a cell at its first blob.
func (s *Store) checkOrigin(ctx context.Context, c *client.Client, status *client.Status, cells []*cell, locator string, o origin) (err error) {
	index := meta.CellOf(o.inode)
	if cells[index] == nil {
		cells[index], err = surveyCell(ctx, c, status, index)
		if err == nil {
			err = s.checkCollectable(ctx, cells[index])
		}
		if err != nil {
			return err
		}
	}
	return s.checkDrawn(ctx, c, cells[index], locator, o)
}

// isDead asks about the blob's inode by number, which finds it whatever its
// names are, and also while it is open with none. A blob that is dead stays so:
// inode numbers are never used again, and versions only rise.
//
// Only NotFound says that an inode is gone. Loop says that it exists, too deep to
// be seen. Any user can move a file there, so that must not stop a collection.
func isDead(ctx context.Context, c *client.Client, locator string, o origin) (bool, error) {
	reply, err := c.Do(ctx, &meta.Request{Op: meta.OpStat, At: o.inode})
	if errors.Is(err, meta.NotFound) {
		return true, nil
	}
	if errors.Is(err, meta.Loop) {
		return false, nil
	}
	return err == nil && reply.Attr.Locator != locator && reply.Attr.Version > o.version, err
}

// reprieve spares every blob that a file in the tree points at. It finds none
// unless locators were moved between inodes, as by a restore under the same
// authority; but then it stands between a mistake and the loss of the archive.
func reprieve(ctx context.Context, c *client.Client, condemned map[string]bool) error {
	return walk(ctx, c, func(_ string, attr *meta.Attr) error {
		delete(condemned, attr.Locator)
		return nil
	})
}

// walk visits every entry in the tree that is not too deep to be listed, until a visit fails.
func walk(ctx context.Context, c *client.Client, visit func(name string, attr *meta.Attr) error) error {
	for lists := []meta.Request{{Op: meta.OpList, At: meta.Root}}; len(lists) > 0; {
		list := lists[len(lists)-1]
		lists = lists[:len(lists)-1]
		reply, err := c.Do(ctx, &list)
		if errors.Is(err, meta.NotFound) || errors.Is(err, meta.Loop) {
			continue
		}
		if err != nil {
			return err
		}
		list.Name = reply.Page.Last
		if reply.More {
			lists = append(lists, list)
		}
		for name, attr := range reply.Page.All() {
			err = visit(name, attr)
			if err != nil {
				return err
			}
			if attr.Type == meta.TypeDirectory {
				lists = append(lists, meta.Request{Op: meta.OpList, At: attr.Inode})
			}
		}
	}
	return nil
}
