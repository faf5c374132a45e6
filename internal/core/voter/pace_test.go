package voter

import (
	"testing"
	"time"
)

func TestThePaceGathersAStreamButNotFramesThatMeet(t *testing.T) {
	var p pace
	now := time.Second
	// offer goes through some gaps a thousand times, with a burst after each.
	offer := func(gaps ...time.Duration) (submissions int) {
		for i := range 1000 * len(gaps) {
			now += gaps[i%len(gaps)]
			p.arrived = true
			p.endBurst(now)
			if p.left(now) == 0 {
				p.sentAt = now
				submissions++
			}
		}
		return submissions
	}
	if sent := offer(4*streamGap, time.Microsecond, time.Microsecond); sent != 3000 {
		t.Errorf("%d of 3,000 frames went at once", sent)
	}
	if sent := offer(gatherTime / 10); sent < 100 || sent > 115 {
		t.Errorf("a stream made %d submissions in the time for a hundred", sent)
	}
	if sent := offer(2 * streamGap); sent < 995 {
		t.Errorf("after the stream, %d of 1,000 frames went at once", sent)
	}
}
