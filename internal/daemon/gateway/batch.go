package gateway

import (
	"errors"
	"sync"

	"ledgerline/meta"
)

// batch is the admitted requests of one frame, until the last is answered. The
// voter knows them by their index, since a client's tags need not be distinct.
type batch struct {
	pipeline *pipeline
	calls    []byte
	requests []batched
	answered int
}

type batched struct {
	admitted
	tag        uint64
	start, end int // in calls
	caching    *cacheUse
}

var spareBatches = sync.Pool{New: func() any { return new(batch) }}

// maxSpareBytes keeps one large frame from making every later one hold its memory.
const maxSpareBytes = 32 << 10

// add checks and admits a request, or says why not.
func (b *batch) add(tag uint64, request []byte) meta.Code {
	if len(request) > meta.MaxRequestBytes {
		return meta.Invalid
	}
	request, err := b.pipeline.localized(request)
	if err != nil {
		return meta.CrossVolume
	}
	g, who, start := b.pipeline.gateway, b.pipeline.who, len(b.calls)
	var decoded meta.Call
	b.calls, err = who.conn.Admit(b.calls, request, &decoded)
	if err != nil {
		code := meta.Invalid
		errors.As(err, &code)
		return code
	}
	b.requests = append(b.requests, batched{
		admitted: g.describe(who, &decoded.Request), tag: tag, start: start, end: len(b.calls), caching: cacheUseOf(&decoded.Request),
	})
	return meta.OK
}

func (b *batch) submit() {
	// The last Submit may be answered at once, and so recycle the batch.
	who, calls := b.pipeline.who, b.calls
	if cap(calls) > maxSpareBytes {
		b.calls = nil
	}
	held := heldBack{who: who}
	for i, r := range b.requests {
		held.submit(r.admitted, calls[r.start:r.end], b, uint64(i))
	}
	held.release()
}

// Deliver implements voter.Recipient.
func (b *batch) Deliver(index uint64, reply []byte) {
	p, r := b.pipeline, &b.requests[index]
	instead := meta.OutcomeUnknown
	if r.op.IsRead() {
		instead = meta.Overloaded
	}
	if r.caching != nil {
		p.gateway.holders.follow(p, r.caching, reply)
	}
	p.outbox.put(r.tag, meta.WithNumbersInCell(p.numbersCell(), p.fit(reply)), instead)
	p.stir()
	p.who.account.Settle(r.end - r.start)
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
