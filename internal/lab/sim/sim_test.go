package sim

import (
	"bytes"
	"context"
	"flag"
	"regexp"
	"runtime"
	"runtime/debug"
	"testing"
)

var (
	seeds     = flag.Uint64("seeds", 0, "how many seeds TestSeeds runs; 0 for as many as suit the machine")
	firstOnly = flag.Bool("first", false, "stop TestSeeds at the first seed that fails")
	awaited   = flag.String("rules", "", "with -first, go on until a seed breaks a rule that begins as this pattern does")
)

func TestSeeds(t *testing.T) { sweep(t, Run) }

func TestMoreMonitors(t *testing.T) { sweep(t, RunMoreMonitors) }

func TestMachineSeeds(t *testing.T) { sweep(t, RunMachines) }

func TestEvasionSeeds(t *testing.T) { sweep(t, RunEvasions) }

func sweep(t *testing.T, run Runner) {
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	count := *seeds
	if count == 0 {
		count = uint64(seedsPerCore * runtime.GOMAXPROCS(0))
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var total Result
	Sweep(ctx, run, 1, count, func(result Result, err error) {
		total.Add(result)
		if err != nil {
			t.Error(err)
			if *firstOnly && regexp.MustCompile(`broke "(`+*awaited+`)`).MatchString(err.Error()) {
				stop()
			}
		}
	})
	t.Logf("%d seeds, %v simulated, whole after at most %v: %v", count, total.Simulated, total.LongestRecovery, total.Counts)
	if total.Counts["reads"] == 0 || total.Counts["writes"] == 0 || total.Counts["expiries"] == 0 {
		t.Error("the oracle had nothing to check")
	}
}

func TestASeedReplaysExactly(t *testing.T) { replay(t, Run) }

func TestAMachineSeedReplaysExactly(t *testing.T) { replay(t, RunMachines) }

func replay(t *testing.T, run Runner) {
	for seed := range uint64(min(seedsPerCore/2, runtime.GOMAXPROCS(0)) + 1) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			var first, second bytes.Buffer
			traced, _ := run(seed, &first)
			run(seed, &second)
			if first.Len() == 0 || !bytes.Equal(first.Bytes(), second.Bytes()) {
				t.Errorf("seed %d left two different traces", seed)
			}
			if silent, _ := run(seed, nil); silent.Fingerprint != traced.Fingerprint {
				t.Errorf("seed %d ran differently without a trace", seed)
			}
		})
	}
}
