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
			if p.left(now, busyCalls) == 0 {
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

func TestSubmissionsAreFurtherApartTheMoreCallsAreInFlight(t *testing.T) {
	p := pace{sentAt: time.Second}
	for inFlight, want := range map[int]time.Duration{
		0: 0, busyCalls: 0, (busyCalls + ratedCalls) / 2: ratedGap/2 - 1, ratedCalls: ratedGap - 1, 1 << 30: ratedGap - 1,
	} {
		if got := p.left(time.Second+1, inFlight); got != want {
			t.Errorf("with %d in flight, %v is left and not %v", inFlight, got, want)
		}
	}
}

func TestSubmissionsAreCloserOnlyWhileBundlesAreAnsweredQuickly(t *testing.T) {
	p := pace{sentAt: time.Second, paidAt: time.Second + gatherTime}
	for _, c := range []struct{ took, want time.Duration }{
		{5 * time.Millisecond, 500 * time.Microsecond}, {time.Hour, ratedGap}, {10 * time.Millisecond, time.Millisecond},
	} {
		for range 1000 {
			p.turnaround.Note(c.took)
		}
		if got := p.left(time.Second+1, ratedCalls).Round(10 * time.Microsecond); got != c.want {
			t.Errorf("bundles that take %v are %v apart, and not %v", c.took, got, c.want)
		}
	}
}
