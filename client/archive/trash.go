package archive

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// walkAll goes through every directory that has been at or beneath a path. One that cannot be listed goes to unlisted, and not to each.
func (r *pastReader) walkAll(ctx context.Context, top *walk.Entry, each func(*walk.Entry) error, unlisted func(*walk.Entry, error) error) error {
	r.open(top)
	if !top.IsDir() {
		return each(top)
	}
	w := r.walker(r.openAll)
	w.Visit = func(e *walk.Entry) error {
		if e.IsDir() {
			return nil
		}
		return each(e)
	}
	w.Leave = func(dir *walk.Entry, failure error) error {
		if failure != nil {
			return unlisted(dir, failure)
		}
		return each(dir)
	}
	return w.Walk(ctx, top)
}

// ListTrash visits what can be brought back at or beneath a path, and was removed or overwritten since a time.
// It goes by name, with a directory after its entries, and through one name's records from the oldest.
func ListTrash(ctx context.Context, c *client.Client, path string, since time.Time, o Observer, visit func(*walk.Entry, *meta.Trashed) error) error {
	r := newPastReader(ctx, c.Bulk())
	each := func(e *walk.Entry) error {
		o.Add(0)
		return r.each(ctx, pastOf(e), func(t trashed) error {
			if !t.isSince(since) || t.isMadeUp || t.isBlankScrap() {
				return nil
			}
			return visit(e, t.Trashed)
		})
	}
	top, err := r.top(ctx, path, o)
	if err != nil {
		return err
	}
	return r.walkAll(ctx, top, each, func(dir *walk.Entry, err error) error { return fail(ctx, o, dir, err) })
}

func (t trashed) isSince(since time.Time) bool { return !time.Unix(0, t.Time).Before(since) }

// TrashSum is what one cell's trash holds.
type TrashSum struct {
	Cell    string `json:"cell"`
	Records uint64 `json:"records"`
	Bytes   uint64 `json:"bytes"`
	// Lapsed counts the records that no collection has taken in time, since the cell began.
	Lapsed        uint64 `json:"lapsed"`
	PeriodSeconds uint64 `json:"period_s"`
}

// TrashSumOf takes the sum from a cell's gauges.
func TrashSumOf(cell string, g *meta.Gauges) TrashSum {
	return TrashSum{cell, g.Records, g.Bytes, g.Lapsed, uint64(g.Period() / time.Second)}
}

// SumTrash leaves out the cells that have no trash, or that do not answer before ctx ends.
func SumTrash(ctx context.Context, c *client.Client, status *client.Status) []TrashSum {
	sums := make([]TrashSum, len(status.Cells))
	var asking sync.WaitGroup
	for i, cell := range status.Cells {
		if cell.Voting < 2 || cell.NotAnswering {
			continue
		}
		asking.Go(func() {
			g, err := c.Gauges(ctx, i)
			if err == nil {
				sums[i] = TrashSumOf(cell.Name, g)
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(sums, func(sum TrashSum) bool { return sum.Cell == "" })
}

// AddPeriodAlarms gives an alarm to each cell that keeps its trash for less time than another, as after a change that reached only some.
func AddPeriodAlarms(status *client.Status, sums []TrashSum) {
	for _, sum := range sums {
		longer := slices.IndexFunc(sums, func(other TrashSum) bool { return other.PeriodSeconds > sum.PeriodSeconds })
		own := slices.IndexFunc(status.Cells, func(cell client.CellStatus) bool { return cell.Name == sum.Cell })
		if longer >= 0 && own >= 0 {
			alarm := fmt.Sprintf("this cell keeps its trash for less time than %s; `ledgerline trash period PERIOD` sets it in all", sums[longer].Cell)
			status.Cells[own].Alarms = append(status.Cells[own].Alarms, alarm)
		}
	}
}
