package gateway

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/api"
	"ledgerline/meta"
)

// bare is a connection that speaks api.BareProtocol. Its lane does its work, and
// it has a goroutine of its own only while it waits: for its client to read, or for its ration.
type bare struct {
	*pipeline
	lane   *lane
	number uint64 // in the lane
	secure net.Conn
	socket *socket
	frames api.BareReader
	// wakes is above zero while it has a sender, and for good once that has ended it.
	wakes atomic.Int64
	// silences counts the calls of checkSilence since a frame came or replies were taken.
	silences atomic.Int64
	// receipt is the last that was sent. It belongs to the sender.
	receipt *receipt
}

// serveBare takes over a connection that the acceptor has let in.
func (g *gateway) serveBare(secure net.Conn, socket *socket, who *identity) {
	b := &bare{secure: secure, socket: socket}
	b.lane, b.number = g.lanes.next()
	b.pipeline = newPipeline(g, who, b.wake)
	b.pipeline.bare = b
	b.frames = api.BareReader{From: secure, MaxBodyBytes: api.MaxFrameBytes}
	socket.polled = true
	_ = socket.control(func(fd int) error {
		// As gRPC does, give up on a peer that acknowledges nothing.
		return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(probeTime.Milliseconds()))
	})
	told := g.directory.Load()
	b.tellCells(*told)
	b.lane.join(b)
	if g.directory.Load() != told {
		b.retellCells()
	}
	if g.capacity.isCrowded() {
		b.tellCrowded()
	}
	b.wake()
	// TLS may have read frames with the handshake, and no poller would tell of those.
	if b.receive() {
		b.listen()
	}
	b.lane.loop.Serve()
}

func (b *bare) listen() {
	if err := b.lane.listen(b); err != nil {
		b.stopReading(err)
	}
}

// takeTurn reads some of what has come, unless the client has too many replies
// unread, or its caller has had its share of the gateway's time.
func (b *bare) takeTurn() {
	if b.outbox.hasRoom() && !b.who.mustRest() {
		b.socket.readable, b.socket.taken = turnBytes, 0
		if b.who.hasCompany() || b.who.account.effort.spent() {
			b.socket.readable = shortTurnBytes
		}
		b.receive()
		b.who.spend(b.socket.taken / unitBytes)
		return
	}
	b.lane.ignore(b)
	go func() {
		if b.awaitTurn(b.who.connected) {
			b.listen()
		}
	}()
}

// spareRooms each hold a frame until its requests have been copied into their batch.
var spareRooms = sync.Pool{New: func() any { return new([turnBytes]byte) }}

// receive takes every whole frame that can be read now, and reports whether more may come.
func (b *bare) receive() bool {
	room := spareRooms.Get().(*[turnBytes]byte)
	defer spareRooms.Put(room)
	for {
		kind, items, err := b.frames.NextIn(room[:])
		if err == os.ErrDeadlineExceeded {
			return true
		} else if err == nil {
			err = b.take(kind, items)
		}
		if err != nil {
			b.stopReading(err)
			return false
		}
	}
}

func (b *bare) take(kind api.Kind, items []byte) error {
	b.silences.Store(0)
	if kind != api.KindItems {
		return fmt.Errorf("%w: a client sends no frame of kind %d", meta.Invalid, kind)
	}
	return b.accept(items)
}

// stopReading still gives a client that can hear them the replies that it is owed.
func (b *bare) stopReading(err error) {
	b.lane.ignore(b)
	if err == io.EOF {
		err = nil
	} else if !errors.As(err, new(meta.Code)) {
		b.hangUp()
	}
	b.outbox.finish(err)
}

func (b *bare) wake() {
	if b.wakes.Add(1) == 1 {
		b.lane.schedule(b)
	}
}

// sendNow is wake for a caller that has the time to send a frame itself. It never blocks.
func (b *bare) sendNow() {
	if b.wakes.Add(1) == 1 {
		b.sendAtOnce()
	}
}

// sendAtOnce is the usual case of send: one frame, for which the kernel has room.
func (b *bare) sendAtOnce() {
	wakes := b.wakes.Load()
	if items := b.outbox.take(); items != nil {
		b.writeReplies(*items)
		b.outbox.sent(items)
	}
	if !b.socket.flushAtOnce() || !b.outbox.idle() || b.wakes.Add(-wakes) > 0 {
		go b.send()
	}
}

func (b *bare) send() {
	for wakes := b.wakes.Load(); wakes > 0; wakes = b.wakes.Add(-wakes) {
		finished, err := true, b.socket.flush()
		if err == nil {
			finished, err = b.outbox.drain(func(items []byte) error {
				b.writeReplies(items)
				return b.socket.flush()
			})
		}
		if finished {
			b.end(err)
			return
		}
	}
}

func (b *bare) end(err error) {
	if err == errLeaving {
		b.takeLeave()
		return
	}
	if errors.As(err, new(meta.Code)) {
		b.write(api.KindFailure, []byte(err.Error()))
		_ = b.socket.flush()
	}
	b.outbox.close()
	b.hangUp()
}

// takeLeave does not hang up. The client's next request would bring a reset, which could overtake the last frame.
func (b *bare) takeLeave() {
	b.lane.ignore(b)
	b.write(api.KindFarewell, nil)
	_ = b.socket.flush()
	b.outbox.close()
	b.lane.leave(b)
}

func (b *bare) writeReplies(items []byte) {
	b.silences.Store(0)
	kind := api.KindItems
	if b.gateway.sendsClientsAway() {
		kind = api.KindCutOff
	}
	var receipt []byte
	if len(items) > 0 { // the answer to a ping shows nothing of the cell
		receipt = b.newReceipt()
	}
	b.writeAfter(receipt, kind, items)
}

// write leaves a frame for the sender to flush. It fails only on a connection
// that has ended, of which the reader hears too.
func (b *bare) write(kind api.Kind, body []byte) { b.writeAfter(nil, kind, body) }

// writeAfter puts a whole frame before the new one, in the same record of TLS.
func (b *bare) writeAfter(first []byte, kind api.Kind, body []byte) {
	frame := spareFrames.Get().(*[]byte)
	*frame = api.AppendBare(append(*frame, first...), kind, body)
	_, _ = b.secure.Write(*frame)
	recycle(frame)
}

// checkSilence is called every probeTime. It probes a client that has been silent
// for quietTime, and hangs up if that has not helped by the next call.
func (b *bare) checkSilence() {
	switch silence := time.Duration(b.silences.Add(1)-1) * probeTime; {
	case silence > quietTime:
		b.socket.sever()
	case silence == quietTime:
		b.write(api.KindProbe, nil)
		b.wake()
	}
}

func (b *bare) hangUp() {
	b.lane.leave(b)
	_ = b.secure.Close()
}
