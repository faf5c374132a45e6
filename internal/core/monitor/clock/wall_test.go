package clock

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

const (
	day  = 24 * time.Hour
	year = 365 * day
	// away stands for a monitor that does not answer.
	away = time.Duration(math.MinInt64)
)

// cell runs a Clock whose monitors' monotonic clocks are all sound.
type cell struct {
	*Clock
	now time.Duration
}

// run lets a second pass, in which each monitor's time of day is off by so much.
func (c *cell) run(errors ...time.Duration) {
	for range time.Second / tick {
		c.now += tick
		for monitor, offset := range errors {
			if offset != away {
				c.Read(monitor, c.serial, Reading{Monotonic: c.now, Wall: epoch + int64(c.now+offset)})
			}
		}
		c.Tick(true, 0)
	}
}

func (c *cell) expectOffBy(t *testing.T, want time.Duration) {
	t.Helper()
	got := time.Duration(c.wall.now-epoch) - c.now
	if (got - want).Abs() > grace {
		t.Errorf("wall time is off by %v; want %v", got, want)
	}
}

func running() *cell { return &cell{Clock: New(3, 0, Stamps{WallTime: epoch})} }

func TestOneClockNeitherPushesNorStopsWallTime(t *testing.T) {
	for _, offset := range []time.Duration{time.Hour, -time.Hour, 20 * year, -20 * year, -290 * year} {
		for _, third := range []time.Duration{0, away} {
			for _, errors := range [][]time.Duration{{offset, 0, third}, {0, offset, third}} {
				c := running()
				c.run(errors...)
				c.expectOffBy(t, 0)
				if c.WithheldStep() != 0 {
					t.Errorf("clocks off by %v call for an operator", errors)
				}
			}
		}
	}
}

func TestWallTimeRunsOnPastClocksThatWereSetBack(t *testing.T) {
	c := running()
	c.run(0, 0, 0)
	c.run(-time.Hour, -time.Hour, -time.Hour)
	c.expectOffBy(t, 0)
}

func TestOnlyAStepOfUpToADayIsTakenUnasked(t *testing.T) {
	c := running()
	c.run(23*time.Hour, 23*time.Hour, 0)
	c.expectOffBy(t, 23*time.Hour)

	c = running()
	c.run(25*time.Hour, 25*time.Hour, 25*time.Hour)
	c.expectOffBy(t, 0)
	c.AcceptStep()
	c.run(25*time.Hour, 25*time.Hour, 25*time.Hour)
	c.expectOffBy(t, 25*time.Hour)
	c.run(50*time.Hour, 50*time.Hour, 50*time.Hour)
	c.expectOffBy(t, 25*time.Hour)
}

func TestAnAcceptedStepCoversNoLongerOne(t *testing.T) {
	c := running()
	c.run(2*day, 2*day, 2*day)
	c.AcceptStep()
	c.run(year, year, year)
	c.expectOffBy(t, 0)
}

// Nothing tells a new leader whether the cell was switched off, or its clocks jumped.
func TestNoRestartTakesAStepOfMoreThanADay(t *testing.T) {
	c := &cell{Clock: New(3, 0, Stamps{WallTime: epoch})}
	c.run(20*day, 20*day, 20*day)
	c.expectOffBy(t, 0)

	c.AcceptStep()
	c.run(-year, 20*day, away) // the allowance outlasts a bad clock that answers first
	c.run(-year, 20*day, 20*day)
	c.expectOffBy(t, 20*day)
}

func TestOnlyANewCellsFirstStepIsOfAnyLength(t *testing.T) {
	c := &cell{Clock: New(3, 0, Stamps{})}
	c.run(0, 0, 0)
	c.run(20*day, 20*day, 20*day)
	c.expectOffBy(t, 0)
}

func TestANewCellWaitsForTwoClocksThatAgree(t *testing.T) {
	for _, offset := range []time.Duration{20 * year, -20 * year} {
		c := &cell{Clock: New(3, 0, Stamps{})}
		c.run(0, offset, away)
		if c.Ready() {
			t.Errorf("a new cell knew the time from two clocks %v apart", offset)
		}
		c.run(0, offset, 0)
		c.expectOffBy(t, 0)
	}
}

// A machine whose clock has lost its battery reads 1970, and the time since it booted.
func TestANewCellDoesNotBeginIn1970(t *testing.T) {
	justBooted := time.Minute - time.Duration(epoch)
	c := &cell{Clock: New(3, 0, Stamps{})}
	c.run(0, justBooted, away)
	if c.Ready() {
		t.Errorf("a new cell took the time to be %v", time.Unix(0, c.Stamp()).UTC())
	}
	if c.WithheldStep() == 0 {
		t.Error("no alarm would say why the cell waits")
	}
	c.run(0, justBooted, 0)
	c.expectOffBy(t, 0)
}

// Wall time runs on while the better of two sound clocks is away.
func TestStampsDoNotAddUpBesideAClockThatIsAhead(t *testing.T) {
	const roundsPerSecond = 700
	c := running()
	c.run(20*year, -grace/2, 0)
	var last int64
	for range time.Hour / time.Second {
		c.run(20*year, -grace/2, away)
		for range roundsPerSecond {
			stamp := c.Stamp()
			if stamp <= last {
				t.Fatal("a stamp did not rise")
			}
			last = stamp
		}
	}
	ahead := time.Duration(last-epoch) - c.now
	if ahead > grace {
		t.Errorf("after an hour, rounds are stamped %v ahead", ahead)
	}
}

// Proven time can catch up in a step, just after wall time has followed a fresh reading.
func TestRunningOnNeverPassesTrueTime(t *testing.T) {
	type answer struct {
		arrives time.Duration
		serial  uint64
		Reading
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := running()
		var underWay [3][]answer
		for range 2 * time.Second / tick {
			c.now += tick
			for monitor, offset := range []time.Duration{time.Hour, 0, 0} {
				// One follower is near but seldom answers, and the other is far and answers unevenly.
				delay := []time.Duration{0, 0, 30 * time.Millisecond}[monitor]
				if random.IntN([]int{1, 10, 4}[monitor]) == 0 {
					underWay[monitor] = append(underWay[monitor], answer{c.now + delay, c.serial, Reading{Monotonic: c.now, Wall: epoch + int64(c.now+offset)}})
				}
				for len(underWay[monitor]) > 0 && underWay[monitor][0].arrives <= c.now {
					c.Read(monitor, underWay[monitor][0].serial, underWay[monitor][0].Reading)
					underWay[monitor] = underWay[monitor][1:]
				}
			}
			c.Tick(true, 40*time.Millisecond)
			ahead := time.Duration(c.wall.now-epoch) - c.now
			if ahead > 0 {
				t.Fatalf("seed %d: wall time is %v ahead after %v", seed, ahead, c.now)
			}
		}
	}
}

func TestOnlyClocksThatAgreeEndTheDoubtAboutTimeSwitchedOff(t *testing.T) {
	c := running()
	c.run(3*day, 3*day, -year)
	c.run(3*day, away, -year)
	if !c.MayBeBehind() {
		t.Error("a bad clock beside a silent one ended it")
	}
	c.run(0, 0, -year)
	if c.MayBeBehind() {
		t.Error("it outlasts the setting of the clocks")
	}
}

func TestABadClockThatAnswersFirstOnlyDelaysWrites(t *testing.T) {
	c := running()
	for range 20 {
		c.Read(0, c.serial, Reading{Wall: epoch})
		c.Read(1, c.serial, Reading{Wall: epoch + int64(year)})
		c.Tick(true, 0)
		if c.Ready() || c.MayBeBehind() {
			t.Fatal("writes are dated or refused before the third clock has had time to answer")
		}
	}
	c.run(0, year, 0)
	if !c.Ready() || c.MayBeBehind() {
		t.Error("the third clock has not settled it")
	}
}

func TestALateConfirmationHidesNoTime(t *testing.T) {
	var r Reckoner
	if got := r.Reckon(Confirmation{Wall: epoch, Elapsed: time.Hour}, time.Second); got != 0 {
		t.Errorf("one for an earlier instance gave %d", got)
	}
	if got := r.Reckon(Confirmation{Wall: epoch, Elapsed: time.Second}, day+time.Second); got != epoch+int64(day) {
		t.Errorf("one that came a day late shows that %v has passed", time.Duration(got-epoch))
	}
}
