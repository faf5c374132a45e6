package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"
)

// usualSlowCases are those that `make test` runs. Each takes some seconds, so `make simulate` runs the rest.
var usualSlowCases = []string{"three/nobody/sound"}

var everySlowCase = flag.Bool("every-slow-case", false, "run all the cases of slow machines, with -plot-seeds seeds each")

func TestSlowMachines(t *testing.T) {
	t.Parallel()
	found := 0
	for i, c := range SlowCases() {
		isUsual := slices.Contains(usualSlowCases, c.Name)
		if isUsual {
			found++
		}
		// The cases take turns at the three degrees of load, which go by the seed.
		first, count := uint64(1+i%3), uint64(1)
		if *everySlowCase {
			first, count = 1, *plotSeeds
		} else if !isUsual {
			continue
		}
		for seed := first; seed < first+count; seed++ {
			t.Run(fmt.Sprint(c.Name, "/", seed), func(t *testing.T) {
				t.Parallel()
				result, err := c.Run(seed, plotTrace(t))
				t.Logf("%+v", result.Toll)
				if err != nil {
					t.Error(err)
				}
			})
		}
	}
	if found != len(usualSlowCases) {
		t.Errorf("only %d of %v are cases", found, usualSlowCases)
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
