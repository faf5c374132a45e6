package archive

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// walkTrash goes through every directory that has been at or beneath a path.
func walkTrash(ctx context.Context, bulk *client.Bulk, path string, o Observer, each func(*walk.Entry) error) error {
	r := newPastReader(ctx, bulk)
	top, err := r.top(ctx, path)
	if err != nil {
		return err
	}
	r.open(top, pastOf(top).records...)
	if !top.IsDir() {
		return each(top)
	}
	w := walk.Walker{List: r.list, Prepare: r.openAll}
	w.Visit = func(e *walk.Entry) error {
		if e.IsDir() {
			return nil
		}
		return each(e)
	}
	w.Leave = func(dir *walk.Entry, failure error) error {
		if failure != nil {
			return fail(ctx, o, dir, failure)
		}
		return each(dir)
	}
	return w.Walk(ctx, top)
}

// ListTrash visits what can be brought back at or beneath a path, and was removed or overwritten since a time.
// It goes by name, with a directory after its entries, and through one name's records from the oldest.
func ListTrash(ctx context.Context, c *client.Client, path string, since time.Time, o Observer, visit func(*walk.Entry, *meta.Trashed) error) error {
	return walkTrash(ctx, c.Bulk(), path, o, func(e *walk.Entry) (err error) {
		o.Add(0)
		for _, t := range pastOf(e).records {
			if err == nil && t.isSince(since) && !isPartial(e) {
				err = visit(e, t.Trashed)
			}
		}
		return err
	})
}

func (t trashed) isSince(since time.Time) bool { return !time.Unix(0, t.Time).Before(since) }

// DropTrash drops for good the records at or beneath a path that choose accepts, and tells dropped of each. It is for operators.
// With the root that includes those which no path leads to, such as the last contents of a file that was removed while it was open.
func DropTrash(ctx context.Context, c *client.Client, path string, o Observer, choose func(*meta.Trashed) bool, dropped func(*meta.Trashed)) error {
	if !c.IsOperator() {
		return meta.NotPermitted
	}
	bulk := c.Bulk()
	top, err := c.Lstat(ctx, path)
	return bulk.DropTrash(ctx, func(drop func(*meta.Trashed) error) error {
		offer := func(t *meta.Trashed) error {
			if !choose(t) {
				return nil
			}
			return drop(t)
		}
		if err == nil && top.Inode == meta.Root {
			return bulk.EachTrashed(ctx, offer)
		}
		return walkTrash(ctx, bulk, path, o, func(e *walk.Entry) (err error) {
			for _, t := range pastOf(e).records {
				err = errors.Join(err, offer(t.Trashed))
			}
			return err
		})
	}, func(t *meta.Trashed) {
		o.Add(0)
		dropped(t)
	})
}

// TrashSum is what one cell's trash holds.
type TrashSum struct {
	Cell    string `json:"cell"`
	Records uint64 `json:"records"`
	Bytes   uint64 `json:"bytes"`
	// Lapsed counts the records that no collection has taken in time, since the cell began.
	Lapsed        uint64 `json:"lapsed"`
	PeriodSeconds uint64 `json:"period_s"`
}

// SumTrash leaves out the cells that have no trash, or that do not answer before ctx ends.
func SumTrash(ctx context.Context, c *client.Client, status *client.Status) []TrashSum {
	sums := make([]TrashSum, len(status.Cells))
	var asking sync.WaitGroup
	for i, cell := range status.Cells {
		if cell.Voting < 2 || cell.NotAnswering || cell.Rules < meta.Rules6 {
			continue
		}
		asking.Go(func() {
			g, err := c.Gauges(ctx, i)
			if err == nil {
				sums[i] = TrashSum{cell.Name, g.Records, g.Bytes, g.Lapsed, uint64(g.Period() / time.Second)}
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(sums, func(sum TrashSum) bool { return sum.Cell == "" })
}
