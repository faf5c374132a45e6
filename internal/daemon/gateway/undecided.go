package gateway

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/core/forward"
	"ledgerline/internal/core/revocation"
	"ledgerline/meta"
)

// A mending keeps a name by an undecided forward if another cell has an entry under it that nothing vouches for.
// The gateways have an alarm for as long as one is there. An administrator removes it, or has it replaced by one that leads to the entry.
const (
	// undecidedEvery is how often a gateway looks whether its alarm is still right.
	undecidedEvery = 500 * time.Millisecond
	// mostUndecidedShown bounds the names in the alarm.
	mostUndecidedShown = 8
)

// undecidedAlarms shows the names only to an administrator, since the root may be unreadable.
func (g *gateway) undecidedAlarms(admin bool) []string {
	names := g.undecidedNames()
	if len(names) == 0 {
		return nil
	}
	var shown string
	if admin {
		shown = fmt.Sprintf(" %q", names[:min(len(names), mostUndecidedShown)])
	}
	return []string{fmt.Sprintf("%d top-level names%s are undecided, and refused: another cell has an entry under each, which may be a volume or a stray; "+
		"run `ledgerline volumes adopt` or `ledgerline volumes drop`", len(names), shown)}
}

func (g *gateway) undecidedNames() []string {
	names := g.undecided.Load()
	if names == nil {
		return nil
	}
	return *names
}

// findUndecided reads the whole root.
func (g *gateway) findUndecided(ctx context.Context) error {
	var names []string
	err := g.listRoot(ctx, func(entries []meta.Entry) {
		for _, entry := range entries {
			if forward.IsUndecided(&entry.Attr) {
				names = append(names, entry.Name)
			}
		}
	})
	if err == nil {
		g.undecided.Store(&names)
	}
	return err
}

// keepCurrent returns when ctx ends. It finds what an alarm is about only after a mending, whichever gateway made it, or after a decision.
func (g *gateway) keepCurrent(ctx context.Context, cell string, hasDecided func(context.Context) bool, find func(context.Context) error) {
	var seen string
	for pause(ctx, undecidedEvery) == nil {
		latest := revocation.LastMending(g.openConns.revocations(), cell)
		isOutdated := len(g.cells()) > 1 && latest != seen || hasDecided(ctx)
		if isOutdated && find(ctx) == nil {
			seen = latest
		}
	}
}

// hasDecided reports whether one of the names that the alarm shows is no longer undecided.
func (g *gateway) hasDecided(ctx context.Context) bool {
	names := g.undecidedNames()
	return slices.ContainsFunc(names[:min(len(names), mostUndecidedShown)], func(name string) bool {
		reply, err := g.doOwn(ctx, meta.Request{Op: meta.OpStat, Path: name})
		return err == meta.NotFound || err == nil && !forward.IsUndecided(&reply.Attr)
	})
}

// isAdoption reports whether an administrator's request has the form in which a client asks for an undecided forward to be replaced.
func isAdoption(r *meta.Request) bool {
	return r.Op == meta.OpSymlink && r.IfTarget != 0 && r.Session == 0 && r.As == nil && meta.IsForwardTarget(r.Value) && writtenName{r.At, r.Path}.isPlainlyTop()
}

// adopt replaces the forward in one step, so that the name is never free. No client can, since none may move a forward.
func (w topWrite) adopt(ctx context.Context) error {
	g := w.who.gateway
	entry, err := w.lstat(ctx, w.At, w.Path)
	if entry == nil || entry.Inode != w.IfTarget || !forward.IsUndecided(entry) {
		return err // the write itself then tells
	}
	draft := ".adopting-" + strings.ToLower(rand.Text())
	_, err = g.doOwn(ctx, meta.Request{Op: meta.OpSymlink, Path: draft, Value: w.Value})
	if err == nil {
		_, err = g.doOwn(ctx, meta.Request{Op: meta.OpRename, Path: draft, ToPath: w.Path, IfTarget: entry.Inode})
	}
	if err == nil {
		return errCleared
	}
	_, _ = g.doOwn(ctx, meta.Request{Op: meta.OpUnlink, Path: draft}) // if it stays, it is the forward of a free name
	if isVoted(err) {
		return nil
	}
	return err
}
