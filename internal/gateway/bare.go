package gateway

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"ledgerline/api"
	"ledgerline/meta"
)

// bare is a connection that speaks api.BareProtocol. It has a goroutine that
// sends only while there is something to send.
type bare struct {
	*pipeline
	conn   net.Conn
	socket *socket
	frames api.BareReader
	// wakes is above zero while a sender runs, and for good once one has ended the connection.
	wakes atomic.Int64

	// silences counts the calls of checkSilence since a frame came or replies were taken.
	silences atomic.Int64
	watch    *time.Timer
}

// serveBare takes over a connection that the door has let in.
func (g *gateway) serveBare(conn net.Conn, socket *socket, who *identity) {
	b := &bare{conn: conn, socket: socket}
	b.frames = api.BareReader{From: conn, MaxBodyBytes: api.MaxFrameBytes, Buffer: func() []byte { return *spareFrames.Get().(*[]byte) }}
	b.pipeline = newPipeline(g, who, b.wake)
	b.watch = time.AfterFunc(probeTime, b.checkSilence)
	var cells strings.Builder
	for _, cell := range g.cells {
		cells.WriteString(cell + "\n")
	}
	if b.write(api.KindCells, []byte(cells.String())) != nil {
		b.hangUp()
		return
	}
	go b.receive()
}

// receive takes frames until the client has no more, or sends a bad one.
func (b *bare) receive() {
	var err error
	for err == nil && b.outbox.awaitRoom() {
		err = b.take()
	}
	switch {
	case err == io.EOF:
		err = nil
	case !errors.As(err, new(meta.Code)):
		b.hangUp()
	}
	b.outbox.finish(err)
}

func (b *bare) take() error {
	kind, items, err := b.frames.Next()
	if err != nil {
		return err
	}
	defer func() { spareFrames.Put(new(items[:0])) }()
	b.silences.Store(0)
	if kind != api.KindItems {
		return fmt.Errorf("%w: a client sends no frame of kind %d", meta.Invalid, kind)
	}
	return b.accept(items)
}

func (b *bare) wake() {
	if b.wakes.Add(1) == 1 {
		go b.send()
	}
}

func (b *bare) send() {
	for wakes := b.wakes.Load(); wakes > 0; wakes = b.wakes.Add(-wakes) {
		finished, err := b.outbox.drain(b.writeReplies)
		if !finished {
			continue
		}
		if errors.As(err, new(meta.Code)) {
			_ = b.write(api.KindFailure, []byte(err.Error()))
		}
		b.outbox.close()
		b.hangUp()
		return
	}
}

func (b *bare) writeReplies(items []byte) error {
	kind := api.KindItems
	if b.gateway.cutOff.Load() {
		kind = api.KindCutOff
	}
	defer b.silences.Store(0)
	return b.write(kind, items)
}

func (b *bare) write(kind api.Kind, body []byte) error {
	frame := spareFrames.Get().(*[]byte)
	defer spareFrames.Put(frame)
	encoded := api.AppendBare(*frame, kind, body)
	*frame = encoded[:0]
	return b.socket.writeThrough(b.conn, encoded)
}

// checkSilence probes a client that has been silent for quietTime, and hangs up if that does not help.
func (b *bare) checkSilence() {
	switch silence := time.Duration(b.silences.Add(1)-1) * probeTime; {
	case silence > quietTime:
		b.hangUp()
	case silence == quietTime:
		b.watch.Reset(probeTime)
		_ = b.write(api.KindProbe, nil)
	default:
		b.watch.Reset(probeTime)
	}
}

func (b *bare) hangUp() {
	b.watch.Stop()
	_ = b.conn.Close()
}
