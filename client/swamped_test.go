package client

import (
	"errors"
	"testing"
	"time"

	"ledgerline/meta"
)

// failuresOf offers a load, and counts the calls of it that were refused as an overload, and those that failed otherwise.
func (b *bench) failuresOf(perSecond int, span time.Duration) (refused, lost int) {
	b.offer(perSecond, span)
	time.Sleep(defaultPatience + 2*sweepEvery)
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, err := range b.failures {
		if errors.Is(err, meta.Overloaded) {
			refused++
		} else {
			lost++
		}
	}
	b.failures = nil
	return refused, lost
}

func TestCallsAreRefusedForAGatewayThatCannotEvenReadThem(t *testing.T) {
	onNewBench(t, 1, func(b *bench) {
		b.set(0, manner{reading: 2 * time.Millisecond})
		refused, lost := b.failuresOf(1500, 20*time.Second)
		t.Logf("%d calls were refused, and %d lost", refused, lost)
		if refused == 0 || lost > 0 {
			t.Error("all that it could not read in time should be refused")
		}
		time.Sleep(10 * time.Second)
		refused, lost = b.failuresOf(400, 2*time.Second)
		if refused+lost > 0 {
			t.Errorf("once it had caught up, %d calls were refused, and %d lost", refused, lost)
		}
	})
}

func TestAnOutageIsNotTakenForAnOverload(t *testing.T) {
	for name, outage := range map[string]manner{"paused": {paused: true}, "leaderless": {wait: 1500 * time.Millisecond, code: meta.OutcomeUnknown}} {
		onBench(t, 1, func(b *bench) {
			b.set(0, outage)
			refused, lost := b.failuresOf(5000, 5*time.Second)
			if refused > 0 || lost == 0 {
				t.Errorf("%s: %d calls were refused as an overload, and %d lost", name, refused, lost)
			}
		})
	}
}

func TestWhatGathersInAStallIsSentAfterIt(t *testing.T) {
	for name, stall := range map[string]manner{"paused": {paused: true}, "stalled": {stalled: true}} {
		t.Run(name, func(t *testing.T) {
			onBench(t, 1, func(b *bench) {
				b.set(0, stall)
				b.offer(4000, 2500*time.Millisecond)
				b.set(0, manner{wait: 20 * time.Millisecond})
				b.offer(4000, time.Second)
				b.expectAllAnsweredWithin(3 * time.Second)
			})
		})
	}
}

func TestTheLimitOnWhatIsOwedPartsNoWritesThatGoTogether(t *testing.T) {
	for ahead, want := range map[int]int{leastOwed - 1: 1, leastOwed: 0} {
		onNewBench(t, 1, func(b *bench) {
			b.set(0, manner{paused: true})
			start := func(r *meta.Request, done func(*meta.Reply, error)) { b.cell.start(nil, r, done) }
			for range ahead {
				start(&meta.Request{Op: meta.OpStat}, func(*meta.Reply, error) {})
			}
			ended := make(chan struct{})
			go func() {
				defer close(ended)
				b.cell.client.Bulk().together(t.Context(), start, &meta.Request{Op: meta.OpMkdir, Path: "a"}, &meta.Request{Op: meta.OpMkdir, Path: "b"})
			}()
			time.Sleep(100 * time.Millisecond)
			b.mu.Lock()
			if b.copies["a"] != want || b.copies["b"] != want {
				t.Errorf("after %d calls, the first write was sent %d times, and the second %d", ahead, b.copies["a"], b.copies["b"])
			}
			b.mu.Unlock()
			b.set(0, well)
			<-ended
		})
	}
}
