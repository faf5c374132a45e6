package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"

	"ledgerline/internal/lab/sim"
)

// simulateSlow prints a row for each case, with the worst of each figure over the seeds. One run alone is traced.
func simulateSlow(ctx context.Context, pattern string, first, seeds uint64) error {
	matcher, err := regexp.Compile(pattern)
	if err != nil {
		return err
	}
	cases := slices.DeleteFunc(sim.SlowCases(), func(c sim.SlowCase) bool { return !matcher.MatchString(c.Name) })
	if len(cases) == 0 {
		return fmt.Errorf("no case matches %q; the pattern \".\" runs them all", pattern)
	}
	runs := uint64(len(cases)) * seeds
	var trace io.Writer
	if runs == 1 {
		trace = os.Stdout
	}
	debug.SetGCPercent(300)
	results, errs := make([]sim.Result, runs), make([]error, runs)
	sim.Sweep(ctx, func(i uint64, _ io.Writer) (sim.Result, error) {
		results[i], errs[i] = cases[i/seeds].Run(first+i%seeds, trace)
		return sim.Result{}, nil
	}, 0, runs, func(sim.Result, error) {})
	if ctx.Err() != nil {
		return ctx.Err()
	}

	totals, failed := make([]sim.Result, len(cases)), make([]int, len(cases))
	failures := 0
	for i, err := range errs {
		c := uint64(i) / seeds
		totals[c].Add(results[i])
		if err != nil {
			failed[c]++
			failures++
			line, _, _ := strings.Cut(err.Error(), "\nThe last view")
			fmt.Printf("%s: %s\n", cases[c].Name, line)
		}
	}
	fmt.Printf("\n%-40s failed refused unknown  wait_s   gap_s short_s  in_all ejected falsely seats_back leaders lease_late_s\n", "case")
	for i, c := range cases {
		t := totals[i].Toll
		fmt.Printf("%-40s %6d %7d %7d %7.2f %7.2f %7.1f %7.1f %7d %7d %10d %7d %12.1f\n", c.Name, failed[i], t.Refused, t.Unknown, t.WorstWait.Seconds(), t.WorstGap.Seconds(),
			t.LongestShort.Seconds(), t.TotalShort.Seconds(), t.Ejections, t.FalseEjections, t.SeatsBack, t.LeaderChanges, t.LeaseLate.Seconds())
	}
	if failures > 0 {
		return fmt.Errorf("%d of %d runs failed; one case with one --seed prints a trace", failures, runs)
	}
	fmt.Printf("all %d runs passed\n", runs)
	return nil
}
