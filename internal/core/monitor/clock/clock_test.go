package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"ledgerline/meta"
)

const (
	mostMonitors = 5

	tick  = 5 * time.Millisecond
	grace = meta.GraceMillis * time.Millisecond
)

// epoch is the time of day at which every test begins.
var epoch = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC).UnixNano()

// A fault turns true time into what a bad clock shows.
type fault func(now time.Duration, random *rand.Rand) time.Duration

func sound(now time.Duration, _ *rand.Rand) time.Duration { return now }

var faults = map[string]fault{
	"sound":    sound,
	"frozen":   func(time.Duration, *rand.Rand) time.Duration { return time.Hour },
	"racing":   func(now time.Duration, _ *rand.Rand) time.Duration { return 1000 * now },
	"fast":     func(now time.Duration, _ *rand.Rand) time.Duration { return now * 3 / 2 },
	"backward": func(now time.Duration, _ *rand.Rand) time.Duration { return -now },
	"jumping":  func(now time.Duration, _ *rand.Rand) time.Duration { return now + now/time.Second*time.Hour },
	"wild":     func(_ time.Duration, r *rand.Rand) time.Duration { return time.Duration(r.Int64N(int64(time.Second))) },
}

// beat is one interval between the leader's ticks.
type beat struct {
	length time.Duration
	// readAt is how far into it each follower reads its clock, or negative if its answer is lost.
	readAt  [mostMonitors]time.Duration
	stopped bool
}

// world runs a Clock against true time.
type world struct {
	clock  *Clock
	now    time.Duration
	serial uint64
	bad    int
	fault  fault
	random *rand.Rand
	// wallSlack is 0 until the bad clock reads ahead. Wall time may then run on at the pace of lease time.
	wallSlack time.Duration
}

func newWorld(monitors, bad int, f fault, seed uint64) *world {
	w := &world{clock: New(monitors, 0, Stamps{WallTime: epoch}), bad: bad, fault: f, random: rand.New(rand.NewPCG(seed, 0))}
	w.serial = w.clock.Tick(false, 0)
	return w
}

func (w *world) lease() time.Duration { return time.Duration(w.clock.LeaseTime()) * time.Millisecond }

func (w *world) pass(b beat) {
	for monitor, at := range b.readAt[:len(w.clock.sources)] {
		shown := w.now + at
		if monitor == w.bad {
			shown = w.fault(shown, w.random)
		}
		if at >= 0 && shown > w.now+at {
			w.wallSlack = grace
		}
		if at >= 0 {
			w.clock.Read(monitor, w.serial, Reading{Monotonic: shown, Wall: epoch + int64(shown)})
		}
	}
	w.now += b.length
	w.serial = w.clock.Tick(!b.stopped, 0)
}

// rhythm draws a few beats, to be repeated: a gain that chance would average
// out then adds up. Answers come at the extremes, where they mislead most.
func (w *world) rhythm() []beat {
	beats := make([]beat, 1+w.random.IntN(6))
	for i := range beats {
		length := []time.Duration{tick / 7, tick, tick, 2 * tick, 4 * tick, time.Second}[w.random.IntN(6)]
		beats[i] = beat{length: length, stopped: w.random.IntN(20) == 0}
		for follower := 1; follower < mostMonitors; follower++ {
			beats[i].readAt[follower] = []time.Duration{-1, 0, length}[w.random.IntN(3)]
		}
	}
	return beats
}

// A lease dated at one moment ends at another only if lease time has gained its
// TTL and the grace between them. So lease time must never gain more than the
// grace on true time, between any two moments.
func TestNoLeaseEndsEarlyWhateverOneClockDoes(t *testing.T) {
	for name, f := range faults {
		for seed := range uint64(18_000) {
			monitors := 3 + int(seed/mostMonitors%3)
			w := newWorld(monitors, int(seed)%monitors, f, seed)
			var greatestLag time.Duration
			for range 3 {
				beats := w.rhythm()
				for i := range 100 {
					before := w.lease()
					w.pass(beats[i%len(beats)])
					greatestLag = max(greatestLag, w.now-before)
					if gain := greatestLag - (w.now - w.lease()); gain > grace || w.lease() < before {
						t.Fatalf("clock %d %s, seed %d: lease time gained %v on true time, in the rhythm %v", w.bad, name, seed, gain, beats)
					}
					if w.clock.wall.now > epoch+int64(w.now+w.wallSlack) {
						t.Fatalf("clock %d %s, seed %d: wall time is ahead", w.bad, name, seed)
					}
				}
			}
		}
	}
}

func TestTimeKeepsPaceWithTwoGoodClocks(t *testing.T) {
	for name, f := range faults {
		for bad := range 3 {
			w := newWorld(3, bad, f, 1)
			w.expectPace(t, name, func() time.Duration { return time.Duration(w.random.Int64N(int64(tick))) })
		}
	}
}

func TestTimeKeepsPaceWithAMonitorDown(t *testing.T) {
	w := newWorld(3, 0, sound, 1)
	w.expectPace(t, "sound", func() time.Duration { return -1 })
}

func TestTimeKeepsPaceWhenAFollowerLosesAnswers(t *testing.T) {
	w := newWorld(3, 0, sound, 1)
	w.expectPace(t, "sound", func() time.Duration { return time.Duration(w.random.Int64N(int64(tick))) - tick/10 })
}

// expectPace runs for a minute in which the last follower reads its clock when told.
func (w *world) expectPace(t *testing.T, name string, lastReadAt func() time.Duration) {
	t.Helper()
	for w.now < time.Minute {
		w.pass(beat{length: tick, readAt: [mostMonitors]time.Duration{0, time.Duration(w.random.Int64N(int64(tick))), lastReadAt()}})
	}
	if lag, wallLag := w.now-w.lease(), w.now-time.Duration(w.clock.wall.now-epoch); lag > w.now/100 || wallLag > 2*tick {
		t.Errorf("clock %d %s: in a minute lease time fell %v behind, and wall time %v", w.bad, name, lag, wallLag)
	}
}

func TestLeaseTimeStandsStillWhileNobodyCanRenew(t *testing.T) {
	w := newWorld(3, 0, sound, 1)
	for range 1000 {
		w.pass(beat{length: tick, stopped: true})
	}
	if w.pass(beat{length: tick}); w.lease() > tick {
		t.Errorf("lease time moved by %v", w.lease())
	}
}

func TestTimeKeepsPaceBesideAStoppedClockWithAMonitorDown(t *testing.T) {
	for bad := range 2 {
		w := newWorld(3, bad, func(time.Duration, *rand.Rand) time.Duration { return 0 }, 1)
		for w.now < time.Minute {
			w.pass(beat{length: tick, readAt: [mostMonitors]time.Duration{0, 0, -1}})
		}
		lag := w.now - w.lease()
		wallLag := w.now - time.Duration(w.clock.wall.now-epoch)
		if lag > 2*time.Second || wallLag > 2*time.Second || wallLag < 0 {
			t.Errorf("clock %d stopped: in a minute lease time fell %v behind, and wall time %v", bad, lag, wallLag)
		}
	}
}

// A follower that was paused answers many probes in one step of its clock. Beside it, a racing leader must not count alone.
func TestAClockThatAnswersManyProbesAtOnceHasNotStopped(t *testing.T) {
	c := New(3, 0, Stamps{WallTime: epoch})
	var serials []uint64
	for range openProbes - 1 {
		serials = append(serials, c.Tick(true, 0))
	}
	for _, serial := range serials {
		c.Read(1, serial, Reading{Monotonic: time.Second, Wall: epoch})
	}
	if c.sources[1].stopped() {
		t.Error("it counts as stopped")
	}
}
