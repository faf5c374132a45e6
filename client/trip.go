package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"ledgerline/meta"
)

// errAgain says that a request did not take effect, and that its way is now better known.
var errAgain = errors.New("the request must be routed again")

// errTripOver is why a trip's context ends when its time is up.
var errTripOver = errors.New("the trip's time is up")

// tripGrace is how much longer than the patience a trip may take. A first call
// that runs out of patience then gives its own error, and another cell can still be asked.
const tripGrace = 500 * time.Millisecond

// trip is one request on its way through a tree that spans several cells. It is
// rewritten as its symlinks are followed, and sent again only after an answer
// that says that it took no effect.
type trip struct {
	meta.Request
	client  *Client
	session *Session // or nil
	// sentIn is the cell session of the latest attempt, or nil.
	sentIn *cellSession
	// sentTo is the cell of the latest attempt, or nil.
	sentTo *cell
	// began is when the caller made the request. It is zero in a side trip, whose time is its context's.
	began time.Time
	// guessed is the cell to which the latest attempt went by what the client remembers, or nil.
	guessed *cell
	// wanted is the cell that was named for a new volume, or nil.
	wanted *cell
	// races counts its tries to make a volume.
	races int
	// detours counts down the symlinks and forwards that it may yet follow.
	detours *int
	// foreign says that the latest attempt was not sent, because it holds a number of another cell than it seemed to lead to.
	foreign bool
	// only, unless 0, is the one inode on which the request may take effect (follow.go).
	only uint64
	// hasLooked says that the path has changed after an earlier look.
	hasLooked bool
}

func newTrip(c *Client, s *Session, request *meta.Request) *trip {
	t := &trip{Request: *request, client: c, session: s, began: time.Now()}
	if t.As != nil {
		t.As = &meta.User{UID: t.As.UID, GID: t.As.GID, Groups: slices.Clone(t.As.Groups)}
	}
	return t
}

func (t *trip) run(ctx context.Context) (*meta.Reply, error) { return t.inTime(ctx, t.travel) }

// inTime gives all of a trip's waits one deadline.
func (t *trip) inTime(ctx context.Context, finish func(context.Context) (*meta.Reply, error)) (*meta.Reply, error) {
	limited, cancel := context.WithDeadlineCause(ctx, t.began.Add(t.client.patience+tripGrace), errTripOver)
	defer cancel()
	reply, err := finish(context.WithValue(limited, callersKey{}, ctx))
	if errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, meta.OutcomeUnknown) && context.Cause(limited) == errTripOver {
		err = errSilence // no call was under way
	}
	return reply, err
}

func (t *trip) travel(ctx context.Context) (*meta.Reply, error) {
	checked := t.Request
	if t.session != nil {
		checked.Session, checked.ID, checked.Unanswered = 1, 1, 0
	}
	if err := checked.Check(); err != nil {
		return nil, err
	}
	if t.isNumbered() {
		return t.travelNumbered(ctx)
	}
	return t.findAndSend(ctx)
}

// findAndSend is travel for a request that has been checked.
func (t *trip) findAndSend(ctx context.Context) (*meta.Reply, error) {
	if needsLook(&t.Request) {
		return untilSettled(ctx, t.lookAndSend)
	}
	reply, err := t.pursue(ctx)
	if t.hasMetRoot(reply, err) {
		return t.redirected(meta.Root).pursue(ctx)
	}
	return reply, err
}

// pursue sends the request on from cell to cell, until one answers it.
func (t *trip) pursue(ctx context.Context) (*meta.Reply, error) {
	return untilSettled(ctx, func(ctx context.Context) (*meta.Reply, error) {
		t.foreign = false
		t.guessed = nil
		reply, err := t.attempt(ctx)
		if mayBeAstray(err) || t.foreign && err != errAgain {
			err = t.explain(ctx, err)
		} else if mayBeDown(err) {
			err = t.lookElsewhere(ctx, err)
		}
		if err == errNoEntry {
			return nil, meta.NotFound
		}
		return reply, err
	})
}

// untilSettled repeats a try for as long as it gives errAgain, and the trip has time.
func untilSettled(ctx context.Context, try func(context.Context) (*meta.Reply, error)) (*meta.Reply, error) {
	for {
		reply, err := try(ctx)
		if err != errAgain {
			return reply, err
		}
		if context.Cause(ctx) == errTripOver {
			return nil, fmt.Errorf("%w: the path keeps changing", meta.Overloaded)
		}
	}
}

func (t *trip) attempt(ctx context.Context) (*meta.Reply, error) {
	if cell := t.client.guess(t.session, &t.Request); cell != nil {
		t.guessed = cell
		return t.send(ctx, cell, t.Request)
	}
	places, count := placesOf(&t.Request)
	for _, p := range places[:count] {
		if err := t.climb(ctx, p); err != nil {
			return nil, err
		}
	}
	switch {
	case t.Op == meta.OpLink || t.Op == meta.OpRename:
		return t.connect(ctx)
	case count == 0:
		cell, err := t.client.cell(t.client.cellByNumber(t.session, &t.Request))
		if err != nil {
			return nil, err
		}
		if t.session.closesInTwoCells(&t.Request) {
			return t.closeAndRelease(ctx, cell)
		}
		if mayBeOnRoot(&t.Request) {
			return t.byHandle(ctx, cell)
		}
		return t.send(ctx, cell, t.Request)
	case places[0].topLevel():
		return t.atTop(ctx, places[0])
	}
	cell, err := t.cellOf(ctx, places[0])
	if err != nil {
		return nil, err
	}
	t.guessed = cell
	return t.send(ctx, cell, t.Request)
}

// lookElsewhere is for a request whose cell did not answer. It returns errAgain
// if the request had no effect, and its volume proves to be in another cell.
func (t *trip) lookElsewhere(ctx context.Context, failure error) error {
	places, count := placesOf(&t.Request)
	for _, p := range places[:count] {
		name, _ := p.top()
		if t.guessed == nil || !p.startsAtRoot() || name == "" {
			continue
		}
		select {
		case <-t.client.search(name, t.guessed, t.As):
		case <-ctx.Done():
		}
		if now := t.client.homes.of(name); now >= 0 && now != t.guessed.index && isRefusal(failure) {
			return errAgain
		}
	}
	return failure
}

// cellOf returns the cell in which a place starts, as far as the client knows.
func (t *trip) cellOf(ctx context.Context, p place) (*cell, error) {
	if !p.startsAtRoot() {
		return t.client.cell(meta.CellOf(*p.at))
	}
	name, _ := p.top()
	if index := t.client.homes.of(name); index >= 0 {
		return t.client.cell(index)
	}
	h, err := t.find(ctx, name)
	return h.cell, err
}

// send sends the request, or a form of it, to one cell.
func (t *trip) send(ctx context.Context, to *cell, r meta.Request) (*meta.Reply, error) {
	if err := belongsIn(to.index, t.session, &r); err != nil {
		t.foreign = true
		return nil, err
	}
	if t.only != 0 {
		r.IfInode = t.only
		if meta.CellOf(t.only) != to.index {
			r.IfInode = noInode // this cell is only to show where the path leaves it
		}
	}
	cellSession, err := t.session.enter(ctx, to, &r)
	if err != nil {
		return nil, preliminary(err)
	}
	t.sentIn, t.sentTo = cellSession, to
	reply, err := to.do(ctx, cellSession, &r)
	t.session.noteHandle(&r, cellSession, reply, err)
	if t.isNumbered() && r.ID != 0 && isVerdict(err) {
		return nil, keptRefusal{err}
	}
	return reply, err
}

// lstat reads a place in one cell, for the same user as the request.
func (t *trip) lstat(ctx context.Context, in *cell, at uint64, path string) (*meta.Attr, error) {
	return attrOf(in.do(ctx, nil, &meta.Request{Op: meta.OpStat, At: at, Path: path, As: t.As}))
}

// directory finds the directory that some components lead to, in whichever cell.
func (t *trip) directory(ctx context.Context, at uint64, components []string) (uint64, error) {
	if len(components) == 0 {
		return at, nil
	}
	path := strings.Join(components, "/") + "/."
	side := &trip{Request: meta.Request{Op: meta.OpStat, At: at, Path: path, As: t.As}, client: t.client, detours: t.budget()}
	attr, err := attrOf(side.travel(ctx))
	if err != nil {
		return 0, err
	}
	return attr.Inode, nil
}

func (t *trip) budget() *int {
	if t.detours == nil {
		t.detours = new(meta.MaxSymlinks)
	}
	return t.detours
}

// climb rids a place of its ".." components, since each may lead to another cell.
func (t *trip) climb(ctx context.Context, p place) error {
	for components := p.components(); slices.Contains(components, ".."); {
		i := slices.Index(components, "..")
		at, err := t.directory(ctx, *p.at, components[:i])
		if err == nil && at > meta.Root {
			at, err = t.parentOf(ctx, at)
		}
		if err != nil {
			return err
		}
		if i == 0 && len(components) == 1 && p.startsAtRoot() {
			components = append(components, ".") // no read has shown that the caller may search the root
		}
		components = components[i+1:]
		*p.at, *p.path = at, strings.Join(components, "/")
	}
	return nil
}

func (t *trip) parentOf(ctx context.Context, dir uint64) (uint64, error) {
	cell, err := t.client.cell(meta.CellOf(dir))
	if err != nil {
		return 0, err
	}
	parent, err := t.lstat(ctx, cell, dir, "..")
	if err != nil {
		return 0, err
	}
	return parent.Inode, nil
}

// explain looks for the symlink or forward at which a cell lost the request's
// way, and follows it. It returns errAgain if there was one, and else the error
// for the caller.
func (t *trip) explain(ctx context.Context, failure error) error {
	places, count := placesOf(&t.Request)
	verdict := failure
	if failure == meta.Loop && t.Path == "" && t.ToPath == "" {
		return failure // with no path, it can have met no forward
	}
	if *t.budget() < 0 {
		return meta.Loop
	}
	if failure == meta.Loop && count == 1 && t.isTooDeep(ctx, places[0]) {
		return failure
	}
	if failure == meta.Loop {
		verdict = errAgain // the forward may have gone since
	}
	for _, p := range places[:count] {
		if err := t.mend(ctx, p, failure == meta.Loop); err != nil {
			verdict = err
			break
		}
	}
	if verdict == errAgain {
		if *t.budget()--; *t.detours < 0 {
			return meta.Loop
		}
	}
	return verdict
}

// isTooDeep reports whether a place goes on below a directory that takes all the steps there are. No other try could then do better.
func (t *trip) isTooDeep(ctx context.Context, p place) bool {
	components := p.components()
	if len(components) <= meta.MaxSteps || slices.Contains(components, "..") {
		return false
	}
	cell, err := t.cellOf(ctx, p)
	if err != nil {
		return false
	}
	attr, err := t.lstat(ctx, cell, *p.at, strings.Join(components[:meta.MaxSteps], "/"))
	return err == nil && attr.Type == meta.TypeDirectory
}

// mend finds the longest part of a place that its cell can resolve. If that ends
// in a symlink, or in a directory from which the next step is too far, it rewrites
// the place and returns errAgain. Looped says that the request gave meta.Loop.
func (t *trip) mend(ctx context.Context, p place, looped bool) error {
	components := p.components()
	followed := len(components)
	if !p.follow {
		followed--
	}
	longest := followed
	if looped {
		longest = len(components) // the last step may be the one too many
	}
	if longest <= 0 || slices.Contains(components, "..") {
		return nil // climb itself failed, if there is a ".."
	}
	cell, err := t.cellOf(ctx, p)
	if err != nil {
		return err
	}
	if t.guessed != nil && cell != t.guessed {
		return errAgain // another request has found the volume meanwhile
	}
	// No cell resolves more than MaxSteps components.
	tooFar := looped && longest > meta.MaxSteps
	for n := min(longest, meta.MaxSteps); n > 0; n-- {
		prefix := strings.Join(components[:n], "/")
		attr, err := t.lstat(ctx, cell, *p.at, prefix)
		switch {
		case err == meta.Loop && n == 1:
			return err // one step follows no symlink, so no forward can have caused it
		case err == meta.NotFound && cell.index != 0 && (place{at: p.at, path: &prefix}).topLevel():
			return t.checkHome(ctx, components[n-1], cell)
		case mayBeAstray(err):
			tooFar = err == meta.Loop
			continue
		case err == nil && attr.Type == meta.TypeDirectory && tooFar:
			*p.at, *p.path = attr.Inode, strings.Join(components[n:], "/")
			return errAgain
		case isVoted(err), err == nil && (attr.Type != meta.TypeSymlink || n > followed):
			return nil
		case err != nil:
			return err
		}
		if _, ok := forwardIn(attr); ok {
			return t.obey(ctx, p, cell, components[:n])
		}
		return t.unfold(ctx, p)
	}
	return nil
}

// checkHome returns errAgain if a top-level name that a cell lacks is at home in another.
func (t *trip) checkHome(ctx context.Context, name string, asked *cell) error {
	h, err := t.find(ctx, name)
	if err == nil && h.cell != asked {
		return errAgain
	}
	return err
}

// obey follows the forward at the end of some of a place's components.
func (t *trip) obey(ctx context.Context, p place, from *cell, components []string) error {
	*p.at, *p.path = meta.Root, strings.Join(p.components()[len(components)-1:], "/")
	h, err := t.find(ctx, components[len(components)-1])
	switch {
	case err != nil:
		return err
	case h.entry == nil && h.cell == from:
		return meta.NotFound // the forward is obsolete, but still in the way
	}
	return errAgain
}

// isVoted reports whether err is the executors' answer.
func isVoted(err error) bool {
	code, ok := err.(meta.Code)
	return ok && code < meta.SessionEnded
}

// connect routes a Link or a Rename, whose two ends must be in one cell.
func (t *trip) connect(ctx context.Context) (*meta.Reply, error) {
	places, count := placesOf(&t.Request)
	for _, p := range places[:count] {
		if p.topLevel() {
			continue
		}
		_, err := t.cellOf(ctx, p) // which the client then remembers
		if err != nil {
			return nil, err
		}
	}
	cell := t.client.guess(t.session, &t.Request)
	if cell != nil {
		t.guessed = cell
		return t.send(ctx, cell, t.Request)
	}
	r := t.Request
	from, err := t.source(ctx, &r)
	if err != nil {
		return nil, err
	}
	to := place{at: &r.ToAt, path: &r.ToPath}
	directory, err := t.straighten(ctx, to)
	if err != nil {
		return nil, err
	}
	if directory <= meta.Root {
		return t.connectAtTop(ctx, from, r)
	}
	if meta.CellOf(directory) != from.index {
		return nil, meta.CrossVolume
	}
	return t.sendGuarded(ctx, from, r)
}

// source returns the cell of a Link's or Rename's subject, and makes r exact about it.
func (t *trip) source(ctx context.Context, r *meta.Request) (*cell, error) {
	if usesHandle(r) {
		return t.client.cell(t.client.cellByNumber(t.session, r))
	}
	places, _ := placesOf(r)
	p := places[0]
	inode, err := t.straighten(ctx, p)
	if err != nil {
		return nil, err
	}
	if name, _ := p.top(); !p.follow && p.topLevel() && name != "" {
		return t.aim(ctx, r, name)
	}
	return t.client.cell(meta.CellOf(inode))
}

// straighten reads the directory of a place's last name, or what that leads to if it is followed, and returns its number.
// It rewrites only as much of the place as no one cell can resolve, so that the rest is still resolved in one step with the request.
func (t *trip) straighten(ctx context.Context, p place) (uint64, error) {
	components := p.components()
	if len(components) == 0 || len(components) == 1 && !p.follow {
		return *p.at, nil
	}
	last := components[len(components)-1]
	if !p.follow {
		components[len(components)-1] = "."
	}
	path := strings.Join(components, "/")
	side := &trip{Request: meta.Request{Op: meta.OpStat, At: *p.at, Path: path, Flags: meta.Follow, As: t.As}, client: t.client}
	attr, err := attrOf(side.pursue(ctx))
	switch {
	case p.follow:
		*p.at, *p.path = side.At, side.Path
	case err == nil && attr.Inode == meta.Root:
		*p.at, *p.path = meta.Root, last
	default:
		*p.at, *p.path = side.At, strings.TrimSuffix(side.Path, ".")+last
	}
	if err != nil {
		return 0, err
	}
	return attr.Inode, nil
}
