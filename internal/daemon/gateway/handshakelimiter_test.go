package gateway

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

func TestAFloodOfHellosWaitsBehindItself(t *testing.T) {
	for name, c := range map[string]struct {
		hostOfFlood func(i int) string
		hasPass     bool
	}{
		"from another host":         {func(int) string { return "stranger" }, false},
		"from the same host":        {func(int) string { return "honest" }, true},
		"from a great many of them": {func(i int) string { return fmt.Sprint(i) }, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			const flood, gap = 3 * maxWaiting, time.Millisecond
			acceptor := newHandshakeLimiter(4)
			acceptor.turns = rate.NewLimiter(rate.Every(gap), 1)
			var ended atomic.Int64
			for i := range flood {
				go func() {
					_ = acceptor.await(c.hostOfFlood(i), false, 0)
					ended.Add(1)
				}()
			}
			synctest.Wait()
			if waiting := flood - ended.Load(); waiting > maxWaiting || waiting < maxWaiting-1 {
				t.Errorf("%s: %d callers wait", name, waiting)
			}
			began := time.Now()
			err := acceptor.await("honest", c.hasPass, 0)
			if err != nil || time.Since(began) > 3*gap {
				t.Errorf("%s: an honest caller got %v after %v", name, err, time.Since(began))
			}
			time.Sleep(flood * gap)
		})
	}
}

// They come so when another gateway has died, or this one has stalled. A generated client would not dial again.
func TestThousandsOfHonestHellosAtOnceAllGetTheirTurns(t *testing.T) {
	const crowd, ordinaryBytes = 4096, 1800
	for helloBytes, want := range map[int]int64{ordinaryBytes: crowd, maxHandshakeBytes: maxWaitingLong} {
		synctest.Test(t, func(t *testing.T) {
			acceptor := newHandshakeLimiter(2)
			acceptor.turns.ReserveN(time.Now(), handshakeBurst)
			var admitted atomic.Int64
			for range crowd {
				go func() {
					if acceptor.await("honest", false, helloBytes) == nil {
						admitted.Add(1)
					}
				}()
			}
			time.Sleep(handshakeTime)
			if admitted.Load() != want {
				t.Errorf("of hellos of %d bytes, %d had their turns, want %d", helloBytes, admitted.Load(), want)
			}
		})
	}
}
