package process

import (
	"sync"
	"testing"
	"time"

	"ledgerline/internal/core/node"
)

// sleeper wants no tick for an hour, so that none hides an event that was left waiting.
type sleeper struct {
	diary
	flushIn time.Duration
	onFlush func()
}

func (s *sleeper) Flush() {
	if s.onFlush != nil {
		s.onFlush()
	}
}

func (s *sleeper) NextWake() node.Wake {
	return node.Wake{LateTicks: 3600 * node.Second, FlushIn: s.flushIn}
}

func TestNoEventIsLeftWaitingWhoeverBringsIt(t *testing.T) {
	l, env := lonelyNode(t)
	const bringers, each = 4, 2000
	var handled int // without a lock, so that the race detector sees two bursts that overlap
	var all sync.WaitGroup
	for range bringers {
		all.Go(func() {
			done := make(chan struct{}, 1)
			for range each {
				l.Queue(func() { handled++; done <- struct{}{} })
				l.Serve()
				select {
				case <-done:
				case <-time.After(time.Minute):
					t.Error("an event was left waiting")
					return
				}
			}
		})
	}
	go func() {
		all.Wait()
		env.Fail(errEnough)
	}()
	if l.run(new(sleeper)); handled != bringers*each {
		t.Errorf("%d events of %d were handled", handled, bringers*each)
	}
}

func TestATimerEndsWhatAnActorHoldsBack(t *testing.T) {
	l, env := lonelyNode(t)
	flushes := 0
	s := &sleeper{flushIn: 200 * time.Microsecond, onFlush: func() {
		if flushes++; flushes == 10 {
			env.Fail(errEnough)
		}
	}}
	defer time.AfterFunc(time.Minute, func() { env.Fail(nil) }).Stop()
	if l.run(s) != errEnough {
		t.Errorf("it was flushed %d times", flushes)
	}
}

func TestAJobThatHangsHoldsUpNoEvent(t *testing.T) {
	l, env := lonelyNode(t)
	w, hung := env.NewWorker("log"), make(chan struct{})
	defer close(hung)
	// The worker itself runs the burst in which it is given the second job.
	w.Do(func() error { return nil }, func() {
		w.Do(func() error {
			l.post(func() { env.Fail(errEnough) })
			<-hung
			return nil
		}, nil)
	})
	defer time.AfterFunc(time.Minute, func() { env.Fail(nil) }).Stop()
	if l.run(new(sleeper)) != errEnough {
		t.Error("the event waited for the job")
	}
}
