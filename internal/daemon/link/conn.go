package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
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

	pulse = 250 * time.Millisecond
	// silenceLimit is counted in pulses, which skip this node's own stalls.
	silenceLimit = 3 * time.Second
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

	mu          sync.Mutex
	outbox      []queued
	outboxBytes atomic.Int64
	// writable wakes the writer, which pings if it finds nothing to write.
	writable chan struct{}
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
		writable: make(chan struct{}, 1),
	}
	c.ctx, c.close = context.WithCancelCause(ctx)
	return c
}

func (c *conn) run() {
	var halves sync.WaitGroup
	halves.Go(func() { c.close(c.keepReading()) })
	halves.Go(func() { c.close(c.keepWriting()) })
	c.close(c.watch())
	c.socket.Close() // not the TLS connection, whose farewell could block
	halves.Wait()
	c.takeOutbox(nil)
}

func (c *conn) watch() error {
	pulses := time.NewTicker(pulse)
	defer pulses.Stop()
	for silence := time.Duration(0); silence < silenceLimit; {
		select {
		case <-pulses.C:
		case <-c.ctx.Done():
			return nil
		}
		signal(c.writable)
		if silence += pulse; c.socket.heard.Swap(false) || c.pushingBack.Load() {
			silence = 0
		}
	}
	return errSilent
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
	if c.outbox = append(c.outbox, queued{message, bytes}); len(c.outbox) == 1 {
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

func (c *conn) keepWriting() (err error) {
	var batch []queued
	frames := make([]byte, 0, 2*writeBytes)
	for err == nil {
		select {
		case <-c.writable:
		case <-c.ctx.Done():
			return nil
		}
		if batch = c.takeOutbox(batch); len(batch) == 0 {
			err = c.write(ping)
		} else {
			err = c.writeBatch(batch, frames)
		}
	}
	return err
}

func (c *conn) writeBatch(batch []queued, buffer []byte) (err error) {
	frames := buffer
	for i, next := range batch {
		batch[i] = queued{}
		if frames, err = c.protocol.appendFrame(frames, next.message); err != nil {
			return err
		}
		c.outboxBytes.Add(-next.bytes)
		if len(frames) >= writeBytes || i == len(batch)-1 {
			if err := c.write(frames); err != nil {
				return err
			}
			frames = buffer
		}
	}
	return nil
}

func (c *conn) write(frames []byte) error {
	c.meters.sentBytes.Add(float64(len(frames)))
	c.socket.cork()
	_, err := c.secure.Write(frames)
	return errors.Join(err, c.socket.uncork())
}

func (c *conn) keepReading() error {
	frames := frameReader{from: c.secure}
	for {
		frame, err := frames.next()
		if err != nil {
			return err
		}
		c.meters.receivedBytes.Add(float64(len(frame)))
		next, err := c.protocol.decode(frame, c.peer, c.mesh.self.Kind)
		if err != nil {
			return err
		}
		if err := c.enqueue(next); err != nil {
			return err
		}
	}
}

func (c *conn) enqueue(next queued) error {
	c.pushingBack.Store(true)
	defer c.pushingBack.Store(false)
	next.bytes = min(next.bytes, maxInboxBytes)
	if err := c.room.Acquire(c.ctx, next.bytes); err != nil {
		return err
	}
	select {
	case c.inbox <- next:
		c.mesh.wake()
		return nil
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
}
