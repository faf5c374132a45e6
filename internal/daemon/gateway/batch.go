package gateway

import (
	"errors"
	"fmt"
	"sync"
	"unsafe"

	"ledgerline/internal/core/voter"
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
	tag uint64
	op  meta.Op
	// mayNeedVoucher is for withVoucher.
	mayNeedVoucher bool
	weight         meta.Weight
	start, end     int // in calls
	caching        *cacheUse
	topCheck       topCheck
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
	who, start := b.pipeline.who, len(b.calls)
	calls := append(append(b.calls, who.encoded...), request...)
	var decoded meta.Call
	err = checkInto(&decoded, calls[start:])
	ifInode := decoded.IfInode
	if err == nil {
		err = bindLocator(&decoded.Request, b.pipeline.gateway.cellIndex, who.admin)
	}
	if err != nil {
		code := meta.Invalid
		errors.As(err, &code)
		return code
	}
	op, weight := decoded.Op, decoded.Weight()
	caching := cacheUseOf(&decoded.Request)
	mayNeedVoucher := b.pipeline.gateway.cellIndex > 0 && topNameOf(&decoded.Request) != ""
	prefix := decoded.Prefix
	if !who.admin {
		// A short backlink has whoever names the file by its number list all names with
		// that prefix, and nothing bounds those. No reply shows whether a backlink is short.
		prefix = 0
	}
	dropped := b.pipeline.gateway.dropUnanswered(&decoded.Request)
	if dropped || prefix != decoded.Prefix || ifInode != decoded.IfInode {
		var whole meta.Request
		_ = whole.Decode(string(request)) // it has passed the check
		whole.Prefix, whole.IfInode, whole.IfVersion = prefix, decoded.IfInode, decoded.IfVersion
		whole.Unanswered = decoded.Unanswered
		calls = whole.Append(calls[:start+len(who.encoded)])
	}
	if !who.account.admit(op, len(calls)-start) {
		b.pipeline.gateway.overQuota.Add(1)
		return meta.Overloaded
	}
	b.calls = calls
	b.requests = append(b.requests, batched{tag, op, mayNeedVoucher, weight, start, len(calls), caching, b.pipeline.gateway.topCheckFor(who, &decoded.Request)})
	return meta.OK
}

// check decodes a call exactly as every executor will, and returns its operation and weight.
func check(call []byte) (meta.Op, meta.Weight, error) {
	var decoded meta.Call
	err := checkInto(&decoded, call)
	return decoded.Op, decoded.Weight(), err
}

// checkInto is check for a caller who wants the decoded call, which shares the call's memory.
func checkInto(decoded *meta.Call, call []byte) error {
	err := decoded.Decode(unsafe.String(unsafe.SliceData(call), len(call)))
	if err == nil && (decoded.Name == meta.StoreXattr || decoded.Name == meta.HomesXattr) && !decoded.Op.IsRead() && !decoded.Caller.Admin {
		// The root's mode would protect it only for as long as nobody changed that.
		err = fmt.Errorf("%w: only an administrator can change %s", meta.NotPermitted, decoded.Name)
	}
	return err
}

func (b *batch) submit() {
	// The last Submit may be answered at once, and so recycle the batch.
	g, who, calls := b.pipeline.gateway, b.pipeline.who, b.calls
	if cap(calls) > maxSpareBytes {
		b.calls = nil
	}
	held := heldBack{who: who}
	for i, r := range b.requests {
		request := voter.Request{Op: r.op, Weight: r.weight, Call: calls[r.start:r.end], To: b, Tag: uint64(i)}
		if r.mayNeedVoucher {
			request.To = g.withVoucher(who, request)
		}
		held.submit(request, r.topCheck)
	}
	held.release()
}

// Deliver implements voter.Recipient.
func (b *batch) Deliver(index uint64, reply []byte) {
	p, r := b.pipeline, b.requests[index]
	instead := meta.OutcomeUnknown
	if r.op.IsRead() {
		instead = meta.Overloaded
	}
	if r.caching != nil {
		p.gateway.holders.follow(p, r.caching, reply)
	}
	p.outbox.put(r.tag, meta.WithNumbersInCell(p.numbersCell(), p.fit(reply)), instead)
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
