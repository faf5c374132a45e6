package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"ledgerline/api"
	"ledgerline/meta"
)

const (
	// A watcher that has caught up asks for changes every watchPollEvery. After watchPolls without any, it has its gateway wake it.
	watchPollEvery = 50 * time.Millisecond
	watchPolls     = 20
	// watchPingEvery is how often it then makes sure that the gateway is there.
	watchPingEvery = time.Second
	// The stream that wakes it has a connection of its own, which may die unnoticed. So it is relied on only
	// if it begins within watchGreeting, and then for watchWait.
	watchGreeting = 2 * time.Second
	watchWait     = 15 * time.Second
)

// ErrMissed says that the feed may lack earlier changes of the file that its next event is about, or repeat one.
// That happens only to a file with hundreds of links, or to a directory that moves while such a file's change is being announced. The watcher can go on.
var ErrMissed = fmt.Errorf("%w: some changes of a file with very many links may be missing", meta.CursorExpired)

// Watcher reads the changes beneath a directory, in order. It follows the
// directory if that is renamed. One goroutine may use it at a time.
type Watcher struct {
	client *Client
	dir    uint64
	// path is where the directory was last seen, and pathChecked says that this was since the events were read.
	path        string
	pathChecked bool
	// events come before cursor, and have yet to be returned.
	events []meta.Event
	cursor uint64
	// These outlast a call of Next, so that calls with short deadlines add up. reading is nil unless a read is under way.
	restUntil  time.Duration
	emptyReads int
	reading    chan answer
	// warned says that ErrMissed has been returned for the first of the events.
	warned bool
	// refusal says that the cursor is not taken with the path that Watch was given.
	refusal error
}

// Watch resumes at a cursor. With cursor 0 it starts now, and makes the cell
// record the directory's changes until Unwatch. Only its owner may watch it.
//
// If another directory has been renamed to the path, Next fails with meta.CursorExpired. Resume follows the old one instead.
// Next also fails so with any cursor from before the cell's switch to rules 6, or that does not tell its cell. Only Resume takes those.
func (c *Client) Watch(ctx context.Context, path string, cursor uint64) (*Watcher, error) {
	request := &meta.Request{Op: meta.OpStat, Path: path, Flags: meta.Follow}
	if cursor == 0 {
		request.Op = meta.OpWatch
	}
	reply, err := c.Do(ctx, request)
	if err != nil {
		return nil, err
	}
	w := &Watcher{client: c, dir: reply.Attr.Inode, path: path, cursor: max(cursor, reply.Cursor)}
	if len(c.cells()) > 1 && meta.MayBeOfAnotherCell(meta.CellOf(w.dir), cursor) {
		w.refusal = fmt.Errorf("%w: cursor %d may be of a directory in another cell; "+
			"if the watched directory is still at this path, resume by its inode, %d", meta.CursorExpired, cursor, w.dir)
		return w, nil
	}
	// Next reads by number, so the gateway would not see that the cursor came with a path.
	byPath := &meta.Request{Op: meta.OpChanges, Path: path, Cursor: cursor}
	if byPath.HasAmbiguousCursor() {
		w.refusal = fmt.Errorf("%w: cursor %d is from before the switch to rules 6 and does not say which directory it is of; "+
			"if the watched directory is still at this path, resume by its inode, %d", meta.CursorExpired, cursor, w.dir)
	}
	return w, nil
}

// Resume goes on from a watcher's Directory and Cursor, wherever that directory is now.
func (c *Client) Resume(directory, cursor uint64) *Watcher {
	return &Watcher{client: c, dir: directory, cursor: cursor}
}

// Directory is the inode whose changes the watcher reads.
func (w *Watcher) Directory() uint64 { return w.dir }

// Path returns a path that has led to the watched directory since Next last read changes from the cell.
// The paths in events lead on from it. It is the one given to Watch for as long as that is right.
func (w *Watcher) Path(ctx context.Context) (string, error) {
	if !w.pathChecked && w.path != "" {
		attr, err := w.client.Stat(ctx, w.path)
		w.pathChecked = err == nil && attr.Inode == w.dir
	}
	if w.pathChecked {
		return w.path, nil
	}
	var err error
	w.path, err = w.client.PathOf(ctx, w.dir)
	w.pathChecked = err == nil
	return w.path, err
}

// Unwatch stops the recording of a directory's changes.
func (s *Session) Unwatch(ctx context.Context, path string) error {
	return errorOf(s.Do(ctx, &meta.Request{Op: meta.OpUnwatch, Path: path, Flags: meta.Follow}))
}

// Next waits for the next change. After an error it may be called again, and
// loses nothing. An error that is meta.CursorExpired says that changes were missed: the watcher
// fell too far behind, or its feed has ended. Unless it is ErrMissed, the caller must watch anew.
func (w *Watcher) Next(ctx context.Context) (meta.Event, error) {
	for len(w.events) == 0 {
		reply, err := w.read(ctx)
		if errors.Is(err, meta.NotFound) || errors.Is(err, meta.Invalid) {
			err = meta.FeedEnded(err, w.cursor)
		}
		// The refusal advises resuming by inode, so it is given only where that would work.
		err = cmp.Or(err, w.refusal)
		if err != nil {
			return meta.Event{}, err
		}
		w.events, w.cursor, w.pathChecked = reply.Events, reply.Cursor, false
		w.emptyReads++
		if len(reply.Events) > 0 {
			w.emptyReads = 0
		}
		if !reply.More || len(reply.Events) == 0 {
			w.restUntil = now() + watchPollEvery
		}
	}
	event := w.events[0]
	if event.Detail.Flags&meta.Missed != 0 && !w.warned {
		w.warned = true
		return meta.Event{}, ErrMissed
	}
	w.warned = false
	w.events = w.events[1:]
	return event, nil
}

// read waits until a read is due, and returns its answer.
func (w *Watcher) read(ctx context.Context) (*meta.Reply, error) {
	if w.reading == nil {
		if w.emptyReads >= watchPolls && !w.awaitChange(ctx) {
			w.emptyReads = 0
		}
		if ctx.Err() != nil || !sleep(ctx, w.restUntil-now()) {
			return nil, ctx.Err()
		}
		request := &meta.Request{Op: meta.OpChanges, Flags: meta.WithDetails, At: w.dir, Cursor: w.cursor}
		reading := make(chan answer, 1)
		w.reading = reading
		go func() {
			reply, err := w.client.Do(context.WithoutCancel(ctx), request) // the client's patience ends it
			reading <- answer{reply: reply, err: err}
		}()
	}
	select {
	case a := <-w.reading:
		w.reading = nil
		return a.reply, a.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// awaitChange returns when the feed may have changed, or anything has gone wrong. It reports whether it has only waited long enough.
// It takes no events from its stream, so that they have only one way to the caller.
func (w *Watcher) awaitChange(ctx context.Context) (isQuiet bool) {
	cell, err := w.client.cell(meta.CellOf(w.dir))
	if err != nil {
		return false
	}
	defer cell.hold()()
	l := cell.presentLink()
	if l == nil {
		return false
	}
	conn := cell.adminConn(l.gateway)
	if conn == nil {
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for sleep(ctx, watchPingEvery) && cell.isInTouch(l) {
		}
	}()
	limit := time.AfterFunc(watchGreeting, cancel)
	hasBegun := false
	local := meta.Request{At: w.dir}
	local.Localize()
	stream, err := api.NewMetadataClient(conn).Watch(ctx, &api.ChangesRequest{At: local.At, Cursor: w.cursor, Limit: 1})
	for cursor := w.cursor; err == nil && cursor == w.cursor; {
		var page *api.ChangesReply
		page, err = stream.Recv()
		cursor = page.GetCursor()
		if err == nil {
			hasBegun = true
			limit.Reset(watchWait)
		}
	}
	return !limit.Stop() && hasBegun
}

// isInTouch reports whether a link is still in use and heard, and pings it for the next time.
func (c *cell) isInTouch(l *link) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	quiet := now() - l.heardAt
	if quiet > watchPingEvery/4 {
		l.wantPing = true
		c.wakeSender(l)
	}
	return l == c.link && !l.cutOff && quiet < watchPingEvery*3/2
}

// Cursor resumes after the last change that Next returned.
func (w *Watcher) Cursor() uint64 {
	if len(w.events) > 0 {
		return w.events[0].Sequence
	}
	return w.cursor
}
