package client

import (
	"context"
	"slices"
	"time"

	"ledgerline/meta"
)

// A change of a lock takes the gateway one write for each directory in which the file has a link (spec/SPEC.md §17), and
// a repetition starts from the first. So the client waits beyond its patience while the gateway is seen to be at that work.

const (
	// A gateway gives up on a write that has had no majority for two seconds. One that has
	// kept a request for longestStep, and answers pings, has therefore gone on to a further write.
	longestStep = 2500 * time.Millisecond
	// longestOvertime is for a gateway that has lost the request.
	longestOvertime = 10 * time.Minute
)

func (k *call) isBeingWorkedOn(at time.Duration) bool {
	switch k.op {
	case meta.OpHold, meta.OpUnhold, meta.OpRetain, meta.OpPin:
		kept := at - k.sentAt
		return k.link != nil && !k.link.isSilent() && !k.link.cutOff && kept > longestStep && kept < longestOvertime
	}
	return false
}

// sweepOvertime ends the calls past their patience that are no longer being worked on.
func (c *cell) sweepOvertime(at time.Duration) {
	c.overtime = slices.DeleteFunc(c.overtime, func(tag uint64) bool {
		k := c.calls[tag]
		switch {
		case k == nil:
		case k.isBeingWorkedOn(at):
			return false
		default:
			c.fail(k, c.excuse(k))
		}
		return true
	})
}

// callersKey leads from a trip's context to its caller's.
type callersKey struct{}

// awaitOvertime lets a call that is being worked on outlast its trip's time, but not its caller's context.
// It takes a context that has ended, and returns the one to blame if the call has not finished.
func (c *cell) awaitOvertime(ctx context.Context, tag uint64, finished <-chan struct{}) context.Context {
	c.mu.Lock()
	k := c.calls[tag]
	goesOn := k != nil && k.isBeingWorkedOn(now())
	c.mu.Unlock()
	callers, inTrip := ctx.Value(callersKey{}).(context.Context)
	if !goesOn || !inTrip || context.Cause(ctx) != errTripOver {
		return ctx
	}
	select {
	case <-finished:
	case <-callers.Done():
	}
	return callers
}
