package client

import (
	"testing"
	"time"
)

func TestABulkJobBacksOffWhileAnswersAreSlow(t *testing.T) {
	w := window{size: leastWindow}
	var clock time.Duration
	rounds := func(count int, took time.Duration, refused bool) {
		for range count {
			sentAt := clock
			clock += took
			for range int(w.size) {
				w.observe(1, sentAt, clock, refused)
			}
		}
	}
	for _, refused := range []bool{false, true} {
		rounds(20, 2*time.Millisecond, false)
		if w.size != mostWindow {
			t.Fatalf("an idle cell got a window of %v", w.size)
		}
		took := 2 * queueTarget
		if refused {
			took = time.Millisecond
		}
		rounds(1, took, refused)
		if w.size != mostWindow*3/4 {
			t.Errorf("one bad round left a window of %v", w.size)
		}
		rounds(20, took, refused)
		if w.size != leastWindow {
			t.Errorf("a busy cell got a window of %v", w.size)
		}
	}
}
