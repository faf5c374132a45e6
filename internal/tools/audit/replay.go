package audit

import (
	"context"
	"errors"

	"ledgerline/internal/tools/audit/page"
	"ledgerline/meta"
)

// ErrNoInventory says that no archiver has finished one since the log last began or went on after a gap.
var ErrNoInventory = errors.New("the audit log has no inventory yet")

// Replay visits the latest inventory, and then each cell's events from before that began until now, with the cluster's
// numbers. Applied in that order they give the tree, if no cell's log is stopped.
func (l *Log) Replay(ctx context.Context, visit func(*page.Event)) error {
	views, err := l.views(ctx, false)
	defer closeViews(views)
	if err != nil {
		return err
	}
	inventory := views[0].end
	for _, v := range views[1:] {
		if !inventory.IsLast || inventory.For[v.name] != v.end.Resumed {
			return ErrNoInventory
		}
	}
	for _, v := range views {
		first, isResumed := v.end.Resumed, v.end.ResumedBy == 0
		if v.name == inventories {
			first = inventory.Began
		}
		for one := range v.each(ctx, numbersThrough(max(first, 1), v.end.Number)) {
			if one.err == nil {
				one.err = one.eachEvent(func(_ page.Page, e *page.Event) {
					globalize(e, v.cell)
					if isResumed {
						visit(e)
					}
					isResumed = isResumed || e.Number == meta.InCell(v.cell, v.end.ResumedBy)
				})
			}
			if one.err != nil {
				return one.err
			}
		}
	}
	return nil
}
