package s3model

import (
	"context"
	"sync"
)

// Driver carries calls to a service: to any of its front ends, or to a mount.
type Driver interface {
	// Do sends a call once, with no retry of its own, and waits. If it cannot tell whether the call took effect,
	// it answers Unknown. Clients are numbered from 0, and each makes one call at a time.
	Do(ctx context.Context, client int, op Op) Answer
	// Now bounds what the clocks of the cell and of the front ends show.
	Now() Span
}

// Run has some clients make calls at the same time, and returns the history for Check. A client stops when it has
// made its number of calls, or at its first write with no answer, which keeps the search short.
func Run(ctx context.Context, d Driver, g *Generator, clients, callsEach int) []Call {
	r := recorder{driver: d, generator: g}
	var running sync.WaitGroup
	for client := range clients {
		running.Go(func() { r.client(ctx, client, callsEach) })
	}
	running.Wait()
	return r.history
}

type recorder struct {
	driver Driver

	mu        sync.Mutex
	generator *Generator
	ticks     int64
	history   []Call
}

func (r *recorder) client(ctx context.Context, client, calls int) {
	for range calls {
		if ctx.Err() != nil {
			return
		}
		call := r.begin()
		call.Answer = r.driver.Do(ctx, client, call.Op)
		r.end(call)
		if call.Answer.Code == Unknown && !call.Op.Kind.isRead() {
			return
		}
	}
}

func (r *recorder) begin() Call {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ticks++
	now := r.driver.Now()
	return Call{Op: r.generator.Next(now.Min), Begin: r.ticks, Wall: now}
}

func (r *recorder) end(call Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ticks++
	call.End, call.Wall.Max = r.ticks, r.driver.Now().Max
	r.generator.Learn(call.Op, call.Answer)
	r.history = append(r.history, call)
}
