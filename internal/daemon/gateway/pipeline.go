package gateway

import (
	"fmt"
	"slices"

	"ledgerline/api"
	"ledgerline/internal/core/intake"
	"ledgerline/meta"
)

// pipeline is one stream of frames, over gRPC (stream.go) or bare (bare.go). Each
// frame of requests becomes a batch, whose replies gather in the outbox.
type pipeline struct {
	gateway *gateway
	who     *identity
	outbox  outbox
	// bare is its connection, or nil for one of gRPC's streams.
	bare *bare
	// stirred belongs to the actor, and says that the gateway lists this pipeline.
	stirred bool
}

func newPipeline(g *gateway, who *identity, wake func()) *pipeline {
	p := &pipeline{gateway: g, who: who}
	p.outbox.init(who.account, wake)
	return p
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
		p.who.spendIdle(1)
		p.post(p.pong)
		return nil
	}
	p.outbox.expect(count)
	// This is read after expect, so a pipeline that has ended with errLeaving takes nothing more.
	refusing := p.gateway.taking.Err() != nil
	b := spareBatches.Get().(*batch)
	b.pipeline = p
	b.calls = slices.Grow(b.calls, len(items)+count*p.who.conn.CallerBytes())
	for len(items) > 0 {
		tag, request, rest, _ := api.CutItem(items)
		code := meta.NoMajority
		if !refusing {
			code = b.add(tag, request)
		}
		if code != meta.OK {
			p.outbox.put(tag, p.refusal(code), code)
			p.outbox.wake()
		}
		items = rest
	}
	p.who.spendIdle(count - len(b.requests))
	if len(b.requests) == 0 {
		b.recycle()
	} else {
		p.post(b.submit)
	}
	return nil
}

// refusal is the reply to a request that batch.add has turned away.
func (p *pipeline) refusal(code meta.Code) []byte {
	if code == meta.Overloaded {
		return p.fit(intake.TooManyCalls.Reply())
	}
	return code.Reply()
}

// fit cuts a refusal down to its code, unless the pipeline is bare: only that protocol has the cause and the wait.
func (p *pipeline) fit(reply []byte) []byte {
	if intake.CodeOf(reply) == meta.Overloaded && p.bare == nil {
		return reply[:1]
	}
	return reply
}

// post leaves it to the reader of a bare connection to have the actor run, once it has read all there is.
func (p *pipeline) post(event func()) {
	if p.bare != nil {
		p.bare.lane.loop.Queue(event)
	} else {
		p.gateway.post(event)
	}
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
