package blob

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"ledgerline/client"
	"ledgerline/meta"
)

const (
	// maxStreams and partsAtOnce bound the memory that a store's streams take.
	maxStreams  = 32
	partsAtOnce = 4
)

var (
	// ErrNoStreams says that the client may give no roots, or that the file's cell has not been given the store.
	ErrNoStreams = errors.New("this client cannot stream contents")
	// ErrTooManyStreams says that a stream can begin only once another has been closed.
	ErrTooManyStreams = errors.New("too many contents are being streamed")
)

// staging is a blob that arrives in parts. Each of its steps can be repeated after a failure.
type staging interface {
	// partBytes is the size of a part that is not the last.
	partBytes() int
	// putPart may run for several parts at once.
	putPart(ctx context.Context, index int, offset int64, data []byte) error
	// publish makes all the parts readable. More may follow only if growsOncePublished.
	publish(ctx context.Context, size int64) error
	growsOncePublished() bool
	// locate says in which object a byte was published, and where. It also says how many bytes that object can have from there on.
	locate(offset int64) (name string, within, room int64)
	// saveAs makes a durable blob of what was published, without reading it. No part may follow.
	saveAs(ctx context.Context, name string, size int64) error
	discard(ctx context.Context) error
}

// Stream takes a file's new contents from start to end, and sends them on to the store, so they need no local
// disk. It keeps each part until the store has taken it, so a call that fails loses nothing. It is for one goroutine at a time.
type Stream struct {
	store   *Store
	ctx     context.Context
	cancel  func()
	origin  origin
	staging staging
	// hasher belongs to the first of the parts that has not yet been hashed, if there is one.
	hasher *hasher
	// size counts all bytes, of which tail has those that are in no part yet.
	size int64
	tail []byte
	// sending has the parts that the store may still lack, in order, and parts counts all.
	sending []*part
	parts   int
	// reader is there while all bytes are published.
	reader *pieceReader
	isFull bool
}

// part has err set once sent is closed.
type part struct {
	index        int
	offset       int64
	data         []byte
	hashed, sent chan struct{}
	err          error
}

// Stream begins new contents for a file, and works until ctx ends. The caller must close it.
// It is only for those who may give a root, since nobody else could read the contents back without a disk for them.
func (s *Store) Stream(ctx context.Context, file *meta.Attr) (_ *Stream, err error) {
	defer func() {
		if err != nil {
			s.streams.Add(-1)
		}
	}()
	if s.streams.Add(1) > maxStreams {
		return nil, ErrTooManyStreams
	}
	takesRoots, err := s.takesRoots(ctx, file.Inode)
	if err != nil {
		return nil, err
	}
	if !takesRoots {
		return nil, ErrNoStreams
	}
	// Unlike Client.Gauges, this outlasts an overload.
	usage, err := s.client.Bulk().Do(ctx, &meta.Request{Op: meta.OpUsage, At: rootOf(meta.CellOf(file.Inode)), Flags: meta.WithDetails})
	if err != nil {
		return nil, fmt.Errorf("asking the cell for its lease time: %v", err) // the code must not pass for an answer about the file
	}
	o, err := s.newOrigin(ctx, file, false, nil)
	if err != nil {
		return nil, err
	}
	o.name = stagedName(o.name, usage.Gauges.LeaseTime)
	staging, err := s.stage(ctx, o.name)
	if err != nil {
		return nil, fmt.Errorf("storing %s: %w", o.name, err)
	}
	ctx, cancel := context.WithCancel(ctx)
	return &Stream{store: s, ctx: ctx, cancel: cancel, origin: o, staging: staging, hasher: newHasher(true)}, nil
}

// IsFull reports whether it takes no more bytes. That is so after Put, and in a bucket also after ReadAt.
func (w *Stream) IsFull() bool { return w.isFull }

// Write adds all of data, or nothing.
func (w *Stream) Write(data []byte) (int, error) {
	if w.isFull {
		return 0, errors.New("the stream takes no more bytes")
	}
	err := w.awaitParts(partsAtOnce - 1)
	if err != nil {
		return 0, err
	}
	w.closeReader()
	for rest := data; len(rest) > 0; {
		if w.tail == nil {
			w.tail = make([]byte, 0, w.staging.partBytes())
		}
		taken := min(len(rest), cap(w.tail)-len(w.tail))
		w.tail = append(w.tail, rest[:taken]...)
		w.size += int64(taken)
		rest = rest[taken:]
		if len(w.tail) == cap(w.tail) {
			w.sendTail()
		}
	}
	return len(data), nil
}

// sendTail makes a part of it. Parts are hashed in order, while earlier ones are sent and the next is filled.
func (w *Stream) sendTail() {
	p := &part{index: w.parts, offset: w.size - int64(len(w.tail)), data: w.tail, hashed: make(chan struct{}), sent: make(chan struct{})}
	var turn <-chan struct{}
	if len(w.sending) > 0 {
		turn = w.sending[len(w.sending)-1].hashed
	}
	w.sending = append(w.sending, p)
	w.parts++
	w.tail = nil
	go func() {
		defer close(p.sent)
		if turn != nil {
			<-turn
		}
		w.hasher.Write(p.data)
		close(p.hashed)
		w.origin.key.apply(p.data, p.offset)
		w.send(p)
	}()
}

func (w *Stream) send(p *part) {
	p.err = w.staging.putPart(w.ctx, p.index, p.offset, p.data)
	if p.err == nil {
		p.data = nil
	}
}

// awaitParts returns once the store has all but so many. It tries once more to send one that has failed.
func (w *Stream) awaitParts(left int) error {
	for len(w.sending) > left {
		p := w.sending[0]
		<-p.sent
		if p.err != nil {
			w.send(p)
		}
		if p.err != nil {
			return fmt.Errorf("storing %s: %w", w.origin.name, p.err)
		}
		w.sending = slices.Delete(w.sending, 0, 1)
	}
	return nil
}

func (w *Stream) publish() error {
	if w.reader != nil {
		return nil
	}
	w.isFull = w.isFull || !w.staging.growsOncePublished()
	if w.tail != nil {
		w.sendTail()
	}
	err := w.awaitParts(0)
	if err != nil {
		return err
	}
	err = w.staging.publish(w.ctx, w.size)
	if err != nil {
		return fmt.Errorf("storing %s: %w", w.origin.name, err)
	}
	w.reader = w.store.newPieceReader(w.ctx, w.origin, w.size, w.hasher.hashes())
	w.reader.getRange = w.store.rangesOf(w.staging)
	return nil
}

// rangesOf returns a getRange for what was published, in however many objects.
func (s *Store) rangesOf(staged staging) func(context.Context, string, []byte, int64) error {
	return func(ctx context.Context, _ string, buffer []byte, offset int64) (err error) {
		for len(buffer) > 0 && err == nil {
			name, within, room := staged.locate(offset)
			length := min(int64(len(buffer)), room)
			err = s.getRange(ctx, name, buffer[:length], within)
			buffer, offset = buffer[length:], offset+length
		}
		return err
	}
}

// ReadAt reads back from the store, and checks every piece.
func (w *Stream) ReadAt(buffer []byte, offset int64) (int, error) {
	err := w.publish()
	if err != nil {
		return 0, err
	}
	return w.reader.ReadAt(buffer, offset)
}

// Put is Store.Put for what has been written, and can be repeated for a later version of the file.
func (w *Stream) Put(file *meta.Attr) (client.Content, error) { return w.PutWithWrites(file, nil) }

// PutWithWrites is to Put as Store.PutWithWrites is to Store.Put.
func (w *Stream) PutWithWrites(file *meta.Attr, writes []byte) (client.Content, error) {
	w.isFull = true
	err := w.publish()
	if err != nil {
		return client.Content{}, err
	}
	o, err := w.store.newOrigin(w.ctx, file, true, writes)
	if err != nil {
		return client.Content{}, err
	}
	o.key, o.edition = w.origin.key, w.origin.edition
	err = w.staging.saveAs(w.ctx, o.name, w.size)
	if err != nil {
		return w.store.PutWithWrites(w.ctx, file, w.reader, w.size, writes) // any store can do that, and it says best what is wrong
	}
	return w.store.finishPut(w.ctx, o, uint64(w.size), w.hasher.digest(), w.reader.hashes)
}

// Saved closes it, and returns a reader of some contents that Put gave. Unlike Store.Read, that cannot fail.
func (w *Stream) Saved(ctx context.Context, content client.Content) client.ContentsReader {
	defer w.Close()
	o, _ := parseLocator(content.Locator)
	return w.store.newPieceReader(ctx, o, w.size, w.reader.hashes)
}

func (w *Stream) closeReader() {
	if w.reader != nil {
		w.reader.Close()
		w.reader = nil
	}
}

// Close removes what was staged, or else leaves that to a collection. What Put has stored stays.
func (w *Stream) Close() error {
	if w.staging == nil {
		return nil
	}
	w.cancel()
	for _, p := range w.sending {
		<-p.sent
	}
	w.closeReader()
	tidy(w.ctx, w.staging.discard)
	w.staging = nil
	w.store.streams.Add(-1)
	return nil
}
