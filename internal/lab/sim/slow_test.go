package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"
)

// usualSlowCases are those that `make test` runs, each at one seed. A run takes some seconds, so `make simulate` has the rest.
var usualSlowCases = map[string]uint64{
	"three/executors/paused-alike":     1,
	"three/seat/mild":                  1,
	"three/reserves-machine/cpu7":      1,
	"three/leaders-machine/cpu50":      2,
	"three/leaders-machine/stutter21":  1,
	"three/beside-a-laggard/cpu7":      2,
	"apart/leader/link50":              1,
	"apart/standby-above-rating/cpu50": 1,
	"apart/leader-and-seat/stutter11":  1,
	"apart/follower-in-election/cpu50": 2,
}

var everySlowCase = flag.Bool("every-slow-case", false, "run all the cases of slow machines, with -plot-seeds seeds each")

func TestSlowMachines(t *testing.T) {
	t.Parallel()
	try := func(name string, seed uint64) {
		t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
			t.Parallel()
			expectUnslowed(t, name, seed)
		})
	}
	switch {
	case *everySlowCase:
		for _, c := range SlowCases() {
			for seed := range *plotSeeds {
				try(c.Name, 1+seed)
			}
		}
	case seedsPerCore == 1: // under the race detector
		try("apart/seat/cpu7", 1)
	default:
		for name, seed := range usualSlowCases {
			try(name, seed)
		}
	}
}

func expectUnslowed(t *testing.T, name string, seed uint64) {
	cases := SlowCases()
	i := slices.IndexFunc(cases, func(c SlowCase) bool { return c.Name == name })
	if i < 0 {
		t.Fatalf("there is no case %s", name)
	}
	result, err := cases[i].Run(seed, plotTrace(t))
	t.Logf("%+v", result.Toll)
	if err != nil {
		t.Error(err)
	}
}

func TestWorkIsDoneOnlyOnDuty(t *testing.T) {
	third := duty{runs: 10, stops: 20}
	for _, c := range []struct {
		duty
		ready, work, done time.Duration
	}{
		{duty{}, 7, 100, 107},
		{third, 2, 0, 2},
		{third, 2, 5, 7},
		{third, 15, 0, 30},
		{third, 15, 5, 35},
		{third, 35, 100, 335},
	} {
		if done := c.duty.done(c.ready, c.work); done != c.done {
			t.Errorf("%+v: done at %d", c, done)
		}
	}
}
