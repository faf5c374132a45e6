package clock

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/node"
)

// spread runs one leader after another against true time, among monitors that are far apart.
type spread struct {
	random   *rand.Rand
	monitors int
	bad      int
	fault    fault
	now      time.Duration

	clock  *Clock
	leader int
	// delay draws the time that a message takes, or a negative one if it is lost.
	delay func() time.Duration
	// roundTrip is what the leader believes.
	roundTrip time.Duration
	// spare is how long before the next tick the stamp last dated a round, as far as the leader knows.
	spare   time.Duration
	answers []answer
	// readAt is when each monitor last read its clock. Links keep their order.
	readAt [mostMonitors]time.Duration
}

type answer struct {
	monitor int
	serial  uint64
	Reading
	arrivesAt time.Duration
}

func newSpread(monitors int, f fault, seed uint64) *spread {
	s := &spread{random: rand.New(rand.NewPCG(seed, 1)), monitors: monitors, bad: int(seed) % monitors, fault: f}
	s.clock = New(monitors, s.random.Uint64(), Stamps{WallTime: epoch})
	return s
}

// elect resumes from a round that is committed now. Answers to the old leader are still on their way.
func (s *spread) elect() {
	last := Stamps{LeaseMillis: s.clock.LeaseTime(), UnprovenMillis: uint32(s.clock.LeaseTime() - s.clock.Decidable()), WallTime: epoch}
	s.clock = New(s.monitors, s.random.Uint64(), last)
	s.leader = s.random.IntN(s.monitors)
}

func (s *spread) tick(after time.Duration, running bool) {
	s.now += after
	s.answers = slices.DeleteFunc(s.answers, func(a answer) bool {
		if a.arrivesAt <= s.now {
			s.clock.Read((a.monitor+s.monitors-s.leader)%s.monitors, a.serial, a.Reading)
		}
		return a.arrivesAt <= s.now
	})
	s.clock.Miss(node.Ticks(s.now/tick-(s.now-after)/tick-1), s.spare)
	serial := s.clock.Tick(running, s.roundTrip)
	for monitor := range s.monitors {
		var out, back time.Duration
		if monitor != s.leader {
			out = s.delay()
			back = s.delay()
		}
		if out < 0 || back < 0 {
			continue
		}
		at := max(s.now+out, s.readAt[monitor])
		s.readAt[monitor] = at
		shown := at
		if monitor == s.bad {
			shown = s.fault(at, s.random)
		}
		s.answers = append(s.answers, answer{monitor, serial, Reading{Monotonic: shown, Wall: epoch + int64(at)}, at + back})
	}
}

func (s *spread) oneOf(choices ...time.Duration) time.Duration {
	return choices[s.random.IntN(len(choices))]
}

// A lease that is dated now ends once Decidable has passed the stamp by its TTL and the grace.
// So it is never short if Decidable never gains more than the grace on true time, counted from any stamp.
func TestNoLeaseEndsEarlyWhateverTheDelaysAndOneClockDo(t *testing.T) {
	const ms = time.Millisecond
	for name, f := range faults {
		for seed := range uint64(600) {
			s := newSpread(3+int(seed/mostMonitors%3), f, seed)
			var greatestLag time.Duration
			for range 8 {
				usual := s.oneOf(0, 3*ms, 30*ms, 100*ms, 240*ms)
				odd := s.oneOf(usual, usual, -1, 0, 700*ms)
				s.delay = func() time.Duration { return s.oneOf(usual, usual, odd) }
				s.roundTrip = s.oneOf(0, 2*usual, 2*usual, time.Hour)
				if s.random.IntN(2) == 0 {
					s.elect()
				}
				stall := s.oneOf(tick, tick, time.Second)
				for range s.random.IntN(200) {
					before := s.clock.LeaseTime()
					after := tick
					if s.random.IntN(30) == 0 {
						after = stall
					}
					// The next stamp may date a lease at any moment until this tick.
					greatestLag = max(greatestLag, s.now+after-time.Duration(before)*ms)
					s.tick(after, s.random.IntN(50) > 0)
					gain := greatestLag - (s.now - time.Duration(s.clock.Decidable())*ms)
					if gain > grace || s.clock.LeaseTime() < before || s.clock.Decidable() > s.clock.LeaseTime() {
						t.Fatalf("clock %d %s, seed %d: at %v a lease could end %v early", s.bad, name, seed, s.now, gain-grace)
					}
				}
			}
		}
	}
}

func TestDistanceStretchesALeaseByLittleMoreThanARoundTrip(t *testing.T) {
	const ttl = 2 * time.Second
	for name, f := range faults {
		for _, oneWay := range []time.Duration{0, 15 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond} {
			for seed := range uint64(3) {
				s := newSpread(3, f, seed)
				s.delay = func() time.Duration { return oneWay + time.Duration(s.random.Int64N(int64(oneWay/10+1))) }
				s.roundTrip = 2 * oneWay
				for s.now < time.Second {
					s.tick(tick, true)
				}
				dated := s.now
				deadline := s.clock.LeaseTime() + uint64((ttl + grace).Milliseconds())
				for s.clock.Decidable() < deadline && s.now < time.Minute {
					s.tick(tick, true)
				}
				if lasted := s.now - dated; lasted < ttl || lasted > ttl+grace+2*tick+3*oneWay {
					t.Errorf("clock %d %s, %v each way: a lease of %v lasted %v", s.bad, name, oneWay, ttl, lasted)
				}
			}
		}
	}
}

// The leader is short of processor time, and misses half of its ticks in runs.
func TestABusyLeaderStretchesNoLeaseWithMonitorsFarApart(t *testing.T) {
	const ttl, oneWay = 2 * time.Second, 100 * time.Millisecond
	s := newSpread(3, sound, 0)
	s.delay = func() time.Duration { return oneWay }
	s.roundTrip = 2 * oneWay
	busyTick := func() { s.tick(s.oneOf(tick, tick, 2*tick, 4*tick), true) }
	for s.now < time.Second {
		busyTick()
	}
	dated := s.now
	deadline := s.clock.LeaseTime() + uint64((ttl + grace).Milliseconds())
	for s.clock.Decidable() < deadline && s.now < time.Minute {
		busyTick()
	}
	if lasted := s.now - dated; lasted < ttl || lasted > ttl*5/4 {
		t.Errorf("a lease of %v lasted %v", ttl, lasted)
	}
}

// A file in a vault settles by the stamp. A monitor that wakes from a pause reports a very long round trip.
func TestALongerRoundTripDoesNotMakeTheStampLeap(t *testing.T) {
	for _, oneWay := range []time.Duration{0, 100 * time.Millisecond} {
		s := newSpread(3, sound, 0)
		s.delay = func() time.Duration { return 0 }
		var greatestLag time.Duration
		for s.now < 4*time.Second {
			s.tick(tick, true)
			if s.now == time.Second {
				s.delay = func() time.Duration { return oneWay }
				s.roundTrip = 3 * time.Second
			}
			lag := s.now - time.Duration(s.clock.LeaseTime())*time.Millisecond
			greatestLag = max(greatestLag, lag)
			if greatestLag-lag > grace {
				t.Fatalf("%v each way: at %v the stamp had gained %v on true time", oneWay, s.now, greatestLag-lag)
			}
		}
	}
}

// A monitor that leads again may get the answers to its last term's probes.
func TestAnAnswerToAnEarlierLeadersProbeIsIgnored(t *testing.T) {
	earlier := New(3, 1000, Stamps{WallTime: epoch}).Tick(true, 0)
	c := New(3, 2000, Stamps{WallTime: epoch})
	c.Read(0, c.Tick(true, 0), Reading{Wall: epoch})
	c.Read(1, earlier, Reading{Wall: epoch})
	c.Tick(true, 0)
	if c.Ready() {
		t.Error("the clock took it")
	}
}

// A vault's file settles once the stamp has passed its last change by the settling time. So between any
// two rounds the stamp must gain no more on true time than the grace, which is all that leases are allowed.
func TestAStallOfTheLeaderSettlesNoFileEarly(t *testing.T) {
	const stall = 400 * time.Millisecond
	w := newWorld(3, 0, sound, 1)
	for range 100 {
		w.pass(beat{length: tick})
	}
	// A write is dated as the leader comes back, before its first tick. The probe that waited tells of a long round trip.
	w.now += stall
	changedAt, since := w.now, w.lease()
	w.clock.Miss(node.Ticks(stall/tick), 0)
	for range 10 {
		for monitor := range 3 {
			w.clock.Read(monitor, w.serial, Reading{Monotonic: w.now, Wall: epoch + int64(w.now)})
		}
		w.serial = w.clock.Tick(true, stall)
		w.now += tick
	}
	if gain := (w.lease() - since) - (w.now - changedAt); gain > grace {
		t.Errorf("a file would settle %v early", gain)
	}
}

func TestNoFileSettlesEarlyWhateverTheDelaysAndOneClockDo(t *testing.T) {
	const ms = time.Millisecond
	for name, f := range faults {
		for seed := range uint64(200) {
			s := newSpread(3+int(seed/mostMonitors%3), f, seed)
			var greatestLag time.Duration
			for range 8 {
				usual := s.oneOf(0, 3*ms, 30*ms, 100*ms, 240*ms)
				odd := s.oneOf(usual, usual, -1, 0, 700*ms)
				s.delay = func() time.Duration { return s.oneOf(usual, usual, odd) }
				s.roundTrip = s.oneOf(0, 2*usual, time.Hour)
				if s.random.IntN(2) == 0 {
					s.elect()
				}
				stall := s.oneOf(tick, 3*tick, 400*ms)
				for range s.random.IntN(200) {
					after := tick
					if s.random.IntN(10) == 0 {
						after = stall
					}
					greatestLag = max(greatestLag, s.now+after-time.Duration(s.clock.LeaseTime())*ms)
					s.tick(after, s.random.IntN(50) > 0)
					gain := greatestLag - (s.now - time.Duration(s.clock.LeaseTime())*ms)
					if gain > grace {
						t.Fatalf("clock %d %s, seed %d: at %v the stamp had gained %v on true time", s.bad, name, seed, s.now, gain)
					}
				}
			}
		}
	}
}

// The stamp dates a round at any moment of a stall, and the leader knows which.
func TestStallsThatAreMadeUpEndNoLeaseAndSettleNoFileEarly(t *testing.T) {
	const ms = time.Millisecond
	for name, f := range faults {
		for seed := range uint64(100) {
			s := newSpread(3+int(seed/mostMonitors%3), f, seed)
			var greatestLag time.Duration
			for range 4 {
				stall := s.oneOf(50*ms, 200*ms, 400*ms)
				s.delay = func() time.Duration { return s.oneOf(0, 0, stall, -1) }
				s.roundTrip = s.oneOf(0, 2*stall, time.Hour)
				for range 100 {
					after := s.oneOf(tick, stall)
					s.spare = s.oneOf(0, after/2, after)
					greatestLag = max(greatestLag, s.now+after-s.spare-time.Duration(s.clock.LeaseTime())*ms)
					s.tick(after, s.random.IntN(50) > 0)
					if gain := greatestLag - (s.now - time.Duration(s.clock.LeaseTime())*ms); gain > grace {
						t.Fatalf("clock %d %s, seed %d: at %v the stamp had gained %v on true time", s.bad, name, seed, s.now, gain)
					}
				}
			}
		}
	}
}

// The leader's clock is the bad one, and says that each stall followed the last round, which it did not.
func TestNoLeaseEndsEarlyThoughAStallIsWronglyMadeUp(t *testing.T) {
	const ms = time.Millisecond
	for name, f := range faults {
		for seed := range uint64(100) {
			s := newSpread(3, f, 3*seed)
			s.spare, s.roundTrip = time.Hour, time.Hour
			s.delay = func() time.Duration { return s.oneOf(0, 0, 200*ms, -1) }
			var greatestLag time.Duration
			for range 400 {
				after := s.oneOf(tick, tick, 400*ms)
				greatestLag = max(greatestLag, s.now+after-time.Duration(s.clock.LeaseTime())*ms)
				s.tick(after, true)
				if gain := greatestLag - (s.now - time.Duration(s.clock.Decidable())*ms); gain > grace {
					t.Fatalf("%s, seed %d: at %v a lease could end %v early", name, seed, s.now, gain-grace)
				}
			}
		}
	}
}
