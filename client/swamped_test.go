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
