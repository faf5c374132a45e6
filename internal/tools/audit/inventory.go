package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"ledgerline/client/walk"
	"ledgerline/internal/tools/audit/page"
	"ledgerline/meta"
)

// keepInventory lists the tree whenever a cell's log has begun, or gone on after a gap. The listing is no snapshot. But whatever
// changes during it has a later event, so the log from that beginning, replayed over it, gives the tree.
func (a *Archiver) keepInventory(ctx context.Context, log *Log, inventory *chain, grown chan<- struct{}) error {
	for rest := a.Wait / 6; ; {
		last, err := inventory.last(ctx)
		if err != nil {
			return err
		}
		wanted, err := resumptions(ctx, log)
		if err != nil {
			return err
		}
		if len(wanted) > 0 && !(last.IsLast && maps.Equal(last.For, wanted)) {
			err = takeInventory(ctx, log, inventory, last, wanted)
			announce(grown)
		}
		// Every try stays in the vault, so they must become rare.
		if err != nil && ctx.Err() == nil {
			a.Warn(fmt.Errorf("the inventory will be taken again: %w", err))
			rest *= 2
		} else {
			rest = a.Wait / 6
		}
		err = pause(ctx, rest)
		if err != nil {
			return err
		}
	}
}

// resumptions returns the Resumed of each cell's log, or none while a cell that records has yet to archive its start.
func resumptions(ctx context.Context, log *Log) (map[string]uint64, error) {
	all := map[string]uint64{}
	for cell, name := range log.Client.Cells() {
		state, err := log.Client.Audit(ctx, cell)
		if err != nil {
			return nil, err
		}
		last, err := log.chain(log.Client.Bulk(), name).last(ctx)
		if err != nil || last.Mode == meta.AuditOff && state.Mode != meta.AuditOff {
			return nil, err
		}
		if last.Mode != meta.AuditOff {
			all[name] = last.Resumed
		}
	}
	return all, nil
}

func takeInventory(ctx context.Context, log *Log, inventory *chain, last link, wanted map[string]uint64) error {
	top, err := walk.Top(ctx, log.Client, "/")
	if err != nil {
		return err
	}
	began := header{Began: last.Number + 1, For: wanted}
	var (
		listing page.Listing
		s       = &segment{header: began}
		size    int
	)
	list := func(e *walk.Entry) (err error) {
		directory := meta.Root
		if e.Parent != nil {
			directory = e.Parent.Attr.Inode
		}
		listing.Add(time.Now().UnixNano(), directory, strings.TrimPrefix(e.Path(), "/"), &e.Attr)
		if listing.Len() < meta.AuditPageBytes {
			return nil
		}
		size += listing.Len()
		s.pages = append(s.pages, listing.Take())
		if size >= segmentBytes {
			last, err = inventory.append(ctx, last, s)
			s, size = &segment{header: began}, 0
		}
		return err
	}
	w := walk.Whole{Walker: walk.Walker{Bulk: log.Client.Bulk(), Visit: list}, Begin: list}
	w.Changed = func(_ *walk.Entry, failure error) error {
		if errors.Is(failure, walk.ErrMetTwice) || errors.Is(failure, meta.NotFound) {
			return nil
		}
		return failure
	}
	w.Leave = w.Changed
	err = w.Walk(ctx, top)
	if err != nil {
		return err
	}
	if listing.Len() > 0 {
		s.pages = append(s.pages, listing.Take())
	}
	s.IsLast = true
	_, err = inventory.append(ctx, last, s)
	return err
}
