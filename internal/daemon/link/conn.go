package link

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// maxOutboxBytes bounds what is queued or being written. Past it the link goes down.
	maxOutboxBytes = 64 << 20
	// The inbox's bounds push back on the peer instead, through TCP. A larger
	// message is admitted when it is alone.
	maxInboxBytes    = 8 << 20
	maxInboxMessages = 1024
	// structBytes is charged for each message and each of its parts, so that
	// bounds in bytes hold for empty ones too.
	structBytes = 128

	// writeBytes is how much is gathered for one system call.
	writeBytes = 256 << 10
	// maxAtOnceBytes is the most that the loop encodes and encrypts itself, for one peer in one burst.
	maxAtOnceBytes = 96 << 10

	pulse = 250 * time.Millisecond
	// silenceLimit is counted in pulses, which skip this node's own stalls.
	silenceLimit = 3 * time.Second
	// wardenLull is how long a warden's link goes without a ping. One that has no node in the cell reports a little more often.
	wardenLull = 7 * pulse
)

var (
	errReplaced   = errors.New("a newer connection replaced it")
	errOutboxFull = fmt.Errorf("the peer fell %d MiB behind", maxOutboxBytes>>20)
	errSilent     = fmt.Errorf("the peer was silent for %v", silenceLimit)
)

// conn is one connection. Once closed it stays so, and its context's cause says why.
type conn struct {
	ctx    context.Context
	close  context.CancelCauseFunc
	mesh   *Mesh
	peer   *node.Peer
	meters meters
	socket *socket
	secure *tls.Conn
	// protocol is the one that the two ends agreed on.
	protocol protocol

	inbox chan queued
	room  *semaphore.Weighted // in the inbox, in bytes
	// pushingBack is set while the reader waits for our own loop, when the
	// silence is not the peer's.
	pushingBack atomic.Bool
	// silence is the peer's, and lull this node's own. They belong to keepPulsing.
	silence, lull time.Duration
	// untold says that the inbox has messages of which the loop has not been told. It belongs to the reader.
	untold bool

	mu          sync.Mutex
	outbox      []queued
	outboxBytes atomic.Int64
	// writable wakes the writer.
	writable chan struct{}

	// writing is held by whoever takes from the outbox, until that has been written. It guards batch and frames.
	writing sync.Mutex
	batch   []queued
	frames  []byte
}

// queued is a message and what it was charged.
type queued struct {
	message *wire.Message
	bytes   int64
}

func newConn(ctx context.Context, mesh *Mesh, peer *node.Peer, meters meters, socket *socket, secure *tls.Conn, spoken protocol) *conn {
	c := &conn{
		mesh: mesh, peer: peer, meters: meters, socket: socket, secure: secure, protocol: spoken,
		inbox: make(chan queued, maxInboxMessages), room: semaphore.NewWeighted(maxInboxBytes),
		writable: make(chan struct{}, 1), frames: make([]byte, 0, 2*writeBytes),
	}
	socket.beforeRead = c.tellLoop
	c.ctx, c.close = context.WithCancelCause(ctx)
	return c
}

func (c *conn) run() {
	var halves sync.WaitGroup
	halves.Go(func() { c.close(c.keepReading()) })
	halves.Go(func() { c.close(c.keepWriting()) })
	<-c.ctx.Done()
	// What is unsent would count as this node's memory for as long as the peer left it unread.
	if context.Cause(c.ctx) != context.Canceled {
		reset(c.socket.Conn)
	}
	c.socket.Close() // not the TLS connection, whose farewell could block
	halves.Wait()
	c.takeOutbox(nil)
}

// keepPulsing looks after every connection at once, which takes one wake-up.
func (m *Mesh) keepPulsing(ctx context.Context) {
	pulses := time.NewTicker(pulse)
	defer pulses.Stop()
	for {
		select {
		case <-pulses.C:
		case <-ctx.Done():
			return
		}
		m.mu.Lock()
		peers := slices.Collect(maps.Values(m.peers))
		m.mu.Unlock()
		for _, p := range peers {
			p.mu.Lock()
			c := p.newest
			p.mu.Unlock()
			if c != nil && c.ctx.Err() == nil {
				c.pulse()
			}
		}
	}
}

// pulse never blocks.
func (c *conn) pulse() {
	c.ping()
	c.silence += pulse
	if c.socket.heard.Swap(false) || c.pushingBack.Load() {
		c.silence = 0
	}
	// The first pulse may come at any time after the connection was made.
	if c.silence > silenceLimit {
		c.close(errSilent)
	}
}

// ping says something, unless that has been done lately or is being done.
func (c *conn) ping() {
	if c.lull += pulse; c.socket.spoke.Swap(false) {
		c.lull = 0
	}
	isWardens := c.peer.Kind == node.Warden || c.mesh.self.Kind == node.Warden
	if c.lull == 0 || isWardens && c.lull < wardenLull || !c.writing.TryLock() {
		return
	}
	c.lull = 0
	defer c.writing.Unlock()
	if err := c.seal(ping); err != nil {
		c.close(err)
	} else if !c.socket.flushAtOnce() {
		signal(c.writable)
	}
	c.socket.spoke.Store(false)
}

func (c *conn) send(message *wire.Message) {
	if c.ctx.Err() != nil {
		return
	}
	bytes := int64(proto.Size(message) + structBytes)
	if c.outboxBytes.Add(bytes) > maxOutboxBytes {
		c.close(errOutboxFull)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.outbox = append(c.outbox, queued{message, bytes})
	switch {
	case len(c.outbox) > 1: // whoever takes the first takes this one too
	case c.mesh.holding:
		c.mesh.held = append(c.mesh.held, c)
	default:
		signal(c.writable)
	}
}

// takeOutbox swaps the outbox for a spent one.
func (c *conn) takeOutbox(spent []queued) []queued {
	c.mu.Lock()
	defer c.mu.Unlock()
	taken := c.outbox
	c.outbox = spent[:0]
	return taken
}

// writeAtOnce writes a small outbox without a wait, and reports whether nothing is left for the writer.
func (c *conn) writeAtOnce() bool {
	if c.outboxBytes.Load() > maxAtOnceBytes || !c.writing.TryLock() {
		return false
	}
	defer c.writing.Unlock()
	// What the kernel has refused is no longer charged to the outbox, so nothing is added to it.
	if !c.socket.flushAtOnce() {
		return false
	}
	if err := c.sealOutbox(func() error { return nil }); err != nil {
		c.close(err)
	}
	return c.socket.flushAtOnce()
}

func (c *conn) keepWriting() (err error) {
	for err == nil {
		select {
		case <-c.writable:
		case <-c.ctx.Done():
			return nil
		}
		c.writing.Lock()
		if err = c.socket.flush(); err == nil {
			err = c.sealOutbox(c.socket.flush)
		}
		c.writing.Unlock()
	}
	return err
}

// sealOutbox encodes and encrypts the outbox, and calls flush after each writeBytes and at the end.
func (c *conn) sealOutbox(flush func() error) (err error) {
	c.batch = c.takeOutbox(c.batch)
	frames := c.frames
	for i, next := range c.batch {
		c.batch[i] = queued{}
		if frames, err = c.protocol.appendFrame(frames, next.message); err != nil {
			return err
		}
		c.outboxBytes.Add(-next.bytes)
		if len(frames) < writeBytes && i < len(c.batch)-1 {
			continue
		}
		for piece := range slices.Chunk(frames, writeBytes) {
			if err := cmp.Or(c.seal(piece), flush()); err != nil {
				return err
			}
		}
		frames = c.frames
	}
	return nil
}

// seal encrypts frames, and leaves them in the socket until that is flushed.
func (c *conn) seal(frames []byte) error {
	c.meters.sentBytes.Add(float64(len(frames)))
	_, err := c.secure.Write(frames)
	return err
}

func (c *conn) keepReading() error {
	frames := frameReader{from: c.secure}
	for {
		frame, err := frames.next()
		if err != nil {
			return err
		}
		c.meters.receivedBytes.Add(float64(len(frame)))
		next, err := c.protocol.decode(frame, c.peer, c.mesh.self.Kind, &c.mesh.recent)
		if err != nil {
			return err
		}
		if err := c.enqueue(next); err != nil {
			return err
		}
	}
}

// enqueue leaves it to tellLoop to wake the loop, unless it must wait for room.
func (c *conn) enqueue(next queued) error {
	c.pushingBack.Store(true)
	defer c.pushingBack.Store(false)
	next.bytes = min(next.bytes, maxInboxBytes)
	if !c.room.TryAcquire(next.bytes) {
		c.mesh.wake()
		if err := c.room.Acquire(c.ctx, next.bytes); err != nil {
			return err
		}
	}
	if len(c.inbox) == cap(c.inbox) {
		c.mesh.wake()
	}
	select {
	case c.inbox <- next:
		c.untold = true
		return nil
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
}

// tellLoop is called when the reader has decoded all that it holds. If the kernel has
// more for it, it leaves the delivery to another goroutine.
func (c *conn) tellLoop(more bool) {
	if !c.untold {
		return
	}
	c.untold = false
	deliver := c.mesh.deliver.Load()
	if deliver == nil || more {
		c.mesh.wake()
		return
	}
	c.pushingBack.Store(true)
	defer c.pushingBack.Store(false)
	(*deliver)()
}
