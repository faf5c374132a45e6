package voter

import (
	"testing"
	"time"
)

func TestThePaceHoldsAStreamButNotFramesThatMeet(t *testing.T) {
	var p pace
	now := time.Second
	for range 100 {
		for _, gap := range []time.Duration{3 * paceGap, time.Microsecond, time.Microsecond} {
			now += gap
			if p.left(now) > 0 {
				t.Fatalf("a frame waits %v", p.left(now))
			}
			p.sent(now)
		}
	}
	sent := 0
	for end := now + 100*paceGap; now < end; {
		now += time.Microsecond
		if p.left(now) == 0 {
			p.sent(now)
			sent++
		}
	}
	if sent < 100 || sent > 104 {
		t.Errorf("a stream made %d submissions in a hundred gaps", sent)
	}
	for range 100 {
		p.sent(now)
	}
	if p.left(now+1) > paceGap {
		t.Errorf("submissions that were not paced hold the next for %v", p.left(now+1))
	}
}
