package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"ledgerline/meta"
)

// maxTrips bounds the goroutines that Go starts for requests whose way is not known.
const maxTrips = 1 << 16

// place is where a request points, in the request itself.
type place struct {
	at   *uint64
	path *string
	// follow says that a symlink in the last component is followed.
	follow bool
}

// placesOf returns the first count places as those that r has.
func placesOf(r *meta.Request) (places [2]place, count int) {
	if hasPlace(r.Op) && !usesHandle(r) {
		places[0], count = place{&r.At, &r.Path, r.Flags&meta.Follow != 0 && !locates(r.Op)}, 1
	}
	if r.Op == meta.OpLink || r.Op == meta.OpRename {
		places[count], count = place{&r.ToAt, &r.ToPath, false}, count+1
	}
	return places, count
}

func hasPlace(op meta.Op) bool {
	switch op {
	case meta.OpOpen, meta.OpAcquire, meta.OpUsage, meta.OpPlaces, meta.OpMakeVault, meta.OpSetQuota, meta.OpSetUsage, meta.OpPin, meta.OpCache:
		return true
	}
	return op < meta.OpOpenSession && op != meta.OpGetLease
}

func creates(op meta.Op) bool { return op >= meta.OpCreate && op <= meta.OpSymlink }

// locates reports whether op is about a name, and not the inode that it leads to.
func locates(op meta.Op) bool {
	return creates(op) || op == meta.OpUnlink || op == meta.OpRmdir || op == meta.OpRename
}

func usesHandle(r *meta.Request) bool { return r.Handle != 0 && !locates(r.Op) }

// mayBeOnRoot reports whether a request names its subject by a handle, and would concern every cell if that were the root.
func mayBeOnRoot(r *meta.Request) bool {
	return usesHandle(r) && (concernsEveryRoot(r) || r.Op == meta.OpList || r.Op == meta.OpWatch || r.Op == meta.OpChanges)
}

// climbs reports whether a component of the path is "..".
func (p place) climbs() bool {
	return strings.Contains(*p.path, "..") && slices.Contains(p.components(), "..")
}

func (p place) startsAtRoot() bool { return *p.at <= meta.Root }

// top splits the path into its first name and the rest.
func (p place) top() (name, rest string) {
	for rest = strings.TrimLeft(*p.path, "/"); ; {
		name, rest, _ = strings.Cut(rest, "/")
		if rest = strings.TrimLeft(rest, "/"); name != "." {
			return name, rest
		}
	}
}

// topLevel reports whether the place is the root or one of its entries.
func (p place) topLevel() bool {
	_, rest := p.top()
	return p.startsAtRoot() && rest == ""
}

func (p place) components() []string {
	return strings.FieldsFunc(*p.path, func(r rune) bool { return r == '/' })
}

// cellByNumber returns the cell of a request that has no place, or of its subject's handle.
func (c *Client) cellByNumber(s *Session, r *meta.Request) int {
	switch {
	case r.Op >= meta.OpMoves && r.Op <= meta.OpSetGauge, r.Op.IsCaching(), r.Op >= meta.OpAudit:
		return meta.CellOf(r.At)
	case s != nil && usesHandle(r):
		return s.cellOfHandle(r.Handle)
	case r.Lease != 0:
		return meta.CellOf(r.Lease)
	case s != nil:
		return meta.CellOf(s.ID())
	}
	return meta.CellOf(r.Session)
}

// guess returns the cell of a request whose way seems plain, or else nil. A
// wrong guess is harmless: it meets a forward.
func (c *Client) guess(s *Session, r *meta.Request) *cell {
	if mayBeOnRoot(r) && !s.isBelowRoot(r.Handle) || s.closesInTwoCells(r) {
		return nil
	}
	places, count := placesOf(r)
	index := -1
	if count == 0 || usesHandle(r) {
		index = c.cellByNumber(s, r)
	}
	for _, p := range places[:count] {
		here := meta.CellOf(*p.at)
		if p.startsAtRoot() {
			name, rest := p.top()
			if here = c.homes.of(name); here < 0 || rest == "" {
				return nil
			}
		}
		if index >= 0 && here != index || p.climbs() {
			return nil
		}
		index = here
	}
	if cells := c.cells(); index < len(cells) && belongsIn(index, s, r) == nil {
		return cells[index]
	}
	return nil
}

// belongsIn refuses a request that holds a number of another cell than its own.
func belongsIn(index int, s *Session, r *meta.Request) error {
	switch {
	case r.Lease != 0 && meta.CellOf(r.Lease) != index && !isPlainClose(r):
		return fmt.Errorf("%w: a lease fences only writes to its own cell", meta.CrossVolume)
	case r.Lease != 0 && meta.CellOf(r.Lease) != index:
		r.Lease = 0 // the number may be another lease's there
	case s == nil && r.Session != 0 && meta.CellOf(r.Session) != index:
		return fmt.Errorf("%w: the session is another cell's", meta.CrossVolume)
	}
	if r.Op.IsRead() || r.Op == meta.OpWatch || r.Op == meta.OpUnwatch {
		return nil // these heed no guard
	}
	if meta.CellOf(r.Cached) != index {
		r.Cached = 0 // the number may be another lease's there
	}
	for _, guard := range [...]uint64{r.IfInode, r.IfVersion, r.IfTarget, r.IfTargetVersion} {
		if guard > meta.Root && meta.CellOf(guard) != index {
			return meta.VersionMismatch
		}
	}
	return nil
}

// route is Go for a client of several cells.
func (c *Client) route(s *Session, request *meta.Request, done func(*meta.Reply, error)) {
	t := newTrip(c, s, request)
	cell := c.guess(s, &t.Request)
	cellSession := s.sessionFor(cell, &t.Request)
	if cell == nil || s != nil && cellSession == nil || needsLook(request) || t.isNumbered() && t.Path+t.ToPath != "" {
		t.detach(done, nil, t.travel)
		return
	}
	cell.start(cellSession, &t.Request, func(reply *meta.Reply, err error) {
		if t.hasMetRoot(reply, err) {
			t.detach(done, nil, t.redirected(meta.Root).pursue)
			return
		}
		if s.noteHandle(&t.Request, cellSession, reply, err); !mayBeAstray(err) && !mayBeDown(err) {
			done(reply, err)
			return
		}
		t.guessed = cell
		examine := t.explain
		if mayBeDown(err) {
			examine = t.lookElsewhere
		}
		t.detach(done, err, func(ctx context.Context) (*meta.Reply, error) {
			if err := examine(ctx, err); err != errAgain {
				return nil, err
			}
			return t.travel(ctx)
		})
	})
}

// detach finishes a trip on a goroutine of its own. Failure is that of its first attempt, if it has had one.
func (t *trip) detach(done func(*meta.Reply, error), failure error, finish func(context.Context) (*meta.Reply, error)) {
	c := t.client
	crowded := c.trips.Add(1) > maxTrips && !t.Op.IsUrgent()
	go func() {
		defer c.trips.Add(-1)
		reply, err := (*meta.Reply)(nil), errBacklog
		if !crowded {
			reply, err = t.inTime(context.Background(), finish)
		} else if mayBeDown(failure) {
			err = failure // which may say that it has taken effect
		}
		c.reporting.Lock()
		defer c.reporting.Unlock()
		done(reply, err)
	}()
}

// mayBeAstray reports whether an error may mean that a path leads out of the cell that gave it.
func mayBeAstray(err error) bool { return err == meta.NotFound || err == meta.Loop }

// mayBeDown reports whether an error may mean that the cell which gave it is down.
func mayBeDown(err error) bool {
	return err != nil && (errors.Is(err, meta.NoMajority) || errors.Is(err, meta.OutcomeUnknown))
}

func isRefusal(err error) bool {
	return errors.Is(err, meta.NoMajority) || errors.Is(err, meta.Overloaded)
}

// preliminary is the error of a write that only prepared for the caller's own.
// Whatever became of it, the caller's has not been sent.
func preliminary(err error) error {
	if errors.Is(err, meta.OutcomeUnknown) {
		return errSilence
	}
	return err
}
