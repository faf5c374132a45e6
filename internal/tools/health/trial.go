package health

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
)

const (
	// trialTime is how long a trial has. It outlasts a bucket's tries, and the patience with a share.
	trialTime = time.Minute
	// hangTime is when a trial that still runs is known to be stuck in a system call.
	hangTime = trialTime * 5 / 4
	// bucketRest is the pause between trials of a bucket, whose requests cost money.
	bucketRest = time.Minute
)

var errStoreSilent = errors.New("it has not answered in time")

// StoreTrial tries the store for one watcher, one trial at a time, so that a share which hangs piles nothing up. Its zero value is ready.
type StoreTrial struct {
	mu sync.Mutex
	// ended is nil unless a trial is under way, which has trial to itself.
	ended          chan struct{}
	trial          blob.Trial
	last           error
	beganAt, dueAt time.Time
}

// outcome begins a trial if one is due, and waits for that until ctx ends.
func (t *StoreTrial) outcome(ctx context.Context, c *client.Client) error {
	ended := t.begin(ctx, c)
	if ended != nil {
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.ended != nil && time.Since(t.beganAt) > hangTime:
		return fmt.Errorf("%w: %w", blob.ErrTakesNoSaves, errStoreSilent)
	case t.ended != nil && t.last == nil:
		return errStoreSilent
	}
	return t.last
}

// begin returns nil if an earlier trial is still under way, or still counts.
func (t *StoreTrial) begin(ctx context.Context, c *client.Client) chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ended != nil || time.Now().Before(t.dueAt) {
		return nil
	}
	t.ended, t.beganAt = make(chan struct{}), time.Now()
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), trialTime)
		defer cancel()
		isBucket, err := t.trial.TrySaving(ctx, c)
		t.mu.Lock()
		defer t.mu.Unlock()
		if isBucket {
			t.dueAt = time.Now().Add(bucketRest)
		}
		close(t.ended)
		t.ended, t.last = nil, err
	}()
	return t.ended
}

// addStore tells whether contents can be saved. A machine that has no way to the store raises no alarm, and does not pass over that either.
func (c *Cell) addStore(extras Extras) {
	switch {
	case extras.Closed != nil:
		c.alarm("no contents can be saved: %v; unless `ledgerline store set` is running, run it", extras.Closed)
	case errors.Is(extras.Trial, blob.ErrTakesNoSaves):
		c.alarm("%v", extras.Trial)
	case extras.Trial != nil && extras.Doubt == nil:
		c.notice("the store of contents could not be tried from here: %v", extras.Trial)
	}
}

// TakesNoSaves reports whether the store raises an alarm.
func (e Extras) TakesNoSaves() bool {
	return e.Closed != nil || errors.Is(e.Trial, blob.ErrTakesNoSaves)
}
