package client

import (
	"context"
	"time"

	"ledgerline/meta"
)

// watchPollEvery is how often a watcher that has caught up asks for changes.
const watchPollEvery = 50 * time.Millisecond

// Watcher reads the changes beneath a directory, in order. It follows the
// directory if that is renamed. One goroutine may use it at a time.
type Watcher struct {
	client *Client
	dir    uint64
	// events come before cursor, and have yet to be returned.
	events []meta.Event
	cursor uint64
	idle   bool
}

// Watch resumes at a cursor. With cursor 0 it starts now, and makes the cell
// record the directory's changes until Unwatch. Only its owner may watch it.
func (c *Client) Watch(ctx context.Context, path string, cursor uint64) (*Watcher, error) {
	request := &meta.Request{Op: meta.OpStat, Path: path, Flags: meta.Follow}
	if cursor == 0 {
		request.Op = meta.OpWatch
	}
	reply, err := c.Do(ctx, request)
	if err != nil {
		return nil, err
	}
	return &Watcher{client: c, dir: reply.Attr.Inode, cursor: max(cursor, reply.Cursor)}, nil
}

// Unwatch stops the recording of a directory's changes.
func (s *Session) Unwatch(ctx context.Context, path string) error {
	return errorOf(s.Do(ctx, &meta.Request{Op: meta.OpUnwatch, Path: path, Flags: meta.Follow}))
}

// Next waits for the next change. After an error it may be called again, and
// loses nothing; meta.CursorExpired says that the watcher fell too far behind.
func (w *Watcher) Next(ctx context.Context) (meta.Event, error) {
	for len(w.events) == 0 {
		if w.idle && !sleep(ctx, watchPollEvery) {
			return meta.Event{}, ctx.Err()
		}
		reply, err := w.client.Do(ctx, &meta.Request{Op: meta.OpChanges, Flags: meta.WithDetails, At: w.dir, Cursor: w.cursor})
		if err != nil {
			return meta.Event{}, err
		}
		w.events, w.cursor, w.idle = reply.Events, reply.Cursor, !reply.More
	}
	event := w.events[0]
	w.events = w.events[1:]
	return event, nil
}

// Cursor resumes after the last change that Next returned.
func (w *Watcher) Cursor() uint64 {
	if len(w.events) > 0 {
		return w.events[0].Sequence
	}
	return w.cursor
}
