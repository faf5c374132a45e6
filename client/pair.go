package client

import (
	"context"
	"sync"

	"ledgerline/meta"
)

// Outcome is what became of one request.
type Outcome struct {
	Reply *meta.Reply
	Err   error
}

// DoPair sends two writes to one cell in one frame, so that the death of this process cannot come between them.
// It is no transaction: each may fail alone, and a gateway that sends one again may put it after the other.
// Once they have been sent it waits for both, even if ctx ends.
func (b *Bulk) DoPair(ctx context.Context, first, second *meta.Request) (outcomes [2]Outcome) {
	sent := false
	err := b.persist(ctx, 2, func() error {
		var answered sync.WaitGroup
		answered.Add(2)
		b.client.pairing.Lock()
		for i, request := range []*meta.Request{first, second} {
			b.session.Go(request, func(reply *meta.Reply, err error) {
				outcomes[i] = Outcome{Err: err}
				if err == nil {
					outcomes[i].Reply = new(*reply)
				}
				answered.Done()
			})
		}
		b.client.pairing.Unlock()
		answered.Wait()
		sent = true
		if isRefusal(outcomes[0].Err) && isRefusal(outcomes[1].Err) {
			return outcomes[0].Err
		}
		return nil
	})
	if !sent {
		return [2]Outcome{{Err: err}, {Err: err}}
	}
	return outcomes
}
