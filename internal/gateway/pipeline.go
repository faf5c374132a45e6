package gateway

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"google.golang.org/grpc/metadata"

	"ledgerline/api"
	"ledgerline/internal/voter"
	"ledgerline/meta"
)

// pipeline is one stream of frames, over gRPC or bare.
type pipeline struct {
	gateway *gateway
	who     *identity
	outbox  outbox
	// stirred belongs to the actor, and says that the gateway lists this pipeline.
	stirred bool
}

// Pipeline implements api.MetadataServer, with a goroutine for each direction.
func (s metadataService) Pipeline(stream api.Metadata_PipelineServer) error {
	if err := stream.SetHeader(metadata.MD{api.CellsHeader: s.cells}); err != nil {
		return err
	}
	filled := make(chan struct{}, 1)
	p := newPipeline(s.gateway, identityOf(stream.Context()), func() { signal(filled) })
	defer p.outbox.close()
	go func() { p.outbox.finish(p.receive(stream)) }()
	var frame api.Frame
	for {
		select {
		case <-filled:
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
		finished, err := p.outbox.drain(func(items []byte) error {
			frame.Items, frame.CutOff = items, s.cutOff.Load()
			defer frame.Reset()
			return stream.Send(&frame)
		})
		if finished {
			return err
		}
	}
}

func newPipeline(g *gateway, who *identity, wake func()) *pipeline {
	p := &pipeline{gateway: g, who: who}
	p.outbox.init(who.account, wake)
	return p
}

// receive takes frames until the client has no more, or sends a bad one.
func (p *pipeline) receive(stream api.Metadata_PipelineServer) error {
	var frame api.Frame
	for p.outbox.awaitRoom() {
		if err := stream.RecvMsg(&frame); err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		if err := p.accept(frame.Items); err != nil {
			return api.StatusError(err)
		}
		frame.Reset()
	}
	return nil
}

// accept checks a frame, refuses what it must, and posts the rest to the actor.
func (p *pipeline) accept(items []byte) error {
	count, err := countItems(items)
	if err != nil {
		return err
	}
	if count == 0 {
		// The actor answers, so that a gateway whose actor hangs seems as dead as it is.
		p.outbox.expect(1)
		p.gateway.post(p.pong)
		return nil
	}
	p.outbox.expect(count)
	b := spareBatches.Get().(*batch)
	b.pipeline = p
	b.calls = slices.Grow(b.calls, len(items)+count*len(p.who.encoded))
	for len(items) > 0 {
		tag, request, rest, _ := api.CutItem(items)
		if code := b.add(tag, request); code != meta.OK {
			p.outbox.put(tag, code.Reply(), code)
			p.outbox.wake()
		}
		items = rest
	}
	if len(b.requests) == 0 {
		b.recycle()
	} else {
		p.gateway.post(b.submit)
	}
	return nil
}

func countItems(items []byte) (count int, err error) {
	for ok := true; len(items) > 0; count++ {
		if _, _, items, ok = api.CutItem(items); !ok {
			return 0, fmt.Errorf("%w: item %d of a frame is cut short", meta.ErrMalformed, count)
		}
	}
	if count > api.MaxFrameItems {
		return 0, fmt.Errorf("%w: a frame holds at most %d requests", meta.Invalid, api.MaxFrameItems)
	}
	return count, nil
}

func (p *pipeline) pong() {
	p.outbox.putNothing()
	p.stir()
}

func (p *pipeline) stir() {
	if !p.stirred {
		p.stirred = true
		p.gateway.stirred = append(p.gateway.stirred, p)
	}
}

// batch is the admitted requests of one frame, until the last is answered. The
// voter knows them by their index, since a client's tags need not be distinct.
type batch struct {
	pipeline *pipeline
	calls    []byte
	requests []batched
	answered int
}

type batched struct {
	tag        uint64
	op         meta.Op
	start, end int // in calls
}

var spareBatches = sync.Pool{New: func() any { return new(batch) }}

// maxSpareBytes keeps one large frame from making every later one hold its memory.
const maxSpareBytes = 32 << 10

// add checks and admits a request, or says why not.
func (b *batch) add(tag uint64, request []byte) meta.Code {
	if len(request) > meta.MaxRequestBytes {
		return meta.Invalid
	}
	who, start := b.pipeline.who, len(b.calls)
	calls := append(append(b.calls, who.encoded...), request...)
	op, err := check(calls[start:])
	if err != nil {
		code := meta.Invalid
		errors.As(err, &code)
		return code
	}
	if !who.account.admit(op, len(calls)-start) {
		b.pipeline.gateway.overQuota.Add(1)
		return meta.Overloaded
	}
	b.calls = calls
	b.requests = append(b.requests, batched{tag, op, start, len(calls)})
	return meta.OK
}

func (b *batch) submit() {
	// The last Submit may be answered at once, and so recycle the batch.
	g, who, calls := b.pipeline.gateway, b.pipeline.who, b.calls
	if cap(calls) > maxSpareBytes {
		b.calls = nil
	}
	for i, r := range b.requests {
		g.submit(who, voter.Request{Op: r.op, Call: calls[r.start:r.end], To: b, Tag: uint64(i)})
	}
}

// Deliver implements voter.Recipient.
func (b *batch) Deliver(index uint64, reply []byte) {
	p, r := b.pipeline, b.requests[index]
	instead := meta.OutcomeUnknown
	if r.op.IsRead() {
		instead = meta.Overloaded
	}
	p.outbox.put(r.tag, reply, instead)
	p.stir()
	p.who.account.settle(1, r.end-r.start)
	if b.answered++; b.answered == len(b.requests) {
		b.recycle()
	}
}

func (b *batch) recycle() {
	if cap(b.calls) <= maxSpareBytes {
		*b = batch{calls: b.calls[:0], requests: b.requests[:0]}
		spareBatches.Put(b)
	}
}
