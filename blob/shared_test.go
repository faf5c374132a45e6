package blob

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallersShareOnlyAnAskingThatBeganAfterTheirCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q question[time.Time]
		var askings atomic.Int32
		put := func(context.Context) (time.Time, error) {
			askings.Add(1)
			began := time.Now()
			time.Sleep(100 * time.Millisecond)
			return began, nil
		}
		var callers sync.WaitGroup
		for range 500 {
			time.Sleep(time.Millisecond)
			callers.Go(func() {
				called := time.Now()
				began, err := q.ask(t.Context(), put)
				if err != nil || began.Before(called) {
					t.Errorf("an answer was %v too old: %v", called.Sub(began), err)
				}
			})
		}
		callers.Wait()
		if askings.Load() > 7*askingAtOnce {
			t.Errorf("it was asked %d times", askings.Load())
		}
	})
}
