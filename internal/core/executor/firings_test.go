package executor

import (
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/variant"
)

func TestTheMarkStopsOnlyForATimerThatFailedToFire(t *testing.T) {
	const decidedIn, last = 5, 6
	timer := variant.Timer{ID: 7, Deadline: 100}
	var f *firings
	var now time.Duration
	poll := func(times int, gap time.Duration, pairs ...uint64) {
		for range times {
			now += gap
			f.polled(pairs, now)
		}
	}
	fire := func() { poll(1, node.Tick, timer.ID, timer.Deadline) }
	wait := func(d time.Duration) { poll(int(d/node.Tick), node.Tick) }
	decide := func(void ...int) {
		f.applied(&variant.Round{Number: decidedIn, Decisions: []variant.Timer{timer}}, void)
		f.applied(&variant.Round{Number: last}, nil)
	}
	missed := func() { decide(); wait(time.Second) }
	for name, c := range map[string]struct {
		steps []func()
		owes  bool
	}{
		"it never fires":           {[]func(){missed}, true},
		"another deadline fires":   {[]func(){func() { poll(1, node.Tick, timer.ID, timer.Deadline+1) }, missed}, true},
		"it fired and was renewed": {[]func(){fire, func() { wait(2 * generationLasts) }, missed}, true},
		"it fired before":          {[]func(){func() { wait(generationLasts - 2*node.Tick) }, fire, func() { wait(700 * time.Millisecond) }, missed}, false},
		"it fires late":            {[]func(){missed, fire}, false},
		"the decision is void":     {[]func(){func() { decide(0) }, func() { wait(time.Second) }}, false},
		"the process is paused":    {[]func(){fire, func() { poll(3, time.Minute) }, missed}, false},
		"the clock stands still":   {[]func(){fire, func() { poll(5000, 0) }, missed}, false},
		"a slow round follows":     {[]func(){func() { decide() }, func() { poll(1, time.Minute) }}, false},
		"it waits behind a cliff":  {[]func(){func() { decide() }, func() { poll(100, node.Tick, make([]uint64, 2*maxReport)...) }}, false},
	} {
		f = newFirings(decidedIn - 1)
		for _, step := range c.steps {
			step()
		}
		want := uint64(last)
		if c.owes {
			want = decidedIn - 1
		}
		if f.reportedThrough() != want {
			t.Errorf("%s: the mark is %d, want %d", name, f.reportedThrough(), want)
		}
	}
}
