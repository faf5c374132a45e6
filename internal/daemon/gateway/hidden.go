package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"ledgerline/internal/core/forward"
	"ledgerline/meta"
)

// A recovery may bring back an entry under a name that has since gone to a volume in another cell. No forward can be written then, and either
// may be the one that people want. So the gateways have an alarm for each entry to which its name does not lead, until an administrator decides.

// hiddenAlarms shows the names only to an administrator, since the root may be unreadable.
func (g *gateway) hiddenAlarms(admin bool) []string {
	hidden := g.hiddenTops()
	if len(hidden) == 0 {
		return nil
	}
	var shown string
	if admin {
		for _, t := range hidden[:min(len(hidden), mostUndecidedShown)] {
			shown += fmt.Sprintf(" [%q in %s]", t.name, g.cellName(t.cell))
		}
	}
	return []string{fmt.Sprintf("%d top-level entries%s are hidden, since their names lead elsewhere: "+
		"run `ledgerline volumes adopt` with --cell to give one its name, or `ledgerline volumes drop` to give it another", len(hidden), shown)}
}

func (g *gateway) hiddenTops() []top {
	hidden := g.hidden.Load()
	if hidden == nil {
		return nil
	}
	return *hidden
}

// findHidden reads every root.
func (g *gateway) findHidden(ctx context.Context) error {
	tops, err := g.fetchOtherTops(ctx)
	if err != nil {
		return err
	}
	leadsTo := map[string]int{}
	err = g.listRoot(ctx, func(entries []meta.Entry) {
		for _, entry := range entries {
			if forward.Is(&entry.Attr) {
				leadsTo[entry.Name], _, _ = forward.Parse(entry.Attr.Text)
			} else if g.cellIndex > 0 {
				tops = append(tops, top{cell: g.cellIndex, name: entry.Name})
			}
		}
	})
	if err != nil {
		return err
	}
	// The first cell's forward to an entry's cell is the whole way, which spares most entries a walk.
	tops = slices.DeleteFunc(tops, func(t top) bool { return g.cellIndex == 0 && leadsTo[t.name] == t.cell })
	hidden, err := g.hiddenAmong(ctx, tops)
	if err == nil {
		g.hidden.Store(&hidden)
	}
	return err
}

// hiddenAmong leaves out those whose names are undecided, which have an alarm of their own.
func (g *gateway) hiddenAmong(ctx context.Context, tops []top) (hidden []top, _ error) {
	roots := &otherRoots{gateway: g, byCell: map[int]*otherRoot{}}
	defer roots.close()
	for _, t := range tops {
		here, err := g.ownTop(ctx, t.name)
		if err != nil {
			return nil, err
		}
		home, _, err := roots.follow(ctx, t.name, here)
		if err != nil {
			return nil, err
		}
		if home == t.cell || home == nowhere || roots.mayBeLost {
			continue
		}
		// It is read again, since it may have gone before its name moved.
		var entry *meta.Attr
		if t.cell == g.cellIndex {
			entry, err = g.ownTop(ctx, t.name)
		} else {
			entry, err = roots.look(ctx, t.cell, t.name)
		}
		if err != nil && err != meta.NotFound {
			return nil, err
		}
		if entry != nil && !forward.Is(entry) {
			hidden = append(hidden, t)
		}
	}
	return hidden, nil
}

// hasRevealed reports whether one of the entries that the alarm shows is no longer hidden.
func (g *gateway) hasRevealed(ctx context.Context) bool {
	shown := g.hiddenTops()
	shown = shown[:min(len(shown), mostUndecidedShown)]
	still, err := g.hiddenAmong(ctx, shown)
	return err == nil && len(still) < len(shown)
}

// demandHidden checks a Rename with the flag Hidden, which no lock stops, and binds it to the entry that was judged.
func (w topWrite) demandHidden(ctx context.Context) error {
	source := writtenName{w.At, w.Path}
	if !source.isPlainlyTop() || len(w.who.gateway.cells()) < 2 {
		return errBreaksWay
	}
	entry, err := w.lstat(ctx, w.At, w.Path)
	if entry == nil || forward.Is(entry) {
		return cmp.Or(err, errBreaksWay)
	}
	roots := &otherRoots{gateway: w.who.gateway, byCell: map[int]*otherRoot{}}
	defer roots.close()
	isHidden, err := roots.isStray(ctx, meta.Entry{Name: source.steps()[0], Attr: *entry})
	if !isHidden || cmp.Or(w.IfInode, entry.Inode) != entry.Inode {
		return cmp.Or(err, errBreaksWay)
	}
	w.IfInode = entry.Inode
	return nil
}
