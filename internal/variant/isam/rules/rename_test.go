package rules

import (
	"fmt"
	"testing"

	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

// BenchmarkRename has the plan and the serial stage of one, under each version of the rules.
func BenchmarkRename(b *testing.B) {
	const files = 1000
	for rules := meta.OldestRules; rules <= meta.NewestRules; rules++ {
		b.Run(fmt.Sprint("rules", rules), func(b *testing.B) {
			r := newRig(b)
			name := func(turn, i int) string { return fmt.Sprint(turn%2, "-", i) }
			r.apply(calls(files, func(i int) meta.Request { return meta.Request{Op: meta.OpCreate, Path: name(0, i)} }))
			var turns [2][]meta.Call
			for turn := range turns {
				turns[turn] = calls(files, func(i int) meta.Request {
					return meta.Request{Op: meta.OpRename, Path: name(turn, i), ToPath: name(turn+1, i)}
				})
			}
			for turn := 0; b.Loop(); turn++ {
				round := r.next(turns[turn%2])
				round.Rules = rules
				var results variant.Results
				_, err := r.Execute(round, nil, &results)
				check(b, err)
				r.success(results.Reply(0))
				r.round++
				b.StopTimer()
				r.unstored = append(r.unstored, results.Changes...)
				r.store()
				b.StartTimer()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*files), "ns/rename")
		})
	}
}
