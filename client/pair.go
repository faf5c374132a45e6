package client

import (
	"context"
	"slices"
	"sync"

	"ledgerline/meta"
)

// Outcome is what became of one request.
type Outcome struct {
	Reply *meta.Reply
	Err   error
}

// DoPair is DoTogether for two writes.
func (b *Bulk) DoPair(ctx context.Context, first, second *meta.Request) [2]Outcome {
	return [2]Outcome(b.DoTogether(ctx, first, second))
}

// DoTogether sends a few writes to one cell in one frame, so that the death of this process cannot come between them.
// It is no transaction: each may fail alone, and a gateway that sends one again may put it after the others.
// Once they have been sent it waits for all, even if ctx ends.
func (b *Bulk) DoTogether(ctx context.Context, requests ...*meta.Request) []Outcome {
	return b.together(ctx, b.session.Go, requests...)
}

func (b *Bulk) together(ctx context.Context, start func(*meta.Request, func(*meta.Reply, error)), requests ...*meta.Request) []Outcome {
	var outcomes []Outcome
	err := b.persist(ctx, len(requests), func() error {
		outcomes = make([]Outcome, len(requests))
		var answered sync.WaitGroup
		answered.Add(len(requests))
		b.client.pairing.Lock()
		b.client.groups++
		b.client.group.Store(b.client.groups)
		for i, request := range requests {
			start(request, func(reply *meta.Reply, err error) {
				outcomes[i] = Outcome{Err: err}
				if err == nil {
					outcomes[i].Reply = new(*reply)
				}
				answered.Done()
			})
		}
		b.client.group.Store(0)
		b.client.pairing.Unlock()
		answered.Wait()
		if slices.ContainsFunc(outcomes, func(o Outcome) bool { return !isRefusal(o.Err) }) {
			return nil
		}
		return outcomes[0].Err
	})
	if outcomes == nil {
		return slices.Repeat([]Outcome{{Err: err}}, len(requests))
	}
	return outcomes
}
