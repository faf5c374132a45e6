package main

import (
	_ "embed"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	durationsPath    = "test/run/durations.txt"
	durationsHeading = "# How long the longer tests take, so that they can start first. `make test ALL=1 RACE=1 FLAGS=-record` updates it. It may be stale.\n"

	// These are expected of a test that the table lacks.
	usualCell = 30 * time.Second
	usualTest = 500 * time.Millisecond
)

//go:embed durations.txt
var durationsText string

var recorded = parseDurations(durationsText)

// durations has how long each job took. Of one that computes it has the processor time, since the rest is waiting for others.
type durations map[string]time.Duration

// parseDurations leaves out the lines that it cannot read.
func parseDurations(text string) durations {
	d := durations{}
	for line := range strings.Lines(text) {
		number, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		took, err := time.ParseDuration(number)
		if err == nil && took > 0 {
			d[name] = took
		}
	}
	return d
}

// expect takes a cell to be as long in one build as in the other.
func (d durations) expect(j job) time.Duration {
	other := j
	other.race = !j.race
	switch {
	case d[j.String()] > 0:
		return d[j.String()]
	case !j.class.hasCell():
		return usualTest
	case d[other.String()] > 0:
		return d[other.String()]
	}
	return usualCell
}

// record replaces the table's lines for the tests that passed.
func record(results []result) error {
	d := maps.Clone(recorded)
	for _, r := range results {
		took := r.took
		if r.class == computes {
			took = r.cpu
		}
		switch {
		case r.verdict != passed:
		case r.class.hasCell() || took > 2*usualTest:
			d[r.job.String()] = max(took, 100*time.Millisecond)
		default:
			delete(d, r.job.String())
		}
	}
	text := []byte(durationsHeading)
	for _, name := range slices.Sorted(maps.Keys(d)) {
		text = fmt.Appendf(text, "%7.1fs %s\n", d[name].Seconds(), name)
	}
	return os.WriteFile(durationsPath, text, 0o666)
}
