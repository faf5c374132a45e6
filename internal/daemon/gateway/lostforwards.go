package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"ledgerline/internal/core/forward"
	"ledgerline/internal/core/revocation"
	"ledgerline/internal/core/voter"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// A recovery or an admission may lose a forward, while the volume that it led to lives on in another cell. So after
// each, the cell's gateways read the other roots and write the forwards that are missing, and then note that in
// the log. Until then they answer for no top-level name that their root lacks, and let nobody take one.
//
// Only a voucher tells a volume from a stray, so a name that is borne without one is left to an administrator (undecided.go).

// doubtEvery is how often a gateway looks whether there is anything to mend.
const doubtEvery = 50 * time.Millisecond

func (g *gateway) lostForwardsAlarm() string {
	task := "compare its root with those of the others, whose gateways it must reach"
	if g.lacksRoomForForward.Load() {
		task = "write a forward, and gets NO_SPACE (raise the limit of files with `ledgerline quota set /`)"
	}
	return "since its recovery or admission, this cell has yet to " + task + ": until then it refuses the top-level names that it lacks"
}

// noteLeap follows a view. It is for the actor.
func (g *gateway) noteLeap(view *wire.View) {
	g.losslessLeap.Store(view.LosslessLeap)
	if g.unmendedLeap.Swap(view.UnmendedLeap) != view.UnmendedLeap {
		g.ownNames = nil
	}
}

// mayLackForwards is false for a cell that is alone. That makes its note all the same, for when it gets a second.
func (g *gateway) mayLackForwards() bool { return g.unmendedLeap.Load() != 0 && len(g.cells()) > 1 }

// mayMeetLostForward reports whether a request must wait for the mending. It is for the actor.
func (g *gateway) mayMeetLostForward(who *identity, r voter.Request) bool {
	return g.mayLackForwards() && !keepsTo(g.ownNames, who.conn.RequestIn(r))
}

// keepsTo reports whether a request can neither ask for a top-level name other than these, nor make one.
func keepsTo(names map[string]bool, r *meta.Request) bool {
	makesName := slices.Contains([]meta.Op{meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink, meta.OpLink, meta.OpRename}, r.Op)
	keeps := func(at uint64, path string) bool {
		steps := writtenName{at, path}.steps()
		mayReturn := slices.Contains(steps, "..") || makesName && len(steps) > 1 && r.Flags&meta.Direct == 0
		return !mayReturn && (at > meta.Root || len(steps) == 0 || names[steps[0]])
	}
	return keeps(r.At, r.Path) && keeps(r.ToAt, r.ToPath)
}

// keepMending returns when ctx ends.
func (g *gateway) keepMending(ctx context.Context, cell string) {
	var reported string
	for rest := doubtEvery; pause(ctx, rest) == nil; {
		leaptAt := g.unmendedLeap.Load()
		if leaptAt == 0 || leaptAt == wire.LeapIsOwed {
			rest = doubtEvery
			continue
		}
		err := g.mendAfter(ctx, cell, leaptAt)
		g.lacksRoomForForward.Store(errors.Is(err, meta.NoSpace))
		if err != nil && err.Error() != reported {
			reported = err.Error()
			slog.Warn("the root has yet to be compared with the other cells'", "error", err)
		}
		rest = min(2*rest, listEvery)
	}
}

func (g *gateway) mendAfter(ctx context.Context, cell string, leaptAt int64) error {
	note := revocation.ForwardsMended(cell, leaptAt)
	if len(g.cells()) < 2 {
		return g.commit(ctx, note)
	}
	own := map[string]bool{}
	err := g.listRoot(ctx, func(entries []meta.Entry) {
		for _, entry := range entries {
			own[entry.Name] = true
		}
	})
	if err != nil {
		return err
	}
	g.post(func() {
		if g.unmendedLeap.Load() == leaptAt {
			g.ownNames = own
		}
	})
	err = g.mendForwards(ctx, g.losslessLeap.Load() == leaptAt)
	if err == nil {
		err = errors.Join(g.findUndecided(ctx), g.findHidden(ctx)) // so that these alarms have begun when the other ends
	}
	if err != nil {
		return err
	}
	return g.commit(ctx, note)
}

// mendForwards gives a name that several cells have to the entry with a voucher. If nothing was lost, an entry with
// neither a voucher nor a forward is a stray. A voucher counts even then, since old copies can deceive a recovery.
func (g *gateway) mendForwards(ctx context.Context, lossless bool) error {
	tops, err := g.fetchOtherTops(ctx)
	if err != nil {
		return err
	}
	var vouched, others []top
	for _, t := range tops {
		if t.vouched {
			vouched = append(vouched, t)
		} else if !lossless {
			others = append(others, t)
		}
	}
	roots := &otherRoots{gateway: g, byCell: map[int]*otherRoot{}}
	defer roots.close()
	for _, t := range slices.Concat(vouched, others) {
		err := g.leadTo(ctx, roots, t)
		if err != nil {
			return fmt.Errorf("leading /%s to its cell: %w", t.name, err)
		}
	}
	return nil
}

// ownTop returns the entry of this root under a name, or nil.
func (g *gateway) ownTop(ctx context.Context, name string) (*meta.Attr, error) {
	reply, err := g.doOwn(ctx, meta.Request{Op: meta.OpStat, Path: name})
	switch err {
	case nil:
		return &reply.Attr, nil
	case meta.NotFound:
		return nil, nil
	}
	return nil, err
}

// leadTo writes a forward to another cell's entry, or an undecided one, if the way of its name ends here, where it is free.
func (g *gateway) leadTo(ctx context.Context, roots *otherRoots, t top) error {
	here, err := g.ownTop(ctx, t.name)
	if err != nil {
		return err
	}
	home, _, err := roots.follow(ctx, t.name, here)
	switch {
	case err != nil || home != g.cellIndex:
		return err
	case here != nil && !forward.Is(here):
		return nil // it is left to an administrator (hidden.go)
	case here != nil:
		_, err = g.doOwn(ctx, meta.Request{Op: meta.OpUnlink, Path: t.name, IfInode: here.Inode})
		if err == meta.Retained {
			return nil // no client makes a locked forward obsolete, so this way is forged too
		}
		if err != nil {
			return err
		}
	}
	target := forward.Target(t.name, t.cell, 0)
	if !t.vouched {
		target = forward.Undecided(t.name, g.cellIndex)
	}
	slog.Warn("writing a forward that may have been lost", "name", t.name, "cell", t.cell, "vouched", t.vouched)
	_, err = g.doOwn(ctx, meta.Request{Op: meta.OpSymlink, Path: t.name, Value: target})
	return err
}
