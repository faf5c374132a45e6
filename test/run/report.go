package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	slowestShown = 10
	// skipsShown is how many tests are named for each reason.
	skipsShown = 3
	// failuresShown is how many failures of one job are printed in full.
	failuresShown = 3
	progressEvery = time.Minute
)

// report prints each failure as it comes, and again in the summary, since a long log is often cut to its end.
type report struct {
	out   io.Writer
	began time.Time

	mu       sync.Mutex
	results  []result
	counts   map[verdict]int
	failures []string
	// runs and failedRuns are by job.
	runs, failedRuns map[string]int
	lastProgress     time.Time
}

func newReport(out io.Writer) *report {
	return &report{out: out, began: time.Now(), lastProgress: time.Now(), counts: map[verdict]int{}, runs: map[string]int{}, failedRuns: map[string]int{}}
}

func (r *report) say(format string, args ...any) { fmt.Fprintf(r.out, format+"\n", args...) }

func (r *report) add(outcome result) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.results = append(r.results, outcome)
	r.counts[outcome.verdict]++
	name := outcome.job.String()
	r.runs[name]++
	if outcome.verdict == failed {
		r.failedRuns[name]++
	}
	if outcome.verdict == failed && r.failedRuns[name] <= failuresShown {
		r.fail(fmt.Sprintf("%v after %.0f s", outcome.job, outcome.took.Seconds()), outcome.complaint)
	}
	if time.Since(r.lastProgress) > progressEvery {
		r.lastProgress = time.Now()
		r.say("after %v: %d done, of which %d failed", time.Since(r.began).Round(time.Second), len(r.results), r.counts[failed])
	}
}

// addBroken counts tests that could not be built as one failure.
func (r *report) addBroken(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[failed]++
	r.fail("to build", strings.Split(err.Error(), "\n"))
}

func (r *report) fail(what string, complaint []string) {
	text := "FAILED " + what
	for _, line := range complaint {
		text += fmt.Sprintf("\n  %.500s", line)
	}
	r.failures = append(r.failures, text)
	r.say("%s", text)
}

func (r *report) failed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.counts[failed] > 0
}

// conclude prints the summary, once no job runs any more.
func (r *report) conclude() {
	r.sayTimes()
	r.saySkips()
	for _, text := range r.failures {
		r.say("\n%s", text)
	}
	r.sayRates()
	r.say("\nthe tests took %v", time.Since(r.began).Round(time.Second))
	r.say("%d passed, %d failed, %d skipped", r.counts[passed], r.counts[failed], r.counts[skipped])
}

// sayRates is for a hunt, in which jobs run more than once.
func (r *report) sayRates() {
	if len(r.results) == len(r.runs) {
		return
	}
	runs := slices.Sorted(maps.Values(r.runs))
	r.say("\nEach test ran at least %d times, and the median %d.", runs[0], runs[len(runs)/2])
	for _, name := range slices.Sorted(maps.Keys(r.failedRuns)) {
		r.say("  %d of %d runs failed: %s", r.failedRuns[name], r.runs[name], name)
	}
}

func (r *report) sayTimes() {
	r.say("\nThe slowest tests, and the sum of each class (seconds, and processor seconds):")
	slowest := slices.SortedFunc(slices.Values(r.results), func(a, b result) int { return cmp.Compare(b.took, a.took) })
	for _, each := range slowest[:min(len(slowest), slowestShown)] {
		r.say("%7.0f %7.0f  %v", each.took.Seconds(), each.cpu.Seconds(), each.job)
	}
	took, cpu := map[class]time.Duration{}, map[class]time.Duration{}
	for _, each := range r.results {
		took[each.class] += each.took
		cpu[each.class] += each.cpu
	}
	for _, c := range slices.Sorted(maps.Keys(took)) {
		r.say("%7.0f %7.0f  all of the class %q", took[c].Seconds(), cpu[c].Seconds(), c)
	}
}

func (r *report) saySkips() {
	byReason := map[string][]string{}
	for _, each := range r.results {
		for _, s := range each.skips {
			byReason[s.reason] = append(byReason[s.reason], s.id)
		}
	}
	if len(byReason) > 0 {
		r.say("\nSkipped tests and subtests:")
	}
	for _, reason := range slices.Sorted(maps.Keys(byReason)) {
		ids := slices.Compact(slices.Sorted(slices.Values(byReason[reason])))
		r.say("  %.200s", reason)
		for _, id := range ids[:min(len(ids), skipsShown)] {
			r.say("      %s", id)
		}
		if len(ids) > skipsShown {
			r.say("      and %d more", len(ids)-skipsShown)
		}
	}
}
