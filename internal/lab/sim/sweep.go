package sim

import (
	"context"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
)

// Runner is Run or RunMachines.
type Runner func(seed uint64, trace io.Writer) (Result, error)

// Sweep runs count seeds from first, on every core, until ctx ends. It calls
// report for each, one at a time and in no fixed order.
func Sweep(ctx context.Context, run Runner, first, count uint64, report func(Result, error)) {
	var (
		taken     atomic.Uint64
		reporting sync.Mutex
		running   sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		running.Go(func() {
			for n := taken.Add(1); n <= count && ctx.Err() == nil; n = taken.Add(1) {
				result, err := run(first+n-1, nil)
				reporting.Lock()
				report(result, err)
				reporting.Unlock()
			}
		})
	}
	running.Wait()
}

// Add sums another run into r.
func (r *Result) Add(other Result) {
	if r.Counts == nil {
		r.Counts = map[string]int{}
	}
	r.Simulated += other.Simulated
	r.LongestRecovery = max(r.LongestRecovery, other.LongestRecovery)
	r.Toll.worsen(other.Toll)
	for what, n := range other.Counts {
		r.Counts[what] += n
	}
}
