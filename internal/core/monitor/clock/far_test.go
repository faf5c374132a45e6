package clock

import (
	"testing"
	"time"
)

func TestLeaseTimeKeepsPaceWithMonitorsOverHalfASecondApart(t *testing.T) {
	const oneWay = 300 * time.Millisecond
	s := newSpread(3, sound, 0)
	s.delay = func() time.Duration { return oneWay }
	s.roundTrip = 2 * oneWay
	for s.now < time.Minute {
		s.tick(tick, true)
	}
	if lag := s.now - time.Duration(s.clock.Decidable())*time.Millisecond; lag > 5*time.Second {
		t.Errorf("a lease of a minute would end %v late", lag)
	}
}
