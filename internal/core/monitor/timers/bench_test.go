package timers

import (
	"math/rand/v2"
	"testing"
	"time"

	"ledgerline/internal/core/node"
)

// BenchmarkTally takes timers from their three reports to their execution, for 10 s of a leader's time in each iteration.
func BenchmarkTally(b *testing.B) {
	const (
		ticks      = int(10 * node.Second)
		tickMillis = uint64(node.Tick / time.Millisecond)
	)
	for _, load := range []struct {
		name string
		// perTick timers fire, with deadlines that are multiples of alignMillis.
		perTick     int
		alignMillis uint64
		// The third seat reports, and a decision is executed, so many ticks later.
		thirdLag, queue int
	}{
		{"steady", 250, 1, 0, 2},
		{"third-seat-lags", 250, 1, 20, 2},
		{"long-queue", 250, 1, 20, 80},
		{"170000-a-second", 850, 1, 20, 2},
		{"cliffs", 2000, 1000, 20, 80},
	} {
		b.Run(load.name, func(b *testing.B) {
			tally := New()
			fired := make([][]uint64, ticks)
			decided := make([][]uint64, ticks)
			var now uint64
			var total, longest time.Duration
			for b.Loop() {
				for tick := range ticks {
					now += tickMillis
					fired[tick] = fired[tick][:0]
					for range load.perTick {
						deadline := now - rand.Uint64N(tickMillis)
						fired[tick] = append(fired[tick], rand.Uint64(), deadline-deadline%load.alignMillis)
					}
					began := time.Now()
					tally.Tick()
					tally.Report(0, fired[tick], now)
					tally.Report(1, fired[tick], now)
					tally.Report(2, fired[(tick+ticks-load.thirdLag)%ticks], now)
					decided[tick] = decided[tick][:0]
					for tally.Due(now) {
						decided[tick] = append(decided[tick], tally.Decide(now, 512)...)
					}
					tally.Executed(decided[(tick+ticks-load.queue)%ticks])
					took := time.Since(began)
					total += took
					longest = max(longest, took)
					if len(decided[tick]) != len(fired[tick]) {
						b.Fatalf("%d of %d timers were decided", len(decided[tick])/2, load.perTick)
					}
				}
			}
			b.ReportMetric(float64(total)/float64(b.N*ticks*load.perTick), "ns/timer")
			b.ReportMetric(longest.Seconds()*1000, "ms/longest-tick")
		})
	}
}
